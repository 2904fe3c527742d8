package org.zinnia.consensus.message;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleFrontier;

/** Requests and responses for stored headers, blocks and state. */
public sealed interface SyncMessage extends Message {
  static List<MessageType> listTypes() {
    return List.of(
        new MessageType(
            14,
            HeaderRequest.class,
            reader ->
                new HeaderRequest(
                    BlockId.read(reader), reader.readInt("count", MAXIMUM_HEADER_COUNT))),
        new MessageType(15, HeaderResponse.class, HeaderResponse::read),
        new MessageType(16, BlockRequest.class, BlockRequest::read),
        new MessageType(17, BlockResponse.class, BlockResponse::read),
        new MessageType(18, ManifestRequest.class, _ -> new ManifestRequest()),
        new MessageType(19, ManifestResponse.class, ManifestResponse::read),
        new MessageType(20, ChunkRequest.class, ChunkRequest::read),
        new MessageType(21, ChunkResponse.class, ChunkResponse::read),
        new MessageType(22, AncestorRequest.class, AncestorRequest::read),
        new MessageType(23, AncestorResponse.class, AncestorResponse::read),
        new MessageType(80, ContentRequest.class, ContentRequest::read),
        new MessageType(81, ContentResponse.class, ContentResponse::read),
        new MessageType(82, RangeRequest.class, RangeRequest::read),
        new MessageType(83, RangeResponse.class, RangeResponse::read),
        new MessageType(84, PartialBlockRequest.class, PartialBlockRequest::read),
        new MessageType(85, PartialBlockResponse.class, PartialBlockResponse::read),
        new MessageType(92, ManifestPageRequest.class, ManifestPageRequest::read),
        new MessageType(93, ManifestPageResponse.class, ManifestPageResponse::read));
  }

