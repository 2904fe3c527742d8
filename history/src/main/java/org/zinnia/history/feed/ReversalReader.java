package org.zinnia.history.feed;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.history.branch.BranchListing;
import org.zinnia.history.branch.BranchReader;
import org.zinnia.history.branch.ChainSource;
import org.zinnia.history.branch.DisplacedBranch;
import org.zinnia.history.branch.DisplacedEntry;
import org.zinnia.history.branch.SurvivingResults;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.history.receipt.Disclosure;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;

/** Reads one bank's reversals, block by block, from the displaced branches. Not thread-safe. */
final class ReversalReader {
  private static final Comparator<FeedCursor.BranchPosition> POSITION_ORDER =
      Comparator.comparingLong(FeedCursor.BranchPosition::height)
          .thenComparingInt(FeedCursor.BranchPosition::leafIndex);

  private final ChainSource chain;
  private final FeedFilter filter;
  private final BiPredicate<Batch, Integer> selector;
  private final long startHeight;
  private final Map<Digest, FeedCursor.BranchPosition> positions;

  /** The listing of which every reversal has been delivered. */
  private @Nullable BranchListing finishedListing;

  /** The last argument of {@link #inheritPositions}. */
  private @Nullable BranchListing inheritedListing;

  /**
   * Those of the last batch, by height. The next displaced block's entries are in the same blocks,
   * and the caller has verified these certificates already.
   */
  private Map<Long, BlockProof> currentProofs = Map.of();

  private int currentProofEpoch;
  private boolean hasReadBlock;

  /** Null unless a block has been read since the last {@link #clearPassedBlock}. */
  private @Nullable BranchBlock passedBlock;

  /** Keeps the surviving blocks of the last batch, which a shared cache can evict meanwhile. */
  private @Nullable Search search;

  private record Search(
      BranchReader view, int epoch, long forgottenHeight, SurvivingResults results) {}

  /** {@code proven} is null unless the block's reversals have needed its proofs. */
  private record BranchBlock(BranchReader view, BlockId id, @Nullable PassedBlock proven) {}

  ReversalReader(
      ChainSource chain,
      FeedFilter filter,
      long startHeight,
      Map<Digest, FeedCursor.BranchPosition> positions) {
    this(chain, filter, (_, _) -> true, startHeight, positions);
  }

  /** Of the entries that {@code filter} shows, reads the openings and those of {@code selector}. */
  ReversalReader(
      ChainSource chain,
      FeedFilter filter,
      BiPredicate<Batch, Integer> selector,
      long startHeight,
      Map<Digest, FeedCursor.BranchPosition> positions) {
    this.chain = chain;
    this.filter = filter;
    this.selector = selector;
    this.startHeight = startHeight;
    this.positions = new LinkedHashMap<>(positions);
  }

  Map<Digest, FeedCursor.BranchPosition> getPositions() {
    return Collections.unmodifiableMap(new LinkedHashMap<>(positions));
  }

  boolean hasReadBlock() {
    return hasReadBlock;
  }

  void clearPassedBlock() {
    passedBlock = null;
  }

  /** See {@link FeedReader#findPassedBlock}. */
  @Nullable PassedBlock findPassedBlock(ChainHead head) {
    if (passedBlock == null) {
      return null;
    }
    if (passedBlock.proven != null) {
      return passedBlock.proven;
    }
    try {
      return proveBlock(
          chain.createReader(head),
          passedBlock.view,
          chain.getStore().requireHeader(passedBlock.id));
    } catch (DataUnavailableException exception) {
      return null;
    }
  }

