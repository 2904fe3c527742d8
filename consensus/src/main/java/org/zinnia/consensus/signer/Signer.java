package org.zinnia.consensus.signer;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Environment;
import org.zinnia.consensus.message.CitationNotice;
import org.zinnia.consensus.message.FreezeNotice;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.VerifiedCertificate;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.hash.Digest;

/**
 * Owns the replica key and enforces the signing rules, which make every proof impossible against
 * this replica:
 *
 * <ol>
 *   <li>Never sign in a view below the highest view entered.
 *   <li>Within a view, sign only blocks of one chain.
 *   <li>Sign only blocks whose justify rank is at least the lock of all earlier views.
 * </ol>
 *
 * <p>For finality it also attests only one chain in an epoch, and only under a commit certificate
 * that its state keeps, so that a loss of the data directory changes neither.
 *
 * <p>A signature is handed to its {@code release} callback only after the state that records it,
 * and every earlier store write, is durable. Votes are signed off the core thread. The epoch's one
 * report is signed on it, because the state holds that signature.
 */
public final class Signer {
  private final Digest chainId;
  private final DurableQueue durableQueue;
  private final Map<Instance, SigningKey> activeKeys = new EnumMap<>(Instance.class);
  private SignerState state;
  private int bank = -1;
  private boolean isOfOtherSuccessor;

  /** The highest justify rank of a prepared main-chain block of the same view, in this epoch. */
  private Rank quorumLockRank = Rank.ZERO;

  /** {@code state} is null if it is lost. The signer has no key until {@link #setKey}. */
  public Signer(Digest chainId, @Nullable SignerState state, Environment environment) {
    this.chainId = chainId;
    this.state = state == null ? SignerState.createEmpty(0, Digest.ZERO, true) : state;
    durableQueue = new DurableQueue(environment);
  }

  public SignerState getState() {
    return state;
  }

  /** Sets the key for {@code instance}, or stops signing there if {@code key} is null. */
  public void setKey(Instance instance, int seat, @Nullable SigningKey key) {
    bank = seat;
    activeKeys.compute(instance, (_, _) -> key);
  }

  public boolean canSign(int epoch, Instance instance) {
    return findViolation(epoch, instance) == null;
  }

  /**
   * Forgets earlier epochs, in which nothing is signed from now on. The state never goes back: two
   * successors of an epoch share a number, so signing in both would be evidence.
   *
   * @param decisionHash the hash of the decision block that started {@code epoch}, or zero for
   *     epoch 0
   */
  public void beginEpoch(int epoch, Digest decisionHash) {
    if (epoch > state.epoch()) {
      state = SignerState.createEmpty(epoch, decisionHash, state.isRejoining());
      quorumLockRank = Rank.ZERO;
    } else if (epoch == state.epoch() && state.decisionHash().equals(Digest.ZERO)) {
      state = state.withDecisionHash(decisionHash);
    }
    isOfOtherSuccessor = epoch == state.epoch() && !decisionHash.equals(state.decisionHash());
  }

  /** Returns whether the state is of another epoch with the same number as the replica's. */
  public boolean isOfOtherSuccessor() {
    return isOfOtherSuccessor;
  }

  /**
   * Returns whether the state is that of the replica's epoch, which has the number {@code epoch}.
   */
  public boolean isInEpoch(int epoch) {
    return epoch == state.epoch() && !isOfOtherSuccessor;
  }

  /** {@code seatCount} is the size of the committee of the certificate's epoch. */
  public void enterView(VerifiedCertificate entry, int seatCount) {
    recordViewEntry(entry.certificate(), entry.statement().getProvenView(seatCount));
  }

  /** Enters the view that the stored entry proves, which was a lower one under the first rules. */
  public void reenterView(Instance instance, int seatCount) {
    Certificate entry = state.getVoting(instance).viewEntry();
    if (entry != null) {
      recordViewEntry(entry, entry.statement().getProvenView(seatCount));
    }
  }

  private void recordViewEntry(Certificate entry, long view) {
    Statement statement = entry.statement();
    VotingState voting = state.getVoting(statement.instance());
    if (isInEpoch(statement.epoch()) && view > voting.view()) {
      state = state.withVoting(statement.instance(), voting.enterView(entry, view));
    }
  }