  /** Asks for the header of {@code tip} and those of its ancestors, {@code count} in all. */
  record HeaderRequest(BlockId tip, int count) implements SyncMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.write(tip).writeInt(count);
    }
  }

  /** Headers in descending order from {@code tip}; none if the sender lacks it. */
  record HeaderResponse(BlockId tip, List<BlockHeader> headers) implements SyncMessage {
    private static final int SHORT_LIST_COUNT = 128;

    static HeaderResponse read(ByteReader reader) {
      return new HeaderResponse(
          BlockId.read(reader),
          reader.readList("headers", MAXIMUM_HEADER_COUNT, BlockHeader::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(tip).writeList(headers);
    }

    @Override
    public boolean isBulk() {
      return true;
    }

    /** A short list links a lagging replica to the tip, and must not wait for its backfill. */
    @Override
    public Priority getPriority() {
      return headers.size() <= SHORT_LIST_COUNT ? Priority.REQUIRED : Priority.BULK;
    }
  }

  /** Asks for {@code count} headers of the branch of {@code tip}, from {@code height} down. */
  record RangeRequest(BlockId tip, long height, int count) implements SyncMessage {
    static RangeRequest read(ByteReader reader) {
      return new RangeRequest(
          BlockId.read(reader),
          reader.readCounter("height"),
          reader.readInt("count", MAXIMUM_HEADER_COUNT));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(tip).writeLong(height).writeInt(count);
    }
  }

  /**
   * The headers of one range of a branch.
   *
   * @param tip null if the sender lacks the range
   * @param path shows the first header in the history of {@code tip}; empty if they are the same
   */
  record RangeResponse(
      long height, @Nullable BlockHeader tip, List<Digest> path, List<BlockHeader> headers)
      implements SyncMessage {
    static RangeResponse read(ByteReader reader) {
      return new RangeResponse(
          reader.readCounter("height"),
          reader.readOptional(BlockHeader::read),
          reader.readList("path", Merkle.MAXIMUM_PATH_LENGTH, Digest::read),
          reader.readList("headers", MAXIMUM_HEADER_COUNT, BlockHeader::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(height).writeOptional(tip).writeList(path).writeList(headers);
    }

    @Override
    public boolean isBulk() {
      return true;
    }

    @Override
    public Priority getPriority() {
      return Priority.REQUIRED;
    }
  }

  record BlockRequest(Instance instance, List<BlockId> ids) implements SyncMessage {
    static BlockRequest read(ByteReader reader) {
      return new BlockRequest(
          reader.readEnum(Instance.values()),
          reader.readList("ids", MAXIMUM_BLOCK_COUNT, BlockId::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(instance.ordinal()).writeList(ids);
    }
  }

  /**
   * Those requested blocks that the sender holds and that fit; {@code firstId} names the request.
   */
  record BlockResponse(BlockId firstId, List<FullBlock> blocks) implements SyncMessage {
    static BlockResponse read(ByteReader reader) {
      return new BlockResponse(
          BlockId.read(reader), reader.readList("blocks", MAXIMUM_BLOCK_COUNT, FullBlock::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(firstId).writeList(blocks);
    }

    /** A refusal must not wait behind the answers that have caused it. */
    @Override
    public boolean isBulk() {
      return !blocks.isEmpty();
    }
  }

  /** Asks for those batches of a main-chain block whose indexes are set. */
  record PartialBlockRequest(BlockId id, BitSet batchIndexes) implements SyncMessage {
    static PartialBlockRequest read(ByteReader reader) {
      BlockId id = BlockId.read(reader);
      byte[] bits = reader.readSizedBytes("batchIndexes", MAXIMUM_DIGEST_COUNT / Byte.SIZE);
      InvalidDataException.require(
          bits.length > 0 && bits[bits.length - 1] != 0, "batchIndexes does not end with an index");
      return new PartialBlockRequest(id, BitSet.valueOf(bits));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(id).writeSizedBytes(batchIndexes.toByteArray());
    }
  }

  /** Those requested batches that the sender holds. */
  record PartialBlockResponse(BlockId id, List<Batch> batches) implements SyncMessage {
    static PartialBlockResponse read(ByteReader reader) {
      return new PartialBlockResponse(
          BlockId.read(reader), reader.readList("batches", MAXIMUM_DIGEST_COUNT, Batch::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(id).writeList(batches);
    }

    @Override
    public boolean isBulk() {
      return true;
    }

    @Override
    public Priority getPriority() {
      return Priority.REQUIRED;
    }
  }

  /**
   * Asks for main-chain blocks. Those of epochs below {@code wholeEpoch} may be content-only.
   *
   * @param fingerprints the first eight bytes of the digests of batches that the sender holds
   */
  record ContentRequest(List<BlockId> ids, int wholeEpoch, List<Long> fingerprints)
      implements SyncMessage {
    static ContentRequest read(ByteReader reader) {
      return new ContentRequest(
          reader.readList("ids", MAXIMUM_BLOCK_COUNT, BlockId::read),
          reader.readEpoch(),
          reader.readList("fingerprints", BatchReference.MAXIMUM_COUNT, ByteReader::readLong));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeList(ids).writeInt(wholeEpoch).writeList(fingerprints, ByteWriter::writeLong);
    }
  }

  /**
   * Like {@link BlockResponse}. It also answers a {@link BlockRequest} whose first block the sender
   * holds content-only. {@code blocks} lack the entries for which {@code references} stand.
   */
  record ContentResponse(
      BlockId firstId, List<CompactBlock> blocks, List<BatchReference> references)
      implements SyncMessage {
    static ContentResponse read(ByteReader reader) {
      return new ContentResponse(
          BlockId.read(reader),
          reader.readList("blocks", MAXIMUM_BLOCK_COUNT, CompactBlock::read),
          reader.readList("references", BatchReference.MAXIMUM_COUNT, BatchReference::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(firstId).writeList(blocks).writeList(references);
    }

    @Override
    public boolean isBulk() {
      return true;
    }

    @Override
    public Priority getPriority() {
      return Priority.REQUIRED;
    }
  }

  /** Asks for the manifest of the receiver's highest certified checkpoint. */
  record ManifestRequest() implements SyncMessage {
    @Override
    public void write(ByteWriter writer) {}
  }

  /**
   * A checkpoint's certificate, its block, the history below it, and the first leaves of its state
   * root.
   */
  record ManifestResponse(
      Certificate checkpoint, FullBlock block, MerkleFrontier history, ManifestPage firstPage)
      implements SyncMessage {
    static ManifestResponse read(ByteReader reader) {
      return new ManifestResponse(
          Certificate.read(reader),
          FullBlock.read(reader),
          MerkleFrontier.read(reader),
          ManifestPage.read(reader));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(checkpoint).write(block).write(history).write(firstPage);
    }

    @Override
    public boolean isBulk() {
      return true;
    }
  }

  record ManifestPageRequest(Digest stateRoot, int pageIndex) implements SyncMessage {
    static ManifestPageRequest read(ByteReader reader) {
      return new ManifestPageRequest(
          Digest.read(reader), reader.readInt("pageIndex", ManifestPage.MAXIMUM_PAGE_COUNT));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(stateRoot).writeInt(pageIndex);
    }
  }

  /** {@code page} is null if the sender no longer holds that state, or it has no such page. */
  record ManifestPageResponse(ManifestPageRequest request, @Nullable ManifestPage page)
      implements SyncMessage {
    static ManifestPageResponse read(ByteReader reader) {
      return new ManifestPageResponse(
          ManifestPageRequest.read(reader), reader.readOptional(ManifestPage::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(request).writeOptional(page);
    }

    @Override
    public boolean isBulk() {
      return true;
    }
  }

  record ChunkRequest(Digest stateRoot, int firstIndex, int count) implements SyncMessage {
    static ChunkRequest read(ByteReader reader) {
      return new ChunkRequest(
          Digest.read(reader),
          reader.readInt("firstIndex", ManifestPage.MAXIMUM_CHUNK_COUNT),
          reader.readInt("count", MAXIMUM_CHUNK_COUNT));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(stateRoot).writeInt(firstIndex).writeInt(count);
    }
  }

  /** A prefix of the requested chunks; none if the sender no longer holds that state. */
  record ChunkResponse(Digest stateRoot, int firstIndex, List<byte[]> chunks)
      implements SyncMessage {
    static ChunkResponse read(ByteReader reader) {
      return new ChunkResponse(
          Digest.read(reader),
          reader.readInt("firstIndex", ManifestPage.MAXIMUM_CHUNK_COUNT),
          reader.readList(
              "chunks",
              MAXIMUM_CHUNK_COUNT,
              chunk -> chunk.readSizedBytes("chunk", MAXIMUM_LENGTH)));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(stateRoot).writeInt(firstIndex).writeList(chunks, ByteWriter::writeSizedBytes);
    }

    @Override
    public boolean isBulk() {
      return true;
    }
  }

  /** Asks which block has {@code height} in the history of the block at {@code treeSize}. */
  record AncestorRequest(long height, long treeSize) implements SyncMessage {
    static AncestorRequest read(ByteReader reader) {
      AncestorRequest request =
          new AncestorRequest(reader.readCounter("height"), reader.readCounter("treeSize"));
      InvalidDataException.require(
          request.height < request.treeSize,
          "height=%d is not below treeSize=%d",
          request.height,
          request.treeSize);
      return request;
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(height).writeLong(treeSize);
    }
  }

  /** The block's hash and history path; a zero hash if the sender lacks the block. */
  record AncestorResponse(AncestorRequest request, Digest hash, List<Digest> path)
      implements SyncMessage {
    static AncestorResponse read(ByteReader reader) {
      return new AncestorResponse(
          AncestorRequest.read(reader),
          Digest.read(reader),
          reader.readList("path", Merkle.MAXIMUM_PATH_LENGTH, Digest::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(request).write(hash).writeList(path);
    }
  }
}
