package org.zinnia.transport.datagram;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * The sender's view of the UDP path: which packets are in flight, and whether the path works. It is
 * usable from the acknowledgement of a full-size probe until acknowledgements stop.
 */
final class DatagramPath {
  /** The result of an acknowledgement that shows no segment to be lost. */
  static final long NO_LOSS_THRESHOLD = Long.MIN_VALUE;

  private static final long SILENCE_TIMEOUT_MICROS = 1_000_000;
  private static final long MINIMUM_PING_INTERVAL_MICROS = 30_000;

  /** Longer than the batch interval, so that a loaded link needs no ping. */
  private static final long TAIL_PING_MICROS = 48_000;

  static final long MAXIMUM_PING_INTERVAL_MICROS = 200_000;
  private static final long MINIMUM_REORDERING_MICROS = 4_000;

  /** An unacknowledged probe is forgotten after this time, which bounds the list of packets. */
  private static final long PROBE_RETENTION_MICROS = 10_000_000;

  /**
   * Over twice what the lanes' windows hold. Only a peer that withholds acknowledgements reaches
   * it.
   */
  private static final int MAXIMUM_UNACKNOWLEDGED_COUNT = 1 << 17;

  private static final long MINIMUM_BACKOFF_MICROS = 5_000_000;
  private static final long MAXIMUM_BACKOFF_MICROS = 160_000_000;

  /** A path that was usable for this long starts again from the minimum backoff. */
  private static final long BACKOFF_RESET_MICROS = 60_000_000;

  private record SentPacket(long number, long sentMicros, int byteCount, int bulkByteCount) {}

  final RoundTripEstimator roundTrip = new RoundTripEstimator();

  private final ArrayDeque<SentPacket> sentPackets = new ArrayDeque<>();
  private final TrialScheduler trialScheduler;
  private CongestionController controller;
  private boolean isUsable;
  private long nextPacketNumber;
  private long largestAcknowledged;
  private long largestAcknowledgedSentMicros;
  private int acknowledgedCount;

  /** Packets below this number were sent before the path became usable, and are not in flight. */
  private long firstCountedNumber;

  /** Non-null from the abandonment of a degraded path until it is usable again. */
  private @Nullable ThroughputTrial trial;

  private long probeResumeMicros = Long.MIN_VALUE;
  private long backoffMicros = MINIMUM_BACKOFF_MICROS;
  private long usableSinceMicros;
  private long lastElicitingMicros;
  private long pingIntervalMicros;
  private long silentMicros;
  private long silenceUpdateMicros;
  private long lostPacketCount;
  private long reductionCount;

  DatagramPath(TrialScheduler trialScheduler, long firstPacketNumber, long nowMicros) {
    this.trialScheduler = trialScheduler;
    nextPacketNumber = firstPacketNumber;
    largestAcknowledged = firstPacketNumber - 1;
    controller = new CongestionController(roundTrip, nowMicros);
    lastElicitingMicros = nowMicros;
  }

  boolean isUsable() {
    return isUsable;
  }

  CongestionController getController() {
    return controller;
  }

  long getLostPacketCount() {
    return lostPacketCount;
  }

  long getReductionCount() {
    return reductionCount;
  }

  /** Returns the packet's number. Only bytes of data count as in flight. */
  long recordPacket(int byteCount, int bulkByteCount, boolean isEliciting, long nowMicros) {
    long number = nextPacketNumber++;
    sentPackets.add(new SentPacket(number, nowMicros, byteCount, bulkByteCount));
    if (isUsable) {
      controller.recordPacket(number, byteCount, bulkByteCount);
    } else {
      while (nowMicros - sentPackets.element().sentMicros > PROBE_RETENTION_MICROS) {
        sentPackets.remove();
      }
    }
    if (trial != null && isEliciting) {
      trial.recordProbe();
    }
    if (isEliciting) {
      lastElicitingMicros = nowMicros;
      pingIntervalMicros =
          byteCount > 0
              ? TAIL_PING_MICROS
              : Math.clamp(
                  2 * pingIntervalMicros,
                  MINIMUM_PING_INTERVAL_MICROS,
                  MAXIMUM_PING_INTERVAL_MICROS);
    }
    return number;
  }

  boolean isAwaitingTrial(long nowMicros) {
    return trial != null && nowMicros < trial.getStartMicros();
  }

  /** Call this before {@link #getPingMicros}. */
  void updateTrial(long nowMicros) {
    if (trial != null) {
      trial.updateTime(roundTrip.getMinimumMicros(), nowMicros);
    }
  }

