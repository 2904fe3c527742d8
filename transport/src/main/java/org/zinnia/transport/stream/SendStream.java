package org.zinnia.transport.stream;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.transport.api.Lane;

/**
 * The sending end of one lane. It keeps each segment until all up to it are acknowledged, so the
 * stream survives a change of path. The control lane hides loss by repeating segments in later
 * packets, and the other lanes by parity after each group of segments.
 */
public final class SendStream {
  /**
   * At a high loss rate, the last parity symbol of a group also covers this many earlier segments.
   */
  private static final int PARITY_OVERLAP = 16;

  /**
   * Each repeat joins the first packet after its minimum delay, or is sent alone at its maximum.
   * The second is late enough to outlast most bursts of loss.
   */
  private static final long[] MINIMUM_REPEAT_DELAYS_MICROS = {2_000, 30_000};

  private static final long[] MAXIMUM_REPEAT_DELAYS_MICROS = {10_000, 43_000};

  /** A single repeat is for rare losses, which a quorum hides. So it waits for another packet. */
  private static final long MAXIMUM_SINGLE_REPEAT_DELAY_MICROS = 44_000;

  private static final long BACKLOG_MICROS = 300_000;
  private static final long STALL_MICROS = 700_000;

  /** A path that loses one segment this often passes only short packets, or is far overloaded. */
  private static final int MAXIMUM_LOSS_COUNT = 10;

  /** Each new segment pays for this many retransmissions over UDP, which a peer can provoke. */
  private static final int CREDIT_PER_SEGMENT = 3;

  private static final int MINIMUM_CREDIT = 256;

  /** A search can cover a whole window, so the threshold must advance this far before another. */
  private static final long LOSS_SEARCH_STEP_MICROS = 4_000;

  private static final class Segment {
    final long sequence;
    final byte[] symbol;
    long sentMicros;
    int lossCount;
    boolean isQueued;

    Segment(long sequence, byte[] symbol) {
      this.sequence = sequence;
      this.symbol = symbol;
    }

    int getDataLength() {
      return symbol.length - Symbols.HEADER_LENGTH;
    }
  }

  private record Repeat(Segment segment, long firstSentMicros, long deadlineMicros) {}

  private final Lane lane;
  private final MessageQueue queue;
  private final @Nullable Segment[] segments;
  private final ArrayDeque<Segment> retransmissions = new ArrayDeque<>();
  private final ArrayDeque<Repeat> firstRepeats = new ArrayDeque<>();
  private final ArrayDeque<Repeat> secondRepeats = new ArrayDeque<>();
  private long firstUnacknowledged;
  private long nextSequence;
  private long limitSequence;
  private long segmentedByteCount;
  private long acknowledgedByteCount;

  /** Whether the last acknowledgement offered no window. */
  private boolean isPaused;

  private long newSegmentMicros;

  /** Since when segments have been ready to follow each one that was sent. */
  private long backlogStartMicros = Long.MAX_VALUE;

  private long groupStart;
  private int pendingParityCount;
  private int parityOverlap;
  private int parityIndex;
  private long nextSearchThresholdMicros = Long.MIN_VALUE + 1;
  private int maximumLossCount;
  private int retransmissionCredit = MINIMUM_CREDIT;
  private long redundantFrameCount;
  private long retransmissionCount;

  public SendStream(Lane lane, int packetLength) {
    queue = new MessageQueue(packetLength);
    this.lane = lane;
    segments = new Segment[Symbols.getRingCapacity(lane)];
    limitSequence = Symbols.getWindowLength(lane);
  }

  /** Returns false if the message is too long or the queue is full. The array must not change. */
  public boolean addMessage(byte[] message) {
    if (message.length > lane.limitBytes || queue.getQueuedBytes() >= lane.limitBytes) {
      return false;
    }
    queue.addMessage(message);
    return true;
  }

