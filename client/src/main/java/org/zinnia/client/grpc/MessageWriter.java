package org.zinnia.client.grpc;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Writes the gRPC messages of one stream as DATA frames, within the peer's flow-control windows.
 * The owner limits what it queues.
 */
final class MessageWriter {
  private final Queue<ByteBuffer> unsent = new ArrayDeque<>(1);
  private long connectionWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
  private long initialStreamWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;

  /** The stream's increments minus the bytes sent. */
  private long streamWindowChange;

  void queueMessage(MessageLite message) {
    int size = message.getSerializedSize();
    byte[] bytes = new byte[MessageReader.PREFIX_LENGTH + size];
    try {
      message.writeTo(CodedOutputStream.newInstance(bytes, MessageReader.PREFIX_LENGTH, size));
    } catch (IOException exception) {
      throw new IllegalStateException("the message exceeds its size=" + size, exception);
    }
    unsent.add(ByteBuffer.wrap(bytes).putInt(1, size));
  }

  boolean hasUnsent() {
    return !unsent.isEmpty();
  }

  void setInitialStreamWindow(int size) {
    initialStreamWindow = size;
  }

  void incrementWindow(int streamId, int increment) {
    if (streamId == Http2CodecUtil.CONNECTION_STREAM_ID) {
      connectionWindow += increment;
    } else {
      streamWindowChange += increment;
    }
  }

  /** Does not flush. */
  void writeFrames(ChannelHandlerContext context, int streamId) {
    for (ByteBuffer message = unsent.peek(); message != null; message = unsent.peek()) {
      long window = Math.min(connectionWindow, initialStreamWindow + streamWindowChange);
      int length =
          Math.min(
              Math.clamp(window, 0, Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE), message.remaining());
      if (length == 0) {
        return;
      }
      ByteBuf frame = context.alloc().directBuffer(Http2CodecUtil.FRAME_HEADER_LENGTH + length);
      frame.writeMedium(length).writeByte(Http2FrameTypes.DATA).writeByte(0).writeInt(streamId);
      frame.writeBytes(message.array(), message.position(), length);
      connectionWindow -= length;
      streamWindowChange -= length;
      if (!message.position(message.position() + length).hasRemaining()) {
        unsent.remove();
      }
      context.write(frame, context.voidPromise());
    }
  }
}