  /**
   * Signs a PREPARE vote, which for a leader is also its proposal.
   *
   * @param justify the verified justify certificate of {@code header}; one of the same view binds
   *     later views, on which {@link #observePrepareCertificate} relies
   */
  public SignResult signPrepare(
      BlockHeader header,
      @Nullable Certificate justify,
      Ancestry ancestry,
      Consumer<Vote> release) {
    Statement statement = Statement.forBlock(StatementKind.PREPARE, header);
    SigningRule violated = findViolation(statement, ancestry);
    if (violated != null) {
      return new SignResult.Refused(violated);
    }
    VotingState voting = state.getVoting(header.instance()).recordPrepare(statement);
    if (justify != null && isLockingPrepare(statement)) {
      voting = voting.recordJustify(justify);
    }
    state = state.withVoting(header.instance(), voting);
    return signStatement(statement, release);
  }

  /**
   * The signers of {@code prepared} are locked on a justify block of the same view. Within the
   * fault bound, every block that a later view prepares therefore extends that justify block.
   */
  public void observePrepareCertificate(VerifiedCertificate prepared) {
    Statement statement = requireKind(prepared, StatementKind.PREPARE);
    if (isInEpoch(statement.epoch()) && isLockingPrepare(statement)) {
      quorumLockRank = Rank.max(quorumLockRank, statement.justifyRank());
    }
  }

  /** Signs a COMMIT vote for the block of {@code prepared} and locks on it. */
  public SignResult signCommit(
      VerifiedCertificate prepared, Ancestry ancestry, Consumer<Vote> release) {
    Statement statement =
        requireKind(prepared, StatementKind.PREPARE).withKind(StatementKind.COMMIT);
    VotingState voting = state.getVoting(statement.instance());
    SigningRule violated = findViolation(statement, ancestry);
    if (violated != null) {
      return new SignResult.Refused(violated);
    }
    if (!voting.getLockRank().isBelow(statement.rank())) {
      return new SignResult.Refused(SigningRule.LOCK_RISES);
    }
    Certificate previousLock = voting.lock();
    if (statement.instance() == Instance.MAIN && previousLock != null) {
      boolean abandonsLock =
          !ancestry.isAncestor(previousLock.getBlockId(), statement.getBlockId());
      int abandonedCount = state.abandoned().size() + (abandonsLock ? 1 : 0);
      if (abandonedCount > SignerState.MAXIMUM_ABANDONED_COUNT) {
        return new SignResult.Refused(SigningRule.REPORT_CITES_EVERY_BRANCH);
      }
      if (abandonedCount == SignerState.MAXIMUM_ABANDONED_COUNT && !isQuorumLocked(statement)) {
        return new SignResult.Refused(SigningRule.LAST_BRANCH_IS_QUORUM_LOCKED);
      }
      if (abandonsLock) {
        abandonBlock(previousLock);
      }
    }
    state = state.withVoting(statement.instance(), voting.recordCommit(prepared.certificate()));
    return signStatement(statement, release);
  }

  /**
   * A timeout changes no state: it never unlocks, and voting continues after it. Only the entered
   * view is timed out, or a certificate could prove a view that a rejoin does not discover.
   */
  public SignResult signTimeout(int epoch, Instance instance, long view, Consumer<Vote> release) {
    SigningRule violated = findViolation(epoch, instance);
    if (violated == null && view != state.getVoting(instance).view()) {
      violated = SigningRule.CURRENT_VIEW;
    }
    return violated != null
        ? new SignResult.Refused(violated)
        : signStatement(Statement.forTimeout(epoch, instance, view), release);
  }

  /**
   * Attests {@code block}, which {@code committed} must cover, and stores that certificate.
   *
   * @param stateRoot the state after the block, or zero to attest the block alone
   */
  public SignResult signAttestation(
      BlockId block,
      Digest stateRoot,
      VerifiedCertificate committed,
      Ancestry ancestry,
      Consumer<Vote> release) {
    Statement commit = requireKind(committed, StatementKind.COMMIT);
    SigningRule violated = findViolation(commit.epoch(), Instance.MAIN);
    if (violated != null) {
      return new SignResult.Refused(violated);
    }
    if (commit.instance() != Instance.MAIN || !ancestry.isAncestor(block, commit.getBlockId())) {
      return new SignResult.Refused(SigningRule.ATTESTED_BLOCK_IS_COMMITTED);
    }
    Certificate stored = state.committed();
    if (stored != null && !ancestry.isOneChain(stored.getBlockId(), commit.getBlockId())) {
      return new SignResult.Refused(SigningRule.ONE_CHAIN_OF_ATTESTATIONS);
    }
    if (stored == null || stored.getRank().height() < commit.getHeight()) {
      state = state.withCommitted(committed.certificate());
    }
    return signStatement(Statement.forAttestation(commit.epoch(), block, stateRoot), release);
  }

