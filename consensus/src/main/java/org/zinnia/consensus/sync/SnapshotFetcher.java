package org.zinnia.consensus.sync;

import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.protocol.hash.MerkleTree;

/** Takes the state of a certified checkpoint in verified chunks from several peers. */
public final class SnapshotFetcher {
  private static final int CHUNKS_PER_REQUEST = 256;
  private static final int MAXIMUM_REQUESTS = 16;

  /**
   * A transfer without progress for this many request timeouts starts again at a newer checkpoint.
   */
  private static final int STALL_TIMEOUT_COUNT = 3;

  /**
   * Progress is this many new bytes or one request's new chunks. A correct answer has that much, so
   * a peer cannot prolong a transfer with single chunks of a state that only it holds.
   */
  private static final int PROGRESS_BYTES = 1 << 20;

  /** A complete, verified download. */
  public record Result(CertifiedSnapshot state, FullBlock block, MerkleFrontier history) {}

  private final ReplicaContext context;
  private final BlockFetcher blockFetcher;
  private final SourceSelector selector;
  private final Consumer<Result> onComplete;
  private final RequestTable<Boolean, Boolean> manifestRequests;
  private final RequestTable<Integer, Integer> chunkRequests;
  private SyncMessage.@Nullable ManifestResponse manifest;
  private final NavigableMap<Integer, byte[]> chunks = new TreeMap<>();
  private long minimumHeight = -1;
  private long consideredHeight = -1;
  private long lastProgressMillis;
  private int chunkCountAtProgress;
  private long bytesSinceProgress;

  /** The peers that may send one manifest, even after the request's timeout. */
  private final Set<Peer> askedPeers = BoundedMap.createSet(Ids.MAXIMUM_BANK_COUNT);

  public SnapshotFetcher(
      ReplicaContext context, BlockFetcher blockFetcher, Consumer<Result> onComplete) {
    this.context = context;
    this.blockFetcher = blockFetcher;
    this.onComplete = onComplete;
    selector = new SourceSelector(context);
    manifestRequests = new RequestTable<>(context, selector, 1);
    chunkRequests = new RequestTable<>(context, selector, MAXIMUM_REQUESTS);
  }

  public boolean isActive() {
    return minimumHeight >= 0;
  }

  /**
   * Starts a download if {@code checkpoint}, a verified certificate, is far above the committed
   * tip.
   */
  public void considerCheckpoint(Certificate checkpoint) {
    long ownHeight = Objects.requireNonNull(context.getStore().getCommittedTip()).height();
    long distance = checkpoint.getRank().height() - ownHeight;
    // The local history is replaced and fetched again, so it must be smaller than what is missing.
    long threshold =
        ownHeight == 0
            ? context.getConfig().snapshotSyncDistance() / 16
            : Math.max(
                context.getConfig().snapshotSyncDistance(),
                Math.min(ownHeight, BlockFetcher.MAXIMUM_HEADER_COUNT / 2));
    if (!isActive() && distance > threshold && checkpoint.getRank().height() > consideredHeight) {
      minimumHeight = ownHeight + distance / 2;
      consideredHeight = checkpoint.getRank().height();
      lastProgressMillis = context.getTimeMillis();
    }
  }

  /** Call this periodically. */
  public void runTimers() {
    manifestRequests.expireRequests(_ -> {});
    chunkRequests.expireRequests(_ -> {});
    long timeoutCount =
        (context.getTimeMillis() - lastProgressMillis) / selector.getRequestTimeoutMillis();
    if (timeoutCount >= STALL_TIMEOUT_COUNT) {
      manifest = null;
      chunks.clear();
    }
    // Every peer has had its turn, so perhaps none holds this state. Blocks are fetched instead.
    if (timeoutCount >= STALL_TIMEOUT_COUNT + 2L * context.getCommittee().getSize()) {
      minimumHeight = -1;
    }
    sendRequests();
  }