  /**
   * Returns when to send a ping. Pings probe an unusable path, reveal the loss of the last packets
   * of a transmission, and distinguish an idle path from a failed one.
   */
  long getPingMicros(boolean hasUnacknowledgedData) {
    if (trial != null) {
      return Math.max(
          trial.getStartMicros(), lastElicitingMicros + ThroughputTrial.PROBE_INTERVAL_MICROS);
    }
    if (!isUsable) {
      return Math.max(probeResumeMicros, lastElicitingMicros + pingIntervalMicros);
    }
    if (silentMicros > SILENCE_TIMEOUT_MICROS / 2) {
      return lastElicitingMicros + MINIMUM_PING_INTERVAL_MICROS;
    }
    return lastElicitingMicros
        + (hasUnacknowledgedData ? pingIntervalMicros : MAXIMUM_PING_INTERVAL_MICROS);
  }

  /**
   * Returns the time before which a segment must have been sent to be lost, if this acknowledgement
   * lacks it.
   */
  long recordAcknowledgement(long largest, int receivedCount, long delayMicros, long nowMicros) {
    if (largest >= nextPacketNumber) {
      throw new InvalidDataException("acknowledgement of unsent packet=" + largest);
    }
    if (largest < largestAcknowledged) {
      return NO_LOSS_THRESHOLD;
    }
    if (!sentPackets.isEmpty() && sentPackets.element().number <= largest) {
      recordProgress(largest, receivedCount, delayMicros, nowMicros);
    }
    long reorderingMicros = MINIMUM_REORDERING_MICROS + 2 * roundTrip.getJitterMicros();
    return isUsable && largestAcknowledged >= firstCountedNumber
        ? largestAcknowledgedSentMicros - reorderingMicros
        : NO_LOSS_THRESHOLD;
  }

  /**
   * Returns whether acknowledgements have stopped, or are far behind. A pause of this process does
   * not count.
   */
  boolean updateSilence(long nowMicros) {
    silentMicros += Math.min(nowMicros - silenceUpdateMicros, MAXIMUM_PING_INTERVAL_MICROS);
    silenceUpdateMicros = nowMicros;
    return silentMicros > SILENCE_TIMEOUT_MICROS + roundTrip.getSmoothedMicros()
        || sentPackets.size() > MAXIMUM_UNACKNOWLEDGED_COUNT;
  }

  /**
   * Makes the path unusable until a new probe succeeds.
   *
   * @param isDegraded whether the path passes single probes but not data. It must then pass a
   *     {@link ThroughputTrial}. The backoff before that grows if the path fails soon after passing
   *     one, because each such return delays messages.
   */
  void abandonPath(boolean isDegraded, long nowMicros) {
    isUsable = false;
    probeResumeMicros = nowMicros;
    if (nowMicros - usableSinceMicros > BACKOFF_RESET_MICROS) {
      backoffMicros = MINIMUM_BACKOFF_MICROS;
    }
    if (isDegraded) {
      trial = new ThroughputTrial(trialScheduler, nowMicros + backoffMicros);
      backoffMicros = Math.min(2 * backoffMicros, MAXIMUM_BACKOFF_MICROS);
    }
    sentPackets.clear();
  }

  private void recordProgress(long largest, int receivedCount, long delayMicros, long nowMicros) {
    long byteCount = 0;
    long bulkByteCount = 0;
    int trialPacketCount = 0;
    while (!sentPackets.isEmpty() && sentPackets.element().number <= largest) {
      SentPacket packet = sentPackets.remove();
      byteCount += packet.byteCount;
      bulkByteCount += packet.bulkByteCount;
      largestAcknowledgedSentMicros = packet.sentMicros;
      if (trial != null && packet.sentMicros >= trial.getStartMicros()) {
        trialPacketCount++;
      }
    }
    roundTrip.addSample(
        Math.max(1, nowMicros - largestAcknowledgedSentMicros - delayMicros), nowMicros);
    int packetCount = (int) (largest - largestAcknowledged);
    int lostCount =
        Math.clamp(
            (long) packetCount - (receivedCount - acknowledgedCount),
            -ReplayWindow.LENGTH,
            packetCount);
    largestAcknowledged = largest;
    acknowledgedCount = receivedCount;
    silentMicros = 0;
    silenceUpdateMicros = nowMicros;
    if (isUsable && largest >= firstCountedNumber) {
      lostPacketCount += lostCount;
      if (controller.recordProgress(
          new CongestionController.Progress(
              largest, packetCount, lostCount, byteCount, bulkByteCount),
          nowMicros)) {
        reductionCount++;
      }
    } else if (!isUsable
        && (trial == null
            ? largestAcknowledgedSentMicros >= probeResumeMicros
            : trialPacketCount > 0
                && trial.recordDelivery(Math.max(0, trialPacketCount - lostCount)))) {
      trial = null;
      isUsable = true;
      usableSinceMicros = nowMicros;
      firstCountedNumber = nextPacketNumber;
      controller = new CongestionController(roundTrip, nowMicros);
    }
  }
}
