package org.zinnia.storage.index;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.cache.BoundedCache;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.memory.HeapShare;
import org.zinnia.storage.archive.Archive;
import org.zinnia.storage.archive.ArchiveUnavailableException;
import org.zinnia.storage.disk.Checksums;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FileWindow;
import org.zinnia.storage.log.SegmentFiles;

/**
 * The files to which a long table's sequence buckets move. They are 96% of the index, and no vote
 * depends on them, so they are not merged again and can be archived. The table keeps a {@link
 * Pointer} to each page, so a lookup reads one page.
 */
public final class SequenceFiles {
  /** A page has the buckets of this many consecutive numbers of one gateway. */
  static final int PAGE_SEQUENCE_COUNT = 4096;

  private static final String NAME_PATTERN = "0\\d{9}-0\\d{9}-\\d{1,9}\\.sequences";
  private static final int MAXIMUM_FILE_BYTES = 64 << 20;

  /** {@code lowest} and {@code highest} bound the page's numbers, relative to its first. */
  record Pointer(
      IndexTable.SegmentRange range,
      int part,
      int offset,
      int length,
      int checksum,
      int lowest,
      int highest)
      implements Encodable {
    static List<Pointer> decodeAll(byte[] value) {
      List<Pointer> pointers = new ArrayList<>();
      for (ByteBuffer fields = ByteBuffer.wrap(value); fields.hasRemaining(); ) {
        pointers.add(
            new Pointer(
                new IndexTable.SegmentRange(fields.getInt(), fields.getInt()),
                fields.getInt(),
                fields.getInt(),
                fields.getInt(),
                fields.getInt(),
                fields.getShort(),
                fields.getShort()));
      }
      return pointers;
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeInt(range.first()).writeInt(range.last()).writeInt(part);
      writer.writeInt(offset).writeInt(length).writeInt(checksum).writeInt(lowest << 16 | highest);
    }

    boolean mayContain(long sequence) {
      int index = getPageIndex(sequence);
      return lowest <= index && index <= highest;
    }
  }

  @FunctionalInterface
  private interface PointerVisitor {
    void visitPointer(Pointer pointer) throws IOException;
  }

  private final Path directory;
  private final SegmentFiles segments;
  private final Archive archive;
  private final BoundedCache<Pointer, byte[]> pages =
      new BoundedCache<>(HeapShare.SEQUENCE_PAGES::getBytes, page -> page.length);

  public SequenceFiles(Path directory, SegmentFiles segments) {
    this.directory = directory;
    this.segments = segments;
    archive = segments.archive();
  }

  /** Returns the local path of each file, oldest first, also if it is archived. */
  public NavigableSet<Path> listFiles() throws IOException {
    return archive.listFiles(directory, NAME_PATTERN);
  }

  /**
   * Returns the oldest local files that index only segments below {@code firstLocalSegment}, until
   * at most {@code retainedBytes} remain.
   */
  public List<Path> selectFilesToArchive(int firstLocalSegment, long retainedBytes)
      throws IOException {
    List<Path> selected = new ArrayList<>();
    long byteCount = 0;
    for (Path path : Disk.listFiles(directory, NAME_PATTERN).reversed()) {
      byteCount += Files.size(path);
      if (byteCount > retainedBytes
          && IndexTable.SegmentRange.parseName(path).last() < firstLocalSegment) {
        selected.add(path);
      }
    }
    return selected.reversed();
  }

  /** Returns the tables before the first that lacks one of its files, and closes the others. */
  public List<IndexTable> retainCompleteTables(List<IndexTable> tables) throws IOException {
    int count = 0;
    while (count < tables.size() && hasAllFiles(tables.get(count))) {
      count++;
    }
    TableFiles.closeTables(tables.subList(count, tables.size()));
    return tables.subList(0, count);
  }

  /** Deletes the files of the segments that are indexed again. */
  public void deleteFiles(int firstSegment, int lastSegment) throws IOException {
    for (Path path : listFiles()) {
      int first = IndexTable.SegmentRange.parseName(path).first();
      if (first >= firstSegment && first <= lastSegment) {
        archive.deleteFile(path);
      }
    }
  }

  /** Reads each page of {@code table}, and each that it points to. */
  public void verifyPages(IndexTable table) throws IOException {
    visitPointers(table, this::readPage);
  }

  /** Reads the file at {@code path} once, and checks the pages that {@code table} has there. */
  public void verifyFile(IndexTable table, Path path) throws IOException {
    try (FileWindow file = archive.openFile(path)) {
      visitPointers(
          table,
          pointer -> {
            if (getPath(pointer.range, pointer.part).equals(path)) {
              ByteBuffer page = file.readRange(pointer.offset, pointer.length);
              int offset = page.position();
              if (page.remaining() < pointer.length
                  || Checksums.computeChecksum(pointer.offset, page.array(), offset, pointer.length)
                      != pointer.checksum) {
                throw new IndexTable.CorruptTableException(path, pointer.offset);
              }
            }
          });
      // A rebuilt table has no pointers, while lookups can still use those of the previous one.
      file.readRemainingParts();
    }
  }

  private static void visitPointers(IndexTable table, PointerVisitor visitor) throws IOException {
    IndexTable.Cursor cursor = table.new Cursor();
    for (byte[] key = cursor.getKey(); key != null; key = cursor.getKey()) {
      byte[] value = cursor.removeValue();
      for (Pointer pointer :
          IndexKeys.isPointerKey(key) ? Pointer.decodeAll(value) : List.<Pointer>of()) {
        visitor.visitPointer(pointer);
      }
    }
  }

