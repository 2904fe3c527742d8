package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.client.MockChain.createContent;
import static org.zinnia.client.MockChain.createTransfer;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.MissingRecordsException;
import org.zinnia.protocol.epoch.RecordSource;
import org.zinnia.protocol.receipt.Receipt;

/** A runtime starts from a compact trust anchor, and downloads the records that it omits. */
class RecordDownloadTest {
  private static final int EPOCH = 10;

  enum Fault {
    NO_RECORDS,
    MISSING_LAST_RECORD,
    REVERSED_ORDER,
    TRUNCATED_RECORD,
    OTHER_SUCCESSOR
  }

  @RegisterExtension final MockCluster cluster = new MockCluster();
  private Receipt oldReceipt;
  private MockChain otherBranch;
  private ClientRuntime runtime;

  @BeforeEach
  void startRuntime() {
    cluster.chain.closeEpoch();
    otherBranch = cluster.chain.copyBranch();
    oldReceipt = cluster.chain.executeEntry(createContent("old", createTransfer(1)));
    for (int epoch = 1; epoch < EPOCH; epoch++) {
      cluster.chain.closeEpoch();
      otherBranch.closeEpoch();
    }
    runtime = new ClientRuntime(createAnchor());
  }

  @AfterEach
  void closeRuntime() {
    runtime.close();
  }

  @Test
  void downloadsTheRecordsInSeveralResponses() {
    var responseCount = new AtomicInteger();
    setRecordSelection(
        records -> {
          responseCount.incrementAndGet();
          return records.stream().limit(3).toList();
        });

    assertAllRecordsLoad();
    assertThat(responseCount).hasValue(4);
  }

  @Test
  void ignoresTheRecordsAfterTheAnchor() {
    cluster.chain.closeEpoch();

    assertThat(runtime.getHistory().loadAllRecords().getEpoch()).isEqualTo(EPOCH);
  }

  @ParameterizedTest
  @EnumSource
  void rejectsInvalidRecordsAndFindsTheOnlyHonestReplica(Fault fault) {
    cluster.replicas.forEach(
        replica -> injectFault(replica, fault == Fault.OTHER_SUCCESSOR ? Fault.NO_RECORDS : fault));
    cluster.replicas.stream()
        .limit(Thresholds.getFaultBound(cluster.replicas.size()))
        .forEach(replica -> injectFault(replica, fault));
    assertThatThrownBy(() -> runtime.getHistory().loadAllRecords())
        .isInstanceOf(MissingRecordsException.class)
        .hasMessageContaining("no replica supplied them");

    cluster.replicas.getLast().chain = cluster.chain;
    cluster.replicas.getLast().selectRecords = UnaryOperator.identity();

    assertAllRecordsLoad();
  }

  @Test
  void trustsTheAnchorIfOneReplicaConfirmsIt() {
    cluster.replicas.stream().skip(1).forEach(replica -> replica.chain = otherBranch);

    assertAllRecordsLoad();
    assertThat(runtime.findEpochConflict()).isNull();
  }

  /** The replicas have the anchor's committee, so only the prefetch notices their records. */
  @Test
  void stopsItsClientsIfTheRecordsContradictTheAnchor() throws Exception {
    List<ByteString> otherRecords =
        otherBranch.getHistory().getRecords().stream().map(WireCodec::encodeValue).toList();
    setRecordSelection(records -> records.size() == EPOCH ? otherRecords : records);

    try (var client = GatewayClient.builder(runtime, MockChain.createCredentials()).open()) {
      assertThat(client.watchReceipt(oldReceipt).getFinal())
          .failsWithin(Duration.ofMinutes(1))
          .withThrowableThat()
          .withMessageContaining("contradict the trust anchor");
    }
    assertThatThrownBy(() -> GatewayClient.builder(runtime, MockChain.createCredentials()).open())
        .hasMessageContaining("contradict the trust anchor");
    assertThatThrownBy(() -> new QueryClient(runtime, null).listEpochs())
        .hasMessageContaining("contradict the trust anchor");
  }

  @Test
  void savesAPaymentWhileAWatchWaitsForTheRecords() throws Exception {
    payWhileRecordsLoad(client -> client.watchReceipt(oldReceipt));
  }

  @Test
  void savesAPaymentWhileARepeatedKeyWaitsForTheRecords() throws Exception {
    payWhileRecordsLoad(client -> client.submit("old", createTransfer(1), Instant.EPOCH));
  }

