package org.zinnia.client.journal;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/**
 * The whole state of one submission. A later entry with the same sequence number replaces it.
 *
 * @param receipt the saved receipt; null before it and once the submission is final
 * @param finalMillis the wall-clock time at which it became final, or {@link #NOT_FINAL}
 * @param importedOutcome set if the entry is final and was read from the log, since another journal
 *     sent it
 * @param isSuperseded whether it is final, and the log's entry with its sequence number does not
 *     have the outcome of its order
 */
public record JournalEntry(
    @Nullable String idempotencyKey,
    EntryContent content,
    boolean isCancelRequested,
    @Nullable Receipt receipt,
    @Nullable Disposition disposition,
    @Nullable Outcome previousOutcome,
    long finalMillis,
    @Nullable Outcome importedOutcome,
    boolean isSuperseded)
    implements Encodable {
  public static final long NOT_FINAL = -1;
  private static final int MAXIMUM_KEY_LENGTH = 256;
  private static final int CANCEL_REQUESTED_FLAG = 1;
  private static final int SUPERSEDED_FLAG = 2;

  /** For an entry that this journal's client submitted. */
  public JournalEntry(
      @Nullable String idempotencyKey,
      EntryContent content,
      boolean isCancelRequested,
      @Nullable Receipt receipt,
      @Nullable Disposition disposition,
      @Nullable Outcome previousOutcome,
      long finalMillis) {
    this(
        idempotencyKey,
        content,
        isCancelRequested,
        receipt,
        disposition,
        previousOutcome,
        finalMillis,
        null,
        false);
  }

  /** Throws unless {@code key} survives the journal's encoding. */
  public static void checkKey(String key) {
    byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
    if (bytes.length == 0
        || bytes.length > MAXIMUM_KEY_LENGTH
        || !new String(bytes, StandardCharsets.UTF_8).equals(key)) {
      throw new IllegalArgumentException(
          "idempotencyKey has "
              + bytes.length
              + " bytes, expected 1.."
              + MAXIMUM_KEY_LENGTH
              + " bytes of valid UTF-8");
    }
  }

  public static JournalEntry importReceipt(Receipt receipt, long finalMillis) {
    return new JournalEntry(
        null, receipt.content(), false, null, null, null, finalMillis, receipt.outcome(), false);
  }

  static JournalEntry read(ByteReader reader, int formatVersion) {
    String key =
        reader.readOptional(field -> field.readString("idempotencyKey", MAXIMUM_KEY_LENGTH));
    EntryContent content = EntryContent.read(reader);
    int flags = reader.readByte();
    InvalidDataException.require(
        (flags & ~(CANCEL_REQUESTED_FLAG | SUPERSEDED_FLAG)) == 0,
        "unknown bits in flags=%d",
        flags);
    return new JournalEntry(
        key,
        content,
        (flags & CANCEL_REQUESTED_FLAG) != 0,
        reader.readOptional(Receipt::read),
        reader.readOptional(field -> field.readEnum(Disposition.values())),
        reader.readOptional(Outcome::read),
        reader.readLong(),
        formatVersion == 1 ? null : reader.readOptional(Outcome::read),
        (flags & SUPERSEDED_FLAG) != 0);
  }

  @Override
  public void write(ByteWriter writer) {
    String key = idempotencyKey;
    Disposition value = disposition;
    writer
        .writeOptional(key == null ? null : field -> field.writeString(key))
        .write(content)
        .writeByte(
            (isCancelRequested ? CANCEL_REQUESTED_FLAG : 0) | (isSuperseded ? SUPERSEDED_FLAG : 0))
        .writeOptional(receipt)
        .writeOptional(value == null ? null : field -> field.writeByte(value.ordinal()))
        .writeOptional(previousOutcome)
        .writeLong(finalMillis)
        .writeOptional(importedOutcome);
  }

  public boolean isFinal() {
    return finalMillis != NOT_FINAL;
  }

  public JournalEntry withIdempotencyKey(@Nullable String key) {
    return new JournalEntry(
        key,
        content,
        isCancelRequested,
        receipt,
        disposition,
        previousOutcome,
        finalMillis,
        importedOutcome,
        isSuperseded);
  }
}
