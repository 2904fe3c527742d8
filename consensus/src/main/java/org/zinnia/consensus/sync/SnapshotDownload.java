package org.zinnia.consensus.sync;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.ManifestPage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.memory.StateBytes;

/**
 * The pages of one manifest, and then its chunks. A state root does not bind the number of its
 * leaves, so a manifest can list interior nodes, and only its last matching chunk proves it. Until
 * then an answer that does not match is known to be its sender's fault only if the manifest is that
 * peer's too. Memory is allocated only for verified data, never by the claimed number of chunks.
 */
final class SnapshotDownload {
  private static final int CHUNKS_PER_REQUEST = 256;
  private static final int MAXIMUM_REQUESTS = 16;
  private static final int MINIMUM_REQUESTS = 2;

  /**
   * Progress is this many new bytes or one request's new chunks. A correct answer has that much, so
   * a peer cannot prolong a transfer with single chunks of a state that only it holds.
   */
  private static final int PROGRESS_BYTES = 1 << 20;

  private record Mismatch(String messageType, String part) {}

  private final ReplicaContext context;
  private final SourceSelector selector;
  private final Peer sender;
  private final SyncMessage.ManifestResponse manifest;

  /** A key is the index of a group of chunks, or the complement of a manifest page's index. */
  private final RequestTable<Integer, Integer> requests;

  private final Map<Integer, List<Digest>> hashesByPage = new HashMap<>();
  private final BitSet pageIndexes = new BitSet();
  private final BitSet chunkIndexes = new BitSet();
  private final NavigableMap<Integer, StateBytes> chunks = new TreeMap<>();

  /** The first answer with which each peer has contradicted the manifest. */
  private final Map<Peer, Mismatch> mismatches = new LinkedHashMap<>();

  /** The seats whose last answer had no part of this manifest. */
  private BankSet lackingSeats = BankSet.EMPTY;

  private final RequestTimeout timeout;

  /** Grows with each timely answer. On a slow link, parallel answers would all be late. */
  private int requestLimit = MINIMUM_REQUESTS;

  private int firstMissingIndex;
  private long lastProgressMillis;
  private int chunkCountAtProgress;
  private long bytesSinceProgress;

  SnapshotDownload(
      ReplicaContext context,
      SourceSelector selector,
      RequestTimeout timeout,
      Peer sender,
      SyncMessage.ManifestResponse manifest) {
    this.context = context;
    this.selector = selector;
    this.timeout = timeout;
    this.sender = sender;
    this.manifest = manifest;
    requests = new RequestTable<>(context, selector, MAXIMUM_REQUESTS, timeout);
    addHashes(0, manifest.firstPage());
  }

  /**
   * Takes the chunks of an abandoned download that this manifest lists too, and drops its others.
   * Requires {@link #hasAllHashes}.
   */
  void moveChunksFrom(SnapshotDownload abandoned) {
    Map<Digest, StateBytes> chunksByHash = new HashMap<>();
    abandoned.chunks.forEach(
        (index, chunk) -> chunksByHash.put(abandoned.getChunkHash(index), chunk));
    abandoned.chunks.clear();
    abandoned.chunkIndexes.clear();
    abandoned.firstMissingIndex = 0;
    for (int index = 0; index < getChunkCount() && !chunksByHash.isEmpty(); index++) {
      StateBytes chunk = chunksByHash.get(getChunkHash(index));
      if (chunk != null) {
        chunks.put(index, chunk);
        chunkIndexes.set(index);
      }
    }
  }

  Peer getSender() {
    return sender;
  }

  SyncMessage.ManifestResponse getManifest() {
    return manifest;
  }

  long getIdleMillis() {
    return context.getTimeMillis() - lastProgressMillis;
  }

  boolean hasAllHashes() {
    return hashesByPage.size() == ManifestPage.countPages(getChunkCount());
  }

  boolean isComplete() {
    return chunks.size() == getChunkCount();
  }

  boolean isContradictedBySender() {
    return mismatches.containsKey(sender);
  }

  /**
   * Returns whether most reachable seats lack the state, so that a few peers would set the pace.
   */
  boolean isLackedByMost() {
    BankSet reachable =
        context
            .getCommittee()
            .getBanks()
            .filter(
                bank ->
                    bank != context.getPeers().getOwnBank()
                        && context.getPeers().isReachable(bank));
    return 2 * reachable.intersect(lackingSeats).size() > reachable.size();
  }

  /** Call this periodically. */
  void runTimers() {
    requests.expireRequests(_ -> {});
    sendRequests();
  }

  /** Throws {@link InvalidDataException} if the page does not match the state root. */
  void addManifestPage(Peer peer, SyncMessage.ManifestPageResponse response) {
    int pageIndex = response.request().pageIndex();
    ManifestPage page = response.page();
    if (!isRequested(peer, ~pageIndex)) {
      return;
    }
    boolean isNew = page != null && !mismatches.containsKey(peer) && !pageIndexes.get(pageIndex);
    if (page != null && isNew) {
      page.verifyPage(pageIndex, getStateRoot());
      if (page.chunkCount() == getChunkCount()) {
        addHashes(pageIndex, page);
      } else {
        mismatches.put(peer, new Mismatch("ManifestPageResponse", "page " + pageIndex));
      }
    }
    finishRequest(peer, ~pageIndex, isNew, isNew && !mismatches.containsKey(peer));
  }

