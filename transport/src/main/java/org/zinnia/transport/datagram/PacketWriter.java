package org.zinnia.transport.datagram;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.zinnia.transport.api.Lane;
import org.zinnia.transport.stream.FrameSink;
import org.zinnia.transport.stream.Frames;
import org.zinnia.transport.stream.Redundancy;

/** Packs frames into packets, and sends them on the path that is in use. */
final class PacketWriter implements FrameSink {
  private final DatagramPath path;
  private final PacketCipher cipher;
  private final LinkOutput output;
  private final ByteBuffer packet;
  private final byte[] datagram = new byte[LinkProtocol.MAXIMUM_DATAGRAM_LENGTH];
  private long nowMicros;
  private Lane lane = Lane.CONTROL;
  private boolean isLossy;
  private int dataByteCount;
  private int bulkByteCount;
  private boolean canJoin = true;
  private boolean isEliciting;
  private long sentCount;
  private long sentByteCount;

  PacketWriter(DatagramPath path, PacketCipher cipher, LinkOutput output, int packetLength) {
    packet = ByteBuffer.allocate(packetLength);
    this.path = path;
    this.cipher = cipher;
    this.output = output;
  }

  void setTime(long micros) {
    nowMicros = micros;
  }

  /** Returns the sink for the data frames of {@code frameLane}, protected for {@code lossRate}. */
  FrameSink selectLane(Lane frameLane, double lossRate) {
    isLossy = Redundancy.isHigh(lossRate);
    lane = frameLane;
    return this;
  }

  @Override
  public ByteBuffer reserveFrame(int length) {
    ensureCapacity(length);
    dataByteCount += length;
    bulkByteCount += lane == Lane.BULK ? length : 0;
    canJoin &= lane == Lane.BULK || lane == Lane.REQUIRED || !isLossy;
    isEliciting = true;
    return packet;
  }

  /** Adds a frame that the congestion window does not count. */
  void writeSignal(ByteBuffer frame, boolean isPing) {
    ensureCapacity(frame.remaining());
    packet.put(frame);
    isEliciting |= isPing;
  }

  boolean hasOpenPacket() {
    return packet.position() > 0;
  }

  boolean hasData() {
    return dataByteCount > 0;
  }

  int getFreeLength() {
    return packet.remaining();
  }

  @Override
  public void finishPacket() {
    if (packet.position() == 0) {
      return;
    }
    if (path.isUsable()) {
      sendDatagram();
    } else {
      output.sendStreamPacket(packet.array(), packet.position());
      clearPacket();
    }
  }

  /**
   * Sends the open packet over UDP at full size, so that an acknowledgement proves the MTU. Between
   * trials nothing is measured, so the packet is not padded.
   */
  void finishProbe() {
    if (packet.position() > 0) {
      if (!path.isAwaitingTrial(nowMicros)) {
        Arrays.fill(packet.array(), packet.position(), packet.capacity(), Frames.PADDING);
        packet.position(packet.capacity());
      }
      sendDatagram();
    }
  }

  long getSentCount() {
    return sentCount;
  }

  long getSentByteCount() {
    return sentByteCount;
  }

  private void ensureCapacity(int length) {
    if (packet.remaining() < length) {
      finishPacket();
    }
  }

  private void sendDatagram() {
    long number = path.recordPacket(dataByteCount, bulkByteCount, isEliciting, nowMicros);
    int length = cipher.encryptPacket(number, packet.array(), packet.position(), datagram);
    sentCount++;
    sentByteCount += length;
    output.sendDatagram(datagram, length, canJoin && dataByteCount > 0);
    clearPacket();
  }

  private void clearPacket() {
    packet.clear();
    dataByteCount = 0;
    bulkByteCount = 0;
    canJoin = true;
    isEliciting = false;
  }
}
