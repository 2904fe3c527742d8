package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.client.feed.FeedTracker;
import org.zinnia.client.feed.FeedVerifier;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

class FeedTrackerTest {
  private final MockChain winner = new MockChain(MockChain.createGenesis(List.of(1, 2, 3, 4)));

  @Test
  void marksTheEventsThatRepeatAfterItsSecondPassWasOnAnotherBranch() {
    MockChain loser = winner.copyBranch();
    Receipt omitted = appendTransfer(winner, 0, 1);
    Receipt delivered = appendTransfer(winner, 1, 2);
    var tracker = openTracker(Wire.EventCursor.getDefaultInstance());
    tracker.recordBatch(createBatch(delivered), 3, /* isTrusted= */ false, winner.getHistory());
    recordTrustedHeartbeat(tracker);
    assertThat(tracker.recordAuditBatch(createBatch(omitted, delivered), 0))
        .isEqualTo(FeedTracker.AuditResult.REWOUND);

    tracker.recordBatch(
        createBatch(appendTransfer(loser, 0, 3), appendTransfer(loser, 1, 4)),
        3,
        /* isTrusted= */ false,
        winner.getHistory());
    var restarted = openTracker(tracker.createCursor());

    assertThat(restarted.isRepeating(createBatch(omitted, delivered))).isTrue();
    assertThat(restarted.isRepeating(createBatch(appendTransfer(winner, 2, 5)))).isFalse();
  }

  @Test
  void marksTheReversalsThatRepeatAfterAnAuditAtAReplicaWithoutTheirBranch() {
    Receipt displaced = appendTransfer(winner.copyBranch(), 0, 3);
    Receipt kept = appendTransfer(winner, 0, 1);
    var position = createBatch(kept).position().toBuilder().setEpoch(1).build();
    var transfers = createBatch(List.of(kept), List.of(), position);
    var reversals =
        createBatch(
            List.of(), List.of(new ReversalProof(displaced, null, List.of(), null)), position);
    var tracker = openTracker(Wire.EventCursor.getDefaultInstance());
    tracker.recordBatch(transfers, 3, /* isTrusted= */ false, winner.getHistory());
    assertThat(tracker.isRepeating(reversals)).isFalse();
    tracker.recordBatch(reversals, 3, /* isTrusted= */ false, winner.getHistory());
    recordTrustedHeartbeat(tracker);
    assertThat(tracker.recordAuditBatch(transfers, 0)).isEqualTo(FeedTracker.AuditResult.REWOUND);

    tracker.recordBatch(transfers, 0, /* isTrusted= */ true, winner.getHistory());

    assertThat(openTracker(tracker.createCursor()).isRepeating(reversals)).isTrue();
  }

  /** Replica 0 supplies the reversal and is then proven faulty. Replica 2 serves the audit. */
  @ParameterizedTest
  @CsvSource({"false, EQUAL", "true, REWOUND"})
  void rewindsOnlyIfAReplicaThatIsProvenFaultyOmittedACurrentReceipt(
      boolean omitsCurrentReceipt, FeedTracker.AuditResult expectedResult) {
    MockChain loser = winner.copyBranch();
    appendTransfer(loser, 1, 2);
    Receipt displaced = appendTransfer(loser, 0, 1);
    Receipt current = appendTransfer(winner, 0, 1);
    var position = createBatch(current).position();
    var complete = new ReversalProof(displaced, null, List.of(), current);
    var supplied =
        omitsCurrentReceipt ? new ReversalProof(displaced, null, List.of(), null) : complete;
    var tracker = openTracker(Wire.EventCursor.getDefaultInstance());
    tracker.recordBatch(
        createBatch(List.of(current), List.of(supplied), position),
        0,
        /* isTrusted= */ true,
        winner.getHistory());
    winner.recoverFromFork(1);
    var restarted = openTracker(tracker.createCursor());
    restarted.distrustProvenReplicas(winner.getHistory());
    restarted.recordBatch(
        createBatch(List.of(), List.of(), position), 2, /* isTrusted= */ true, winner.getHistory());

    var result =
        restarted.recordAuditBatch(createBatch(List.of(current), List.of(complete), position), 2);

    assertThat(result).isEqualTo(expectedResult);
  }

  private void recordTrustedHeartbeat(FeedTracker tracker) {
    tracker.recordBatch(
        createBatch(List.of(), List.of(), tracker.getDeliveredPosition()),
        0,
        /* isTrusted= */ true,
        winner.getHistory());
  }

  private FeedTracker openTracker(Wire.EventCursor cursor) {
    return new FeedTracker(cursor, winner.getHistory(), 0, new Random(1));
  }

  private static Receipt appendTransfer(MockChain chain, long number, long amount) {
    chain.appendBlock(
        MockChain.createContent(number, MockChain.createTransfer(amount)), Outcome.APPLIED);
    return chain.findReceipt(number);
  }

  private static FeedVerifier.VerifiedBatch createBatch(Receipt... transfers) {
    long height = transfers[transfers.length - 1].blockProof().header().height();
    return createBatch(
        List.of(transfers), List.of(), Wire.EventCursor.newBuilder().setHeight(height).build());
  }

  private static FeedVerifier.VerifiedBatch createBatch(
      List<Receipt> transfers, List<ReversalProof> reversals, Wire.EventCursor position) {
    return new FeedVerifier.VerifiedBatch(
        transfers,
        reversals,
        /* unprovenReversals= */ List.of(),
        /* withdrawsEvents= */ false,
        position,
        Wire.EventBatch.Reversals.REVERSALS_DELIVERED,
        /* isStale= */ false,
        /* isBehind= */ false,
        /* isProgress= */ true,
        /* reversedBlockCount= */ 0);
  }
}
