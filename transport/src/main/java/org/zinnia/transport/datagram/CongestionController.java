package org.zinnia.transport.datagram;

import org.zinnia.transport.api.Lane;
import org.zinnia.transport.stream.Frames;

/**
 * Separates random loss from congestion by the queueing delay. Loss without a queue sets the
 * redundancy. Additional loss with a queue, or sustained heavy loss without one, reduces the
 * window. Bulk data has a second window inside the first, which a queue alone reduces. The
 * constants are explained in journal/datagram-transport.md.
 */
final class CongestionController {
  private static final int INITIAL_WINDOW_BYTES = 256 << 10;

  /** A long path starts with this rate, so that a rise in load does not wait for round trips. */
  private static final int INITIAL_BYTES_PER_MICRO = 4;

  private static final int MAXIMUM_INITIAL_WINDOW_BYTES = 1280 << 10;
  private static final int INITIAL_BULK_WINDOW_BYTES = 128 << 10;
  private static final double BULK_SHARE = 0.1;

  /** A batch with its parity leaves at once. */
  private static final int BURST_PACKET_COUNT = 48;

  private static final int BULK_BURST_PACKET_COUNT = 6;

  /** The control lane may exceed the window and the pacing by this much. */
  private static final int CONTROL_ALLOWANCE_BYTES = 6 * Frames.BASE_PACKET_LENGTH;

  private static final double REDUCTION_FACTOR = 0.7;
  private static final int MINIMUM_ROUND_PACKET_COUNT = 64;
  private static final double QUEUED_LOSS_MARGIN = 0.02;
  private static final double HEAVY_LOSS_RATE = 0.15;

  /** A limiting window may cause loss without a queue, at a policer or a short buffer. */
  private static final double LIMITED_LOSS_MARGIN = 0.04;

  private static final int TOLERATED_BURST_LENGTH = 12;

  /** While the window limits the rate, no higher loss is taken to be random. */
  private static final double LIMITED_RANDOM_LOSS_RATE = 0.03;

  /** For this many rounds after a reduction, a window grows by an eighth instead of doubling. */
  private static final int SLOW_GROWTH_ROUND_COUNT = 16;

  /** Beside this much data in flight, repeats are cheap, and the data may overflow a queue. */
  private static final int LONG_TRANSFER_BYTES = 1 << 20;

  /** Random loss seldom takes this many packets of one acknowledgement beyond thrice its mean. */
  private static final int QUEUE_LOSS_COUNT = 2;

  /** A full queue drops the packets of a few links at a time, and those of most within this. */
  private static final long QUEUE_LOSS_MICROS = 600_000;

  private static final long REDUNDANCY_PAUSE_MICROS = 5_000_000;
  private static final double INITIAL_LOSS_RATE = 0.01;
  private static final double MAXIMUM_LOSS_RATE = 0.08;
  private static final int INITIAL_LOSS_WEIGHT = 64;
  private static final int MAXIMUM_LOSS_WEIGHT = 4096;

  /**
   * What one acknowledgement newly covers.
   *
   * @param lostCount negative if reordered packets were counted as lost before
   */
  record Progress(long largestNumber, int packetCount, int lostCount, long bytes, long bulkBytes) {}

  private final RoundTripEstimator roundTrip;
  private final PacedWindow window;
  private final PacedWindow bulkWindow;
  private final OverflowDetector overflows = new OverflowDetector();
  private double randomLossRate = INITIAL_LOSS_RATE;
  private int lossWeight = INITIAL_LOSS_WEIGHT;
  private long nextPacketNumber;
  private long roundEndNumber;
  private long roundPacketCount;
  private long roundLostCount;
  private long roundQueuedCount;

  /** The losses of this round that came in long bursts, as when a paused peer's socket is full. */
  private long roundBurstCount;

  /** Packets below this number were sent before the last reduction, and cause no further one. */
  private long reductionNumber;

  private boolean wasLossy;
  private boolean hadBurst;
  private boolean isGrowthSuspended;
  private int slowRoundCount;
  private int slowBulkRoundCount;
  private long redundancyResumeMicros = Long.MIN_VALUE;
  private long queueLossEndMicros = Long.MIN_VALUE;

  CongestionController(RoundTripEstimator roundTrip, long nowMicros) {
    this.roundTrip = roundTrip;
    int windowBytes =
        Math.clamp(
            INITIAL_BYTES_PER_MICRO * roundTrip.getMinimumMicros(),
            INITIAL_WINDOW_BYTES,
            MAXIMUM_INITIAL_WINDOW_BYTES);
    window = new PacedWindow(windowBytes, BURST_PACKET_COUNT, nowMicros);
    bulkWindow = new PacedWindow(INITIAL_BULK_WINDOW_BYTES, BULK_BURST_PACKET_COUNT, nowMicros);
  }

