package org.zinnia.consensus.batch;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.ledger.Ledger;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.memory.HeapBudget;
import org.zinnia.protocol.memory.HeapShare;

/**
 * The uncommitted batches of the current epoch, and the promises to hold them. A batch is
 * <i>due</i> once a quorum has acknowledged it. Every correct replica then fetches and acknowledges
 * it, so it becomes due at every correct leader. It is <i>owed</i> once a quorum has it from its
 * origin. A faulty origin can delay the spread of any other batch, so those are owed only after a
 * grace period.
 */
public final class BatchPool {
  private final ReplicaContext context;
  private final Map<Digest, PooledBatch> batches = new LinkedHashMap<>();
  private final Map<Integer, OriginQueue> origins = new TreeMap<>();
  private final List<PooledBatch> unannouncedBatches = new ArrayList<>();
  private final CommittedBatches committed = new CommittedBatches();
  private final Acknowledgements acknowledgements;
  private final BatchQuotas quotas;
  private final OriginThroughput throughput;
  private final HeavyOriginLimiter limiter;
  private final SignatureQueue signatureQueue;
  private final SubmissionWindow window;
  private final Supplier<Ledger> ledgerSource;
  private Consumer<Digest> onMissing = _ -> {};
  private long nextSequence;

  /** {@code ledgerSource} returns the ledger at the executor's head. */
  public BatchPool(ReplicaContext context, Supplier<Ledger> ledgerSource) {
    this.ledgerSource = ledgerSource;
    this.context = context;
    acknowledgements = new Acknowledgements(context, this::onHoldersChanged);
    quotas =
        new BatchQuotas(
            context.getConfig().maximumPoolBytes(),
            () -> context.getEnvironment().getHeapBudget().getBytes(HeapShare.BATCH_POOL),
            () -> context.getCommittee().getSize());
    throughput = new OriginThroughput(context);
    window = new SubmissionWindow(context, () -> countHeavyOrigins() > 0);
    limiter = new HeavyOriginLimiter(context, throughput, window);
    signatureQueue = new SignatureQueue(context, limiter, this::finishCheck);
  }

  /** Returns what a tolerated number of faulty seats can add once the pool has its share. */
  public static long computeFaultyBytes(HeapBudget budget, int seatCount) {
    return BatchQuotas.computeFaultyBytes(budget.getBytes(HeapShare.BATCH_POOL), seatCount);
  }

  public @Nullable Batch getBatch(Digest digest) {
    PooledBatch pooled = batches.get(digest);
    return pooled == null ? null : pooled.batch;
  }

  public boolean isKnown(Digest digest) {
    return batches.containsKey(digest)
        || committed.isInLatestBlocks(digest, CommittedBatches.ANCESTOR_COUNT);
  }

  /** Throws unless a block at {@code height} on the executed chain may have {@code payload}. */
  public void verifyPayload(EntryPayload payload, long height) {
    InvalidDataException.require(
        BatchWeight.of(payload) <= BatchWeight.BLOCK_LIMIT,
        "block weight=%d exceeds %d",
        BatchWeight.of(payload),
        BatchWeight.BLOCK_LIMIT);
    Set<Digest> digests = new HashSet<>();
    for (Digest digest : payload.batchDigests()) {
      InvalidDataException.require(
          digests.add(digest) && !isRepeated(digest, height),
          "the block at height %d repeats batch %s",
          height,
          digest);
    }
  }

  /** Returns when the longest wait of any origin began, or {@code Long.MAX_VALUE}. */
  public long getWaitStartMillis() {
    long startMillis = Acknowledgements.NOT_DUE;
    for (OriginQueue queue : origins.values()) {
      startMillis = Math.min(startMillis, queue.getWaitStartMillis());
    }
    return startMillis;
  }

  /** Returns whether most origins have a batch that a quorum has checked, and this replica not. */
  public boolean hasLateChecks() {
    BankSet lateOrigins = BankSet.EMPTY;
    for (PooledBatch pooled : batches.values()) {
      if (pooled.isDue() && pooled.isFromOrigin && !pooled.isChecked) {
        lateOrigins = lateOrigins.add(pooled.batch.getOrigin());
      }
    }
    return 2 * lateOrigins.size() > context.getCommittee().getSize();
  }

  public void onBlockExecuted(FullBlock block) {
    for (Batch batch : listPooledBatches(block)) {
      PooledBatch pooled = batches.get(batch.getDigest());
      setOrdered(pooled == null ? insertBatch(batch, null) : pooled, true);
    }
  }

  /** Takes back the block's batches, so that they are proposed again. */
  public void onBlockUndone(FullBlock block) {
    listPooledBatches(block).stream()
        .map(batch -> batches.get(batch.getDigest()))
        .filter(Objects::nonNull)
        .forEach(pooled -> setOrdered(pooled, false));
  }

