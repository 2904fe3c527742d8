package org.zinnia.consensus.sync;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;

/**
 * Fetches the main-chain blocks behind certified hashes: headers backward until they meet the
 * committed chain, then blocks from several peers at once, straight to the store. As a block source
 * it adds the fetched headers to the store.
 */
public final class BlockFetcher implements BlockSource {
  private static final int MAXIMUM_HEADER_REQUESTS = 8;
  private static final int MAXIMUM_OVERTAKING_COUNT = 64;

  /** Fetching a block again with this many of its entries costs more than a wait. */
  private static final int MINIMUM_AWAITED_ENTRY_COUNT = 4_096;

  /** About 400 MB. Only an epoch change needs more than one catch-up window of them. */
  static final int MAXIMUM_HEADER_COUNT = 1 << 20;

  private record DownloadKey(BlockId tip, int maximumEpoch) {}

  private final ReplicaContext context;
  private final ChainStore store;
  private final SourceSelector selector;
  final AncestorFetcher ancestors;

  private final RequestTable<BlockId, BlockId> headerRequests;
  private final BlockTransfers transfers;
  private final PartialBlockTransfers partialTransfers;
  private final SignatureGap signatureGap;
  private final Map<BlockId, BlockHeader> headers = new BoundedMap<>(MAXIMUM_HEADER_COUNT);

  /** For each requested header, the highest epoch that it may have. */
  private final Map<BlockId, Integer> neededHeaders = new BoundedMap<>(256);

  private final Map<DownloadKey, BranchDownload> downloads = new LinkedHashMap<>();
  private final HeldProposals proposals = new HeldProposals();
  final BatchOffers offers = new BatchOffers();
  final LateFetchBudget lateBudget = new LateFetchBudget();
  private @Nullable HeaderRanges ranges;
  private @Nullable CatchUpWindows windows;
  private Predicate<BlockId> deriver = _ -> false;
  private long fetchedBytes;
  private long changeCount;
  private long lastCommitMillis = Long.MIN_VALUE;
  private long commitTimestampMillis;
  private long unpushedHeight = -1;
  private boolean isFrozen;
  private boolean isRecovering;

  public BlockFetcher(ReplicaContext context) {
    this.context = context;
    store = context.getStore();
    selector = new SourceSelector(context);
    ancestors = new AncestorFetcher(context, selector);

    headerRequests =
        new RequestTable<>(
            context, selector, MAXIMUM_HEADER_REQUESTS, RequestTimeout.createAdaptive(context));
    transfers = new BlockTransfers(context, this, selector);
    partialTransfers = new PartialBlockTransfers(context, this, proposals, selector);
    signatureGap = new SignatureGap(store);
  }

  @Override
  public @Nullable FullBlock getBlock(BlockId id) {
    return store.getBlock(id);
  }

  @Override
  public @Nullable BlockHeader getHeader(BlockId id) {
    BlockHeader header = headers.get(id);
    return header != null ? header : store.getHeader(id);
  }

  /** Any thread. */
  @Override
  public @Nullable BlockId getCommittedId(long height) {
    return ancestors.getCommittedId(height);
  }

  @Override
  public long getLowestHeight() {
    return store.getLowestHeight();
  }

  /**
   * Returns the download of a certified block and its ancestors. It advances only while it is
   * polled.
   *
   * @param holders the seats to ask first
   */
  public BranchDownload getDownload(BlockId tip, BankSet holders) {
    return getDownload(tip, context.getEpoch(), holders);
  }

  /** The download never completes if one of its blocks is of a later epoch than the certificate. */
  public BranchDownload getDownload(Certificate certificate) {
    return getDownload(
        certificate.getBlockId(), certificate.statement().epoch(), certificate.signers());
  }

  /**
   * Returns the download of the next window toward a commit certificate of the current epoch, or
   * null while the end of that window is unknown.
   */
  public @Nullable BranchDownload pollNextWindow(Certificate target) {
    if (!CatchUpWindows.isBeyondWindow(context, target.getBlockId())) {
      windows = null;
      return getDownload(target);
    }
    if (windows == null || !windows.getTargetId().equals(target.getBlockId())) {
      windows = new CatchUpWindows(context, this, target);
    }
    BlockId end = windows.pollWindowEnd();
    return end == null ? null : getDownload(end, target.signers());
  }

  /** Lets the download of a closed epoch's certificate use the budget of {@code presenter}. */
  public void setPresentedCertificate(int presenter, Certificate certificate) {
    lateBudget.setPresentedTip(presenter, certificate.getBlockId());
  }

  /** Like {@link #getCommittedId}, but asks the peers for a height that is not backfilled yet. */
  public @Nullable BlockId pollCommittedId(long height) {
    if (!ancestors.isKnown(height)) {
      ancestors.requestId(height);
    }
    return getCommittedId(height);
  }

