package org.zinnia.node.gateway.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.node.TestNetwork.waitUntil;

import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.grpc.Wire;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.node.TestCluster;
import org.zinnia.node.gateway.common.BacklogPhase;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.protocol.entry.Ids;

@Timeout(120)
class EventStreamsTest {
  private TestCluster cluster;
  private final BacklogPhase backlog = new BacklogPhase();
  private EventStreams streams;
  private Principal principal;
  private volatile double idleShare = 1;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 4);
    cluster.startAllNodes();
    var host = cluster.getHost(0);
    var chain = new ChainAccess(host);
    streams =
        new EventStreams(
            new FeedSession.Source(host, new ReplicaViews(host), chain, new BranchRegistry(chain)),
            backlog,
            _ -> idleShare);
    principal =
        new Principal(
            Ids.createGatewayId(0, 1), cluster.network.banks().get(0).gatewayKey().getPublicKey());
  }

  @AfterEach
  void stopCluster() {
    streams.close();
    cluster.close();
  }

  @Test
  void resumesSendingFromTheOnReadyHandler() {
    var call = openStream();
    for (int batchCount = 1; batchCount <= 2; batchCount++) {
      int expectedCount = batchCount;
      waitUntil("the next batch", () -> call.batchCount.get() == expectedCount);
      assertThat(call.onReadyHandler).as("onReadyHandler").isNotSameAs(TestCall.NO_HANDLER);
      call.isReady = true;
      call.onReadyHandler.run();
    }
    waitUntil("the last batch", () -> call.batchCount.get() == 3);
  }

  @Test
  void releasesTheSlotOfAStreamThatIsCancelledWhileNotReady() {
    var calls = Stream.generate(this::openStream).limit(16).toList();
    waitUntil("the first batches", () -> calls.stream().noneMatch(TestCall::isReady));
    assertThatThrownBy(this::openStream).hasMessageContaining("has 16 event streams");

    calls.getFirst().isCancelled = true;
    calls.getFirst().onCancelHandler.run();
    waitUntil("a free slot", this::tryOpenStream);
  }

  @Test
  void sendsAtMostTwoBatchesASecondWhileABacklogLeavesFewProcessorsIdle() {
    waitUntil("200 blocks", () -> cluster.getHost(0).getStatus().committedTip().height() >= 200);
    idleShare = 0.3;
    backlog.recordUnwritable(true, 0);
    backlog.recordWritable(1, 5_000);
    var call = new TestCall();
    call.staysReady = true;
    long startNanos = System.nanoTime();
    streams.openStream(
        Wire.WatchEventsRequest.newBuilder().setFormatVersion(4).setIncludeSaved(true).build(),
        principal,
        call);

    waitUntil("three batches", () -> call.batchCount.get() >= 3);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
  }

  @Test
  void sendsOnLowPriorityThreadsOnlyWhileABacklogIsAdmitted() {
    backlog.recordUnwritable(true, 0);
    backlog.recordWritable(1, 5_000);
    var call = openStream();
    waitUntil("the first batch", () -> call.batchCount.get() == 1);
    assertThat(call.threadName).startsWith("zinnia-gateway-events-low");

    backlog.recordLoad(false, 0, 100_000);
    call.staysReady = true;
    call.isReady = true;
    call.onReadyHandler.run();

    waitUntil("a normal thread", () -> !call.threadName.startsWith("zinnia-gateway-events-low"));
  }

  @Test
  void countsTheStreamsThatCatchUp() {
    waitUntil("100 blocks", () -> cluster.getHost(0).getStatus().committedTip().height() >= 100);
    List<Integer> counts = new ArrayList<>();
    List<TestCall> calls = new ArrayList<>();
    for (int bank : List.of(1, 0, 2)) {
      calls.add(readFirstBatch(bank));
      counts.add(calls.getLast().lastBatch.getCatchingUpFeedCount());
    }
    assertThat(counts).containsExactly(1, 0, 3);
    var limited =
        Wire.WatchEventsRequest.newBuilder().setFormatVersion(4).setCatchingUpFeedLimit(3);
    assertThatThrownBy(() -> streams.openStream(limited.build(), principal, new TestCall()))
        .hasMessageContaining("3 feeds catch up");

    TestCall call = calls.getFirst();
    call.staysReady = true;
    call.isReady = true;
    call.onReadyHandler.run();
    waitUntil("the tip", () -> call.lastBatch.getCatchingUpFeedCount() == 0);

    assertThat(readFirstBatch(3).lastBatch.getCatchingUpFeedCount()).isEqualTo(3);

    idleShare = 0;
    backlog.recordUnwritable(true, 0);
    backlog.recordWritable(1, 5_000);
    assertThat(readFirstBatch(1).lastBatch.getCatchingUpFeedCount()).isZero();
  }

  private TestCall readFirstBatch(int bank) {
    var call = new TestCall();
    streams.openStream(
        Wire.WatchEventsRequest.newBuilder().setFormatVersion(4).setIncludeSaved(true).build(),
        new Principal(
            Ids.createGatewayId(bank, 1),
            cluster.network.banks().get(bank).gatewayKey().getPublicKey()),
        call);
    waitUntil("the first batch", () -> call.batchCount.get() == 1);
    return call;
  }

  private TestCall openStream() {
    var call = new TestCall();
    streams.openStream(
        Wire.WatchEventsRequest.newBuilder().setFormatVersion(4).build(), principal, call);
    return call;
  }

  private boolean tryOpenStream() {
    try {
      openStream();
      return true;
    } catch (StatusRuntimeException exception) {
      return false;
    }
  }

  /** Each batch clears {@code isReady}, as a batch above gRPC's buffer threshold does. */
  private static final class TestCall extends ServerCallStreamObserver<Wire.EventBatch> {
    static final Runnable NO_HANDLER = () -> {};

    final AtomicInteger batchCount = new AtomicInteger();
    volatile String threadName = "";
    volatile Wire.EventBatch lastBatch = Wire.EventBatch.getDefaultInstance();
    volatile boolean staysReady;
    volatile boolean isReady = true;
    volatile boolean isCancelled;
    Runnable onReadyHandler = NO_HANDLER;
    Runnable onCancelHandler = NO_HANDLER;

    @Override
    public void onNext(Wire.EventBatch batch) {
      isReady = staysReady;
      threadName = Thread.currentThread().getName();
      lastBatch = batch;
      batchCount.incrementAndGet();
    }

    @Override
    public boolean isReady() {
      return isReady;
    }

    @Override
    public boolean isCancelled() {
      return isCancelled;
    }

    @Override
    public void setOnReadyHandler(Runnable handler) {
      onReadyHandler = handler;
    }

    @Override
    public void setOnReadyThreshold(int byteCount) {}

    @Override
    public void setOnCancelHandler(Runnable handler) {
      onCancelHandler = handler;
    }

    @Override
    public void onError(Throwable error) {}

    @Override
    public void onCompleted() {}

    @Override
    public void setCompression(String compression) {}

    @Override
    public void disableAutoInboundFlowControl() {}

    @Override
    public void request(int count) {}

    @Override
    public void setMessageCompression(boolean isEnabled) {}
  }
}
