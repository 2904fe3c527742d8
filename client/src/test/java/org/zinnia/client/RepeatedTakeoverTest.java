package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.SubmissionResult.Kind;
import org.zinnia.protocol.entry.EntryContent;

class RepeatedTakeoverTest {
  /** Exceeds the send window after a takeover, so the last order's cancel waits for one retry. */
  private static final int ORDER_COUNT = 130;

  private static final long FINALITY_INTERVAL_MILLIS = 50;
  private static final long STANDBY_DELAY_MILLIS = 200;
  private static final long CANCEL_TIMEOUT_MILLIS = 25_000;

  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path active;
  @TempDir Path standby;

  private final Set<Long> finalSequences = new HashSet<>();

  /**
   * The fenced host aborts its sequence numbers, which the standby has assigned too, and claims.
   * The standby finds its numbers used, and claims before the cancel is sent. That repeats if the
   * standby's retry always follows the claim, so the standby's clock advances only {@link
   * #STANDBY_DELAY_MILLIS} after each claim, by more than one retry interval.
   */
  @Test
  void cancelsWhileTwoHostsOfASuspendedBankHaveOpenOrders() {
    for (MockReplica replica : cluster.replicas) {
      replica.isBankSuspended = true;
      // The values that a real replica sends.
      replica.retryAfterMillis = 200;
      replica.suspensionRetryAfterMillis = 1_000;
    }
    try (var process = new SimulatedProcess(cluster);
        var standbyProcess = new SimulatedProcess(cluster)) {
      var fenced = startHost(process, active);
      startHost(standbyProcess, standby);

      var submission = fenced.cancel(fenced.findSubmission("order-" + ORDER_COUNT));
      long deadlineMillis = process.getNowMillis() + CANCEL_TIMEOUT_MILLIS;
      BooleanSupplier hasEnded =
          () -> submission.getFinal().isDone() || process.getNowMillis() >= deadlineMillis;
      while (!hasEnded.getAsBoolean()) {
        int previousCount = countClaims();
        process.runUntil(() -> countClaims() > previousCount || hasEnded.getAsBoolean());
        process.runFor(STANDBY_DELAY_MILLIS);
        standbyProcess.runFor(2_000);
      }

      int claimCount = countClaims();
      assertThat(submission.getFinal())
          .as(
              "the cancel after %s (claimCount=%d)",
              claimCount > 4 ? "repeated takeovers" : "at most one takeover by each host",
              claimCount)
          .isDone();
      assertThat(submission.getFinal().join().getOutcome()).isEqualTo(Kind.CANCELLED);
    }
  }

  private int countClaims() {
    return cluster.chain.listAppliedClaims().size();
  }

  private GatewayClient startHost(SimulatedProcess process, Path journal) {
    pushFinalProofs(process);
    var client = process.openClient(journal);
    for (int amount = 1; amount <= ORDER_COUNT; amount++) {
      client.submit("order-" + amount, createTransfer(amount));
    }
    process.runFor(2_000);
    return client;
  }

  /** Pushes the final proof of each new block periodically, as a real replica does. */
  private void pushFinalProofs(SimulatedProcess process) {
    MockChain chain = cluster.chain;
    chain.certifyCheckpoint();
    var contents = chain.listExecutions().stream().map(execution -> execution.entry().content());
    for (EntryContent content :
        Stream.concat(contents, chain.listAppliedClaims().stream()).toList()) {
      if (finalSequences.add(content.sequence())) {
        var proof = chain.findReceipt(content.sequence()).blockProof();
        cluster.replicas.forEach(replica -> replica.sendFinalProof(proof));
      }
    }
    process.scheduleAt(
        process.getNowMillis() + FINALITY_INTERVAL_MILLIS, () -> pushFinalProofs(process));
  }
}
