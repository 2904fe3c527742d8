package org.zinnia.client.grpc;

import com.google.protobuf.MessageLite;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.zinnia.io.TlsIdentity;

/**
 * Either end of an HTTP/2 connection that carries one gRPC call. The bytes are those of any gRPC
 * implementation, but a message needs no stream table, write queue or thread switch; see
 * journal/gateway-path.md. Use it only on its channel's loop.
 */
public abstract class SingleStreamConnection<InboundT> extends ByteToMessageDecoder {
  /** The TLS server name with which a client announces that it makes one SubmitTransfers call. */
  public static final String SERVER_NAME = TlsIdentity.SUBMIT_SERVER_NAME;

  protected static final String CONTENT_TYPE = "application/grpc";
  protected static final String STATUS_HEADER = "grpc-status";
  protected static final String MESSAGE_HEADER = "grpc-message";

  private static final long KEEPALIVE_SECONDS = 2L * Limits.MINIMUM_PING_INTERVAL_SECONDS;

  /** Acknowledgements that may be queued for a peer that does not read. */
  private static final int MAXIMUM_UNREAD_ACKNOWLEDGEMENTS = 64;

  /** Pings that come early, with nothing sent in between. gRPC's own server allows as many. */
  private static final int MAXIMUM_EARLY_PING_COUNT = 2;

  /** A caller opens further streams only until it has read the settings. */
  private static final int MAXIMUM_REFUSED_STREAM_COUNT = 1_024;

  private final DefaultHttp2FrameReader frameReader = new DefaultHttp2FrameReader();
  private final DefaultHttp2FrameWriter frameWriter = new DefaultHttp2FrameWriter();
  private final FrameListener frameListener = new FrameListener();
  private final MessageWriter writer = new MessageWriter();
  private final MessageReader<InboundT> reader;
  private @Nullable ChannelHandlerContext context;
  private @Nullable Future<?> keepaliveTimer;

  /** 0 until the first HEADERS frame is sent or received. */
  private int streamId;

  /** The highest id of a stream that the peer has opened beyond the first, or 0. */
  private int lastRefusedStreamId;

  private int refusedStreamCount;

  private long nextPingNanos = System.nanoTime();
  private int earlyPingCount;
  private int bufferBytes;
  private int silentIntervalCount;
  private int unreadAcknowledgementCount;
  private boolean isEndPending;
  private boolean isInputEnded;
  private boolean isClosed;

  protected SingleStreamConnection(
      BoundedParser<InboundT> parser, int windowBytes, int messageBytes) {
    reader = new MessageReader<>(parser, windowBytes, messageBytes, message -> onMessage(message));
  }

  protected abstract void onHeaders(Http2Headers headers, boolean endsStream);

  protected abstract void onMessage(InboundT message);

  /** The peer has ended its side of the stream, and every message has been delivered. */
  protected abstract void onEndOfStream();

  /** {@link #isReady} or {@link #hasUnsent} may have changed. */
  protected abstract void onWritable();

  /** The peer's messages are invalid. No more are delivered. */
  protected abstract void onStreamFailure(Status status);

  /** The messages that are not delivered yet now occupy {@code byteCount} bytes. */
  protected void onBufferResized(int byteCount) {}

  /** The last callback. */
  protected abstract void onClosed(Status status);

  public final void sendMessage(MessageLite message) {
    if (!isClosed) {
      writer.queueMessage(message);
      flushMessages();
    }
  }

  public final void requestMessages(int count) {
    try {
      reader.requestMessages(count);
      finishRead();
    } catch (StatusRuntimeException exception) {
      failStream(exception);
    }
  }

  /** Returns whether everything sent so far is in the socket, or nearly so. */
  public final boolean isReady() {
    return !hasUnsent() && getContext().channel().isWritable();
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext context) {
    onWritable();
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    closeConnection(Status.UNAVAILABLE.withDescription("the connection is closed"));
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeConnection(Status.UNAVAILABLE.withDescription("the connection failed").withCause(cause));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    silentIntervalCount = 0;
    try {
      if (isClosed) {
        input.skipBytes(input.readableBytes());
      } else {
        frameReader.readFrame(context, input, frameListener);
      }
    } catch (Http2Exception exception) {
      closeConnection(Status.INTERNAL.withDescription("HTTP/2 error").withCause(exception));
    }
  }

