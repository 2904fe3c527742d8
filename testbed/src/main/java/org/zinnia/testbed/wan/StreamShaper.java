package org.zinnia.testbed.wan;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.io.DeadlineTimer;
import org.zinnia.io.MonotonicClock;

/**
 * Passes the outbound bytes of one TLS channel through a {@link TcpModel}. A write completes when
 * the model has sent it. While the link is cut, bytes wait, as they do in a kernel.
 */
public final class StreamShaper extends ChannelOutboundHandlerAdapter {
  private static final long CUT_POLL_MILLIS = 20;

  private record Write(ByteBuf bytes, ChannelPromise promise) {}

  private final TcpModel model;
  private final LinkConditions conditions;
  private final ArrayDeque<Write> writes = new ArrayDeque<>();
  private @Nullable DelayLine<byte[]> delayLine;
  private @Nullable DeadlineTimer timer;

  public StreamShaper(PacketPath path, LinkConditions conditions) {
    model = new TcpModel(path);
    this.conditions = conditions;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    delayLine =
        new DelayLine<>(
            context.channel().eventLoop(),
            packet -> context.write(Unpooled.wrappedBuffer(packet)),
            context::flush);
    timer = new DeadlineTimer(context.channel().eventLoop(), this::sendPackets);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    Objects.requireNonNull(delayLine).discardItems();
    writes.forEach(write -> write.bytes.release());
    writes.clear();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    writes.add(new Write((ByteBuf) message, promise));
    Objects.requireNonNull(timer).requestRun(MonotonicClock.getMillis());
  }

  private void sendPackets() {
    long nowMicros = MonotonicClock.getMicros();
    while (!writes.isEmpty() && !conditions.isCut() && model.getNextSendMicros() <= nowMicros) {
      ByteBuf bytes = writes.element().bytes;
      int length = Math.min(WanModel.PACKET_BYTES, bytes.readableBytes());
      Objects.requireNonNull(delayLine)
          .addItem(
              ByteBufUtil.getBytes(bytes.readSlice(length)),
              model.sendPacket(length, nowMicros) + conditions.getExtraDelayMicros());
      if (!bytes.isReadable()) {
        bytes.release();
        writes.remove().promise.trySuccess();
      }
    }
    if (!writes.isEmpty()) {
      Objects.requireNonNull(timer)
          .requestRun(
              conditions.isCut()
                  ? nowMicros / 1000 + CUT_POLL_MILLIS
                  : Math.ceilDiv(model.getNextSendMicros(), 1000));
    }
  }
}
