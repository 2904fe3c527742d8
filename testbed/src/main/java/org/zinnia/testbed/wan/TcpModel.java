package org.zinnia.testbed.wan;

/**
 * A TCP sender on a {@link PacketPath}, with Reno's window. CUBIC, the default of Linux, behaves
 * alike at these loss rates. A lost packet halves the window and arrives one round trip later.
 */
public final class TcpModel {
  private static final double INITIAL_WINDOW = 10;
  private static final double MINIMUM_WINDOW = 2;

  /** The packets in the largest default send buffer of Linux. */
  private static final double MAXIMUM_WINDOW = 2_900;

  private static final long MINIMUM_RETRANSMISSION_MICROS = 10_000;

  private final PacketPath path;
  private double windowPackets = INITIAL_WINDOW;
  private boolean isInSlowStart = true;
  private long reductionEndMicros = Long.MIN_VALUE;
  private long nextSendMicros = Long.MIN_VALUE;

  public TcpModel(PacketPath path) {
    this.path = path;
  }

  /** Returns when the window allows the next packet. Unused time earns at most one window. */
  public long getNextSendMicros() {
    return nextSendMicros;
  }

  /** Sends a packet of at most {@link WanModel#PACKET_BYTES}, and returns when it arrives. */
  public long sendPacket(int byteCount, long nowMicros) {
    long roundTripMicros = path.getRoundTripMicros();
    double packetCount = (double) byteCount / WanModel.PACKET_BYTES;
    nextSendMicros =
        Math.max(nextSendMicros, nowMicros - roundTripMicros)
            + Math.round(packetCount * roundTripMicros / windowPackets);
    long retransmissionMicros = Math.max(roundTripMicros, MINIMUM_RETRANSMISSION_MICROS);
    long delayMicros = 0;
    long arrivalMicros = path.sampleArrivalMicros(byteCount, nowMicros);
    if (arrivalMicros == PacketPath.LOST) {
      delayMicros = retransmissionMicros;
      arrivalMicros = nowMicros + roundTripMicros / 2;
      if (nowMicros >= reductionEndMicros) {
        windowPackets = Math.max(MINIMUM_WINDOW, windowPackets / 2);
        isInSlowStart = false;
        reductionEndMicros = nowMicros + retransmissionMicros;
      }
    } else {
      double increment = isInSlowStart ? packetCount : packetCount / windowPackets;
      windowPackets = Math.min(MAXIMUM_WINDOW, windowPackets + increment);
    }
    return arrivalMicros + delayMicros;
  }
}
