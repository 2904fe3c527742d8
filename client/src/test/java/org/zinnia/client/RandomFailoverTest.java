package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/**
 * One process at a time runs a gateway, with a current, old, copied or empty journal, and stops at
 * any point. The application makes another attempt only after a final failure.
 */
class RandomFailoverTest {
  private static final int ORDER_COUNT = 4;
  private static final int PROCESS_COUNT = 12;
  private static final int HEADER_FRAME_LENGTH = 81;

  private record Attempt(int order, int index) {}

  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path directory;

  private final List<Path> journals = new ArrayList<>();
  private final int[] attemptIndexes = new int[ORDER_COUNT];
  private final Map<Attempt, Boolean> isPaidByAttempt = new HashMap<>();
  private RandomGenerator random;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("zinnia.failoverSeedCount", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void givesEachKeyOneOutcomeAndPaysEachOrderOnce(long seed) throws IOException {
    random = new SplittableRandom(seed);
    cluster.replicas.forEach(replica -> replica.onEntry = entry -> rejectAtRandom(replica, entry));
    Path journal = createJournal();
    for (int index = 0; index < PROCESS_COUNT; index++) {
      runProcess(journal);
      journal = selectJournal();
    }

    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(journal);
      Map<Attempt, Submission> submissions = new HashMap<>();
      for (int order = 0; order < ORDER_COUNT; order++) {
        for (int index = 0; index <= attemptIndexes[order]; index++) {
          submitAttempt(client, new Attempt(order, index), submissions);
        }
      }
      submissions.values().forEach(submission -> awaitCompletion(process, submission));
      submissions.forEach(this::recordOutcome);
    }
    for (int order = 0; order < ORDER_COUNT; order++) {
      long amount = order + 1L;
      boolean isPaid =
          isPaidByAttempt.getOrDefault(new Attempt(order, attemptIndexes[order]), false);
      assertThat(cluster.chain.listPayments())
          .filteredOn(transfer -> transfer.amount() == amount)
          .hasSize(isPaid ? 1 : 0);
    }
  }

  private void runProcess(Path journal) {
    try (var process = new SimulatedProcess(cluster)) {
      selectFaults();
      var client = process.openClient(journal);
      Map<Attempt, Submission> submissions = new HashMap<>();
      for (int step = random.nextInt(20); step > 0; step--) {
        int order = random.nextInt(ORDER_COUNT);
        var attempt =
            new Attempt(order, Math.max(0, attemptIndexes[order] - random.nextInt(4) / 3));
        int draw = random.nextInt(12);
        if (draw < 5) {
          submitAttempt(client, attempt, submissions);
        } else if (draw < 7 && submissions.containsKey(attempt)) {
          client.cancel(submissions.get(attempt));
        } else if (draw == 7) {
          selectFaults();
        } else {
          cluster.chain.certifyCheckpoint();
          process.runFor(random.nextInt(1 << random.nextInt(6, 14)));
        }
        submissions.forEach(this::recordOutcome);
      }
      process.runFor(random.nextInt(100));
    }
    cluster.setBehavior(MockReplica.Behavior.HONEST, 0, 1, 2, 3);
    cluster.replicas.forEach(replica -> replica.isSyncing = false);
    cluster.replicas.forEach(replica -> replica.omittedSequence = -1);
  }

  private void submitAttempt(
      GatewayClient client, Attempt attempt, Map<Attempt, Submission> submissions) {
    var transfer = createTransfer(attempt.order + 1);
    Submission known = client.findSubmission(attempt.toString());
    // Only order 0 has a deadline, which each journal computes anew.
    Operation operation =
        known != null
            ? known.getContent().operation()
            : attempt.order == 0
                ? transfer.withDeadline(Instant.ofEpochSecond(random.nextInt(3_600, 3_602)))
                : transfer;
    try {
      submissions.put(attempt, client.submit(attempt.toString(), operation));
    } catch (IllegalArgumentException refusal) {
      recordOutcome(attempt, true);
    }
  }

  private void recordOutcome(Attempt attempt, Submission submission) {
    var result = submission.getFinal();
    if (result.state() == Future.State.SUCCESS) {
      recordOutcome(attempt, result.resultNow().getOutcome() == SubmissionResult.Kind.APPLIED);
    } else if (result.isDone()) {
      assertThat(result.exceptionNow()).isInstanceOf(IllegalArgumentException.class);
      recordOutcome(attempt, true);
    }
  }

  private void recordOutcome(Attempt attempt, boolean isPaid) {
    assertThat(isPaidByAttempt.computeIfAbsent(attempt, _ -> isPaid))
        .as("%s is paid", attempt)
        .isEqualTo(isPaid);
    if (!isPaid && attempt.index == attemptIndexes[attempt.order]) {
      attemptIndexes[attempt.order]++;
    }
  }

  private void awaitCompletion(SimulatedProcess process, Submission submission) {
    process.runUntil(
        () -> {
          cluster.chain.certifyCheckpoint();
          return submission.getFinal().isDone();
        });
  }

  private void selectFaults() {
    int draw = random.nextInt(8);
    long omittedSequence = draw == 3 ? cluster.chain.listExecutions().size() : -1;
    for (MockReplica replica : cluster.replicas) {
      replica.behavior =
          switch (draw) {
            case 0 -> MockReplica.Behavior.SILENT;
            case 1 -> MockReplica.Behavior.WITHHOLD_RECEIPT;
            default -> MockReplica.Behavior.HONEST;
          };
      replica.isSyncing = draw == 2;
      replica.omittedSequence = omittedSequence;
    }
  }

  private void rejectAtRandom(MockReplica replica, Entry entry) {
    if (replica.behavior != MockReplica.Behavior.SILENT
        && entry.content().operation() instanceof Operation.Transfer
        && cluster.chain.findReceipt(entry.content().sequence()) == null
        && random.nextInt(3) > 0) {
      cluster.chain.appendBlock(entry, Outcome.REJECTED_INSUFFICIENT_FUNDS);
    }
  }

  private Path selectJournal() throws IOException {
    Path existing = journals.get(random.nextInt(journals.size()));
    if (random.nextInt(4) > 0) {
      return existing;
    }
    Path created = createJournal();
    if (random.nextBoolean()) {
      // A crash or a backup can leave any prefix that has the header.
      byte[] bytes = Files.readAllBytes(existing.resolve("journal"));
      int length = random.nextInt(HEADER_FRAME_LENGTH, bytes.length + 1);
      Files.write(created.resolve("journal"), Arrays.copyOf(bytes, length));
    }
    return created;
  }

  private Path createJournal() throws IOException {
    journals.add(Files.createDirectory(directory.resolve("journal-" + journals.size())));
    return journals.getLast();
  }
}
