package org.zinnia.cli.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One connection, which has at most one request in progress. It checks the header before it keeps
 * any of the body, and no thread waits for the caller. Event loop only, unless a method says
 * otherwise.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private enum State {
    /** Waits for a complete header. This is above the usual idle timeout of load balancers. */
    IDLE(Duration.ofSeconds(75)),
    RECEIVING(Duration.ofSeconds(60)),
    /** The handler has its own timeout. */
    HANDLING(Duration.ofDays(1)),
    WRITING(Duration.ofSeconds(60)),
    /** Discards the rest of a refused request, because unread input would reset the connection. */
    DISCARDING(Duration.ofSeconds(5));

    final long timeoutNanos;

    State(Duration timeout) {
      timeoutNanos = timeout.toNanos();
    }
  }

  private final Channel channel;
  private final Router router;
  private final HttpMetrics metrics;
  private final MemoryBudget.Reservation memory;

  private final RequestDecoder decoder = new RequestDecoder();

  private volatile State state = State.IDLE;
  private volatile long stateStartNanos = System.nanoTime();
  private volatile boolean isStopping;
  private Router.@Nullable Match match;
  private String mediaType = "";
  private boolean isKeepAlive;
  private boolean isHeadRequest;
  private @Nullable CompletableFuture<Void> disconnection;
  private long requestStartNanos;
  private ByteArrayOutputStream body = new ByteArrayOutputStream(0);

  HttpConnection(Channel channel, Router router, HttpMetrics metrics, MemoryBudget budget) {
    this.channel = channel;
    this.router = router;
    this.metrics = metrics;
    memory = budget.createReservation();
  }

  void addHandlers() {
    channel.pipeline().addLast(decoder, new HttpResponseEncoder(), this);
  }

  /** Returns whether only the caller's sending or reading keeps it open. Any thread. */
  boolean isWaitingForCaller() {
    return state != State.HANDLING;
  }

  /** Returns whether a request is being received, handled or answered. Any thread. */
  boolean hasRequest() {
    State current = state;
    return current != State.IDLE && current != State.DISCARDING;
  }

  /** Returns the value of System.nanoTime at its last change of state. Any thread. */
  long getStateStartNanos() {
    return stateStartNanos;
  }

  /** Any thread. */
  void closeIfTimedOut() {
    if (isTimedOut()) {
      channel.eventLoop().execute(() -> closeIf(isTimedOut()));
    }
  }

  /** Closes the connection after the request in progress. Any thread. */
  void stopConnection() {
    isStopping = true;
    channel.eventLoop().execute(() -> closeIf(state == State.IDLE));
  }

  /** Any thread. */
  void closeConnection() {
    channel.close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (state == State.IDLE || state == State.RECEIVING) {
        processMessage((HttpObject) message);
      }
    } catch (RuntimeException failure) {
      refuseRequest(failure);
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (disconnection != null) {
      disconnection.complete(null);
    } else {
      enterState(State.DISCARDING);
      memory.setBytes(0);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeConnection();
  }

  private void processMessage(HttpObject message) {
    if (message instanceof HttpRequest header) {
      isHeadRequest = header.method().equals(HttpMethod.HEAD);
      match = null;
      requestStartNanos = System.nanoTime();
    }
    if (message.decoderResult().isFailure()) {
      throw new ProblemException(
          400, "invalid HTTP: " + message.decoderResult().cause().getMessage());
    }
    if (message instanceof HttpRequest header) {
      acceptHeader(header);
    }
    if (message instanceof HttpContent part) {
      long length = (long) body.size() + part.content().readableBytes();
      checkBodyLength(length);
      if (length > Route.SMALL_BODY_LENGTH) {
        // The buffer doubles when it grows.
        memory.requireBytes(2 * length);
      }
      body.writeBytes(ByteBufUtil.getBytes(part.content()));
    }
    if (message instanceof LastHttpContent) {
      dispatchRequest();
    }
  }

  private void acceptHeader(HttpRequest header) {
    enterState(State.RECEIVING);
    match = router.matchRequest(header);
    checkBodyLength(HttpUtil.getContentLength(header, 0L));
    isKeepAlive = HttpUtil.isKeepAlive(header);
    mediaType = Objects.toString(HttpUtil.getMimeType(header), "").strip().toLowerCase(Locale.ROOT);
    if (HttpUtil.is100ContinueExpected(header)) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void checkBodyLength(long length) {
    int maximumLength = Objects.requireNonNull(match).route().maximumBodyLength();
    if (length > maximumLength) {
      throw new ProblemException(413, "the body exceeds the limit of " + maximumLength + " bytes");
    }
  }

  private void dispatchRequest() {
    Router.Match accepted = Objects.requireNonNull(match);
    disconnection = new CompletableFuture<>();
    Request request =
        new Request(
            accepted.pathParameter(),
            accepted.query(),
            mediaType,
            body.toByteArray(),
            memory,
            channel.eventLoop(),
            disconnection,
            () -> isStopping || !channel.isActive());
    body = new ByteArrayOutputStream(0);
    enterState(State.HANDLING);
    decoder.pauseDecoding();
    CompletableFuture<Response> result;
    try {
      result = accepted.route().handler().handleRequest(request);
    } catch (RuntimeException failure) {
      result = CompletableFuture.failedFuture(failure);
    }
    // Always a new task, so that pipelined requests cause no recursion.
    result
        .exceptionally(failure -> ProblemException.classifyFailure(failure).createResponse())
        .thenAcceptAsync(this::finishRequest, channel.eventLoop());
  }

  private void finishRequest(Response response) {
    disconnection = null;
    boolean staysOpen = isKeepAlive && !isStopping;
    memory.setBytes(response.body().length > Route.SMALL_BODY_LENGTH ? response.body().length : 0);
    enterState(State.WRITING);
    channel
        .writeAndFlush(encodeResponse(response, staysOpen))
        .addListener(
            write -> {
              memory.setBytes(0);
              if (write.isSuccess() && staysOpen && !isStopping) {
                enterState(State.IDLE);
                decoder.resumeDecoding(channel);
              } else {
                closeConnection();
              }
            });
  }

  private void refuseRequest(RuntimeException failure) {
    body = new ByteArrayOutputStream(0);
    memory.setBytes(0);
    enterState(State.DISCARDING);
    channel
        .writeAndFlush(
            encodeResponse(ProblemException.classifyFailure(failure).createResponse(), false))
        .addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
  }

  private FullHttpResponse encodeResponse(Response response, boolean staysOpen) {
    metrics.recordResponse(
        match == null ? null : match.route(),
        response.statusCode(),
        System.nanoTime() - requestStartNanos);
    FullHttpResponse encoded =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.statusCode()),
            isHeadRequest ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(response.body()));
    encoded
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length)
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set(
            HttpHeaderNames.CONNECTION,
            staysOpen ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
    response.headers().forEach(encoded.headers()::set);
    return encoded;
  }

  private void enterState(State next) {
    stateStartNanos = System.nanoTime();
    state = next;
  }

  private boolean isTimedOut() {
    return System.nanoTime() - stateStartNanos > state.timeoutNanos;
  }

  private void closeIf(boolean condition) {
    if (condition) {
      closeConnection();
    }
  }
}
