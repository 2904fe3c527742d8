package org.zinnia.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.unix.SegmentedDatagramPacket;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Writes datagrams to a connected channel, and can join consecutive ones for the kernel's
 * segmentation offload. A queue on this host drops such a group as a whole, which parity cannot
 * hide, so joining does not suit a lossy link. Confined to the channel's loop.
 */
public final class DatagramWriter {
  private static final int MAXIMUM_SEGMENT_COUNT = 24;

  private final Channel channel;
  private final ChannelOutboundInvoker output;
  private boolean canSegment = EpollDatagramChannel.isSegmentedDatagramPacketSupported();
  private @Nullable ByteBuf group;
  private int segmentLength;
  private boolean needsFlush;

  public DatagramWriter(Channel channel, ChannelOutboundInvoker output) {
    this.channel = channel;
    this.output = output;
  }

  /** Copies the datagram. The segments of a group have one length, but the last may be shorter. */
  public void writeDatagram(byte[] datagram, int length, boolean canJoin) {
    boolean joinsGroup = canJoin && canSegment;
    if (!joinsGroup || length > segmentLength) {
      writeGroup();
    }
    if (group == null) {
      segmentLength = length;
      group = channel.alloc().directBuffer(length);
    }
    if (group.readableBytes() == segmentLength) {
      group.ensureWritable((MAXIMUM_SEGMENT_COUNT - 1) * segmentLength);
    }
    group.writeBytes(datagram, 0, length);
    if (!joinsGroup
        || length < segmentLength
        || group.readableBytes() == MAXIMUM_SEGMENT_COUNT * segmentLength) {
      writeGroup();
    }
  }

  /** Returns whether there was anything to send. */
  public boolean flushDatagrams() {
    writeGroup();
    boolean hasWritten = needsFlush;
    needsFlush = false;
    if (hasWritten) {
      output.flush();
    }
    return hasWritten;
  }

  /** Some devices and tunnels refuse groups. */
  void disableSegmentation() {
    canSegment = false;
  }

  private void writeGroup() {
    ByteBuf datagrams = group;
    group = null;
    if (datagrams != null) {
      needsFlush = true;
      output.write(
          datagrams.readableBytes() > segmentLength
              ? new SegmentedDatagramPacket(
                  datagrams, segmentLength, (InetSocketAddress) channel.remoteAddress())
              : datagrams,
          output.voidPromise());
    }
  }
}
