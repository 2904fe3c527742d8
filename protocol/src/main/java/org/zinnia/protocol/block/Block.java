package org.zinnia.protocol.block;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Payload;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.hash.Digest;

/**
 * A header with its payload and the prepare certificate of its justify block. The certificate is
 * null if the justify block is the epoch's starting block.
 */
public record Block(BlockHeader header, Payload payload, @Nullable Certificate justify)
    implements Encodable {
  private static final Digest EMPTY_PAYLOAD_DIGEST = EntryPayload.EMPTY.computeDigest();

  public static Block read(ByteReader reader) {
    return new Block(
        BlockHeader.read(reader), readPayload(reader), reader.readOptional(Certificate::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(header).writeByte(payload.getType()).write(payload).writeOptional(justify);
  }

  /** Returns the entries of this block; none for a decision. */
  public EntryPayload getEntryPayload() {
    return payload instanceof EntryPayload entries ? entries : EntryPayload.EMPTY;
  }

  /** Returns whether the payload is that of a content-only block: outcomes without batches. */
  public boolean isContentOnly() {
    return payload instanceof EntryPayload entries
        && entries.batchDigests().isEmpty()
        && !header.payloadDigest().equals(EMPTY_PAYLOAD_DIGEST);
  }

  /** Returns the form in which a replay block is proposed. Each voter derives its payload. */
  public Block omitPayload() {
    return new Block(header, EntryPayload.EMPTY, justify);
  }

  /** Like {@link #verifyStructure}, but a replay block may lack its payload. */
  public void verifyProposal() {
    if (header.hasFlag(BlockHeader.REPLAY) && payload.equals(EntryPayload.EMPTY)) {
      verifyJustify();
    } else {
      verifyStructure();
    }
  }

  /** Throws unless the payload and the justify statement are those that the header names. */
  public void verifyStructure() {
    InvalidDataException.require(
        payload.computeDigest().equals(header.payloadDigest()),
        "payload does not match the header at height %d",
        header.height());
    verifyJustify();
  }

  /** Throws unless the justify statement is the one that the header names. */
  void verifyJustify() {
    boolean isJustified = header.justifyRank().view() == 0;
    if (justify != null) {
      Statement statement = justify.statement();
      isJustified =
          statement.kind() == StatementKind.PREPARE
              && statement.epoch() == header.epoch()
              && statement.instance() == header.instance()
              && statement.rank().equals(header.justifyRank())
              && statement.blockHash().equals(header.justifyHash());
    }
    InvalidDataException.require(
        isJustified, "justify certificate does not match the header at height %d", header.height());
  }

  private static Payload readPayload(ByteReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case Payload.ENTRIES -> EntryPayload.read(reader);
      case Payload.DECISION -> Decision.read(reader);
      default -> throw new InvalidDataException("unknown payload type " + type);
    };
  }
}
