package org.zinnia.consensus.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.Block;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.FullBlock;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleFrontier;

/** A message between replicas. The transport authenticates the sender; nothing else is trusted. */
public sealed interface Message extends Encodable {
  int MAXIMUM_LENGTH = 16 << 20;
  int MAXIMUM_DIGEST_COUNT = EntryPayload.MAXIMUM_BATCH_COUNT;
  int MAXIMUM_HEADER_COUNT = 2048;
  int MAXIMUM_BLOCK_COUNT = 256;
  int MAXIMUM_CHUNK_COUNT = 512;

  /** Returns whether this travels on the bulk lane, which consensus messages never wait for. */
  default boolean isBulk() {
    return false;
  }

  /** A block with its leader's PREPARE vote. */
  record Proposal(Block block, Vote leaderVote) implements Message {
    static Proposal read(ByteReader reader) {
      return new Proposal(Block.read(reader), Vote.read(reader));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(block).write(leaderVote);
    }
  }

  /** The sender's own PREPARE, COMMIT, ATTEST or CONFIRM vote. */
  record VoteMessage(Vote vote) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.write(vote);
    }
  }

  /** The sender's TIMEOUT vote, with the certificate by which it entered that view. */
  record Timeout(Vote vote, @Nullable Certificate viewEntry) implements Message {
    static Timeout read(ByteReader reader) {
      return new Timeout(Vote.read(reader), reader.readOptional(Certificate::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(vote).writeOptional(viewEntry);
    }
  }

  /** Sent to the next leader after entering its view by a timeout certificate. */
  record NewView(Certificate viewEntry, @Nullable Certificate highestPrepare) implements Message {
    static NewView read(ByteReader reader) {
      return new NewView(Certificate.read(reader), reader.readOptional(Certificate::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(viewEntry).writeOptional(highestPrepare);
    }
  }

  /**
   * Asks a peer for its status with {@code nonce} and the newest votes that it holds from the
   * sender.
   */
  record Hello(long nonce) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(nonce);
    }
  }

  /**
   * Periodic gossip and the answer to a {@link Hello}. A receiver that knows more answers with the
   * missing epoch records, proofs, documents and its report.
   *
   * @param nonce the nonce of the answered hello, or 0
   * @param provenSeats the seats of {@code epoch} that the sender has proven
   * @param proofCount how many keys the sender has proven over all epochs
   * @param reporters the other seats whose report the sender holds, and its own seat once its
   *     freeze is durable
   * @param changeNumber the highest committee change that the sender holds, or -1
   * @param certificates the sender's highest certificates, and the cause of its freeze
   * @param receiverVotes in an answer, the newest votes of the receiver
   */
  record Status(
      long nonce,
      int epoch,
      BankSet provenSeats,
      int proofCount,
      BankSet reporters,
      int changeNumber,
      boolean hasWaiver,
      List<Certificate> certificates,
      List<Vote> receiverVotes)
      implements Message {
    private static final int MAXIMUM_ITEM_COUNT = 16;

    static Status read(ByteReader reader) {
      return new Status(
          reader.readLong(),
          reader.readEpoch(),
          BankSet.read(reader),
          reader.readInt(),
          BankSet.read(reader),
          reader.readInt(),
          reader.readBoolean(),
          reader.readList("certificates", MAXIMUM_ITEM_COUNT, Certificate::read),
          reader.readList("receiverVotes", MAXIMUM_ITEM_COUNT, Vote::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeLong(nonce)
          .writeInt(epoch)
          .write(provenSeats)
          .writeInt(proofCount)
          .write(reporters)
          .writeInt(changeNumber)
          .writeBoolean(hasWaiver)
          .writeList(certificates)
          .writeList(receiverVotes);
    }
  }

  record ProofMessage(Proof proof) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.write(proof);
    }
  }

  record ReportMessage(Report report) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.write(report);
    }
  }

  record EpochRecordMessage(EpochRecord record) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.write(record);
    }
  }

  record CommitteeChangeMessage(CommitteeChange change) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.write(change);
    }
  }

  record WaiverMessage(Waiver waiver) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.write(waiver);
    }
  }

  /** A batch from its origin, or the answer to a {@link BatchRequest}. */
  record BatchMessage(Batch batch) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.write(batch);
    }

    @Override
    public boolean isBulk() {
      return true;
    }
  }

  record BatchRequest(List<Digest> digests) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeList(digests);
    }
  }

  /** The oldest batches that the sender holds and that no block has ordered for a while. */
  record BatchAcknowledgement(List<Digest> digests) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeList(digests);
    }

    @Override
    public boolean isBulk() {
      return true;
    }
  }

  /** Asks for the header of {@code tip} and those of its ancestors, {@code count} in all. */
  record HeaderRequest(BlockId tip, int count) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.write(tip).writeInt(count);
    }
  }

  /** Headers in descending order from {@code tip}; none if the sender lacks it. */
  record HeaderResponse(BlockId tip, List<BlockHeader> headers) implements Message {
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
  }

  record BlockRequest(Instance instance, List<BlockId> ids) implements Message {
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
  record BlockResponse(BlockId firstId, List<FullBlock> blocks) implements Message {
    static BlockResponse read(ByteReader reader) {
      return new BlockResponse(
          BlockId.read(reader), reader.readList("blocks", MAXIMUM_BLOCK_COUNT, FullBlock::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(firstId).writeList(blocks);
    }

    @Override
    public boolean isBulk() {
      return true;
    }
  }

  /** Asks for the manifest of the receiver's highest certified checkpoint. */
  record ManifestRequest() implements Message {
    @Override
    public void write(ByteWriter writer) {}
  }

  /**
   * A checkpoint's certificate, its block, the history below it, and the leaves of its state root.
   */
  record ManifestResponse(
      Certificate checkpoint, FullBlock block, MerkleFrontier history, List<Digest> chunkHashes)
      implements Message {
    static ManifestResponse read(ByteReader reader) {
      return new ManifestResponse(
          Certificate.read(reader),
          FullBlock.read(reader),
          MerkleFrontier.read(reader),
          reader.readList("chunkHashes", MAXIMUM_LENGTH / Digest.LENGTH, Digest::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(checkpoint).write(block).write(history).writeList(chunkHashes);
    }

    @Override
    public boolean isBulk() {
      return true;
    }
  }

  record ChunkRequest(Digest stateRoot, int firstIndex, int count) implements Message {
    static ChunkRequest read(ByteReader reader) {
      return new ChunkRequest(
          Digest.read(reader),
          reader.readInt("firstIndex", 1 << 30),
          reader.readInt("count", MAXIMUM_CHUNK_COUNT));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(stateRoot).writeInt(firstIndex).writeInt(count);
    }
  }

  /** A prefix of the requested chunks; none if the sender no longer holds that state. */
  record ChunkResponse(Digest stateRoot, int firstIndex, List<byte[]> chunks) implements Message {
    static ChunkResponse read(ByteReader reader) {
      return new ChunkResponse(
          Digest.read(reader),
          reader.readInt("firstIndex", 1 << 30),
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
  record AncestorRequest(long height, long treeSize) implements Message {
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
      implements Message {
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

  /** Asks for a {@link Pong} with {@code nonce} at once, to measure the round trip. */
  record Ping(long nonce) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(nonce);
    }
  }

  record Pong(long nonce) implements Message {
    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(nonce);
    }
  }
}
