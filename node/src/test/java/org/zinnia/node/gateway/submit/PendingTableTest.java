package org.zinnia.node.gateway.submit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.node.gateway.common.BacklogPhase;
import org.zinnia.node.gateway.submit.PendingEntry.Stage;
import org.zinnia.protocol.entry.Ids;

class PendingTableTest {
  private static final int SESSION_COUNT = 2;
  private static final int BUSY_GATEWAY = 1;
  private static final int ENTRY_LIMIT = 256;

  private final PendingTable table = new PendingTable();
  private final TestGroups groups = new TestGroups();

  @Test
  void queuesABurstAndPromotesItInOrderAsEntriesAreAnswered() {
    List<PendingEntry> entries = fillTable();
    assertThat(entries.subList(0, ENTRY_LIMIT)).allMatch(entry -> entry.stage == Stage.BATCHED);
    assertThat(entries.subList(ENTRY_LIMIT, entries.size()))
        .hasSize(2_048)
        .allMatch(entry -> entry.stage == Stage.QUEUED);
    assertThat(promoteEntry(0)).isNull();

    table.removeEntry(entries.getFirst());
    table.removeEntry(entries.get(ENTRY_LIMIT));
    PendingEntry promoted = promoteEntry(1_000);

    assertThat(promoted).isSameAs(entries.get(ENTRY_LIMIT + 1));
    assertThat(promoteEntry(1_000)).isNull();
    assertThat(promoted.hasExpired(new BacklogPhase(), 9_000)).isFalse();
    assertThat(entries.getLast().hasExpired(new BacklogPhase(), 2_000)).isFalse();
    assertThat(entries.getLast().hasExpired(new BacklogPhase(), 2_001)).isTrue();
  }

  @Test
  void batchesAGatewayBelowItsShareWhileTheQueueIsFull() {
    fillTable();

    assertThat(table.selectStage(BUSY_GATEWAY + 1, SESSION_COUNT)).isEqualTo(Stage.BATCHED);
  }

  @Test
  void promotesTheQueuesOfGatewaysInTurn() {
    table.startInterval(0, true);
    List<PendingEntry> first = fillTable(1);
    List<PendingEntry> second = fillTable(2);
    table.startInterval(3, true);

    assertThat(Stream.generate(() -> promoteEntry(0)).limit(4))
        .containsExactly(first.get(0), second.get(0), first.get(1), null);
  }

  @Test
  void givesSingleEntriesAsManyTurnsAsALargeGroupHasEntries() {
    for (int count = 0; count < 4; count++) {
      table.addGroup(groups.createGroup(BUSY_GATEWAY, 256), Stage.QUEUED, 0);
    }
    IntStream.range(0, 100).forEach(_ -> addEntry(BUSY_GATEWAY + 1, Stage.QUEUED));
    IntStream.range(0, 100).forEach(_ -> addEntry(Ids.createGatewayId(1, 1), Stage.QUEUED));
    table.startInterval(Integer.MAX_VALUE, true);

    assertThat(Stream.generate(() -> promoteEntry(0)).limit(201))
        .filteredOn(entry -> entry.group.gatewayId == BUSY_GATEWAY)
        .hasSize(1);
  }

  @Test
  void queuesABusyGatewayWhileAnotherOfItsBankFillsTheQueue() {
    table.startInterval(0, false);
    fillTable();

    assertThat(fillTable(BUSY_GATEWAY + 1)).hasSize(2_048 / 3);
  }

  @Test
  void batchesABacklogBeyondTheLimitThatTheCommitRateSet() {
    table.startInterval(0, true);
    IntStream.rangeClosed(1, 4).forEach(this::fillTable);
    table.startInterval(Integer.MAX_VALUE, true);

    assertThat(Stream.generate(() -> promoteEntry(0)).takeWhile(Objects::nonNull)).hasSize(24_576);
    assertThat(table.hasQueuedEntries()).isTrue();
  }

  @Test
  void reportsTheWaitOfAnEntryThatLaterOnesHaveOvertaken() {
    List<PendingEntry> entries = fillTable();
    entries.subList(1, entries.size()).forEach(table::removeEntry);
    assertThat(table.pollOldestWaitMillis(1_500)).isEqualTo(1_500);

    table.removeEntry(entries.getFirst());

    assertThat(table.pollOldestWaitMillis(1_600)).isZero();
  }

  @Test
  void neverLetsAGatewayOvertakeItsOwnQueue() {
    table.startInterval(0, true);
    List<PendingEntry> entries = fillTable();
    entries.subList(1, entries.size()).forEach(table::removeEntry);
    table.startInterval(Integer.MAX_VALUE, false);

    assertThat(table.selectStage(BUSY_GATEWAY, SESSION_COUNT)).isEqualTo(Stage.QUEUED);
  }

  @Test
  void keepsRoomForOtherGatewaysWhenOneBankFillsTheBacklog() {
    table.startInterval(0, true);
    int count = IntStream.rangeClosed(1, 64).map(gateway -> fillTable(gateway).size()).sum();

    assertThat(count).isGreaterThan(65_536);
    assertThat(table.selectStage(65, SESSION_COUNT)).isEqualTo(Stage.QUEUED);
  }

