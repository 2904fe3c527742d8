package org.zinnia.consensus.sync;

import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;

/**
 * Decides when to take the state of a certified checkpoint, and whose manifest to follow. Each seat
 * has one turn in each of two rounds, so faulty seats cost a bounded time. The first round ends a
 * download early if most seats lack its state. After the second, the replica fetches blocks
 * instead, for at least twice as long as the attempt took.
 */
public final class SnapshotFetcher {
  private static final int ROUND_COUNT = 2;
  private static final int ABANDONED_DOWNLOAD_COUNT = 8;

  /** A download without progress for this many request timeouts is abandoned. */
  private static final int STALL_TIMEOUT_COUNT = 3;

  /** The entries of a block at the peak rate, roughly. */
  private static final int FULL_BLOCK_ENTRY_COUNT = 4_096;

  /** A block costs as much as this many entries. */
  private static final int BLOCK_COST = 64;

  /** A complete, verified download. */
  public record Result(CertifiedSnapshot state, FullBlock block, MerkleFrontier history) {}

  private final ReplicaContext context;
  private final BlockFetcher blockFetcher;
  private final SourceSelector selector;
  private final Consumer<Result> onComplete;
  private final RequestTable<Boolean, Boolean> manifestRequests;

  /** The peers that may send one manifest, even after the request's timeout. */
  private final Set<Peer> askedPeers = BoundedMap.createSet(Ids.MAXIMUM_BANK_COUNT);

  private final RequestTimeout chunkTimeout;
  private @Nullable SnapshotDownload download;

  /** The last failed downloads of this attempt. Their late answers show that the link is slow. */
  private final Set<SnapshotDownload> abandonedDownloads =
      BoundedMap.createSet(ABANDONED_DOWNLOAD_COUNT);

  private long attemptStartMillis;
  private long nextAttemptMillis = Long.MIN_VALUE;
  private @Nullable Statement knownCheckpoint;
  private BankSet askedSeats = BankSet.EMPTY;
  private int round;
  private int epoch;
  private long minimumHeight = -1;
  private long consideredHeight = -1;

  public SnapshotFetcher(
      ReplicaContext context, BlockFetcher blockFetcher, Consumer<Result> onComplete) {
    this.context = context;
    this.blockFetcher = blockFetcher;
    this.onComplete = onComplete;
    selector = new SourceSelector(context);
    manifestRequests = new RequestTable<>(context, selector, 1);
    chunkTimeout = RequestTimeout.createWithBackoff(context);
    epoch = context.getEpoch();
  }

  public boolean isActive() {
    return minimumHeight >= 0 && epoch == context.getEpoch();
  }

  /**
   * Starts a download if {@code checkpoint} is far above {@code tip}, up to which the blocks are
   * stored. The caller has verified the certificate, and if its epoch is closed, that the current
   * committee stands behind its state root.
   *
   * @param tip null while it is unknown
   */
  public void considerCheckpoint(Certificate checkpoint, @Nullable BlockId tip) {
    followEpoch();
    knownCheckpoint = checkpoint.statement();
    long height = checkpoint.getRank().height();
    if (!isActive()
        && tip != null
        && height > consideredHeight
        && context.getTimeMillis() >= nextAttemptMillis
        && isFarBehind(tip, checkpoint)) {
      attemptStartMillis = context.getTimeMillis();
      minimumHeight = tip.height() + (height - tip.height()) / 2;
      consideredHeight = height;
      askedSeats = BankSet.EMPTY;
      round = 0;
    }
  }

  /** Call this periodically. */
  public void runTimers() {
    followEpoch();
    manifestRequests.expireRequests(_ -> {});
    if (download != null
        && download.getIdleMillis()
            >= Math.max(
                STALL_TIMEOUT_COUNT * selector.getRequestTimeoutMillis(),
                2 * chunkTimeout.getMillis())) {
      selector.recordFailure(download.getSender());
      abandonedDownloads.add(download);
      download = null;
      if (chunkTimeout.isBackoffExhausted()) {
        abandonAttempt();
      }
    }
    if (download != null) {
      download.runTimers();
    } else if (isActive()) {
      requestManifest();
    }
  }

  public void onManifestResponse(Peer peer, SyncMessage.ManifestResponse response) {
    followEpoch();
    manifestRequests.completeRequest(true, peer);
    Statement statement = response.checkpoint().statement();
    // Otherwise one peer could answer first at every restart, with a state that no other peer
    // holds.
    if (!askedPeers.remove(peer) || !isActive() || download != null) {
      return;
    }
    // The keys of a closed epoch can certify any state root.
    if (statement.getHeight() < minimumHeight
        || (statement.epoch() != epoch && !statement.equals(knownCheckpoint))) {
      selector.recordMiss(peer);
      return;
    }
    verifyManifest(response);
    SnapshotDownload started =
        new SnapshotDownload(context, selector, chunkTimeout, peer, response);
    download = started;
    advanceManifest(started);
  }

  public void onManifestPageResponse(Peer peer, SyncMessage.ManifestPageResponse response) {
    SnapshotDownload current = findDownload(response.request().stateRoot());
    if (current == null) {
      return;
    }
    boolean wasIncomplete = !current.hasAllHashes();
    current.addManifestPage(peer, response);
    if (wasIncomplete && current.equals(download)) {
      advanceManifest(current);
    }
  }

