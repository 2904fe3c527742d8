package org.zinnia.protocol.entry;

import java.time.Duration;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;

/**
 * How long the ledger remembers ids and references: until a block is older than {@code
 * minimumMillis} <b>and</b> {@code minimumEntryCount} later entries have executed.
 */
public record Retention(long minimumMillis, long minimumEntryCount) implements Encodable {
  public static final Retention DEFAULT = new Retention(Duration.ofHours(24).toMillis(), 1L << 30);

  /** The limit of both values. It keeps their sums with times and counts from overflowing. */
  public static final long MAXIMUM_VALUE = 1L << 48;

  public static Retention read(ByteReader reader) {
    return new Retention(reader.readLong(), reader.readLong());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(minimumMillis).writeLong(minimumEntryCount);
  }

  /** Returns whether both values are from 1 to {@link #MAXIMUM_VALUE}. */
  public boolean isValid() {
    return Math.min(minimumMillis, minimumEntryCount) >= 1
        && Math.max(minimumMillis, minimumEntryCount) <= MAXIMUM_VALUE;
  }
}
