package org.zinnia.client.submit;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.SharedProofs;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.client.read.KeyReuse;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Holds the receipts of a submit stream that can be of an earlier use of the id, until an honest
 * replica says that the ledger retains them. A forgotten receipt stays valid, and the replica that
 * sends it can also withhold the horizon. Runs on the client's loop.
 */
final class OldReceiptCheck {
  private static final long CALL_TIMEOUT_MILLIS = 4_000;

  interface Handler {
    void onRetainedReceipt(TrackedSubmission submission, Delivery delivery);

    /** The ledger may have forgotten the receipt, so the order must be sent again. */
    void onUnconfirmedReceipt(TrackedSubmission submission);
  }

  private record HeldReceipt(TrackedSubmission submission, Delivery delivery) {
    BlockHeader getHeader() {
      return delivery.receipt().blockProof().header();
    }
  }

  /** The ledger forgets by height, so one question about the lowest receipt covers them all. */
  private static final class Round {
    final List<HeldReceipt> receipts;
    final HeldReceipt lowest;
    int openCallCount;
    int missingCount;
    boolean isDecided;

    Round(List<HeldReceipt> receipts, Committee committee) {
      this.receipts = receipts;
      lowest =
          Collections.min(receipts, Comparator.comparingLong(held -> held.getHeader().height()));
      openCallCount = committee.getSize();
      missingCount = Thresholds.getFaultBound(committee.getSize()) + 1;
    }
  }

  private final Caller caller;
  private final Handler handler;
  private List<HeldReceipt> waiting = new ArrayList<>();
  private boolean isRunning;

  /** The bank whose receipt the last round did not confirm, or -1. */
  private int suspectedBank = -1;

  OldReceiptCheck(Caller caller, Handler handler) {
    this.caller = caller;
    this.handler = handler;
  }

  /** The receipt's own header then proves the expiry, which its replica can have withheld. */
  static boolean canBeOfLaterOrder(
      TrackedSubmission submission, Receipt receipt, EpochHistory history) {
    ReversalProof reversal = submission.getOpenReversal();
    boolean isSuccessor =
        reversal != null
            && (receipt.blockProof().header().hasFlag(BlockHeader.REPLAY)
                || ReversalProof.isSameUse(reversal.displacedReceipt(), receipt, history));
    return !isSuccessor && isUse(submission, receipt, KeyReuse.Use.POSSIBLY_LATER);
  }

  private static boolean isUse(TrackedSubmission submission, Receipt receipt, KeyReuse.Use use) {
    return !submission.getId().isSequence()
        && KeyReuse.classifyReceipt(receipt, submission.getCreatedMillis()) == use;
  }

  boolean canBeOfOtherUse(TrackedSubmission submission, Receipt receipt) {
    ReversalProof reversal = submission.getOpenReversal();
    if (reversal != null) {
      return !ReversalProof.isSameUse(
          reversal.displacedReceipt(), receipt, caller.getRuntime().getHistory());
    }
    return isUse(submission, receipt, KeyReuse.Use.POSSIBLY_EARLIER);
  }

  /** Returns false, once, for the replica whose last such receipt was not confirmed. */
  boolean holdReceipt(TrackedSubmission submission, Delivery delivery) {
    if (delivery.bank() == suspectedBank) {
      suspectedBank = -1;
      return false;
    }
    waiting.add(new HeldReceipt(submission, delivery));
    startRound();
    return true;
  }

  private void startRound() {
    if (isRunning || waiting.isEmpty()) {
      return;
    }
    isRunning = true;
    Committee committee = caller.getRuntime().getHistory().getCommittee();
    Round round = new Round(waiting, committee);
    waiting = new ArrayList<>();
    Wire.FindPaymentsRequest request =
        Wire.FindPaymentsRequest.newBuilder()
            .setKnownEpoch(committee.getEpoch())
            .setIds(WireCodec.encodeIds(List.of(round.lowest.submission.getId())))
            .build();
    for (int bank : committee.getBanks().toArray()) {
      caller
          .callReplica(
              bank, GatewayServiceGrpc.getFindPaymentsMethod(), request, true, CALL_TIMEOUT_MILLIS)
          .thenApplyAsync(
              response -> hasBlock(response, round.lowest.getHeader()), caller.getLoop())
          .whenCompleteAsync(
              (isRetained, failure) -> countAnswer(round, failure == null && isRetained),
              caller.getLoop());
    }
  }

  private static boolean hasBlock(Wire.FindPaymentsResponse response, BlockHeader header) {
    return !response.getView().getStale()
        && Streams.stream(SharedProofs.restoreProofs(response.getBlocksList()))
            .map(block -> WireCodec.decodeValue(block.getBlockProof(), BlockProof::read))
            .anyMatch(proof -> proof.header().equals(header));
  }

  private void countAnswer(Round round, boolean isRetained) {
    round.openCallCount--;
    round.missingCount -= isRetained ? 1 : 0;
    if (round.isDecided || (round.missingCount > 0 && round.missingCount <= round.openCallCount)) {
      return;
    }
    round.isDecided = true;
    suspectedBank = round.missingCount == 0 ? -1 : round.lowest.delivery.bank();
    for (HeldReceipt held : round.receipts) {
      if (held.submission.getState() != TrackedSubmission.State.SENDING) {
        continue;
      }
      if (round.missingCount == 0) {
        handler.onRetainedReceipt(held.submission, held.delivery);
      } else {
        handler.onUnconfirmedReceipt(held.submission);
      }
    }
    isRunning = false;
    startRound();
  }
}