  public void onChunkResponse(Peer peer, SyncMessage.ChunkResponse response) {
    SnapshotDownload current = findDownload(response.stateRoot());
    // A peer could otherwise fill each abandoned download with a whole state.
    if (current == null || !(current.equals(download) || current.isRequested(peer, response))) {
      return;
    }
    blockFetcher.addFetchedBytes(current.addChunks(peer, response));
    if (current.equals(download) || current.isComplete()) {
      advanceDownload(current);
    }
  }

  private @Nullable SnapshotDownload findDownload(Digest stateRoot) {
    followEpoch();
    return Stream.concat(Stream.ofNullable(download), abandonedDownloads.stream())
        .filter(candidate -> candidate.getStateRoot().equals(stateRoot))
        .findFirst()
        .orElse(null);
  }

  private void advanceManifest(SnapshotDownload current) {
    if (current.hasAllHashes()) {
      abandonedDownloads.forEach(current::moveChunksFrom);
    }
    advanceDownload(current);
  }

  private void advanceDownload(SnapshotDownload current) {
    if (!current.isComplete()
        && !current.isContradictedBySender()
        && !(round == 0 && current.isLackedByMost())) {
      current.sendRequests();
      return;
    }
    download = null;
    current.chargeMismatches();
    if (current.isComplete()) {
      SyncMessage.ManifestResponse manifest = current.getManifest();
      CertifiedSnapshot state =
          new CertifiedSnapshot(manifest.checkpoint(), current.createSnapshot());
      minimumHeight = -1;
      abandonedDownloads.clear();
      onComplete.accept(new Result(state, manifest.block(), manifest.history()));
    } else {
      abandonedDownloads.add(current);
    }
  }

  /**
   * A snapshot hides the old history until the backfill has reached it. So a replica that holds
   * more blocks than it lacks takes one only if it lacks the work of that many full blocks.
   */
  private boolean isFarBehind(BlockId tip, Certificate checkpoint) {
    long limit = context.getConfig().snapshotSyncDistance();
    long distance = checkpoint.getRank().height() - tip.height();
    if (distance <= (tip.height() == 0 ? limit / 16 : limit)) {
      return false;
    }
    if (distance > Math.min(tip.height(), BlockFetcher.MAXIMUM_HEADER_COUNT / 2)) {
      return true;
    }
    BlockHeader own = blockFetcher.getHeader(tip);
    BlockHeader certified = blockFetcher.getHeader(checkpoint.getBlockId());
    if (certified == null) {
      blockFetcher.requestHeaders(checkpoint.getBlockId(), 1, checkpoint.signers());
    }
    long entryCount =
        own == null || certified == null ? 0 : certified.entryCount() - own.entryCount();
    return (entryCount + BLOCK_COST * distance) / FULL_BLOCK_ENTRY_COUNT > limit;
  }

  /** A checkpoint that was accepted in an epoch that has since closed no longer counts. */
  private void followEpoch() {
    if (epoch != context.getEpoch()) {
      epoch = context.getEpoch();
      download = null;
      abandonedDownloads.clear();
      nextAttemptMillis = Long.MIN_VALUE;
      knownCheckpoint = null;
      minimumHeight = -1;
      consideredHeight = -1;
    }
  }

  /** Only seats are asked, because a bank can admit any number of observers. */
  private void requestManifest() {
    if (manifestRequests.isFull()) {
      return;
    }
    BankSet remainingSeats =
        BankSet.of(
                context.getPeers().getReachablePeers().stream()
                    .mapToInt(Peer::getBank)
                    .filter(bank -> bank >= 0)
                    .distinct()
                    .toArray())
            .subtract(askedSeats);
    if (remainingSeats.isEmpty() && !askedSeats.isEmpty()) {
      askedSeats = BankSet.EMPTY;
      round++;
      if (round == ROUND_COUNT) {
        abandonAttempt();
      }
    } else if (manifestRequests.sendToSeat(
        true, true, remainingSeats, new SyncMessage.ManifestRequest())) {
      Peer peer = Objects.requireNonNull(manifestRequests.findPeer(true));
      askedPeers.add(peer);
      askedSeats = askedSeats.add(peer.getBank());
    }
  }

  private void abandonAttempt() {
    abandonedDownloads.clear();
    nextAttemptMillis =
        context.getTimeMillis() + 2 * (context.getTimeMillis() - attemptStartMillis);
    minimumHeight = -1;
  }

  private void verifyManifest(SyncMessage.ManifestResponse response) {
    Statement statement = response.checkpoint().statement();
    BlockHeader header = response.block().getHeader();
    InvalidDataException.require(
        statement.kind() == StatementKind.CONFIRM
            && header.epoch() == statement.epoch()
            && header.computeId().equals(statement.getBlockId())
            && response.history().size() == header.height()
            && response.history().computeRoot().equals(header.historyRoot()),
        "manifest does not match its checkpoint certificate at height %d",
        statement.getHeight());
    response.firstPage().verifyPage(0, statement.dataDigest());
    context
        .getVerifier()
        .verifyCertificate(
            response.checkpoint(),
            context.getHistory().getCommittee(statement.epoch()).getCheckpointRule());
    InvalidDataException.require(
        !response.block().isContentOnly(), "the manifest's block is content-only");
    BlockFetcher.verifyBlock(context.getHistory(), response.block());
  }
}