  /** Returns whether {@link #writeFrame} has anything to write. */
  public boolean hasFrame() {
    while (!retransmissions.isEmpty() && isAcknowledged(retransmissions.element())) {
      retransmissions.remove();
    }
    return pendingParityCount > 0 || !retransmissions.isEmpty() || hasNewSegment();
  }

  /** Returns about how many frames are ready, without the parity of new segments. */
  public long countPendingFrames() {
    long newCount = hasNewSegment() ? queue.countSymbols() : 0;
    return pendingParityCount + retransmissions.size() + newCount;
  }

  /**
   * Writes one frame, and plans the redundancy for {@code lossRate}. Requires {@link #hasFrame}.
   */
  public void writeFrame(FrameSink sink, double lossRate, long nowMicros) {
    if (pendingParityCount > 0) {
      writeParity(sink);
      return;
    }
    Segment segment = retransmissions.poll();
    if (segment == null) {
      segment = new Segment(nextSequence, queue.takeSymbol());
      segments[getSlot(nextSequence++)] = segment;
      segmentedByteCount += segment.getDataLength();
      newSegmentMicros = nowMicros;
      retransmissionCredit =
          Math.min(retransmissionCredit + CREDIT_PER_SEGMENT, CREDIT_PER_SEGMENT * segments.length);
      backlogStartMicros =
          hasNewSegment() ? Math.min(backlogStartMicros, nowMicros) : Long.MAX_VALUE;
      if (lane != Lane.CONTROL) {
        planParity(lossRate);
      }
    } else {
      segment.isQueued = false;
      retransmissionCount++;
    }
    writeSegment(sink, segment, nowMicros);
    if (lane == Lane.CONTROL) {
      int repeatCount = Redundancy.computeRepeatCount(lossRate);
      for (int index = 0; index < repeatCount; index++) {
        long delayMicros =
            repeatCount == 1
                ? MAXIMUM_SINGLE_REPEAT_DELAY_MICROS
                : MAXIMUM_REPEAT_DELAYS_MICROS[index];
        getRepeats(index).add(new Repeat(segment, nowMicros, nowMicros + delayMicros));
      }
    }
  }

  /** Returns when a repeat must be sent even if no other frame is. */
  public long getRepeatDeadline() {
    long deadline = Long.MAX_VALUE;
    for (int index = 0; index < MAXIMUM_REPEAT_DELAYS_MICROS.length; index++) {
      Repeat repeat = peekRepeat(index);
      if (repeat != null) {
        deadline = Math.min(deadline, repeat.deadlineMicros);
      }
    }
    return deadline;
  }

  /** Removes the repeats whose minimum delay has passed, and writes those within the budget. */
  public void writeRepeats(FrameSink sink, long budgetBytes, long nowMicros) {
    long remainingBytes = budgetBytes;
    for (int index = 0; index < MINIMUM_REPEAT_DELAYS_MICROS.length; index++) {
      long latestMicros = nowMicros - MINIMUM_REPEAT_DELAYS_MICROS[index];
      for (Repeat repeat = peekRepeat(index);
          repeat != null && repeat.firstSentMicros <= latestMicros;
          repeat = peekRepeat(index)) {
        getRepeats(index).remove();
        remainingBytes -= repeat.segment.symbol.length;
        if (remainingBytes >= 0) {
          redundantFrameCount++;
          writeSegment(sink, repeat.segment, nowMicros);
        }
      }
    }
  }

