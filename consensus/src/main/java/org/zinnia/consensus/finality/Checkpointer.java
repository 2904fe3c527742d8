package org.zinnia.consensus.finality;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.RestartSnapshot;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.chain.Committer;
import org.zinnia.consensus.chain.ExecutedBlock;
import org.zinnia.consensus.chain.Executor;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.signer.Ancestry;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.VerifiedCertificate;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;

/**
 * Attests the state roots of committed checkpoint blocks, and keeps the highest certified state.
 *
 * <p>The keys of a closed epoch can be stolen. So its certificate counts only if this replica has
 * computed that state itself, or if a quorum of the current seats names it.
 */
public final class Checkpointer {
  /** Uncertified snapshots hold memory, so only the newest few and the attested one are kept. */
  private static final int CANDIDATE_COUNT = 3;

  private record Candidate(Statement attestation, LedgerSnapshot snapshot) {}

  private final ReplicaContext context;
  private final Signer signer;
  private final Executor executor;
  private final Committer committer;
  private final Ancestry committedChain;
  private final Runnable onCheckpointChanged;
  private final StateHasher hasher;
  private final NavigableMap<Long, Candidate> candidates = new TreeMap<>();
  private final Map<Integer, Statement> newestAttestations = new HashMap<>();
  private final ClosedEpochCheckpoints closedCheckpoints;
  private final CheckpointValidator validator;

  private AttestationRounds rounds;
  private @Nullable Candidate unattestedCandidate;
  private @Nullable Certificate highestCertificate;
  private @Nullable CertifiedSnapshot checkpoint;
  private long checkpointMillis;

  /** {@code committedChain} relates the committed blocks. */
  @SuppressWarnings("NullAway.Init") // The callbacks run only after construction.
  public Checkpointer(
      ReplicaContext context,
      Signer signer,
      Executor executor,
      Committer committer,
      BlockFetcher fetcher,
      Ancestry committedChain,
      Runnable onCheckpointChanged) {
    this.context = context;
    this.signer = signer;
    this.executor = executor;
    this.committer = committer;
    this.committedChain = committedChain;
    this.onCheckpointChanged = onCheckpointChanged;
    closedCheckpoints = new ClosedEpochCheckpoints(context);
    validator = new CheckpointValidator(context, executor, fetcher, this::publishIfHighest);
    // While checkpoints are stalled, no later block can stand in for the certified one.
    hasher =
        new StateHasher(context.getEnvironment(), this::isHighestCheckpoint, this::addCandidate);
    highestCertificate = StoredDocument.CHECKPOINT_CERTIFICATE.loadValue(context.getStore());
    rounds = createRounds();
  }

  /**
   * Returns the highest checkpoint certificate that counts, which can be above the committed tip.
   * It can fall when an epoch closes.
   */
  public @Nullable Certificate getHighestCertificate() {
    return highestCertificate;
  }

  /** Returns the highest ATTEST certificate that still awaits its confirmations. */
  public @Nullable Certificate getUnconfirmedCertificate() {
    return rounds.getUnconfirmedCertificate();
  }

  /** Returns the highest certified checkpoint whose state this replica holds. */
  public @Nullable CertifiedSnapshot getCheckpoint() {
    return checkpoint;
  }

  /** Returns the forgotten height of that checkpoint, which is final. */
  public long getForgottenHeight() {
    return checkpoint == null ? 0 : checkpoint.snapshot().getForgottenHeight();
  }

  public long getCheckpointMillis() {
    return checkpointMillis;
  }

  /**
   * Returns the seats that last attested another state root for an uncertified block of this chain.
   */
  public BankSet findDisagreeingSeats() {
    return context
        .getCommittee()
        .getBanks()
        .filter(
            bank -> {
              Statement other = newestAttestations.get(bank);
              Candidate own = other == null ? null : candidates.get(other.getHeight());
              return other != null
                  && own != null
                  && own.attestation.getBlockId().equals(other.getBlockId())
                  && !own.attestation.dataDigest().equals(other.dataDigest());
            });
  }

  /** Forgets what the closed epoch certified, except for the state that this replica holds. */
  public void beginEpoch() {
    if (highestCertificate != null) {
      closedCheckpoints.addOwnCertificate(highestCertificate);
    }
    highestCertificate = checkpoint == null ? null : checkpoint.checkpoint();
    closedCheckpoints.beginEpoch();
    newestAttestations.clear();
    unattestedCandidate = null;
    rounds = createRounds();
  }

