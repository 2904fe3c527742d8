package org.zinnia.storage.log;

import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.storage.disk.Disk;

/** Iterates over the valid prefix of one segment. */
public final class SegmentScanner {
  private final int segment;
  private final byte[] content;
  private final boolean isSealed;
  private final boolean hasUnreadablePage;
  private int validLength;
  private int skippedBlockCount;

  /** {@code isSealed} is whether a later segment exists, which proves that this one was synced. */
  public SegmentScanner(SegmentFiles files, int segment, boolean isSealed) throws IOException {
    this.segment = segment;
    Disk.FileContent file = files.readSegment(segment);
    this.content = file.bytes();
    this.hasUnreadablePage = !file.isComplete();
    this.isSealed = isSealed;
  }

  /**
   * Returns the next record, or null at the end marker or at damage. Skips a corrupt block of a
   * sealed segment: a block can be fetched again, and no other record depends on its content.
   */
  public @Nullable LogRecord readRecord() {
    while (true) {
      LogRecord record = parseHeader(validLength);
      if (record == null || record.getType() == LogRecord.Type.SEGMENT_END) {
        return null;
      }
      if (record.hasValidPayload()) {
        validLength += record.getLength();
        return record;
      }
      if (!isSealed
          || !record.getType().isBlock()
          || record.getLength() > content.length - validLength) {
        return null;
      }
      validLength += record.getLength();
      skippedBlockCount++;
    }
  }

  public void skipRecords() {
    while (readRecord() != null) {
      // readRecord advances validLength.
    }
  }

  /** Returns the position after the last record read, excluding the end marker. */
  public long getEndPosition() {
    return LogRecord.createPosition(segment, validLength);
  }

  public int getSkippedBlockCount() {
    return skippedBlockCount;
  }

  public boolean isAtEndMarker() {
    LogRecord record = parseHeader(validLength);
    return record != null && record.getType() == LogRecord.Type.SEGMENT_END;
  }

  /** Returns the length of the unread content without its zero padding. */
  public int countUnreadBytes() {
    int end = content.length;
    while (end > validLength && content[end - 1] == 0) {
      end--;
    }
    return isAtEndMarker() ? 0 : end - validLength;
  }

  /** Returns whether the scan stopped at data that is known to have been durable. */
  public boolean isAtCorruption() {
    if (isAtEndMarker()) {
      return false;
    }
    for (int offset = validLength + 1; offset < content.length && !isSealed; offset++) {
      LogRecord record = parseHeader(offset);
      if (record != null && record.getSyncedLength() > validLength) {
        return true;
      }
    }
    return isSealed || hasUnreadablePage;
  }

  public void writeValidPrefix(OutputStream output) throws IOException {
    output.write(content, 0, validLength);
  }

  public String describePosition() {
    return "segment " + SegmentFiles.createName(segment) + " at offset " + validLength;
  }

  private @Nullable LogRecord parseHeader(int offset) {
    return LogRecord.parseHeader(LogRecord.createPosition(segment, offset), content, offset);
  }
}
