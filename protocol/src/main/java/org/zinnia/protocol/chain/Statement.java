package org.zinnia.protocol.chain;

import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.hash.Digest;

/**
 * The one layout of everything that a replica key signs. Fields that a kind does not use are zero.
 *
 * @param rank the block's rank; only the view for a timeout, only the height for a checkpoint
 * @param justifyRank the block's justify rank, or the highest commit-voted rank of a report
 * @param isLastInView whether the block has the last-in-view flag
 * @param dataDigest the state root of a checkpoint, or the digest of a report's body
 */
public record Statement(
    StatementKind kind,
    int epoch,
    Instance instance,
    Rank rank,
    Digest blockHash,
    Rank justifyRank,
    boolean isLastInView,
    Digest dataDigest)
    implements Encodable {

  public static Statement forBlock(StatementKind kind, BlockHeader header) {
    return new Statement(
        kind,
        header.epoch(),
        header.instance(),
        header.getRank(header.epoch()),
        header.computeId().hash(),
        header.justifyRank(),
        header.hasFlag(BlockHeader.LAST_IN_VIEW),
        Digest.ZERO);
  }

  public static Statement forTimeout(int epoch, Instance instance, long view) {
    return new Statement(
        StatementKind.TIMEOUT,
        epoch,
        instance,
        new Rank(view, 0),
        Digest.ZERO,
        Rank.ZERO,
        false,
        Digest.ZERO);
  }

  public static Statement forAttestation(int epoch, BlockId block, Digest stateRoot) {
    return new Statement(
        StatementKind.ATTEST,
        epoch,
        Instance.MAIN,
        new Rank(0, block.height()),
        block.hash(),
        Rank.ZERO,
        false,
        stateRoot);
  }

  public static Statement forReport(int epoch, Rank justifyRank, Digest bodyDigest) {
    return new Statement(
        StatementKind.REPORT,
        epoch,
        Instance.MAIN,
        Rank.ZERO,
        Digest.ZERO,
        justifyRank,
        false,
        bodyDigest);
  }

  public static Statement read(ByteReader reader) {
    StatementKind kind = reader.readEnum(StatementKind.values());
    return new Statement(
        kind,
        reader.readEpoch(),
        reader.readEnum(Instance.values()),
        Rank.read(reader),
        Digest.read(reader),
        Rank.read(reader),
        reader.readBoolean(),
        hasDataDigest(kind) ? Digest.read(reader) : Digest.ZERO);
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeByte(kind.ordinal())
        .writeInt(epoch)
        .writeByte(instance.ordinal())
        .write(rank)
        .write(blockHash)
        .write(justifyRank)
        .writeBoolean(isLastInView);
    if (hasDataDigest(kind)) {
      writer.write(dataDigest);
    }
  }

  public Statement withKind(StatementKind otherKind) {
    return new Statement(
        otherKind, epoch, instance, rank, blockHash, justifyRank, isLastInView, dataDigest);
  }

  public long getView() {
    return rank.view();
  }

  public long getHeight() {
    return rank.height();
  }

  public BlockId getBlockId() {
    return new BlockId(rank.height(), blockHash);
  }

  /**
   * Returns the view that a certificate of this statement proves to have started. Leaders repeat
   * every {@code seatCount} views, so a last block keeps the leader. A timeout gives the next
   * leader, and outranks a last block of the same view.
   */
  public long getProvenView(int seatCount) {
    if (kind == StatementKind.TIMEOUT) {
      return getView() + seatCount + 1;
    }
    return isLastInView ? getView() + seatCount : getView();
  }

  public byte[] createSignedBytes(Digest chainId) {
    return Domain.STATEMENT.createWriter().write(chainId).write(this).toBytes();
  }

  private static boolean hasDataDigest(StatementKind kind) {
    return kind.isCheckpoint() || kind == StatementKind.REPORT;
  }
}
