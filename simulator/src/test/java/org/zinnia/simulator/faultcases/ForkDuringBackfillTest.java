package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.zinnia.client.grpc.Wire;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.simulator.gateway.LibraryClients;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.Trace;

/** Replica 1 gets a new disk that starts above a fork and has no space for a backfill. */
class ForkDuringBackfillTest {
  private static final int TARGET = 1;
  private static final int GATEWAY = Ids.createGatewayId(0, 1);
  private static final BankSet HONEST = BankSet.of(0, 1, 2);
  private static final EntryContent DISPLACED = Entries.createTransfer(GATEWAY, 0, 1, 30);

  /**
   * The attested limit stops the displaced transfer. A later limit has replaced it in the state, so
   * the replay must find it in the winner's blocks.
   */
  @Test
  void fetchesTheCommittedBlocksThatTheReplayReadsBelowItsLowestHeight() {
    ScriptedCluster script = createCluster(BankSet.of(3, 4, 5, 6));
    Host target = script.getHost(TARGET);
    TwinFork fork = TwinFork.startFork(script, BankSet.of(0, 1), BankSet.of(2));
    Entries.saveEntry(script, TwinFork.DISPLACED, DISPLACED);
    long limitHeight = limitAmount(script, 0, 10);
    replaceDisk(script, limitHeight);
    script.dropMessages(
        (_, _, message) ->
            ScriptedCluster.hasVote(
                message, vote -> vote.kind() == StatementKind.ATTEST && vote.epoch() == 0));
    limitAmount(script, 1, GatewayLimits.NO_LIMIT);

    fork.healFork();
    long lowestHeight = script.getStatus(TARGET).lowestHeight();
    Set<Long> fetchedHeights = new HashSet<>();
    // A recovery starts the backfill in spite of the disk. Without headers it requests no block.
    script.dropMessages(
        (sender, _, message) -> {
          if (sender == target
              && message instanceof SyncMessage.BlockRequest request
              && request.ids().size() == 1) {
            fetchedHeights.add(request.ids().getFirst().height());
          }
          return sender == target
              && isBackfillRequest(script, message)
              && target.getDisk().getLowestHeight() > limitHeight;
        });

    script.runUntilAll(HONEST, status -> status.epoch() > 0 && status.isWritable());

    assertThat(fetchedHeights)
        .containsAll(LongStream.range(limitHeight, lowestHeight).boxed().toList());
    assertThat(Entries.findReceipt(target, DISPLACED).outcome())
        .isEqualTo(Outcome.REJECTED_LIMIT_EXCEEDED);
  }

  @Test
  void answersGetTransferWithoutTheDisplacedBlocks() {
    ScriptedCluster script = createCluster(BankSet.of(4, 5, 6));
    Host target = script.getHost(TARGET);
    TwinFork fork = TwinFork.startFork(script);
    Entries.saveEntry(script, TwinFork.DISPLACED, DISPLACED);
    fork.recoverCluster();
    replaceDisk(script, script.getHeight(0));
    EntryContent later = Entries.createTransfer(GATEWAY, 1, 1, 40);
    Entries.saveEntry(script, TARGET, later);

    Wire.GetTransferResponse response = LibraryClients.getTransfer(target, later);

    assertThat(response.getOutcome()).isEqualTo(Wire.Outcome.OUTCOME_APPLIED);
    assertThat(response.getDispositionUnknown()).isTrue();
    target.setSpaceForBackfill(true);
    script.runUntil(() -> !LibraryClients.getTransfer(target, later).getDispositionUnknown());
    assertThat(LibraryClients.getTransfer(target, DISPLACED).getDisposition())
        .isEqualTo(Wire.Disposition.DISPOSITION_REPLAYED);
  }

  private static ScriptedCluster createCluster(BankSet malicious) {
    var options = ScriptedCluster.createOptions(7, malicious);
    return new ScriptedCluster(
        options.withConfig(Records.replaceComponent(options.config(), "snapshotSyncDistance", 4L)),
        Trace.Level.EVENTS);
  }

  /** Returns the height of the entry. */
  private static long limitAmount(ScriptedCluster script, int sequence, long maximumAmount) {
    var limits =
        new GatewayLimits(
            sequence + 1,
            GatewayLimits.Role.FUNDING,
            0,
            -1,
            maximumAmount,
            GatewayLimits.NO_LIMIT,
            0);
    var content =
        new EntryContent(
            Ids.createAdminId(0), sequence, new Operation.LimitGateway(GATEWAY, limits));
    return Entries.saveEntry(script, TwinFork.WINNER, content).blockProof().header().height();
  }

  /** Leaves the target with a complete index, and without the blocks up to {@code height}. */
  private static void replaceDisk(ScriptedCluster script, long height) {
    Host target = script.getHost(TARGET);
    script.runUntilAll(BankSet.of(0, TARGET), status -> status.checkpointHeight() > height + 40);
    var isRestarting = new AtomicBoolean(true);
    script.dropMessages(
        (sender, _, message) ->
            sender == target
                && isRestarting.get()
                && (target.getDisk().getLowestHeight() == 0
                    ? message instanceof SyncMessage.HeaderRequest
                    : isBackfillRequest(script, message)));
    target.crashReplica();
    script.restartWithDisk(TARGET, new MemoryDisk(target.getDisk().getSignerState()));
    script.runUntilAll(
        BankSet.of(TARGET), status -> status.lowestHeight() > height && status.hasCompleteIndex());
    target.setSpaceForBackfill(false);
    isRestarting.set(false);
  }

  private static boolean isBackfillRequest(ScriptedCluster script, Message message) {
    return message instanceof SyncMessage.HeaderRequest(BlockId tip, int _)
        && tip.height() < script.getHost(TARGET).getDisk().getLowestHeight()
        && tip.equals(script.getHost(0).getDisk().getCommittedId(tip.height()));
  }
}