  /**
   * Returns the next reversals in the state {@code REVERSING}, or else an empty batch.
   *
   * @param wasDelivered selects the displaced blocks whose events the feed has delivered
   */
  FeedBatch readBatch(ChainHead head, BranchListing listing, Predicate<BlockId> wasDelivered) {
    if (listing == finishedListing) {
      return FeedBatch.createEmpty(FeedBatch.State.CURRENT);
    }
    // A feed with openings needs the common blocks again under each certificate.
    if (listing != inheritedListing && !filter.includesOpenings()) {
      inheritPositions(listing);
      inheritedListing = listing;
    }
    for (BlockId tip : listing.missingTips()) {
      if (isUndelivered(tip)) {
        throw new DataUnavailableException(
            "the replica does not hold the displaced branch up to height " + tip.height() + " yet");
      }
    }
    FeedBatch.State state =
        listing.missingLateCertificates().stream()
                .map(Certificate::getBlockId)
                .anyMatch(this::isUndelivered)
            ? FeedBatch.State.UNPROVEN_REVERSALS
            : FeedBatch.State.CURRENT;
    for (BranchReader view : listing.views()) {
      DisplacedBranch branch = view.getBranch();
      BlockId id = findNextBlock(branch, listing);
      if (id == null) {
        continue;
      }
      List<Proof> causes = chain.createReader(head).findCauses(branch.getEpoch());
      if (causes != null) {
        return readBlock(head, view, id, causes, wasDelivered.test(id));
      }
      if (branch.listOwnBlocks().stream().anyMatch(wasDelivered)) {
        throw new MissingReversalsException(
            "the replica cannot prove yet who displaced the block at height " + id.height(),
            branch.getForkHeight());
      }
      state = FeedBatch.State.UNPROVEN_REVERSALS;
    }
    search = null;
    finishedListing = state == FeedBatch.State.CURRENT ? listing : null;
    return FeedBatch.createEmpty(state);
  }

  /**
   * Advances each branch past the blocks that were delivered under another tip: an ancestor, which
   * the listing can omit, or the tip of a listed branch with common blocks.
   */
  private void inheritPositions(BranchListing listing) {
    for (BranchReader view : listing.views()) {
      DisplacedBranch branch = view.getBranch();
      for (BlockId ancestor : branch.chain()) {
        inheritPosition(branch.getTip(), ancestor, ancestor.height());
      }
      for (BranchReader other : listing.views()) {
        if (other == view || other.getBranch().getEpoch() != branch.getEpoch()) {
          continue;
        }
        branch.chain().stream()
            .takeWhile(other.getBranch()::containsBlock)
            .mapToLong(BlockId::height)
            .max()
            .ifPresent(
                height -> inheritPosition(branch.getTip(), other.getBranch().getTip(), height));
      }
    }
  }

  /** The branches of {@code tip} and {@code sourceTip} are equal up to {@code commonHeight}. */
  private void inheritPosition(BlockId tip, BlockId sourceTip, long commonHeight) {
    FeedCursor.BranchPosition source = positions.get(sourceTip.hash());
    if (source != null) {
      positions.merge(
          tip.hash(),
          source.height() < commonHeight ? source : new FeedCursor.BranchPosition(commonHeight, 0),
          BinaryOperator.maxBy(POSITION_ORDER));
    }
  }

  private boolean isUndelivered(BlockId tip) {
    return tip.height() > Math.max(startHeight, getPosition(tip).height());
  }

  private @Nullable BlockId findNextBlock(DisplacedBranch branch, BranchListing listing) {
    BlockId tip = branch.getTip();
    // Only a common certificate shows that an opening is on a transfer's branch.
    List<BlockId> blocks = filter.includesOpenings() ? branch.chain() : branch.listOwnBlocks();
    long height = Math.max(getPosition(tip).height(), blocks.getFirst().height() - 1);
    if (tip.height() <= Math.max(startHeight, height)) {
      return null;
    }
    // A replica that learned the certificates in another order divides the blocks differently.
    for (BranchReader other : listing.views()) {
      if (other.getBranch().containsBlock(tip)) {
        height = Math.max(height, getPosition(other.getBranch().getTip()).height());
      }
    }
    return height >= tip.height()
        ? null
        : branch.chain().get((int) (height - branch.getForkHeight()));
  }

