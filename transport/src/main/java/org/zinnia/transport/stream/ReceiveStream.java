package org.zinnia.transport.stream;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.transport.api.Lane;

/**
 * The receiving end of one lane. It buffers at most one window of segments, including those of
 * complete records that have not been polled. Malformed input throws {@link InvalidDataException}
 * or {@link java.nio.BufferUnderflowException}, and leaves the stream usable.
 */
public final class ReceiveStream {
  /** A record of more segments waits for the gaps before it, which bounds the cost of a search. */
  private static final int MAXIMUM_UNORDERED_SEGMENT_COUNT = 128;

  private static final int MAXIMUM_PARITY_CREDIT = 32 * Symbols.MAXIMUM_LENGTH;

  private final Lane lane;
  private final byte[] @Nullable [] symbols;
  private final boolean[] isAssembled;
  private final ParityDecoder decoder = new ParityDecoder();
  private final ArrayDeque<byte[][]> completeRecords = new ArrayDeque<>();
  private ByteBuffer currentRecord = ByteBuffer.allocate(0);
  private int completeSegmentCount;

  /** The first segment of the lowest record that is not assembled. */
  private long recordStart;

  private long firstMissing;
  private long endSequence;
  private long limitSequence;
  private long advertisedLimit;
  private boolean isPaused;

  /** Each byte of new data pays for one of parity, which bounds the decoding that a peer causes. */
  private int parityCredit = MAXIMUM_PARITY_CREDIT;

  private long recoveredCount;

  public ReceiveStream(Lane lane) {
    this.lane = lane;
    symbols = new byte[Symbols.getRingCapacity(lane)][];
    isAssembled = new boolean[symbols.length];
    limitSequence = Symbols.getWindowLength(lane);
    advertisedLimit = limitSequence;
  }

  /** Reads a segment frame after its type and lane. */
  public void readSegment(ByteBuffer input) {
    long sequence = Symbols.expandSequence(input.getInt(), firstMissing);
    int length = Symbols.getLength(input.getShort());
    requireInWindow(sequence + 1, length);
    byte[] symbol = new byte[length];
    input.position(input.position() - Symbols.HEADER_LENGTH).get(symbol);
    if (!Symbols.hasValidLength(symbol)) {
      throw new InvalidDataException("a segment of length=" + length + " does not end its record");
    }
    if (isMissing(sequence)) {
      parityCredit = Math.min(parityCredit + length, MAXIMUM_PARITY_CREDIT);
      storeSymbol(sequence, symbol);
      storeSolutions(decoder.addSegment(sequence, symbol));
    }
  }

  /** Reads a parity frame after its type and lane. */
  public void readParity(ByteBuffer input) {
    long first = Symbols.expandSequence(input.getInt(), firstMissing);
    int count = Byte.toUnsignedInt(input.get());
    int parityIndex = input.get();
    int length = Short.toUnsignedInt(input.getShort());
    requireInWindow(first + count, length);
    if (first < 0 || count > Symbols.MAXIMUM_COVERED_COUNT) {
      throw new InvalidDataException("parity covers first=" + first + ", count=" + count);
    }
    byte[] parity = new byte[length];
    input.get(parity);
    if (parityCredit >= Symbols.MAXIMUM_LENGTH && hasMissingSegment(first, first + count)) {
      parityCredit -= Symbols.MAXIMUM_LENGTH;
      storeSolutions(decoder.addParity(first, count, parityIndex, parity, this::getSymbol));
    }
  }

  /** Returns whether a segment is missing below one that has arrived. */
  public boolean hasGap() {
    return firstMissing < endSequence;
  }

  public boolean hasMessage() {
    return currentRecord.hasRemaining() || !completeRecords.isEmpty();
  }

  /** Removes the next message. Requires {@link #hasMessage}. */
  public ByteBuffer takeMessage() {
    if (!currentRecord.hasRemaining()) {
      currentRecord = takeRecord();
    }
    int length = currentRecord.remaining() < Integer.BYTES ? -1 : currentRecord.getInt();
    if (length < 0 || length > Math.min(currentRecord.remaining(), lane.limitBytes)) {
      currentRecord = ByteBuffer.allocate(0);
      throw new InvalidDataException("message length=" + length + " does not fit its record");
    }
    ByteBuffer message = currentRecord.slice(currentRecord.position(), length);
    currentRecord.position(currentRecord.position() + length);
    if (!currentRecord.hasRemaining()) {
      currentRecord = ByteBuffer.allocate(0);
    }
    return message;
  }

  /** Returns whether the sender may be waiting to learn that the window has moved. */
  public boolean hasWindowUpdate() {
    return !isPaused
        && limitSequence > advertisedLimit
        && advertisedLimit - endSequence < Symbols.getWindowLength(lane) / 2;
  }

  /**
   * Writes the first missing segment, the flow control limit, and alternating runs of missing and
   * received segments, in at most {@code maximumLength} bytes.
   */
  public void writeAcknowledgement(ByteBuffer output, int maximumLength) {
    output.putInt((int) firstMissing).putShort((short) (getOfferedLimit() - firstMissing));
    int countPosition = output.position();
    output.putShort((short) 0);
    int maximumPairCount = (maximumLength - Frames.LANE_ACKNOWLEDGEMENT_LENGTH) / 2;
    int pairCount = 0;
    long sequence = firstMissing;
    for (; sequence < endSequence && pairCount < maximumPairCount; pairCount++) {
      int missingCount = measureRun(sequence, true);
      int receivedCount = measureRun(sequence + missingCount, false);
      output.put((byte) missingCount).put((byte) receivedCount);
      sequence += missingCount + receivedCount;
    }
    output.putShort(
        countPosition, (short) (pairCount | (sequence < endSequence ? Frames.TRUNCATED : 0)));
  }

