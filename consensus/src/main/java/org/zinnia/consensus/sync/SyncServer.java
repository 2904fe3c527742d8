package org.zinnia.consensus.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleFrontier;

/** Answers header, block and state requests from the store, off the consensus thread. */
public final class SyncServer {

  private static final int RESPONSE_BYTES = 4 << 20;
  private static final int RETAINED_SNAPSHOT_COUNT = 2;
  private static final long SNAPSHOT_RETENTION_MILLIS = 15_000;

  private record RetainedSnapshot(LedgerSnapshot snapshot, long expiryMillis) {}

  private final ReplicaContext context;
  private final ChainStore store;
  private final Backfill backfill;
  private final ResponseQueue responses;
  private final Map<Digest, RetainedSnapshot> retainedSnapshots =
      new BoundedMap<>(RETAINED_SNAPSHOT_COUNT);

  public SyncServer(ReplicaContext context, Backfill backfill) {
    this.context = context;
    this.backfill = backfill;
    store = context.getStore();
    responses = new ResponseQueue(context);
  }

  /** Call this periodically. */
  public void runTimers() {
    responses.runTimers();
    retainedSnapshots
        .values()
        .removeIf(retained -> retained.expiryMillis < context.getTimeMillis());
  }

  public void onHeaderRequest(Peer peer, SyncMessage.HeaderRequest request) {
    responses.addJob(
        peer,
        () -> {
          List<BlockHeader> headers = new ArrayList<>();
          BlockHeader header = store.getHeader(request.tip());
          while (header != null && headers.size() < request.count()) {
            headers.add(header);
            header = header.height() == 0 ? null : store.getHeader(header.getParentId());
          }
          return Optional.of(new SyncMessage.HeaderResponse(request.tip(), headers));
        });
  }

  public void onBlockRequest(Peer peer, List<BlockId> ids) {
    ids.stream().filter(id -> !store.hasBlock(id)).forEach(id -> backfill.repairBlock(id.height()));
    responses.addJob(
        peer,
        () -> {
          List<FullBlock> blocks = new ArrayList<>();
          long length = 0;
          for (int index = 0; index < ids.size() && length < RESPONSE_BYTES; index++) {
            FullBlock block = store.getBlock(ids.get(index));
            if (block != null) {
              blocks.add(block);
              length += BlockFetcher.estimateLength(block);
            }
          }
          return Optional.of(new SyncMessage.BlockResponse(ids.getFirst(), blocks));
        });
  }

  public void onAncestorRequest(Peer peer, SyncMessage.AncestorRequest request) {
    responses.addJob(
        peer,
        () -> {
          BlockId id = store.getCommittedId(request.height());
          return Optional.of(
              id == null || store.getCommittedId(request.treeSize()) == null
                  ? new SyncMessage.AncestorResponse(request, Digest.ZERO, List.of())
                  : new SyncMessage.AncestorResponse(
                      request,
                      id.hash(),
                      Merkle.computePath(
                          store::getHistoryNodeOrZero, id.height(), request.treeSize())));
        });
  }

  public void onManifestRequest(Peer peer, @Nullable CertifiedSnapshot checkpoint) {
    if (checkpoint == null) {
      return;
    }
    retainSnapshot(checkpoint.checkpoint().statement().dataDigest(), checkpoint.snapshot());
    BlockId id = checkpoint.checkpoint().getBlockId();
    responses.addJob(
        peer,
        () ->
            Optional.ofNullable(store.getBlock(id))
                .map(
                    block ->
                        new SyncMessage.ManifestResponse(
                            checkpoint.checkpoint(),
                            block,
                            MerkleFrontier.load(store::getHistoryNodeOrZero, id.height()),
                            checkpoint.snapshot().getChunkHashes())));
  }

  public void onChunkRequest(
      Peer peer, SyncMessage.ChunkRequest request, @Nullable CertifiedSnapshot checkpoint) {
    LedgerSnapshot snapshot = findSnapshot(request.stateRoot(), checkpoint);
    responses.addJob(
        peer,
        () -> {
          List<byte[]> chunks = new ArrayList<>();
          long length = 0;
          while (snapshot != null
              && chunks.size() < request.count()
              && request.firstIndex() + chunks.size() < snapshot.getChunkCount()
              && length < RESPONSE_BYTES) {
            chunks.add(snapshot.getChunk(request.firstIndex() + chunks.size()));
            length += chunks.getLast().length;
          }
          return Optional.of(
              new SyncMessage.ChunkResponse(request.stateRoot(), request.firstIndex(), chunks));
        });
  }

  private @Nullable LedgerSnapshot findSnapshot(
      Digest stateRoot, @Nullable CertifiedSnapshot checkpoint) {
    if (checkpoint != null && checkpoint.checkpoint().statement().dataDigest().equals(stateRoot)) {
      return retainSnapshot(stateRoot, checkpoint.snapshot());
    }
    RetainedSnapshot retained = retainedSnapshots.get(stateRoot);
    return retained == null ? null : retainSnapshot(stateRoot, retained.snapshot);
  }

  /** Keeps a snapshot that a peer is downloading beyond the next checkpoints. */
  private LedgerSnapshot retainSnapshot(Digest stateRoot, LedgerSnapshot snapshot) {
    retainedSnapshots.remove(stateRoot);
    retainedSnapshots.put(
        stateRoot,
        new RetainedSnapshot(snapshot, context.getTimeMillis() + SNAPSHOT_RETENTION_MILLIS));
    return snapshot;
  }
}