  /** Returns -1 if the page has no current commit of {@code sequence}. */
  long findHeight(Pointer pointer, long sequence, SequenceRun.CommitFilter filter)
      throws IOException {
    for (ByteBuffer page = ByteBuffer.wrap(readPage(pointer)); page.hasRemaining(); ) {
      boolean isMatch = page.get() == SequenceRun.getBucket(getPageIndex(sequence));
      int start = page.position() + Integer.BYTES;
      int end = start + page.getInt();
      if (isMatch) {
        return SequenceRun.findHeight(
            Arrays.copyOfRange(page.array(), start, end), sequence, filter);
      }
      page.position(end);
    }
    return -1;
  }

  /** Copies the sequence buckets of {@code table} to new files, and returns the pointers by key. */
  NavigableMap<byte[], byte[]> writeFiles(IndexTable table) throws IOException {
    NavigableMap<byte[], byte[]> pointers = new TreeMap<>(IndexKeys.ORDER);
    IndexTable.SegmentRange range = table.getSegmentRange();
    ByteWriter fileList = new ByteWriter();
    IndexTable.Cursor cursor = table.new Cursor();
    while (cursor.getKey() != null && findPointerKey(cursor) == null) {
      cursor.removeValue();
    }
    for (int partCount = 0; findPointerKey(cursor) != null; partCount++) {
      int part = partCount;
      Path path = getPath(range, part);
      archive.deleteFile(path);
      segments
          .disk()
          .replaceFile(
              path,
              output -> {
                int offset = 0;
                byte[] key;
                while (offset < MAXIMUM_FILE_BYTES && (key = findPointerKey(cursor)) != null) {
                  Pointer pointer = writePage(cursor, output, range, part, offset);
                  pointers.put(key, pointer.encode());
                  if (offset == 0) {
                    fileList.write(pointer);
                  }
                  offset += pointer.length;
                }
              });
    }
    pointers.put(IndexKeys.createFileListKey(), fileList.toBytes());
    return pointers;
  }

  /** Throws {@link IndexTable.CorruptTableException} if only a rebuild can restore the page. */
  private byte[] readPage(Pointer pointer) throws IOException {
    byte[] page = pages.getValue(pointer);
    if (page == null) {
      Path path = getPath(pointer.range, pointer.part);
      page = new byte[pointer.length];
      if (!archive.tryReadRange(path, pointer.offset, page, page.length)
          || Checksums.computeChecksum(pointer.offset, page, 0, page.length) != pointer.checksum) {
        throw !Files.exists(path) && segments.isArchiveMissing()
            ? new ArchiveUnavailableException(path + " is in an archive that is not mounted")
            : new IndexTable.CorruptTableException(path, pointer.offset);
      }
      pages.putValue(pointer, page);
    }
    return page;
  }

  public boolean hasAllFiles(IndexTable table) throws IOException {
    try {
      byte[] fileList = table.findValue(IndexKeys.createFileListKey());
      return fileList == null
          || Pointer.decodeAll(fileList).stream()
              .allMatch(
                  pointer -> Files.exists(archive.findPath(getPath(pointer.range, pointer.part))));
    } catch (IndexTable.CorruptTableException _) {
      return false;
    }
  }

  private Path getPath(IndexTable.SegmentRange range, int part) {
    return directory.resolve(
        String.format(Locale.ROOT, "%010d-%010d-%d.sequences", range.first(), range.last(), part));
  }

  /** Consumes the buckets of the page at which {@code cursor} is. */
  private static Pointer writePage(
      IndexTable.Cursor cursor,
      OutputStream output,
      IndexTable.SegmentRange range,
      int part,
      int offset)
      throws IOException {
    byte[] pointerKey = findPointerKey(cursor);
    ByteWriter page = new ByteWriter();
    BitSet indexes = new BitSet(PAGE_SEQUENCE_COUNT);
    while (Arrays.equals(findPointerKey(cursor), pointerKey)) {
      int firstIndex =
          getPageIndex(IndexKeys.parseFirstSequence(Objects.requireNonNull(cursor.getKey())));
      byte[] runs = cursor.removeValue();
      SequenceRun.visitLowBytes(runs, lowByte -> indexes.set(firstIndex + lowByte));
      page.writeByte((int) SequenceRun.getBucket(firstIndex)).writeSizedBytes(runs);
    }
    byte[] bytes = page.toBytes();
    output.write(bytes);
    int checksum = Checksums.computeChecksum(offset, bytes, 0, bytes.length);
    return new Pointer(
        range, part, offset, bytes.length, checksum, indexes.nextSetBit(0), indexes.length() - 1);
  }

  /** Returns null unless {@code cursor} is at a sequence bucket. */
  private static byte @Nullable [] findPointerKey(IndexTable.Cursor cursor) {
    byte[] key = cursor.getKey();
    return key == null || !IndexKeys.isSequenceKey(key)
        ? null
        : IndexKeys.createPointerKey(
            IndexKeys.parseGatewayId(key), IndexKeys.parseFirstSequence(key));
  }

  private static int getPageIndex(long sequence) {
    return (int) Long.remainderUnsigned(sequence, PAGE_SEQUENCE_COUNT);
  }
}
