package org.zinnia.history.audit;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.history.branch.DisplacedBranch;
import org.zinnia.history.incident.IncidentAnalysis;
import org.zinnia.history.incident.IncidentProofs;
import org.zinnia.history.incident.IncidentScope;
import org.zinnia.history.incident.IncidentSummary;
import org.zinnia.history.incident.Reversal;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.document.Attribution;
import org.zinnia.protocol.document.Culprit;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.Findings;
import org.zinnia.protocol.document.RecordMapper;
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
  private static final long MAXIMUM_STATE_BYTES = 4L << 30;
  private static final long SYNC_INTERVAL_BYTES = 32 << 20;

  /** {@code findings} has one sentence for each element. */
  public record Result(
      BundleManifest manifest, List<Culprit> culprits, Digest checksum, List<String> findings) {}

  private final BundleFile.Reader reader;
  private final BundleManifest manifest;
  private final EpochHistory history;
  private final FileChainStore store;
  private final Consumer<String> progress;
  private final List<String> findings = new ArrayList<>();
  private long unsyncedBytes;

  private BundleVerifier(
      BundleFile.Reader reader,
      EpochHistory genesisHistory,
      FileChainStore store,
      Consumer<String> progress)
      throws IOException {
    this.reader = reader;
    this.store = store;
    this.progress = progress;
    byte[] json = reader.pollFrame(BundleFile.FrameType.MANIFEST);
    if (json == null) {
      throw new InvalidDataException("the bundle has no manifest");
    }
    manifest = BundleManifest.parse(json);
    Documents.requireChain(manifest.chainId(), genesisHistory);
    history = Documents.appendRecords(genesisHistory, manifest.epochRecords());
    InvalidDataException.require(
        manifest.incident() >= 0 && manifest.incident() < history.getEpoch(),
        "the bundle lacks the epoch record of incident %d",
        manifest.incident());
  }

  /**
   * Throws {@link InvalidDataException} with the first fault. What {@code reversals} has received
   * is valid only if this returns.
   *
   * @param scratchDirectory an empty directory with room for the bundle; the caller deletes it
   */
  public static Result verifyBundle(
      InputStream input,
      Genesis genesis,
      Path scratchDirectory,
      Consumer<String> progress,
      Consumer<Reversal> reversals)
      throws IOException {
    EpochHistory history = new EpochHistory(genesis, LibraryVerifier.INSTANCE);
    try (FileChainStore store = FileChainStore.open(scratchDirectory, history.getChainId())) {
      return new BundleVerifier(new BundleFile.Reader(input), history, store, progress)
          .verifyIncident(reversals);
    } catch (IllegalStateException exception) {
      throw new InvalidDataException("the bundle is incomplete: " + exception.getMessage());
    }
  }

  private Result verifyIncident(Consumer<Reversal> reversals) throws IOException {
    int epoch = manifest.incident();
    manifest.proofs().forEach(proof -> proof.verify(history.getVerifier()));
    List<String> proofFindings =
        Findings.describeProofs(
            manifest.proofs(),
            Attribution.of(
                Culprit.listAll(manifest.proofs(), history), history, history.getPrefix(0)));
    List<Proof> proofs = IncidentProofs.selectProofs(history, epoch, manifest.proofs());
    InvalidDataException.require(
        proofs.equals(manifest.proofs()),
        "the bundle's proofs differ from those that its epoch record and its epoch require");
    for (Certificate certificate : manifest.commitCertificates()) {
      ChainChecker.verifyCertificate(certificate, StatementKind.COMMIT, history);
    }
    history.verifyBlockProof(manifest.endProof());
    importSurvivingBlocks();
    importDisplacedBlocks();
    LedgerSnapshot state = readState();
    Digest checksum = reader.finishFile();

    DecisionAudit.verifyDecision(history, epoch, new BundleBlocks(store, manifest));
    describeDecision();
    verifySummary(state, reversals);
    findings.add(
        "At height %d the balances in each of %s have the same total as in the genesis."
            .formatted(
                state.getHeight(), CurrencyAudit.verifyBalances(state, history.getGenesis())));
    findings.addAll(proofFindings);
    findings.add("The timeline is the exporting replica's own account and cannot be verified.");
    return new Result(manifest, Culprit.listAll(proofs, history), checksum, findings);
  }

  private void importSurvivingBlocks() throws IOException {
    ChainChecker checker = new ChainChecker(history, manifest.ancestors());
    for (byte[] frame; (frame = reader.pollFrame(BundleFile.FrameType.SURVIVING_BLOCK)) != null; ) {
      FullBlock block = ByteReader.decode(frame, FullBlock::read);
      BlockId id = checker.appendBlock(block);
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
    long byteCount = 0;
    for (byte[] chunk; (chunk = reader.pollFrame(BundleFile.FrameType.STATE_CHUNK)) != null; ) {
      byteCount += chunk.length;
      InvalidDataException.require(
          chunk.length > 0 && byteCount <= MAXIMUM_STATE_BYTES,
          "the ledger state has an empty chunk or exceeds %d bytes",
          MAXIMUM_STATE_BYTES);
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

  private void verifySummary(LedgerSnapshot state, Consumer<Reversal> reversals) {
    IncidentScope scope =
        IncidentScope.find(history, manifest.incident(), manifest.commitCertificates(), store);
    InvalidDataException.require(
        scope.branches().stream()
            .map(DisplacedBranch::certificate)
            .toList()
            .equals(manifest.commitCertificates()),
        "the bundle's displaced blocks do not match its commit certificates");
    IncidentSummary summary =
        IncidentAnalysis.computeSummary(
            scope,
            store,
            state,
            entryCount -> progress.accept("Examined " + entryCount + " displaced entries"),
            reversals);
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
    for (DisplacedBranch branch : scope.branches()) {
      findings.add(
          "Banks %s certified the displaced heights %d to %d."
              .formatted(
                  branch.certificate().signers(),
                  branch.listOwnBlocks().getFirst().height(),
                  branch.chain().getLast().height()));
    }
    findings.add(
        "Of the displaced entries, %d are kept, %d replayed and %d reverted, as of the %s block at height %d."
            .formatted(
                summary.keptCount(),
                summary.replayedCount(),
                summary.revertedCount(),
                manifest.endProof().isFinal() ? "final" : "saved, not yet final,",
                scope.end().height()));
    CurrencyAudit.verifyNetChanges(summary)
        .forEach(
            currency -> findings.add("The banks' net changes in " + currency + " sum to zero."));
  }
}
