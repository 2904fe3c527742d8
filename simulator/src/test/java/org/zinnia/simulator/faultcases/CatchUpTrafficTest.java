package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.message.DisseminationMessage.BatchMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.simulator.OriginLoad;
import org.zinnia.simulator.adversary.Forgery;

/** What a replica that is behind receives, if blocks are large. */
class CatchUpTrafficTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(4, 0);
  private static final int LATE_BANK = LEADERS[3];
  private static final int GROUP_SIZE = 256;

  /** About 512 KiB a second, the least that a holder with a full uplink sends. */
  private static final int SLOW_ENTRIES_PER_MILLISECOND = 5;

  private final ScriptedCluster script =
      new ScriptedCluster(
          ScriptedCluster.createOptions(4, BankSet.EMPTY).withConfig(ReplicaConfig.DEFAULT));
  private long fetchedEntryCount;

  @BeforeEach
  void startCluster() {
    script.hideDistances();
    script.simulation.runUntilCommitted(3);
  }

  @Test
  void receivesEachBlockOnceFromSlowHolders() {
    script.getHost(LATE_BANK).crashReplica();
    long entryCount = runLoad(1_000, 100_000, 100_000);
    long height = script.getHeight(LEADERS[0]);
    script.simulation.runFor(12_000);
    limitHolders();

    script.getHost(LATE_BANK).startReplica();
    script.runUntil(() -> script.getHeight(LATE_BANK) >= height);

    assertThat(fetchedEntryCount).isEqualTo(entryCount);
  }

  @Test
  void fetchesOnlyTheBatchesOfALateOrigin() {
    dropBatchesOfLateOrigin();
    countFetchedEntries();

    long entryCount = runLoad(2_000, 120_000, 10_000);
    waitForLateBank();

    // The late origin has a thirteenth of the entries.
    assertThat(fetchedEntryCount).isBetween(entryCount / 14, entryCount / 8);
  }

  @Test
  void waitsForTheLargerPartOfEachBlockWhileThatIsLate() {
    script.delayMessages(
        800,
        (_, receiver, message) ->
            receiver.getBank() == LATE_BANK
                && message instanceof BatchMessage late
                && late.batch().getOrigin() == LEADERS[1]);
    countFetchedEntries();

    long entryCount = runLoad(2_000, 110_000, 150_000);
    waitForLateBank();

    assertThat(fetchedEntryCount).isLessThan(3 * entryCount / 5);
  }

  @Test
  void fetchesWholeBlocksIfHoldersAnswerWithOtherBatches() {
    dropBatchesOfLateOrigin();
    script.rewriteMessages(
        script.getBanks(),
        message ->
            message instanceof SyncMessage.PartialBlockResponse response
                ? new SyncMessage.PartialBlockResponse(
                    response.id(), List.of(Forgery.createJunkBatch(0, LEADERS[1], GROUP_SIZE, 1)))
                : message);

    long entryCount = runLoad(500, 120_000, 10_000);
    long height = waitForLateBank();

    assertThat(script.getHost(LATE_BANK).getDisk().getCommittedBlock(height))
        .extracting(block -> block.getHeader().entryCount())
        .isEqualTo(entryCount);
  }

  @Test
  void refusesBlocksWhileAnEarlierAnswerWaitsForTheBulkRate() {
    int holder = LEADERS[1];
    List<Integer> blockCounts = new ArrayList<>();
    script.dropMessages(
        (_, _, message) ->
            message instanceof SyncMessage.BlockResponse response
                && blockCounts.add(response.blocks().size()));
    var request =
        new SyncMessage.BlockRequest(
            Instance.MAIN, List.of(script.getStatus(holder).committedTip()));
    script.getHost(holder).setBulkBytesPerSecond(1 << 20);

    for (int queuedBytes : new int[] {0, 1 << 20, 100_000}) {
      script.getHost(holder).setQueuedBytes(queuedBytes);
      script.injectMessage(LATE_BANK, BankSet.of(holder), request);
      script.simulation.runFor(200);
    }

    assertThat(blockCounts).containsExactly(1, 0, 1);
  }

  @ParameterizedTest
  @CsvSource({"4, 10", "7, 5", "31, 1"})
  void servesMoreRequestsAsALeaderIfTheCommitteeHasFewerHolders(int seatCount, int expectedRate) {
    var cluster = new ScriptedCluster(seatCount, BankSet.EMPTY);
    cluster.simulation.runUntilCommitted(2);
    int leader = cluster.getStatus(0).leader();
    List<Integer> blockCounts = new ArrayList<>();
    cluster.dropMessages(
        (_, _, message) ->
            message instanceof SyncMessage.BlockResponse response
                && blockCounts.add(response.blocks().size()));
    var request =
        new SyncMessage.BlockRequest(
            Instance.MAIN, List.of(cluster.getStatus(leader).committedTip()));

    for (int index = 0; index < 100; index++) {
      cluster.injectMessage(leader == 1 ? 0 : 1, BankSet.of(leader), request);
      cluster.simulation.runFor(40);
    }

    // Four seconds, and the initial allowance of one.
    assertThat(blockCounts.stream().filter(count -> count > 0).count())
        .isBetween(4L * expectedRate, 5L * expectedRate);
  }

  private void countFetchedEntries() {
    script.dropMessages(
        (_, _, message) -> {
          if (message instanceof SyncMessage.BlockResponse response) {
            fetchedEntryCount += countEntries(response);
          } else if (message instanceof SyncMessage.PartialBlockResponse response) {
            fetchedEntryCount += response.batches().stream().mapToInt(Batch::getEntryCount).sum();
          }
          return false;
        });
  }

  private void dropBatchesOfLateOrigin() {
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() == LATE_BANK
                && message instanceof BatchMessage late
                && late.batch().getOrigin() == LEADERS[1]);
  }

  /** Returns the height that it has reached. */
  private long waitForLateBank() {
    long height = script.getHeight(LEADERS[0]);
    script.runUntil(() -> script.getHeight(LATE_BANK) >= height);
    return height;
  }

  /** The first leaders offer the given rates. Returns the number of committed entries. */
  private long runLoad(int durationMillis, int... entriesPerSecond) {
    List<OriginLoad> loads =
        IntStream.range(0, entriesPerSecond.length)
            .mapToObj(
                index ->
                    new OriginLoad(
                        script.simulation, LEADERS[index], entriesPerSecond[index], GROUP_SIZE))
            .toList();
    script.simulation.runFor(durationMillis);
    loads.forEach(load -> load.setRate(0));
    script.simulation.runFor(3_000);
    return loads.stream().mapToLong(OriginLoad::getCommittedCount).sum();
  }

  /** Each holder refuses requests while it sends an answer. One is four times as fast. */
  private void limitHolders() {
    long[] arrivalMillis = new long[LEADERS.length];
    script.dropMessages(
        (sender, _, message) -> {
          if (!(message instanceof SyncMessage.BlockResponse response)
              || response.blocks().isEmpty()) {
            return false;
          }
          int holder = sender.getBank();
          long entryCount = countEntries(response);
          long nowMillis = script.simulation.getTimeMillis();
          if (arrivalMillis[holder] > nowMillis) {
            var refusal = new SyncMessage.BlockResponse(response.firstId(), List.of());
            script.injectMessage(holder, BankSet.of(LATE_BANK), refusal);
            return true;
          }
          fetchedEntryCount += entryCount;
          arrivalMillis[holder] =
              nowMillis
                  + entryCount / SLOW_ENTRIES_PER_MILLISECOND / (holder == LEADERS[1] ? 4 : 1);
          script
              .cluster
              .getScheduler()
              .scheduleAt(
                  arrivalMillis[holder],
                  () -> script.injectMessage(holder, BankSet.of(LATE_BANK), message));
          return true;
        });
  }

  private static long countEntries(SyncMessage.BlockResponse response) {
    return response.blocks().stream().mapToLong(block -> block.getOutcomes().length).sum();
  }
}
