package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.client.MockChain.createContent;
import static org.zinnia.client.MockChain.createTransfer;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.SubmissionResult.Kind;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.receipt.ReversalProof;

/** No order is sent or cancelled once the ledger may have forgotten its id. */
class RetentionTest {
  private static final Instant EXPIRY = Instant.ofEpochSecond(1);
  private static final Instant RECENT = EXPIRY.plusMillis(1);

  @RegisterExtension final MockCluster cluster = new MockCluster();
  private SimulatedProcess process;

  @BeforeEach
  void startProcess() {
    process = new SimulatedProcess(cluster);
  }

  @AfterEach
  void closeProcess() {
    process.close();
  }

  @Test
  void signsTheHorizonOfItsReplicaAndSignsAgainWhenThatIsForgotten() {
    payAndMoveHorizon(2);
    var client = process.openClient();
    process.awaitFinal(client.submit("first", createTransfer(2), RECENT));
    assertThat(listSignedHorizons()).containsExactly(2L);

    cluster.chain.moveHorizon(EXPIRY);
    cluster.chain.moveHorizon(EXPIRY);

    assertThat(process.awaitFinal(client.submit("second", createTransfer(3), RECENT)).getOutcome())
        .isEqualTo(Kind.APPLIED);
    assertThat(listSignedHorizons()).containsExactly(2L, 2L, 5L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neitherSendsNorCancelsAForgottenOrder(boolean isCancel) {
    payAndMoveHorizon(2);
    var client = GatewayClient.builder(process.runtime, MockChain.createCredentials()).open();

    var submission =
        isCancel ? client.cancel("old", EXPIRY) : client.submit("old", createTransfer(1), EXPIRY);

    assertThat(process.awaitFailure(submission, OrderTooOldException.class))
        .hasMessageContaining("\"old\" is too old to decide, and may be paid");
    assertThat(listSignedHorizons()).isEmpty();
    client.close();
  }

  /** The client's own horizon is outdated, so it signs the repeat once. */
  @Test
  void paysNoForgottenOrderWithAnOutdatedHorizon() {
    var client = process.openClient();
    payAndMoveHorizon(2);

    process.awaitFailure(
        client.submit("old", createTransfer(1), EXPIRY), OrderTooOldException.class);
    cluster.replicas.getFirst().groups.forEach(cluster.chain::executeGroup);

    assertThat(listSignedHorizons()).containsExactly(0L);
    assertThat(cluster.chain.listPayments()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void reportsTheReceiptOfAnExpiredOrderThatALookupFinds(int moveCount) {
    payAndMoveHorizon(moveCount);
    cluster.replicas.forEach(replica -> replica.hasArchivedIndex = true);
    cluster.replicas.getFirst().withholdsReceipts = true;
    var client = process.openClient();

    assertThat(process.awaitFinal(client.submit("old", createTransfer(1), EXPIRY)).getOutcome())
        .isEqualTo(Kind.APPLIED);
    assertThat(process.awaitFinal(client.cancel("old", EXPIRY)).getOutcome())
        .isEqualTo(Kind.APPLIED);
    process.awaitFailure(
        client.submit("old", createTransfer(2), EXPIRY), PaymentConflictException.class);
    assertThat(listSignedHorizons()).isEmpty();
  }

  @Test
  void givesUpNoExpiredOrderOnTheAnswerOfOneReplica() {
    payAndMoveHorizon(1);
    cluster.replicas.getFirst().withholdsReceipts = true;
    cluster.replicas.subList(1, 4).forEach(replica -> replica.isSyncing = true);
    var submission = process.openClient().submit("old", createTransfer(1), EXPIRY);
    process.runFor(10_000);

    cluster.replicas.forEach(replica -> replica.isSyncing = false);

    assertThat(process.awaitFinal(submission).getOutcome()).isEqualTo(Kind.APPLIED);
  }

  @Test
  void cancelsOnlyRecentOrdersOnceTheHorizonHasMoved() {
    payAndMoveHorizon(2);
    var client = process.openClient();

    assertThat(process.awaitFailure(client.cancel("old", EXPIRY), OrderTooOldException.class))
        .hasMessageContaining("too old to decide");
    assertThat(listSignedHorizons()).isEmpty();
    assertThat(process.awaitFinal(client.cancel("new", RECENT)).getOutcome())
        .isEqualTo(Kind.CANCELLED);
    client.submit("open", createTransfer(2), RECENT);
    assertThat(process.awaitFinal(client.cancel("open", RECENT)).getOutcome())
        .isEqualTo(Kind.CANCELLED);
  }

  /** Each would date a repeat anew, and so could pay or cancel a forgotten order. */
  @Test
  void refusesAnOrderWithoutAKeyOrACreationTimeBeforeItsDeadline() {
    var client = process.openClient();
    var late = createTransfer(1).withDeadline(EXPIRY);

    assertThatIllegalStateException()
        .isThrownBy(() -> client.submit(late))
        .withMessageContaining("submit(idempotencyKey, operation, createdAt)");
    assertThatNullPointerException()
        .isThrownBy(() -> client.cancel(EntryId.fromKey("old"), null))
        .withMessageContaining("stored creation time");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.submit("old", late, RECENT))
        .withMessageContaining("after the deadline");
    assertThat(client.listOpenSubmissions()).isEmpty();
  }

  @Test
  void keepsTheEarliestCreationTimeOfARepeatedKey() {
    payAndMoveHorizon(2);
    var client = process.openClient();
    var submission = client.submit("old", createTransfer(1), EXPIRY);

    assertThat(client.submit("old", createTransfer(1), RECENT).getCreatedAt()).isEqualTo(EXPIRY);
    process.awaitFailure(submission, OrderTooOldException.class);
  }

  /** With a current horizon and an old expiry time, the client would repeat a forgotten order. */
  @Test
  void takesNoHorizonFromAClosedEpoch() {
    payAndMoveHorizon(1);
    MockChain retired = cluster.chain.copyBranch();
    cluster.chain.recoverFromFork(2);
    cluster.chain.moveHorizon(EXPIRY);
    retired.executeEntry(createContent("filler", createTransfer(2)));
    retired.moveHorizon(Instant.EPOCH);
    cluster.replicas.forEach(replica -> replica.forgedHorizonProof = retired.findHorizonProof());
    var client = process.openClient();

    process.awaitFailure(
        client.submit("old", createTransfer(1), EXPIRY), OrderTooOldException.class);
    process.awaitFinal(client.submit("new", createTransfer(3), RECENT));

    assertThat(listSignedHorizons()).as("the horizon of the epoch's start").containsOnly(1L);
  }

  @Test
  void leavesAReplicaWhoseHorizonLacksAQuorum() {
    cluster.chain.executeEntry(createContent("first", createTransfer(1)));
    MockChain forged = cluster.chain.copyBranch();
    forged.moveHorizon(Instant.ofEpochSecond(9_000));
    BlockProof proof = forged.findHorizonProof();
    cluster.replicas.getFirst().forgedHorizonProof =
        new BlockProof(proof.header(), null, proof.certificate().retainSigners(BankSet.of(0, 1)));

    assertThat(
            process
                .awaitFinal(
                    process
                        .openClient()
                        .submit(MockChain.createIdempotencyKey(), createTransfer(2), RECENT))
                .getOutcome())
        .isEqualTo(Kind.APPLIED);
    assertThat(cluster.replicas.getFirst().groups).isEmpty();
  }

  @Test
  void reportsADuplicateWhosePaymentIsForgotten() {
    var transfer = createTransfer(1, new UUID(7, 7));
    cluster.chain.executeEntry(createContent("first", transfer));
    cluster.chain.moveHorizon(EXPIRY);
    cluster.chain.executeEntry(createContent("second", transfer));
    cluster.chain.moveHorizon(EXPIRY);

    var result = process.awaitFinal(process.openClient().submit("second", transfer, RECENT));

    assertThat(result.getReason()).isEqualTo("DUPLICATE_REPAYMENT");
    assertThat(result.payingReceipt()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void provesTheReversalOfAnOrderThatExpiresDuringAFork(boolean isExecutedAgain) {
    cluster.chain.executeEntry(createContent("first", createTransfer(2)));
    var submission = process.openClient().submit("old", createTransfer(1), EXPIRY);
    process.awaitSaved(submission);
    cluster.replicas.forEach(replica -> replica.withholdsReceipts = true);
    cluster.chain.recoverFromFork(1);
    cluster.chain.moveHorizon(EXPIRY);
    cluster.chain.moveHorizon(EXPIRY);

    process.awaitFailure(submission, OrderTooOldException.class);
    if (isExecutedAgain) {
      cluster.chain.executeEntry(submission.getContent());
      cluster.replicas.forEach(replica -> replica.withholdsReceipts = false);
    }
    process.runFor(5_000);

    assertThat(process.reversals)
        .map(ReversalProof::getDisposition)
        .containsExactly(isExecutedAgain ? Disposition.REPLAYED : Disposition.REVERTED);
  }

  @Test
  void sendsNewOrdersOnceALaterBlockLowersAFalseExpiryTime() {
    cluster.chain.executeEntry(createContent("old", createTransfer(1)));
    cluster.chain.moveHorizon(process.getNow().plus(Duration.ofDays(365)));
    cluster.chain.recoverFromFork(2);
    cluster.chain.lowerExpiry(EXPIRY);

    var result = process.awaitFinal(process.openClient().submit("new", createTransfer(2), RECENT));

    assertThat(result.getOutcome()).isEqualTo(Kind.APPLIED);
  }

  @Test
  void paysNoForgottenOrderAfterSlowClocksLowerTheExpiryTime() {
    process.runFor(100_000);
    Instant createdAt = process.getNow().minusSeconds(70);
    cluster.chain.executeEntry(createContent("old", createTransfer(1)));
    cluster.chain.moveHorizon(createdAt);
    cluster.chain.moveHorizon(createdAt);
    cluster.chain.recoverFromFork(3);
    cluster.chain.lowerExpiry(EXPIRY);
    var client = process.openClient();

    var result = process.awaitFinal(client.submit("new", createTransfer(2), process.getNow()));

    assertThat(result.getOutcome()).isEqualTo(Kind.APPLIED);
    process.awaitFailure(
        client.submit("old", createTransfer(1), createdAt), OrderTooOldException.class);
  }

  @Test
  void signsTheMinuteOfEachCreationTime() {
    var client = process.openClient();
    process.runFor(60_000);
    Instant start = process.getNow().truncatedTo(ChronoUnit.MINUTES);
    List<Submission> submissions =
        LongStream.of(1, 60_000, 60_001)
            .mapToObj(
                offsetMillis ->
                    client.submit(
                        "key-" + offsetMillis, createTransfer(1), start.plusMillis(offsetMillis)))
            .toList();
    submissions.forEach(process::awaitFinal);

    assertThat(cluster.replicas.stream().flatMap(replica -> replica.groups.stream()))
        .flatMap(
            group ->
                Collections.nCopies(
                    group.items().size(), group.horizon().expiryMillis() - start.toEpochMilli()))
        .containsExactly(0L, 0L, 60_000L);
  }

  @Test
  void refusesAnOrderOverAMinuteInTheFuture() {
    var client = process.openClient();
    Instant limit = process.getNow().plusSeconds(60);

    assertThatThrownBy(() -> client.submit("key", createTransfer(1), limit.plusMillis(1)))
        .hasMessageContaining("over a minute");
    assertThatThrownBy(() -> client.cancel("key", limit.plusMillis(1)))
        .hasMessageContaining("over a minute");
    assertThat(process.awaitFinal(client.submit("key", createTransfer(1), limit)).getOutcome())
        .isEqualTo(Kind.APPLIED);
  }

  /** The key "old" is forgotten at the second move. */
  private void payAndMoveHorizon(int moveCount) {
    cluster.chain.executeEntry(createContent("old", createTransfer(1)));
    IntStream.range(0, moveCount).forEach(_ -> cluster.chain.moveHorizon(EXPIRY));
  }

  private List<Long> listSignedHorizons() {
    return cluster.replicas.stream()
        .flatMap(replica -> replica.groups.stream())
        .map(group -> group.horizon().height())
        .toList();
  }
}
