package org.zinnia.transport.api;

/**
 * A sample of the link to one peer. Counts start at zero with each connection.
 *
 * @param usesDatagrams whether messages are sent over UDP instead of TCP
 * @param lossRate the fraction of sent packets that is lost while the path has no queue
 * @param queuedBytes the messages that wait for the congestion window or for flow control
 * @param recoveredSegments received segments that were computed from parity
 * @param invalidPackets received packets that were not authentic or not well-formed
 * @param replayedPackets received datagrams that were duplicates, or older than the replay window
 * @param fallbacks changes from UDP to TCP
 */
public record LinkStatistics(
    boolean usesDatagrams,
    long roundTripMicros,
    long minimumRoundTripMicros,
    long windowBytes,
    long bulkWindowBytes,
    double lossRate,
    long queuedBytes,
    long sentPackets,
    long sentPacketBytes,
    long lostPackets,
    long receivedPackets,
    long redundantFrames,
    long recoveredSegments,
    long retransmittedSegments,
    long windowReductions,
    long invalidPackets,
    long replayedPackets,
    long fallbacks) {
  public static final LinkStatistics INITIAL =
      new LinkStatistics(false, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
}