  void refillTokens(long nowMicros) {
    window.refillTokens(getPacingGain(slowRoundCount), roundTrip.getSmoothedMicros(), nowMicros);
    bulkWindow.refillTokens(
        getPacingGain(slowBulkRoundCount), roundTrip.getSmoothedMicros(), nowMicros);
  }

  /** A lane may send one more frame while the result is positive. */
  long getAvailableBytes(Lane lane) {
    return switch (lane) {
      case CONTROL -> window.getAvailableBytes() + CONTROL_ALLOWANCE_BYTES;
      case REQUIRED, BATCH -> window.getAvailableBytes();
      case BULK -> Math.min(window.getAvailableBytes(), bulkWindow.getAvailableBytes());
    };
  }

  /** Returns when pacing lets {@code lane} send, or {@link Long#MAX_VALUE} if a window is full. */
  long getReleaseMicros(Lane lane) {
    return lane == Lane.BULK
        ? Math.max(window.getReleaseMicros(), bulkWindow.getReleaseMicros())
        : window.getReleaseMicros();
  }

  /** Returns whether bulk data has less than its share in flight, and so precedes other data. */
  boolean isBulkStarved() {
    return bulkWindow.getInFlightBytes() < BULK_SHARE * window.getSize();
  }

  /**
   * Returns the loss rate that redundancy must hide. It is zero if the path is overloaded or the
   * lane has a backlog, because redundancy would then displace data.
   */
  double getProtectedLossRate(Lane lane, long queuedBytes, long nowMicros) {
    if (lane == Lane.CONTROL && window.getInFlightBytes() > LONG_TRANSFER_BYTES) {
      return Math.max(INITIAL_LOSS_RATE, getRandomLossRate());
    }
    double windowBytes = (lane == Lane.BULK ? bulkWindow : window).getSize();
    return nowMicros < redundancyResumeMicros || queuedBytes > windowBytes / 2
        ? 0
        : getRandomLossRate();
  }

  /** Returns whether the rate depends on timely acknowledgements. */
  boolean isWindowLimited() {
    return slowRoundCount > 0 || window.isLimiting();
  }

  /** Returns whether more packets than usual were lost lately, beside a delayed one. */
  boolean hasQueueLoss(long nowMicros) {
    return nowMicros < queueLossEndMicros;
  }

  double getRandomLossRate() {
    return Math.max(0, randomLossRate);
  }

  long getWindowBytes() {
    return (long) window.getSize();
  }

  long getBulkWindowBytes() {
    return (long) bulkWindow.getSize();
  }

  void recordPacket(long packetNumber, int byteCount, int bulkByteCount) {
    nextPacketNumber = packetNumber + 1;
    window.addBytes(byteCount);
    bulkWindow.addBytes(bulkByteCount);
  }

  /** Returns whether the window was reduced. */
  boolean recordProgress(Progress progress, long nowMicros) {
    window.removeBytes(progress.bytes);
    bulkWindow.removeBytes(progress.bulkBytes);
    if (progress.lostCount > QUEUE_LOSS_COUNT + 3 * getRandomLossRate() * progress.packetCount
        && roundTrip.isLastSampleDelayed()) {
      queueLossEndMicros = nowMicros + QUEUE_LOSS_MICROS;
    }
    boolean hasBurstLoss =
        progress.lostCount
            > Math.max(TOLERATED_BURST_LENGTH, HEAVY_LOSS_RATE * progress.packetCount);
    boolean isOverflowRepeated =
        overflows.recordAcknowledgement(
            progress.packetCount - progress.lostCount, hasBurstLoss, nowMicros);
    if (progress.largestNumber < reductionNumber) {
      return false;
    }
    if (isOverflowRepeated) {
      reduceWindows(1);
      startRound();
      return true;
    }
    isGrowthSuspended = wasLossy || overflows.hasRecentOverflow(nowMicros);
    long excessMicros = roundTrip.getExcessDelayMicros();
    if (excessMicros > 0) {
      roundQueuedCount += progress.packetCount;
      window.growSize(1.5 * Frames.BASE_PACKET_LENGTH * progress.bytes / window.getSize());
    } else {
      window.growSize(progress.bytes * getGrowthRate(slowRoundCount));
    }
    updateBulkWindow(progress.bulkBytes, excessMicros);
    roundPacketCount += progress.packetCount;
    roundLostCount += progress.lostCount;
    roundBurstCount += hasBurstLoss ? progress.lostCount : 0;
    return progress.largestNumber >= roundEndNumber
        && roundPacketCount >= MINIMUM_ROUND_PACKET_COUNT
        && finishRound(nowMicros);
  }

