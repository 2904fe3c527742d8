package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.state.UndoLog;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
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
import org.zinnia.simulator.world.GroupSigner;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MessageFilter;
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
    int roundCount = overflowUndoLog();
    // Two reports suffice, so a decision could omit the long branch while it is being fetched.
    simulation.getHost(1).pauseReplica(3_000);

    assertThat(simulation.finishRun()).isNotNull();
    assertThat(
            loser.getReplica().getHead().history().getRecords().getFirst().decision().displaced())
        .anyMatch(segment -> segment.tip().height() - segment.forkHeight() >= roundCount);
  }

  /** Replica 0 has the branch with more entries, and its report arrives last. */
  @Test
  void changesTheExpectedWinnerAfterItsBranchHasOverflowedTheUndoLog() {
    // An attested block would select its branch from the first report on.
    dropMessages(
        (_, _, message) ->
            ScriptedCluster.hasVote(message, vote -> vote.kind() == StatementKind.ATTEST)
                && simulation.getStatus(2).checkpointHeight() > 0);
    startFork();
    Host lagging = simulation.getHost(1);
    Host leading = simulation.getHost(0);
    saveCancels(lagging, 0, 1);
    dropMessages((sender, receiver, _) -> sender.equals(lagging) || receiver.equals(lagging));
    overflowUndoLog();
    for (int round = 1; getEntryCount(leading) <= getEntryCount(loser) + 10_000; round++) {
      saveCancels(leading, round, 8);
    }
    BlockId expectedBlock = simulation.getStatus(0).committedTip();
    simulation.getCluster().getHosts(MALICIOUS).forEach(Host::crashReplica);

    simulation.healNetwork();
    dropMessages((sender, receiver, _) -> sender.equals(leading) || receiver.equals(leading));
    dropMessages((_, _, message) -> message instanceof OrderingMessage.Proposal);
    simulation.runFor(20_000);
    simulation.getNetwork().removeFilters();
    dropMessages((_, _, message) -> message instanceof OrderingMessage.Proposal);
    simulation.runFor(20_000);

    assertThat(simulation.finishRun()).isNotNull();
    assertThat(loser.getDisk().getCommittedId(expectedBlock.height())).isEqualTo(expectedBlock);
  }

  @Test
  void givesAResultToEachSavedEntryOfAGatewayThatTheWinnerMadeReadOnly() {
    startFork();
    List<EntryContent> contents =
        List.of(
            Entries.createTransfer(GATEWAY, 1_000, 1, 1),
            Entries.createTransfer(GATEWAY, 1_001, 1, Long.MAX_VALUE),
            Entries.createContent(GATEWAY, 1_002, new Operation.Cancel()));
    Entries.submitEntries(
        loser, contents.stream().map(content -> Entries.signEntry(loser, 0, content)).toList());
    simulation.runUntil(() -> Entries.findHeight(loser, contents.getLast()) >= 0, TIMEOUT_MILLIS);
    Host winner = simulation.getHost(0);
    var limit = createLimit(0, 0, GatewayLimits.Role.READ_ONLY);
    Entries.submitEntries(winner, List.of(Entries.signEntry(winner, 0, limit)));
    simulation.runUntil(() -> Entries.findHeight(winner, limit) >= 0, TIMEOUT_MILLIS);
    long limitHeight = Entries.findHeight(winner, limit);
    simulation.runUntil(
        () -> simulation.getStatus(0).checkpointHeight() >= limitHeight, TIMEOUT_MILLIS);

    simulation.healNetwork();
    simulation.runUntil(
        () -> simulation.getStatus(0).epoch() == 1 && simulation.getStatus(0).isWritable(),
        TIMEOUT_MILLIS);
    // The final audit needs every gateway to pay again.
    Entries.submitEntries(
        winner,
        List.of(Entries.signEntry(winner, 1, createLimit(0, 1, GatewayLimits.Role.FUNDING))));

    assertThat(simulation.finishRun()).isNotNull();
    assertThat(contents)
        .map(content -> Entries.findReceipt(winner, content).outcome())
        .containsExactly(
            Outcome.REJECTED_NOT_AUTHORIZED,
            Outcome.REJECTED_INSUFFICIENT_FUNDS,
            Outcome.CANCELLED);
  }

  /** The only rejection that {@code DISPLACED_FAILURE_IS_NOT_PAID} lets a replay apply. */
  @Test
  void appliesARepeatedAdminEntryWhoseFirstAttemptLostItsNumber() {
    startFork();
    Host winner = simulation.getHost(0);
    EntryContent repeat = createOpening(1, 900);
    commitEntry(loser, createOpening(0, 900));
    commitEntry(loser, repeat);
    long height = commitEntry(winner, createOpening(0, 901));
    simulation.runUntil(() -> simulation.getStatus(0).checkpointHeight() >= height, TIMEOUT_MILLIS);
    assertThat(Entries.findReceipt(loser, repeat).outcome())
        .isEqualTo(Outcome.REJECTED_ALREADY_EXISTS);

    assertThat(simulation.finishRun()).isNotNull();

    assertThat(Entries.findReceipt(winner, repeat).outcome()).isEqualTo(Outcome.APPLIED);
  }

  private static EntryContent createOpening(int sequence, int accountIndex) {
    return new EntryContent(
        Ids.createAdminId(0),
        sequence,
        new Operation.OpenAccount(Ids.createAccountId(0, accountIndex), Currency.parseCode("EUR")));
  }

  private long commitEntry(Host host, EntryContent content) {
    Entries.submitEntries(host, List.of(Entries.signEntry(host, 0, content)));
    simulation.runUntil(() -> Entries.findHeight(host, content) >= 0, TIMEOUT_MILLIS);
    return Entries.findHeight(host, content);
  }

  /** Returns the number of batches that the loser has committed. */
  private int overflowUndoLog() {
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
          entries.add(
              Entries.signEntry(loser, 0, createLimit(bank, sequence, GatewayLimits.Role.FUNDING)));
        }
      }
      Entries.submitEntries(loser, entries);
      EntryContent last = entries.getLast().getContent(0);
      simulation.runUntil(
          () -> loser.getDisk().findEntryHeight(last.gatewayId(), last.sequence()) >= 0,
          TIMEOUT_MILLIS);
    }

    return roundCount;
  }

  private static EntryContent createLimit(int bank, int sequence, GatewayLimits.Role role) {
    var limits =
        new GatewayLimits(
            sequence + 1, role, 0, -1, GatewayLimits.NO_LIMIT, GatewayLimits.NO_LIMIT, 0);
    return new EntryContent(
        Ids.createAdminId(bank),
        sequence,
        new Operation.LimitGateway(Ids.createGatewayId(bank, 1), limits));
  }

  /** Commits {@code groupCount} full groups, with ids that depend on {@code round}. */
  private void saveCancels(Host host, int round, int groupCount) {
    List<Group.Item> items =
        IntStream.range(0, groupCount * Group.MAXIMUM_ITEM_COUNT)
            .mapToObj(
                index -> new Group.Item(new EntryId(round + 1, index), new Operation.Cancel()))
            .toList();
    Batch batch =
        Entries.submitEntries(
            host,
            Lists.partition(items, Group.MAXIMUM_ITEM_COUNT).stream()
                .map(part -> GroupSigner.signGroup(host, GATEWAY, part))
                .toList());
    simulation.runUntil(
        () -> host.getReplica().isBatchRecentlyCommitted(batch.getDigest()), TIMEOUT_MILLIS);
  }

  private static long getEntryCount(Host host) {
    return host.getDisk().getHeader(host.getReplica().getStatus().committedTip()).entryCount();
  }

  private void dropMessages(ScriptedCluster.MessageMatcher matcher) {
    simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, message) ->
                matcher.matches(sender, receiver, message)
                    ? MessageFilter.Verdict.DROP
                    : MessageFilter.Verdict.DELIVER);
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
