package org.zinnia.history.audit;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.history.branch.DisplacedBranch;
import org.zinnia.history.incident.IncidentAnalysis;
import org.zinnia.history.incident.IncidentProofs;
import org.zinnia.history.incident.IncidentScope;
import org.zinnia.history.incident.IncidentSummary;
import org.zinnia.history.incident.Reversal;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.document.Attribution;
import org.zinnia.protocol.document.Culprit;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.Findings;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.FileChainStore;
import tools.jackson.databind.node.ObjectNode;

/**
 * Recomputes an incident from its bundle and the genesis. The blocks go into a scratch chain store,
 * whose index on disk keeps the memory independent of their number.
 */
public final class BundleVerifier {
  private static final long SYNC_INTERVAL_BYTES = 32 << 20;

  /**
   * What a valid bundle proves.
   *
   * @param finality the verdict of the last surviving block
   * @param isConfirmed false if the summary rests on what only a closed epoch's keys have certified
   * @param hasEnoughCulprits false if a saved block is displaced, and the proofs name no more keys
   *     than the epoch tolerated
   * @param displacedIds the displaced blocks whose entries are counted
   * @param findings one sentence for each element
   */
  public record Result(
      BundleManifest manifest,
      Attribution attribution,
      BlockVerdict finality,
      boolean isConfirmed,
      boolean hasEnoughCulprits,
      BranchCoverage coverage,
      Set<BlockId> displacedIds,
      Digest checksum,
      List<String> findings) {
    public List<Culprit> culprits() {
      return attribution.confirmed();
    }
  }

  private final BundleFile.Reader reader;
  private BundleManifest manifest;
  private final EpochHistory anchor;
  private final EpochHistory history;
  private final FileChainStore store;
  private final Consumer<String> progress;
  private final List<String> findings = new ArrayList<>();
  private long unsyncedBytes;
  private long contentOnlyCount;

  private BundleVerifier(
      BundleFile.Reader reader,
      EpochHistory anchor,
      EpochHistory known,
      FileChainStore store,
      Consumer<String> progress)
      throws IOException {
    this.reader = reader;
    this.store = store;
    this.progress = progress;
    this.anchor = anchor;
    manifest = BundleManifest.readFrame(reader);
    Documents.requireChain(manifest.chainId(), anchor);
    history = known.mergeRecords(manifest.epochRecords());
    InvalidDataException.require(
        manifest.incident() >= 0 && manifest.incident() < manifest.epochRecords().size(),
        "the bundle lacks the epoch record of incident %d",
        manifest.incident());
  }

  /**
   * Throws {@link InvalidDataException} with the first fault. What {@code reversals} has received
   * is valid only if this returns.
   *
   * @param anchor the trusted epochs
   * @param known {@code anchor}, or its extension by the records of other documents
   * @param scratchDirectory an empty directory with room for the bundle; the caller deletes it
   */
  public static Result verifyBundle(
      InputStream input,
      EpochHistory anchor,
      EpochHistory known,
      Path scratchDirectory,
      Consumer<String> progress,
      Consumer<Reversal> reversals)
      throws IOException {
    try (FileChainStore store = FileChainStore.open(scratchDirectory, anchor.getChainId())) {
      return new BundleVerifier(new BundleFile.Reader(input), anchor, known, store, progress)
          .verifyIncident(reversals);
    } catch (IllegalStateException exception) {
      throw new InvalidDataException("the bundle is incomplete: " + exception.getMessage());
    }
  }

  /** Trusts only the genesis. */
  public static Result verifyBundle(
      InputStream input,
      Genesis genesis,
      Path scratchDirectory,
      Consumer<String> progress,
      Consumer<Reversal> reversals)
      throws IOException {
    EpochHistory anchor = new EpochHistory(genesis, LibraryVerifier.INSTANCE);
    return verifyBundle(input, anchor, anchor, scratchDirectory, progress, reversals);
  }

