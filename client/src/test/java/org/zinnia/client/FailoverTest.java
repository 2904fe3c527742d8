package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

/** Which replica a client moves to, and when. All times are simulated. Bank 0 is the home. */
class FailoverTest {
  private static final int FAR_MILLIS = 100;

  @RegisterExtension final MockCluster cluster = new MockCluster();
  private final int[] delayMillis = new int[MockChain.SIZE];
  private SimulatedProcess process;

  @AfterEach
  void closeProcess() {
    process.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void connectsToTheNearestReplicaBeforeItIsWritable(int nearBank) {
    IntStream.range(1, 4).forEach(bank -> delayMillis[bank] = bank == nearBank ? 0 : FAR_MILLIS);
    var client = openClient();

    IntStream.range(1, 4).forEach(bank -> setState(bank, Wire.ReplicaState.REPLICA_STATE_CONFLICT));
    setState(0, Wire.ReplicaState.REPLICA_STATE_EXCLUDED);
    process.runFor(1_500);

    assertThat(client.getStatus().bank()).isEqualTo(nearBank);
  }

  @Test
  void spreadsGatewaysOverTheNearReplicas() {
    delayMillis[2] = 8;
    delayMillis[3] = FAR_MILLIS;
    var clients = new ArrayList<>(List.of(openClient()));
    for (int index = 2; index <= 40; index++) {
      var credentials = new Credentials(Ids.createGatewayId(0, index), MockChain.createKey("any"));
      clients.add(GatewayClient.builder(process.runtime, credentials).open());
    }
    process.runFor(500);

    setState(0, Wire.ReplicaState.REPLICA_STATE_EXCLUDED);
    process.runFor(1_500);

    var banks = clients.stream().map(client -> client.getStatus().bank()).toList();
    assertThat(banks).containsOnly(1, 2);
    assertThat(banks.stream().filter(bank -> bank == 1).count()).isBetween(12L, 28L);
    clients.forEach(GatewayClient::close);
  }

  @ParameterizedTest
  @EnumSource(names = {"REPLICA_STATE_ACTIVE", "REPLICA_STATE_RECOVERING"})
  void leavesAReplicaOverItsCapacityForANearOneAndDoesNotReturn(Wire.ReplicaState state) {
    delayMillis[2] = 20;
    delayMillis[3] = FAR_MILLIS;
    var client = openClient();
    IntStream.range(1, 4).forEach(bank -> setState(bank, state));
    setState(0, Wire.ReplicaState.REPLICA_STATE_EXCLUDED);
    process.runUntil(() -> client.getStatus().bank() == 1);

    exceedCapacity(1);
    process.runFor(1_000);
    assertThat(client.getStatus().bank()).isEqualTo(2);

    process.runFor(60_000);
    assertThat(client.getStatus().bank()).isEqualTo(2);
    assertThat(cluster.replicas.get(1).streamCount).hasValue(1);
  }

  @Test
  void drainsItsBacklogAtAFarReplicaIfItsOwnIsLateAndTheNearOneIsFull() {
    delayMillis[2] = FAR_MILLIS;
    delayMillis[3] = FAR_MILLIS;
    var client = openClient();
    IntStream.range(0, 4)
        .forEach(bank -> setState(bank, Wire.ReplicaState.REPLICA_STATE_RECOVERING));
    process.runFor(500);
    var submission =
        client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH);
    cluster.replicas.get(1).isAtCapacity = true;

    IntStream.range(1, 4).forEach(bank -> setState(bank, Wire.ReplicaState.REPLICA_STATE_ACTIVE));
    process.awaitSaved(submission);
    assertThat(cluster.replicas.get(1).entryCount).hasValue(0);

    process.runUntil(() -> client.getStatus().bank() == 1);
  }

  @Test
  void staysOverCapacityIfTheOthersAreFullOrFar() {
    delayMillis[3] = FAR_MILLIS;
    var client = openClient();
    cluster.replicas.get(2).isAtCapacity = true;
    exceedCapacity(1);
    setState(0, Wire.ReplicaState.REPLICA_STATE_EXCLUDED);
    process.runFor(30_000);

    process.awaitSaved(
        client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH));

