package org.zinnia.testbed.wan;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.SegmentedDatagramPacket;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.io.MonotonicClock;
import org.zinnia.transport.DatagramWriter;

/**
 * Drops or delays each outbound datagram of one UDP channel, after its encryption. A few datagrams
 * of one flush arrive together when the last of them is due, which saves system calls at both ends.
 */
public final class DatagramShaper extends ChannelOutboundHandlerAdapter {
  private static final int MAXIMUM_GROUP_LENGTH = 12;

  private final PacketPath path;
  private final LinkConditions conditions;
  private @Nullable DelayLine<List<byte[]>> delayLine;
  private List<byte[]> group = new ArrayList<>();
  private long groupArrivalMicros = Long.MIN_VALUE;

  public DatagramShaper(PacketPath path, LinkConditions conditions) {
    this.path = path;
    this.conditions = conditions;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    // The surviving datagrams are joined again, so that one machine can carry a whole cluster.
    DatagramWriter writer = new DatagramWriter(context.channel(), context);
    delayLine =
        new DelayLine<>(
            context.channel().eventLoop(),
            datagrams ->
                datagrams.forEach(
                    datagram -> writer.writeDatagram(datagram, datagram.length, true)),
            writer::flushDatagrams);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    Objects.requireNonNull(delayLine).discardItems();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    // On a real network, the figures must be those of the product's own system calls.
    if (path.isIdeal() && conditions.getExtraDelayMicros() == 0 && isOpen()) {
      context.write(message, promise);
      return;
    }
    if (message instanceof SegmentedDatagramPacket group) {
      shapeDatagrams(group.content(), group.segmentSize());
    } else {
      shapeDatagrams((ByteBuf) message, Integer.MAX_VALUE);
    }
    promise.trySuccess();
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    finishGroup();
    context.flush();
  }

  private boolean isOpen() {
    return !conditions.isCut() && !conditions.isUdpBlocked();
  }

  private void finishGroup() {
    if (!group.isEmpty()) {
      Objects.requireNonNull(delayLine)
          .addItem(group, groupArrivalMicros + conditions.getExtraDelayMicros());
      group = new ArrayList<>();
      groupArrivalMicros = Long.MIN_VALUE;
    }
  }

  private void shapeDatagrams(ByteBuf datagrams, int segmentLength) {
    long nowMicros = MonotonicClock.getMicros();
    while (datagrams.isReadable() && isOpen()) {
      int length = Math.min(segmentLength, datagrams.readableBytes());
      long arrivalMicros = path.sampleArrivalMicros(length, nowMicros);
      if (arrivalMicros != PacketPath.LOST) {
        group.add(ByteBufUtil.getBytes(datagrams, datagrams.readerIndex(), length));
        groupArrivalMicros = Math.max(groupArrivalMicros, arrivalMicros);
      }
      if (group.size() == MAXIMUM_GROUP_LENGTH) {
        finishGroup();
      }
      datagrams.skipBytes(length);
    }
    datagrams.release();
  }
}
