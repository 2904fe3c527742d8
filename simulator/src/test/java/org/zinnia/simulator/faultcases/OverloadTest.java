package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.message.DisseminationMessage.BatchMessage;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.simulator.adversary.Forgery;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;

/** Origins have more entries than the replicas can check, and submit what their window allows. */
class OverloadTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);
  private static final int SIGNATURES_PER_SECOND = 6_000;
  private static final int INTERVAL_MILLIS = 40;

  private final ScriptedCluster script =
      new ScriptedCluster(
          ScriptedCluster.createOptions(7, BankSet.EMPTY).withConfig(ReplicaConfig.DEFAULT));
  private final Map<Integer, Integer> submittedCounts = new HashMap<>();
  private final List<String> wastedMessages = new ArrayList<>();
  private int nonce;

  @Test
  void commitsAtTheRateOfTheChecksWithoutCopiesOrTimeouts() {
    startCluster();
    runLoad(5_000, 3 * SIGNATURES_PER_SECOND, LEADERS);
    recordWastedMessages();
    submittedCounts.clear();
    long startHeight = script.getHeight(LEADERS[1]);

    runLoad(10_000, 3 * SIGNATURES_PER_SECOND, LEADERS);

    // A replica does not queue its own seventh of the entries.
    int capacity = 10 * SIGNATURES_PER_SECOND * 7 / 6;
    assertThat(submittedCounts.values().stream().mapToInt(Integer::intValue).sum())
        .isBetween(capacity * 9 / 10, capacity * 11 / 10);
    assertThat(submittedCounts.values()).allMatch(count -> count > capacity / 7 / 2);
    assertThat(wastedMessages).isEmpty();
    long intervalCount = 10_000 / ReplicaConfig.DEFAULT.blockIntervalMillis();
    assertThat(script.getHeight(LEADERS[1]) - startHeight).isLessThan(intervalCount * 9 / 10);
    assertBacklogClearsWithin(1_500);
  }

  @Test
  void slowReplicaSkipsTheChecksOfCommittedBatches() {
    startCluster();
    Host slow = script.getHost(LEADERS[6]);
    slow.setSignaturesPerSecond(SIGNATURES_PER_SECOND / 10);
    recordWastedMessages();

    runLoad(10_000, SIGNATURES_PER_SECOND / 2, LEADERS[1], LEADERS[2]);

    assertThat(submittedCounts.values()).containsOnly(10 * SIGNATURES_PER_SECOND / 4);
    assertThat(slow.getSignatureCheckCount()).isLessThan(2 * SIGNATURES_PER_SECOND);
    assertThat(wastedMessages).isEmpty();
    assertThat(script.getHeight(LEADERS[6])).isGreaterThan(script.getHeight(LEADERS[0]) - 32);
  }

  @Test
  void originThatIgnoresItsWindowDoesNotSlowAnother() {
    startCluster();
    for (int index = 0; index < 32; index++) {
      script.injectMessage(
          LEADERS[6],
          script.getBanks().subtract(BankSet.of(LEADERS[6])),
          new BatchMessage(Forgery.createJunkBatch(0, LEADERS[6], 256, nonce++)));
    }

    runLoad(3_000, 500, LEADERS[1]);

    assertThat(submittedCounts).containsEntry(LEADERS[1], 1_500);
    assertThat(script.getHost(LEADERS[1]).getReplica().getSubmissionCapacity())
        .isGreaterThan(4_096);
    assertThat(script.getHost(LEADERS[0]).getSignatureCheckCount()).isGreaterThan(32 * 256);
  }

  /** The leader takes that batch only once it is due, for which the voters must check it. */
  @Test
  void checksAnOverdueBatchWhileProposedBatchesTakeAllChecks() {
    startCluster();
    script.getHost(LEADERS[0]).setSignaturesPerSecond(10 * SIGNATURES_PER_SECOND);
    BankSet voters = script.getBanks().subtract(BankSet.of(LEADERS[0]));
    int originCount = SIGNATURES_PER_SECOND * INTERVAL_MILLIS / 1_000 / 4;
    // This puts the origin last in the fair queues, which do not count the proposed batches.
    runLoad(2_000, SIGNATURES_PER_SECOND / 2, LEADERS[6]);

    for (int step = 0; step < 60; step++) {
      for (int origin : Arrays.copyOf(LEADERS, 5)) {
        Batch batch = Forgery.createJunkBatch(0, origin, originCount * (step < 8 ? 2 : 1), nonce++);
        script.getHost(origin).callReplica(replica -> replica.submitBatch(batch));
      }
      if (step == 15) {
        script.injectMessage(
            LEADERS[6],
            voters,
            new BatchMessage(Forgery.createJunkBatch(0, LEADERS[6], 33, nonce++)));
      }
      script.simulation.runFor(INTERVAL_MILLIS);
    }

    MemoryDisk disk = script.getHost(LEADERS[0]).getDisk();
    assertThat(
            LongStream.rangeClosed(1, script.getHeight(LEADERS[0]))
                .boxed()
                .flatMap(height -> disk.getCommittedBlock(height).batches().stream()))
        .anyMatch(batch -> batch.getEntryCount() == 33);
  }

  @Test
  void limitsTheRateOfHeavyOriginsButNotOfALightOne() {
    script.simulation.runUntilCommitted(3);
    long startCount = countCommittedEntries();

    injectBacklog(LEADERS[5], LEADERS[6]);
    runLoad(1_000, 5_000, LEADERS[1]);

    // Without the limit of one block in each unit, all 197,000 entries commit in this time.
    assertThat(countCommittedEntries() - startCount).isBetween(40_000L, 100_000L);
    assertThat(submittedCounts).containsEntry(LEADERS[1], 5_000);
    assertBacklogClearsWithin(500);
  }

  @Test
  void doesNotLimitABacklogOfMostOrigins() {
    script.simulation.runUntilCommitted(3);
    long startCount = countCommittedEntries();

    injectBacklog(LEADERS[3], LEADERS[4], LEADERS[5], LEADERS[6]);
    script.simulation.runFor(1_000);

    assertThat(countCommittedEntries() - startCount).isGreaterThan(170_000L);
  }

  @Test
  void takesALargeBatchOfALightOriginBeforeThoseOfHeavyOnes() {
    script.simulation.runUntilCommitted(3);
    injectBacklog(LEADERS[4], LEADERS[5], LEADERS[6]);
    script.simulation.runFor(1_000);
    long startCount = countCommittedEntries();
    Batch batch = Forgery.createJunkBatch(0, LEADERS[1], 8_001, nonce++);

    script.getHost(LEADERS[1]).callReplica(replica -> replica.submitBatch(batch));

    // Every other batch has an even number of entries.
    script.simulation.runUntil(() -> (countCommittedEntries() - startCount) % 2 == 1, 500);
  }

  private void injectBacklog(int... origins) {
    for (int index = 0; index < 12; index++) {
      for (int origin : origins) {
        Batch batch = Forgery.createJunkBatch(0, origin, 8_000, nonce++);
        script.injectMessage(origin, script.getBanks(), new BatchMessage(batch));
      }
    }
  }

  private long countCommittedEntries() {
    MemoryDisk disk = script.getHost(LEADERS[0]).getDisk();
    return LongStream.rangeClosed(1, script.getHeight(LEADERS[0]))
        .map(height -> disk.getCommittedBlock(height).getOutcomes().length)
        .sum();
  }

  private void startCluster() {
    script.simulation.runUntilCommitted(3);
    script
        .cluster
        .getHonestHosts()
        .forEach(host -> host.setSignaturesPerSecond(SIGNATURES_PER_SECOND));
  }

  private void recordWastedMessages() {
    script.dropMessages(
        (_, _, message) -> {
          if ((message instanceof BatchMessage(_, boolean isRequested, _) && isRequested)
              || message instanceof SyncMessage.BlockRequest
              || message instanceof OrderingMessage.Timeout) {
            wastedMessages.add(message.getClass().getSimpleName());
          }
          return false;
        });
  }

  private void runLoad(int durationMillis, int entriesPerSecond, int... origins) {
    int offeredCount = entriesPerSecond * INTERVAL_MILLIS / 1_000 / origins.length;
    for (int step = 0; step < durationMillis / INTERVAL_MILLIS; step++) {
      for (int origin : origins) {
        Host host = script.getHost(origin);
        int count = Math.min(offeredCount, host.getReplica().getSubmissionCapacity());
        if (count > 0) {
          Batch batch = Forgery.createJunkBatch(0, origin, count, nonce++);
          host.getReplica().getGatewayKeys().checkSignatures(batch);
          host.callReplica(replica -> assertThat(replica.submitBatch(batch)).isTrue());
          submittedCounts.merge(origin, count, Integer::sum);
        }
      }
      script.simulation.runFor(INTERVAL_MILLIS);
    }
  }

  private void assertBacklogClearsWithin(long durationMillis) {
    EntryContent content = new EntryContent(Ids.createAdminId(0), 0, new Operation.Cancel());
    long startMillis = script.simulation.getTimeMillis();
    Entries.saveEntry(script, LEADERS[1], content);
    assertThat(script.simulation.getTimeMillis() - startMillis).isLessThan(durationMillis);
  }
}