  /**
   * Reads what {@link ReceiveStream#writeAcknowledgement} wrote. A segment that it lacks is lost if
   * it was last sent before {@code lossThresholdMicros}.
   */
  public void readAcknowledgement(ByteBuffer input, long lossThresholdMicros) {
    long firstMissing = Symbols.expandSequence(input.getInt(), firstUnacknowledged);
    int windowLength = Short.toUnsignedInt(input.getShort());
    int countField = Short.toUnsignedInt(input.getShort());
    if (firstMissing > nextSequence || windowLength > Symbols.getWindowLength(lane)) {
      throw new InvalidDataException(
          "acknowledgement of unsent segment=" + firstMissing + ", or window=" + windowLength);
    }
    for (; firstUnacknowledged < firstMissing; firstUnacknowledged++) {
      acknowledgedByteCount += getSegment(firstUnacknowledged).getDataLength();
      segments[getSlot(firstUnacknowledged)] = null;
    }
    limitSequence = Math.max(limitSequence, firstMissing + windowLength);
    isPaused = windowLength == 0;
    int runsLength = 2 * (countField & ~Frames.TRUNCATED);
    if (runsLength > input.remaining()) {
      throw new InvalidDataException("runs of length=" + runsLength + " exceed the packet");
    }
    if (lossThresholdMicros < nextSearchThresholdMicros) {
      input.position(input.position() + runsLength);
      return;
    }
    nextSearchThresholdMicros = lossThresholdMicros + LOSS_SEARCH_STEP_MICROS;
    long sequence = firstMissing;
    for (int pair = 0; pair < runsLength / 2; pair++) {
      long missingEnd = sequence + Byte.toUnsignedInt(input.get());
      sequence = Math.max(sequence, firstUnacknowledged);
      for (; sequence < Math.min(missingEnd, nextSequence); sequence++) {
        detectLoss(getSegment(sequence), lossThresholdMicros);
      }
      sequence = missingEnd + Byte.toUnsignedInt(input.get());
    }
    if ((countField & Frames.TRUNCATED) == 0) {
      detectTailLoss(Math.max(sequence, firstUnacknowledged), lossThresholdMicros);
    }
  }

  /** Queues every unacknowledged segment again, for another path. */
  public void restartTransmission(boolean isDatagramPath) {
    retransmissionCredit =
        isDatagramPath
            ? retransmissionCredit - (int) (nextSequence - firstUnacknowledged)
            : Math.max(retransmissionCredit, MINIMUM_CREDIT);
    retransmissions.clear();
    firstRepeats.clear();
    secondRepeats.clear();
    pendingParityCount = 0;
    groupStart = nextSequence;
    maximumLossCount = 0;
    for (long sequence = firstUnacknowledged; sequence < nextSequence; sequence++) {
      Segment segment = getSegment(sequence);
      segment.lossCount = 0;
      segment.isQueued = true;
      retransmissions.add(segment);
    }
  }

  /** Returns whether the path, though it works, has been slower than the supply of messages. */
  public boolean isBacklogged(long nowMicros) {
    return backlogStartMicros < nowMicros - BACKLOG_MICROS
        && nowMicros - newSegmentMicros < STALL_MICROS;
  }

  /** Uses the whole window again that the receiver has offered before. */
  public void endPause() {
    isPaused = false;
  }

  public boolean hasUnacknowledgedSegments() {
    return firstUnacknowledged < nextSequence;
  }

  /** Returns whether UDP loses too much to be used, or the peer claims that. */
  public boolean hasExcessiveLoss() {
    return maximumLossCount >= MAXIMUM_LOSS_COUNT || retransmissionCredit < 0;
  }

  /** Returns whether the receiver permits a new segment. */
  public boolean hasReceiveWindow() {
    return !isPaused && nextSequence < limitSequence;
  }

  /** Returns the bytes of all messages so far, with their length prefixes. */
  public long getAcceptedByteCount() {
    return segmentedByteCount + queue.getQueuedBytes();
  }

  /** Returns how many of the accepted bytes are acknowledged without a gap. */
  public long getAcknowledgedByteCount() {
    return acknowledgedByteCount;
  }

  public long getQueuedBytes() {
    return queue.getQueuedBytes();
  }

  /** Returns a bound on the bytes that wait to be sent or acknowledged. */
  public long getBufferedBytes() {
    return queue.getQueuedBytes() + (nextSequence - firstUnacknowledged) * Symbols.MAXIMUM_LENGTH;
  }

  public long getRedundantFrameCount() {
    return redundantFrameCount;
  }

  public long getRetransmissionCount() {
    return retransmissionCount;
  }