  /** Adopts a state that was loaded, recomputed at a restart, or fetched. */
  public void setCheckpoint(@Nullable CertifiedSnapshot state) {
    checkpoint = state;
    BlockHeader header =
        state == null ? null : context.getStore().getHeader(state.checkpoint().getBlockId());
    // By its block, so that a restart or a catch-up does not make an old checkpoint look new.
    checkpointMillis = header == null ? 0 : header.timestampMillis();
    if (header != null) {
      context.getStore().getPaymentIndex().setCheckpointHeight(header.height());
    }
    context.getStore().getPaymentIndex().forgetPayments(getForgottenHeight());
  }

  /** Adopts a state that a restart has recomputed, if it has the certified root. */
  public void restoreCheckpoint(CertifiedSnapshot state) {
    if (checkStateRoot(state)) {
      setCheckpoint(state);
    }
  }

  public void publishCheckpoint(CertifiedSnapshot state) {
    setCheckpoint(state);
    raiseCertificate(state.checkpoint());
    candidates.headMap(state.snapshot().getHeight(), true).clear();
    StoredDocument.CHECKPOINT_CERTIFICATE.saveValue(context.getStore(), state.checkpoint());
    context.getStore().offerSnapshot(state.checkpoint(), state.snapshot());
    onCheckpointChanged.run();
  }

  /** Returns whether the last certified checkpoint may be that of block {@code id}. */
  public boolean isHighestCheckpoint(BlockId id) {
    return (highestCertificate != null && highestCertificate.getBlockId().equals(id))
        || closedCheckpoints.hasStatement(
            statement -> statement.getBlockId().equals(id) && isAboveHighest(statement));
  }

  /**
   * Returns whether a closed epoch has certified a checkpoint above every one that counts here,
   * which this replica has not refuted.
   */
  public boolean lacksClosedEpochCheckpoint() {
    return closedCheckpoints.hasStatement(this::isUndecided);
  }

  /** Call this periodically. */
  public void runTimers() {
    hasher.runTimers();
    attestCandidate();
    Stream<Certificate> undecided =
        closedCheckpoints
            .streamCertificates()
            .filter(
                certificate ->
                    isUndecided(certificate.statement()) && canRecompute(certificate.statement()));
    Stream<Certificate> highest =
        highestCertificate != null && lacksState(highestCertificate)
            ? Stream.of(highestCertificate)
            : Stream.empty();
    validator.runTimers(Stream.concat(undecided, highest).toList(), checkpoint);
  }

  public void onBlockCommitted(ExecutedBlock block) {
    if (block.snapshot() != null) {
      hasher.addBlock(block);
    }
  }

  /** Too many faulty replicas can revert a checkpoint. No receipt can then be proven by it. */
  public void onRolledBack(long height) {
    candidates.tailMap(height, false).clear();
    validator.onRolledBack();
    unattestedCandidate = null;
    if (checkpoint != null && checkpoint.snapshot().getHeight() > height) {
      if (highestCertificate != null
          && highestCertificate.getBlockId().equals(checkpoint.checkpoint().getBlockId())) {
        highestCertificate = null;
      }
      setCheckpoint(null);
      onCheckpointChanged.run();
    }
  }

  /** {@code vote} is an ATTEST or CONFIRM vote of the current epoch from its signer's link. */
  public void onVote(Vote vote) {
    if (vote.statement().kind() == StatementKind.ATTEST) {
      newestAttestations.put(vote.bank(), vote.statement());
    }
    rounds.onVote(vote);
  }

  /**
   * Takes an unverified ATTEST or CONFIRM certificate of a known epoch.
   *
   * @param senderBank the current seat that names it as its highest, or -1
   */
  public void onCertificate(Certificate certificate, int senderBank) {
    Statement statement = certificate.statement();
    if (statement.epoch() == context.getEpoch()) {
      rounds.onCertificate(certificate);
    } else if (statement.kind() == StatementKind.CONFIRM) {
      if (senderBank >= 0) {
        closedCheckpoints.addCertificate(senderBank, certificate, isAboveHighest(statement));
      }
      if (isAboveHighest(statement)
          && (isComputedHere(statement) || closedCheckpoints.isNamedByQuorum(statement))) {
        onConfirmed(context.verifyCertificate(certificate));
      }
    }
  }

  private AttestationRounds createRounds() {
    boolean isCurrent =
        highestCertificate != null && highestCertificate.statement().epoch() == context.getEpoch();
    long height = isCurrent ? Objects.requireNonNull(highestCertificate).getRank().height() : 0;
    return new AttestationRounds(context, signer, height, this::onConfirmed);
  }

  /** A candidate is on the surviving chain only once the replica has reconciled. */
  private boolean isComputedHere(Statement confirmation) {
    Candidate candidate = candidates.get(confirmation.getHeight());
    return committer.isReconciled()
        && candidate != null
        && candidate.attestation.withKind(StatementKind.CONFIRM).equals(confirmation);
  }

  private boolean isUndecided(Statement confirmation) {
    return isAboveHighest(confirmation) && !isRefuted(confirmation);
  }

