package org.zinnia.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.transport.api.Lane;
import org.zinnia.transport.stream.Frames;

/** A peer that holds the keys writes its own packets. It must not multiply this end's costs. */
class FaultyPeerTest implements LinkOutput {
  private static final byte[] PEER_SECRET = new byte[PacketCipher.SECRET_LENGTH];
  private static final int START = 0x8000;
  private static final int END = 0x4000;

  private final PacketCipher cipher = new PacketCipher(PEER_SECRET);
  private final LinkProtocol protocol =
      new LinkProtocol(
          createSecret(),
          PEER_SECRET,
          this,
          new TrialScheduler(),
          new UplinkPacer(),
          Frames.BASE_PACKET_LENGTH,
          0);
  private long nextNumber = cipher.getFirstPacketNumber();
  private long nowMicros;
  private long lastSentNumber;
  private long sentCount;
  private long sentByteCount;

  @BeforeEach
  void establishPath() {
    protocol.sendPackets(nowMicros);
    nowMicros += 1_000;
    acknowledgePacket(lastSentNumber, 0);
    assertThat(protocol.usesDatagrams()).isTrue();
  }

  @Test
  void boundsTheRetransmissionsThatFalseReportsOfLossCause() {
    int messageLength = 8 << 20;
    protocol.addMessage(Lane.BULK, new byte[messageLength]);

    // The peer reports every segment as missing, and now and then provokes a fallback.
    for (int cycle = 0; cycle < 20; cycle++) {
      for (int step = 0; step < 40; step++) {
        advanceTime(1_000);
        acknowledgePacket(lastSentNumber, 64);
      }
      for (int step = 0; step < 12; step++) {
        advanceTime(100_000);
      }
    }

    assertThat(protocol.createStatistics().fallbacks()).isPositive();
    long newByteCount = messageLength - protocol.getQueuedBytes(Lane.BULK);
    assertThat(sentByteCount).isBetween(2 * newByteCount, 5 * newByteCount);
  }

  @Test
  void forgetsPacketsThatThePeerAcknowledgesTooSlowly() {
    long acknowledgedNumber = lastSentNumber;
    while (protocol.usesDatagrams() && sentCount < 150_000) {
      for (int count = 0; count < 1_000; count++) {
        for (int ping = 0; ping < 24; ping++) {
          protocol.receiveStreamPacket(ByteBuffer.wrap(new byte[] {Frames.PING}), nowMicros);
        }
        advanceTime(100);
      }
      acknowledgePacket(++acknowledgedNumber, 0);
    }

    assertThat(protocol.usesDatagrams()).isFalse();
  }

  @Test
  void refusesARecordOfShortSegments() {
    int segmentCount = 10_000;
    for (int sequence = 0; sequence < segmentCount; sequence++) {
      int flags = (sequence == 0 ? START : 0) | (sequence == segmentCount - 1 ? END : 0);
      receiveSegment(sequence, flags, 1);
    }

    assertThat(protocol.hasMessage(Lane.BULK)).isFalse();
    assertThat(protocol.createStatistics().invalidPackets()).isEqualTo(segmentCount - 1);
  }

  /** These datagrams are authentic, so only the check of the number can have dropped them. */
  @Test
  void dropsADatagramWithAGuessedNumberBeforeDecryption() {
    byte[] datagram = new byte[LinkProtocol.MAXIMUM_DATAGRAM_LENGTH];
    for (long number : new long[] {nextNumber + (1L << 33), Long.MAX_VALUE, 1}) {
      int length = cipher.encryptPacket(number, new byte[] {Frames.PING}, 1, datagram);
      assertThat(protocol.receiveDatagram(datagram, length, nowMicros)).isFalse();
    }
  }

  private static byte[] createSecret() {
    byte[] secret = new byte[PacketCipher.SECRET_LENGTH];
    Arrays.fill(secret, (byte) 1);
    return secret;
  }

  private void advanceTime(long micros) {
    nowMicros += micros;
    protocol.sendPackets(nowMicros);
  }

  private void receiveSegment(int sequence, int flags, int dataLength) {
    ByteBuffer packet =
        ByteBuffer.allocate(8 + dataLength)
            .put(Frames.SEGMENT)
            .put((byte) Lane.BULK.ordinal())
            .putInt(sequence)
            .putShort((short) (flags | dataLength));
    protocol.receiveStreamPacket(packet.clear(), nowMicros);
  }

  /**
   * Claims that no packet was lost, and that {@code runCount} runs of bulk segments are missing.
   */
  private void acknowledgePacket(long number, int runCount) {
    ByteBuffer packet =
        ByteBuffer.allocate(Frames.MAXIMUM_PACKET_LENGTH)
            .put(Frames.ACKNOWLEDGEMENT)
            .putLong(number)
            .putInt((int) sentCount)
            .putInt(Integer.MAX_VALUE);
    for (Lane lane : Lane.values()) {
      packet.putInt(0).putShort((short) 1).putShort((short) (lane == Lane.BULK ? runCount : 0));
    }
    for (int run = 0; run < runCount; run++) {
      packet.put((byte) 255).put((byte) 0);
    }
    byte[] datagram = new byte[LinkProtocol.MAXIMUM_DATAGRAM_LENGTH];
    int length = cipher.encryptPacket(nextNumber++, packet.array(), packet.position(), datagram);
    assertThat(protocol.receiveDatagram(datagram, length, nowMicros)).isTrue();
  }

  @Override
  public boolean isDatagramWritable() {
    return true;
  }

  @Override
  public void sendDatagram(byte[] datagram, int length, boolean canJoin) {
    lastSentNumber = ByteBuffer.wrap(datagram).getLong();
    sentCount++;
    sentByteCount += length;
  }

  /** TCP has the kernel's congestion control, so the peer does not read it. */
  @Override
  public boolean isStreamWritable() {
    return false;
  }

  @Override
  public void sendStreamPacket(byte[] packet, int length) {}
}
