package org.zinnia.consensus.sync;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.Environment;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.ManifestPage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.Priority;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleFrontier;

/** Answers header, block and state requests. It reads the store only off the consensus thread. */
public final class SyncServer {
  static final int RESPONSE_BYTES = 4 << 20;

  /** A range is served if its tip is at most this far from the committed chain. */
  private static final int MAXIMUM_UNCOMMITTED_COUNT = 64;

  /** The longest interval at which a replica that is busy with its votes serves one peer. */
  static final long BUSY_INTERVAL_MILLIS = 1_000;

  /**
   * Even if all holders are busy, they together answer this many of one peer's requests for whole
   * blocks in that interval. That is 490,000 entries a second, so the peer gains on the chain.
   */
  private static final int BUSY_REQUEST_COUNT = 30;

  private final ReplicaContext context;
  private final ChainStore store;
  private final ResponseQueue responses;
  private final RetainedSnapshots snapshots;
  private final PaymentRunServer runServer;
  private final Map<Peer, Long> nextBusyMillisByPeer = new WeakHashMap<>();

  public SyncServer(ReplicaContext context) {
    this.context = context;
    store = context.getStore();
    responses = new ResponseQueue(context);
    snapshots = new RetainedSnapshots(context);
    runServer = new PaymentRunServer(store.getPaymentRuns(), responses);
  }

  public PaymentRunServer getRunServer() {
    return runServer;
  }

  /** Call this periodically. */
  public void runTimers() {
    responses.runTimers();
    snapshots.runTimers();
  }

  public void onHeaderRequest(Peer peer, SyncMessage.HeaderRequest request) {
    responses.addJob(
        peer, () -> readHeaders(request), new SyncMessage.HeaderResponse(request.tip(), List.of()));
  }

  public void onRangeRequest(Peer peer, SyncMessage.RangeRequest request) {
    Message unknown = new SyncMessage.RangeResponse(request.height(), null, List.of(), List.of());
    responses.addJob(peer, () -> readRange(request, unknown), unknown);
  }

  /**
   * A refusal sends the peer to another holder at once, which a late answer would not.
   *
   * @param isBusy whether the answers would delay commits
   */
  public void onBlockRequest(Peer peer, List<BlockId> ids, boolean isBusy) {
    Message refusal = new SyncMessage.BlockResponse(ids.getFirst(), List.of());
    if (hasBacklog(peer) || (isBusy && !tryAdmitBusyRequest(peer))) {
      context.getPeers().send(peer, refusal);
    } else {
      responses.addJob(peer, () -> readBlocks(ids), refusal);
    }
  }

  public void onPartialBlockRequest(Peer peer, SyncMessage.PartialBlockRequest request) {
    responses.addJob(
        peer,
        () -> readBatches(request),
        new SyncMessage.PartialBlockResponse(request.id(), List.of()));
  }

  /** A frozen replica orders nothing, so it reads twice as much for each peer. */
  public void onContentRequest(Peer peer, SyncMessage.ContentRequest request, boolean isFrozen) {
    InvalidDataException.require(!request.ids().isEmpty(), "content request names no block");
    responses.addJob(
        peer,
        () -> readContent(request, isFrozen ? 4 : 2),
        new SyncMessage.ContentResponse(request.ids().getFirst(), List.of(), List.of()));
  }

  public void onAncestorRequest(Peer peer, SyncMessage.AncestorRequest request) {
    Message unknown = new SyncMessage.AncestorResponse(request, Digest.ZERO, List.of());
    responses.addJob(
        peer,
        () -> {
          BlockId id = store.getCommittedId(request.height());
          return ResponseQueue.Response.of(
              id == null || store.getCommittedId(request.treeSize()) == null
                  ? unknown
                  : new SyncMessage.AncestorResponse(
                      request,
                      id.hash(),
                      Merkle.computePath(
                          store::getHistoryNodeOrZero, id.height(), request.treeSize())));
        },
        unknown);
  }

  public void onManifestRequest(Peer peer, @Nullable CertifiedSnapshot checkpoint) {
    if (checkpoint != null) {
      CertifiedSnapshot state = snapshots.offerState(peer, checkpoint);
      responses.addJob(peer, () -> readManifest(state), null);
    }
  }

