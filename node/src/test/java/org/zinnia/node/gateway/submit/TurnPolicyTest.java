package org.zinnia.node.gateway.submit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.node.gateway.submit.PendingEntry.Stage;
import org.zinnia.protocol.entry.Ids;

/** The order in which the table of bank 0's replica promotes queued entries. */
class TurnPolicyTest {
  private static final int MEDIAN_WAIT_MILLIS = 10_000;
  private static final int QUEUE_TIME_MILLIS = 800;
  private static final int RUN_ENTRY_COUNT = 24;

  private final PendingTable table = new PendingTable();
  private final TestGroups groups = new TestGroups();

  @BeforeEach
  void startInterval() {
    table.setTurnPolicy(new TurnPolicy(0, MEDIAN_WAIT_MILLIS, Map.of(0, MEDIAN_WAIT_MILLIS)));
    table.startInterval(Integer.MAX_VALUE, true);
  }

  @Test
  void promotesTheEntriesOfAGatewayInRuns() {
    queueEntries(1, MEDIAN_WAIT_MILLIS);
    queueEntries(2, MEDIAN_WAIT_MILLIS);

    List<Integer> gatewayIds = promoteEntries(2 * RUN_ENTRY_COUNT);

    assertThat(gatewayIds.subList(0, RUN_ENTRY_COUNT)).containsOnly(1);
    assertThat(gatewayIds.subList(RUN_ENTRY_COUNT, 2 * RUN_ENTRY_COUNT)).containsOnly(2);
  }

  @ParameterizedTest
  @CsvSource({"0, 10", "10000, 15", "10750, 20", "11500, 24", "2147483647, 24"})
  void givesAGatewayFromHalfToFourTimesTheMedianShare(int waitMillis, int expectedRunCount) {
    queueEntries(1, MEDIAN_WAIT_MILLIS);
    queueEntries(2, waitMillis);

    assertThat(promoteEntries(30 * RUN_ENTRY_COUNT))
        .filteredOn(gatewayId -> gatewayId == 2)
        .hasSize(expectedRunCount * RUN_ENTRY_COUNT);
  }

  @Test
  void givesAnotherBanksGatewayTheShareOfALocalOne() {
    int otherGatewayId = Ids.createGatewayId(1, 1);
    IntStream.rangeClosed(1, 9).forEach(gatewayId -> queueEntries(gatewayId, MEDIAN_WAIT_MILLIS));
    queueEntries(otherGatewayId, MEDIAN_WAIT_MILLIS);

    assertThat(promoteEntries(30 * RUN_ENTRY_COUNT))
        .filteredOn(gatewayId -> gatewayId == otherGatewayId)
        .hasSize(3 * RUN_ENTRY_COUNT);
  }

  @Test
  void givesAnotherBankNoMoreThanAnEqualShareForAnyClaim() {
    queueEntries(1, 0);
    for (int index = 1; index <= 9; index++) {
      queueEntries(Ids.createGatewayId(1, index), Integer.MAX_VALUE);
    }

    assertThat(promoteEntries(30 * RUN_ENTRY_COUNT))
        .filteredOn(gatewayId -> gatewayId == 1)
        .hasSize(15 * RUN_ENTRY_COUNT);
  }

  @Test
  void givesABankWithShortQueuesAWholeRun() {
    queueEntries(Ids.createGatewayId(1, 1), 0);
    for (int index = 1; index <= RUN_ENTRY_COUNT; index++) {
      table.addGroup(groups.createGroup(Ids.createGatewayId(2, index), 1), Stage.QUEUED, 0);
    }

    assertThat(promoteEntries(2 * RUN_ENTRY_COUNT))
        .filteredOn(gatewayId -> Ids.getGatewayBank(gatewayId) == 2)
        .hasSize(RUN_ENTRY_COUNT);
  }

  private void queueEntries(int gatewayId, int waitMillis) {
    for (int index = 0; index < 1_000; index++) {
      table.addGroup(groups.createGroup(gatewayId, 1, waitMillis), Stage.QUEUED, 0);
    }
  }

  private List<Integer> promoteEntries(int count) {
    return Stream.generate(() -> table.promoteQueuedGroup(0, QUEUE_TIME_MILLIS).gatewayId)
        .limit(count)
        .toList();
  }
}
