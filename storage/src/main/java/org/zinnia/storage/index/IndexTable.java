package org.zinnia.storage.index;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.cache.BoundedCache;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.storage.disk.Checksums;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.disk.Disk;

/** Reads one index table. Any thread may call it. */
public final class IndexTable implements Closeable {
  private static final int CACHE_BYTES = 256 << 10;
  private static final int MAXIMUM_FOOTER_BYTES = 1 << 16;

  /** A reader of version 1 would take the numbers behind a table's pointers for unused. */
  private static final int VERSION_WITH_POINTERS = 2;

  /** The segments, inclusive, whose records a table indexes. They form its file name. */
  public record SegmentRange(int first, int last) {
    static final String NAME_PATTERN = "0\\d{9}-0\\d{9}\\.index";

    public static SegmentRange parseName(Path path) {
      String name = path.getFileName().toString();
      return new SegmentRange(
          Integer.parseInt(name.substring(0, 10)), Integer.parseInt(name.substring(11, 21)));
    }

    String createName() {
      return String.format(Locale.ROOT, "%010d-%010d.index", first, last);
    }

    public boolean containsSegment(int segment) {
      return first <= segment && segment <= last;
    }

    int countSegments() {
      return last - first + 1;
    }
  }

  record PageLocation(long offset, int length) implements Encodable {
    static PageLocation read(ByteReader reader) {
      return new PageLocation(reader.readLong(), reader.readInt());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(offset).writeInt(length);
    }
  }

  /** The smallest and largest key of one kind. */
  record KeyRange(byte[] firstKey, byte[] lastKey) implements Encodable {
    static KeyRange read(ByteReader reader) {
      return new KeyRange(
          reader.readSizedBytes("firstKey", IndexKeys.MAXIMUM_LENGTH),
          reader.readSizedBytes("lastKey", IndexKeys.MAXIMUM_LENGTH));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeSizedBytes(firstKey).writeSizedBytes(lastKey);
    }

    boolean containsKey(byte[] key) {
      return Arrays.compareUnsigned(firstKey, key) <= 0
          && Arrays.compareUnsigned(key, lastKey) <= 0;
    }
  }

  record Footer(PageLocation root, int rootLevel, List<KeyRange> keyRanges) implements Encodable {
    static Footer read(ByteReader reader) {
      int version = reader.readByte();
      InvalidDataException.require(
          version == DataDirectory.FORMAT_VERSION || version == VERSION_WITH_POINTERS,
          "index table has format version %d, expected at most %d",
          version,
          VERSION_WITH_POINTERS);
      return new Footer(
          PageLocation.read(reader),
          reader.readByte(),
          reader.readList("keyRanges", 256, KeyRange::read));
    }

    @Override
    public void write(ByteWriter writer) {
      boolean hasPointers = IndexKeys.isPointerKey(keyRanges.getLast().firstKey());
      writer
          .writeByte(hasPointers ? VERSION_WITH_POINTERS : DataDirectory.FORMAT_VERSION)
          .write(root)
          .writeByte(rootLevel)
          .writeList(keyRanges);
    }
  }

  public static final class CorruptTableException extends IOException {
    private static final long serialVersionUID = 1;

    CorruptTableException(Path path, long offset) {
      super("index table " + path + " is corrupt or unreadable at offset " + offset);
    }
  }

  private record CachedPage(byte[] bytes, int[] entryOffsets) {}

  private final Disk disk;
  private final Path path;
  private final RandomAccessFile file;
  private final Footer footer;
  private final BoundedCache<Long, CachedPage> pageCache =
      new BoundedCache<>(CACHE_BYTES, page -> page.bytes.length);
  private volatile boolean isCorrupt;
  private final AtomicBoolean isOptionalRebuildRequested = new AtomicBoolean();
  private boolean isClosed;

  public IndexTable(Disk disk, Path path) throws IOException {
    this.disk = disk;
    this.path = path;
    file = new RandomAccessFile(path.toFile(), "r");
    try {
      footer = readFooter();
    } catch (IOException exception) {
      file.close();
      throw exception;
    }
  }

  public Path getPath() {
    return path;
  }

  public SegmentRange getSegmentRange() {
    return SegmentRange.parseName(path);
  }

