package org.zinnia.node.gateway;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.socket.SocketChannel;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.zinnia.io.ThrottledLog;
import org.zinnia.node.gateway.common.CallerIdentity;
import org.zinnia.node.gateway.common.FairPool;
import org.zinnia.node.gateway.common.Principal;

/**
 * Limits the connections to a total, and to a quarter of it for one address. gRPC has no such
 * limit. A connection belongs to the callers without a token until its first call with one. This
 * handler belongs in the pipeline of the server channel. Thread-safe.
 */
final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  private static final int MAXIMUM_CONNECTION_COUNT = 32_768;
  private static final ThrottledLog LOG = new ThrottledLog(ConnectionLimiter.class);

  private final int totalLimit;
  private final FairPool<Channel> totalPool;
  private final FairPool<Channel> addressPools;
  private final Map<Channel, InetAddress> anonymousConnections = new HashMap<>();
  private final AtomicInteger totalCount = new AtomicInteger();
  private final AtomicLong refusedCount = new AtomicLong();

  ConnectionLimiter(int totalLimit) {
    this.totalLimit = totalLimit;
    totalPool = new FairPool<>(totalLimit, FairPool.TieBreak.EVICT_OLDEST);
    addressPools = new FairPool<>(totalLimit / 4, FairPool.TieBreak.EVICT_REQUESTER);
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
    List<Channel> evicted =
        remote == null ? List.of(channel) : addConnection(channel, remote.getAddress());
    closeConnections(evicted.stream().filter(other -> other != channel).toList());
    if (evicted.contains(channel)) {
      recordRefusal(channel);
      // A channel has no other way to close before it is registered with a loop.
      channel.unsafe().closeForcibly();
      return;
    }
    totalCount.incrementAndGet();
    channel
        .closeFuture()
        .addListener(
            _ -> {
              removeConnection(channel);
              totalCount.decrementAndGet();
            });
    context.fireChannelRead(channel);
  }

  /** Has an effect only for the first principal of {@code channel}. */
  void assignConnection(Channel channel, Principal principal) {
    List<Channel> evicted;
    synchronized (this) {
      InetAddress address = anonymousConnections.remove(channel);
      evicted = address == null ? List.of() : putConnection(channel, address, principal.getOwner());
    }
    closeConnections(evicted);
  }

  private synchronized List<Channel> addConnection(Channel channel, InetAddress address) {
    anonymousConnections.put(channel, address);
    return putConnection(channel, address, CallerIdentity.createAnonymousOwner(address));
  }

  private List<Channel> putConnection(Channel channel, InetAddress address, FairPool.Owner owner) {
    List<Channel> evicted = new ArrayList<>(addressPools.putHolder(channel, address, owner, 1));
    evicted.forEach(this::removeConnection);
    if (!evicted.contains(channel)) {
      evicted.addAll(totalPool.putHolder(channel, owner, 1));
      evicted.forEach(this::removeConnection);
    }
    return evicted;
  }

  private synchronized void removeConnection(Channel channel) {
    anonymousConnections.remove(channel);
    addressPools.removeHolder(channel);
    totalPool.removeHolder(channel);
  }

  /** The handlers of TLS and HTTP/2 would wait for the caller, so this bypasses them. */
  static void closeImmediately(Channel channel) {
    Objects.<ChannelOutboundInvoker>requireNonNullElse(channel.pipeline().firstContext(), channel)
        .close();
  }

  private void closeConnections(List<Channel> channels) {
    channels.forEach(this::recordRefusal);
    channels.forEach(ConnectionLimiter::closeImmediately);
  }

  private void recordRefusal(Channel channel) {
    refusedCount.incrementAndGet();
    LOG.atWarn()
        .addKeyValue("address", channel.remoteAddress())
        .addKeyValue("total_limit", totalLimit)
        .log("refusing a gateway connection over the limit");
  }
}
