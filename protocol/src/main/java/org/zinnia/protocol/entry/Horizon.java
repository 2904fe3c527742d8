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

  public static Horizon read(ByteReader reader) {
    return new Horizon(reader.readCounter("horizon height"), reader.readLong());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(height).writeLong(expiryMillis);
  }
}
