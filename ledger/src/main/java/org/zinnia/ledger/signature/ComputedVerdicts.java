package org.zinnia.ledger.signature;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Batch.SignatureChecks;

/**
 * Uses a batch's recorded verdicts where their key matches, and verifies any other group by itself.
 * After {@link GatewayKeys#prepareRefresh}, that is only a group under a key of its own block.
 */
final class ComputedVerdicts implements SignatureVerdicts {
  private final EntryVerifier verifier;
  private final EntryVerifier.KeySelector selector;

  /** The last group that was verified by itself, so that its other entries repeat no check. */
  private @Nullable Verdict lastVerdict;

  private record Verdict(Batch batch, int group, PublicKey key, boolean isSigned) {}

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
    int group = batch.getGroupIndex(index);
    if (checks.hasKey(group, key)) {
      return checks.results()[group];
    }
    Verdict verdict = lastVerdict;
    if (verdict == null
        || !verdict.batch.equals(batch)
        || verdict.group != group
        || !verdict.key.equals(key)) {
      verdict = new Verdict(batch, group, key, verifier.verifyGroup(batch, group, key));
      lastVerdict = verdict;
    }
    return verdict.isSigned;
  }
}