  boolean isCorrupt() {
    return isCorrupt;
  }

  /** Has the table rebuilt, because one of its {@link SequenceFiles} is damaged. */
  void markCorrupt() {
    isCorrupt = true;
  }

  public boolean isOptionalRebuildRequested() {
    return isOptionalRebuildRequested.get();
  }

  /** Returns the previous value. */
  public boolean setOptionalRebuildRequested(boolean isRequested) {
    return isOptionalRebuildRequested.getAndSet(isRequested);
  }

  boolean hasSequenceBuckets() {
    return footer.keyRanges().stream().anyMatch(range -> IndexKeys.isSequenceKey(range.firstKey()));
  }

  byte @Nullable [] findValue(byte[] key) throws IOException {
    if (footer.keyRanges().stream().noneMatch(range -> range.containsKey(key))) {
      return null;
    }
    PageLocation location = footer.root();
    for (int level = footer.rootLevel(); ; level--) {
      CachedPage cached = pageCache.getValue(location.offset());
      if (cached == null) {
        byte[] bytes = readPage(location);
        cached = new CachedPage(bytes, PageCursor.listOffsets(bytes));
        pageCache.putValue(location.offset(), cached);
      }
      // The key ranges guarantee that each page on the path has a key that is not smaller.
      PageCursor page = new PageCursor(cached.bytes);
      page.seekKey(key, cached.entryOffsets);
      if (level == 0) {
        return page.compareKey(key) == 0 ? page.getValue() : null;
      }
      location = ByteReader.decode(page.getValue(), PageLocation::read);
    }
  }

  /** Reads every page and checks its checksum. */
  public void verifyPages() throws IOException {
    Cursor cursor = new Cursor();
    while (cursor.getKey() != null) {
      cursor.removeValue();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    file.close();
  }

  private Footer readFooter() throws IOException {
    long footerEnd = file.length() - TableWriter.TRAILER_BYTES;
    byte[] trailer = new byte[TableWriter.TRAILER_BYTES];
    if (footerEnd >= 0 && disk.tryReadBytes(path, file, footerEnd, trailer, 0, trailer.length)) {
      long offset = ByteBuffer.wrap(trailer).getLong();
      if (offset >= Math.max(0, footerEnd - MAXIMUM_FOOTER_BYTES)
          && offset < footerEnd - Checksums.LENGTH) {
        return Footer.read(
            new ByteReader(
                ByteBuffer.wrap(readPage(new PageLocation(offset, (int) (footerEnd - offset))))));
      }
    }
    throw new CorruptTableException(path, footerEnd);
  }

  private synchronized byte[] readPage(PageLocation location) throws IOException {
    byte[] bytes = new byte[location.length()];
    if (isClosed) {
      throw new IOException("index table " + path + " is closed");
    }
    if (disk.tryReadBytes(path, file, location.offset(), bytes, 0, bytes.length)
        && Checksums.hasValidTrailer(location.offset(), bytes, 0, bytes.length)) {
      return bytes;
    }
    isCorrupt = true;
    throw new CorruptTableException(path, location.offset());
  }

  /** Iterates over all entries in key order. */
  final class Cursor {
    /** The pages from the root to the current leaf. */
    private final Deque<PageCursor> pages = new ArrayDeque<>();

    private byte @Nullable [] key;

    Cursor() throws IOException {
      pages.addLast(new PageCursor(readPage(footer.root())));
      moveToLeafEntry();
    }

    /** Returns null after the last entry. */
    byte @Nullable [] getKey() {
      return key;
    }

    /** Returns the current value and advances to the next entry. */
    byte[] removeValue() throws IOException {
      byte[] value = pages.getLast().getValue();
      pages.getLast().skipEntry();
      moveToLeafEntry();
      return value;
    }

    private void moveToLeafEntry() throws IOException {
      key = null;
      while (key == null && !pages.isEmpty()) {
        PageCursor page = pages.getLast();
        if (page.isExhausted()) {
          pages.removeLast();
        } else if (pages.size() > footer.rootLevel()) {
          key = page.getKey();
        } else {
          pages.addLast(
              new PageCursor(readPage(ByteReader.decode(page.getValue(), PageLocation::read))));
          page.skipEntry();
        }
      }
    }
  }
}
