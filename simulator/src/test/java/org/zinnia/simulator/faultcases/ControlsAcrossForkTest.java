package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.state.UndoLog;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.Clusters;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.SimulatedConsortium;

/**
 * Four of seven replicas fork the log. Replicas 0 and 1 are on one side, and replica 2 on the
 * other.
 */
class ControlsAcrossForkTest {
  private static final BankSet MALICIOUS = BankSet.of(3, 4, 5, 6);
  private static final int GATEWAY = Ids.createGatewayId(0, 1);
  private static final long TIMEOUT_MILLIS = 60_000;

  private final Simulation simulation =
      Clusters.startCluster(
          new ClusterOptions(1, 7, MALICIOUS, ClusterOptions.DEFAULT_CONFIG, 30, true));
  private final Host loser = simulation.getHost(2);

  @Test
  void keepsATransferThatWasSavedBeforeItsDeadline() {
    startFork();
    long notAfterMillis = simulation.getCluster().getWallClockMillis() + 5_000;
    var content =
        Entries.createContent(
            GATEWAY, 1_000, new Operation.Transfer(0, 0, 1, new UUID(-1, 1), notAfterMillis));
    Group entry = Entries.signEntry(loser, 0, content);
    Entries.submitEntries(loser, List.of(entry));
    simulation.runUntil(() -> Entries.findHeight(loser, content) >= 0, TIMEOUT_MILLIS);
    simulation.runFor(8_000);
    Entries.submitEntries(simulation.getHost(0), List.of(entry));
    simulation.runFor(2_000);

    assertThat(simulation.finishRun()).isNotNull();
    Receipt current = Entries.findReceipt(simulation.getHost(0), content);
    assertThat(current.outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(current.blockProof().header().hasFlag(BlockHeader.REPLAY)).isTrue();
    assertThat(loser.getReplica().getHead().history().getStartHeader(1).timestampMillis())
        .isGreaterThan(notAfterMillis);
  }

  @Test
  void leavesABranchThatHasOverflowedTheUndoLog() {
    startFork();
    int entriesPerBank = LedgerLimits.MAXIMUM_CONTROL_ENTRIES_PER_BANK_AND_BLOCK;
    int roundCount =
        Math.max(
                UndoLog.RETAINED_BLOCK_COUNT,
                UndoLog.RETAINED_ACTION_COUNT
                    / entriesPerBank
                    / SimulatedConsortium.TRADING_BANK_COUNT)
            + 30;
    for (int round = 0; round < roundCount; round++) {
      List<Group> entries = new ArrayList<>();
      for (int bank = 0; bank < SimulatedConsortium.TRADING_BANK_COUNT; bank++) {
        for (int sequence = round * entriesPerBank;
            sequence < (round + 1) * entriesPerBank;
            sequence++) {
          var limits =
              new GatewayLimits(
                  sequence + 1,
                  GatewayLimits.Role.FUNDING,
                  0,
                  -1,
                  GatewayLimits.NO_LIMIT,
                  GatewayLimits.NO_LIMIT,
                  0);
          entries.add(
              Entries.signEntry(
                  loser,
                  0,
                  new EntryContent(
                      Ids.createAdminId(bank),
                      sequence,
                      new Operation.LimitGateway(Ids.createGatewayId(bank, 1), limits))));
        }
      }
      Entries.submitEntries(loser, entries);
      EntryContent last = entries.getLast().getContent(0);
      simulation.runUntil(
          () -> loser.getDisk().findEntryHeight(last.gatewayId(), last.sequence()) >= 0,
          TIMEOUT_MILLIS);
    }

    // Two reports suffice, so a decision could omit the long branch while it is being fetched.
    simulation.getHost(1).pauseReplica(3_000);

    assertThat(simulation.finishRun()).isNotNull();
    assertThat(
            loser.getReplica().getHead().history().getRecords().getFirst().decision().displaced())
        .anyMatch(segment -> segment.tip().height() - segment.forkHeight() >= roundCount);
  }

  private void startFork() {
    simulation.runUntil(() -> simulation.getStatus(2).checkpointHeight() > 0, TIMEOUT_MILLIS);
    simulation.runFor(700);
    simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.CROSS_VIEW, MALICIOUS, BankSet.of(0, 1), BankSet.of(2), BankSet.EMPTY));
    simulation.runUntil(simulation.getMonitor()::hasForked, TIMEOUT_MILLIS);
  }
}