  /**
   * Keeps a proposal whose structure and justify certificate are verified, so that its block need
   * not be requested if {@code batches} has all its batches then.
   */
  public void addProposal(BlockId id, Block block, Function<Digest, @Nullable Batch> batches) {
    proposals.addProposal(id, block, batches, context.getTimeMillis());
  }

  /**
   * Stores the block of a prepare certificate and its ancestors, as far as they can be assembled.
   */
  public void storeProposals(BlockId preparedId) {
    FullBlock block;
    BlockId id = preparedId;
    while (!store.hasBlock(id) && (block = storeProposal(id)) != null) {
      id = block.getHeader().getParentId();
    }
  }

  /** Stores the held proposals that {@code committedId} covers and that have their batches. */
  public void storeCommittedProposals(BlockId committedId, Consumer<FullBlock> onStored) {
    long tipHeight = Objects.requireNonNull(store.getCommittedTip()).height();
    for (FullBlock block : proposals.takeCommittedBlocks(committedId)) {
      if (block.getHeader().height() > tipHeight) {
        storeAssembledBlock(block.getHeader().computeId(), block);
        onStored.accept(block);
      }
    }
  }

  /** Lets a recovery take the block's batches from the store instead of a peer. */
  public void recordCommittedBlock(BlockId id, FullBlock block) {
    offers.addCommittedBlock(id, block);
  }

  /** Call this for each new commit certificate. */
  public void recordCommit(BlockId id) {
    lastCommitMillis = context.getTimeMillis();
    recordTimestamp(proposals.findHeader(id));
  }

  /** Call this while the origins send this replica no batches. */
  public void setUnpushedHeight(long height) {
    unpushedHeight = height;
  }

  /** Returns whether fetching the block would repeat batches that are waiting on the links. */
  public boolean isBehindBacklog(BlockId id) {
    return context.isBacklogged() && id.height() > unpushedHeight;
  }

  /** {@code newDeriver} returns whether it stores a certified block, so that none is requested. */
  public void setDeriver(Predicate<BlockId> newDeriver) {
    deriver = newDeriver;
  }

  /**
   * Requests the headers below the commit certificate of the first call in this epoch change.
   *
   * @param sharedHeight the highest height at which that branch is expected to be committed here
   */
  public void requestHeaderRanges(Certificate tip, long sharedHeight) {
    if (ranges == null && isFrozen) {
      ranges = new HeaderRanges(context, selector, tip, sharedHeight);
    } else if (ranges != null) {
      // After a partition, the holders are only just connecting.
      ranges.sendRequests();
    }
  }

  /** The main chain of this epoch validates no further block, so content is enough for it too. */
  public void beginEpochChange() {
    isFrozen = true;
    offers.beginEpochChange();
    windows = null;
  }

  /** Call this with true from a freeze until the replay is committed. */
  public void setRecovering(boolean isReplicaRecovering) {
    isRecovering = isReplicaRecovering;
  }

  public SignatureGap getSignatureGap() {
    return signatureGap;
  }

  public void beginEpoch() {
    isFrozen = false;
    ranges = null;
    windows = null;

    proposals.clearProposals();
    lateBudget.renewBudget();
    commitTimestampMillis = 0;
    unpushedHeight = -1;
  }

  /** Forgets all branches, after the committed chain was cut or replaced. */
  public void resetDownloads() {
    downloads.clear();
    changeCount++;
  }

  public long getFetchedBytes() {
    return fetchedBytes;
  }

  /** Expires requests and downloads. Call this periodically. */
  public void runTimers() {
    ancestors.runTimers();

    headerRequests.expireRequests(_ -> {});
    if (isRecovering() || headerRequests.isTimeoutRaised()) {
      headerRequests.repeatSlowRequests(id -> getHeader(id) == null);
    }
    transfers.runTimers();
    partialTransfers.runTimers();
    if (ranges != null) {
      ranges.sendRequests();
    }
    downloads.values().removeIf(BranchDownload::isIdle);
    changeCount++;
  }

  /**
   * Requests blocks whose hashes are certified; returns how many of {@code ids} are stored or
   * requested.
   */
  public int requestBlocks(List<BlockId> ids, BankSet holders) {
    lateBudget.exemptBlocks(ids);
    return requestLateBlocks(ids, holders);
  }

  /** The same for blocks that a closed epoch's keys may have invented. */
  public int requestLateBlocks(List<BlockId> ids, BankSet holders) {
    return transfers.requestBlocks(ids, holders, BlockTransfers.Form.ANY);
  }

