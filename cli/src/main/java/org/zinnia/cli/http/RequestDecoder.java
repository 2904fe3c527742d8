package org.zinnia.cli.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;

/**
 * Decodes one request at a time. Pipelined requests wait as the bytes of one socket read, so their
 * number costs no memory. Event loop only.
 */
final class RequestDecoder extends HttpRequestDecoder {
  /** The request line can have a feed's cursor. */
  private static final int MAXIMUM_LINE_LENGTH = 32 << 10;

  private static final int MAXIMUM_HEADER_LENGTH = 16 << 10;

  private boolean isPaused;

  RequestDecoder() {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAXIMUM_LINE_LENGTH)
            .setMaxHeaderSize(MAXIMUM_HEADER_LENGTH));
  }

  /** The socket is read until further bytes arrive, so that a disconnect is noticed. */
  void pauseDecoding() {
    isPaused = true;
  }

  /** Must not be called while a message is being decoded. */
  void resumeDecoding(Channel channel) {
    isPaused = false;
    if (actualReadableBytes() > 0) {
      try {
        channelRead(channel.pipeline().context(this), Unpooled.EMPTY_BUFFER);
      } catch (Exception failure) {
        channel.pipeline().fireExceptionCaught(failure);
      }
    }
    channel.config().setAutoRead(!isPaused || actualReadableBytes() == 0);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    if (isPaused) {
      context.channel().config().setAutoRead(false);
    } else {
      super.decode(context, input, output);
    }
  }

  /** The superclass requests another read if the last one gave no message. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (isPaused) {
      context.fireChannelReadComplete();
    } else {
      super.channelReadComplete(context);
    }
  }
}
