package org.zinnia.consensus.finality;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.chain.ExecutedBlock;
import org.zinnia.consensus.chain.Executor;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.engine.VotePool;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.hash.Digest;

/** Attests committed checkpoint blocks, confirms them, and keeps the highest certified state. */
public final class Checkpointer {
  public static final String CERTIFICATE_DOCUMENT = "checkpoint-certificate";

  /** Uncertified snapshots hold memory, so only the newest few and the attested one are kept. */
  private static final int CANDIDATE_COUNT = 3;

  /** About 4 MB, or half a million accounts. */
  private static final int PAGES_PER_TICK = 512;

  private record Candidate(Statement attestation, LedgerSnapshot snapshot) {}

  private final ReplicaContext context;
  private final Signer signer;
  private final Executor executor;
  private final Runnable onCheckpointChanged;
  private final VotePool votes;
  private final NavigableMap<Long, Candidate> candidates = new TreeMap<>();
  private final Map<Integer, Statement> newestAttestations = new HashMap<>();
  private @Nullable ExecutedBlock nextBlock;
  private boolean isHashing;
  private @Nullable Runnable nextSlice;
  private @Nullable Certificate highestCertificate;
  private @Nullable CertifiedSnapshot checkpoint;
  private long checkpointMillis;

  public Checkpointer(
      ReplicaContext context, Signer signer, Executor executor, Runnable onCheckpointChanged) {
    this.context = context;
    this.signer = signer;
    this.executor = executor;
    this.onCheckpointChanged = onCheckpointChanged;
    votes = new VotePool(context.getVerifier());
    highestCertificate = context.loadDocument(CERTIFICATE_DOCUMENT, Certificate::read);
  }

  /** Returns the highest verified checkpoint certificate, which can be above the committed tip. */
  public @Nullable Certificate getHighestCertificate() {
    return highestCertificate;
  }

  /** Returns the highest certified checkpoint whose state this replica holds. */
  public @Nullable CertifiedSnapshot getCheckpoint() {
    return checkpoint;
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

  /** Adopts a state that was loaded, recomputed at a restart, or fetched. */
  public void setCheckpoint(@Nullable CertifiedSnapshot state) {
    checkpoint = state;
    checkpointMillis = state == null ? 0 : context.getEnvironment().getWallClockMillis();
  }

  public void publishCheckpoint(CertifiedSnapshot state) {
    setCheckpoint(state);
    candidates.headMap(state.snapshot().getHeight(), true).clear();
    context.saveDocument(CERTIFICATE_DOCUMENT, state.checkpoint());
    context.getStore().offerSnapshot(state.checkpoint(), state.snapshot());
    onCheckpointChanged.run();
  }

  public boolean isHighestCheckpoint(BlockId id) {
    return highestCertificate != null && highestCertificate.getBlockId().equals(id);
  }

  /** Call this periodically. */
  public void runTimers() {
    Runnable slice = nextSlice;
    nextSlice = null;
    if (slice != null) {
      slice.run();
    }
  }

  public void onBlockCommitted(ExecutedBlock block) {
    // While checkpoints are stalled, no later block can stand in for the certified one.
    if (block.snapshot() != null && (nextBlock == null || !isHighestCheckpoint(nextBlock.id()))) {
      nextBlock = block;
      hashNextSnapshot();
    }
  }

  /** Too many faulty replicas can revert a checkpoint. No receipt can then be proven by it. */
  public void onRolledBack(long height) {
    if (checkpoint != null && checkpoint.snapshot().getHeight() > height) {
      setCheckpoint(null);
      onCheckpointChanged.run();
    }
  }

  /** {@code vote} is an ATTEST or CONFIRM vote of the current epoch from its signer's link. */
  public void onVote(Vote vote) {
    if (vote.statement().kind() == StatementKind.ATTEST) {
      newestAttestations.put(vote.bank(), vote.statement());
    }
    Certificate certificate =
        isNew(vote.statement())
            ? votes.addVote(vote, context.getCommittee().getCheckpointRule())
            : null;
    if (certificate == null) {
      return;
    }
    if (certificate.statement().kind() == StatementKind.ATTEST) {
      signer.signConfirmation(certificate, this::publishVote);
    } else {
      highestCertificate = certificate;
      matchCandidate();
    }
  }

  /** Takes an unverified CONFIRM certificate of a known epoch. */
  public void onCertificate(Certificate certificate) {
    if (isNew(certificate.statement())) {
      Committee committee = context.getHistory().getCommittee(certificate.statement().epoch());
      context.getVerifier().verifyCertificate(certificate, committee.getCheckpointRule());
      highestCertificate = certificate;
      matchCandidate();
    }
  }

  private boolean isNew(Statement statement) {
    return highestCertificate == null
        || highestCertificate.getRank().height() < statement.getHeight();
  }

  /**
   * One root is computed at a time; checkpoints that are committed meanwhile are skipped but for
   * the last.
   */
  private void hashNextSnapshot() {
    ExecutedBlock block = nextBlock;
    if (isHashing || block == null) {
      return;
    }
    nextBlock = null;
    isHashing = true;
    hashSlice(block, 0);
  }

  /** Every replica reaches a checkpoint at once, so one slice for each tick avoids a burst. */
  private void hashSlice(ExecutedBlock block, int firstPage) {
    LedgerSnapshot snapshot = Objects.requireNonNull(block.snapshot());
    context
        .getEnvironment()
        .<Optional<Digest>>runInBackground(
            () ->
                snapshot.hashPages(firstPage, PAGES_PER_TICK)
                    ? Optional.empty()
                    : Optional.of(snapshot.getStateRoot()),
            stateRoot -> {
              if (stateRoot.isEmpty()) {
                nextSlice = () -> hashSlice(block, firstPage + PAGES_PER_TICK);
                return;
              }
              isHashing = false;
              int epoch = block.block().getHeader().epoch();
              addCandidate(
                  new Candidate(
                      Statement.forAttestation(epoch, block.id(), stateRoot.get()), snapshot));
              hashNextSnapshot();
            });
  }

  private void addCandidate(Candidate candidate) {
    Statement attestation = candidate.attestation;
    if (!Branch.isCommitted(context.getStore(), attestation.getBlockId())) {
      return;
    }
    candidates.put(attestation.getHeight(), candidate);
    Certificate attested = signer.getState().attested();
    candidates.descendingKeySet().stream()
        .skip(CANDIDATE_COUNT)
        .filter(height -> attested == null || attested.getRank().height() != height)
        .toList()
        .forEach(candidates::remove);
    if (isNew(attestation)) {
      signer.signAttestation(attestation, this::publishVote);
    }
    matchCandidate();
  }

  private void matchCandidate() {
    Certificate certificate = highestCertificate;
    Candidate candidate =
        certificate == null ? null : candidates.get(certificate.getRank().height());
    if (certificate == null
        || candidate == null
        || !candidate.attestation.getBlockId().equals(certificate.getBlockId())) {
      return;
    }
    if (candidate.attestation.dataDigest().equals(certificate.statement().dataDigest())) {
      publishCheckpoint(new CertifiedSnapshot(certificate, candidate.snapshot));
    } else {
      executor.recordDivergence(
          "the local state root differs from the certified checkpoint at height "
              + certificate.getRank().height());
    }
  }

  private void publishVote(Vote vote) {
    if (vote.statement().epoch() == context.getEpoch()) {
      context.getPeers().broadcast(new OrderingMessage.VoteMessage(vote));
      onVote(vote);
    }
  }
}
