package org.zinnia.io;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;

/** Matching event loops and channel types: epoll on Linux, NIO elsewhere. */
public final class NettyTransport {
  /**
   * A fixed HTTP/2 window also turns off gRPC's bandwidth probes, which double the packet count.
   */
  public static final int FLOW_CONTROL_WINDOW = 4 << 20;

  private NettyTransport() {}

  /** The threads are daemons. */
  public static EventLoopGroup createEventLoops(String threadName, int threadCount) {
    return createEventLoops(threadName, threadCount, createIoHandlerFactory());
  }

  /**
   * Returns loops that leave input in the sockets until their next timer, whenever that is due
   * within {@code maximumDeferral}. With {@code defersTasks}, tasks from other threads wait for it
   * too.
   */
  public static EventLoopGroup createDeferringLoops(
      String threadName, int threadCount, Duration maximumDeferral, boolean defersTasks) {
    return createDeferringLoops(
        threadName, threadCount, maximumDeferral, Duration.ZERO, defersTasks);
  }

  /** Returns deferring loops that poll at most once in each {@code pollInterval} while busy. */
  public static EventLoopGroup createPollingLoops(
      String threadName, int threadCount, Duration pollInterval) {
    return createDeferringLoops(
        threadName, threadCount, pollInterval.multipliedBy(3).dividedBy(2), pollInterval, false);
  }

  private static EventLoopGroup createDeferringLoops(
      String threadName,
      int threadCount,
      Duration maximumDeferral,
      Duration pollInterval,
      boolean defersTasks) {
    IoHandlerFactory factory = createIoHandlerFactory();
    return createEventLoops(
        threadName,
        threadCount,
        executor ->
            new DeferringIoHandler(
                factory.newHandler(executor),
                maximumDeferral.toNanos(),
                pollInterval.toNanos(),
                defersTasks));
  }

  public static Class<? extends SocketChannel> getChannelType() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public static Class<? extends ServerSocketChannel> getServerChannelType() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  private static EventLoopGroup createEventLoops(
      String threadName, int threadCount, IoHandlerFactory factory) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(threadName, true), factory);
  }

  private static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }
}