  private boolean canRecompute(Statement confirmation) {
    return committer.isReconciled()
        && Branch.isCommitted(context.getStore(), confirmation.getBlockId())
        && confirmation.getHeight() > (checkpoint == null ? 0 : checkpoint.snapshot().getHeight());
  }

  /** A restart keeps no candidate, and later checkpoint blocks evict one. */
  private boolean lacksState(Certificate certificate) {
    Statement confirmation = certificate.statement();
    return confirmation.epoch() == context.getEpoch()
        && canRecompute(confirmation)
        && !candidates.containsKey(confirmation.getHeight())
        && !hasher.hasBlock(confirmation.getBlockId())
        && executor.getDivergence() == null
        && !isRefuted(confirmation);
  }

  private void publishIfHighest(CertifiedSnapshot state) {
    Certificate certificate = state.checkpoint();
    if ((isAboveHighest(certificate.statement()) || certificate.equals(highestCertificate))
        && checkStateRoot(state)) {
      publishCheckpoint(state);
    }
  }

  private boolean isRefuted(Statement confirmation) {
    long height = confirmation.getHeight();
    BlockId committedId = context.getStore().getCommittedId(height);
    if (!committer.isReconciled() || committedId == null) {
      return false;
    }
    BlockHeader header = context.getStore().getHeader(committedId);
    if (!committedId.equals(confirmation.getBlockId())
        || (header != null && !header.isCheckpoint())
        || validator.isRefuted(confirmation)) {
      return true;
    }
    // A quorum can have missed a real certificate, so a recomputed state takes precedence over it.
    return candidates.containsKey(height)
        ? !isComputedHere(confirmation)
        : !canRecompute(confirmation) && closedCheckpoints.isAboveQuorum(confirmation);
  }

  private boolean isAboveHighest(Statement statement) {
    return highestCertificate == null
        || ClosedEpochCheckpoints.isAbove(statement, highestCertificate.statement());
  }

  private void raiseCertificate(Certificate certificate) {
    if (isAboveHighest(certificate.statement())) {
      highestCertificate = certificate;
    }
  }

  private void onConfirmed(VerifiedCertificate confirmed) {
    raiseCertificate(confirmed.certificate());
    matchCandidate();
  }

  private void addCandidate(ExecutedBlock block) {
    if (!Branch.isCommitted(context.getStore(), block.id())) {
      return;
    }
    LedgerSnapshot snapshot = Objects.requireNonNull(block.snapshot());
    Candidate candidate =
        new Candidate(
            Statement.forAttestation(
                block.block().getHeader().epoch(), block.id(), snapshot.getStateRoot()),
            snapshot);
    candidates.put(block.id().height(), candidate);
    if (candidates.size() > CANDIDATE_COUNT) {
      // Checkpoints have stalled, and a restart would execute every block since the last one.
      context.getStore().offerRestartSnapshot(new RestartSnapshot(block.id(), snapshot));
    }
    Certificate attested = rounds.getUnconfirmedCertificate();
    candidates.descendingKeySet().stream()
        .skip(CANDIDATE_COUNT)
        .filter(height -> attested == null || attested.getRank().height() != height)
        .filter(height -> !closedCheckpoints.hasStatement(named -> named.getHeight() == height))
        .toList()
        .forEach(candidates::remove);
    unattestedCandidate = candidate.attestation.epoch() == context.getEpoch() ? candidate : null;
    attestCandidate();
    matchCandidate();
  }

  /** During a catch-up, a block is committed before its certificate is reached. */
  private void attestCandidate() {
    Candidate candidate = unattestedCandidate;
    VerifiedCertificate committed = committer.getVerifiedCertificate();
    if (candidate != null
        && committed != null
        && rounds.attestBlock(
            candidate.attestation.getBlockId(),
            candidate.attestation.dataDigest(),
            committed,
            committedChain)) {
      unattestedCandidate = null;
    }
  }

  private void matchCandidate() {
    Certificate certificate = highestCertificate;
    Candidate candidate =
        certificate == null ? null : candidates.get(certificate.getRank().height());
    if (certificate != null
        && candidate != null
        && candidate.attestation.getBlockId().equals(certificate.getBlockId())) {
      CertifiedSnapshot state = new CertifiedSnapshot(certificate, candidate.snapshot);
      if (checkStateRoot(state)) {
        publishCheckpoint(state);
      }
    }
  }

  /** Returns whether the state has the certified root, and stops signing if not. */
  private boolean checkStateRoot(CertifiedSnapshot state) {
    boolean isValid = state.hasCertifiedRoot();
    if (!isValid) {
      executor.recordDivergence(
          "the local state root differs from the certified checkpoint at height "
              + state.snapshot().getHeight());
    }
    return isValid;
  }
}