  /** Like {@link #requestBlocks}, but without signatures during a recovery. */
  public int requestContent(List<BlockId> ids, BankSet holders) {
    lateBudget.exemptBlocks(ids);
    return transfers.requestBlocks(
        ids,
        holders,
        isRecovering() || overtakesBackfill(ids)
            ? BlockTransfers.Form.CONTENT
            : BlockTransfers.Form.ANY);
  }

  /**
   * Returns whether {@code ids} are a few new blocks of this epoch, whose answer would wait behind
   * those of the backfill. The answer to a content request has priority, and has them whole.
   */
  private boolean overtakesBackfill(List<BlockId> ids) {
    return store.getLowestHeight() > 0
        && ids.size() <= MAXIMUM_OVERTAKING_COUNT
        && ids.getFirst().height()
            > Math.max(
                Objects.requireNonNull(store.getCommittedTip()).height(),
                context.getHistory().getStartHeader(context.getEpoch()).height());
  }

  /** The same, but also for blocks that are stored content-only. */
  public int requestWholeBlocks(List<BlockId> ids, BankSet holders) {
    return transfers.requestBlocks(ids, holders, BlockTransfers.Form.WHOLE);
  }

  public void onHeaderResponse(Peer peer, SyncMessage.HeaderResponse response) {
    boolean isUseful = !response.headers().isEmpty() && getHeader(response.tip()) == null;
    boolean wasRequested = headerRequests.acceptAnswer(response.tip(), peer, isUseful) != null;
    changeCount++;
    if (wasRequested && response.headers().isEmpty()) {
      selector.recordMiss(peer);
    }
    // An answer after the timeout is still used: on a slow link every answer may be late.
    Integer maximumEpoch = neededHeaders.get(response.tip());
    if (maximumEpoch == null) {
      return;
    }
    BlockId id = response.tip();
    for (BlockHeader header : response.headers()) {
      if (Branch.isCommitted(store, id)) {
        return;
      }
      if (!header.computeId().equals(id)) {
        selector.recordFailure(peer);
        throw new InvalidDataException(
            "header at height " + id.height() + " does not match its hash");
      }
      // Otherwise a peer that pushes one header at a time would void every requested answer.
      if (headerRequests.findPeer(id) == null) {
        neededHeaders.remove(id);
      }
      if (header.epoch() > maximumEpoch) {
        // The certificate is at fault, not the peer.
        return;
      }
      if (!store.hasBlock(id)) {
        if (maximumEpoch < context.getEpoch()) {
          lateBudget.chargeHeader(response.tip(), id);
        }
        headers.put(id, header);
        recordTimestamp(header);
      }
      id = header.getParentId();
    }
  }

  public void onRangeResponse(Peer peer, SyncMessage.RangeResponse response) {
    HeaderRanges current = ranges;
    if (current == null) {
      return;
    }
    changeCount++;
    BlockId id = current.verifyResponse(peer, response);
    for (int index = 0; id != null && index < response.headers().size(); index++) {
      BlockHeader header = response.headers().get(index);
      if (Branch.isCommitted(store, id)) {
        current.recordSharedHeight(id.height());
        break;
      }
      if (header.epoch() == current.getEpoch() && !store.hasBlock(id)) {
        headers.put(id, header);
      }
      id = header.getParentId();
    }
    current.sendRequests();
  }

  public void onAncestorResponse(Peer peer, SyncMessage.AncestorResponse response) {
    changeCount++;
    ancestors.onResponse(peer, response);
  }

  public void onBlockResponse(Peer peer, SyncMessage.BlockResponse response) {
    changeCount++;
    transfers.onBlockResponse(peer, response);
  }

  public void onPartialBlockResponse(Peer peer, SyncMessage.PartialBlockResponse response) {
    changeCount++;
    partialTransfers.onResponse(peer, response);
  }

  public void onContentResponse(Peer peer, SyncMessage.ContentResponse response) {
    changeCount++;
    transfers.onContentResponse(peer, response);
  }

  /** Throws unless the block's content and justify certificate are those of its header. */
  static void verifyBlock(EpochHistory history, FullBlock block) {
    block.verifyContent();
    // The block hash does not cover the certificate's signatures, and they may be needed as
    // evidence.
    Certificate justify = block.block().justify();
    if (justify != null) {
      history
          .getVerifier()
          .verifyCertificate(justify, history.getCommittee(block.getHeader().epoch()));
    }
  }

  Collection<BranchDownload> getDownloads() {
    return downloads.values();
  }

  /** Returns whether the block is on its way to the store. */
  boolean isRequested(BlockId id) {
    return transfers.isRequested(id);
  }

  /** Returns the latest known time of a certified block of this epoch. */
  long getCommitTimestampMillis() {
    return commitTimestampMillis;
  }

