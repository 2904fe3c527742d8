package org.zinnia.consensus.finality;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.chain.Committer;
import org.zinnia.consensus.chain.ExecutedBlock;
import org.zinnia.consensus.chain.Executor;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.signer.Ancestry;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.VerifiedCertificate;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.hash.Digest;

/**
 * Makes every committed block of the current epoch final, by an ATTEST and a CONFIRM round without
 * a state root. A certificate covers the block's ancestors, so a later block repairs a lost vote.
 */
public final class Finalizer {
  /** A replica that is catching up attests only its newest blocks. */
  private static final int UNATTESTED_BLOCK_COUNT = 64;

  private static final int UNREACHED_CERTIFICATE_COUNT = 64;
  private static final int COMMIT_TIME_COUNT = 4_096;

  private final ReplicaContext context;
  private final Signer signer;
  private final Executor executor;
  private final Committer committer;
  private final Checkpointer checkpointer;
  private final Ancestry committedChain;
  private final Runnable onFinalChanged;
  private final Consumer<Certificate> onForeignCertificate;
  private final Set<BlockId> unattestedIds = BoundedMap.createSet(UNATTESTED_BLOCK_COUNT);

  /** By height, the CONFIRM certificates that are not yet compared with the committed chain. */
  private final NavigableMap<Long, Certificate> unreachedCertificates = new TreeMap<>();

  /** By height, when the lowest blocks that are not final were committed. */
  private final NavigableMap<Long, Long> commitMillis = new TreeMap<>();

  private AttestationRounds rounds;
  private @Nullable Certificate certificate;
  private boolean isCertificateSaved = true;

  /**
   * @param committedChain relates the committed blocks
   * @param onForeignCertificate receives a CONFIRM certificate whose height the committed chain has
   *     reached without its block
   */
  @SuppressWarnings("NullAway.Init") // The callback runs only after construction.
  public Finalizer(
      ReplicaContext context,
      Signer signer,
      Executor executor,
      Committer committer,
      Checkpointer checkpointer,
      Ancestry committedChain,
      Runnable onFinalChanged,
      Consumer<Certificate> onForeignCertificate) {
    this.context = context;
    this.signer = signer;
    this.executor = executor;
    this.committer = committer;
    this.checkpointer = checkpointer;
    this.committedChain = committedChain;
    this.onFinalChanged = onFinalChanged;
    this.onForeignCertificate = onForeignCertificate;
    rounds = new AttestationRounds(context, signer, 0, this::onConfirmed);
  }

  /** Returns whether the statement is an ATTEST or CONFIRM of a block alone. */
  public static boolean isWithoutStateRoot(Statement statement) {
    return statement.dataDigest().equals(Digest.ZERO);
  }

  /** Loads the stored certificate. Call this once the committed chain is restored. */
  public void restoreCertificate() {
    Certificate stored = StoredDocument.FINAL_CERTIFICATE.loadValue(context.getStore());
    certificate = stored != null && isCommitted(stored) ? stored : null;
    restoreCommitTime();
  }

  /** Dates the lowest block that is not final by its header, so that a restart keeps the lag. */
  private void restoreCommitTime() {
    long startHeight = context.getHistory().getStartHeader(context.getEpoch()).height();
    for (long height = Math.max(getFinalHeight(), startHeight) + 1; ; height++) {
      BlockId id = context.getStore().getCommittedId(height);
      BlockHeader header = id == null ? null : context.getStore().getHeader(id);
      if (header == null) {
        return;
      }
      if (!header.hasFlag(BlockHeader.REPLAY)) {
        // The committed tip's time is a lower bound even if this node's clock is behind.
        long nowMillis =
            Math.max(
                context.getEnvironment().getWallClockMillis(),
                executor.getCommittedHeader().timestampMillis());
        long ageMillis = nowMillis - header.timestampMillis();
        commitMillis.put(height, context.getTimeMillis() - Math.max(0, ageMillis));
        return;
      }
    }
  }

  /** Returns the highest CONFIRM certificate without a state root whose block is committed. */
  public @Nullable Certificate getCertificate() {
    return certificate;
  }

  /**
   * Returns the highest ATTEST certificate if finality lags, which it does for good if a seat that
   * it needs lacks a link to another one.
   */
  public @Nullable Certificate getOverdueCertificate() {
    return getLagMillis() > context.getTimeouts().getAttestationGossipMillis()
        ? rounds.getUnconfirmedCertificate()
        : null;
  }

  /** Returns the highest height that a certificate of either series makes final. */
  public long getFinalHeight() {
    CertifiedSnapshot checkpoint = checkpointer.getCheckpoint();
    return Math.max(
        checkpoint == null ? 0 : checkpoint.snapshot().getHeight(),
        certificate == null ? 0 : certificate.getRank().height());
  }

