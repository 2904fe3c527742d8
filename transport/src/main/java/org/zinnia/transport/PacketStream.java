package org.zinnia.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import org.jspecify.annotations.Nullable;
import org.zinnia.transport.stream.Frames;

/**
 * Packets over the TLS connection, each after a two-byte length. It takes only a few at a time, so
 * that a backlog waits in the lanes, where priorities apply. Confined to the channel's loop.
 */
final class PacketStream {
  private static final int MAXIMUM_UNSENT_BYTES = 15 << 10;

  private final Channel channel;
  private final Runnable onWritable;
  private @Nullable ByteBuf output;
  private int unsentBytes;

  PacketStream(Channel channel, Runnable onWritable) {
    this.channel = channel;
    this.onWritable = onWritable;
  }

  static ChannelHandler createDecoder() {
    return new LengthFieldBasedFrameDecoder(
        Short.BYTES + Frames.MAXIMUM_PACKET_LENGTH, 0, Short.BYTES, 0, Short.BYTES);
  }

  boolean isWritable() {
    return unsentBytes < MAXIMUM_UNSENT_BYTES;
  }

  void writePacket(byte[] packet, int length) {
    if (output == null) {
      output = channel.alloc().directBuffer(Short.BYTES + length);
    }
    output.writeShort(length).writeBytes(packet, 0, length);
    unsentBytes += Short.BYTES + length;
  }

  /** Returns whether there was anything to send. */
  boolean flushPackets() {
    ByteBuf packets = output;
    if (packets == null) {
      return false;
    }
    output = null;
    int length = packets.readableBytes();
    channel
        .writeAndFlush(packets)
        .addListener(
            result -> {
              boolean wasWritable = isWritable();
              unsentBytes -= length;
              if (!result.isSuccess()) {
                channel.close();
              } else if (!wasWritable && isWritable()) {
                onWritable.run();
              }
            });
    return true;
  }
}
