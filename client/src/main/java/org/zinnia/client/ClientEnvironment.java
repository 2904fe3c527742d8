package org.zinnia.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.zinnia.client.transport.NettyLoop;
import org.zinnia.client.transport.ReplicaChannels;
import org.zinnia.io.NettyTransport;

/**
 * Every thread, clock and connection that a {@link GatewayClient} uses. A simulator supplies its
 * own, and so runs the library's logic in simulated time.
 *
 * @param workers for bulk verification and signing, which must not stall a loop
 * @param clock the wall clock, for access tokens, deadlines and creation times
 * @param shutdown releases all of these
 * @param isDeterministic for a simulator: the garbage collector empties no cache, so memory grows
 */
public record ClientEnvironment(
    List<? extends ClientLoop> loops,
    ClientTransport transport,
    Executor workers,
    InstantSource clock,
    Runnable shutdown,
    boolean isDeterministic) {
  /** Returns the environment of a real process, with {@code threadCount} event loops. */
  public static ClientEnvironment create(int threadCount) {
    EventLoopGroup eventLoops =
        NettyTransport.createDeferringLoops(
            "zinnia-client", threadCount, Duration.ofMillis(NettyLoop.TICK_MILLIS), true);
    List<NettyLoop> loops = new ArrayList<>();
    eventLoops.forEach(executor -> loops.add(new NettyLoop((EventLoop) executor)));
    ExecutorService workers =
        Executors.newFixedThreadPool(
            threadCount + 1, new DefaultThreadFactory("zinnia-client-worker", true));
    // Each bank controls how long the lookup of its name takes, so no task may wait for another.
    ExecutorService resolvers =
        Executors.newCachedThreadPool(new DefaultThreadFactory("zinnia-client-resolver", true));
    ReplicaChannels channels = new ReplicaChannels(eventLoops, resolvers);
    return new ClientEnvironment(
        loops,
        channels,
        workers,
        InstantSource.system(),
        () -> {
          NettyLoop.requireBlockingAllowed("ClientRuntime.close");
          channels.close();
          eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
          workers.shutdownNow();
          resolvers.shutdownNow();
        },
        /* isDeterministic= */ false);
  }
}