  private int getSlot(long sequence) {
    return (int) sequence & (segments.length - 1);
  }

  private Segment getSegment(long sequence) {
    return Objects.requireNonNull(segments[getSlot(sequence)]);
  }

  private boolean isAcknowledged(Segment segment) {
    return segment.sequence < firstUnacknowledged;
  }

  private boolean hasNewSegment() {
    return !queue.isEmpty() && hasReceiveWindow();
  }

  private ArrayDeque<Repeat> getRepeats(int index) {
    return index == 0 ? firstRepeats : secondRepeats;
  }

  private @Nullable Repeat peekRepeat(int index) {
    ArrayDeque<Repeat> repeats = getRepeats(index);
    while (!repeats.isEmpty() && isAcknowledged(repeats.element().segment)) {
      repeats.remove();
    }
    return repeats.peek();
  }

  private void writeSegment(FrameSink sink, Segment segment, long nowMicros) {
    segment.sentMicros = nowMicros;
    sink.reserveFrame(Frames.SEGMENT_HEADER_LENGTH + segment.symbol.length)
        .put(Frames.SEGMENT)
        .put((byte) lane.ordinal())
        .putInt((int) segment.sequence)
        .put(segment.symbol);
  }

  private void planParity(double lossRate) {
    int groupLength = (int) (nextSequence - groupStart);
    parityOverlap = Redundancy.isHigh(lossRate) ? PARITY_OVERLAP : 0;
    if (groupLength + parityOverlap >= Symbols.MAXIMUM_COVERED_COUNT || !hasNewSegment()) {
      pendingParityCount = Redundancy.computeParityCount(groupLength, lossRate);
      parityOverlap = Math.min(parityOverlap, Symbols.MAXIMUM_COVERED_COUNT - groupLength);
      if (pendingParityCount == 0) {
        groupStart = nextSequence;
      }
    }
  }

  /** Each symbol starts a packet of its own, so that one loss cannot take it and its segment. */
  private void writeParity(FrameSink sink) {
    boolean isLast = --pendingParityCount == 0;
    long first = Math.max(firstUnacknowledged, groupStart - (isLast ? parityOverlap : 0));
    if (isLast) {
      groupStart = nextSequence;
    }
    if (first == nextSequence) {
      return;
    }
    parityIndex++;
    byte[][] symbols = new byte[(int) (nextSequence - first)][];
    int[] factors = new int[symbols.length];
    int length = 0;
    for (int index = 0; index < symbols.length; index++) {
      symbols[index] = getSegment(first + index).symbol;
      factors[index] = GaloisField.getCoefficient(parityIndex, first + index);
      length = Math.max(length, symbols[index].length);
    }
    byte[] parity = new byte[length];
    GaloisField.sumProducts(parity, symbols, factors);
    redundantFrameCount++;
    sink.finishPacket();
    sink.reserveFrame(Frames.PARITY_HEADER_LENGTH + length)
        .put(Frames.PARITY)
        .put((byte) lane.ordinal())
        .putInt((int) first)
        .put((byte) (nextSequence - first))
        .put((byte) parityIndex)
        .putShort((short) length)
        .put(parity);
  }

  /** Segments are first sent in order, so the search ends at a recent first transmission. */
  private void detectTailLoss(long start, long lossThresholdMicros) {
    for (long sequence = start; sequence < nextSequence; sequence++) {
      Segment segment = getSegment(sequence);
      if (segment.sentMicros >= lossThresholdMicros && segment.lossCount == 0) {
        return;
      }
      detectLoss(segment, lossThresholdMicros);
    }
  }

  private void detectLoss(Segment segment, long lossThresholdMicros) {
    if (!segment.isQueued && segment.sentMicros < lossThresholdMicros) {
      segment.isQueued = true;
      retransmissionCredit--;
      maximumLossCount = Math.max(maximumLossCount, ++segment.lossCount);
      retransmissions.add(segment);
    }
  }
}