  /**
   * Confirms {@code attested}, and stores it for the report unless a higher one is stored. Lower
   * ones are confirmed too, or faulty seats could make each height miss one confirmation.
   */
  public SignResult signConfirmation(VerifiedCertificate attested, Consumer<Vote> release) {
    Statement statement = requireKind(attested, StatementKind.ATTEST);
    SigningRule violated = findViolation(statement.epoch(), Instance.MAIN);
    if (violated != null) {
      return new SignResult.Refused(violated);
    }
    Certificate stored = state.attested();
    if (stored == null || stored.getRank().isBelow(statement.rank())) {
      state = state.withAttested(attested.certificate());
    }
    return signStatement(statement.withKind(StatementKind.CONFIRM), release);
  }

  /**
   * Signs the epoch's one report, or releases the stored one again. The report cites {@code
   * committedTip} only if that extends the commit certificate of the attestations, and else that
   * one.
   */
  public SignResult signReport(
      int epoch,
      BankSet culprits,
      @Nullable CommitteeChange change,
      @Nullable VerifiedCertificate committedTip,
      Ancestry ancestry,
      Consumer<Report> release) {
    SigningRule violated = findViolation(epoch, Instance.EPOCH_CHANGE);
    if (violated != null) {
      return new SignResult.Refused(violated);
    }
    Report storedReport = state.report();
    Report report =
        storedReport != null
            ? storedReport
            : createReport(culprits, change, selectCommittedTip(committedTip, ancestry));
    state = state.withReport(report);
    durableQueue.enqueue(() -> release.accept(report));
    return new SignResult.Signed();
  }

  /** Signs that this replica has frozen {@code epoch}. The caller has stored the cause. */
  public SignResult signFreezeNotice(int epoch, Consumer<FreezeNotice> release) {
    SigningRule violated = findViolation(epoch, Instance.EPOCH_CHANGE);
    if (violated != null) {
      return new SignResult.Refused(violated);
    }
    int seat = bank;
    SigningKey key = Objects.requireNonNull(activeKeys.get(Instance.EPOCH_CHANGE));
    byte[] message = FreezeNotice.createSignedBytes(chainId, epoch, state.decisionHash());
    durableQueue.enqueueSigning(() -> new FreezeNotice(seat, key.sign(message)), release, true);
    return new SignResult.Signed();
  }

  /** Signs the list of the abandoned blocks that this seat cites. */
  public SignResult signCitationNotice(CitationNotice.Body body, Consumer<CitationNotice> release) {
    SigningRule violated = findViolation(body.epoch(), Instance.MAIN);
    if (violated != null) {
      return new SignResult.Refused(violated);
    }
    SigningKey key = Objects.requireNonNull(activeKeys.get(Instance.MAIN));
    byte[] message = body.createSignedBytes(chainId, state.decisionHash());
    durableQueue.enqueueSigning(() -> new CitationNotice(body, key.sign(message)), release, true);
    return new SignResult.Signed();
  }

  /**
   * Stores a state that was read in format 1 in the current format. Format 1 did not record what
   * was attested, so the replica's commit certificate takes that role.
   */
  public void convertState(@Nullable VerifiedCertificate committed) {
    if (committed != null
        && requireKind(committed, StatementKind.COMMIT).epoch() == state.epoch()) {
      state = state.withCommitted(committed.certificate());
    }
    durableQueue.enqueue(() -> {});
  }

  /** Stops reporting an abandoned block whose entries a recovery would find without it. */
  public void forgetAbandonedBlock(Certificate prepared) {
    state =
        state.withAbandoned(
            state.abandoned().stream().filter(other -> !other.equals(prepared)).toList());
  }

  /** Durably stops signing because the state is older than a signature of this key. */
  public void discardState() {
    VotingState main = state.main();
    state =
        SignerState.createEmpty(state.epoch(), state.decisionHash(), true)
            .withCommitted(state.committed());
    if (main.viewEntry() != null) {
      recordViewEntry(main.viewEntry(), main.view());
    }
    durableQueue.enqueue(() -> {});
  }

  /**
   * Ends a rejoin. The view of {@code prepared} must be above any that the lost state had entered.
   */
  public void adoptLock(VerifiedCertificate prepared, int seatCount) {
    if (state.isRejoining()
        && requireKind(prepared, StatementKind.PREPARE).epoch() == state.epoch()) {
      enterView(prepared, seatCount);
      state = state.withAdoptedLock(prepared.certificate());
    }
  }

  /** Runs {@code action} once every earlier store write is durable. */
  public void runAfterSync(Runnable action) {
    durableQueue.enqueue(action);
  }