  public void onBlockCommitted(FullBlock block) {
    if (block.getHeader().epoch() != context.getEpoch()) {
      return;
    }
    List<Digest> digests = listPooledBatches(block).stream().map(Batch::getDigest).toList();
    committed.addBlock(block.getHeader().height(), digests);
    if (!block.getHeader().hasFlag(BlockHeader.REPLAY)) {
      throughput.advanceClock();
    }
    int start = 0;
    for (Batch batch : listPooledBatches(block)) {
      int end = start + batch.getEntryCount();
      PooledBatch pooled = batches.get(batch.getDigest());
      if (pooled != null) {
        throughput.recordCommit(pooled, countExecutedEntries(block.getOutcomes(), start, end));
        // A leader could forge any other batch to fill an origin's share.
        if (pooled.isAuthentic) {
          getQueue(pooled).recordCommit(context.getTimeMillis(), BatchWeight.of(pooled.batch));
        }
        removeBatch(pooled);
        committed.retainBatch(pooled, context.getEnvironment().getHeapBudget());
      }
      acknowledgements.removeDigest(batch.getDigest());
      start = end;
    }
  }

  /** Drops the other origins' batches of a stored block that has a commit certificate. */
  public void releaseBatches(FullBlock block) {
    for (Digest digest : block.block().getEntryPayload().batchDigests()) {
      PooledBatch pooled = batches.get(digest);
      if (pooled != null
          && !pooled.isOrdered
          && pooled.batch.getOrigin() != context.getPeers().getOwnBank()) {
        removeBatch(pooled);
        acknowledgements.removeDigest(digest);
      }
    }
  }

  /** Call this when the epoch changes, or a snapshot replaces the chain. */
  public void clear() {
    batches.clear();
    origins.clear();
    unannouncedBatches.clear();
    committed.clear();
    acknowledgements.clear();
    quotas.clear();
    limiter.clear();
    signatureQueue.clear();
    window.clear();
  }

  /** Returns whether a block at {@code height} on the executed chain would repeat the batch. */
  boolean isRepeated(Digest digest, long height) {
    PooledBatch pooled = batches.get(digest);
    return (pooled != null && pooled.isOrdered) || committed.isInAncestors(digest, height);
  }

  /** {@code listener} sees the digests that a correct replica holds and this one lacks. */
  void setMissingBatchListener(Consumer<Digest> listener) {
    onMissing = listener;
  }

  /** Returns the held batch, or null if it is new and {@code account} has no room for it. */
  @Nullable PooledBatch addBatch(Batch batch, BatchQuotas.Account account) {
    PooledBatch pooled = batches.get(batch.getDigest());
    return pooled == null && quotas.tryCharge(account, batch)
        ? insertBatch(batch, account)
        : pooled;
  }

  /** Returns whether to fetch a batch because of its acknowledgements. */
  boolean isNeeded(Digest digest) {
    return isNeeded(acknowledgements.getTally(digest));
  }

  /**
   * Takes a batch that {@link #isNeeded}, and returns whether it is held. Without room it is
   * acknowledged all the same: a faulty origin can fill any quota with batches that never become
   * due, and a batch that is due at one correct replica must become due at the leader.
   */
  boolean addAcknowledgedBatch(Batch batch) {
    if (addBatch(batch, new BatchQuotas.Account(BatchQuotas.Reason.ACKNOWLEDGED, batch.getOrigin()))
        != null) {
      return true;
    }
    if (!acknowledgements.getHolders(batch.getDigest()).contains(context.getPeers().getOwnBank())) {
      PooledBatch dropped = createPooledBatch(batch);
      dropped.isAuthentic = true;
      announceBatch(dropped);
    }
    return isDue(batch.getDigest())
        && addBatch(batch, new BatchQuotas.Account(BatchQuotas.Reason.DUE, batch.getOrigin()))
            != null;
  }

  void markFromOrigin(PooledBatch pooled) {
    boolean isAcknowledgedAsCopy = !pooled.isFromOrigin && pooled.isAuthentic && pooled.isChecked;
    updateBatch(pooled, () -> pooled.isFromOrigin = true);
    if (isAcknowledgedAsCopy) {
      announceBatch(pooled);
    } else {
      acknowledgeBatch(pooled);
    }
  }

  void setOrdered(PooledBatch pooled, boolean isOrdered) {
    updateBatch(pooled, () -> pooled.isOrdered = isOrdered);
    if (pooled.account != null && pooled.account.reason() == BatchQuotas.Reason.PROPOSED) {
      quotas.releaseCharge(pooled);
    }
    // The execution has checked it, or a certificate has made that unnecessary.
    if (isOrdered && !pooled.isInCheck) {
      signatureQueue.removeBatch(pooled);
      markChecked(pooled);
    }
  }

