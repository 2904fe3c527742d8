package org.zinnia.consensus.sync;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.index.PaymentRunStore;
import org.zinnia.consensus.index.PaymentRunStore.Descriptor;
import org.zinnia.consensus.index.PaymentRunStore.Gap;
import org.zinnia.consensus.message.PaymentRunMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;

/**
 * Fills the gaps of the payment index with the runs of other replicas, the newest first. It takes a
 * run that a quorum of other seats name, and whose last block is in this replica's history. With
 * fewer names, the faulty seats and a replica with their invented run could certify a repeated
 * payment. The store builds every other part from blocks.
 */
public final class PaymentRunFetcher {
  private static final Comparator<Descriptor> NEWEST_FIRST =
      Comparator.comparingLong((Descriptor run) -> -run.lastId().height())
          .thenComparingLong(Descriptor::firstHeight)
          .thenComparing(run -> run.lastId().hash())
          .thenComparingLong(Descriptor::byteCount)
          .thenComparing(Descriptor::digest);

  /** The store reads a fetched run to build its filter. The link must not be idle meanwhile. */
  private static final int MAXIMUM_FINISHING_COUNT = 2;

  /** A proven ancestor holds only while {@code descendantId} is committed. */
  private record Ancestors(BlockId descendantId, AncestorFetcher fetcher) {}

  private final ReplicaContext context;
  private final ChainStore store;
  private final @Nullable PaymentRunStore runs;
  private final SourceSelector selector;
  private final RequestTimeout timeout;
  private final IntervalTimer listTimer;

  /** The last list of each other seat, in {@link #listEpoch}. */
  private final Map<Integer, List<Descriptor>> runsByBank = new TreeMap<>();

  /** The seats that name each run; null after a change of the lists. */
  private @Nullable Map<Descriptor, BankSet> holdersByRun;

  private int listEpoch;
  private @Nullable Ancestors ancestors;
  private @Nullable PaymentRunDownload download;
  private final List<PaymentRunDownload> finishingDownloads = new ArrayList<>();

  /** That of the previous download, since the link is the same. */
  private int requestLimit;

  public PaymentRunFetcher(ReplicaContext context) {
    this.context = context;
    store = context.getStore();
    runs = store.getPaymentRuns();
    selector = new SourceSelector(context);
    timeout = RequestTimeout.createWithBackoff(context);
    listTimer = new IntervalTimer(context.getTimeouts().getRequestMillis());
  }

  /** Returns whether a run is arriving that a correct, reachable seat has too. */
  boolean isFetching() {
    PaymentRunDownload current = download;
    return current != null
        && !current.isStalled()
        && getHolders(current.getRun()).filter(context.getPeers()::isReachable).size()
            > getFaultBound();
  }

  /** Call this periodically. */
  public void runTimers() {
    if (runs == null) {
      return;
    }
    List<Gap> gaps = runs.listGaps();
    if (gaps.isEmpty() || listEpoch != context.getEpoch()) {
      listEpoch = context.getEpoch();
      runsByBank.clear();
      holdersByRun = null;
    }
    advanceDownload(gaps);
    if (gaps.isEmpty()) {
      ancestors = null;
      return;
    }
    renewAncestors();
    List<Descriptor> storedRuns = runs.listUnconfirmedRuns();
    for (Descriptor run : storedRuns) {
      if (overlapsGap(gaps, run) && checkHistory(run.lastId())) {
        runs.confirmRuns(run.lastId());
      }
    }
    if (listTimer.tryRestart(context.getTimeMillis())) {
      context
          .getPeers()
          .broadcast(
              new PaymentRunMessage.RunListRequest(
                  new Gap(gaps.getLast().firstHeight(), gaps.getFirst().lastHeight())));
    }
    if (download == null && context.getEnvironment().hasSpaceForBackfill()) {
      startDownload(runs, storedRuns);
    }
  }

  public void onList(Peer peer, PaymentRunMessage.RunListResponse response) {
    int bank = peer.getBank();
    if (bank >= 0
        && bank != context.getPeers().getOwnBank()
        && context.getCommittee().getBanks().contains(bank)
        && !response.runs().equals(runsByBank.put(bank, response.runs()))) {
      holdersByRun = null;
    }
  }