  private FeedBatch readBlock(
      ChainHead head, BranchReader view, BlockId id, List<Proof> causes, boolean wasDelivered) {
    DisplacedBranch branch = view.getBranch();
    FeedCursor.BranchPosition position = getPosition(branch.getTip());
    boolean isShared = id.height() < branch.listOwnBlocks().getFirst().height();
    BlockHeader header = chain.getStore().getHeader(id);
    if (header != null) {
      chain.getResults().prefetchAbove(header, branch::findBlockId, true);
    }
    List<DisplacedEntry> entries = new ArrayList<>();
    int nextLeafIndex =
        DisplacedEntry.visitEntries(
            branch.getEpoch(),
            id,
            position.height() == id.height() - 1 ? position.leafIndex() : 0,
            getSurvivingResults(head, view),
            isShared ? filter::isOpeningCandidate : this::isCandidate,
            entry -> {
              if (isShared
                  ? filter.isReportedOpening(entry)
                  : filter.isReported(entry, wasDelivered)) {
                entries.add(restrictEntry(entry));
              }
              return entries.size() < FeedReader.MAXIMUM_BATCH_EVENT_COUNT;
            });
    BlockReversals reversals = entries.isEmpty() ? null : proveEntries(head, view, entries, causes);
    positions.put(
        branch.getTip().hash(),
        nextLeafIndex < 0
            ? new FeedCursor.BranchPosition(id.height(), 0)
            : new FeedCursor.BranchPosition(id.height() - 1, nextLeafIndex));
    passedBlock = new BranchBlock(view, id, reversals == null ? null : reversals.block());
    hasReadBlock = true;
    return new FeedBatch(List.of(), reversals, wasDelivered, FeedBatch.State.REVERSING);
  }

  private boolean isCandidate(Batch batch, int index) {
    return filter.isCandidate(batch, index)
        && (selector.test(batch, index) || filter.isOpeningCandidate(batch, index));
  }

  private SurvivingResults getSurvivingResults(ChainHead head, BranchReader view) {
    int epoch = head.history().getEpoch();
    long forgottenHeight = chain.createReader(head).getForgottenHeight();
    if (search == null
        || !search.view.equals(view)
        || search.epoch != epoch
        || search.forgottenHeight != forgottenHeight) {
      search =
          new Search(
              view,
              epoch,
              forgottenHeight,
              SurvivingResults.createCurrent(
                  chain.getResults(), view.getBranch(), forgottenHeight));
    }
    return search.results;
  }

  private static PassedBlock proveBlock(ChainReader reader, BranchReader view, BlockHeader header) {
    return new PassedBlock(
        view.createBlockProof(header),
        reader.readDisplacement(view.getBranch().getEpoch(), header.height()));
  }

  private DisplacedEntry restrictEntry(DisplacedEntry entry) {
    ResultReader.Result current = entry.current();
    return current == null
            || current.hasSameOperation(entry.previous())
            || Disclosure.isVisible(
                entry.previous().getContent(),
                current.getContent(),
                current.getOutcome(),
                bank -> bank == filter.bank())
        ? entry
        : new DisplacedEntry(entry.epoch(), entry.previous(), null);
  }

  private BlockReversals proveEntries(
      ChainHead head, BranchReader view, List<DisplacedEntry> entries, List<Proof> causes) {
    ChainReader reader = chain.createReader(head);
    PassedBlock block = proveBlock(reader, view, entries.getFirst().previous().getHeader());
    Map<Long, BlockProof> proofsByHeight = new HashMap<>();
    Map<Long, BlockProof> previousProofs =
        currentProofEpoch == head.history().getEpoch() ? currentProofs : Map.of();
    for (DisplacedEntry entry : entries) {
      ResultReader.Result current = entry.current();
      if (current != null && !proofsByHeight.containsKey(current.getHeader().height())) {
        BlockHeader header = current.getHeader();
        BlockProof previous = previousProofs.get(header.height());
        proofsByHeight.put(
            header.height(),
            previous != null && previous.isFinal() && previous.header().equals(header)
                ? previous
                : reader.readBlockProof(header));
      }
    }
    currentProofs = proofsByHeight;
    currentProofEpoch = head.history().getEpoch();
    return new BlockReversals(block, causes, entries, proofsByHeight);
  }

  private FeedCursor.BranchPosition getPosition(BlockId tip) {
    return positions.getOrDefault(tip.hash(), new FeedCursor.BranchPosition(0, 0));
  }
}