  public void onManifestResponse(Peer peer, SyncMessage.ManifestResponse response) {
    manifestRequests.complete(true, peer);
    Statement statement = response.checkpoint().statement();
    // Otherwise one peer could answer first at every restart, with a state that no other peer
    // holds.
    if (!askedPeers.remove(peer) || !isActive() || manifest != null) {
      return;
    }
    if (statement.getHeight() < minimumHeight || statement.epoch() > context.getEpoch()) {
      selector.recordMiss(peer);
      return;
    }
    BlockHeader header = response.block().getHeader();
    InvalidDataException.require(
        statement.kind() == StatementKind.CONFIRM
            && header.computeId().equals(statement.getBlockId())
            && response.history().size() == header.height()
            && response.history().computeRoot().equals(header.historyRoot())
            && MerkleTree.fromLeafHashes(response.chunkHashes())
                .getRoot()
                .equals(statement.dataDigest()),
        "manifest does not match its checkpoint certificate at height %d",
        statement.getHeight());
    context
        .getVerifier()
        .verifyCertificate(
            response.checkpoint(),
            context.getHistory().getCommittee(statement.epoch()).getCheckpointRule());
    BlockFetcher.verifyBlock(context.getHistory(), response.block());
    manifest = response;
    recordProgress();
    sendRequests();
  }

  public void onChunkResponse(Peer peer, SyncMessage.ChunkResponse response) {
    SyncMessage.ManifestResponse current = manifest;
    if (current == null
        || !response.stateRoot().equals(current.checkpoint().statement().dataDigest())) {
      return;
    }
    chunkRequests.complete(response.firstIndex() / CHUNKS_PER_REQUEST, peer);
    if (response.chunks().isEmpty()) {
      selector.recordMiss(peer);
    }
    int index = response.firstIndex();
    for (byte[] chunk : response.chunks()) {
      if (index >= current.chunkHashes().size()
          || !Merkle.hashLeaf(chunk).equals(current.chunkHashes().get(index))) {
        selector.recordFailure(peer);
        throw new InvalidDataException("state chunk " + index + " does not match the manifest");
      }
      if (chunks.put(index++, chunk) == null) {
        blockFetcher.addFetchedBytes(chunk.length);
        bytesSinceProgress += chunk.length;
      }
    }
    if (bytesSinceProgress >= PROGRESS_BYTES
        || chunks.size() - chunkCountAtProgress >= CHUNKS_PER_REQUEST) {
      recordProgress();
    }
    if (chunks.size() == current.chunkHashes().size()) {
      finishDownload(current);
    }
    sendRequests();
  }

  private void recordProgress() {
    lastProgressMillis = context.getTimeMillis();
    chunkCountAtProgress = chunks.size();
    bytesSinceProgress = 0;
  }

  private void finishDownload(SyncMessage.ManifestResponse complete) {
    LedgerSnapshot snapshot = LedgerSnapshot.fromChunks(List.copyOf(chunks.values()));
    chunks.clear();
    manifest = null;
    minimumHeight = -1;
    onComplete.accept(
        new Result(
            new CertifiedSnapshot(complete.checkpoint(), snapshot),
            complete.block(),
            complete.history()));
  }

  private void sendRequests() {
    SyncMessage.ManifestResponse current = manifest;
    if (current == null) {
      if (isActive()
          && manifestRequests.send(true, true, BankSet.EMPTY, new SyncMessage.ManifestRequest())) {
        askedPeers.add(Objects.requireNonNull(manifestRequests.findPeer(true)));
      }
      return;
    }
    int chunkCount = current.chunkHashes().size();
    Digest stateRoot = current.checkpoint().statement().dataDigest();
    for (int group = 0;
        group * CHUNKS_PER_REQUEST < chunkCount && !chunkRequests.isFull();
        group++) {
      int end = Math.min(chunkCount, (group + 1) * CHUNKS_PER_REQUEST);
      int first = group * CHUNKS_PER_REQUEST;
      while (first < end && chunks.containsKey(first)) {
        first++;
      }
      if (first < end) {
        chunkRequests.send(
            group,
            group,
            BankSet.EMPTY,
            new SyncMessage.ChunkRequest(stateRoot, first, end - first));
      }
    }
  }
}
