package org.zinnia.node.gateway.submit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.TestNetwork.waitUntil;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.gateway.SubmitMessages;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

/** Payments 0 to 2 are in three final blocks. The test runs the tasks of all threads. */
@Timeout(90)
class BulkLookupsTest {
  private static final int GATEWAY_ID = Ids.createGatewayId(0, 1);

  private static TestCluster cluster;
  private static ReplicaHost host;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final SessionTable sessions = new SessionTable(new ReplicaViews(host));
  private final SimulatedUplink uplink = new SimulatedUplink();
  private final LookupPacer pacer = new LookupPacer(uplink);
  private boolean isPaused;
  private boolean hasLateReceipts;
  private final BulkLookups lookups =
      new BulkLookups(
          new BulkReader(host, new ChainAccess(host)),
          sessions,
          new Responder(host, new PendingTable(), sessions, new FinalProofSender(sessions)),
          pacer,
          () -> isPaused,
          () -> hasLateReceipts,
          tasks::add,
          1,
          tasks::add);

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 4);
    cluster.startAllNodes();
    host = cluster.getHost(0);
    for (long number = 0; number < 3; number++) {
      cluster.submitEntry(0, TestNetwork.createPayment(GATEWAY_ID, number, new Operation.Cancel()));
      long expectedCount = number + 1;
      waitUntil("the entry", () -> host.getStatus().entryCount() == expectedCount);
    }
    long height = host.getStatus().committedTip().height();
    waitUntil(
        "finality",
        () -> new ChainAccess(host).createReader(host.getHead()).getFinalHeight() >= height);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void readsEachBlockOnceForAllStreamsAndSendsOneCertificate() {
    var first = new RecordingStream();
    var second = new RecordingStream();
    isPaused = true;
    lookups.addRequest(openSession(first), encodeIds(2, 7, 0, 1, 0));
    lookups.addRequest(openSession(second), encodeIds(1));
    runTasks();
    assertThat(listReceipts(first)).isEmpty();
    assertThat(first.responses).map(Wire.SubmitResponse::getMissingIds).contains(encodeIds(7));

    isPaused = false;
    lookups.resumeSweep();
    assertThat(tasks).hasSize(1);
    runTasks();

    assertThat(listReceipts(first)).containsExactly(0L, 1L, 2L);
    assertThat(listReceipts(second)).containsExactly(1L);
    assertThat(first.responses.getLast().getBlocks(1).getSharedProofLength()).isGreaterThan(3 * 64);
  }

  /** Release 0.4.0 does not know the masks. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsWordMasksOnlyToACallerThatAsksForThem(boolean withWordMasks) {
    var stream = new RecordingStream();

    lookups.addRequest(openSession(stream, withWordMasks), encodeIds(0, 1, 2));
    runTasks();

    assertThat(listReceipts(stream)).containsExactly(0L, 1L, 2L);
    assertThat(stream.responses.getLast().getBlocks(1).getSharedWordMask().isEmpty())
        .isNotEqualTo(withWordMasks);
  }

  @Test
  void postponesOnlyTheStreamThatDoesNotRead() {
    var slow = new RecordingStream();
    var other = new RecordingStream();
    var slowSession = openSession(slow);
    slow.isReady = false;
    var unread = slowSession.getReceipts(/* isLookup= */ true);
    unread.addBlock(
        Wire.BlockReceipts.newBuilder()
            .setMultiproof(ByteString.copyFrom(new byte[9 << 20]))
            .build());
    long unreadBytes = slowSession.getLookupBytes();
    lookups.addRequest(slowSession, encodeIds(0, 1));
    lookups.addRequest(openSession(other), encodeIds(1, 2));
    runTasks();
    lookups.resumeSweep();
    runTasks();
    assertThat(listReceipts(other)).containsExactlyInAnyOrder(1L, 2L);
    assertThat(slowSession.getLookupBytes()).isEqualTo(unreadBytes);

    unread.clear();
    slow.isReady = true;
    lookups.resumeSweep();
    runTasks();

    assertThat(listReceipts(slow)).containsExactly(0L, 1L);
    slowSession.recordEndOfInput();
    assertThat(slowSession.isFinished()).isTrue();
  }

  @Test
  void readsNoBlockWhileEarlierAnswersWaitForTheUplink() {
    var stream = new RecordingStream();
    pacer.addMessage(0, 1_000 * LookupPacer.MINIMUM_BYTES_PER_MILLISECOND, () -> {});
    pacer.addMessage(0, 1_000 * LookupPacer.MINIMUM_BYTES_PER_MILLISECOND, () -> {});
    lookups.addRequest(openSession(stream), encodeIds(0, 1));
    runTasks();
    lookups.resumeSweep();
    assertThat(tasks).isEmpty();

    uplink.runFor(3_000);
    lookups.resumeSweep();
    runTasks();

    assertThat(listReceipts(stream)).containsExactly(0L, 1L);
  }

  @Test
  void postponesTheAnswerForAStreamThatHasFilledSinceItsBlocksWereRead() {
    var stream = new RecordingStream();
    var session = openSession(stream);
    pacer.addMessage(0, 100 * LookupPacer.MINIMUM_BYTES_PER_MILLISECOND, () -> {});
    lookups.addRequest(session, encodeIds(0, 1));
    runTasks();
    var unread = session.getReceipts(/* isLookup= */ true);
    unread.addBlock(
        Wire.BlockReceipts.newBuilder()
            .setMultiproof(ByteString.copyFrom(new byte[13 << 20]))
            .build());
    long unreadBytes = session.getLookupBytes();
    uplink.runFor(1_000);
    assertThat(session.getLookupBytes()).isEqualTo(unreadBytes);

    unread.clear();
    lookups.resumeSweep();
    runTasks();

    assertThat(listReceipts(stream)).containsExactly(0L, 1L);
  }

  @Test
  void runsASecondTaskOnlyWhileReceiptsArePrompt() {
    var stream = new RecordingStream();
    hasLateReceipts = true;
    isPaused = true;
    lookups.addRequest(openSession(stream), encodeIds(0));
    runTasks();
    isPaused = false;
    lookups.resumeSweep();
    Runnable firstTask = tasks.remove();
    lookups.addRequest(openSession(stream), encodeIds(1));
    runTasks();
    assertThat(listReceipts(stream)).isEmpty();

    hasLateReceipts = false;
    lookups.resumeSweep();
    tasks.add(firstTask);
    runTasks();

    assertThat(listReceipts(stream)).containsExactly(1L, 0L);
  }

  @Test
  void readsNoBlockForAClosedStream() {
    var session = openSession(new RecordingStream());
    isPaused = true;
    lookups.addRequest(session, encodeIds(0, 1));
    runTasks();
    sessions.closeSession(session, Status.CANCELLED);

    isPaused = false;
    lookups.resumeSweep();

    assertThat(tasks).isEmpty();
  }

  private SubmitSession openSession(RecordingStream stream) {
    return openSession(stream, /* withWordMasks= */ false);
  }

  private SubmitSession openSession(RecordingStream stream, boolean withWordMasks) {
    var key = cluster.network.banks().getFirst().gatewayKey().getPublicKey();
    var session = new SubmitSession(new Principal(GATEWAY_ID, key), stream, null);
    sessions.addSession(session);
    session.recordRequest(
        SubmitMessages.createRequest(List.of())
            .setLookupIds(encodeIds(0))
            .setWithWordMasks(withWordMasks)
            .build());
    return session;
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
      sessions.sendResponses(host.getHead(), ReplicaState.ACTIVE, /* holdsEntries= */ false);
    }
  }

  private static ByteString encodeIds(long... numbers) {
    List<EntryId> ids = LongStream.of(numbers).mapToObj(TestNetwork::createPaymentId).toList();
    return WireCodec.encodeIds(ids);
  }

  private static List<Long> listReceipts(RecordingStream stream) {
    return stream.responses.stream()
        .flatMap(response -> SubmitMessages.listPackedReceipts(response).stream())
        .peek(receipt -> receipt.verify(host.getHead().history()))
        .map(receipt -> receipt.content().id().low())
        .toList();
  }
}
