package org.zinnia.ledger.signature;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Batch.SignatureChecks;

/**
 * Uses a batch's recorded verdicts where their key matches. The first mismatch verifies the batch
 * again in bulk. Later ones come from key changes within the batch, and are verified singly so that
 * the cost stays linear.
 */
final class ComputedVerdicts implements SignatureVerdicts {
  private final EntryVerifier verifier;
  private final EntryVerifier.KeySelector selector;
  private @Nullable Batch refreshedBatch;

  ComputedVerdicts(EntryVerifier verifier, EntryVerifier.KeySelector selector) {
    this.verifier = verifier;
    this.selector = selector;
  }

  @Override
  public boolean isSigned(Batch batch, int index, int position, PublicKey key) {
    SignatureChecks checks = batch.getSignatureChecks();
    if (checks != null && (key == checks.keys()[index] || key.equals(checks.keys()[index]))) {
      return checks.results()[index];
    }
    if (batch == refreshedBatch) {
      return verifier.verifyEntry(batch, index, key);
    }
    refreshedBatch = batch;
    verifier.verifyBatches(List.of(batch), selector);
    return isSigned(batch, index, position, key);
  }
}
