package org.zinnia.storage.index;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;

/**
 * What the committed chain keeps from before its resets. A reset deletes nothing, so a backfill
 * that reaches the replaced chain can join it instead of indexing its blocks again.
 *
 * @param spans the joined parts of the current chain, in ascending order
 * @param replaced the chain that the last reset replaced, until it is joined
 */
public record ResetHistory(List<Span> spans, @Nullable Replaced replaced) implements Encodable {
  static final ResetHistory EMPTY = new ResetHistory(List.of(), null);

  /**
   * The history nodes that end above the previous span, up to {@code lastHeight}, have this key.
   */
  record Span(long lastHeight, long resetPosition) implements Encodable {
    static List<Span> readList(ByteReader reader) {
      return reader.readList(
          "spans", Integer.MAX_VALUE, source -> new Span(source.readLong(), source.readLong()));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(lastHeight).writeLong(resetPosition);
    }
  }

  /** The last of {@code spans} ends at that chain's tip. */
  record Replaced(long lowestHeight, List<Span> spans) implements Encodable {
    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(lowestHeight).writeList(spans);
    }

    boolean containsHeight(long height) {
      return height >= lowestHeight && height <= spans.getLast().lastHeight;
    }
  }

  static ResetHistory read(ByteReader reader) {
    return new ResetHistory(
        Span.readList(reader),
        reader.readOptional(source -> new Replaced(source.readLong(), Span.readList(source))));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeList(spans).writeOptional(replaced);
  }

  /** Returns the reset position in the key of a history node that ends at {@code lastHeight}. */
  long findResetPosition(long lastHeight, long newestPosition) {
    for (Span span : spans) {
      if (lastHeight <= span.lastHeight) {
        return span.resetPosition;
      }
    }
    return newestPosition;
  }

  /** Returns the value after a reset that replaces the chain with these heights. */
  ResetHistory replaceChain(long lowestHeight, long tipHeight, long resetPosition) {
    List<Span> allSpans = new ArrayList<>(spans);
    allSpans.add(new Span(Long.MAX_VALUE, resetPosition));
    return new ResetHistory(
        List.of(), new Replaced(lowestHeight, truncateSpans(allSpans, tipHeight)));
  }

  /**
   * Returns the value after the replaced chain is joined up to {@code height}, which it contains.
   */
  ResetHistory joinChain(long height) {
    return new ResetHistory(truncateSpans(Objects.requireNonNull(replaced).spans, height), null);
  }

  private static List<Span> truncateSpans(List<Span> spans, long height) {
    List<Span> truncated = new ArrayList<>();
    for (Span span : spans) {
      truncated.add(new Span(Math.min(height, span.lastHeight), span.resetPosition));
      if (span.lastHeight >= height) {
        break;
      }
    }
    return List.copyOf(truncated);
  }
}
