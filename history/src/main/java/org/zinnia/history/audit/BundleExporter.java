package org.zinnia.history.audit;

import java.io.IOException;
import java.io.OutputStream;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.consensus.api.PaymentWindow;
import org.zinnia.history.branch.DisplacedBranch;
import org.zinnia.history.incident.IncidentAnalysis;
import org.zinnia.history.incident.IncidentProofs;
import org.zinnia.history.incident.IncidentScope;
import org.zinnia.history.incident.IncidentSummary;
import org.zinnia.history.incident.Timeline;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.storage.Progress;

/** Writes everything that {@link BundleVerifier} needs to recompute one incident. */
public final class BundleExporter {

  public record Result(IncidentSummary summary, Digest checksum) {}

  private final StoredChain chain;
  private final ChainStore store;
  private final EpochHistory history;
  private final IncidentScope scope;
  private final Decision decision;
  private final Set<BlockId> displacedIds = new LinkedHashSet<>();
  private long firstHeight;

  /** Throws {@link IllegalStateException} if the replay is unfinished or blocks are not stored. */
  public BundleExporter(StoredChain chain, int epoch) {
    this.chain = chain;
    store = chain.store();
    history = chain.history();
    InvalidDataException.require(
        epoch >= 0 && epoch < history.getEpoch(),
        "incident %d is not decided: this log is in epoch %d",
        epoch,
        history.getEpoch());
    decision = history.getRecords().get(epoch).decision();
    IncidentScope.requireBackfill(store, history, epoch);
    scope = IncidentScope.find(history, epoch, LateCertificates.load(store::getDocument), store);
    firstHeight = decision.winner().height();
    Stream.concat(
            decision.displaced().stream()
                .filter(DisplacedSegment::isCommitted)
                .map(DisplacedSegment::tip),
            scope.listBranchTips().stream())
        .map(this::requireBranch)
        .forEach(
            branch -> {
              displacedIds.addAll(branch.suffix());
              firstHeight = Math.min(firstHeight, branch.forkHeight());
            });
  }

  public Result writeBundle(OutputStream output, Consumer<Progress> progress) throws IOException {
    progress.accept(new Progress("Computing the state of the last checkpoint", 0, 0));
    CertifiedSnapshot checkpoint = chain.computeCheckpoint();
    IncidentSummary summary =
        IncidentAnalysis.computeSummary(
            scope,
            store,
            IncidentAnalysis.selectState(checkpoint, history),
            entryCount ->
                progress.accept(new Progress("Examining displaced entries", entryCount, 0)),
            _ -> {});
    BundleFile.Writer writer = new BundleFile.Writer(output);
    writer.writeFrame(BundleFile.FrameType.MANIFEST, createManifest(summary, checkpoint).format());
    long blockCount = scope.end().height() - firstHeight + 1 + displacedIds.size();
    long writtenCount = 0;
    for (long height = firstHeight; height <= scope.end().height(); height++) {
      progress.accept(new Progress("Writing blocks", writtenCount++, blockCount));
      writer.writeFrame(
          BundleFile.FrameType.SURVIVING_BLOCK, chain.readCommittedBlock(height).encode());
    }
    for (BlockId id : displacedIds) {
      progress.accept(new Progress("Writing blocks", writtenCount++, blockCount));
      writer.writeFrame(
          BundleFile.FrameType.DISPLACED_BLOCK,
          requireStored(store.getBlock(id), id.height()).encode());
    }
    for (int index = 0;
        checkpoint != null && index < checkpoint.snapshot().getChunkCount();
        index++) {
      writer.writeFrame(BundleFile.FrameType.STATE_CHUNK, checkpoint.snapshot().getChunk(index));
    }
    return new Result(summary, writer.finishFile());
  }

  private BundleManifest createManifest(
      IncidentSummary summary, @Nullable CertifiedSnapshot checkpoint) {
    boolean isEndInCheckpoint =
        checkpoint != null && checkpoint.snapshot().getHeight() >= scope.end().height();
    ChainReader reader =
        new ChainReader(
            store,
            new ChainHead(
                history,
                chain.findCommitCertificate(),
                isEndInCheckpoint ? null : chain.findFinalCertificate(),
                checkpoint,
                List.of(),
                List.of(),
                false,
                PaymentWindow.INITIAL));
    BlockProof endProof = reader.findBlockProof(scope.end());
    if (endProof == null) {
      throw new IllegalStateException("no stored certificate covers the end of the replay yet");
    }
    NavigableSet<Long> anchorHeights = new TreeSet<>();
    anchorHeights.add(history.getStartHeader(scope.epoch()).height());
    Set<BlockId> headerIds = new LinkedHashSet<>();
    for (BlockId cited : DecisionAudit.listCitedBlocks(decision)) {
      Branch branch = requireBranch(cited);
      anchorHeights.add(branch.forkHeight());
      if (!branch.suffix().isEmpty()) {
        anchorHeights.add(branch.forkHeight() + 1);
        headerIds.addAll(branch.suffix());
      }
    }
    headerIds.removeAll(displacedIds);
    List<Certificate> missingCertificates =
        LateCertificates.load(store::getDocument).stream()
            .filter(
                late ->
                    late.statement().epoch() == scope.epoch()
                        && (DisplacedBranch.hasGap(late.getBlockId(), store)
                            || DisplacedBranch.isUnlistedConfirmation(
                                late, scope.branches(), store)))
            .toList();
    return new BundleManifest(
        history.getChainId(),
        scope.epoch(),
        Timeline.load(store, scope.epoch()),
        summary,
        IncidentProofs.selectProofs(history, scope.epoch(), chain.listProofs()),
        history.getRecords(),
        scope.branches().stream().map(DisplacedBranch::certificate).toList(),
        missingCertificates.isEmpty() ? null : missingCertificates,
        MerkleFrontier.load(store::getHistoryNodeOrZero, firstHeight),
        endProof,
        findEndPath(reader),
        anchorHeights.headSet(firstHeight).stream()
            .map(height -> createAnchor(height, reader))
            .toList(),
        headerIds.stream().map(id -> requireStored(store.getHeader(id), id.height())).toList(),
        checkpoint == null ? null : checkpoint.checkpoint());
  }

  private @Nullable List<Digest> findEndPath(ChainReader reader) {
    BlockHeader end = scope.end();
    if (end.epoch() >= history.getEpoch()) {
      return null;
    }
    BlockHeader winner = history.getStartHeader(end.epoch() + 1);
    return winner.equals(end)
        ? null
        : requireStored(reader.findHistoryPath(end.computeId(), winner), winner.height());
  }

  private BundleManifest.Anchor createAnchor(long height, ChainReader reader) {
    BlockId id = requireStored(store.getCommittedId(height), height);
    return new BundleManifest.Anchor(
        requireStored(store.getHeader(id), height),
        requireStored(reader.findHistoryPath(id, scope.end()), height));
  }

  private Branch requireBranch(BlockId tip) {
    return requireStored(Branch.find(store, tip), tip.height());
  }

  private static <T> T requireStored(@Nullable T value, long height) {
    if (value == null) {
      throw new IllegalStateException("a block at or below height " + height + " is not stored");
    }
    return value;
  }
}
