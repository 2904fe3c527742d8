package org.zinnia.consensus.evidence;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.evidence.Offense;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;

/**
 * Finds the certificate on a conflicting branch whose signers broke a rule by also signing a commit
 * certificate.
 */
public final class ProofExtractor {
  /** Later certificates have other signers, so testing a few of them can name more culprits. */
  private static final int NEIGHBOR_COUNT = 8;

  private static final int CACHED_BLOCK_COUNT = 1_024;

  private final ReplicaContext context;
  private final BlockFetcher fetcher;
  private final ProofPool proofs;

  /** Every displaced receipt's certificate leads to the same few blocks of each view. */
  private final Map<BlockId, Block> recentBlocks = new BoundedMap<>(CACHED_BLOCK_COUNT);

  public ProofExtractor(ReplicaContext context, BlockFetcher fetcher, ProofPool proofs) {
    this.context = context;
    this.fetcher = fetcher;
    this.proofs = proofs;
  }

  /**
   * {@code conflicting} is a certificate of the same epoch and of equal or higher rank, for a block
   * of {@code branch}, which does not contain the block of {@code committed}. Returns false while a
   * needed block is being fetched.
   */
  public boolean extractProofs(Certificate committed, Certificate conflicting, Branch branch) {
    if (addProof(committed, conflicting, branch)) {
      return true;
    }
    long tipHeight = conflicting.getRank().height();
    long height = findFirstHeightJustifiedAt(committed, branch, tipHeight);
    for (long next = height; next <= Math.min(tipHeight, height + NEIGHBOR_COUNT); next++) {
      BlockId id = branch.getId(next);
      Block block = id == null ? null : readBlock(id);
      if (id != null && block == null && next == height) {
        fetcher.requestLateBlocks(List.of(id), conflicting.signers());
        return false;
      }
      Certificate justify = block == null ? null : block.justify();
      if (justify != null) {
        addProof(committed, justify, branch);
      }
    }
    return true;
  }

  /**
   * Justify ranks never fall along a chain. The justify block of the first block that reaches the
   * committed rank has itself a lower justify rank, so its certificate is the contradiction.
   */
  private long findFirstHeightJustifiedAt(Certificate committed, Branch branch, long tipHeight) {
    long startHeight = context.getHistory().getStartHeader(committed.statement().epoch()).height();
    long low = Math.max(startHeight + 1, context.getStore().getLowestHeight());
    long high = tipHeight;
    while (low < high) {
      long middle = low + (high - low) / 2;
      BlockHeader header = branch.getHeader(middle);
      if (header == null || header.justifyRank().isBelow(committed.getRank())) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the block without its payload, or null. */
  private @Nullable Block readBlock(BlockId id) {
    Block block = recentBlocks.get(id);
    FullBlock stored = block == null ? fetcher.getBlock(id) : null;
    if (stored != null) {
      block = stored.block().omitPayload();
      recentBlocks.put(id, block);
    }
    return block;
  }

  /** Returns whether the two certificates contradict each other. */
  private boolean addProof(Certificate committed, Certificate other, Branch branch) {
    Statement first = committed.statement();
    Statement second = other.statement();
    Proof.Divergence divergence =
        Offense.isSameView(first, second) && first.getHeight() < second.getHeight()
            ? findDivergence(branch, first.getBlockId(), second.getHeight())
            : null;
    if (divergence == null && Offense.find(first, second) == null) {
      return false;
    }
    proofs.addContradiction(
        committed, other, divergence, context.getHistory().getCommittee(first.epoch()));
    return true;
  }

  private Proof.@Nullable Divergence findDivergence(
      Branch branch, BlockId lower, long higherHeight) {
    BlockId ancestor = branch.getId(lower.height());
    BlockHeader header = branch.getHeader(higherHeight);
    List<Digest> path = branch.findHistoryPath(context.getStore(), lower.height(), higherHeight);
    return ancestor == null || ancestor.equals(lower) || header == null || path == null
        ? null
        : new Proof.Divergence(header, ancestor.hash(), path);
  }
}
