package org.zinnia.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.MessageCodec;
import org.zinnia.io.ThrottledLog;
import org.zinnia.protocol.crypto.PublicKey;

/**
 * One authenticated lane. A frame is a four-byte length and a message; an empty frame is a
 * heartbeat. Confined to the channel's loop unless stated otherwise.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  static final int HEADER_LENGTH = Integer.BYTES;

  /** Reading pauses at this many buffered bytes, unless the first frame is incomplete. */
  private static final int RECEIVE_LIMIT_BYTES = 256 << 10;

  private static final int TICKS_PER_TIMEOUT = 8;
  private static final ThrottledLog LOG = new ThrottledLog(Connection.class);

  final PublicKey peer;
  final Lane lane;
  final boolean isDialer;
  final Channel channel;
  final FrameSender sender;

  /** The bytes accepted for sending and not yet written to the socket. Any thread. */
  final AtomicInteger unsentBytes = new AtomicInteger();

  /** The state that {@link FrameSender} keeps for this connection. */
  final ArrayDeque<FrameSender.Frame> delayedFrames = new ArrayDeque<>();

  /** The state that {@link FrameReceiver} keeps for this connection. */
  long virtualTime;

  boolean isQueuedForDecoding;

  private final TransportSetup setup;
  private final FrameReceiver receiver;
  private final AtomicInteger undeliveredCost = new AtomicInteger();
  private ByteBuf input = Unpooled.EMPTY_BUFFER;
  private @Nullable ByteBuf output;
  private @Nullable ScheduledFuture<?> ticker;
  private boolean isDecodingEnabled;
  private boolean hasWrittenSinceTick;
  private int silentTickCount;

  Connection(
      TransportSetup setup,
      PublicKey peer,
      Lane lane,
      boolean isDialer,
      Channel channel,
      FrameSender sender,
      FrameReceiver receiver) {
    this.setup = setup;
    this.peer = peer;
    this.lane = lane;
    this.isDialer = isDialer;
    this.channel = channel;
    this.sender = sender;
    this.receiver = receiver;
  }

  /** Starts heartbeats and the timeout. Any thread. */
  void startTicker() {
    long interval = setup.timeoutMillis() / TICKS_PER_TIMEOUT;
    channel
        .eventLoop()
        .execute(
            () -> {
              if (channel.isActive()) {
                ticker =
                    channel
                        .eventLoop()
                        .scheduleWithFixedDelay(
                            this::handleTick, interval, interval, TimeUnit.MILLISECONDS);
              }
            });
  }

  /** Frames are buffered until this call, so none precedes the connection event. Any thread. */
  void enableDecoding() {
    channel
        .eventLoop()
        .execute(
            () -> {
              isDecodingEnabled = true;
              updateReading();
            });
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    input =
        ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), input, (ByteBuf) message);
    if (setup.linkShaper().isReachable(peer)) {
      silentTickCount = 0;
    }
    updateReading();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (ticker != null) {
      ticker.cancel(false);
    }
    input.release();
    input = Unpooled.EMPTY_BUFFER;
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      channel.close();
    } else {
      closeWithWarning(cause.toString());
    }
  }

  /** Queues this connection for decoding if it is ready, and pauses or resumes the socket. */
  void updateReading() {
    boolean hasFrame = hasCompleteFrame();
    channel.config().setAutoRead(!hasFrame || input.readableBytes() < RECEIVE_LIMIT_BYTES);
    if (hasFrame
        && !isQueuedForDecoding
        && isDecodingEnabled
        && undeliveredCost.get() < lane.deliveryLimit
        && !setup.listener().isReadingPaused(peer)) {
      receiver.addReadyConnection(this);
    }
  }

  /** Returns the length of the first frame's message, or -1 if that frame is incomplete. */
  int getFrameLength() {
    return hasCompleteFrame() ? input.getInt(input.readerIndex()) : -1;
  }

  /** Removes the first frame. Returns null for a heartbeat, or a malformed or discarded message. */
  @Nullable Message decodeFrame() {
    int length = input.readInt();
    try {
      boolean isDiscarded = length == 0 || !setup.linkShaper().isReachable(peer);
      return isDiscarded
          ? null
          : MessageCodec.decodeMessage(input.nioBuffer(input.readerIndex(), length));
    } catch (RuntimeException exception) {
      setup.counters().malformedFrames.increment();
      LOG.atWarn()
          .addKeyValue("peer", peer)
          .addKeyValue("reason", exception.getMessage())
          .log("malformed frame");
      return null;
    } finally {
      input.skipBytes(length);
      releaseDecodedBytes();
    }
  }

  void addUndeliveredCost(int cost) {
    undeliveredCost.addAndGet(cost);
  }

  /** Any thread. */
  void releaseUndeliveredCost(int cost) {
    int remaining = undeliveredCost.addAndGet(-cost);
    if (remaining < lane.deliveryLimit && remaining + cost >= lane.deliveryLimit) {
      channel.eventLoop().execute(this::updateReading);
    }
  }

  /** Copies {@code frame} to the output buffer, and returns whether it is the first one there. */
  boolean appendFrame(byte[] frame) {
    boolean isFirst = output == null;
    if (output == null) {
      output = channel.alloc().directBuffer(frame.length);
    }
    output.writeBytes(frame);
    return isFirst;
  }

  /** Writes the appended frames with one system call, as one TLS record if they fit. */
  void flushFrames() {
    ByteBuf frames = Objects.requireNonNull(output);
    int length = frames.readableBytes();
    output = null;
    hasWrittenSinceTick = true;
    setup.counters().socketWrites.increment();
    channel
        .writeAndFlush(frames)
        .addListener(
            result -> {
              unsentBytes.addAndGet(-length);
              if (!result.isSuccess()) {
                channel.close();
              }
            });
  }

  private boolean hasCompleteFrame() {
    if (input.readableBytes() < HEADER_LENGTH) {
      return false;
    }
    int length = input.getInt(input.readerIndex());
    if (length < 0 || length > Message.MAXIMUM_LENGTH) {
      setup.counters().malformedFrames.increment();
      input.clear();
      isDecodingEnabled = false;
      closeWithWarning("frame length " + length + " is outside 0.." + Message.MAXIMUM_LENGTH);
      return false;
    }
    return input.readableBytes() - HEADER_LENGTH >= length;
  }

  private void releaseDecodedBytes() {
    if (!input.isReadable()) {
      input.release();
      input = Unpooled.EMPTY_BUFFER;
    } else if (input.refCnt() == 1) {
      input.discardSomeReadBytes();
    }
  }

  /** The timeout counts ticks, not time, so a pause of this process closes no connection. */
  private void handleTick() {
    if (channel.config().isAutoRead() && ++silentTickCount > TICKS_PER_TIMEOUT) {
      closeWithWarning("no data for " + setup.timeoutMillis() + " ms");
      return;
    }
    if (!hasWrittenSinceTick
        && unsentBytes.get() < lane.sendLimitBytes
        && setup.linkShaper().isReachable(peer)) {
      unsentBytes.addAndGet(HEADER_LENGTH);
      appendFrame(new byte[HEADER_LENGTH]);
      flushFrames();
    }
    hasWrittenSinceTick = false;
    // Throttling ends by itself, and a quarantine when the seat gets a new replica key.
    updateReading();
  }

  private void closeWithWarning(String reason) {
    LOG.atWarn()
        .addKeyValue("peer", peer)
        .addKeyValue("lane", lane)
        .addKeyValue("reason", reason)
        .log("closing connection");
    channel.close();
  }
}