  /** Records that the last written acknowledgement was sent. */
  public void confirmAcknowledgement() {
    advertisedLimit = getOfferedLimit();
  }

  /** While paused, the acknowledgements offer no window. Segments in flight are still taken. */
  public void setPaused(boolean value) {
    isPaused = value;
  }

  /** Returns a bound on the bytes that have been received and not taken. */
  public long getBufferedBytes() {
    return (endSequence - recordStart + completeSegmentCount) * Symbols.MAXIMUM_LENGTH
        + currentRecord.capacity();
  }

  public long getRecoveredCount() {
    return recoveredCount;
  }

  private long getOfferedLimit() {
    return isPaused ? firstMissing : limitSequence;
  }

  private void requireInWindow(long end, int symbolLength) {
    if (end > limitSequence || symbolLength > Symbols.MAXIMUM_LENGTH) {
      throw new InvalidDataException(
          "end=" + end + " exceeds limit=" + limitSequence + ", or length=" + symbolLength);
    }
  }

  private int getSlot(long sequence) {
    return (int) sequence & (symbols.length - 1);
  }

  private byte @Nullable [] getSymbol(long sequence) {
    return symbols[getSlot(sequence)];
  }

  private boolean isMissing(long sequence) {
    return sequence >= firstMissing && (sequence >= endSequence || getSymbol(sequence) == null);
  }

  private boolean hasMissingSegment(long start, long end) {
    for (long sequence = Math.max(start, firstMissing); sequence < end; sequence++) {
      if (isMissing(sequence)) {
        return true;
      }
    }
    return false;
  }

  private int measureRun(long start, boolean isMissingRun) {
    int maximumLength = (int) Math.min(Frames.MAXIMUM_RUN_LENGTH, endSequence - start);
    int length = 0;
    while (length < maximumLength && (getSymbol(start + length) == null) == isMissingRun) {
      length++;
    }
    return length;
  }

  private void storeSolutions(List<ParityDecoder.Solution> solutions) {
    for (ParityDecoder.Solution solution : solutions) {
      int length = Symbols.getLength(ByteBuffer.wrap(solution.paddedSymbol()).getShort());
      byte[] symbol = Arrays.copyOf(solution.paddedSymbol(), length);
      if (isMissing(solution.sequence()) && Symbols.hasValidLength(symbol)) {
        recoveredCount++;
        storeSymbol(solution.sequence(), symbol);
      }
    }
  }

  private void storeSymbol(long sequence, byte[] symbol) {
    symbols[getSlot(sequence)] = symbol;
    endSequence = Math.max(endSequence, sequence + 1);
    if (sequence > firstMissing && lane != Lane.CONTROL) {
      assembleAfterGap(sequence);
    }
    for (; !isMissing(firstMissing); firstMissing++) {
      if (isAssembled[getSlot(firstMissing)]) {
        releaseSegments(firstMissing + 1);
      } else if (hasFlag(firstMissing, Symbols.END)) {
        assembleRecord(recordStart, firstMissing + 1);
        releaseSegments(firstMissing + 1);
      }
    }
  }

  private boolean hasFlag(long sequence, int flag) {
    return Symbols.hasFlag(Objects.requireNonNull(getSymbol(sequence)), flag);
  }

  private void assembleAfterGap(long sequence) {
    long last = findBoundary(sequence, 1, Symbols.END);
    long first = last < 0 ? -1 : findBoundary(sequence, -1, Symbols.START);
    if (first >= 0) {
      assembleRecord(first, last + 1);
    }
  }

  /**
   * Returns the nearest segment with {@code flag} in a direction, or -1 if a gap or another record
   * comes first.
   */
  private long findBoundary(long start, int step, int flag) {
    for (int distance = 0; distance < MAXIMUM_UNORDERED_SEGMENT_COUNT; distance++) {
      long sequence = start + (long) step * distance;
      if (isMissing(sequence)
          || isAssembled[getSlot(sequence)]
          || (sequence < start && hasFlag(sequence, Symbols.END))) {
        return -1;
      }
      if (hasFlag(sequence, flag)) {
        return sequence;
      }
    }
    return -1;
  }

  private void assembleRecord(long start, long end) {
    byte[][] parts = new byte[(int) (end - start)][];
    for (int index = 0; index < parts.length; index++) {
      parts[index] = Objects.requireNonNull(getSymbol(start + index));
      isAssembled[getSlot(start + index)] = true;
    }
    completeRecords.add(parts);
    completeSegmentCount += parts.length;
  }

  /** Keeps the last segments below {@code end}, because later parity may cover them. */
  private void releaseSegments(long end) {
    for (; recordStart < end; recordStart++) {
      int slot = getSlot(recordStart - Symbols.MAXIMUM_COVERED_COUNT);
      symbols[slot] = null;
      isAssembled[slot] = false;
    }
    updateLimit();
  }

  private void updateLimit() {
    limitSequence =
        Math.max(limitSequence, recordStart + Symbols.getWindowLength(lane) - completeSegmentCount);
  }

  private ByteBuffer takeRecord() {
    byte[][] parts = completeRecords.remove();
    completeSegmentCount -= parts.length;
    updateLimit();
    if (parts.length == 1) {
      return ByteBuffer.wrap(parts[0]).position(Symbols.HEADER_LENGTH);
    }
    ByteBuffer data = ByteBuffer.allocate(parts.length * Symbols.MAXIMUM_DATA_LENGTH);
    for (byte[] part : parts) {
      data.put(part, Symbols.HEADER_LENGTH, part.length - Symbols.HEADER_LENGTH);
    }
    return data.flip();
  }
}
