package org.zinnia.client.journal;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/**
 * The whole state of one submission. A later entry with the same {@code id} replaces an open one.
 *
 * @param id ascends in the order of submission; {@link #NO_ID} if a final entry replaces none
 * @param content has the sequence number {@link #NO_SEQUENCE} until one is assigned
 * @param flags the constants whose names end in {@code _FLAG}
 * @param receipt the saved receipt; null before it and once the submission is final
 * @param finalMillis the wall-clock time at which it became final, or {@link #NOT_FINAL}
 * @param importedOutcome set if the entry was read from the log, since another journal sent it
 */
public record JournalEntry(
    long id,
    @Nullable String idempotencyKey,
    EntryContent content,
    int flags,
    @Nullable Receipt receipt,
    @Nullable Disposition disposition,
    @Nullable Outcome previousOutcome,
    long finalMillis,
    @Nullable Outcome importedOutcome)
    implements Encodable {
  public static final long NO_ID = -1;
  public static final long NO_SEQUENCE = -1;
  public static final long NOT_FINAL = -1;
  public static final int CANCEL_REQUESTED_FLAG = 1;

  /** It is final, and the log's entry with its number does not have the outcome of its order. */
  public static final int SUPERSEDED_FLAG = 2;

  /** Its operation must not be sent under its sequence number any more. */
  public static final int RELEASED_FLAG = 4;

  /** It is final, and an abort names its sequence number. */
  public static final int ABORTED_FLAG = 8;

  /** Another journal may have cancelled it, so it is sent only if the application repeats it. */
  public static final int NEEDS_REPEAT_FLAG = 16;

  /** Its receipt arrived while the journal was incomplete. */
  public static final int RECEIPT_UNCHECKED_FLAG = 32;

  /** It is a claim and not a submission. It stays open until it is removed. */
  static final int CLAIM_FLAG = 64;

  /** It is imported, and can be this journal's own submission whose key has expired. */
  public static final int UNKNOWN_SENDER_FLAG = 128;

  private static final int MAXIMUM_KEY_LENGTH = 256;
  private static final Interner<BlockProof> BLOCK_PROOFS = Interners.newWeakInterner();

  /** For an entry that this journal's client submitted, with its sequence number as the id. */
  public JournalEntry(
      @Nullable String idempotencyKey,
      EntryContent content,
      boolean isCancelRequested,
      @Nullable Receipt receipt,
      @Nullable Disposition disposition,
      @Nullable Outcome previousOutcome,
      long finalMillis) {
    this(
        content.sequence(),
        idempotencyKey,
        content,
        isCancelRequested ? CANCEL_REQUESTED_FLAG : 0,
        receipt,
        disposition,
        previousOutcome,
        finalMillis,
        null);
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

  /** Returns whether {@code executed} is another order than {@code submitted}. A cancel is none. */
  public static boolean isConflicting(Operation submitted, Operation executed) {
    return !executed.equals(submitted)
        && !(executed instanceof Operation.Cancel)
        && !(submitted instanceof Operation.Cancel);
  }

  public static JournalEntry importReceipt(Receipt receipt, long finalMillis) {
    return new JournalEntry(
        NO_ID, null, receipt.content(), 0, null, null, null, finalMillis, receipt.outcome());
  }

  public static JournalEntry createClaim(long id, EntryContent content, @Nullable Receipt receipt) {
    return new JournalEntry(id, null, content, CLAIM_FLAG, receipt, null, null, NOT_FINAL, null);
  }

  /** Records that the order with {@code content} has lost its sequence number. */
  public static JournalEntry supersedeContent(EntryContent content, long finalMillis) {
    return new JournalEntry(
        NO_ID, null, content, SUPERSEDED_FLAG, null, null, null, finalMillis, null);
  }

  /** The encoding has no id. The result has the one that formats 1 and 2 imply. */
  static JournalEntry read(ByteReader reader, int formatVersion) {
    String key =
        reader.readOptional(field -> field.readString("idempotencyKey", MAXIMUM_KEY_LENGTH));
    EntryContent content = EntryContent.read(reader);
    int flags = reader.readByte();
    JournalEntry entry =
        new JournalEntry(
            content.sequence(),
            key,
            content,
            flags,
            reader.readOptional(field -> readReceipt(field, content)),
            reader.readOptional(field -> field.readEnum(Disposition.values())),
            reader.readOptional(Outcome::read),
            reader.readLong(),
            formatVersion == 1 ? null : reader.readOptional(Outcome::read));
    InvalidDataException.require(
        entry.importedOutcome != null || !entry.hasFlag(UNKNOWN_SENDER_FLAG),
        "unknown bits in flags=%d",
        flags);
    return entry.importedOutcome == null ? entry : entry.withId(NO_ID);
  }

  /** Shares {@code content} and the block proof, and packs the path, to save heap. */
  private static Receipt readReceipt(ByteReader reader, EntryContent content) {
    Receipt receipt = Receipt.read(reader);
    return new Receipt(
        receipt.content().equals(content) ? content : receipt.content(),
        receipt.outcome(),
        receipt.leafIndex(),
        WireCodec.decodePath(WireCodec.encodePath(receipt.resultsPath())),
        BLOCK_PROOFS.intern(receipt.blockProof()));
  }

  @Override
  public void write(ByteWriter writer) {
    String key = idempotencyKey;
    Disposition value = disposition;
    writer
        .writeOptional(key == null ? null : field -> field.writeString(key))
        .write(content)
        .writeByte(flags)
        .writeOptional(receipt)
        .writeOptional(value == null ? null : field -> field.writeByte(value.ordinal()))
        .writeOptional(previousOutcome)
        .writeLong(finalMillis)
        .writeOptional(importedOutcome);
  }

  public boolean isFinal() {
    return finalMillis != NOT_FINAL;
  }

  public boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  public boolean isCancelRequested() {
    return hasFlag(CANCEL_REQUESTED_FLAG);
  }

  public boolean isSuperseded() {
    return hasFlag(SUPERSEDED_FLAG);
  }

  public JournalEntry withIdempotencyKey(@Nullable String key) {
    return new JournalEntry(
        id,
        key,
        content,
        flags,
        receipt,
        disposition,
        previousOutcome,
        finalMillis,
        importedOutcome);
  }

  public JournalEntry withFlag(int flag) {
    return new JournalEntry(
        id,
        idempotencyKey,
        content,
        flags | flag,
        receipt,
        disposition,
        previousOutcome,
        finalMillis,
        importedOutcome);
  }

  JournalEntry withFinalMillis(long newFinalMillis) {
    return new JournalEntry(
        id,
        idempotencyKey,
        content,
        flags,
        receipt,
        disposition,
        previousOutcome,
        newFinalMillis,
        importedOutcome);
  }

  public JournalEntry withId(long newId) {
    return new JournalEntry(
        newId,
        idempotencyKey,
        content,
        flags,
        receipt,
        disposition,
        previousOutcome,
        finalMillis,
        importedOutcome);
  }
}
