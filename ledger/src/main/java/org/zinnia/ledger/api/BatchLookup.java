package org.zinnia.ledger.api;

/**
 * What the {@link PaymentIndex} knows about the entries of one batch. Each array has, for each
 * entry, the newest height of its key from {@code minimumHeight} to {@code coveredHeight}, or
 * {@link #ABSENT}. That is also the value for an entry without such a key.
 *
 * @param generation tells the index whether it has rolled back since
 */
public record BatchLookup(
    long minimumHeight,
    long coveredHeight,
    long generation,
    long[] idHeights,
    long[] referenceHeights) {
  public static final long ABSENT = -1;
}
