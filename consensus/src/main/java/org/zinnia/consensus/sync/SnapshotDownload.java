package org.zinnia.consensus.sync;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.memory.StateBytes;

/**
 * The chunks of one manifest. A state root does not bind the number of its leaves, so a manifest
 * can list interior nodes, and only its last matching chunk proves it. Until then a chunk that does
 * not match is known to be its sender's fault only if the manifest is that peer's too.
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

  private final ReplicaContext context;
  private final SourceSelector selector;
  private final Peer sender;
  private final SyncMessage.ManifestResponse manifest;
  private final RequestTable<Integer, Integer> requests;
  private final NavigableMap<Integer, StateBytes> chunks = new TreeMap<>();

  /** The index of the chunk with which each peer has contradicted the manifest. */
  private final Map<Peer, Integer> mismatches = new LinkedHashMap<>();

  /** The seats whose last answer had no chunk of this manifest. */
  private BankSet lackingSeats = BankSet.EMPTY;

  private final RequestTimeout timeout;

  /** Grows with each timely answer. On a slow link, parallel answers would all be late. */
  private int requestLimit = MINIMUM_REQUESTS;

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
    lastProgressMillis = context.getTimeMillis();
  }

  /**
   * Takes the chunks of an abandoned download that this manifest lists too, and drops its others.
   */
  void moveChunksFrom(SnapshotDownload abandoned) {
    Map<Digest, StateBytes> chunksByHash = new HashMap<>();
    abandoned.chunks.forEach(
        (index, chunk) -> chunksByHash.put(abandoned.manifest.chunkHashes().get(index), chunk));
    abandoned.chunks.clear();
    for (int index = 0; index < manifest.chunkHashes().size(); index++) {
      StateBytes chunk = chunksByHash.get(manifest.chunkHashes().get(index));
      if (chunk != null) {
        chunks.put(index, chunk);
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

  boolean isComplete() {
    return chunks.size() == manifest.chunkHashes().size();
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

  /** Returns the bytes of the new chunks. */
  long addChunks(Peer peer, SyncMessage.ChunkResponse response) {
    if (!response.stateRoot().equals(getStateRoot())) {
      return 0;
    }
    int previousCount = chunks.size();
    long byteCount = 0;
    int index = response.firstIndex();
    for (byte[] chunk : response.chunks()) {
      if (!mismatches.containsKey(peer) && !chunks.containsKey(index)) {
        if (index < manifest.chunkHashes().size()
            && Merkle.hashLeaf(chunk).equals(manifest.chunkHashes().get(index))) {
          chunks.put(index, new StateBytes(chunk));
          byteCount += chunk.length;
        } else {
          mismatches.put(peer, index);
        }
      }
      index++;
    }
    BankSet seat = peer.getBank() < 0 ? BankSet.EMPTY : BankSet.of(peer.getBank());
    boolean wasRequested =
        requests.acceptAnswer(
                response.firstIndex() / CHUNKS_PER_REQUEST,
                peer,
                isComplete() || isProgress(byteCount, chunks.size() - previousCount))
            != null;
    if (chunks.size() > previousCount && !mismatches.containsKey(peer)) {
      lackingSeats = lackingSeats.subtract(seat);
      requestLimit = Math.min(requestLimit + 1, MAXIMUM_REQUESTS);
    } else if (wasRequested) {
      lackingSeats = lackingSeats.union(seat);
      selector.recordMiss(peer);
    }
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
    int chunkCount = manifest.chunkHashes().size();
    BankSet holders = context.getCommittee().getBanks().subtract(lackingSeats);
    for (int group = 0;
        group * CHUNKS_PER_REQUEST < chunkCount && requests.countExpectedAnswers() < requestLimit;
        group++) {
      int end = Math.min(chunkCount, (group + 1) * CHUNKS_PER_REQUEST);
      int first = group * CHUNKS_PER_REQUEST;
      while (first < end && chunks.containsKey(first)) {
        first++;
      }
      if (first < end) {
        requests.send(
            group,
            group,
            holders,
            new SyncMessage.ChunkRequest(getStateRoot(), first, end - first));
      }
    }
  }

  /** Charges each mismatch whose cause is known. Call this once, when the download ends. */
  void chargeMismatches() {
    mismatches.forEach(
        (peer, index) -> {
          if (isComplete() || peer.equals(sender)) {
            selector.recordFailure(peer);
            context.rejectPeerData(
                peer,
                "ChunkResponse",
                new InvalidDataException("state chunk " + index + " does not match the manifest"));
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

  private static boolean isProgress(long byteCount, int chunkCount) {
    return byteCount >= PROGRESS_BYTES || chunkCount >= CHUNKS_PER_REQUEST;
  }

  Digest getStateRoot() {
    return manifest.checkpoint().statement().dataDigest();
  }
}
