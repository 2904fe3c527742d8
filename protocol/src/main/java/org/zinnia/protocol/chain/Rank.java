package org.zinnia.protocol.chain;

import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;

/** The order of blocks within one epoch and instance: by view, then by height. */
public record Rank(long view, long height) implements Comparable<Rank>, Encodable {
  public static final Rank ZERO = new Rank(0, 0);

  public static Rank read(ByteReader reader) {
    return new Rank(reader.readCounter("view"), reader.readCounter("height"));
  }

  public static Rank max(Rank first, Rank second) {
    return first.isBelow(second) ? second : first;
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(view).writeLong(height);
  }

  public boolean isBelow(Rank other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(Rank other) {
    return view != other.view ? Long.compare(view, other.view) : Long.compare(height, other.height);
  }

  @Override
  public String toString() {
    return "(view " + view + ", height " + height + ")";
  }
}
