package org.zinnia.client.grpc;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits the data of one stream into gRPC messages and delivers as many as were requested. It holds
 * at most one window and one message. Invalid data throws {@link StatusRuntimeException}.
 */
final class MessageReader<T> {
  /** The compression flag and the message length. */
  static final int PREFIX_LENGTH = 5;

  private final BoundedParser<T> parser;
  private final int windowBytes;
  private final int maximumMessageBytes;
  private final Consumer<T> onMessage;
  private @Nullable ByteBuf buffered;
  private int unacknowledgedBytes;
  private int requestedCount;
  private boolean isDelivering;

  MessageReader(
      BoundedParser<T> parser, int windowBytes, int maximumMessageBytes, Consumer<T> onMessage) {
    this.parser = parser;
    this.windowBytes = windowBytes;
    this.maximumMessageBytes = maximumMessageBytes;
    this.onMessage = onMessage;
  }

  int getWindowBytes() {
    return windowBytes;
  }

  void addData(ByteBuf data, int padding) {
    unacknowledgedBytes += data.readableBytes() + padding;
    if (unacknowledgedBytes > windowBytes) {
      throw createFailure(
          Status.INTERNAL, unacknowledgedBytes + " bytes exceed windowBytes=" + windowBytes);
    }
    if (buffered != null) {
      buffered.writeBytes(data);
      deliverBuffered();
    } else {
      deliverMessages(data);
      buffered = data.isReadable() ? Unpooled.buffer().writeBytes(data) : null;
    }
  }

  void requestMessages(int count) {
    requestedCount += count;
    if (!isDelivering) {
      deliverBuffered();
    }
  }

  /** Returns whether a message is requested and no complete one is buffered. */
  boolean isAwaitingData() {
    return requestedCount > 0 && !isDelivering;
  }

  int getBufferBytes() {
    return buffered == null ? 0 : buffered.capacity();
  }

  /** No message is delivered afterwards. */
  void discardData() {
    requestedCount = 0;
    buffered = null;
  }

  boolean hasBufferedData() {
    return buffered != null;
  }

  /** Returns the bytes to add to the peer's window now, or 0. */
  int takeWindowIncrement() {
    int increment =
        isAwaitingData() && unacknowledgedBytes >= windowBytes / 2 ? unacknowledgedBytes : 0;
    unacknowledgedBytes -= increment;
    return increment;
  }

  private void deliverBuffered() {
    ByteBuf data = buffered;
    if (data != null) {
      deliverMessages(data);
      buffered = data.isReadable() ? data.discardSomeReadBytes() : null;
    }
  }

  private void deliverMessages(ByteBuf data) {
    isDelivering = true;
    try {
      while (requestedCount > 0 && data.readableBytes() >= PREFIX_LENGTH) {
        int start = data.readerIndex();
        long length = data.getUnsignedInt(start + 1);
        if (data.getByte(start) != 0) {
          throw createFailure(Status.INTERNAL, "a message is compressed without an encoding");
        }
        if (length > maximumMessageBytes) {
          throw createFailure(
              Status.RESOURCE_EXHAUSTED,
              "a message has " + length + " bytes, expected at most " + maximumMessageBytes);
        }
        if (data.readableBytes() - PREFIX_LENGTH < length) {
          return;
        }
        data.skipBytes(PREFIX_LENGTH + (int) length);
        requestedCount--;
        // Protobuf would allocate 4 KB to read a direct buffer.
        onMessage.accept(
            parser.parseMessage(ByteBufUtil.getBytes(data, start + PREFIX_LENGTH, (int) length)));
      }
    } catch (IOException exception) {
      throw createFailure(Status.INTERNAL, "a message is malformed: " + exception.getMessage());
    } finally {
      isDelivering = false;
    }
  }

  private static StatusRuntimeException createFailure(Status status, String description) {
    return status.withDescription(description).asRuntimeException();
  }
}