  /** Returns whether a sync is running, or starts with the next {@link #flush}. */
  public boolean isSyncPending() {
    return durableQueue.isSyncPending();
  }

  /** Returns for how long the current sync has run, or 0. */
  public long getSyncAgeMillis() {
    return durableQueue.getSyncAgeMillis();
  }

  /** Returns the median duration of the latest syncs, or 0. */
  public long getMeanSyncMillis() {
    return durableQueue.getMeanSyncMillis();
  }

  /**
   * Starts a sync for the signatures made since the last one. ATTEST and CONFIRM votes wait up to
   * {@code deferralMillis} for another vote, whose sync and packets they then share.
   *
   * @return when to call this again, or {@code Long.MAX_VALUE}
   */
  public long flush(long deferralMillis) {
    return durableQueue.flush(state, deferralMillis);
  }

  /** A certificate of another kind in the state would make the report invalid. */
  private static Statement requireKind(VerifiedCertificate certificate, StatementKind expected) {
    Statement statement = certificate.statement();
    if (statement.kind() != expected) {
      throw new IllegalArgumentException(
          "certificate kind=" + statement.kind() + ", expected " + expected);
    }
    return statement;
  }

  private @Nullable SigningRule findViolation(int epoch, Instance instance) {
    if (epoch != state.epoch()) {
      return SigningRule.CURRENT_EPOCH;
    }
    if (isOfOtherSuccessor) {
      return SigningRule.ONE_SUCCESSOR;
    }
    if (state.isRejoining()) {
      return SigningRule.STATE_IS_KNOWN;
    }
    if (!activeKeys.containsKey(instance)) {
      return SigningRule.KEY_IS_SET;
    }
    return instance == Instance.MAIN && state.report() != null ? SigningRule.BEFORE_REPORT : null;
  }

  private @Nullable SigningRule findViolation(Statement vote, Ancestry ancestry) {
    SigningRule violated = findViolation(vote.epoch(), vote.instance());
    if (violated != null) {
      return violated;
    }
    VotingState voting = state.getVoting(vote.instance());
    if (vote.getView() != voting.view()) {
      return SigningRule.CURRENT_VIEW;
    }
    BlockId tip = voting.viewTip();
    if (tip != null && !ancestry.isOneChain(tip, vote.getBlockId())) {
      return SigningRule.ONE_CHAIN_IN_VIEW;
    }
    return vote.justifyRank().isBelow(voting.entryLock())
        ? SigningRule.JUSTIFY_AT_LEAST_LOCK
        : null;
  }

  private @Nullable Certificate selectCommittedTip(
      @Nullable VerifiedCertificate tip, Ancestry ancestry) {
    Certificate stored = state.committed();
    return tip != null
            && requireKind(tip, StatementKind.COMMIT).epoch() == state.epoch()
            && (stored == null || ancestry.isAncestor(stored.getBlockId(), tip.getBlockId()))
        ? tip.certificate()
        : stored;
  }

  private static boolean isLockingPrepare(Statement prepare) {
    return prepare.instance() == Instance.MAIN && prepare.justifyRank().view() == prepare.getView();
  }

  private boolean isQuorumLocked(Statement vote) {
    return vote.getView() == quorumLockRank.view() && !quorumLockRank.isBelow(vote.rank());
  }

  private void abandonBlock(Certificate prepared) {
    List<Certificate> abandoned = new ArrayList<>(state.abandoned());
    abandoned.add(prepared);
    state = state.withAbandoned(abandoned);
  }

  private Report createReport(
      BankSet culprits, @Nullable CommitteeChange change, @Nullable Certificate committedTip) {
    List<Certificate> commitVoted = new ArrayList<>(state.abandoned());
    if (state.main().lock() != null) {
      commitVoted.add(state.main().lock());
    }
    Report.Body body =
        new Report.Body(
            state.epoch(), culprits, change, committedTip, state.attested(), commitVoted);
    return new Report(
        body, bank, prepareVote(body.createStatement(), Instance.EPOCH_CHANGE).get().signature());
  }

  private SignResult signStatement(Statement statement, Consumer<Vote> release) {
    durableQueue.enqueueSigning(
        prepareVote(statement, statement.instance()), release, !statement.kind().isCheckpoint());
    return new SignResult.Signed();
  }

  /** Fixes the seat and the key now, because they can change before the signature is made. */
  private Supplier<Vote> prepareVote(Statement statement, Instance keyInstance) {
    int seat = bank;
    SigningKey key = Objects.requireNonNull(activeKeys.get(keyInstance));
    return () -> Vote.sign(chainId, statement, seat, key);
  }
}
