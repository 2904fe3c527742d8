package org.zinnia.transport.datagram;

/** A saturating TCP flow with CUBIC's decrease factor and Reno's increase, as a competitor. */
final class RenoFlow {
  private static final int PACKET_LENGTH = 1448;

  long deliveredBytes;

  private final SimulatedNetwork network;
  private final SimulatedNetwork.Bottleneck bottleneck;
  private final long roundTripMicros;
  private double windowPackets = 10;
  private boolean isInSlowStart = true;
  private int inFlightCount;
  private long reductionMicros;

  RenoFlow(SimulatedNetwork network, SimulatedNetwork.Bottleneck bottleneck, long roundTripMillis) {
    this.network = network;
    this.bottleneck = bottleneck;
    roundTripMicros = roundTripMillis * 1000;
    sendPackets();
  }

  private void sendPackets() {
    for (; inFlightCount < windowPackets; inFlightCount++) {
      long sentMicros = network.nowMicros;
      long queueMicros = bottleneck.enqueuePacket(PACKET_LENGTH);
      network.schedule(
          roundTripMicros + (queueMicros < 0 ? roundTripMicros : queueMicros),
          () -> finishPacket(sentMicros, queueMicros < 0));
    }
  }

  private void finishPacket(long sentMicros, boolean isLost) {
    inFlightCount--;
    if (!isLost) {
      deliveredBytes += PACKET_LENGTH;
      windowPackets += isInSlowStart ? 1 : 1 / windowPackets;
    } else if (sentMicros >= reductionMicros) {
      isInSlowStart = false;
      windowPackets = Math.max(2, 0.7 * windowPackets);
      reductionMicros = network.nowMicros;
    }
    sendPackets();
  }
}