  /**
   * An acknowledgement that arrives after the commit is ignored. That ends well before a correct
   * replica accepts the batch again, so a leader never ignores a batch that is due elsewhere.
   */
  void addAcknowledgements(int bank, List<Heartbeat.Acknowledgement> received) {
    long nowMillis = context.getTimeMillis();
    for (Heartbeat.Acknowledgement acknowledgement : received) {
      Digest digest = acknowledgement.digest();
      // This runs for each seat and batch. A commit removes the tally, so one lookup is usual.
      Acknowledgements.Tally tally = acknowledgements.findTally(digest);
      if (tally != null
          || !committed.isInLatestBlocks(digest, CommittedBatches.ANCESTOR_COUNT / 2)) {
        acknowledgements.addHolder(
            tally == null ? acknowledgements.openTally(digest) : tally,
            bank,
            nowMillis + acknowledgement.remainingMillis(),
            acknowledgement.isFromOrigin());
      }
    }
  }

  /** Returns the batches that this replica has acknowledged since the last call. */
  List<PooledBatch> pollUnannouncedBatches() {
    List<PooledBatch> polled = List.copyOf(unannouncedBatches);
    unannouncedBatches.clear();
    return polled;
  }

  /**
   * Charges the origin for a copy that {@code bank} has requested, or sent as a duplicate. Each
   * seat counts once, so a faulty one can at most double the cost of a correct origin's batch.
   */
  void chargeCopy(PooledBatch pooled, int bank) {
    if (!pooled.copySeats.contains(bank)) {
      pooled.copySeats = pooled.copySeats.add(bank);
      limiter.chargeBatch(pooled);
    }
  }

  /** Drops what has expired, and reports again what is missing. */
  void removeExpired() {
    long nowMillis = context.getTimeMillis();
    batches.values().stream()
        .filter(pooled -> !pooled.isOrdered && pooled.expiryMillis <= nowMillis)
        .toList()
        .forEach(this::removeBatch);
    acknowledgements.removeExpired();
    window.finishLostBatches();
    acknowledgements.getTallies().stream()
        .filter(this::isNeeded)
        .forEach(tally -> onMissing.accept(tally.digest));
  }

  @Nullable PooledBatch findUncommittedBatch(Digest digest) {
    return batches.get(digest);
  }

  /** Returns a batch that is uncommitted or was committed recently. */
  @Nullable PooledBatch findServedBatch(Digest digest) {
    PooledBatch uncommitted = batches.get(digest);
    return uncommitted == null ? committed.findBatch(digest) : uncommitted;
  }

  Collection<PooledBatch> getBatches() {
    return batches.values();
  }

  Collection<OriginQueue> getQueues() {
    return origins.values();
  }

  OriginQueue getQueue(PooledBatch pooled) {
    return getQueue(pooled.batch.getOrigin());
  }

  OriginQueue getQueue(int origin) {
    return origins.computeIfAbsent(origin, OriginQueue::new);
  }

  Ledger getLedger() {
    return ledgerSource.get();
  }

  Acknowledgements getAcknowledgements() {
    return acknowledgements;
  }

  SignatureQueue getSignatureQueue() {
    return signatureQueue;
  }

  int countHeavyOrigins() {
    return context.getCommittee().getBanks().filter(limiter::isHeavy).size();
  }

  OriginThroughput getThroughput() {
    return throughput;
  }

  SubmissionWindow getWindow() {
    return window;
  }

  CommittedBatches getCommitted() {
    return committed;
  }

  private List<Batch> listPooledBatches(FullBlock block) {
    BlockHeader header = block.getHeader();
    return header.epoch() == context.getEpoch()
            && !header.hasFlag(BlockHeader.REPLAY)
            && !header.isLegacy()
            && !block.isContentOnly()
        ? block.batches()
        : List.of();
  }

  private static int countExecutedEntries(byte[] outcomes, int start, int end) {
    int count = 0;
    for (int index = start; index < end; index++) {
      count += Outcome.fromCode(outcomes[index]).isSkipped() ? 0 : 1;
    }
    return count;
  }

  private boolean isDue(Digest digest) {
    return acknowledgements.getTally(digest).dueMillis != Acknowledgements.NOT_DUE;
  }

  /** A batch that no block may repeat yet must not become due, or every leader would fail. */
  private boolean isEligible(Acknowledgements.Tally tally) {
    return acknowledgements.hasCorrectHolder(tally)
        && !committed.isInLatestBlocks(tally.digest, CommittedBatches.ANCESTOR_COUNT);
  }