  @Override
  protected final void handlerRemoved0(ChannelHandlerContext context) {
    frameReader.close();
    frameWriter.close();
  }

  /** Sends the settings. Call it once, when {@code channelContext} can be written to. */
  protected final void startConnection(
      ChannelHandlerContext channelContext, Http2Settings settings) {
    context = channelContext;
    keepaliveTimer =
        channelContext
            .executor()
            .scheduleWithFixedDelay(
                this::checkKeepalive, KEEPALIVE_SECONDS, KEEPALIVE_SECONDS, TimeUnit.SECONDS);
    frameWriter.writeSettings(
        channelContext,
        settings.initialWindowSize(reader.getWindowBytes()),
        channelContext.newPromise());
    writeWindowUpdate(0, reader.getWindowBytes() - Http2CodecUtil.DEFAULT_WINDOW_SIZE);
    channelContext.flush();
  }

  /** Opens stream 1 if there is none yet. The headers overtake messages that are unsent. */
  protected final void sendHeaders(Http2Headers headers, boolean endsStream) {
    streamId = Math.max(streamId, 1);
    frameWriter.writeHeaders(
        getContext(), streamId, headers, 0, endsStream, getContext().newPromise());
    flushMessages();
  }

  /** Makes the peer use a new connection for its next call. The open stream continues. */
  protected final void sendGoAway() {
    frameWriter.writeGoAway(
        getContext(),
        streamId,
        Http2Error.NO_ERROR.code(),
        Unpooled.EMPTY_BUFFER,
        getContext().newPromise());
    getContext().flush();
  }

  protected final boolean hasUnsent() {
    return writer.hasUnsent();
  }

  protected final void closeConnection(Status status) {
    if (!isClosed) {
      isClosed = true;
      isInputEnded = true;
      // A timer can refer to this connection for seconds.
      reader.discardData();
      if (context != null) {
        Objects.requireNonNull(keepaliveTimer).cancel(false);
        context.close();
      }
      onClosed(status);
    }
  }

  protected final void closeAfter(long delaySeconds, Status status) {
    getContext().executor().schedule(() -> closeConnection(status), delaySeconds, TimeUnit.SECONDS);
  }

  private ChannelHandlerContext getContext() {
    return Objects.requireNonNull(context, "the connection has not started");
  }

  private void flushMessages() {
    if (streamId != 0) {
      earlyPingCount = 0;
      writer.writeFrames(getContext(), streamId);
      getContext().flush();
    }
  }

  private void finishRead() {
    if (!isClosed && reader.getBufferBytes() != bufferBytes) {
      bufferBytes = reader.getBufferBytes();
      onBufferResized(bufferBytes);
    }
    if (isEndPending && reader.isAwaitingData()) {
      isEndPending = false;
      if (reader.hasBufferedData()) {
        onStreamFailure(Status.INTERNAL.withDescription("the stream ends inside a message"));
      } else {
        onEndOfStream();
      }
    }
    int increment = isInputEnded ? 0 : reader.takeWindowIncrement();
    if (increment > 0) {
      writeWindowUpdate(0, increment);
      writeWindowUpdate(streamId, increment);
      getContext().flush();
    }
  }

  private void failStream(StatusRuntimeException exception) {
    isInputEnded = true;
    isEndPending = false;
    onStreamFailure(exception.getStatus());
  }

  private void writeWindowUpdate(int id, int increment) {
    frameWriter.writeWindowUpdate(getContext(), id, increment, getContext().newPromise());
  }

  private void checkKeepalive() {
    if (streamId == 0 || ++silentIntervalCount > 2) {
      closeConnection(Status.UNAVAILABLE.withDescription("keepalive timeout"));
    } else if (silentIntervalCount == 2) {
      frameWriter.writePing(getContext(), false, 0, getContext().newPromise());
      getContext().flush();
    }
  }

