package org.zinnia.ledger.signature;

import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Batch.SignatureChecks;

/**
 * Uses a batch's recorded verdicts where their key matches, and verifies any other entry by itself.
 * After {@link GatewayKeys#prepareRefresh}, that is only an entry under a key of its own block.
 */
final class ComputedVerdicts implements SignatureVerdicts {
  private final EntryVerifier verifier;
  private final EntryVerifier.KeySelector selector;

  ComputedVerdicts(EntryVerifier verifier, EntryVerifier.KeySelector selector) {
    this.verifier = verifier;
    this.selector = selector;
  }

  @Override
  public boolean isSigned(Batch batch, int index, int position, PublicKey key) {
    SignatureChecks checks = batch.getSignatureChecks();
    if (checks == null) {
      verifier.verifyBatch(batch, selector);
      return isSigned(batch, index, position, key);
    }
    return checks.hasKey(index, key)
        ? checks.results()[index]
        : verifier.verifyEntry(batch, index, key);
  }
}
