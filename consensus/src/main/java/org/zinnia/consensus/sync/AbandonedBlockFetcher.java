package org.zinnia.consensus.sync;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.Report;

/**
 * Stores the abandoned blocks that any seat would cite in its report. No catch-up or backfill
 * copies them to a new disk, and a report is unusable once no replica has them.
 */
public final class AbandonedBlockFetcher {
  private static final int POLLS_PER_SEAT = 4;

  /** Each miss keeps other requests from that peer, and a block can be lost everywhere. */
  private static final long RETRY_DELAY_MILLIS = 30_000;

  private static final class PendingBlock {
    int pollCount;
    long retryMillis = Long.MIN_VALUE;
  }

  private final ReplicaContext context;
  private final Signer signer;
  private final BlockFetcher fetcher;
  private final IntervalTimer timer;

  /** Each seat has its own queue, so a faulty one cannot delay or evict the others' blocks. */
  private final Map<Integer, Map<BlockId, PendingBlock>> pendingByBank = new TreeMap<>();

  private final Set<BlockId> storedIds =
      BoundedMap.createSet(Ids.MAXIMUM_BANK_COUNT * Report.Body.MAXIMUM_BRANCH_COUNT);
  private int rotation;

  public AbandonedBlockFetcher(ReplicaContext context, Signer signer, BlockFetcher fetcher) {
    this.context = context;
    this.signer = signer;
    this.fetcher = fetcher;
    timer = new IntervalTimer(context.getConfig().gossipIntervalMillis());
  }

  /** Returns this seat's abandoned blocks, and its lock if the committed chain has left that. */
  public List<Certificate> listOwnCertificates() {
    if (!signer.isInEpoch(context.getEpoch())) {
      return List.of();
    }
    List<Certificate> certificates = new ArrayList<>(signer.getState().abandoned());
    Certificate lock = signer.getState().main().lock();
    long committedHeight = Objects.requireNonNull(context.getStore().getCommittedTip()).height();
    if (lock != null
        && lock.getRank().height() <= committedHeight
        && !Branch.isCommitted(fetcher, lock.getBlockId())) {
      certificates.add(lock);
    }
    return certificates;
  }

  /** Returns this seat's certificates in turn, for its status, or null if it has none. */
  public @Nullable Certificate selectCertificate() {
    List<Certificate> certificates = listOwnCertificates();
    return certificates.isEmpty()
        ? null
        : certificates.get(Math.floorMod(rotation++, certificates.size()));
  }

  /** {@code id} has a verified prepare certificate of this epoch, which {@code bank} has cited. */
  public void addBlock(int bank, BlockId id) {
    if (!storedIds.contains(id) && !Branch.isCommitted(fetcher, id)) {
      pendingByBank
          .computeIfAbsent(bank, _ -> new BoundedMap<>(Report.Body.MAXIMUM_BRANCH_COUNT))
          .computeIfAbsent(id, _ -> new PendingBlock());
    }
  }

  /** The epoch record names the blocks of the closed epoch that the backfill must store. */
  public void beginEpoch() {
    pendingByBank.clear();
    storedIds.clear();
  }

  /** Call this periodically while the epoch is not frozen and the chain is reconciled. */
  public void runTimers() {
    if (timer.tryRestart(context.getTimeMillis())) {
      int ownBank = context.getPeers().getOwnBank();
      listOwnCertificates().forEach(cited -> addBlock(ownBank, cited.getBlockId()));
      pendingByBank.forEach(this::pollBlocks);
    }
  }

  /** Runs one download of {@code pendingBlocks} at a time. */
  private void pollBlocks(int bank, Map<BlockId, PendingBlock> pendingBlocks) {
    BankSet holders = context.getCommittee().getBanks().filter(seat -> seat == bank);
    Iterator<Map.Entry<BlockId, PendingBlock>> iterator = pendingBlocks.entrySet().iterator();
    while (iterator.hasNext()) {
      Map.Entry<BlockId, PendingBlock> entry = iterator.next();
      PendingBlock pending = entry.getValue();
      if (context.getTimeMillis() < pending.retryMillis) {
        continue;
      }
      if (fetcher.getDownload(entry.getKey(), holders).pollBlocks() == null) {
        if (++pending.pollCount % (POLLS_PER_SEAT * context.getCommittee().getSize()) == 0) {
          pending.retryMillis = context.getTimeMillis() + RETRY_DELAY_MILLIS;
        }
        return;
      }
      storedIds.add(entry.getKey());
      iterator.remove();
    }
  }
}