  private final class FrameListener extends Http2FrameAdapter {
    @Override
    public int onDataRead(
        ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean endsStream)
        throws Http2Exception {
      if (isRefusedStream(id)) {
        discardData(context, data.readableBytes() + padding);
        return 0;
      }
      requireStream(id);
      if (!isInputEnded) {
        try {
          reader.addData(data, padding);
          finishFrame(endsStream);
        } catch (StatusRuntimeException exception) {
          failStream(exception);
        }
      }
      return 0;
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int id,
        Http2Headers headers,
        int padding,
        boolean endsStream)
        throws Http2Exception {
      streamId = streamId == 0 ? id : streamId;
      // Only a client opens streams, and their ids are odd.
      if (id > Math.max(streamId, lastRefusedStreamId) && id % 2 == 1) {
        refuseStream(context, id);
      }
      if (isRefusedStream(id)) {
        return;
      }
      requireStream(id);
      if (!isInputEnded) {
        onHeaders(headers, endsStream);
        finishFrame(endsStream);
      }
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int id,
        Http2Headers headers,
        int dependency,
        short weight,
        boolean isExclusive,
        int padding,
        boolean endsStream)
        throws Http2Exception {
      onHeadersRead(context, id, headers, padding, endsStream);
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext context, int id, long errorCode) {
      if (!isRefusedStream(id)) {
        closeConnection(Status.CANCELLED.withDescription("stream reset, errorCode=" + errorCode));
      }
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
        throws Http2Exception {
      countAcknowledgement(context);
      Integer windowSize = settings.initialWindowSize();
      if (windowSize != null) {
        writer.setInitialStreamWindow(windowSize);
      }
      Long tableSize = settings.headerTableSize();
      if (tableSize != null) {
        frameWriter.headersConfiguration().maxHeaderTableSize(tableSize);
      }
      frameWriter.writeSettingsAck(context, context.newPromise());
      context.flush();
      resumeWriting();
    }

    @Override
    public void onPingRead(ChannelHandlerContext context, long data) throws Http2Exception {
      countAcknowledgement(context);
      long nowNanos = System.nanoTime();
      if (nowNanos - nextPingNanos < 0 && ++earlyPingCount > MAXIMUM_EARLY_PING_COUNT) {
        throw Http2Exception.connectionError(Http2Error.ENHANCE_YOUR_CALM, "too many pings");
      }
      nextPingNanos = nowNanos + TimeUnit.SECONDS.toNanos(Limits.MINIMUM_PING_INTERVAL_SECONDS);
      frameWriter.writePing(context, true, data, context.newPromise());
      context.flush();
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext context, int id, int increment) {
      if (!isRefusedStream(id)) {
        writer.incrementWindow(id, increment);
        resumeWriting();
      }
    }

    private void resumeWriting() {
      if (hasUnsent() && !isClosed) {
        flushMessages();
        onWritable();
      }
    }

    private void finishFrame(boolean endsStream) {
      isEndPending = endsStream && !isInputEnded;
      isInputEnded |= endsStream;
      finishRead();
    }

    private boolean isRefusedStream(int id) {
      return id > streamId && id <= lastRefusedStreamId;
    }

    /** By RFC 9113, section 5.1.2, a stream beyond the limit is no error of the connection. */
    private void refuseStream(ChannelHandlerContext context, int id) throws Http2Exception {
      if (++refusedStreamCount > MAXIMUM_REFUSED_STREAM_COUNT) {
        throw Http2Exception.connectionError(
            Http2Error.ENHANCE_YOUR_CALM,
            "more than %d refused streams",
            MAXIMUM_REFUSED_STREAM_COUNT);
      }
      lastRefusedStreamId = id;
      frameWriter.writeRstStream(
          context, id, Http2Error.REFUSED_STREAM.code(), context.newPromise());
      context.flush();
    }

    /** The data of a refused stream has used the connection's window, which the call needs. */
    private void discardData(ChannelHandlerContext context, int byteCount) throws Http2Exception {
      if (byteCount > 0) {
        countAcknowledgement(context);
        writeWindowUpdate(Http2CodecUtil.CONNECTION_STREAM_ID, byteCount);
        context.flush();
      }
    }

    private void requireStream(int id) throws Http2Exception {
      if (id != streamId) {
        throw Http2Exception.connectionError(
            Http2Error.PROTOCOL_ERROR, "a frame is for stream %d, expected %d", id, streamId);
      }
    }

    private void countAcknowledgement(ChannelHandlerContext context) throws Http2Exception {
      unreadAcknowledgementCount =
          context.channel().isWritable() ? 0 : unreadAcknowledgementCount + 1;
      if (unreadAcknowledgementCount > MAXIMUM_UNREAD_ACKNOWLEDGEMENTS) {
        throw Http2Exception.connectionError(
            Http2Error.ENHANCE_YOUR_CALM, "the peer does not read its acknowledgements");
      }
    }
  }
}
