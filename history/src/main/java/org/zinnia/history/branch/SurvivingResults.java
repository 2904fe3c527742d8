package org.zinnia.history.branch;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.history.receipt.BlockKeyIndex;
import org.zinnia.history.receipt.BlockResults;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.EntryKey;

/**
 * Finds what became of the keys of one displaced branch: the first result under each on the
 * committed chain above the fork. An earlier or a later use of a payment id is another payment,
 * because the ledger had forgotten the id in between. Not thread-safe.
 */
public final class SurvivingResults {
  private static final int RECENT_BLOCK_COUNT = 8;

  private final ResultReader reader;
  private final long forkHeight;
  private final long maximumHeight;
  private final Supplier<@Nullable BlockKeyIndex> findSubstituteIndex;

  /**
   * The blocks of the last results, newest first. The entries of one displaced block are in few
   * committed blocks, and a search of those costs a hundredth of an index lookup.
   */
  private final Deque<BlockResults> recentBlocks = new ArrayDeque<>();

  /**
   * @param findSubstituteIndex returns the index to use in place of the payment index, or null
   */
  SurvivingResults(
      ResultReader reader,
      long forkHeight,
      long maximumHeight,
      Supplier<@Nullable BlockKeyIndex> findSubstituteIndex) {
    this.reader = reader;
    this.forkHeight = forkHeight;
    this.maximumHeight = maximumHeight;
    this.findSubstituteIndex = findSubstituteIndex;
  }

  /** Ignores the blocks above {@code endHeight}, and works without the payment index. */
  public static SurvivingResults createBounded(
      ResultReader reader, DisplacedBranch branch, long endHeight) {
    long forkHeight = branch.getForkHeight();
    BlockKeyIndex index =
        new BlockKeyIndex(listCommittedIds(reader.getBlocks(), forkHeight, endHeight));
    return new SurvivingResults(
        reader,
        forkHeight,
        endHeight,
        () -> reader.getLocator().getLowestPaymentHeight() > forkHeight + 1 ? index : null);
  }

  /** Returns an index of the committed blocks from the fork to the first one after the replay. */
  static BlockKeyIndex createReplayIndex(BlockSource blocks, DisplacedBranch branch) {
    long height = branch.getForkHeight();
    BlockHeader header;
    do {
      header = blocks.requireHeader(requireCommittedId(blocks, ++height));
    } while (header.epoch() <= branch.getEpoch() || header.hasFlag(BlockHeader.REPLAY));
    return new BlockKeyIndex(listCommittedIds(blocks, branch.getForkHeight(), height));
  }

  ResultReader getReader() {
    return reader;
  }

  /** Returns null only if the key is unused. Throws {@link DataUnavailableException}. */
  public ResultReader.@Nullable Result findResult(EntryKey key) {
    for (BlockResults block : recentBlocks) {
      ResultReader.Result recent = block.findResult(key);
      if (recent != null) {
        return recent;
      }
    }
    BlockKeyIndex substitute = key.id().isSequence() ? null : findSubstituteIndex.get();
    ResultReader.Result result =
        substitute == null
            ? reader.requireFirstResult(key, forkHeight, maximumHeight)
            : substitute.findResult(key, reader);
    // A block with a higher horizon can have the second use of another id.
    if (result != null && result.getHeader().getHorizon().height() <= forkHeight) {
      recentBlocks.addFirst(result.block());
      if (recentBlocks.size() > RECENT_BLOCK_COUNT) {
        recentBlocks.removeLast();
      }
    }
    return result;
  }

  private static List<BlockId> listCommittedIds(
      BlockSource blocks, long forkHeight, long endHeight) {
    List<BlockId> ids = new ArrayList<>();
    for (long height = forkHeight + 1; height <= endHeight; height++) {
      ids.add(requireCommittedId(blocks, height));
    }
    return ids;
  }

  private static BlockId requireCommittedId(BlockSource blocks, long height) {
    BlockId id = blocks.getCommittedId(height);
    if (id == null) {
      throw new DataUnavailableException(
          "the replica does not hold the surviving block at height " + height + " yet");
    }
    return id;
  }
}
