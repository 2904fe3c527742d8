package org.zinnia.history.audit;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.EpochStore;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.evidence.ProofPool;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.storage.FileChainStore;
import org.zinnia.storage.archive.ArchiveLocation;

/**
 * A read-only view of a running or stopped replica's data directory, or of a backup.
 *
 * @param history the epochs that the directory has records of
 * @param newestHistory those and the further epochs of the trust anchor
 */
public record StoredChain(FileChainStore store, EpochHistory history, EpochHistory newestHistory)
    implements Closeable {

  public static StoredChain open(
      Path dataDirectory, @Nullable ArchiveLocation archive, Genesis genesis) throws IOException {
    return open(dataDirectory, archive, new EpochHistory(genesis, LibraryVerifier.INSTANCE));
  }

  /** Verifies the stored epoch records, and throws if the directory contradicts {@code anchor}. */
  public static StoredChain open(
      Path dataDirectory, @Nullable ArchiveLocation archive, EpochHistory anchor)
      throws IOException {
    FileChainStore store = FileChainStore.openWholeLog(dataDirectory, archive);
    try {
      InvalidDataException.require(
          store.getChainId().equals(anchor.getChainId()),
          "%s is of chain %s, but the genesis is chain %s",
          dataDirectory,
          store.getChainId().toHex(),
          anchor.getChainId().toHex());
      List<EpochRecord> records = EpochStore.loadRecords(store);
      EpochHistory newest = anchor.mergeRecords(records);
      return new StoredChain(store, newest.getPrefix(records.size()), newest);
    } catch (RuntimeException exception) {
      store.close();
      throw exception;
    }
  }

  /**
   * Throws {@link InvalidDataException} if the block is missing or corrupt, and {@link
   * UncheckedIOException} if its archive is unavailable.
   */
  public FullBlock readCommittedBlock(long height) {
    return switch (store.readCommittedBlock(height)) {
      case StoreRead.Present<FullBlock>(FullBlock block) -> block;
      case StoreRead.Unavailable<FullBlock> read
          when read.cause() == StoreRead.Cause.ARCHIVE_MISSING ->
          throw new UncheckedIOException(new IOException(read.description()));
      default ->
          throw new InvalidDataException(
              "the block at height " + height + " is missing or corrupt");
    };
  }

  /** Returns the highest height that a stored certificate or an epoch record commits. */
  public long findCertifiedHeight() {
    return findCertifiedHeight(store, history.getRecords());
  }

  /** The same for a {@code store} whose epoch {@code records} are not verified. */
  public static long findCertifiedHeight(FileChainStore store, List<EpochRecord> records) {
    return Stream.concat(
            listCertificates(store).stream().map(Certificate::getBlockId),
            records.stream().map(record -> record.decision().winner().computeId()))
        .filter(id -> Branch.isCommitted(store, id))
        .mapToLong(BlockId::height)
        .reduce(0, Math::max);
  }

  /**
   * Returns whether a stored proof or epoch record names {@code replicaKey}, which ends that
   * replica's log.
   */
  public boolean isProvenFaulty(PublicKey replicaKey) {
    Stream<Proof> recorded =
        history.getRecords().stream().flatMap(record -> record.getAllProofs().stream());
    return Proof.collectKeys(Stream.concat(recorded, listProofs().stream()).toList())
        .contains(replicaKey);
  }

  /** Returns the height of the highest winner of {@code epochs} on the stored chain, or 0. */
  long findWinnerHeight(EpochHistory epochs) {
    return epochs.getRecords().stream()
        .map(record -> record.decision().winner().computeId())
        .filter(id -> Branch.isCommitted(store, id))
        .mapToLong(BlockId::height)
        .max()
        .orElse(0);
  }

  /**
   * Returns the stored certificates of {@code header} by its own epoch. Throws if one is invalid.
   */
  public List<Certificate> listVerifiedCertificates(BlockHeader header) {
    List<Certificate> certificates =
        listCertificates().stream()
            .filter(
                certificate ->
                    certificate.getBlockId().equals(header.computeId())
                        && certificate.statement().epoch() == header.epoch())
            .toList();
    certificates.forEach(certificate -> ChainChecker.verifyCommitOrConfirm(certificate, history));
    return certificates;
  }

  /** Returns the stored certificates of the committed chain, without verifying them. */
  List<Certificate> listCertificates() {
    return listCertificates(store);
  }

  private static List<Certificate> listCertificates(FileChainStore store) {
    return Stream.of(
            StoredDocument.COMMIT_CERTIFICATE,
            StoredDocument.FINAL_CERTIFICATE,
            StoredDocument.CHECKPOINT_CERTIFICATE)
        .flatMap(document -> Stream.ofNullable(findCertificate(store, document)))
        .toList();
  }

  @Nullable Certificate findCommitCertificate() {
    return findCertificate(store, StoredDocument.COMMIT_CERTIFICATE);
  }

  @Nullable Certificate findFinalCertificate() {
    return findCertificate(store, StoredDocument.FINAL_CERTIFICATE);
  }

  @Nullable Certificate findCheckpointCertificate() {
    return findCertificate(store, StoredDocument.CHECKPOINT_CERTIFICATE);
  }

  List<Proof> listProofs() {
    return ProofPool.loadProofs(store);
  }

  /** Returns the newest checkpoint's state. */
  @Nullable CertifiedSnapshot computeCheckpoint() {
    Certificate checkpoint = findCheckpointCertificate();
    CertifiedSnapshot saved = loadAuthenticSnapshot();
    if (checkpoint == null
        || (saved != null && saved.snapshot().getHeight() >= checkpoint.getRank().height())) {
      return saved;
    }
    return new CertifiedSnapshot(
        checkpoint, executeBlocks(saved, checkpoint.getRank().height()).takeSnapshot());
  }

  /**
   * Returns the state at {@link #findCertifiedHeight}. Throws if a recovery is unfinished there.
   */
  public LedgerSnapshot computeNewestState() {
    Ledger ledger = executeBlocks(loadAuthenticSnapshot(), findCertifiedHeight());
    beginEpochs(ledger);
    InvalidDataException.require(
        ledger.getEpoch() == history.getEpoch() && !ledger.isReplaying(),
        "the log ends at height %d, before the recovery into epoch %d has finished",
        ledger.getHeight(),
        history.getEpoch());
    return ledger.takeSnapshot();
  }

  /**
   * Returns the snapshot from which a node or an export starts. Retired keys can certify any state,
   * so theirs must lead to a checkpoint with an honest signer, or else follow from the genesis.
   * Throws if it does not.
   */
  public @Nullable CertifiedSnapshot loadAuthenticSnapshot() {
    CertifiedSnapshot saved = loadCommittedSnapshot();
    if (saved == null || newestHistory.hasHonestSigner(saved.checkpoint())) {
      return saved;
    }
    Certificate newest = findCheckpointCertificate();
    boolean isConfirmable =
        newest != null
            && newest.getRank().height() >= saved.snapshot().getHeight()
            && newestHistory.hasHonestSigner(newest);
    InvalidDataException.require(
        isConfirmable || store.getLowestHeight() <= 1,
        "only retired keys certify the snapshot at height %d, and the log lacks the blocks below height %d that would confirm it; use a later backup, or rejoin without one",
        saved.snapshot().getHeight(),
        store.getLowestHeight());
    Certificate checkpoint = newest != null && isConfirmable ? newest : saved.checkpoint();
    Ledger ledger = executeBlocks(isConfirmable ? saved : null, checkpoint.getRank().height());
    ChainChecker.verifyState(new CertifiedSnapshot(checkpoint, ledger.takeSnapshot()), history);
    return saved;
  }

  /** Returns the saved snapshot. Throws unless its own epoch has certified it. */
  @Nullable CertifiedSnapshot loadCommittedSnapshot() {
    CertifiedSnapshot saved = store.loadSnapshot();
    if (saved == null || !Branch.isCommitted(store, saved.checkpoint().getBlockId())) {
      return null;
    }
    ChainChecker.verifyState(saved, history);
    InvalidDataException.require(
        saved.snapshot().getHeight() == saved.checkpoint().getRank().height(),
        "the saved snapshot does not have the height of its certificate");
    return saved;
  }

  /** Executes the blocks above {@code saved}, or above the genesis, up to {@code height}. */
  private Ledger executeBlocks(@Nullable CertifiedSnapshot saved, long height) {
    CertificateVerifier verifier = history.getVerifier();
    Ledger ledger =
        saved == null
            ? Ledger.fromGenesis(history.getGenesis(), verifier)
            : Ledger.fromSnapshot(saved.snapshot(), verifier, new GatewayKeys(verifier));
    while (ledger.getHeight() < height) {
      beginEpochs(ledger);
      FullBlock block = readCommittedBlock(ledger.getHeight() + 1);
      ledger.executeCertified(block);
      // Certified blocks need no ids, so the ledger may drop them.
      ledger.setIndexedHeight(ledger.getHeight());
    }
    return ledger;
  }

  /** Starts each epoch whose starting block is the last one that {@code ledger} executed. */
  void beginEpochs(Ledger ledger) {
    beginEpochs(ledger, history.getEpoch());
  }

  /** The same up to {@code lastEpoch}. */
  void beginEpochs(Ledger ledger, int lastEpoch) {
    while (ledger.getEpoch() < lastEpoch) {
      EpochRecord record = history.getRecords().get(ledger.getEpoch());
      if (!record
          .decision()
          .winner()
          .computeId()
          .equals(store.getCommittedId(ledger.getHeight()))) {
        return;
      }
      ledger.beginEpoch(record, history, store);
    }
  }

  @Override
  public void close() throws IOException {
    store.close();
  }

  /** Returns null unless the certificate's block is on the committed chain. */
  private static @Nullable Certificate findCertificate(
      FileChainStore store, StoredDocument<Certificate> document) {
    Certificate certificate = document.loadValue(store);
    return certificate != null && Branch.isCommitted(store, certificate.getBlockId())
        ? certificate
        : null;
  }
}
