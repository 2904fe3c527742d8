package org.zinnia.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.nio.ByteBuffer;

/**
 * The slots that one call of recvmmsg fills. All sockets of a thread use the same memory, so a
 * handler must not keep a datagram.
 */
final class DatagramSlots extends DefaultMaxMessagesRecvByteBufAllocator {
  /** Holds the datagrams that the kernel has joined. The excess spreads slots over cache sets. */
  static final int SLOT_LENGTH = (64 << 10) + 1_536;

  private static final int SLOT_COUNT = 24;
  private static final int MAXIMUM_DATAGRAMS_PER_POLL = 192;
  private static final ThreadLocal<ByteBuf> BUFFERS =
      ThreadLocal.withInitial(
          () -> Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(SLOT_COUNT * SLOT_LENGTH)));

  DatagramSlots() {
    super(MAXIMUM_DATAGRAMS_PER_POLL);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        return BUFFERS.get().clear().retain();
      }

      @Override
      public int guess() {
        return SLOT_COUNT * SLOT_LENGTH;
      }

      // A call that has left slots free has emptied the socket.
      @Override
      public boolean continueReading(UncheckedBooleanSupplier supplier) {
        return lastBytesRead() >= attemptedBytesRead() && super.continueReading(supplier);
      }
    };
  }
}
