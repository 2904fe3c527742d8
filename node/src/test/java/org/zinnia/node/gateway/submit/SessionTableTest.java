package org.zinnia.node.gateway.submit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.grpc.Wire;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.node.TestCluster;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.entry.Ids;

@Timeout(60)
class SessionTableTest {
  private TestCluster cluster;
  private SessionTable table;

  @BeforeEach
  void startNode(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 4);
    cluster.startNode(0, Map.of(), NodeHooks.NONE);
    table = new SessionTable(new ReplicaViews(cluster.getHost(0)));
  }

  @AfterEach
  void stopNode() {
    cluster.close();
  }

  @Test
  void answersOtherStreamsAfterAResponseCannotBeAllocated() {
    var failing = new TestStream();
    var other = new TestStream();
    failing.isOutOfMemory = true;
    openSession(failing);
    openSession(other);

    table.sendResponses(cluster.getHost(0).getHead(), ReplicaState.ACTIVE, false);

    assertThat(failing.status.getCode()).isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(other.responseCount).isEqualTo(1);
    assertThat(table.getSessionCount()).isEqualTo(1);
  }

  @Test
  void countsAFinishedStreamUntilItsCallerHasReadEverything() {
    var stream = new TestStream();
    stream.isReady = false;
    openSession(stream).recordEndOfInput();
    table.sendResponses(cluster.getHost(0).getHead(), ReplicaState.ACTIVE, false);
    table.closeFinishedSessions();
    assertThat(table.getSessionCount()).isEqualTo(1);

    stream.isReady = true;
    table.closeFinishedSessions();

    assertThat(stream.status.isOk()).isTrue();
  }

  @Test
  void sendsNewReceiptsBeforeTheLookupsThatItsCallerHasNotRead() {
    var stream = new TestStream();
    stream.isReady = false;
    var session = openSession(stream);
    var entryProof = createProof(10);
    for (int count = 0; count < 10; count++) {
      session
          .getReceipts(/* isLookup= */ true)
          .addResult(createProof(100_000), Wire.EntryResult.newBuilder());
    }
    session.getReceipts(/* isLookup= */ false).addResult(entryProof, Wire.EntryResult.newBuilder());

    table.sendResponses(cluster.getHost(0).getHead(), ReplicaState.ACTIVE, false);
    assertThat(stream.listProofLengths()).containsExactly(10);
    assertThat(session.getUnreadBytes()).isGreaterThan(1_000_000);

    stream.isReady = true;
    table.beginResponse(session);
    table.sendResponses(cluster.getHost(0).getHead(), ReplicaState.ACTIVE, false);
    assertThat(stream.listProofLengths()).hasSize(11).endsWith(100_000);
    assertThat(session.getUnreadBytes()).isZero();
  }

  @Test
  void marksTheLatestGatewaysOfOtherBanksAsOverCapacity() {
    table.updateCapacity(0, 2);
    var first = openSession(new TestStream(), 1, 1);
    var firstAgain = openSession(new TestStream(), 1, 1);
    var second = openSession(new TestStream(), 2, 1);
    var third = openSession(new TestStream(), 1, 2);
    var local = openSession(new TestStream(), 0, 1);
    var sessions = List.of(first, firstAgain, second, third, local);
    assertThat(sessions).filteredOn(SubmitSession::isOverCapacity).containsExactly(third);
    assertThat(table.isAtCapacity()).isTrue();

    table.updateCapacity(0, 2);

    assertThat(sessions).filteredOn(SubmitSession::isOverCapacity).containsExactly(second, third);
  }

  @Test
  void replacesTheOldestStreamOfAGatewayOnlyBeyond256() {
    var oldest = new TestStream();
    openSession(oldest, 1, 1);
    for (int count = 1; count < 256; count++) {
      openSession(new TestStream(), 1, 1);
    }
    assertThat(table.getSessionCount()).isEqualTo(256);

    openSession(new TestStream(), 1, 1);

    assertThat(table.getSessionCount()).isEqualTo(256);
    assertThat(oldest.status.getCode()).isEqualTo(Status.Code.ABORTED);
  }

  @Test
  void tellsAStreamWhenItIsNoLongerOverCapacity() {
    table.updateCapacity(0, 1);
    var first = openSession(new TestStream(), 1, 1);
    var stream = new TestStream();
    openSession(stream, 1, 2);
    table.sendResponses(cluster.getHost(0).getHead(), ReplicaState.ACTIVE, false);
    assertThat(stream.lastResponse.getOverCapacity()).isTrue();

    table.closeSession(first, Status.OK);
    table.updateCapacity(0, 1);
    table.sendResponses(cluster.getHost(0).getHead(), ReplicaState.ACTIVE, false);

    assertThat(stream.lastResponse.getOverCapacity()).isFalse();
  }

  @Test
  void tellsAnIdleStreamWhenALagBeginsGrowsAndEnds() {
    var stream = new TestStream();
    openSession(stream);
    List<Integer> reportedMillis = new ArrayList<>();

    for (int waitMillis : new int[] {400, 700, 800, 900, 1_100, 500, 0}) {
      int responseCount = stream.responseCount;
      table.updateLag(waitMillis);
      table.sendResponses(cluster.getHost(0).getHead(), ReplicaState.ACTIVE, false);
      if (stream.responseCount > responseCount) {
        reportedMillis.add(stream.lastResponse.getView().getLagMillis());
      }
    }

    assertThat(reportedMillis).containsExactly(0, 800, 1_100, 0);
  }

  @Test
  void marksItsViewsAsDegradedBrieflyAndForThirtySecondsAfterARepetition() {
    var views = new ReplicaViews(cluster.getHost(0));
    var head = cluster.getHost(0).getHead();

    assertThat(views.recordDegradation(true, 0)).isTrue();
    assertThat(views.recordDegradation(false, 2_900)).isFalse();
    assertThat(views.recordDegradation(false, 3_000)).isTrue();
    assertThat(views.recordDegradation(true, 5_000)).isTrue();
    assertThat(views.recordDegradation(false, 34_000)).isFalse();
    assertThat(views.createView(head, ReplicaState.ACTIVE).getDegraded()).isTrue();
    assertThat(views.recordDegradation(false, 35_000)).isTrue();
    assertThat(views.createView(head, ReplicaState.ACTIVE).getDegraded()).isFalse();
  }

  @Test
  void endsTheDegradedMarkOneSecondAfterALongSlowness() {
    var views = new ReplicaViews(cluster.getHost(0));
    views.recordDegradation(true, 0);
    for (long nowMillis = 10_000; nowMillis <= 50_000; nowMillis += 100) {
      views.recordDegradation(nowMillis % 2_000 == 0 || nowMillis % 2_000 > 500, nowMillis);
    }

    assertThat(views.recordDegradation(false, 50_900)).isFalse();
    assertThat(views.recordDegradation(false, 51_000)).isTrue();
  }

  @Test
  void reportsTheQueuedEntriesOfEachStream() {
    var stream = new TestStream();
    var session = openSession(stream);
    var pending = new PendingTable();
    pending.addGroup(TestGroups.createGroup(session, 0, 5), PendingEntry.Stage.QUEUED, 0);
    pending.addGroup(TestGroups.createGroup(session, 5, 7), PendingEntry.Stage.QUEUED, 0);
    pending.promoteQueuedGroup(0, 0);

    table.sendResponses(cluster.getHost(0).getHead(), ReplicaState.ACTIVE, false);

    assertThat(stream.lastResponse.getQueuedCount()).isEqualTo(7);
  }

  @Test
  void takesTheMedianWaitOfItsOwnBanksGateways() {
    table.updateCapacity(/* newLocalBank= */ 0, /* newCapacity= */ 64);
    for (int index = 1; index <= 9; index++) {
      var session = openSession(new TestStream(), index <= 3 ? 0 : 1, index);
      session.recordRequest(TestGroups.createRequest(index < 3 ? 1_000 * index : 60_000));
      session.addPendingCount(1);
    }

    TurnPolicy policy = table.createTurnPolicy();

    assertThat(policy.medianWaitMillis()).isEqualTo(2_000);
    assertThat(policy.medianWaitsByBank()).isEqualTo(Map.of(0, 2_000, 1, 60_000));
  }

  @Test
  void admitsAStreamOfAnotherBankWhileOneBankHoldsAll() {
    for (int index = 0; index < 16_384; index++) {
      openSession(new TestStream(), 0, 1 + index / 8);
    }
    var stream = new TestStream();

    openSession(stream, 1, 1);

    assertThat(stream.status).isNull();
    assertThat(table.getSessionCount()).isEqualTo(16_384);
  }

  private static ProvenBlock createProof(int length) {
    var block =
        Wire.BlockReceipts.newBuilder()
            .setBlockProof(ByteString.copyFrom(new byte[length]))
            .build();
    return new ProvenBlock(null, block, null);
  }

  private SubmitSession openSession(TestStream stream) {
    return openSession(stream, 0, 1);
  }

  private SubmitSession openSession(TestStream stream, int bank, int gatewayIndex) {
    var key = cluster.network.banks().getFirst().gatewayKey().getPublicKey();
    var session =
        new SubmitSession(
            new Principal(Ids.createGatewayId(bank, gatewayIndex), key), stream, null);
    table.addSession(session);
    session.recordRequest(Wire.SubmitRequest.getDefaultInstance());
    return table.beginResponse(session);
  }

  private static final class TestStream implements ResponseStream {
    boolean isReady = true;
    boolean isOutOfMemory;
    int responseCount;
    Wire.SubmitResponse lastResponse;
    Status status;
    final List<Wire.BlockReceipts> blocks = new ArrayList<>();

    List<Integer> listProofLengths() {
      return blocks.stream().map(block -> block.getBlockProof().size()).toList();
    }

    @Override
    public void requestMessages(int count) {}

    @Override
    public boolean isReady() {
      return isReady;
    }

    @Override
    public void sendResponse(Wire.SubmitResponse response) {
      if (isOutOfMemory) {
        throw new OutOfMemoryError("no direct memory");
      }
      responseCount++;
      lastResponse = response;
      blocks.addAll(response.getBlocksList());
    }

    @Override
    public void closeStream(Status closingStatus) {
      status = closingStatus;
    }
  }
}