  public void onManifestPageRequest(
      Peer peer, SyncMessage.ManifestPageRequest request, @Nullable CertifiedSnapshot checkpoint) {
    LedgerSnapshot snapshot = snapshots.findState(peer, request.stateRoot(), checkpoint);
    responses.addJob(peer, () -> readManifestPage(request, snapshot), null);
  }

  public void onChunkRequest(
      Peer peer, SyncMessage.ChunkRequest request, @Nullable CertifiedSnapshot checkpoint) {
    LedgerSnapshot snapshot = snapshots.findState(peer, request.stateRoot(), checkpoint);
    responses.addJob(peer, () -> encodeChunks(request, snapshot), null);
  }

  /** Returns whether a further answer would wait long for the bulk rate of a full uplink. */
  private boolean hasBacklog(Peer peer) {
    Environment environment = context.getEnvironment();
    long backlogBytes =
        environment.getQueuedBytes(peer.getKey(), Priority.BULK)
            + (long) responses.countJobs(peer) * RESPONSE_BYTES / 2;
    return 1_000.0 * backlogBytes / environment.getBulkBytesPerSecond(peer.getKey())
        > context.getTimeouts().unitMillis();
  }

  /** A requester pauses after a refusal, so the requests of one interval may come together. */
  private boolean tryAdmitBusyRequest(Peer peer) {
    int holderCount = Math.clamp(context.getCommittee().getSize() - 1, 1, BUSY_REQUEST_COUNT);
    long nowMillis = context.getTimeMillis();
    long nextMillis =
        Math.max(nowMillis, nextBusyMillisByPeer.getOrDefault(peer, nowMillis))
            + BUSY_INTERVAL_MILLIS * holderCount / BUSY_REQUEST_COUNT;
    if (nextMillis > nowMillis + BUSY_INTERVAL_MILLIS) {
      return false;
    }
    nextBusyMillisByPeer.put(peer, nextMillis);
    return true;
  }

  private ResponseQueue.Response readHeaders(SyncMessage.HeaderRequest request) {
    List<BlockHeader> headers = readAncestors(request.tip(), request.count());
    return ResponseQueue.Response.ofHeaders(
        new SyncMessage.HeaderResponse(request.tip(), headers), headers.size());
  }

  private ResponseQueue.Response readRange(SyncMessage.RangeRequest request, Message unknown) {
    BlockId tip = request.tip();
    List<BlockId> suffix = new ArrayList<>();
    BlockId forkId =
        Branch.walkAncestors(
            store, tip, suffix, height -> height > tip.height() - MAXIMUM_UNCOMMITTED_COUNT);
    Branch branch = new Branch(store, forkId.height(), suffix.reversed());
    BlockId firstId =
        Branch.isCommitted(store, forkId) && request.height() <= tip.height()
            ? branch.getId(request.height())
            : null;
    List<Digest> path =
        firstId == null || firstId.equals(tip)
            ? List.of()
            : branch.findHistoryPath(store, request.height(), tip.height());
    if (firstId == null || path == null) {
      return ResponseQueue.Response.ofHeaders(unknown, suffix.size());
    }
    List<BlockHeader> headers = readAncestors(firstId, request.count());
    return ResponseQueue.Response.ofHeaders(
        new SyncMessage.RangeResponse(request.height(), store.getHeader(tip), path, headers),
        suffix.size() + headers.size());
  }

  private List<BlockHeader> readAncestors(BlockId firstId, int count) {
    List<BlockHeader> headers = new ArrayList<>();
    BlockHeader header = store.getHeader(firstId);
    while (header != null && headers.size() < count) {
      headers.add(header);
      header = header.height() == 0 ? null : store.getHeader(header.getParentId());
    }
    return headers;
  }

  private ResponseQueue.Response readBlocks(List<BlockId> ids) {
    if (store.hasBlock(ids.getFirst()) && !store.hasWholeBlock(ids.getFirst())) {
      return readContent(new SyncMessage.ContentRequest(ids, 0, List.of()), 2);
    }
    List<FullBlock> blocks = new ArrayList<>();
    long costBytes = 0;
    for (int index = 0; index < ids.size() && costBytes < RESPONSE_BYTES; index++) {
      FullBlock block = store.getBlock(ids.get(index));
      if (block != null && !block.isContentOnly()) {
        blocks.add(block);
      }
      costBytes += block == null ? ResponseQueue.MISS_COST_BYTES : block.getEncodedLength();
    }
    return new ResponseQueue.Response(
        new SyncMessage.BlockResponse(ids.getFirst(), blocks), costBytes);
  }

