package org.zinnia.ledger.signature;

import java.util.List;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Batch.SignatureChecks;

/**
 * Uses a batch's recorded verdicts where their key matches. A mismatch follows a key change since
 * the batch arrived, and verifies the next entries again. A window bounds the work that each
 * further change makes useless.
 */
final class ComputedVerdicts implements SignatureVerdicts {
  private static final int WINDOW_ENTRY_COUNT = 512;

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
      verifier.verifyBatches(List.of(batch), selector);
      return isSigned(batch, index, position, key);
    }
    if (key != checks.keys()[index] && !key.equals(checks.keys()[index])) {
      int endIndex = Math.min(batch.getEntryCount(), index + WINDOW_ENTRY_COUNT);
      checks =
          verifier.refreshVerdicts(
              batch,
              index,
              endIndex,
              (_, other) -> other == index ? key : selector.selectKey(batch, other));
    }
    return checks.results()[index];
  }
}
