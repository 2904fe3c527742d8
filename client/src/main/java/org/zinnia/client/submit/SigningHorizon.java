package org.zinnia.client.submit;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.epoch.ClosedEpochExpiry;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;

/**
 * The horizon that a client signs, and with it the expiry time. Both come from one header, which is
 * committed in the signed epoch or is its start: the keys of a closed epoch could forge any other.
 * An outdated header is safe, because the ledger skips a group whose horizon it has forgotten.
 * {@link ClosedEpochExpiry} can only raise the expiry time.
 */
final class SigningHorizon {
  private final RuntimeCore runtime;
  private Horizon newest = Horizon.ZERO;

  /** The height of the header that has {@link #newest}, or 0 for the epoch's start. */
  private long headerHeight;

  /** The epoch of {@link #newest}, or -1 until a replica has responded. */
  private int epoch = -1;

  private ClosedEpochExpiry closedEpochs = new ClosedEpochExpiry(List.of());
  private int closedEpochCount;
  private boolean hasOmittedEpochs;

  SigningHorizon(RuntimeCore runtime) {
    this.runtime = runtime;
  }

  /** Returns whether the ledger may have forgotten the id of {@code submission}. */
  static boolean isExpired(TrackedSubmission submission, Horizon horizon) {
    return horizon.isExpired(submission.getCreatedMillis()) && !submission.getId().isSequence();
  }

  /** Returns what the group of the unexpired {@code submission} signs. */
  static Horizon selectGroupHorizon(TrackedSubmission submission, Horizon horizon) {
    return submission.getId().isSequence()
        ? Horizon.ZERO
        : horizon.raiseToCreationTime(submission.getCreatedMillis());
  }

  /** Throws {@link InvalidDataException} if the response has an invalid horizon proof. */
  void acceptResponse(Wire.SubmitResponse response) {
    EpochHistory history = runtime.getHistory();
    BlockProof proof =
        response.getHorizonProof().isEmpty()
            ? null
            : WireCodec.decodeValue(response.getHorizonProof(), BlockProof::read);
    Horizon horizon = selectHorizon(history);
    long height = epoch == history.getEpoch() ? headerHeight : 0;
    if (proof != null
        && proof.certificate().statement().epoch() == history.getEpoch()
        && replacesHorizon(proof.header(), horizon, height)) {
      runtime.getBlocks().verifyBlock(proof, history);
      horizon = proof.header().getHorizon();
      height = proof.header().height();
    }
    headerHeight = height;
    newest = horizon;
    epoch = history.getEpoch();
  }

  /** Returns the horizon for the newest epoch of {@code history}, or null before any response. */
  @Nullable Horizon findHorizon(EpochHistory history) {
    return epoch < 0 ? null : restoreExpiry(history);
  }

  /** Returns the horizon of the newest epoch, as far as it is known. */
  Horizon getHorizon() {
    return restoreExpiry(runtime.getHistory());
  }

  /** Returns whether the ledger may have forgotten an execution of a displaced receipt's id. */
  boolean mayHaveForgotten(Receipt displaced) {
    return getHorizon().isExpired(displaced.blockProof().header().timestampMillis())
        && !displaced.content().id().isSequence();
  }

  /** After false clocks, a later block lowers the expiry time and keeps the horizon's height. */
  private static boolean replacesHorizon(BlockHeader header, Horizon held, long heldHeaderHeight) {
    Horizon offered = header.getHorizon();
    return offered.height() == held.height()
        ? header.height() > heldHeaderHeight && !offered.equals(held)
        : offered.height() > held.height();
  }

  private Horizon restoreExpiry(EpochHistory history) {
    if (closedEpochCount != history.getEpoch() || (hasOmittedEpochs && history.hasAllRecords())) {
      hasOmittedEpochs = !history.hasAllRecords();
      closedEpochs = ClosedEpochExpiry.fromHistory(history);
      closedEpochCount = history.getEpoch();
    }
    return closedEpochs.raiseHorizon(selectHorizon(history), runtime.getClock().millis());
  }

  private Horizon selectHorizon(EpochHistory history) {
    return epoch == history.getEpoch()
        ? newest
        : history.getStartHeader(history.getEpoch()).getHorizon();
  }
}