  /** Slow clocks have lowered the expiry time in the epoch before the anchor's. */
  @Test
  void paysNoOrderThatHasExpiredInAnOmittedEpoch() {
    Instant createdAt = Instant.now().minus(Duration.ofDays(2));
    cluster.chain.moveHorizon(createdAt);
    cluster.chain.moveHorizon(createdAt);
    cluster.chain.closeEpoch();
    cluster.chain.lowerExpiry(Instant.EPOCH);
    cluster.chain.closeEpoch();

    try (var compact = new ClientRuntime(createAnchor());
        var client = GatewayClient.builder(compact, MockChain.createCredentials()).open()) {
      assertThat(client.submit("old", createTransfer(1), createdAt).getSaved())
          .failsWithin(Duration.ofMinutes(1))
          .withThrowableThat()
          .withCauseInstanceOf(OrderTooOldException.class);
    }
  }

  /** With a minute between the attempts, the fourth would come after the timeout. */
  @Test
  void retriesTheDownloadSoonWhileAnOrderWaitsForIt() {
    cluster.chain.moveHorizon(Instant.EPOCH);
    cluster.chain.closeEpoch();
    var attemptCount = new AtomicInteger();
    RecordSource source =
        (compact, _) -> {
          if (attemptCount.incrementAndGet() < 4) {
            throw new MissingRecordsException("outage");
          }
          return compact.mergeHistory(cluster.chain.getHistory());
        };
    setRecordSelection(_ -> List.of());

    try (var compact = new ClientRuntime(createAnchor().withRecordSource(source));
        var client = GatewayClient.builder(compact, MockChain.createCredentials()).open()) {
      assertThat(
              client.submit("waiting", createTransfer(1), Instant.EPOCH.plusSeconds(1)).getSaved())
          .failsWithin(Duration.ofMinutes(1))
          .withThrowableThat()
          .withCauseInstanceOf(OrderTooOldException.class);
      assertThat(attemptCount).hasValueGreaterThanOrEqualTo(4);
    }
  }

  private void payWhileRecordsLoad(Function<GatewayClient, Submission> followOldOrder)
      throws Exception {
    var loadStart = new CountDownLatch(1);
    var loadPermit = new CountDownLatch(1);
    RecordSource source =
        (compact, _) -> {
          loadStart.countDown();
          Uninterruptibles.awaitUninterruptibly(loadPermit);
          return compact.mergeHistory(cluster.chain.getHistory());
        };
    try (var blocked = new ClientRuntime(createAnchor().withRecordSource(source));
        var client = GatewayClient.builder(blocked, MockChain.createCredentials()).open()) {
      Submission old = followOldOrder.apply(client);
      try {
        loadStart.await();
        assertThat(
                client
                    .submit("new", createTransfer(2), Instant.EPOCH)
                    .awaitSaved(Duration.ofMinutes(1))
                    .getOutcome())
            .as("payment while the records load")
            .isEqualTo(SubmissionResult.Kind.APPLIED);
      } finally {
        loadPermit.countDown();
      }

      cluster.chain.certifyCheckpoint();
      assertThat(old.awaitFinal(Duration.ofMinutes(1)).receipt().content())
          .isEqualTo(oldReceipt.content());
    }
  }

  private EpochHistory createAnchor() {
    EpochHistory history = cluster.chain.getHistory();
    return new EpochHistory(history.getGenesis(), LibraryVerifier.INSTANCE)
        .startFromSummary(history.getSummary(history.getEpoch()));
  }

  private void injectFault(MockReplica replica, Fault fault) {
    replica.chain = fault == Fault.OTHER_SUCCESSOR ? otherBranch : cluster.chain;
    replica.selectRecords =
        records ->
            switch (fault) {
              case NO_RECORDS -> List.of();
              case MISSING_LAST_RECORD -> records.subList(0, records.size() - 1);
              case REVERSED_ORDER -> records.reversed();
              case TRUNCATED_RECORD -> List.of(records.getFirst().substring(0, 100));
              case OTHER_SUCCESSOR -> records;
            };
  }

  private void setRecordSelection(UnaryOperator<List<ByteString>> selectRecords) {
    cluster.replicas.forEach(replica -> replica.selectRecords = selectRecords);
  }

  private void assertAllRecordsLoad() {
    assertThat(runtime.getHistory().loadAllRecords().getRecords())
        .isEqualTo(cluster.chain.getHistory().getRecords());
  }
}