    assertThat(client.getStatus().bank()).isIn(1, 2);
    assertThat(cluster.replicas.get(3).streamCount).hasValue(0);
  }

  @Test
  void staysAtItsOwnReplicaAlthoughThatClaimsToBeOverCapacity() {
    var client = openClient();

    exceedCapacity(0);
    process.runFor(5_000);

    assertThat(client.getStatus().bank()).isZero();
  }

  @Test
  void savesTransfersWhileTwoReplicasPassItBackAndForth() {
    delayMillis[3] = FAR_MILLIS;
    var client = openClient();
    List<MockReplica> faultyReplicas = cluster.replicas.subList(1, 3);
    faultyReplicas.forEach(replica -> replica.isOverCapacity = true);
    setState(0, Wire.ReplicaState.REPLICA_STATE_EXCLUDED);

    var submissions = new ArrayList<Submission>();
    for (int second = 0; second < 60; second++) {
      submissions.add(
          client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH));
      process.runFor(1_000);
    }

    assertThat(submissions).allMatch(submission -> submission.getSaved().isDone());
    assertThat(faultyReplicas.stream().mapToInt(replica -> replica.streamCount.get()).sum())
        .isBetween(3, 15);
  }

  @Test
  void leavesSilentReplicasThatPassItBackAndForth() {
    delayMillis[3] = FAR_MILLIS;
    var client = openClient();
    cluster.replicas.subList(1, 3).forEach(replica -> replica.isOverCapacity = true);
    cluster.replicas.subList(1, 3).forEach(replica -> replica.omittedIndex = 0);
    setState(0, Wire.ReplicaState.REPLICA_STATE_EXCLUDED);

    var submission =
        client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH);
    process.runFor(8_000);

    assertThat(submission.getSaved()).isDone();
    assertThat(client.getStatus().bank()).isEqualTo(3);
  }

  @Test
  void movesNearerOnceANearReplicaIsWritable() {
    delayMillis[1] = FAR_MILLIS;
    delayMillis[3] = FAR_MILLIS;
    var client = openClient();
    setState(2, Wire.ReplicaState.REPLICA_STATE_SYNCING);
    setState(0, Wire.ReplicaState.REPLICA_STATE_EXCLUDED);
    process.runFor(2_000);
    assertThat(client.getStatus().bank()).isIn(1, 3);

    setState(2, Wire.ReplicaState.REPLICA_STATE_ACTIVE);

    process.runUntil(() -> client.getStatus().bank() == 2);
  }

  @Test
  void returnsHomeOnlyWhenThatReplicaHasCaughtUp() {
    var client = openClient();
    setState(0, Wire.ReplicaState.REPLICA_STATE_SYNCING);
    process.awaitSaved(submitTransfers(client, 50).getLast());

    cluster.replicas.getFirst().lagBlockCount = 40;
    setState(0, Wire.ReplicaState.REPLICA_STATE_ACTIVE);
    process.runFor(40_000);
    assertThat(client.getStatus().bank()).isPositive();

    cluster.replicas.getFirst().lagBlockCount = 0;
    process.runUntil(() -> client.getStatus().bank() == 0);
  }

  @Test
  void sendsItsBacklogToAReplicaThatHoldsEntriesAndDoesNotRepeatIt() {
    var client = openClient();
    IntStream.range(0, 4).forEach(bank -> setState(bank, Wire.ReplicaState.REPLICA_STATE_CONFLICT));
    process.runFor(500);
    var submissions = submitTransfers(client, 50);
    process.runFor(2_000);
    MockReplica home = cluster.replicas.getFirst();
    assertThat(home.entryCount).hasValue(0);

    home.holdsEntries = true;
    setState(0, Wire.ReplicaState.REPLICA_STATE_RECOVERING);
    process.runFor(20_000);
    assertThat(home.entryCount).hasValue(50);

    home.holdsEntries = false;
    setState(0, Wire.ReplicaState.REPLICA_STATE_ACTIVE);
    process.runFor(1_000);
    assertThat(client.getStatus().bank()).isZero();
    assertThat(home.entryCount).hasValue(50);
    assertThat(submissions).noneMatch(submission -> submission.getSaved().isDone());
  }

  @Test
  void leavesAReplicaThatOnlyClaimsToHoldEntries() {
    var client = openClient();
    cluster.replicas.getFirst().holdsEntries = true;
    setState(0, Wire.ReplicaState.REPLICA_STATE_RECOVERING);

    var submission =
        client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH);
    process.runFor(2_500);

    assertThat(submission.getSaved()).isDone();
    assertThat(cluster.replicas.getFirst().entryCount).hasPositiveValue();
  }

  @Test
  void leavesAReplicaThatOmitsOneEntryAndRestartsItsTimeoutByStateChanges() {
    var client = openClient();
    cluster.replicas.getFirst().omittedIndex = 0;
    var omitted = client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH);

    for (int round = 0; round < 20 && !omitted.getSaved().isDone(); round++) {
      client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH);
      process.runFor(1_000);
      setState(0, Wire.ReplicaState.REPLICA_STATE_RECOVERING);
      setState(0, Wire.ReplicaState.REPLICA_STATE_ACTIVE);
    }

    assertThat(cluster.replicas.getFirst().entryCount).hasValueGreaterThan(3);
    assertThat(omitted.getSaved()).isDone();
  }

  @Test
  void keepsItsWindowThroughAnOutage() {
    var client = openClient();
    process.awaitSaved(submitTransfers(client, 500).getLast());
    MockReplica home = cluster.replicas.getFirst();
    IntStream.range(0, 4).forEach(bank -> setState(bank, Wire.ReplicaState.REPLICA_STATE_CONFLICT));
    submitTransfers(client, 200);
    process.runFor(5_000);

    home.entryCount.set(0);
    home.behavior = MockReplica.Behavior.SILENT;
    setState(0, Wire.ReplicaState.REPLICA_STATE_ACTIVE);
    process.runFor(500);

    assertThat(home.entryCount).hasValue(200);
  }

  @Test
  void leavesASilentReplicaEarlyIfOthersDeliverReceipts() {
    var client = openClient();
    cluster.replicas.forEach(replica -> replica.latencyMillis = 400);
    cluster.setBehavior(MockReplica.Behavior.SILENT, 0);

    var submission =
        client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH);
    process.runFor(1_800);

    assertThat(submission.getSaved()).isDone();
  }

  @ParameterizedTest
  @CsvSource({"400, true", "900, false"})
  void leavesALaggingReplicaBeforeItsNextTransferIfOthersAreFaster(
      int latencyMillis, boolean expectsFailover) {
    var client = openClient();
    cluster.replicas.forEach(replica -> replica.latencyMillis = latencyMillis);

    cluster.replicas.getFirst().sendLag(1_000);
    process.runFor(750);

    assertThat(client.getStatus().bank() != 0).isEqualTo(expectsFailover);
  }

  @Test
  void leavesItsDegradedReplicaForOneThatIsNeitherDegradedNorLeadingAndReturnsLater() {
    var client = openClient();
    cluster.replicas.get(0).isDegraded = true;
    cluster.replicas.get(1).isDegraded = true;
    cluster.replicas.get(3).isLeading = true;

    cluster.replicas.getFirst().sendLag(0);
    process.runFor(400);
    assertThat(client.getStatus().bank()).isEqualTo(2);
    process.runFor(60_000);
    assertThat(cluster.replicas.getFirst().streamCount).hasValue(1);

    cluster.replicas.getFirst().isDegraded = false;
    process.runUntil(() -> client.getStatus().bank() == 0);
  }

  @Test
  void staysIfEveryReplicaIsDegraded() {
    var client = openClient();
    cluster.replicas.forEach(replica -> replica.isDegraded = true);

    process.awaitSaved(
        client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH));
    process.runFor(30_000);

    assertThat(client.getStatus().bank()).isZero();
  }

  @Test
  void leavesAReplicaThatAnswersJustWithinTheTimeout() {
    var client = openClient();
    cluster.replicas.forEach(replica -> replica.latencyMillis = 400);
    delayMillis[0] = 1_200;

    client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH);
    process.runFor(3_000);

    assertThat(client.getStatus().bank()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2_000})
  void staysWhileTheClusterIsSlowAlthoughOneReplicaClaimsToBeFast(int latencyMillis) {
    var client = openClient();
    cluster.replicas.forEach(replica -> replica.latencyMillis = latencyMillis);
    cluster.replicas.get(2).latencyMillis = 1;
    cluster.setBehavior(MockReplica.Behavior.SILENT, 0, 1, 2, 3);

    client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH);
    process.runFor(2_900);

    assertThat(client.getStatus().bank()).isZero();
  }

  @Test
  void sendsItsBacklogBeforeItRepeatsDisplacedEntries() {
    var client = openClient();
    process.awaitSaved(
        client.submit(MockChain.createIdempotencyKey(), createTransfer(2), Instant.EPOCH));
    cluster.setBehavior(MockReplica.Behavior.SILENT, 0, 1, 2, 3);
    List<Operation> sent = new ArrayList<>();
    cluster.replicas.forEach(replica -> replica.onEntry = entry -> sent.add(entry.operation()));
    submitTransfers(client, 200);
    cluster.chain.recoverFromFork(0);

    process.runFor(8_000);

    assertThat(client.getStatus().epoch()).isEqualTo(1);
    assertThat(sent).containsOnly(createTransfer(1));
    cluster.setBehavior(MockReplica.Behavior.HONEST, 0, 1, 2, 3);
    process.runUntil(() -> sent.contains(createTransfer(2)));
  }

  @Test
  void savesNewTransfersWhileDisplacedOnesWaitForTheirReceipts() {
    var client = openClient();
    process.awaitSaved(submitTransfers(client, 2_000).getLast());
    cluster.replicas.forEach(replica -> replica.omitsLookups = true);
    cluster.chain.recoverFromFork(0);
    process.runUntil(() -> client.getStatus().epoch() == 1);
    process.runFor(2_000);
    int bank = client.getStatus().bank();

    for (int count = 0; count < 40; count++) {
      var submission =
          client.submit(MockChain.createIdempotencyKey(), createTransfer(2), Instant.EPOCH);
      process.runFor(250);
      assertThat(submission.isSavedResultDone()).isTrue();
    }

    assertThat(client.getStatus().bank()).isEqualTo(bank);
    assertThat(process.reversals).isEmpty();
    cluster.replicas.forEach(replica -> replica.omitsLookups = false);
    process.runUntil(() -> process.reversals.size() == 2_000);
  }

  @Test
  void keepsItsRateWhileReplicasRefuseItsDisplacedTransfers() {
    var client = openClient();
    process.awaitSaved(submitTransfers(client, 2_000).getLast());
    cluster.replicas.forEach(replica -> replica.refusesLookups = true);
    cluster.chain.recoverFromFork(0);

    for (int round = 0; round < 32; round++) {
      for (int count = 0; count < 500; count++) {
        client.submit(MockChain.createIdempotencyKey(), createTransfer(2), Instant.EPOCH);
      }
      process.runFor(250);
      assertThat(client.getStatus().pendingCount()).isZero();
    }

    assertThat(process.reversals).isEmpty();
    cluster.replicas.forEach(replica -> replica.refusesLookups = false);
    process.runUntil(() -> process.reversals.size() == 2_000);
  }

  @Test
  void auditsItsReceiptsOnlyAfterItsBacklogHasReceipts() {
    var client = openClient();
    process.awaitSaved(
        client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH));
    cluster.setBehavior(MockReplica.Behavior.SILENT, 0, 1, 2, 3);
    var backlog = submitTransfers(client, 10);
    cluster.chain.recoverFromFork(0);
    process.runUntil(() -> client.getStatus().epoch() == 1);
    process.runFor(500);
    cluster.replicas.forEach(replica -> replica.queryCount.set(0));

    process.runFor(5_000);
    assertThat(cluster.replicas).allMatch(replica -> replica.queryCount.get() == 0);

    cluster.setBehavior(MockReplica.Behavior.HONEST, 0, 1, 2, 3);
    process.awaitSaved(backlog.getLast());
    process.runFor(2_000);
    assertThat(process.reversals).hasSize(1);
  }

  @Test
  void auditsItsReceiptsAlthoughReplicasKeepItsBacklogWaiting() {
    var client = openClient();
    process.awaitSaved(
        client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH));
    cluster.replicas.forEach(replica -> replica.omittedIndex = 1);
    var omitted = client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH);
    cluster.chain.recoverFromFork(0);

    for (int second = 0; second < 35; second++) {
      process.runFor(1_000);
      IntStream.range(0, 4)
          .forEach(bank -> setState(bank, Wire.ReplicaState.REPLICA_STATE_RECOVERING));
      IntStream.range(0, 4).forEach(bank -> setState(bank, Wire.ReplicaState.REPLICA_STATE_ACTIVE));
    }

    assertThat(omitted.getSaved()).isNotDone();
    assertThat(process.reversals).hasSize(1);
  }

  private GatewayClient openClient() {
    cluster.shaper = (_, bank, _) -> delayMillis[bank];
    process = new SimulatedProcess(cluster);
    return process.openClient();
  }

  private void exceedCapacity(int bank) {
    MockReplica replica = cluster.replicas.get(bank);
    replica.isAtCapacity = true;
    replica.isOverCapacity = true;
    replica.sendState(replica.state);
  }

  private void setState(int bank, Wire.ReplicaState state) {
    cluster.replicas.get(bank).state = state;
    cluster.replicas.get(bank).sendState(state);
  }

  private static List<Submission> submitTransfers(GatewayClient client, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            _ -> client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH))
        .toList();
  }
}