  /** The store locates the single batches of recent blocks only. */
  private ResponseQueue.Response readBatches(SyncMessage.PartialBlockRequest request) {
    BitSet indexes = request.batchIndexes();
    List<Batch> batches =
        indexes.stream()
            .mapToObj(index -> store.findUncheckedBatch(request.id(), index))
            .takeWhile(Objects::nonNull)
            .toList();
    long costBytes = batches.stream().mapToLong(Batch::getEncodedLength).sum();
    if (batches.size() < indexes.cardinality()) {
      FullBlock block = store.getBlock(request.id());
      List<Batch> stored = block == null || block.isContentOnly() ? List.of() : block.batches();
      batches = indexes.get(0, stored.size()).stream().mapToObj(stored::get).toList();
      costBytes += block == null ? ResponseQueue.MISS_COST_BYTES : block.getEncodedLength();
    }
    return new ResponseQueue.Response(
        new SyncMessage.PartialBlockResponse(request.id(), batches), costBytes);
  }

  /** The budget is charged the bytes that are sent, and at least a fraction of those read. */
  private ResponseQueue.Response readContent(SyncMessage.ContentRequest request, int readDivisor) {
    List<BlockId> ids = request.ids();
    List<CompactBlock> blocks = new ArrayList<>();
    SharedBatchEncoder encoder = new SharedBatchEncoder(request.fingerprints());
    long readBytes = 0;
    long sentBytes = 0;
    for (int index = 0; index < ids.size() && readBytes < RESPONSE_BYTES; index++) {
      FullBlock block = store.getBlock(ids.get(index));
      if (block != null) {
        blocks.add(
            block.getHeader().epoch() < request.wholeEpoch()
                ? encoder.encodeContent(block)
                : CompactBlock.encodeLossless(block));
        sentBytes += blocks.getLast().getLength();
      }
      readBytes += block == null ? 2 * ResponseQueue.MISS_COST_BYTES : block.getEncodedLength();
    }
    return new ResponseQueue.Response(
        new SyncMessage.ContentResponse(ids.getFirst(), blocks, encoder.getReferences()),
        Math.max(sentBytes, readBytes / readDivisor));
  }

  private ResponseQueue.Response readManifest(CertifiedSnapshot state) {
    BlockId id = state.checkpoint().getBlockId();
    FullBlock block = store.getBlock(id);
    return block == null || block.isContentOnly()
        ? ResponseQueue.Response.NONE
        : ResponseQueue.Response.of(
            new SyncMessage.ManifestResponse(
                state.checkpoint(),
                block,
                MerkleFrontier.load(store::getHistoryNodeOrZero, id.height()),
                createManifestPage(state.snapshot(), 0)));
  }

  private static ResponseQueue.Response readManifestPage(
      SyncMessage.ManifestPageRequest request, @Nullable LedgerSnapshot snapshot) {
    ManifestPage page =
        snapshot != null && request.pageIndex() < ManifestPage.countPages(snapshot.getChunkCount())
            ? createManifestPage(snapshot, request.pageIndex())
            : null;
    return ResponseQueue.Response.of(new SyncMessage.ManifestPageResponse(request, page));
  }

  private static ManifestPage createManifestPage(LedgerSnapshot snapshot, int pageIndex) {
    return ManifestPage.createPage(snapshot.getChunkHashes(), snapshot::getChunkPath, pageIndex);
  }

  private static ResponseQueue.Response encodeChunks(
      SyncMessage.ChunkRequest request, @Nullable LedgerSnapshot snapshot) {
    List<byte[]> chunks = new ArrayList<>();
    long length = 0;
    while (snapshot != null
        && chunks.size() < request.count()
        && request.firstIndex() + chunks.size() < snapshot.getChunkCount()
        && length < RESPONSE_BYTES) {
      chunks.add(snapshot.getChunk(request.firstIndex() + chunks.size()));
      length += chunks.getLast().length;
    }
    return new ResponseQueue.Response(
        new SyncMessage.ChunkResponse(request.stateRoot(), request.firstIndex(), chunks), length);
  }
}
