package org.zinnia.transport.datagram;

/**
 * The limits of one link that hold whatever its peer acknowledges.
 *
 * @param requestedBytesPerSecond for both lanes that the peer can fill by its requests
 */
public record DataRates(double requestedBytesPerSecond, double bulkBytesPerSecond) {
  public static final DataRates UNLIMITED =
      new DataRates(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);

  /** Returns the limits for each of the {@code linkCount} links of one bank. */
  public DataRates divideRates(int linkCount) {
    return new DataRates(requestedBytesPerSecond / linkCount, bulkBytesPerSecond / linkCount);
  }
}