  /** Returns the growth of a window in each round without a queue. */
  private double getGrowthRate(int remainingSlowRounds) {
    if (isGrowthSuspended) {
      return 0;
    }
    return remainingSlowRounds > 0 ? 0.125 : 1;
  }

  private static double getPacingGain(int remainingSlowRounds) {
    return remainingSlowRounds > 0 ? 1.15 : 1.5;
  }

  /** In one round trip, a queue removes about the bytes that wait in it. */
  private void updateBulkWindow(long acknowledgedBytes, long excessMicros) {
    if (excessMicros <= 0) {
      bulkWindow.growSize(acknowledgedBytes * getGrowthRate(slowBulkRoundCount));
    } else if (acknowledgedBytes > 0) {
      double queuedFraction = Math.min(0.5, (double) excessMicros / roundTrip.getSmoothedMicros());
      double usedBytes = Math.min(bulkWindow.getSize(), 1.1 * bulkWindow.getPeakBytes());
      bulkWindow.setSize(usedBytes - queuedFraction * acknowledgedBytes);
      slowBulkRoundCount = SLOW_GROWTH_ROUND_COUNT;
    }
    bulkWindow.setSize(
        Math.clamp(bulkWindow.getSize(), BULK_SHARE * window.getSize(), window.getSize()));
  }

  private double computeToleratedLossRate(boolean isLimited) {
    double margin = LIMITED_LOSS_MARGIN + (double) TOLERATED_BURST_LENGTH / roundPacketCount;
    return isLimited ? Math.min(HEAVY_LOSS_RATE, getRandomLossRate() + margin) : HEAVY_LOSS_RATE;
  }

  private void updateRandomLossRate(double lossRate, boolean isLimited) {
    lossWeight = (int) Math.min(lossWeight + roundPacketCount, MAXIMUM_LOSS_WEIGHT);
    double weight = Math.min(0.5, (double) roundPacketCount / lossWeight);
    double maximumRate =
        isLimited ? Math.max(randomLossRate, LIMITED_RANDOM_LOSS_RATE) : MAXIMUM_LOSS_RATE;
    randomLossRate = Math.min(maximumRate, randomLossRate + weight * (lossRate - randomLossRate));
  }

  private boolean finishRound(long nowMicros) {
    double lossRate = (double) roundLostCount / roundPacketCount;
    boolean hasQueue = 2 * roundQueuedCount > roundPacketCount;
    double scatteredLossRate = (double) (roundLostCount - roundBurstCount) / roundPacketCount;
    double queuedLossLimit = 1.5 * getRandomLossRate() + QUEUED_LOSS_MARGIN;
    // A pause of either end delays packets and loses a burst of them too, but in one round only.
    boolean isOverloaded = hasQueue && (hadBurst ? lossRate : scatteredLossRate) > queuedLossLimit;
    hadBurst = roundBurstCount > 0;
    boolean isLimited = window.isLimiting() || bulkWindow.isLimiting();
    boolean isLossy = lossRate > computeToleratedLossRate(isLimited);
    // An outage hits one round, but a policer hits them all.
    boolean isReduced = isOverloaded || (isLossy && wasLossy);
    wasLossy = isLossy;
    if (!hasQueue && !isLossy && !hasQueueLoss(nowMicros)) {
      // Redundancy cannot hide a long burst, and would only fill that socket sooner.
      updateRandomLossRate(scatteredLossRate, isLimited);
    }
    slowRoundCount = Math.max(0, slowRoundCount - 1);
    slowBulkRoundCount = Math.max(0, slowBulkRoundCount - 1);
    if (isReduced) {
      // An unused window first loses only its reserve.
      reduceWindows(hasQueue ? 1.5 : 3);
    }
    if (isOverloaded) {
      redundancyResumeMicros = nowMicros + REDUNDANCY_PAUSE_MICROS;
    }
    startRound();
    return isReduced;
  }

  /** {@code useMultiple} is the reserve that the window keeps. Bulk data needs none. */
  private void reduceWindows(double useMultiple) {
    window.reduceSize(REDUCTION_FACTOR, useMultiple);
    if (bulkWindow.getPeakBytes() > 0) {
      bulkWindow.reduceSize(REDUCTION_FACTOR, 1);
      slowBulkRoundCount = SLOW_GROWTH_ROUND_COUNT;
    }
    reductionNumber = nextPacketNumber;
    slowRoundCount = SLOW_GROWTH_ROUND_COUNT;
  }

  private void startRound() {
    window.startRound();
    bulkWindow.startRound();
    roundEndNumber = nextPacketNumber;
    roundPacketCount = 0;
    roundLostCount = 0;
    roundQueuedCount = 0;
    roundBurstCount = 0;
  }
}
