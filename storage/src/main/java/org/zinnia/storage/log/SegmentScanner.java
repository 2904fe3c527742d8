package org.zinnia.storage.log;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.storage.disk.FileWindow;

/** Finds the valid prefix of one segment. It holds one record at a time. */
public final class SegmentScanner {
  @FunctionalInterface
  public interface RecordVisitor {
    void visitRecord(LogRecord record) throws IOException;
  }

  private final SegmentFiles files;
  private final int segment;
  private final boolean isSealed;
  private final CRC32C prefixChecksum = new CRC32C();
  private int validLength;
  private int skippedBlockCount;
  private int unreadBytes;
  private boolean isAtEndMarker;
  private boolean isAtCorruption;

  private SegmentScanner(SegmentFiles files, int segment, boolean isSealed) {
    this.files = files;
    this.segment = segment;
    this.isSealed = isSealed;
  }

  /** {@code isSealed} is whether a later segment exists, which proves that this one was synced. */
  public static SegmentScanner scanSegment(SegmentFiles files, int segment, boolean isSealed)
      throws IOException {
    return scanSegment(files, segment, isSealed, _ -> {});
  }

  /**
   * Visits each record before the end marker or damage. Skips a corrupt block of a sealed segment:
   * a block can be fetched again, and no other record depends on its content.
   */
  public static SegmentScanner scanSegment(
      SegmentFiles files, int segment, boolean isSealed, RecordVisitor visitor) throws IOException {
    SegmentScanner scanner = new SegmentScanner(files, segment, isSealed);
    try (FileWindow file = files.openSegment(segment)) {
      scanner.visitRecords(file, visitor);
      scanner.inspectRemainder(file);
    }
    return scanner;
  }

  /** Returns the position after the last record read, excluding the end marker. */
  public long getEndPosition() {
    return LogRecord.createPosition(segment, validLength);
  }

  public int getSkippedBlockCount() {
    return skippedBlockCount;
  }

  public boolean isAtEndMarker() {
    return isAtEndMarker;
  }

  /** Returns the length of the unread content without its zero padding. */
  public int countUnreadBytes() {
    return isAtEndMarker ? 0 : unreadBytes;
  }

  /** Returns whether the scan stopped at data that is known to have been durable. */
  public boolean isAtCorruption() {
    return isAtCorruption;
  }

  /** Reads the prefix again, and throws unless it has the bytes that were scanned. */
  public void writeValidPrefix(OutputStream output) throws IOException {
    CheckedOutputStream checkedOutput = new CheckedOutputStream(output, new CRC32C());
    try (FileWindow file = files.openSegment(segment)) {
      file.copyBytes(validLength, checkedOutput);
    }
    if (checkedOutput.getChecksum().getValue() != prefixChecksum.getValue()) {
      throw new IOException(
          "two reads of " + files.findPath(segment) + " have returned different content");
    }
  }

  public String describePosition() {
    return "segment " + SegmentFiles.createName(segment) + " at offset " + validLength;
  }

  private void visitRecords(FileWindow file, RecordVisitor visitor) throws IOException {
    for (LogRecord header = readHeader(file, validLength);
        header != null;
        header = readHeader(file, validLength)) {
      isAtEndMarker = header.getType() == LogRecord.Type.SEGMENT_END;
      if (isAtEndMarker || header.getLength() > file.getLength() - validLength) {
        return;
      }
      ByteBuffer range = file.readRange(validLength, header.getLength());
      LogRecord record = new LogRecord(header.position(), range.array(), range.position());
      if (record.hasValidPayload()) {
        visitor.visitRecord(record);
      } else if (isSealed && record.getType().isBlock()) {
        skippedBlockCount++;
      } else {
        return;
      }
      prefixChecksum.update(range);
      validLength += record.getLength();
    }
  }

  /** Reads to the end in any case, so that a lost part of the file is reported. */
  private void inspectRemainder(FileWindow file) throws IOException {
    boolean hasSyncedSuccessor = false;
    for (int offset = validLength; offset < file.getLength(); ) {
      ByteBuffer part = file.readPart(offset, file.getLength());
      for (; part.hasRemaining(); offset++) {
        // A record's first byte is never zero.
        if (part.get() != 0) {
          unreadBytes = offset + 1 - validLength;
          LogRecord record = isSealed || hasSyncedSuccessor ? null : readHeader(file, offset);
          hasSyncedSuccessor |= record != null && record.getSyncedLength() > validLength;
        }
      }
    }
    isAtCorruption = !isAtEndMarker && (isSealed || hasSyncedSuccessor || file.hasUnreadablePage());
  }

  private @Nullable LogRecord readHeader(FileWindow file, int offset) throws IOException {
    ByteBuffer range = file.readRange(offset, LogRecord.HEADER_BYTES);
    return LogRecord.parseHeader(
        LogRecord.createPosition(segment, offset), range.array(), range.position());
  }
}
