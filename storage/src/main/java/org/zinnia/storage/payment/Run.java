package org.zinnia.storage.payment;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.index.PaymentRunStore;
import org.zinnia.storage.disk.Disk;

/**
 * An immutable file with the sorted keys of a range of blocks. Its bytes depend only on those
 * blocks. A lookup reads one page unless the fences are reduced, and only if the filter passes the
 * key. Any thread may call it. Its monitor keeps the summary open, and guards the filter file.
 */
final class Run implements KeySource {
  private final Disk disk;
  private final Path path;
  private final RunFooter footer;
  private final PaymentRunStore.Descriptor descriptor;

  private volatile RunSummary summary;
  private volatile boolean isClosed;
  private volatile @Nullable SharedFilter sharedFilter;
  private volatile Runnable onClosed;

  Run(Disk disk, Path path, RunFooter footer, RunSummary summary) {
    this(disk, path, footer, summary, null, () -> {});
  }

  /** {@code sharedFilter} has every key of the run. */
  Run(
      Disk disk,
      Path path,
      RunFooter footer,
      RunSummary summary,
      @Nullable SharedFilter sharedFilter,
      Runnable onClosed) {
    this.sharedFilter = sharedFilter;
    this.onClosed = onClosed;
    this.disk = disk;
    this.path = path;
    this.footer = footer;
    this.summary = summary;
    descriptor =
        new PaymentRunStore.Descriptor(
            footer.range().firstHeight(),
            footer.range().lastId(),
            footer.getFileLength(),
            PaymentRunStore.computeDigest(summary.chunkDigests()));
  }

  Path getPath() {
    return path;
  }

  RunFooter getFooter() {
    return footer;
  }

  BlockRange getRange() {
    return footer.range();
  }

  RunSummary getSummary() {
    return summary;
  }

  /** Frees the previous summary without waiting for its readers, who start again. */
  synchronized void replaceSummary(RunSummary next) {
    RunSummary previous = summary;
    summary = next;
    previous.arena().close();
  }

  @Nullable SharedFilter getSharedFilter() {
    return sharedFilter;
  }

  /** For a run without one. {@code filter} must have got every key of the run. */
  void setSharedFilter(SharedFilter filter, Runnable release) {
    onClosed = release;
    filter.advanceGeneration();
    sharedFilter = filter;
  }

  PaymentRunStore.Descriptor getDescriptor() {
    return descriptor;
  }

  @Override
  public long getKeyCount() {
    return footer.keyCount();
  }

  /** Throws {@link IllegalStateException} if the run is closed meanwhile. */
  @Override
  public void findKeys(KeyQuery query, long maximumHeight) throws IOException {
    query.selectKeys(sharedFilter);
    while (true) {
      RunSummary current = summary;
      try {
        findKeys(current, query, maximumHeight);
        return;
      } catch (IllegalStateException exception) {
        if (current.equals(summary)) {
          throw exception;
        }
      }
    }
  }

  private void findKeys(RunSummary current, KeyQuery query, long maximumHeight) throws IOException {
    int candidateCount = current.filter().selectCandidates(query);
    if (candidateCount == 0) {
      return;
    }
    Page page = new Page(footer.range());
    KeyList bound = new KeyList(1);
    KeyList keys = query.keys;
    try (FileInput input = FileInput.open(disk, path)) {
      for (int candidate = 0; candidate < candidateCount; candidate++) {
        int index = query.candidates[candidate];
        bound.clear();
        bound.addKey(
            keys.getNamespace(index),
            keys.getHigh(index),
            keys.getLow(index),
            KeyList.getLastPosition(maximumHeight));
        if (query.positions[index] == KeyQuery.ABSENT) {
          query.positions[index] = findPosition(current, input, page, bound);
        }
      }
    }
  }

  RunReader openReader() throws IOException {
    return new RunReader(disk, path, footer);
  }

  /** Throws {@link CorruptRunException} unless the chunk has its digest. */
  byte[] readChunk(int chunkIndex) throws IOException {
    try (FileInput input = FileInput.open(disk, path)) {
      long offset = (long) chunkIndex * PaymentRunStore.CHUNK_BYTES;
      byte[] chunk =
          input.readBytes(
              offset, (int) Math.min(PaymentRunStore.CHUNK_BYTES, footer.getFileLength() - offset));
      input.requireIntact(
          input.getLength() == footer.getFileLength()
              && PaymentRunStore.hashChunk(chunk).equals(summary.chunkDigests().get(chunkIndex)),
          offset);
      return chunk;
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Frees the memory. Call it once. */
  synchronized void close() {
    isClosed = true;
    summary.arena().close();
    onClosed.run();
  }

  /** Searches the last page that does not begin after {@code bound}. */
  private long findPosition(RunSummary current, FileInput input, Page page, KeyList bound)
      throws IOException {
    int fence = current.findFence(bound);
    if (fence < 0) {
      return KeyQuery.ABSENT;
    }
    long endOffset =
        fence + 1 < current.getFenceCount() ? current.getPageOffset(fence + 1) : footer.pageBytes();
    long position = KeyQuery.ABSENT;
    for (long offset = current.getPageOffset(fence);
        offset < endOffset;
        offset += page.getLength()) {
      int length = (int) Math.min(Page.BUFFER_BYTES, endOffset - offset);
      input.readBytes(offset, page.getBytes(), length);
      input.requireIntact(page.getLength() <= length && page.isIntact(offset), offset);
      disk.getMetrics().paymentPageReadCount.increment();
      if (page.startsAfter(bound)) {
        break;
      }
      position = page.findPosition(bound);
    }
    return position;
  }
}
