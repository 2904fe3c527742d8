package org.zinnia.cli.http;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.zinnia.io.NettyTransport;

/** Accepts HTTP/1.1 connections, and bounds their number and their idle time. */
final class HttpServer implements AutoCloseable {
  /** An upper bound for the header, the small body and the TLS buffers of one connection. */
  static final int CONNECTION_BYTES = 128 << 10;

  private static final int MAXIMUM_THREAD_COUNT = 8;

  private final EventLoopGroup loops =
      NettyTransport.createEventLoops(
          "zinnia-http",
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAXIMUM_THREAD_COUNT));

  /** The oldest first. Guarded by itself. */
  private final Set<HttpConnection> connections = new LinkedHashSet<>();

  private final Router router;
  private final HttpMetrics metrics;
  private final MemoryBudget budget;
  private final int maximumConnectionCount;
  private @Nullable Channel listener;

  HttpServer(Router router, HttpMetrics metrics, MemoryBudget budget, int maximumConnectionCount) {
    this.router = router;
    this.metrics = metrics;
    this.budget = budget;
    this.maximumConnectionCount = maximumConnectionCount;
  }

  /** Returns the bound address. */
  InetSocketAddress startListening(InetSocketAddress address, @Nullable SslContext tls)
      throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loops)
            .channel(NettyTransport.getServerChannelType())
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptConnection(channel, tls);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address + ": " + binding.cause().getMessage(), binding.cause());
    }
    listener = binding.channel();
    loops.scheduleWithFixedDelay(
        () -> listConnections().forEach(HttpConnection::closeIfTimedOut), 1, 1, TimeUnit.SECONDS);
    return (InetSocketAddress) binding.channel().localAddress();
  }

  int getConnectionCount() {
    synchronized (connections) {
      return connections.size();
    }
  }

  /** Stops listening, and waits until the requests in progress have their responses. */
  void drainConnections(Duration timeout) {
    if (listener != null && listener.isOpen()) {
      listener.close().awaitUninterruptibly();
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (getConnectionCount() > 0 && System.nanoTime() - deadlineNanos < 0) {
      listConnections().forEach(HttpConnection::stopConnection);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    }
  }

  @Override
  public void close() {
    drainConnections(Duration.ZERO);
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private List<HttpConnection> listConnections() {
    synchronized (connections) {
      return List.copyOf(connections);
    }
  }

  /**
   * Returns the connection that has been idle longest. Without one it is the oldest that waits for
   * its caller, so that stalled ones cannot block the others. The caller holds the lock.
   */
  private HttpConnection selectEvictedConnection(HttpConnection newest) {
    long nowNanos = System.nanoTime();
    return connections.stream()
        .filter(connection -> connection != newest && !connection.hasRequest())
        .max(Comparator.comparingLong(connection -> nowNanos - connection.getStateStartNanos()))
        .or(() -> connections.stream().filter(HttpConnection::isWaitingForCaller).findFirst())
        .orElse(newest);
  }

  private void acceptConnection(Channel channel, @Nullable SslContext tls) {
    HttpConnection connection = new HttpConnection(channel, router, metrics, budget);
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    connection.addHandlers();
    HttpConnection evicted = null;
    synchronized (connections) {
      connections.add(connection);
      if (connections.size() > maximumConnectionCount) {
        evicted = selectEvictedConnection(connection);
        connections.remove(evicted);
      }
    }
    channel
        .closeFuture()
        .addListener(
            _ -> {
              synchronized (connections) {
                connections.remove(connection);
              }
            });
    if (evicted != null) {
      evicted.closeConnection();
    }
  }
}
