package org.zinnia.consensus.sync;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.WeakHashMap;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.GossipMessage.AbandonedProposalList;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.Thresholds;

/**
 * The abandoned blocks of this epoch that replicas have validated. A stopped seat may have
 * commit-voted one of them without citing it yet, and no other replica can tell which. So each seat
 * names those that it has validated, and those that more seats than the fault bound name. Every
 * replica stores the named blocks, also on a new disk.
 */
public final class AbandonedProposals {
  private static final StoredDocument<AbandonedProposalList> DOCUMENT =
      StoredDocument.of("abandoned-proposals", AbandonedProposalList::read).withVersion(1);

  /** More than the uncommitted blocks of one branch. */
  private static final int MAXIMUM_UNDECIDED_COUNT = 1_024;

  /** The signer state has only the blocks of the current view. */
  private static final StoredDocument<List<BlockId>> UNDECIDED_DOCUMENT =
      StoredDocument.ofList("undecided-proposals", MAXIMUM_UNDECIDED_COUNT, BlockId::read)
          .withVersion(1);

  /** An unchanged list is sent again after this many gossip intervals. */
  private static final int RESEND_INTERVAL_COUNT = 20;

  private final ReplicaContext context;
  private final AbandonedBlockFetcher fetcher;

  /** Validated blocks above the committed tip. */
  private final Set<BlockId> undecidedIds = BoundedMap.createSet(MAXIMUM_UNDECIDED_COUNT);

  /** Every replica drops the same ones from a full list: the lowest. */
  private final NavigableSet<BlockId> namedIds =
      new TreeSet<>(Comparator.comparingLong(BlockId::height).thenComparing(BlockId::hash));

  private final Map<Integer, Set<BlockId>> idsByBank = new TreeMap<>();
  private final Map<Peer, IntervalTimer> sendTimers = new WeakHashMap<>();
  private List<BlockId> storedList = List.of();

  public AbandonedProposals(ReplicaContext context, Signer signer, AbandonedBlockFetcher fetcher) {
    this.context = context;
    this.fetcher = fetcher;
    AbandonedProposalList stored = DOCUMENT.loadValue(context.getStore());
    if (stored != null && stored.epoch() == context.getEpoch()) {
      storedList = stored.ids();
      namedIds.addAll(storedList);
    }
    loadUndecidedIds();
    BlockId viewTip = signer.getState().main().viewTip();
    if (viewTip != null && signer.isInEpoch(context.getEpoch())) {
      undecidedIds.add(viewTip);
    }
  }

  public void onBlockValidated(BlockId id) {
    if (undecidedIds.add(id)) {
      UNDECIDED_DOCUMENT.saveValue(context.getStore(), List.copyOf(undecidedIds));
    }
  }

  public void onList(Peer peer, AbandonedProposalList list) {
    if (peer.getBank() >= 0 && list.epoch() == context.getEpoch()) {
      idsByBank.put(peer.getBank(), new LinkedHashSet<>(list.ids()));
    }
  }

  public void onPeerConnected(Peer peer) {
    sendTimers.remove(peer);
  }

  /** The epoch record names the blocks of the closed epoch that matter. */
  public void beginEpoch() {
    undecidedIds.clear();
    namedIds.clear();
    idsByBank.clear();
    storedList = List.of();
  }

  /** Call this once in each gossip interval while the epoch is not frozen. */
  public void runTimers() {
    addOwnBlocks();
    addAgreedBlocks();
    while (namedIds.size() > AbandonedProposalList.MAXIMUM_COUNT) {
      namedIds.pollFirst();
    }
    var list = new AbandonedProposalList(context.getEpoch(), List.copyOf(namedIds));
    if (!list.ids().equals(storedList)) {
      storedList = list.ids();
      DOCUMENT.saveValue(context.getStore(), list);
      sendTimers.clear();
    }
    if (!namedIds.isEmpty()) {
      namedIds.forEach(fetcher::addUncitedBlock);
      sendList(list);
    }
  }

  private void loadUndecidedIds() {
    ChainStore store = context.getStore();
    for (BlockId id :
        Objects.requireNonNullElse(UNDECIDED_DOCUMENT.loadValue(store), List.<BlockId>of())) {
      BlockHeader header = store.getHeader(id);
      if (header != null && header.epoch() == context.getEpoch()) {
        undecidedIds.add(id);
      }
    }
  }

  private void addOwnBlocks() {
    ChainStore store = context.getStore();
    long committedHeight = Objects.requireNonNull(store.getCommittedTip()).height();
    for (BlockId id : List.copyOf(undecidedIds)) {
      if (id.height() <= committedHeight) {
        undecidedIds.remove(id);
        Branch branch = Branch.find(store, id);
        namedIds.addAll(branch == null ? List.of() : branch.suffix());
      }
    }
  }

  private void addAgreedBlocks() {
    int faultBound = Thresholds.getFaultBound(context.getCommittee().getSize());
    Map<BlockId, Integer> seatCounts = new HashMap<>();
    for (Set<BlockId> ids : idsByBank.values()) {
      for (BlockId id : ids) {
        if (!namedIds.contains(id) && seatCounts.merge(id, 1, Integer::sum) > faultBound) {
          namedIds.add(id);
        }
      }
    }
  }

  private void sendList(AbandonedProposalList list) {
    long resendMillis = RESEND_INTERVAL_COUNT * context.getConfig().gossipIntervalMillis();
    for (Peer peer : context.getPeers().getReachablePeers()) {
      if (peer.getStatusEpoch() == context.getEpoch()
          && sendTimers
              .computeIfAbsent(peer, _ -> new IntervalTimer(resendMillis))
              .tryRestart(context.getTimeMillis())) {
        context.getPeers().send(peer, list);
      }
    }
  }
}
