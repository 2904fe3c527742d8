package org.zinnia.protocol.entry;

import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;

/**
 * The start of the retention after a block. Both values are zero until the horizon first moves.
 *
 * @param height ids at or below it are forgotten when it next moves.
 * @param expiryMillis a client neither sends nor cancels an order that was created until then
 */
public record Horizon(long height, long expiryMillis) implements Encodable {
  public static final Horizon ZERO = new Horizon(0, 0);

  /** The orders of a group are created at most this long after the expiry time that it signs. */
  public static final long CREATION_WINDOW_MILLIS = 60_000;

  /**
   * From version 5 on, a block skips a group whose expiry time is further after its own time,
   * unless the ledger's expiry time is as late.
   */
  public static final long MAXIMUM_LEAD_MILLIS = 60_000;

  public static Horizon read(ByteReader reader) {
    return new Horizon(reader.readCounter("horizon height"), reader.readLong());
  }

  /**
   * Returns the horizon to sign for an unexpired order of {@code createdMillis}. Its expiry time is
   * at least the start of the order's minute, so that no block long before that time executes it.
   */
  public Horizon raiseToCreationTime(long createdMillis) {
    if (createdMillis <= expiryMillis) {
      return this;
    }
    long startMillis = createdMillis - 1 - Math.floorMod(createdMillis - 1, CREATION_WINDOW_MILLIS);
    return startMillis <= expiryMillis ? this : new Horizon(height, startMillis);
  }

  /** Returns whether the ledger may have forgotten an order of {@code createdMillis}. */
  public boolean isExpired(long createdMillis) {
    return height > 0 && createdMillis <= expiryMillis;
  }

  /** Returns whether a group that signs this horizon is too new for a block of that time. */
  public boolean isAheadOf(long blockTimeMillis) {
    return expiryMillis > blockTimeMillis + MAXIMUM_LEAD_MILLIS;
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(height).writeLong(expiryMillis);
  }
}