  private boolean isNeeded(Acknowledgements.Tally tally) {
    if (tally.pooled != null || !isEligible(tally) || batches.containsKey(tally.digest)) {
      return false;
    }
    boolean wasDropped = tally.holders.contains(context.getPeers().getOwnBank());
    return !wasDropped || tally.dueMillis != Acknowledgements.NOT_DUE;
  }

  private PooledBatch createPooledBatch(Batch batch) {
    return new PooledBatch(batch, nextSequence++, context.getTimeMillis(), computeExpiryMillis());
  }

  private PooledBatch insertBatch(Batch batch, BatchQuotas.@Nullable Account account) {
    PooledBatch pooled = createPooledBatch(batch);
    pooled.account = account;
    pooled.isChecked = batch.getSignatureChecks() != null && getLedger().isLookupUsable(null);
    batches.put(batch.getDigest(), pooled);
    Acknowledgements.Tally tally = acknowledgements.findTally(batch.getDigest());
    if (tally != null) {
      onHoldersChanged(tally);
    }
    return pooled;
  }

  private void removeBatch(PooledBatch pooled) {
    batches.remove(pooled.getDigest());
    Acknowledgements.Tally tally = acknowledgements.findTally(pooled.getDigest());
    if (tally != null) {
      tally.pooled = null;
    }
    getQueue(pooled).removeBatch(pooled);
    quotas.releaseCharge(pooled);
    if (pooled.isAuthentic) {
      limiter.removeBatch(pooled);
    }
    signatureQueue.removeBatch(pooled);
    window.finishBatch(pooled.getDigest());
  }

  private void updateBatch(PooledBatch pooled, Runnable change) {
    OriginQueue queue = getQueue(pooled);
    queue.removeBatch(pooled);
    change.run();
    if (pooled.isChecked || pooled.isDue()) {
      queue.addBatch(pooled);
    }
  }

  /** Runs for each seat and batch, so it avoids lookups. */
  private void onHoldersChanged(Acknowledgements.Tally tally) {
    PooledBatch pooled = tally.pooled == null ? batches.get(tally.digest) : tally.pooled;
    if (pooled == null) {
      if (isNeeded(tally)) {
        onMissing.accept(tally.digest);
      }
      return;
    }
    if (tally.pooled == null) {
      tally.pooled = pooled;
    }
    pooled.holders = tally.holders;
    if (tally.dueMillis != pooled.dueMillis || tally.owedMillis != pooled.owedMillis) {
      updateBatch(
          pooled,
          () -> {
            pooled.dueMillis = tally.dueMillis;
            pooled.owedMillis = tally.owedMillis;
          });
      window.finishBatch(tally.digest);
    }
    if (!(pooled.isAuthentic && pooled.isChecked) && isEligible(tally)) {
      acknowledgeBatch(pooled);
    }
  }

  /** The acknowledgement waits for the signature check, which slows the origin to that rate. */
  private void acknowledgeBatch(PooledBatch pooled) {
    boolean isNew = !pooled.isAuthentic;
    if (isNew) {
      pooled.isAuthentic = true;
      limiter.addBatch(pooled);
    }
    if (!pooled.isChecked) {
      signatureQueue.addBatch(pooled, acknowledgements.hasCorrectHolder(pooled.getDigest()));
    } else if (isNew) {
      announceBatch(pooled);
    }
  }

  /** A leader can name any origin in a batch, so only an authentic one is charged its hits. */
  private void finishCheck(PooledBatch pooled) {
    if (pooled.lookup != null
        && pooled.isAuthentic
        && pooled.hitCost == 0
        && pooled.equals(batches.get(pooled.getDigest()))) {
      pooled.hitCost = BatchWeight.computeHitCost(pooled.lookup);
      limiter.addHits(pooled);
      signatureQueue.chargeHits(pooled);
    }
    markChecked(pooled);
  }

  private void markChecked(PooledBatch pooled) {
    if (!pooled.isChecked && pooled.equals(batches.get(pooled.getDigest()))) {
      updateBatch(pooled, () -> pooled.isChecked = true);
      if (pooled.isAuthentic) {
        announceBatch(pooled);
      }
    }
  }

  private void announceBatch(PooledBatch pooled) {
    int ownBank = context.getPeers().getOwnBank();
    pooled.expiryMillis = computeExpiryMillis();
    if (ownBank >= 0) {
      unannouncedBatches.add(pooled);
      acknowledgements.addHolder(
          acknowledgements.openTally(pooled.getDigest()),
          ownBank,
          pooled.expiryMillis,
          pooled.isFromOrigin);
    }
  }

  private long computeExpiryMillis() {
    return context.getTimeMillis() + context.getTimeouts().getBatchRetentionMillis();
  }
}