  boolean isRequested(Peer peer, SyncMessage.ChunkResponse response) {
    return isRequested(peer, response.firstIndex() / CHUNKS_PER_REQUEST);
  }

  /** Returns the bytes of the new chunks. */
  long addChunks(Peer peer, SyncMessage.ChunkResponse response) {
    if (!hasAllHashes()) {
      return 0;
    }
    int previousCount = chunks.size();
    long byteCount = 0;
    int index = response.firstIndex();
    for (byte[] chunk : response.chunks()) {
      if (!mismatches.containsKey(peer) && !chunks.containsKey(index)) {
        if (index < getChunkCount() && Merkle.hashLeaf(chunk).equals(getChunkHash(index))) {
          chunks.put(index, new StateBytes(chunk));
          byteCount += chunk.length;
          chunkIndexes.set(index);
        } else {
          mismatches.put(peer, new Mismatch("ChunkResponse", "state chunk " + index));
        }
      }
      index++;
    }
    finishRequest(
        peer,
        response.firstIndex() / CHUNKS_PER_REQUEST,
        chunks.size() > previousCount,
        isComplete() || isProgress(byteCount, chunks.size() - previousCount));
    bytesSinceProgress += byteCount;
    if (isProgress(bytesSinceProgress, chunks.size() - chunkCountAtProgress)) {
      lastProgressMillis = context.getTimeMillis();
      chunkCountAtProgress = chunks.size();
      bytesSinceProgress = 0;
    }
    return byteCount;
  }

  void sendRequests() {
    if (timeout.isRaised()) {
      requestLimit = MINIMUM_REQUESTS;
    }
    if (hasAllHashes()) {
      requestChunks();
    } else {
      requestManifestPages();
    }
  }

  /** Charges each mismatch whose cause is known. Call this once, when the download ends. */
  void chargeMismatches() {
    mismatches.forEach(
        (peer, mismatch) -> {
          if (isComplete() || peer.equals(sender)) {
            selector.recordFailure(peer);
            context.rejectPeerData(
                peer,
                mismatch.messageType,
                new InvalidDataException(mismatch.part + " does not match the manifest"));
          }
        });
  }

  /**
   * The download must be complete. Throws {@link InvalidDataException} if the state is malformed.
   */
  LedgerSnapshot createSnapshot() {
    return LedgerSnapshot.fromChanges(
        List.of(chunks.values().stream().map(StateBytes::copyBytes).iterator()));
  }

  private int getChunkCount() {
    return manifest.firstPage().chunkCount();
  }

  private Digest getChunkHash(int index) {
    return Objects.requireNonNull(hashesByPage.get(index / ManifestPage.HASH_COUNT))
        .get(index % ManifestPage.HASH_COUNT);
  }

  private void addHashes(int pageIndex, ManifestPage page) {
    hashesByPage.put(pageIndex, page.chunkHashes());
    pageIndexes.set(pageIndex);
    lastProgressMillis = context.getTimeMillis();
  }

  private boolean isRequested(Peer peer, int key) {
    return requests.isOutstanding(key, peer) || requests.hasOverdueRequest(key, peer, _ -> true);
  }

  /**
   * @param hasNewData whether the answer had a part that was missing
   * @param isUseful whether it had as much as a correct answer has
   */
  private void finishRequest(Peer peer, int key, boolean hasNewData, boolean isUseful) {
    BankSet seat = peer.getBank() < 0 ? BankSet.EMPTY : BankSet.of(peer.getBank());
    boolean wasRequested = requests.acceptAnswer(key, peer, isUseful) != null;
    if (hasNewData && !mismatches.containsKey(peer)) {
      lackingSeats = lackingSeats.subtract(seat);
      requestLimit = Math.min(requestLimit + 1, MAXIMUM_REQUESTS);
    } else if (wasRequested) {
      lackingSeats = lackingSeats.union(seat);
      selector.recordMiss(peer);
    }
  }

  private void requestManifestPages() {
    int index = pageIndexes.nextClearBit(0);
    while (index < ManifestPage.countPages(getChunkCount())
        && tryRequest(~index, new SyncMessage.ManifestPageRequest(getStateRoot(), index))) {
      index = pageIndexes.nextClearBit(index + 1);
    }
  }

  private void requestChunks() {
    firstMissingIndex = chunkIndexes.nextClearBit(firstMissingIndex);
    for (int first = firstMissingIndex; first < getChunkCount(); ) {
      int group = first / CHUNKS_PER_REQUEST;
      int end = Math.min(getChunkCount(), (group + 1) * CHUNKS_PER_REQUEST);
      if (!tryRequest(group, new SyncMessage.ChunkRequest(getStateRoot(), first, end - first))) {
        return;
      }
      first = chunkIndexes.nextClearBit(end);
    }
  }

  /** Returns false if neither this request nor a further one can be sent now. */
  private boolean tryRequest(int key, SyncMessage request) {
    BankSet holders = context.getCommittee().getBanks().subtract(lackingSeats);
    return requests.countExpectedAnswers() < requestLimit
        && (requests.findPeer(key) != null || requests.send(key, key, holders, request));
  }

  private static boolean isProgress(long byteCount, int chunkCount) {
    return byteCount >= PROGRESS_BYTES || chunkCount >= CHUNKS_PER_REQUEST;
  }

  Digest getStateRoot() {
    return manifest.checkpoint().statement().dataDigest();
  }
}
