package org.zinnia.testbed.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufHolder;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.unix.SegmentedDatagramPacket;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.zinnia.testbed.layout.ClusterSpecification;

/** Counts the bytes that a replica writes to the channels of its peers. */
@ChannelHandler.Sharable
final class UplinkMeter extends ChannelOutboundHandlerAdapter {
  private static final int IP_AND_UDP_HEADER_BYTES = 28;

  private final LongAdder byteCount = new LongAdder();

  /**
   * Returns the interface through which {@code replica} reaches its peers, or null if it shares its
   * machine or has no route. Connecting a UDP socket sends nothing.
   */
  static @Nullable String findInterface(ClusterSpecification specification, int replica) {
    if (specification.countColocatedReplicas(replica) > 1) {
      return null;
    }
    String peerHost = specification.getHost((replica + 1) % specification.shape().replicaCount());
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(new InetSocketAddress(peerHost, specification.basePort()));
      NetworkInterface uplink = NetworkInterface.getByInetAddress(socket.getLocalAddress());
      return uplink == null || uplink.isLoopback() ? null : uplink.getName();
    } catch (IOException exception) {
      return null;
    }
  }

  long getByteCount() {
    return byteCount.sum();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    int length =
        switch (message) {
          case ByteBuf buffer -> buffer.readableBytes();
          case ByteBufHolder holder -> holder.content().readableBytes();
          default -> 0;
        };
    int datagramCount =
        message instanceof SegmentedDatagramPacket packet
            ? Math.ceilDiv(length, packet.segmentSize())
            : context.channel() instanceof DatagramChannel ? 1 : 0;
    byteCount.add(length + (long) datagramCount * IP_AND_UDP_HEADER_BYTES);
    context.write(message, promise);
  }
}
