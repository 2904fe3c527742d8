package org.zinnia.transport.stream;

import org.zinnia.transport.api.Lane;

/**
 * The format of a symbol, which is the part of a segment that parity covers: two bytes of flags and
 * length, and the data. A record is the data of the segments from a {@link #START} flag to an
 * {@link #END} flag. It holds whole messages, each after its four-byte length.
 */
public final class Symbols {
  public static final int MAXIMUM_LENGTH =
      Frames.MAXIMUM_PACKET_LENGTH - Frames.PARITY_HEADER_LENGTH;

  /** The most segments that one parity symbol covers. */
  public static final int MAXIMUM_COVERED_COUNT = 64;

  static final int HEADER_LENGTH = Short.BYTES;
  static final int MAXIMUM_DATA_LENGTH = MAXIMUM_LENGTH - HEADER_LENGTH;
  private static final int BASE_LENGTH = Frames.BASE_PACKET_LENGTH - Frames.PARITY_HEADER_LENGTH;
  static final int START = 0x8000;
  static final int END = 0x4000;

  private Symbols() {}

  /** Returns the length of a symbol with the given {@code header}, which may exceed the maximum. */
  public static int getLength(short header) {
    return HEADER_LENGTH + (header & (END - 1));
  }

  static boolean hasFlag(byte[] symbol, int flag) {
    return ((symbol[0] << 8) & flag) != 0;
  }

  /** Only the last symbol of a record may be short, so that a record's cost follows its bytes. */
  static boolean hasValidLength(byte[] symbol) {
    return symbol.length <= MAXIMUM_LENGTH
        && (symbol.length >= BASE_LENGTH || hasFlag(symbol, END));
  }

  /** Returns the slot count of a ring of segments: a power of two that fits the longest message. */
  static int getRingCapacity(Lane lane) {
    return lane.limitBytes >> 10;
  }

  /** Returns how many segments a receiver buffers. Its ring also keeps those that parity needs. */
  static int getWindowLength(Lane lane) {
    return getRingCapacity(lane) - MAXIMUM_COVERED_COUNT;
  }

  /** Returns the number nearest to {@code reference} whose low 32 bits are {@code truncated}. */
  static long expandSequence(int truncated, long reference) {
    return reference + (truncated - (int) reference);
  }
}
