package org.zinnia.consensus.sync;

import static org.zinnia.consensus.message.GossipMessage.AbandonedProposalList.WINDOW_BLOCK_COUNT;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.stream.Stream;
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
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;

/**
 * The abandoned blocks of this epoch that replicas have validated. A stopped seat may have
 * commit-voted one of them without citing it yet, and no other replica can tell which. So each seat
 * names those that it has validated, and those that more seats than the fault bound name. Every
 * replica stores the named blocks, also on a new disk.
 *
 * <p>The list keeps the highest blocks, and for each seat the lowest ones above the height up to
 * which that seat has cited its own. So later blocks never evict those of a stopped seat.
 */
public final class AbandonedProposals {
  private static final StoredDocument<AbandonedProposalList> DOCUMENT =
      StoredDocument.of("abandoned-proposals-2", AbandonedProposalList::read).withVersion(1);

  /** The list of release 0.4.0, which has no heights. */
  private static final StoredDocument<AbandonedProposalList> FORMER_DOCUMENT =
      StoredDocument.of(
              "abandoned-proposals",
              reader ->
                  new AbandonedProposalList(
                      reader.readEpoch(),
                      reader.readList("ids", WINDOW_BLOCK_COUNT, BlockId::read),
                      List.of()))
          .withVersion(1);

  /** More than the uncommitted blocks of one branch. */
  private static final int MAXIMUM_UNDECIDED_COUNT = 1_024;

  /** The signer state has only the blocks of the current view. */
  private static final StoredDocument<List<BlockId>> UNDECIDED_DOCUMENT =
      StoredDocument.ofList("undecided-proposals", MAXIMUM_UNDECIDED_COUNT, BlockId::read)
          .withVersion(1);

  /** An unchanged list is sent again after this many gossip intervals. */
  private static final int RESEND_INTERVAL_COUNT = 20;

  private record PeerList(Set<BlockId> ids, List<Long> citedHeights) {
    long getCitedHeight(int bank) {
      return bank < citedHeights.size() ? citedHeights.get(bank) : 0;
    }
  }

  private final ReplicaContext context;
  private final AbandonedBlockFetcher fetcher;

  /** Validated blocks above the committed tip. */
  private final Set<BlockId> undecidedIds = BoundedMap.createSet(MAXIMUM_UNDECIDED_COUNT);

  private final NavigableSet<BlockId> namedIds =
      new TreeSet<>(Comparator.comparingLong(BlockId::height).thenComparing(BlockId::hash));

  private final long[] citedHeights = new long[Ids.MAXIMUM_BANK_COUNT];
  private final Map<Integer, PeerList> listsByBank = new TreeMap<>();
  private final Map<Peer, IntervalTimer> sendTimers = new WeakHashMap<>();
  private List<BlockId> storedList = List.of();

  public AbandonedProposals(ReplicaContext context, Signer signer, AbandonedBlockFetcher fetcher) {
    this.context = context;
    this.fetcher = fetcher;
    AbandonedProposalList stored = DOCUMENT.loadValue(context.getStore());
    stored = stored == null ? FORMER_DOCUMENT.loadValue(context.getStore()) : stored;
    if (stored != null && stored.epoch() == context.getEpoch()) {
      storedList = stored.ids();
      namedIds.addAll(storedList);
      for (int bank = 0; bank < stored.citedHeights().size(); bank++) {
        citedHeights[bank] = stored.citedHeights().get(bank);
      }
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
    if (peer.getBank() >= 0
        && list.epoch() == context.getEpoch()
        && list.ids().size()
            <= AbandonedProposalList.computeMaximumCount(context.getCommittee().getSize())) {
      listsByBank.put(peer.getBank(), new PeerList(new HashSet<>(list.ids()), list.citedHeights()));
    }
  }

  public void onPeerConnected(Peer peer) {
    sendTimers.remove(peer);
  }

  /** The epoch record names the blocks of the closed epoch that matter. */
  public void beginEpoch() {
    undecidedIds.clear();
    namedIds.clear();
    listsByBank.clear();
    Arrays.fill(citedHeights, 0);
    storedList = List.of();
  }

  /** Call this once in each gossip interval while the epoch is not frozen. */
  public void runTimers() {
    addOwnBlocks();
    addAgreedBlocks();
    boolean hasPassedBlock = raiseCitedHeights();
    evictBlocks();
    var list =
        new AbandonedProposalList(
            context.getEpoch(),
            List.copyOf(namedIds),
            Arrays.stream(citedHeights, 0, context.getHistory().getBankCount()).boxed().toList());
    if (hasPassedBlock || !list.ids().equals(storedList)) {
      DOCUMENT.saveValue(context.getStore(), list);
    }
    if (!list.ids().equals(storedList)) {
      storedList = list.ids();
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

  /** An agreed block is in one of the shorter lists, so long lists of faulty seats cost no work. */
  private void addAgreedBlocks() {
    listsByBank.values().stream()
        .map(PeerList::ids)
        .sorted(Comparator.<Set<BlockId>>comparingInt(Set::size).reversed())
        .skip(getFaultBound())
        .flatMap(Set::stream)
        .filter(id -> !namedIds.contains(id) && countLists(id) > getFaultBound())
        .forEach(namedIds::add);
  }

  private long countLists(BlockId id) {
    return listsByBank.values().stream().filter(list -> list.ids.contains(id)).count();
  }

  /**
   * Takes a seat's height from that seat, or from more seats than the fault bound. Returns whether
   * a height has passed a named block, which a restart must not undo.
   */
  private boolean raiseCitedHeights() {
    boolean hasPassedBlock = false;
    for (int bank : context.getCommittee().getBanks().toArray()) {
      long agreedHeight =
          listsByBank.values().stream()
              .map(list -> list.getCitedHeight(bank))
              .sorted(Comparator.reverseOrder())
              .skip(getFaultBound())
              .findFirst()
              .orElse(0L);
      PeerList ownList = listsByBank.get(bank);
      long claimedHeight = ownList == null ? 0 : ownList.getCitedHeight(bank);
      if (bank == context.getPeers().getOwnBank()) {
        claimedHeight = fetcher.computeCitedHeight();
      }
      BlockId nextId = findBlocksAbove(citedHeights[bank]).findFirst().orElse(null);
      citedHeights[bank] = Math.max(citedHeights[bank], Math.max(agreedHeight, claimedHeight));
      hasPassedBlock |= nextId != null && nextId.height() <= citedHeights[bank];
    }
    return hasPassedBlock;
  }

  private Stream<BlockId> findBlocksAbove(long height) {
    return namedIds.tailSet(new BlockId(height, Digest.ZERO)).stream()
        .dropWhile(id -> id.height() == height);
  }

  private void evictBlocks() {
    if (namedIds.size() > WINDOW_BLOCK_COUNT) {
      Set<BlockId> retainedIds = new HashSet<>();
      namedIds.reversed().stream().limit(WINDOW_BLOCK_COUNT).forEach(retainedIds::add);
      for (int bank : context.getCommittee().getBanks().toArray()) {
        findBlocksAbove(citedHeights[bank]).limit(WINDOW_BLOCK_COUNT).forEach(retainedIds::add);
      }
      namedIds.retainAll(retainedIds);
    }
  }

  private int getFaultBound() {
    return Thresholds.getFaultBound(context.getCommittee().getSize());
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
