package org.zinnia.node.operator;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * One connection, which carries one request. Its handler uses blocking calls on another thread, and
 * the socket is read only as far as that handler asks.
 */
final class OperatorConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final long REQUEST_TIMEOUT_SECONDS = 60;
  private static final long CONNECTION_TIMEOUT_SECONDS = 660;

  /** Below the time for which another request waits for the download's permit. */
  private static final long WRITE_TIMEOUT_SECONDS = 20;

  /** Ends {@link #chunks}, at the end of the body or of the connection. */
  private static final byte[] END = {};

  private final Channel channel;
  private final BiConsumer<HttpRequest, OperatorConnection> onRequest;
  private final BlockingQueue<byte[]> chunks = new LinkedBlockingQueue<>();
  private List<Future<?>> timeouts = List.of();
  private volatile boolean isRequestComplete;
  private boolean isResponseQueued;
  private boolean isResponseSent;

  /** {@code onRequest} runs on the event loop, once the header has arrived. */
  OperatorConnection(Channel channel, BiConsumer<HttpRequest, OperatorConnection> onRequest) {
    this.channel = channel;
    this.onRequest = onRequest;
  }

  /** Returns whether only the caller's sending or reading keeps it open. Event loop only. */
  boolean isWaitingForCaller() {
    return !isRequestComplete || isResponseQueued;
  }

  void closeConnection() {
    var _ = channel.close();
  }

  /** The stream throws if the connection closes before the end of the body. */
  InputStream openBody() {
    return new InputStream() {
      private InputStream chunk = InputStream.nullInputStream();
      private boolean isEnded;

      @Override
      public int read() throws IOException {
        return fillChunk().read();
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        return length == 0 ? 0 : fillChunk().read(bytes, offset, length);
      }

      private InputStream fillChunk() throws IOException {
        if (!isEnded && chunk.available() == 0) {
          byte[] bytes = takeChunk();
          isEnded = bytes.length == 0;
          chunk = new ByteArrayInputStream(bytes);
        }
        if (isEnded && !isRequestComplete) {
          throw new IOException("the connection closed before the end of the request body");
        }
        return chunk;
      }
    };
  }

  /** Blocks until the socket has taken a part of the response. */
  void writePart(HttpObject part) throws IOException {
    ChannelFuture write = channel.writeAndFlush(part);
    if (!write.awaitUninterruptibly(WRITE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        || !write.isSuccess()) {
      throw new IOException("cannot send the response", write.cause());
    }
  }

  void writeChunk(byte[] bytes, int offset, int length) throws IOException {
    writePart(new DefaultHttpContent(Unpooled.copiedBuffer(bytes, offset, length)));
  }

  /** Discards the rest of the request first, because unread input would reset the connection. */
  void finishResponse(LastHttpContent lastPart) {
    channel
        .eventLoop()
        .execute(
            () -> {
              isResponseQueued = true;
              channel.config().setAutoRead(!isRequestComplete);
              var _ =
                  channel
                      .writeAndFlush(lastPart)
                      .addListener(
                          _ -> {
                            isResponseSent = true;
                            closeIfFinished();
                          });
            });
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Runnable closeIfIncomplete =
        () -> {
          if (!isRequestComplete) {
            closeConnection();
          }
        };
    timeouts =
        List.of(
            context
                .executor()
                .schedule(closeIfIncomplete, REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS),
            context
                .executor()
                .schedule(this::closeConnection, CONNECTION_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    context.read();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (isRequestComplete) {
      return;
    }
    if (message instanceof HttpRequest request) {
      onRequest.accept(request, this);
    } else if (message.decoderResult().isFailure()) {
      closeConnection();
      return;
    }
    if (message instanceof HttpContent part && part.content().isReadable() && !isResponseQueued) {
      chunks.add(ByteBufUtil.getBytes(part.content()));
    }
    if (message instanceof LastHttpContent) {
      isRequestComplete = true;
      // The codec would keep state for each pipelined request until the caller reads the response.
      channel.config().setAutoRead(false);
      chunks.add(END);
      closeIfFinished();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent && !isRequestComplete) {
      closeConnection();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    timeouts.forEach(timeout -> timeout.cancel(false));
    chunks.add(END);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeConnection();
  }

  private byte[] takeChunk() throws InterruptedIOException {
    if (chunks.isEmpty()) {
      channel.read();
    }
    try {
      return chunks.take();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading the request body");
    }
  }

  private void closeIfFinished() {
    if (isRequestComplete && isResponseSent) {
      closeConnection();
    }
  }
}