  private Result verifyIncident(Consumer<Reversal> reversals) throws IOException {
    int epoch = manifest.incident();
    List<Proof> proofs = verifyProofs();
    List<Certificate> missingCertificates =
        Objects.requireNonNullElse(manifest.missingCertificates(), List.of());
    for (Certificate certificate : manifest.commitCertificates()) {
      ChainChecker.verifyCertificate(certificate, StatementKind.COMMIT, history);
    }
    missingCertificates.forEach(missing -> ChainChecker.verifyCommitOrConfirm(missing, history));
    BlockVerdict finality = EndAudit.verifyEnd(manifest, history);
    RepeatAudit repeatAudit = new RepeatAudit(store.getPaymentIndex());
    importSurvivingBlocks(repeatAudit);
    importDisplacedBlocks();
    LedgerSnapshot state = readState();
    Digest checksum = reader.finishFile();

    BundleBlocks blocks = new BundleBlocks(store, manifest);
    DecisionAudit.verifyDecision(history, epoch, blocks);
    IncidentScope scope = verifyScope();
    StateAudit stateAudit = new StateAudit(state, manifest.checkpoint(), history);
    verifySummary(scope, state, reversals.andThen(stateAudit::checkCurrencies));
    BranchCoverage coverage =
        BranchCoverage.computeCoverage(
            history.getRecords().get(epoch).decision(),
            scope.branches(),
            missingCertificates,
            blocks);
    Attribution culprits =
        Attribution.of(Culprit.listSeated(proofs, history, epoch), history, anchor);

    describeDecision();
    describeSummary(scope, finality);
    findings.addAll(coverage.listFindings());
    if (repeatAudit.hasCheckedBlock()) {
      findings.add(repeatAudit.describeCoverage());
    }
    if (contentOnlyCount > 0) {
      findings.add(
          "Blocks without their entries' signatures: %d. Their certified headers prove each entry's content and outcome, and so every figure here."
              .formatted(contentOnlyCount));
    }
    if (stateAudit.hasUnconfirmedCurrency()) {
      findings.add(
          "Unconfirmed: a currency of the net changes comes from a state that only a closed epoch has certified. Export the bundle again.");
    }
    findings.add(stateAudit.verifyBalances(scope.end()));
    findings.addAll(Findings.describeProofs(proofs, culprits));
    Committee committee = history.getCommittee(epoch);
    int requiredCount = Thresholds.getFaultBound(committee.getSize()) + 1;
    boolean hasEnoughCulprits =
        scope.branches().isEmpty()
            || committee.findBanks(Proof.collectKeys(proofs)).size() >= requiredCount;
    if (!hasEnoughCulprits) {
      findings.add(
          "Incomplete: displacing a saved block takes %d faulty seats, and the proofs name fewer. Ask another bank for its bundle."
              .formatted(requiredCount));
    }
    findings.add("The timeline is the exporting replica's own account and cannot be verified.");
    findings.add(Findings.describeTrust(history, anchor));
    boolean isConfirmed =
        finality != BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH && !stateAudit.hasUnconfirmedCurrency();
    return new Result(
        manifest,
        culprits,
        finality,
        isConfirmed,
        hasEnoughCulprits,
        coverage,
        scope.branches().stream()
            .flatMap(branch -> branch.chain().stream())
            .collect(Collectors.toSet()),
        checksum,
        findings);
  }

  /**
   * Returns the proofs that belong to this incident. The exporter can omit any but those of the
   * signed decision, so these count whatever their epoch.
   */
  private List<Proof> verifyProofs() {
    manifest.proofs().forEach(proof -> proof.verify(history.getVerifier()));
    List<Proof> proofs =
        IncidentProofs.selectProofs(history, manifest.incident(), manifest.proofs());
    InvalidDataException.require(
        manifest.proofs().containsAll(proofs),
        "the bundle's proofs differ from those that its epoch record and its epoch require");
    return IncidentProofs.addDecidedProofs(history, manifest.incident(), proofs);
  }

  private void importSurvivingBlocks(RepeatAudit repeatAudit) throws IOException {
    ChainChecker checker = new ChainChecker(history, manifest.ancestors());
    for (byte[] frame; (frame = reader.pollFrame(BundleFile.FrameType.SURVIVING_BLOCK)) != null; ) {
      FullBlock block = ByteReader.decode(frame, FullBlock::read);
      BlockId id = checker.appendBlock(block);
      repeatAudit.verifyBlock(block);
      progress.accept("Checking the surviving block at height " + id.height());
      storeBlock(id, block, frame.length);
      if (store.getCommittedTip() == null && id.height() > 0) {
        store.resetToCheckpoint(id, block, manifest.ancestors());
      } else {
        store.commitBlock(id, block);
      }
    }
    BlockId endId = manifest.endProof().header().computeId();
    InvalidDataException.require(
        endId.equals(store.getCommittedTip()),
        "the surviving blocks do not end with the certified block at height %d",
        endId.height());
  }

  private void importDisplacedBlocks() throws IOException {
    for (byte[] frame; (frame = reader.pollFrame(BundleFile.FrameType.DISPLACED_BLOCK)) != null; ) {
      FullBlock block = ByteReader.decode(frame, FullBlock::read);
      ChainChecker.verifyBlock(block, history);
      progress.accept("Checking the displaced block at height " + block.getHeader().height());
      storeBlock(block.getHeader().computeId(), block, frame.length);
    }
  }

  private void storeBlock(BlockId id, FullBlock block, int length) {
    contentOnlyCount += block.isContentOnly() ? 1 : 0;
    store.putBlock(id, block);
    unsyncedBytes += length;
    if (unsyncedBytes > SYNC_INTERVAL_BYTES) {
      store.sync();
      unsyncedBytes = 0;
    }
  }

