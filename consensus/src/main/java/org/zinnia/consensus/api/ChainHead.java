package org.zinnia.consensus.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;

/**
 * An immutable view of what a replica can prove, for use on any thread.
 *
 * @param commitCertificate the highest commit certificate on the replica's committed chain
 * @param blockConfirmation the highest CONFIRM certificate without a state root on that chain
 * @param checkpoint the highest certified checkpoint on that chain, with its state
 * @param changes the pending committee changes of the current epoch
 * @param isStale whether reads must be served from {@code checkpoint} only, and marked
 */
public record ChainHead(
    EpochHistory history,
    @Nullable Certificate commitCertificate,
    @Nullable Certificate blockConfirmation,
    @Nullable CertifiedSnapshot checkpoint,
    List<Proof> proofs,
    List<CommitteeChange> changes,
    boolean isStale,
    PaymentWindow payments) {
  /** Returns the certificate of the highest final block, with or without a state root. */
  public @Nullable Certificate findFinalCertificate() {
    if (checkpoint == null) {
      return blockConfirmation;
    }
    return blockConfirmation != null
            && checkpoint.checkpoint().getRank().isBelow(blockConfirmation.getRank())
        ? blockConfirmation
        : checkpoint.checkpoint();
  }
}