  boolean isFrozen() {
    return isFrozen;
  }

  boolean isRecovering() {
    return isFrozen || isRecovering;
  }

  /** Returns the lowest epoch whose blocks must be whole, because they may need validation. */
  int getWholeEpoch() {
    return context.getEpoch() + (isFrozen ? 1 : 0);
  }

  boolean isHeaderAwaited(long height) {
    return ranges != null && ranges.isAwaited(height);
  }

  boolean hasFetchedHeader(BlockId id) {
    return headers.containsKey(id);
  }

  /** Drops a fetched header that the store has, or that is not needed. */
  public void releaseHeader(BlockId id) {
    headers.remove(id);
  }

  boolean defersDownload(BlockId tip) {
    return windows != null && windows.defersDownload(tip);
  }

  boolean hasLateHeader(BlockId id) {
    return lateBudget.isCharged(id);
  }

  void recordChange() {
    changeCount++;
  }

  void onBlockStored(BlockId id, long byteCount) {
    headers.remove(id);
    fetchedBytes += byteCount;
    lateBudget.chargeBlock(id, byteCount);
  }

  /** Returns whether a closed epoch's certificate may cause a request. Half are kept for others. */
  boolean admitsLateRequest(BlockId tip) {
    return lateBudget.admitsDownload(tip)
        && headerRequests.getSize() < MAXIMUM_HEADER_REQUESTS / 2
        && transfers.getRequestCount() < BlockTransfers.MAXIMUM_REQUEST_COUNT / 2;
  }

  void requestHeaders(BlockId tip, int count, BankSet holders) {
    requestHeaders(tip, count, context.getEpoch(), holders);
  }

  void requestHeaders(BlockId tip, int count, int maximumEpoch, BankSet holders) {
    neededHeaders.merge(tip, maximumEpoch, Math::max);
    headerRequests.send(tip, tip, holders, new SyncMessage.HeaderRequest(tip, count));
  }

  /** Returns a number that changes whenever polling a download again could have an effect. */
  public long getChangeCount() {
    return changeCount;
  }

  void addFetchedBytes(long byteCount) {
    fetchedBytes += byteCount;
  }

  /** Returns whether the block needs no request. */
  boolean tryStoreProposal(BlockId id) {
    boolean isDerived = !isFrozen && deriver.test(id);
    if (isDerived && store.hasBlock(id)) {
      headers.remove(id);
      changeCount++;
    }
    return storeProposal(id) != null || isDerived;
  }

  /**
   * Stores a certified block from its held proposal. Returns null if that or a batch is missing.
   */
  @Nullable FullBlock storeProposal(BlockId id) {
    FullBlock block = proposals.assembleBlock(id);
    if (block != null) {
      storeAssembledBlock(id, block);
    }
    return block;
  }

  /**
   * Takes the header of a certified block from its held proposal, and returns whether it is held.
   */
  boolean tryAddProposalHeader(BlockId id) {
    BlockHeader header = getHeader(id) == null ? proposals.findHeader(id) : null;
    if (header != null) {
      headers.put(id, header);
    }
    return header != null;
  }

  /** Returns whether the rest of a block is requested or awaited, and not the whole of it. */
  boolean tryCompleteProposal(BlockId id, BankSet holders) {
    return !isRecovering()
        && (partialTransfers.tryRequestBlock(id, holders) || isAwaitingBatches(id));
  }

  /**
   * Returns whether much of a recent block is held, so that the rest is probably on its way. Once
   * commits stop, the quorum may need this replica, which then waits no longer.
   */
  private boolean isAwaitingBatches(BlockId id) {
    long nowMillis = context.getTimeMillis();
    long sinceMillis = nowMillis - context.getTimeouts().getDeadlineMillis(0);
    return lastCommitMillis > nowMillis - context.getConfig().gossipIntervalMillis()
        && proposals.countHeldEntries(id, sinceMillis) >= MINIMUM_AWAITED_ENTRY_COUNT;
  }

  boolean hasProposal(BlockId id) {
    return proposals.findHeader(id) != null;
  }

  private void recordTimestamp(@Nullable BlockHeader certified) {
    if (certified != null && certified.epoch() == context.getEpoch()) {
      commitTimestampMillis = Math.max(commitTimestampMillis, certified.timestampMillis());
    }
  }

  void storeAssembledBlock(BlockId id, FullBlock block) {
    store.putBlock(id, block);
    headers.remove(id);
    changeCount++;
  }

  private BranchDownload getDownload(BlockId tip, int maximumEpoch, BankSet holders) {
    return downloads.computeIfAbsent(
        new DownloadKey(tip, maximumEpoch),
        _ -> new BranchDownload(context, this, tip, maximumEpoch, holders));
  }
}