  private LedgerSnapshot readState() throws IOException {
    Certificate certificate = manifest.checkpoint();
    if (certificate == null) {
      return IncidentAnalysis.selectState(null, history);
    }
    List<byte[]> chunks = new ArrayList<>();
    for (byte[] chunk; (chunk = reader.pollFrame(BundleFile.FrameType.STATE_CHUNK)) != null; ) {
      InvalidDataException.require(chunk.length > 0, "the ledger state has an empty chunk");
      chunks.add(chunk);
    }
    LedgerSnapshot state = LedgerSnapshot.fromChunks(chunks);
    ChainChecker.verifyState(new CertifiedSnapshot(certificate, state), history);
    return state;
  }

  private void describeDecision() {
    int epoch = manifest.incident();
    Decision decision = history.getRecords().get(epoch).decision();
    findings.add(
        "Epoch %d had %d seats and epoch %d has %d. The choice of history follows from %d signed reports: it keeps block %s at height %d."
            .formatted(
                epoch,
                history.getCommittee(epoch).getSize(),
                epoch + 1,
                history.getCommittee(epoch + 1).getSize(),
                decision.reports().size(),
                decision.winner().computeId().hash(),
                decision.winner().height()));
  }

  private IncidentScope verifyScope() {
    IncidentScope scope =
        IncidentScope.find(history, manifest.incident(), manifest.commitCertificates(), store);
    InvalidDataException.require(
        scope.branches().stream()
            .map(DisplacedBranch::certificate)
            .toList()
            .equals(manifest.commitCertificates()),
        "the bundle's displaced blocks do not match its commit certificates");
    InvalidDataException.require(
        scope.end().epoch() > scope.epoch(),
        "the replay ends with a block of epoch %d, which this incident closed",
        scope.end().epoch());
    for (DisplacedBranch branch : scope.branches()) {
      BlockHeader tip = Objects.requireNonNull(store.getHeader(branch.certificate().getBlockId()));
      history.verifyBlockProof(new BlockProof(tip, null, branch.certificate()));
    }
    return scope;
  }

  private void verifySummary(
      IncidentScope scope, LedgerSnapshot state, Consumer<Reversal> reversals) {
    IncidentSummary summary =
        IncidentAnalysis.computeSummary(
            scope,
            store,
            state,
            entryCount -> progress.accept("Examined " + entryCount + " displaced entries"),
            reversals);
    IncidentSummary stated = manifest.summary();
    if (reader.getVersion() < 3 && !stated.netChanges().equals(summary.netChanges())) {
      findings.add(
          "The net changes are recomputed. They differ from those that this bundle of format version %d states."
              .formatted(reader.getVersion()));
      manifest = manifest.withSummary(stated.withNetChanges(summary.netChanges()));
    }
    ObjectNode claimed = RecordMapper.toJson(manifest.summary());
    RecordMapper.toJson(summary)
        .forEachEntry(
            (name, value) ->
                InvalidDataException.require(
                    value.equals(claimed.get(name)),
                    "the summary's %s is %s, but the blocks give %s",
                    name,
                    claimed.get(name),
                    value));
  }

  private void describeSummary(IncidentScope scope, BlockVerdict finality) {
    IncidentSummary summary = manifest.summary();
    for (DisplacedBranch branch : scope.branches()) {
      findings.add(
          "Banks %s certified the displaced heights %d to %d.%s"
              .formatted(
                  branch.certificate().signers(),
                  branch.listOwnBlocks().getFirst().height(),
                  branch.chain().getLast().height(),
                  Findings.describeUnconfirmedSigners(branch.certificate(), history, anchor)));
    }
    findings.add(
        "Of the displaced entries, %d are kept, %d replayed and %d reverted, as of the %s block at height %d."
            .formatted(
                summary.keptCount(),
                summary.replayedCount(),
                summary.revertedCount(),
                switch (finality) {
                  case FINAL -> "final";
                  case SAVED -> "saved, not yet final,";
                  case CERTIFIED_IN_CLOSED_EPOCH -> "unconfirmed";
                },
                scope.end().height()));
    if (finality == BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH) {
      findings.add(
          "Unconfirmed: that block is only certified in epoch %d, which is closed, so no count and no net change is proven. Export the bundle again."
              .formatted(manifest.endProof().certificate().statement().epoch()));
    }
    findings.add(
        "The counts are a lower bound: they and the net changes cover only blocks whose commit certificate is in the bundle.");
    CurrencyAudit.verifyNetChanges(summary)
        .forEach(
            currency -> findings.add("The banks' net changes in " + currency + " sum to zero."));
  }
}
