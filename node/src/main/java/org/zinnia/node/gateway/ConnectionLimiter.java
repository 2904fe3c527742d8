package org.zinnia.node.gateway;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.zinnia.io.ThrottledLog;

/**
 * Closes accepted connections beyond a total and beyond a quarter of it for one address, before
 * their TLS handshake. gRPC has no such limit. It belongs in the pipeline of the server channel.
 */
final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  private static final int MAXIMUM_CONNECTION_COUNT = 32_768;
  private static final ThrottledLog LOG = new ThrottledLog(ConnectionLimiter.class);

  private final int totalLimit;
  private final Multiset<InetAddress> addresses = ConcurrentHashMultiset.create();
  private final AtomicInteger totalCount = new AtomicInteger();
  private final AtomicLong refusedCount = new AtomicLong();

  ConnectionLimiter(int totalLimit) {
    this.totalLimit = totalLimit;
  }

  int getConnectionCount() {
    return totalCount.get();
  }

  long getRefusedCount() {
    return refusedCount.get();
  }

  /** Leaves half of the file descriptors to the storage and the peers. */
  static int computeTotalLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            && system.getMaxFileDescriptorCount() > 0
        ? (int) Math.min(MAXIMUM_CONNECTION_COUNT, system.getMaxFileDescriptorCount() / 2)
        : MAXIMUM_CONNECTION_COUNT;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    SocketChannel channel = (SocketChannel) message;
    InetSocketAddress remote = channel.remoteAddress();
    if (remote == null
        || totalCount.get() >= totalLimit
        || addresses.count(remote.getAddress()) >= totalLimit / 4) {
      refusedCount.incrementAndGet();
      LOG.atWarn()
          .addKeyValue("address", remote)
          .addKeyValue("total_limit", totalLimit)
          .log("refusing a gateway connection over the limit");
      // A channel has no other way to close before it is registered with a loop.
      channel.unsafe().closeForcibly();
      return;
    }
    totalCount.incrementAndGet();
    addresses.add(remote.getAddress());
    channel
        .closeFuture()
        .addListener(
            _ -> {
              addresses.remove(remote.getAddress());
              totalCount.decrementAndGet();
            });
    context.fireChannelRead(channel);
  }
}
