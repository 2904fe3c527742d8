package org.zinnia.storage.payment;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.function.BooleanSupplier;

/** Writes sorted keys as the pages and the footer of a run. */
final class RunWriter {
  private final OutputStream output;
  private final BlockRange range;
  private final RunSummary.Builder summary;
  private final BooleanSupplier isCancelled;
  private final Page page;
  private final KeyList pageKeys = new KeyList(Page.MAXIMUM_KEY_COUNT);
  private long keyCount;

  RunWriter(
      OutputStream output,
      BlockRange range,
      RunSummary.Builder summary,
      BooleanSupplier isCancelled) {
    this.output = output;
    this.range = range;
    this.summary = summary;
    this.isCancelled = isCancelled;
    page = new Page(range);
  }

  /** Throws {@link InterruptedIOException} once the run is cancelled. */
  void appendKey(KeyList keys, int index) throws IOException {
    if (pageKeys.getSize() == Page.MAXIMUM_KEY_COUNT
        || (pageKeys.getSize() > 0 && pageKeys.getNamespace(0) != keys.getNamespace(index))) {
      writePage();
    }
    pageKeys.addKey(keys, index);
  }

  /** Appends those of {@code keys} that are not above the range. They follow all earlier ones. */
  void appendUnsortedKeys(KeyList keys) throws IOException {
    int[] indexes = keys.sortIndexes();
    KeyList sorted = new KeyList(Page.MAXIMUM_KEY_COUNT);
    for (int rank = 0; rank < indexes.length; rank += Page.MAXIMUM_KEY_COUNT) {
      sorted.gatherKeys(
          keys, indexes, rank, Math.min(Page.MAXIMUM_KEY_COUNT, indexes.length - rank));
      for (int index = 0; index < sorted.getSize(); index++) {
        if (sorted.getHeight(index) <= range.getLastHeight()) {
          appendKey(sorted, index);
        }
      }
    }
  }

  RunFooter finishRun() throws IOException {
    if (pageKeys.getSize() > 0) {
      writePage();
    }
    RunFooter footer = new RunFooter(range, keyCount, summary.getByteCount());
    output.write(footer.encode());
    return footer;
  }

  private void writePage() throws IOException {
    if (isCancelled.getAsBoolean()) {
      throw new InterruptedIOException("the payment index is closed");
    }
    output.write(page.getBytes(), 0, page.encodeKeys(pageKeys, summary.getByteCount()));
    summary.addPage(pageKeys, page);
    keyCount += pageKeys.getSize();
    pageKeys.clear();
  }
}
