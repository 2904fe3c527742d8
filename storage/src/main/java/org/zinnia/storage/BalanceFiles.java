package org.zinnia.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.receipt.AccountProof;
import org.zinnia.protocol.receipt.PastAccounts;
import org.zinnia.storage.archive.Archive;
import org.zinnia.storage.disk.Checksums;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FileWindow;

/**
 * The accounts of some past checkpoints, at which a statement can stop reading the log. Nothing
 * else needs them, so a failure is only logged, and a lost file is not replaced.
 *
 * <p>A file has the version (1), a table with the first account id (8) and the file offset (4) of
 * each page and of the file's end, and the pages. The table and each page end with a checksum.
 */
record BalanceFiles(Path directory, Archive archive) {
  private static final Logger LOGGER = LoggerFactory.getLogger(BalanceFiles.class);
  private static final int FORMAT_VERSION = 1;
  private static final int ROW_BYTES = Long.BYTES + Integer.BYTES;

  /** About 34 MB. */
  static final int MAXIMUM_PAGE_COUNT = 8_192;

  /** So the files have about a 64th of the log's bytes. */
  static final int ENTRIES_PER_PAGE = 2_048;

  /**
   * The name of the file with a checkpoint's pages from {@code startId} to below {@code endId}.
   *
   * @param hashPrefix of the checkpoint's block, which a recovery can displace
   */
  private record Part(
      long height, long hashPrefix, long entryCount, long startId, long endId, long pageCount) {
    static final String PATTERN = "([0-9a-f]{16}-){5}[0-9a-f]{4}\\.balances";

    static Part parseName(Path path) {
      long[] fields =
          Arrays.stream(path.getFileName().toString().split("[-.]", -1), 0, 6)
              .mapToLong(HexFormat::fromHexDigitsToLong)
              .toArray();
      return new Part(fields[0], fields[1], fields[2], fields[3], fields[4], fields[5]);
    }

    String formatName() {
      return "%016x-%016x-%016x-%016x-%016x-%04x.balances"
          .formatted(height, hashPrefix, entryCount, startId, endId, pageCount);
    }

    int getTableEnd() {
      return 1 + ROW_BYTES * (int) (pageCount + 1) + Checksums.LENGTH;
    }

    /** Makes the intact content of another file invalid. */
    long computeChecksumPosition(int offset) {
      return hashPrefix + startId + offset;
    }
  }

  /** Saves the accounts if the log has grown enough since the last ones. */
  void offerState(CertifiedSnapshot state, double intervalFactor) {
    LedgerSnapshot snapshot = state.snapshot();
    int pageCount = snapshot.getPageCount();
    double intervalEntryCount = intervalFactor * ENTRIES_PER_PAGE * pageCount;
    try {
      if (pageCount == 0 || snapshot.getEntryCount() < intervalEntryCount) {
        return;
      }
      List<Part> parts = listParts();
      if (parts.isEmpty()
          || snapshot.getEntryCount() - parts.getLast().entryCount >= intervalEntryCount) {
        saveAccounts(state.checkpoint().getBlockId(), snapshot);
      }
    } catch (IOException exception) {
      LOGGER.warn("cannot save the balances in {}: {}", directory, exception.toString());
    }
  }

  void saveAccounts(BlockId id, LedgerSnapshot snapshot) throws IOException {
    archive.getDisk().createDirectory(directory);
    Disk.deleteTemporaryFiles(directory);
    for (int start = 0; start < snapshot.getPageCount(); start += MAXIMUM_PAGE_COUNT) {
      int firstIndex = start;
      int end = Math.min(snapshot.getPageCount(), start + MAXIMUM_PAGE_COUNT);
      Part part =
          new Part(
              id.height(),
              id.hash().word0(),
              snapshot.getEntryCount(),
              start == 0 ? 0 : snapshot.getPage(start).firstAccountId(),
              end == snapshot.getPageCount()
                  ? Long.MAX_VALUE
                  : snapshot.getPage(end).firstAccountId(),
              end - start);
      archive
          .getDisk()
          .replaceFile(getPath(part), output -> writePart(output, part, snapshot, firstIndex));
    }
  }

  /** Returns the oldest local file that is not of the newest checkpoint, or null. */
  @Nullable Path findFileToArchive() throws IOException {
    List<Path> paths = Disk.listFiles(directory, Part.PATTERN);
    return paths.isEmpty()
            || Part.parseName(paths.getFirst()).height == Part.parseName(paths.getLast()).height
        ? null
        : paths.getFirst();
  }