  @Test
  void keepsItsLimitWhileNoBatchedEntryIsAnswered() {
    IntStream.range(0, 1_000).forEach(_ -> table.recordReceipt());
    table.decayLimit();
    List<PendingEntry> entries = fillTable();
    IntStream.range(0, 30).forEach(_ -> table.decayLimit());
    entries.forEach(table::removeEntry);

    assertThat(fillTable()).filteredOn(entry -> entry.stage == Stage.BATCHED).hasSize(875);
  }

  @Test
  void givesABankItsShareWhileTheEntriesOfAnotherGetNoAnswer() {
    fillTable();
    table.startInterval(0, false);
    List<PendingEntry> entries = fillTable(Ids.createGatewayId(1, 1));
    table.startInterval(Integer.MAX_VALUE, false);

    assertThat(Stream.generate(() -> promoteEntry(0)).takeWhile(Objects::nonNull))
        .isEqualTo(entries.subList(0, ENTRY_LIMIT / 2));
    assertThat(entries).hasSize(1_024);
  }

  @Test
  void takesTheRepeatsOfABankWhileAnotherHoldsAll() {
    for (int gatewayId = 1; gatewayId <= 33; gatewayId++) {
      for (var group = groups.createGroup(gatewayId, 256);
          table.hasWaitingCapacity(group);
          group = groups.createGroup(gatewayId, 256)) {
        table.addGroup(group, Stage.LOOKUP, 0);
      }
    }
    assertThat(table.hasWaitingCapacity(groups.createGroup(34, 1))).isFalse();
    assertThat(table.hasWaitingCapacity(groups.createGroup(Ids.createGatewayId(1, 1), 1))).isTrue();
  }

  @Test
  void limitsTheEntriesOfOneKeyAcrossTheGatewaysOfItsBank() {
    for (int gatewayId = 1; gatewayId <= 64; gatewayId++) {
      var group = TestGroups.createRepeat(gatewayId, 7);
      assertThat(table.hasWaitingCapacity(group)).isTrue();
      table.addGroup(group, Stage.REPEATING, 0);
    }
    assertThat(table.hasWaitingCapacity(TestGroups.createRepeat(65, 7))).isFalse();
    assertThat(table.hasWaitingCapacity(TestGroups.createRepeat(65, 8))).isTrue();
    assertThat(table.hasWaitingCapacity(TestGroups.createRepeat(Ids.createGatewayId(1, 1), 7)))
        .isTrue();
  }

  @Test
  void promotesAWholeGroupWhoseFirstEntryIsWithinTheBudget() {
    var first = groups.createGroup(BUSY_GATEWAY, 200);
    table.addGroup(first, Stage.QUEUED, 0);
    table.addGroup(groups.createGroup(BUSY_GATEWAY, 1), Stage.QUEUED, 0);
    table.startInterval(128, false);
    assertThat(table.promoteQueuedGroup(0, 0)).isSameAs(first);
    assertThat(first.entries).allMatch(entry -> entry.stage == Stage.BATCHED);
    assertThat(table.promoteQueuedGroup(0, 0)).isNull();
  }

  @Test
  void findsItsEntriesAfterTheIndexHasGrownAndShrunk() {
    table.startInterval(0, true);
    List<PendingEntry> entries = fillTable();
    entries.subList(10, entries.size()).forEach(table::removeEntry);
    table.removeAnsweredEntries();
    assertThat(entries)
        .filteredOn(entry -> table.getIndex().findFirst(entry) != null)
        .isEqualTo(entries.subList(0, 10));
  }

  @Test
  void freesTheSlotsOfLateEntriesUpToALimitForEachBank() {
    for (int count = 0; count < 8_192; count++) {
      var entry = addEntry(2, Stage.BATCHED);
      assertThat(table.markLate(entry)).isTrue();
      assertThat(entry.isPending()).isTrue();
    }
    assertThat(table.pollOldestWaitMillis(5_000)).isZero();

    List<PendingEntry> entries = fillTable();

    assertThat(entries.subList(0, ENTRY_LIMIT)).allMatch(entry -> entry.stage == Stage.BATCHED);
    assertThat(table.markLate(entries.getFirst())).isFalse();
  }

  private PendingEntry addEntry(int gatewayId, Stage stage) {
    var group = groups.createGroup(gatewayId, 1);
    table.addGroup(group, stage, 0);
    return group.entries[0];
  }

  private PendingEntry promoteEntry(long nowMillis) {
    var group = table.promoteQueuedGroup(0, nowMillis);
    return group == null ? null : group.entries[0];
  }

  private List<PendingEntry> fillTable() {
    return fillTable(BUSY_GATEWAY);
  }

  /** Adds entries of one gateway until the table refuses one. */
  private List<PendingEntry> fillTable(int gatewayId) {

    List<PendingEntry> entries = new ArrayList<>();
    for (Stage stage = table.selectStage(gatewayId, SESSION_COUNT);
        stage != null;
        stage = table.selectStage(gatewayId, SESSION_COUNT)) {
      entries.add(addEntry(gatewayId, stage));
    }
    return entries;
  }
}
