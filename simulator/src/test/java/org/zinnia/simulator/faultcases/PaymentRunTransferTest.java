package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.index.PaymentRunStore.Descriptor;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.PaymentRunMessage;
import org.zinnia.consensus.message.PaymentRunMessage.RunChunkResponse;
import org.zinnia.consensus.message.PaymentRunMessage.RunDigestsResponse;
import org.zinnia.consensus.message.PaymentRunMessage.RunListResponse;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.Trace;

/** A replica of seven restarts with an empty disk. The quorum is five. */
class PaymentRunTransferTest {
  private static final int TARGET = 6;
  private static final BankSet FAULTY = BankSet.of(0, 1);
  private static final long OLD_HEIGHT = 40;

  private final ScriptedCluster script = createCluster();
  private final Host host = script.getHost(TARGET);
  private final List<Digest> requestedRuns = new ArrayList<>();

  @Test
  void preparesBlocksBeforeItHasTheOldOnes() {
    restartWithoutOldBlocks();

    assertIndexIsFetched();
  }

  @ParameterizedTest
  @ValueSource(strings = {"digests", "chunk", "empty", "silent"})
  void fetchesFromTheOtherSeatsIfTwoAnswerWrongly(String fault) {
    script.dropMessages(
        (sender, _, message) ->
            fault.equals("silent")
                && FAULTY.contains(sender.getBank())
                && (message instanceof RunChunkResponse || message instanceof RunDigestsResponse));
    rewriteAnswers(
        FAULTY,
        message ->
            switch (message) {
              case RunDigestsResponse digests when fault.equals("digests") ->
                  new RunDigestsResponse(digests.runDigest(), List.of(Digest.ZERO));
              case RunChunkResponse chunk when !fault.equals("digests") ->
                  new RunChunkResponse(
                      chunk.request(), new byte[fault.equals("empty") ? 0 : chunk.chunk().length]);
              default -> message;
            });
    restartWithoutOldBlocks();

    script.runUntilAll(BankSet.of(TARGET), ReplicaStatus::hasCompleteIndex);

    assertThat(script.getStatus(TARGET).lowestHeight()).isGreaterThan(OLD_HEIGHT);
    assertThat(host.getDisk().getPaymentIndex().getStatus().keyCount()).isPositive();
  }

  /** Four faulty seats and a replica with their invented run would be a quorum. */
  @Test
  void buildsFromBlocksIfOnlyFourSeatsNameTheRuns() {
    script.dropMessages(
        (sender, _, message) -> sender.getBank() >= 4 && message instanceof RunListResponse);

    assertNoRunIsRequested();
  }

  @Test
  void takesARunThatFiveSeatsName() {
    script.dropMessages(
        (sender, _, message) -> sender.getBank() >= 5 && message instanceof RunListResponse);
    restartWithoutOldBlocks();

    assertIndexIsFetched();
  }

  @Test
  void refusesTheRunsOfAnotherBranchThatAllSeatsName() {
    rewriteAnswers(
        script.getBanks(),
        message ->
            message instanceof RunListResponse(List<Descriptor> runs)
                ? new RunListResponse(
                    runs.stream()
                        .map(
                            run ->
                                Records.replaceComponent(
                                    run,
                                    "lastId",
                                    new BlockId(run.lastId().height(), run.digest())))
                        .toList())
                : message);

    assertNoRunIsRequested();
  }

  @Test
  void backfillsIfNoSeatSendsARunThatAllName() {
    restartWithoutOldBlocks();
    script.runUntil(() -> !requestedRuns.isEmpty());

    script.removeFilters();
    script.dropMessages((_, _, message) -> message instanceof RunChunkResponse);

    script.runUntilAll(
        BankSet.of(TARGET), status -> status.lowestHeight() == 0 && status.hasCompleteIndex());
    assertThat(script.getRejections()).isEmpty();
  }

  @Test
  void completesItsIndexBeforeItsBackfill() {
    restartWithoutOldBlocks();
    script.runUntil(() -> !requestedRuns.isEmpty());
    script.removeFilters();
    // The backfill alone would be faster than these answers.
    script.delayMessages(200, (_, _, message) -> message instanceof RunChunkResponse);

    script.runUntilAll(BankSet.of(TARGET), ReplicaStatus::hasCompleteIndex);

    assertThat(script.getStatus(TARGET).lowestHeight()).isPositive();
    script.runUntilAll(BankSet.of(TARGET), status -> status.lowestHeight() == 0);
  }

  private static ScriptedCluster createCluster() {
    var options = ScriptedCluster.createOptions(7, FAULTY);
    var script =
        new ScriptedCluster(
            options.withConfig(
                Records.replaceComponent(options.config(), "snapshotSyncDistance", 4L)),
            Trace.Level.EVENTS);
    script.runUnderLoad(1);
    script.runUntilAll(BankSet.of(TARGET), status -> status.checkpointHeight() > OLD_HEIGHT + 20);
    return script;
  }

  private void rewriteAnswers(BankSet senders, UnaryOperator<Message> rewrite) {
    script.dropMessages(
        (sender, receiver, message) -> {
          boolean isRewritten =
              receiver == host
                  && senders.contains(sender.getBank())
                  && message instanceof PaymentRunMessage;
          if (isRewritten) {
            script.injectMessage(sender.getBank(), BankSet.of(TARGET), rewrite.apply(message));
          }
          return isRewritten;
        });
  }

  private void restartWithoutOldBlocks() {
    script.dropMessages(
        (sender, _, message) ->
            sender == host
                && message instanceof SyncMessage.BlockRequest request
                && request.ids().stream().anyMatch(id -> id.height() <= OLD_HEIGHT));
    script.dropMessages(
        (sender, _, message) -> {
          if (sender == host && message instanceof PaymentRunMessage.RunDigestsRequest request) {
            requestedRuns.add(request.runDigest());
          }
          // Otherwise it could fetch the blocks before it takes the snapshot.
          return sender == host
              && message instanceof SyncMessage.HeaderRequest
              && host.getDisk().getLowestHeight() == 0;
        });
    host.crashReplica();
    script.restartWithDisk(TARGET, new MemoryDisk(host.getDisk().getSignerState()));
    script.runUntilAll(BankSet.of(TARGET), status -> status.lowestHeight() > OLD_HEIGHT);
  }

  private void assertIndexIsFetched() {
    script.runUntilAll(
        BankSet.of(TARGET), status -> status.hasCompleteIndex() && status.isSigning());
    assertThat(script.getStatus(TARGET).lowestHeight()).isGreaterThan(OLD_HEIGHT);
    script.healNetwork();
    script.assertNothingIsDisplaced();
  }

  private void assertNoRunIsRequested() {
    restartWithoutOldBlocks();
    long height = script.getHeight(TARGET);
    script.runUntil(() -> script.getHeight(TARGET) > height + 50);
    assertThat(requestedRuns).isEmpty();
    assertThat(script.getStatus(TARGET).hasCompleteIndex()).isFalse();

    script.healNetwork();
    script.runUntilAll(BankSet.of(TARGET), ReplicaStatus::hasCompleteIndex);
    script.assertNothingIsDisplaced();
  }
}
