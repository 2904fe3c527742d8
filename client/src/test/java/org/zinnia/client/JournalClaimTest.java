package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.SubmissionResult.Kind;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.Operation;

class JournalClaimTest {
  private static final Operation.Transfer FIRST = createTransfer(1);
  private static final Operation.Transfer SECOND = createTransfer(2);
  private static final Operation.Transfer THIRD = createTransfer(3);

  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path active;
  @TempDir Path standby;

  @Test
  void claimsOnceInEachProcessWithoutFinalityAndNeverSignsThePlainEpoch() {
    var entries = new ArrayList<Entry>();
    cluster.replicas.forEach(replica -> replica.onEntry = entries::add);
    for (int index = 0; index < 3; index++) {
      try (var process = new SimulatedProcess(cluster)) {
        var client = process.openClient(active);
        client.submit(FIRST);
        assertThat(process.awaitSaved(client.submit(SECOND)).receipt().content().sequence())
            .isEqualTo(2L * index + 1);
      }
    }
    assertThat(cluster.chain.listAppliedClaims()).hasSize(3);
    assertThat(entries.stream().map(Entry::epoch).distinct())
        .hasSize(3)
        .allMatch(field -> field < 0);
  }

  @Test
  void claimsNothingToCompleteAJournalOrToRepeatAFinishedKey() {
    for (Path journal : List.of(active, standby, active)) {
      payOrder(journal, "first", FIRST);
    }
    assertThat(cluster.chain.findReceipt(Claims.FIRST_SEQUENCE)).isNotNull();
    assertThat(cluster.chain.findReceipt(Claims.FIRST_SEQUENCE + 1)).isNull();
  }

  @Test
  void paysOnceWhileACopyOfTheJournalSendsToo() throws IOException {
    try (var process = new SimulatedProcess(cluster)) {
      var original = process.openClient(active);
      process.awaitFinal(original.submit("first", FIRST));
      Files.copy(active.resolve("journal"), standby.resolve("journal"));
      var copy = process.openClient(standby);
      var submissions =
          List.of(
              original.submit("second", SECOND),
              copy.submit("third", THIRD),
              copy.submit("second", SECOND));
      assertThat(submissions)
          .allMatch(submission -> process.awaitFinal(submission).getOutcome() == Kind.APPLIED);
    }
    assertThat(cluster.chain.listPayments()).containsExactlyInAnyOrder(FIRST, SECOND, THIRD);
  }