  /** Returns how long ago the lowest block that is not final was committed, or 0 without one. */
  public long getLagMillis() {
    Map.Entry<Long, Long> oldest = commitMillis.higherEntry(getFinalHeight());
    return oldest == null ? 0 : context.getTimeMillis() - oldest.getValue();
  }

  /** What the closed epoch certifies beyond its winner is only evidence. */
  public void beginEpoch() {
    unattestedIds.clear();
    unreachedCertificates.clear();
    commitMillis.clear();
    rounds = new AttestationRounds(context, signer, 0, this::onConfirmed);
  }

  public void onBlockCommitted(ExecutedBlock block) {
    BlockHeader header = block.block().getHeader();
    if (header.epoch() == context.getEpoch()) {
      unattestedIds.add(block.id());
      commitMillis.headMap(getFinalHeight(), true).clear();
      if (commitMillis.size() < COMMIT_TIME_COUNT && !header.hasFlag(BlockHeader.REPLAY)) {
        commitMillis.put(header.height(), context.getTimeMillis());
      }
    }
  }

  /** {@code vote} is an ATTEST or CONFIRM vote without a state root, from its signer's link. */
  public void onVote(Vote vote) {
    rounds.onVote(vote);
  }

  /** Takes an unverified ATTEST or CONFIRM certificate without a state root. */
  public void onCertificate(Certificate unverified) {
    rounds.onCertificate(unverified);
    if (isMissedConfirmation(unverified)) {
      raiseCertificate(context.verifyCertificate(unverified).certificate());
    }
  }

  /**
   * A replica that catches up across an epoch change has missed the closed epoch's certificates,
   * and the new epoch may confirm no block for a long time. The decision has made each block up to
   * its winner final, so the closed epoch's keys cannot mislead by confirming one of those.
   */
  private boolean isMissedConfirmation(Certificate unverified) {
    Statement statement = unverified.statement();
    return statement.epoch() < context.getEpoch()
        && statement.equals(
            Statement.forAttestation(statement.epoch(), statement.getBlockId(), Digest.ZERO)
                .withKind(StatementKind.CONFIRM))
        && statement.getHeight() > getFinalHeight()
        && statement.getHeight()
            <= context.getHistory().getStartHeader(statement.epoch() + 1).height()
        && committer.isReconciled()
        && !executor.isReplaying()
        && isCommitted(unverified);
  }

  /** Call this after blocks were committed or removed. */
  public void runTasks() {
    VerifiedCertificate committed = committer.getVerifiedCertificate();
    if (committed != null) {
      unattestedIds.removeIf(id -> attestIfCovered(id, committed));
    }
    // A replay's results are served only once it is complete.
    if (!executor.isReplaying()) {
      Map<Long, Certificate> reached =
          unreachedCertificates.headMap(executor.getCommittedId().height(), true);
      for (Certificate confirmed : reached.values()) {
        if (isCommitted(confirmed)) {
          raiseCertificate(confirmed);
        } else {
          onForeignCertificate.accept(confirmed);
        }
      }
      reached.clear();
    }
  }

  /** Too many faulty replicas can revert a final block. Call this after a snapshot too. */
  public void onChainCut() {
    if (certificate != null && !isCommitted(certificate)) {
      certificate = null;
      onFinalChanged.run();
    }
  }

  /** Call this periodically. */
  public void runTimers() {
    if (certificate != null && !isCertificateSaved) {
      isCertificateSaved = true;
      StoredDocument.FINAL_CERTIFICATE.saveValue(context.getStore(), certificate);
    }
  }

  /** A refused attestation is not repeated, because the next block's covers it. */
  private boolean attestIfCovered(BlockId id, VerifiedCertificate committed) {
    boolean isCovered = id.height() <= committed.getRank().height();
    if (isCovered) {
      rounds.attestBlock(id, Digest.ZERO, committed, committedChain);
    }
    return isCovered;
  }

  private void onConfirmed(VerifiedCertificate confirmed) {
    unreachedCertificates.put(confirmed.getRank().height(), confirmed.certificate());
    if (unreachedCertificates.size() > UNREACHED_CERTIFICATE_COUNT) {
      unreachedCertificates.pollFirstEntry();
    }
  }

  private void raiseCertificate(Certificate confirmed) {
    if (certificate == null || certificate.getRank().isBelow(confirmed.getRank())) {
      certificate = confirmed;
      isCertificateSaved = false;
      onFinalChanged.run();
    }
  }

  private boolean isCommitted(Certificate confirmed) {
    return Branch.isCommitted(context.getStore(), confirmed.getBlockId());
  }
}
