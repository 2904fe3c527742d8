package org.zinnia.node.gateway.submit;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.zinnia.io.NettyTransport;
import org.zinnia.node.gateway.common.GatewayThreads;

/**
 * The event loops of the single-stream connections. The first ones are on the intake thread, where
 * a message needs no hand-over. TLS and sockets would saturate that thread near 1,000 busy
 * gateways, so further connections get other loops. Thread-safe.
 */
public final class SubmitLoops {
  /** Twice the gateways of an average bank. */
  public static final int INTAKE_CONNECTION_COUNT = 256;

  private record Loop(EventLoop thread, AtomicInteger connectionCount) {
    Loop(EventLoop thread) {
      this(thread, new AtomicInteger());
    }
  }

  private final Loop intakeLoop;
  private final EventLoopGroup otherThreads;
  private final List<Loop> otherLoops = new ArrayList<>();

  /** A loop waits on its sockets again if no poll has been requested for this long. */
  private final long deferralMillis;

  /** The threads of the other loops start with their first connections. */
  SubmitLoops(long batchIntervalMillis, int otherLoopCount) {
    deferralMillis = 2 * batchIntervalMillis;
    intakeLoop =
        new Loop(
            NettyTransport.createDeferringLoops(
                    "zinnia-gateway", 1, Duration.ofMillis(batchIntervalMillis), false)
                .next());
    otherThreads =
        NettyTransport.createDeferringLoops(
            "zinnia-gateway-socket", otherLoopCount, Duration.ofMillis(deferralMillis), false);
    otherThreads.forEach(thread -> otherLoops.add(new Loop((EventLoop) thread)));
  }

  public void registerConnection(Channel channel) {
    Loop loop =
        intakeLoop.connectionCount.get() < INTAKE_CONNECTION_COUNT
            ? intakeLoop
            : otherLoops.stream()
                .min(Comparator.comparingInt(other -> other.connectionCount.get()))
                .orElseThrow();
    loop.connectionCount.incrementAndGet();
    channel.closeFuture().addListener(_ -> loop.connectionCount.decrementAndGet());
    loop.thread.register(channel).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  EventLoop getIntakeThread() {
    return intakeLoop.thread;
  }

  /** Runs {@code task}, on any thread, once the other loops have read their sockets. */
  void pollSockets(Runnable task) {
    List<Loop> usedLoops =
        otherLoops.stream().filter(loop -> loop.connectionCount.get() > 0).toList();
    if (usedLoops.isEmpty()) {
      task.run();
    }
    AtomicInteger remainingCount = new AtomicInteger(usedLoops.size());
    Runnable finishPoll =
        () -> {
          if (remainingCount.decrementAndGet() == 0) {
            task.run();
          }
        };
    for (Loop loop : usedLoops) {
      loop.thread.execute(
          () -> {
            // A loop polls between its tasks and its timers, and defers while a timer is near.
            loop.thread.schedule(finishPoll, 0, TimeUnit.MILLISECONDS);
            loop.thread.schedule(() -> {}, deferralMillis, TimeUnit.MILLISECONDS);
          });
    }
  }

  /** Closes the connections. */
  void stopLoops() {
    GatewayThreads.stopLoops(intakeLoop.thread.parent());
    GatewayThreads.stopLoops(otherThreads);
  }
}