  /** See {@link org.zinnia.consensus.api.ChainStore#findPastAccounts}. */
  @Nullable PastAccounts findAccounts(
      long minimumHeight,
      long startId,
      long endId,
      int pageLimit,
      LongFunction<@Nullable BlockId> committedIds) {
    try {
      List<AccountProof.Page> pages = new ArrayList<>();
      long height = -1;
      long nextId = startId;
      for (Part part : listParts()) {
        boolean isNext =
            (height < 0 ? part.height >= minimumHeight : part.height == height)
                && part.startId <= nextId
                && nextId < part.endId;
        BlockId id = isNext ? committedIds.apply(part.height) : null;
        if (id != null && id.hash().word0() == part.hashPrefix) {
          pages.addAll(readPages(part, nextId, endId, pageLimit - pages.size()));
          if (pages.size() == pageLimit || part.endId >= endId) {
            return new PastAccounts(part.height, pages);
          }
          height = part.height;
          nextId = part.endId;
        }
      }
    } catch (IOException | InvalidDataException exception) {
      LOGGER.debug("cannot read the balances in {}: {}", directory, exception.toString());
    }
    return null;
  }

  /** Returns the local path of each file, also of those in the archive. */
  List<Path> listFiles() throws IOException {
    return listParts().stream().map(this::getPath).toList();
  }

  /** Reads a whole file past any cache. Throws {@link InvalidDataException} if it is corrupt. */
  void verifyFile(Path path) throws IOException {
    Part part = Part.parseName(path);
    try (FileWindow file = archive.openFile(path)) {
      ByteReader table = readFrame(part, file, 0, part.getTableEnd());
      table.readVersion("balance file", FORMAT_VERSION);
      table.readLong();
      int start = table.readInt();
      for (int row = 0; row < part.pageCount; row++) {
        table.readLong();
        int end = table.readInt();
        readFrame(part, file, start, end);
        start = end;
      }
    }
  }

  private static ByteReader readFrame(Part part, FileWindow file, int start, int end)
      throws IOException {
    ByteBuffer range = file.readRange(start, end - start);
    return openFrame(part, range.array(), start - range.position(), start, end);
  }

  /** Encodes each page twice, in order not to hold all of them. */
  private static void writePart(
      OutputStream output, Part part, LedgerSnapshot snapshot, int firstIndex) throws IOException {
    ByteBuffer table = ByteBuffer.allocate(part.getTableEnd() - Checksums.LENGTH);
    table.put((byte) FORMAT_VERSION);
    int offset = part.getTableEnd();
    for (int row = 0; row < part.pageCount; row++) {
      AccountProof.Page page = snapshot.getPage(firstIndex + row);
      table.putLong(page.firstAccountId()).putInt(offset);
      offset += page.encode().length + Checksums.LENGTH;
    }
    offset = writeFrame(output, part, 0, table.putLong(part.endId).putInt(offset).array());
    for (int row = 0; row < part.pageCount; row++) {
      offset = writeFrame(output, part, offset, snapshot.getPage(firstIndex + row).encode());
    }
  }

  /** Returns the offset after the frame. */
  private static int writeFrame(OutputStream output, Part part, int offset, byte[] content)
      throws IOException {
    byte[] frame = Arrays.copyOf(content, content.length + Checksums.LENGTH);
    Checksums.writeTrailer(part.computeChecksumPosition(offset), frame, 0, frame.length);
    output.write(frame);
    return offset + frame.length;
  }

  private List<AccountProof.Page> readPages(Part part, long startId, long endId, int pageLimit)
      throws IOException {
    int tableEnd = part.getTableEnd();
    ByteReader table = openFrame(part, readBytes(part, 0, tableEnd), 0, 0, tableEnd);
    table.readVersion("balance file", FORMAT_VERSION);
    // The offset of each selected page, and then the end of the last.
    List<Integer> offsets = new ArrayList<>();
    for (long id = -1; id < Math.min(endId, part.endId) && offsets.size() <= pageLimit; ) {
      id = table.readLong();
      int offset = table.readInt();
      if (id >= startId) {
        offsets.add(offset);
      }
    }
    int start = offsets.getFirst();
    byte[] bytes = readBytes(part, start, offsets.getLast());
    List<AccountProof.Page> pages = new ArrayList<>();
    for (int index = 1; index < offsets.size(); index++) {
      pages.add(
          AccountProof.Page.read(
              openFrame(part, bytes, start, offsets.get(index - 1), offsets.get(index))));
    }
    return pages;
  }

  private byte[] readBytes(Part part, int start, int end) throws IOException {
    byte[] bytes = new byte[end - start];
    if (!archive.tryReadRange(getPath(part), start, bytes, bytes.length)) {
      throw new IOException(part.formatName() + " is unreadable from offset " + start);
    }
    return bytes;
  }

  /** {@code bytes} begin at the file offset {@code bytesStart}. */
  private static ByteReader openFrame(Part part, byte[] bytes, int bytesStart, int start, int end) {
    InvalidDataException.require(
        end - bytesStart <= bytes.length
            && Checksums.hasValidTrailer(
                part.computeChecksumPosition(start), bytes, start - bytesStart, end - start),
        "a balance file of height %d is corrupt at offset %d",
        part.height,
        start);
    return new ByteReader(ByteBuffer.wrap(bytes, start - bytesStart, end - start));
  }

  /** Returns the local and the archived files, by height and then by id. */
  private List<Part> listParts() throws IOException {
    return archive.listFiles(directory, Part.PATTERN).stream().map(Part::parseName).toList();
  }

  private Path getPath(Part part) {
    return directory.resolve(part.formatName());
  }
}
