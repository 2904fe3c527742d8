package org.zinnia.protocol.block;

import java.util.List;
import java.util.function.Function;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Group;

/**
 * A block in the form in which a recovery transfers and stores it: as {@link ContentRows}, or with
 * its batches if the signatures are needed.
 *
 * <p>The encoding is a {@code Block}, a form byte, and a body as {@code bytes}. In form 0 the body
 * is the list of batches. In form 1 it has one row for each outcome of the payload. Rows decode to
 * batches of 8,192 entries with the header's epoch and zero signatures. That restores a replay
 * block whole. A <i>content-only</i> block has no batch digests in its payload, and only the
 * outcomes that are not skipped; its receiver checks {@code results_root}.
 */
public final class CompactBlock implements Encodable {
  private static final int MAXIMUM_BODY_LENGTH =
      EntryPayload.MAXIMUM_ENTRY_COUNT * (Group.SIGNED_FIELDS_LENGTH + Signature.LENGTH)
          + EntryPayload.MAXIMUM_BATCH_COUNT * 16;

  private enum Form {
    BATCHES,
    ROWS
  }

  private final Block block;
  private final Form form;
  private final byte[] body;

  private CompactBlock(Block block, Form form, byte[] body) {
    this.block = block;
    this.form = form;
    this.body = body;
  }

  /** Keeps all that {@code block} has. A replay block without signatures still becomes rows. */
  public static CompactBlock encodeLossless(FullBlock block) {
    return (block.getHeader().hasFlag(BlockHeader.REPLAY) && hasReplayLayout(block)
            ? encodeReplayBatches(block.batches())
            : encodeBatches(block.batches(), block.isContentOnly() ? Form.ROWS : Form.BATCHES))
        .apply(block.block());
  }

  /** Does the work of {@link #encodeLossless} for a replay block whose header is not known yet. */
  public static Function<Block, CompactBlock> encodeReplayBatches(List<Batch> batches) {
    return encodeBatches(
        batches, batches.stream().allMatch(Batch::isUnsigned) ? Form.ROWS : Form.BATCHES);
  }

  /**
   * Keeps only what the results root covers. A replay block stays whole, because its deferred
   * entries are part of the replay's state.
   */
  public static CompactBlock encodeContent(FullBlock block) {
    return encodeLossless(
        block.getHeader().hasFlag(BlockHeader.REPLAY) ? block : block.retainResults());
  }

  public static CompactBlock read(ByteReader reader) {
    return new CompactBlock(
        Block.read(reader),
        reader.readEnum(Form.values()),
        reader.readSizedBytes("body", MAXIMUM_BODY_LENGTH));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(block).writeByte(form.ordinal()).writeSizedBytes(body);
  }

  public Block getBlock() {
    return block;
  }

  public int getLength() {
    return block.encode().length + body.length;
  }

  /**
   * Throws {@link InvalidDataException} if the body is malformed. Only {@link
   * FullBlock#verifyContent} compares the result with its header.
   */
  public FullBlock decodeBlock() {
    BlockHeader header = block.header();
    List<Batch> batches =
        switch (form) {
          case BATCHES ->
              ByteReader.decode(
                  body,
                  reader ->
                      reader.readList("batches", EntryPayload.MAXIMUM_BATCH_COUNT, Batch::read));
          case ROWS ->
              ContentRows.decodeRows(
                  body,
                  block.getEntryPayload().outcomes().length,
                  header.epoch(),
                  header.hasFlag(BlockHeader.REPLAY) ? Batch.REPLAY_ORIGIN : Batch.UNKNOWN_ORIGIN,
                  header.isLegacy());
        };
    FullBlock decoded = new FullBlock(block, batches);
    InvalidDataException.require(
        form == Form.ROWS || !decoded.isContentOnly(),
        "the content-only block at height %d is not encoded as rows",
        header.height());
    return decoded;
  }

  /** Rows keep no batch's epoch, origin or length, and an invented block can have any. */
  private static boolean hasReplayLayout(FullBlock block) {
    List<Batch> batches = block.batches();
    return batches.stream()
            .allMatch(
                batch ->
                    batch.getEpoch() == block.getHeader().epoch()
                        && batch.isLegacy() == block.getHeader().isLegacy()
                        && batch.getOrigin() == Batch.REPLAY_ORIGIN)
        && batches.reversed().stream()
            .skip(1)
            .allMatch(batch -> batch.getEntryCount() == Batch.MAXIMUM_ENTRY_COUNT);
  }

  private static Function<Block, CompactBlock> encodeBatches(List<Batch> batches, Form form) {
    byte[] body =
        form == Form.ROWS
            ? ContentRows.encodeRows(batches)
            : new ByteWriter().writeList(batches).toBytes();
    return block -> new CompactBlock(block, form, body);
  }
}