  @Test
  void claimsAgainAfterAnotherJournalHasFencedIt() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      process.awaitFinal(client.submit("first", FIRST));
      executeForeignClaim(1);
      assertThat(process.awaitFinal(client.submit("second", SECOND)).getOutcome())
          .isEqualTo(Kind.APPLIED);
    }
    assertThat(cluster.chain.listAppliedClaims()).hasSize(3);
    assertThat(cluster.chain.listPayments()).containsExactly(FIRST, SECOND);
  }

  @Test
  void keepsItsNumbersIfARejectedClaimHasTakenItsClaimNumber() {
    payOrder(active, "first", FIRST);
    executeForeignClaim(0);
    payOrder(active, "second", SECOND);
    assertThat(cluster.chain.listOperations()).containsExactly(FIRST, SECOND);
    assertThat(cluster.chain.listAppliedClaims().getLast().sequence())
        .isEqualTo(Claims.FIRST_SEQUENCE + 2);
  }

  @Test
  void repeatsTheClaimsThatARecoveryHasMissed() {
    for (var transfer : List.of(FIRST, SECOND)) {
      try (var process = new SimulatedProcess(cluster)) {
        process.awaitSaved(
            process.openClient(active).submit("order-" + transfer.amount(), transfer));
      }
    }
    var claims = cluster.chain.listAppliedClaims();
    cluster.chain.recoverFromFork(0);
    try (var process = new SimulatedProcess(cluster)) {
      process.openClient(active).listOpenSubmissions().forEach(process::awaitFinal);
    }
    assertThat(cluster.chain.listAppliedClaims().subList(0, 2)).isEqualTo(claims);
    assertThat(cluster.chain.listOperations()).containsExactly(FIRST, SECOND);
  }

  /** The other journal has paid the order under another attempt's key. */
  @Test
  void importsAFinishedEntryThatAnotherJournalsClaimOwns() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      process.awaitFinal(client.submit("first", FIRST));
      cluster.setBehavior(MockReplica.Behavior.SILENT, 0, 1, 2, 3);
      client.submit("attempt-1", SECOND);
      process.runFor(1_000);
    }
    cluster.setBehavior(MockReplica.Behavior.HONEST, 0, 1, 2, 3);
    executeForeignClaim(1);
    cluster.chain.executeEntry(cluster.chain.signEntry(1, SECOND));
    cluster.replicas.forEach(replica -> replica.hidesClaims = true);
    payOrder(active, "attempt-1", SECOND);
    payOrder(active, "attempt-2", SECOND);
    assertThat(cluster.chain.listPayments()).containsExactly(FIRST, SECOND);
  }

  @Test
  void paysThroughOneReplicaAfterARestartAndAfterIdling() {
    payOrder(active, "first", FIRST);
    cluster.shaper = (_, bank, _) -> bank == 0 ? 0 : LinkShaper.CUT;
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      process.awaitSaved(client.submit("second", SECOND));
      process.runFor(5_000);
      process.awaitSaved(client.submit("third", THIRD));
    }
    assertThat(cluster.chain.listOperations()).containsExactly(FIRST, SECOND, THIRD);
  }

  @Test
  void sendsNoOrderWithoutAQuorumIfTheJournalLacksAnEntry() {
    cluster.chain.executeEntry(cluster.chain.signEntry(1, FIRST));
    cluster.shaper = (_, bank, _) -> bank < 2 ? 0 : LinkShaper.CUT;
    try (var process = new SimulatedProcess(cluster)) {
      var submission = process.openClient(standby).submit("first", FIRST);
      for (int round = 0; round < 10; round++) {
        cluster.chain.certifyCheckpoint();
        process.runFor(5_000);
      }
      assertThat(cluster.chain.findReceipt(Claims.FIRST_SEQUENCE + 1)).isNull();
      cluster.shaper = LinkShaper.NONE;
      assertThat(submission.getSaved()).isNotDone();
    }
    payOrder(standby, "first", FIRST);
    assertThat(cluster.chain.listPayments()).containsExactly(FIRST);
  }

  @Test
  void opensAStandbyBetweenTheActiveHostsCancelAndItsAbort() {
    cluster.chain.executeEntry(cluster.chain.signEntry(0, new Operation.Cancel()));
    cluster.chain.certifyCheckpoint();
    try (var process = new SimulatedProcess(cluster)) {
      var abort = cluster.chain.signEntry(1, ClientJournal.createAbort("first", 0).toOperation());
      process.scheduleAt(1_500, () -> cluster.chain.executeEntry(abort));
      var client = process.openClient(standby);
      assertThat(process.awaitFinal(client.submit("first", FIRST)).getOutcome())
          .isEqualTo(Kind.CANCELLED);
    }
    assertThat(cluster.chain.listPayments()).isEmpty();
  }

  @Test
  void cancelsDuringASuspensionAfterAnotherJournalHasFencedIt() {
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(active);
      client.submit("first", FIRST);
      var second = client.submit("second", SECOND);
      process.runFor(1_000);
      executeForeignClaim(0);
      client.cancel(second);
      assertThat(process.awaitFinal(second).getOutcome()).isEqualTo(Kind.CANCELLED);
    }
  }

  @Test
  void cancelsOrdersBeyondTheAssignmentWindowDuringASuspension() {
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    cluster.writeJournal(active, MockChain.createJournalEntry("first", 0, FIRST, false));
    try (var process = new SimulatedProcess(cluster)) {
      var client =
          process.openClient(
              builder ->
                  builder
                      .setJournalDirectory(active)
                      .setFirstSequence(SubmissionRegistry.ASSIGNMENT_WINDOW));
      var waiting = client.submit("second", SECOND);
      var cancelled = client.submit("third", THIRD);
      var late = client.submit("late", createTransfer(4).withDeadline(Instant.ofEpochSecond(10)));
      process.runFor(1_000);
      assertThat(List.of(waiting, cancelled, late)).noneMatch(Submission::hasSequence);

      client.cancel(cancelled);
      assertThat(process.awaitFinal(cancelled).getOutcome()).isEqualTo(Kind.CANCELLED);
      assertThat(process.awaitFinal(late).getOutcome()).isEqualTo(Kind.CANCELLED);
      assertThat(waiting.hasSequence()).isFalse();

      cluster.replicas.forEach(replica -> replica.isBankSuspended = false);
      process.awaitFinal(waiting);
    }
    assertThat(cluster.chain.listPayments()).containsExactly(FIRST, SECOND);
  }

  private void executeForeignClaim(long firstSequence) {
    var last = cluster.chain.listAppliedClaims().getLast();
    var claim = new Operation.Claim(((Operation.Claim) last.operation()).token(), 7, firstSequence);
    cluster.chain.executeEntry(cluster.chain.signEntry(last.sequence() + 1, claim));
  }

  private void payOrder(Path journal, String key, Operation operation) {
    try (var process = new SimulatedProcess(cluster)) {
      assertThat(
              process.awaitFinal(process.openClient(journal).submit(key, operation)).getOutcome())
          .isEqualTo(Kind.APPLIED);
    }
  }
}
