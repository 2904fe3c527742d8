package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.client.MockChain.createContent;
import static org.zinnia.client.MockChain.createTransfer;

import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.SubmissionResult.Kind;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Operation;

class SignedGroupTest {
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
  void signsWhatIsWaitingAsOneGroupAndDelaysNothing() {
    var client = process.openClient();
    var alone = client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH);
    long startMillis = process.getNowMillis();
    process.awaitSaved(alone);
    assertThat(process.getNowMillis() - startMillis).as("one simulated round trip").isEqualTo(40);

    process.awaitSaved(submitKeys(client, 50).getLast());

    assertThat(listGroupSizes()).containsExactly(1, 50);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 256})
  void keepsTheOrderAndTheGroupLimit(int groupLimit) {
    var client = process.openClient(builder -> builder.setGroupLimit(groupLimit));

    process.awaitSaved(submitKeys(client, 1_000).getLast());

    assertThat(Collections.max(listGroupSizes())).isEqualTo(groupLimit);
    assertThat(cluster.chain.listPayments())
        .map(Operation.Transfer::amount)
        .hasSize(1_000)
        .isSorted();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 257})
  void refusesAnInvalidGroupLimit(int groupLimit) {
    assertThatThrownBy(() -> process.openClient(builder -> builder.setGroupLimit(groupLimit)))
        .hasMessageContaining("is not in 1..256");
  }

  @Test
  void signsTheNewIdsOfMixedGroupsAgainInTheirOrder() {
    for (long amount = 3; amount <= 600; amount += 3) {
      cluster.chain.executeEntry(createContent("key-" + amount, createTransfer(amount)));
    }
    var submissions = submitKeys(process.openClient(builder -> builder.setGroupLimit(10)), 600);

    process.runFor(1_000);

    assertThat(submissions).allMatch(Submission::isSavedResultDone);
    assertThat(cluster.chain.listPayments().subList(200, 600))
        .map(Operation.Transfer::amount)
        .isSorted();
    assertThat(cluster.replicas.getFirst().entryCount)
        .as("a new id is signed at most twice")
        .hasValueLessThanOrEqualTo(1_000);
  }

  @Test
  void numbersAdminEntriesFromTheLowestUnusedOneAndSignsEachAlone() {
    cluster.chain.executeEntry(new EntryContent(MockChain.ADMIN_ID, 0, createTransfer(1)));
    cluster.replicas.get(1).claimedNextSequence = 1L << 40;
    cluster.replicas.getFirst().claimedNextSequence = 0L;
    var admin = process.openClient(MockChain.ADMIN_ID);
    var submissions = List.of(admin.submit(createTransfer(1)), admin.submit(createTransfer(2)));

    submissions.forEach(process::awaitFinal);

    assertThat(submissions)
        .map(submission -> submission.getId().getSequence())
        .containsExactly(1L, 2L);
    assertThat(listGroupSizes()).containsExactly(1, 1);
    assertThatThrownBy(() -> admin.submit("key", createTransfer(1), Instant.EPOCH))
        .hasMessageContaining("admin identity");
  }

  @Test
  void numbersTheAdminEntriesThatEnableTransfersFromARandomStart() {
    var admin = process.openClient(MockChain.ADMIN_ID);

    List<Long> sequences =
        Stream.of(
                new Operation.OpenAccount(7, 1),
                new Operation.Cancel(),
                new Operation.OpenAccount(8, 1))
            .map(
                operation ->
                    process.awaitFinal(admin.submit(operation)).receipt().content().sequence())
            .toList();

    assertThat(sequences.getFirst()).isGreaterThanOrEqualTo(1L << 40);
    assertThat(sequences).containsExactly(sequences.getFirst(), 0L, sequences.getFirst() + 1);
  }

  /** Another sender can use a low number on the winning branch of a fork, which skips the limit. */
  @Test
  void numbersTheLimitOfANewGatewayLikeItsRegistration() {
    var admin = process.openClient(MockChain.ADMIN_ID);
    int gatewayId = MockChain.ADMIN_ID + 9;
    var key = SoftwareSigningKey.fromSeed(new byte[32]).getPublicKey();
    process.awaitFinal(admin.submit(new Operation.RegisterGateway(gatewayId, key)));

    var limit =
        process.awaitFinal(
            admin.submit(new Operation.LimitGateway(gatewayId, GatewayLimits.INITIAL)));

    assertThat(limit.receipt().content().sequence())
        .as("the number of the new gateway's limit")
        .isGreaterThanOrEqualTo(1L << 40);
  }

  @Test
  void failsAnAdminEntryWhoseNumberAnotherSenderHasUsedAndThenContinues() {
    var admin = process.openClient(MockChain.ADMIN_ID);
    process.awaitFinal(admin.submit(createTransfer(1)));
    process.awaitFinal(
        process.openClient(MockChain.ADMIN_ID).submitAdminEntry(1, createTransfer(2)));
    cluster.chain.executeEntry(new EntryContent(MockChain.ADMIN_ID, 2, createTransfer(3)));

    process.awaitFailure(admin.submit(createTransfer(4)), PaymentConflictException.class);

    assertThat(process.awaitFinal(admin.submit(createTransfer(4))).receipt().content().sequence())
        .isEqualTo(3);
    assertThat(process.awaitFinal(admin.submitAdminEntry(1, createTransfer(2))).getOutcome())
        .isEqualTo(Kind.APPLIED);
  }

  private static List<Submission> submitKeys(GatewayClient client, int count) {
    return LongStream.rangeClosed(1, count)
        .mapToObj(amount -> client.submit("key-" + amount, createTransfer(amount), Instant.EPOCH))
        .toList();
  }

  private List<Integer> listGroupSizes() {
    return cluster.replicas.getFirst().groups.stream().map(group -> group.items().size()).toList();
  }
}
