package org.zinnia.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.codec.OmittedIfNull;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;

/**
 * Everything that a block hash covers. A voter recomputes every field except the timestamp.
 *
 * @param justifyRank the rank of the highest ancestor whose prepare certificate the leader held
 * @param resultsRoot the root over {@code resultCount} entries with their outcomes
 * @param historyRoot the root over the ids of all {@code height} earlier blocks
 * @param entryCount the sum of {@code resultCount} over this block and all earlier ones
 * @param checkpointHeight the height of the latest checkpoint block, possibly this one
 * @param timestampMillis the time of the committee's clocks; under {@link #RULES_V2} it never falls
 *     within an epoch
 * @param horizon the ledger's horizon after this block; present exactly with {@link #RULES_V4}
 */
public record BlockHeader(
    Digest chainId,
    int epoch,
    Instance instance,
    long view,
    long height,
    Digest parentHash,
    Rank justifyRank,
    Digest justifyHash,
    Digest payloadDigest,
    Digest resultsRoot,
    int resultCount,
    Digest historyRoot,
    long entryCount,
    long checkpointHeight,
    int flags,
    long timestampMillis,
    @OmittedIfNull @Nullable Horizon horizon)
    implements Encodable {
  /** The prepare certificate of this block ends its view. */
  public static final int LAST_IN_VIEW = 1;

  /** The entries come from the replay queue. */
  public static final int REPLAY = 2;

  /** The block applies an admin key rotation. */
  public static final int ROTATES_ADMIN_KEY = 4;

  /**
   * The block was built under version 2 of the consensus and replay rules. Every new block has this
   * flag; a block without it verifies under version 1.
   */
  public static final int RULES_V2 = 8;

  /** The block was built under version 3 of those rules. It also has {@link #RULES_V2}. */
  public static final int RULES_V3 = 16;

  /** The block was built under version 4, and has a horizon. It also has the earlier two flags. */
  public static final int RULES_V4 = 32;

  /** The block was built under version 5. It also has the earlier three flags. */
  public static final int RULES_V5 = 64;

  /** The flags of every new block, except that a decision and its replay can be older. */
  public static final int CURRENT_RULES = RULES_V2 | RULES_V3 | RULES_V4 | RULES_V5;

  private static final Digest EMPTY_PAYLOAD_DIGEST = EntryPayload.EMPTY.computeDigest();

  /** Throws {@link InvalidDataException} if {@code horizon} contradicts {@code flags}. */
  public BlockHeader {
    if ((horizon != null) != ((flags & RULES_V4) != 0)) {
      throw new InvalidDataException("flags=" + flags + " contradicts horizon=" + horizon);
    }
  }

  /** Returns the block at height 0: of the main chain for epoch 0, or of any epoch's change. */
  public static BlockHeader createRoot(Digest chainId, int epoch, Instance instance) {
    return new BlockHeader(
        chainId,
        epoch,
        instance,
        0,
        0,
        Digest.ZERO,
        Rank.ZERO,
        Digest.ZERO,
        EMPTY_PAYLOAD_DIGEST,
        Merkle.EMPTY_ROOT,
        0,
        Merkle.EMPTY_ROOT,
        0,
        0,
        0,
        0,
        null);
  }

  public static BlockHeader read(ByteReader reader) {
    Digest chainId = Digest.read(reader);
    int epoch = reader.readEpoch();
    Instance instance = reader.readEnum(Instance.values());
    long view = reader.readCounter("view");
    long height = reader.readCounter("height");
    Digest parentHash = Digest.read(reader);
    Rank justifyRank = Rank.read(reader);
    Digest justifyHash = Digest.read(reader);
    Digest payloadDigest = Digest.read(reader);
    Digest resultsRoot = Digest.read(reader);
    int resultCount = reader.readInt("resultCount", EntryPayload.MAXIMUM_ENTRY_COUNT);
    Digest historyRoot = Digest.read(reader);
    long entryCount = reader.readCounter("entryCount");
    long checkpointHeight = reader.readCounter("checkpointHeight");
    int flags = reader.readByte();
    return new BlockHeader(
        chainId,
        epoch,
        instance,
        view,
        height,
        parentHash,
        justifyRank,
        justifyHash,
        payloadDigest,
        resultsRoot,
        resultCount,
        historyRoot,
        entryCount,
        checkpointHeight,
        flags,
        reader.readLong(),
        (flags & RULES_V4) == 0 ? null : Horizon.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .write(chainId)
        .writeInt(epoch)
        .writeByte(instance.ordinal())
        .writeLong(view)
        .writeLong(height)
        .write(parentHash)
        .write(justifyRank)
        .write(justifyHash)
        .write(payloadDigest)
        .write(resultsRoot)
        .writeInt(resultCount)
        .write(historyRoot)
        .writeLong(entryCount)
        .writeLong(checkpointHeight)
        .writeByte(flags)
        .writeLong(timestampMillis);
    if (horizon != null) {
      writer.write(horizon);
    }
  }

  public BlockId computeId() {
    return new BlockId(height, Digest.compute(Domain.HEADER.createWriter().write(this)));
  }

  public BlockId getParentId() {
    return new BlockId(height - 1, parentHash);
  }

  public BlockId getJustifyId() {
    return new BlockId(justifyRank.height(), justifyHash);
  }

  /** Returns the rank within {@code currentEpoch}, where that epoch's starting block has view 0. */
  public Rank getRank(int currentEpoch) {
    return new Rank(epoch == currentEpoch ? view : 0, height);
  }

  /** Returns {@link Horizon#ZERO} for a block of versions 1 to 3. */
  public Horizon getHorizon() {
    return horizon == null ? Horizon.ZERO : horizon;
  }

  /** Returns whether the block's entries are too recent to be orders of {@code createdMillis}. */
  public boolean isAfterExpiry(long createdMillis) {
    return !hasFlag(REPLAY) && getHorizon().isExpired(createdMillis);
  }

  /** Returns whether the block is of versions 1 to 3, and so has legacy batches. */
  public boolean isLegacy() {
    return horizon == null;
  }

  public boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  public boolean isCheckpoint() {
    return height > 0 && checkpointHeight == height;
  }

  /** Throws unless {@code path} shows {@code ancestor} in this block's history. */
  public void verifyAncestor(BlockId ancestor, List<Digest> path) {
    Digest root = Merkle.computeRoot(ancestor.hashHistoryLeaf(), ancestor.height(), height, path);
    InvalidDataException.require(
        root.equals(historyRoot),
        "history path of height %d does not match the history root at height %d",
        ancestor.height(),
        height);
  }
}
