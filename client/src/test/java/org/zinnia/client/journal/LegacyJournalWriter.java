package org.zinnia.client.journal;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.hash.Digest;

/** Writes a journal of format 1, or of format 2 with the known sequence number of a conversion. */
public final class LegacyJournalWriter {
  private LegacyJournalWriter() {}

  /**
   * {@code entries} ascend by sequence number, and have no receipts, and no flag but a cancel
   * request.
   */
  public static void writeJournal(
      Path directory, Digest chainId, int formatVersion, List<JournalEntry> entries)
      throws IOException {
    // A conversion to format 2 is a compaction.
    long compactionSequence = formatVersion == 1 ? 0 : entries.getLast().content().sequence() + 1;
    writeJournal(directory, chainId, formatVersion, compactionSequence, entries);
  }

  /** {@code compactionSequence} is the next sequence number at the journal's last compaction. */
  public static void writeJournal(
      Path directory,
      Digest chainId,
      int formatVersion,
      long compactionSequence,
      List<JournalEntry> entries)
      throws IOException {
    try (var file =
        FileChannel.open(
            directory.resolve("journal"),
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.WRITE)) {
      var header =
          new ByteWriter()
              .writeByte(formatVersion)
              .write(chainId)
              .writeInt(entries.getFirst().content().gatewayId())
              .writeLong(compactionSequence);
      if (formatVersion == 2) {
        header.writeLong(compactionSequence).writeList(List.of());
      }
      FrameFile.writeFrame(file, header.toBuffer());
      for (JournalEntry entry : entries) {
        var frame =
            formatVersion == 1
                ? new ByteWriter().writeList(List.of(encodeFirstFormat(entry)))
                : new ByteWriter()
                    .writeList(List.of(entry))
                    .writeLong(entry.content().sequence() + 1);
        FrameFile.writeFrame(file, frame.toBuffer());
      }
    }
  }

  private static Encodable encodeFirstFormat(JournalEntry entry) {
    String key = entry.idempotencyKey();
    return writer ->
        writer
            .writeOptional(key == null ? null : field -> field.writeString(key))
            .write(entry.content())
            .writeBoolean(entry.isCancelRequested())
            .writeOptional(null)
            .writeOptional(null)
            .writeOptional(null)
            .writeLong(entry.finalMillis());
  }
}