  public void onDigests(Peer peer, PaymentRunMessage.RunDigestsResponse response) {
    if (download != null) {
      download.onDigests(peer, response);
    }
  }

  public void onChunk(Peer peer, PaymentRunMessage.RunChunkResponse response) {
    if (download != null) {
      download.onChunk(peer, response);
    }
  }

  public void onAncestorResponse(Peer peer, SyncMessage.AncestorResponse response) {
    if (ancestors != null) {
      ancestors.fetcher.onResponse(peer, response);
    }
  }

  /** The correct seats stop naming a run once they have merged it into a larger one. */
  private void advanceDownload(List<Gap> gaps) {
    finishingDownloads.removeIf(this::hasEnded);
    PaymentRunDownload current = download;
    if (current == null) {
      return;
    }
    requestLimit = current.getRequestLimit();
    BankSet holders = getHolders(current.getRun());
    if (holders.size() <= getFaultBound() || !overlapsGap(gaps, current.getRun())) {
      current.abandonRun();
    }
    if (hasEnded(current)) {
      download = null;
    } else if (current.getPhase() == PaymentRunDownload.Phase.FETCHING) {
      current.runTimers(holders);
    } else if (finishingDownloads.size() < MAXIMUM_FINISHING_COUNT) {
      finishingDownloads.add(current);
      download = null;
    }
  }

  /** A disk that has refused the run is tried again only after new lists. */
  private boolean hasEnded(PaymentRunDownload candidate) {
    return switch (candidate.getPhase()) {
      case FETCHING, FINISHING -> false;
      case FINISHED -> true;
      case ABANDONED -> {
        runsByBank.clear();
        holdersByRun = null;
        yield true;
      }
    };
  }

  private void startDownload(PaymentRunStore runStore, List<Descriptor> storedRuns) {
    List<Gap> gaps = runStore.listGaps();
    int requiredCount = context.getCommittee().getQuorum();
    // The list is complete before its first run is taken, so all history paths are requested.
    List<Descriptor> candidates =
        getHoldersByRun().keySet().stream()
            .filter(run -> getHolders(run).size() >= requiredCount)
            .filter(run -> overlapsGap(gaps, run) && !storedRuns.contains(run))
            .filter(
                run -> finishingDownloads.stream().noneMatch(other -> other.getRun().equals(run)))
            .filter(run -> checkHistory(run.lastId()))
            .toList();
    if (!candidates.isEmpty()) {
      Descriptor run = candidates.getFirst();
      download =
          new PaymentRunDownload(
              context,
              selector,
              timeout,
              run,
              runStore.startDownload(run),
              getHolders(run),
              requestLimit);
    }
  }

  private void renewAncestors() {
    if (ancestors == null
        || !ancestors.descendantId.equals(store.getCommittedId(ancestors.descendantId.height()))) {
      BlockId lowestId = store.getCommittedId(store.getLowestHeight());
      ancestors =
          lowestId == null ? null : new Ancestors(lowestId, new AncestorFetcher(context, selector));
    }
    if (ancestors != null) {
      ancestors.fetcher.runTimers();
    }
  }

  /** Returns whether {@code id} is known to be committed, and asks for a proof if it may be. */
  private boolean checkHistory(BlockId id) {
    if (ancestors == null) {
      return false;
    }
    if (!ancestors.fetcher.isKnown(id.height())) {
      ancestors.fetcher.requestId(id.height());
    }
    return id.equals(ancestors.fetcher.getCommittedId(id.height()));
  }

  private BankSet getHolders(Descriptor run) {
    return getHoldersByRun().getOrDefault(run, BankSet.EMPTY);
  }

  private Map<Descriptor, BankSet> getHoldersByRun() {
    if (holdersByRun == null) {
      Map<Descriptor, BankSet> holders = new TreeMap<>(NEWEST_FIRST);
      runsByBank.forEach(
          (bank, list) ->
              list.forEach(run -> holders.merge(run, BankSet.of(bank), BankSet::union)));
      holdersByRun = holders;
    }
    return holdersByRun;
  }

  private int getFaultBound() {
    return Thresholds.getFaultBound(context.getCommittee().getSize());
  }

  private static boolean overlapsGap(List<Gap> gaps, Descriptor run) {
    return gaps.stream().anyMatch(gap -> gap.overlapsRun(run));
  }
}
