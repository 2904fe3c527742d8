package org.zinnia.consensus.context;

/** The rates at which one peer may cause work. journal/internal-bounds.md has a correct peer's. */
public enum Budget {
  /** Messages of the consensus lane. */
  MESSAGES(10_000, 100_000),
  /** Certificates that are verified although they may tell nothing new. */
  CERTIFICATES(50, 1_024),
  /** Pings, proposal requests, and block and relay requests of an epoch change. */
  LISTS(50, 256),
  /** Acknowledged and requested batches. */
  DIGESTS(100_000, 131_072),
  /** New connections and epochs, on each of which the uncommitted batches are sent again. */
  REPEATS(1, 4),
  /** The answers to requests for headers, blocks and state. */
  SYNC_BYTES(32 << 20, 64 << 20);

  /** The least charge for a request, for its lookups. */
  public static final int REQUEST_BYTES = 128 << 10;

  final long unitsPerSecond;
  final long burstMicros;

  Budget(long unitsPerSecond, long burstUnits) {
    this.unitsPerSecond = unitsPerSecond;
    burstMicros = burstUnits * 1_000_000 / unitsPerSecond;
  }
}
