package org.zinnia.consensus.signer;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Environment;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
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
 * <p>A signature is handed to its {@code release} callback only after the state that records it,
 * and every earlier store write, is durable. Each signing method returns false if a rule forbids
 * it.
 */
public final class Signer {
  private final Digest chainId;
  private final DurableQueue durableQueue;
  private final Map<Instance, SigningKey> activeKeys = new EnumMap<>(Instance.class);
  private SignerState state;
  private int bank = -1;

  /** {@code state} is null if it is lost. The signer has no key until {@link #setKey}. */
  public Signer(Digest chainId, @Nullable SignerState state, Environment environment) {
    this.chainId = chainId;
    this.state = state == null ? SignerState.createEmpty(0, true) : state;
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
    return epoch == state.epoch()
        && !state.isRejoining()
        && activeKeys.containsKey(instance)
        && (instance == Instance.EPOCH_CHANGE || state.report() == null);
  }

  /** Forgets earlier epochs, in which nothing is signed from now on. */
  public void beginEpoch(int epoch) {
    if (epoch > state.epoch()) {
      state = SignerState.createEmpty(epoch, state.isRejoining());
    }
  }

  public void enterView(Certificate entry) {
    Statement statement = entry.statement();
    VotingState voting = state.getVoting(statement.instance());
    if (statement.epoch() == state.epoch() && statement.getProvenView() > voting.view()) {
      state = state.withVoting(statement.instance(), voting.enterView(entry));
    }
  }

  /** Signs a PREPARE vote, which for a leader is also its proposal. */
  public boolean signPrepare(BlockHeader header, Ancestry ancestry, Consumer<Vote> release) {
    Statement statement = Statement.forBlock(StatementKind.PREPARE, header);
    if (!isPermitted(statement, ancestry)) {
      return false;
    }
    state =
        state.withVoting(
            header.instance(), state.getVoting(header.instance()).recordPrepare(statement));
    return signStatement(statement, release);
  }

  /** Signs a COMMIT vote for the block of {@code prepared} and locks on it. */
  public boolean signCommit(Certificate prepared, Ancestry ancestry, Consumer<Vote> release) {
    Statement statement =
        requireKind(prepared, StatementKind.PREPARE).withKind(StatementKind.COMMIT);
    VotingState voting = state.getVoting(statement.instance());
    if (!isPermitted(statement, ancestry) || !voting.getLockRank().isBelow(statement.rank())) {
      return false;
    }
    Certificate previousLock = voting.lock();
    if (statement.instance() == Instance.MAIN
        && previousLock != null
        && !ancestry.isAncestor(previousLock.getBlockId(), statement.getBlockId())) {
      abandonBlock(previousLock);
    }
    state = state.withVoting(statement.instance(), voting.recordCommit(prepared));
    return signStatement(statement, release);
  }

  /** A timeout changes no state: it never unlocks, and voting continues after it. */
  public boolean signTimeout(int epoch, Instance instance, long view, Consumer<Vote> release) {
    return canSign(epoch, instance)
        && signStatement(Statement.forTimeout(epoch, instance, view), release);
  }

  /** The caller has committed the attested block. */
  public boolean signAttestation(Statement attestation, Consumer<Vote> release) {
    return attestation.kind() == StatementKind.ATTEST
        && canSign(attestation.epoch(), Instance.MAIN)
        && signStatement(attestation, release);
  }

  /** Stores {@code attested} for a later report, and confirms it. */
  public boolean signConfirmation(Certificate attested, Consumer<Vote> release) {
    Statement statement = requireKind(attested, StatementKind.ATTEST);
    Certificate previous = state.attested();
    if (!canSign(statement.epoch(), Instance.MAIN)
        || (previous != null && !previous.getRank().isBelow(statement.rank()))) {
      return false;
    }
    state = state.withAttested(attested);
    return signStatement(statement.withKind(StatementKind.CONFIRM), release);
  }

  /** Signs the epoch's one report, or releases the stored one again. */
  public boolean signReport(
      int epoch,
      BankSet culprits,
      @Nullable CommitteeChange change,
      @Nullable Certificate committedTip,
      Consumer<Report> release) {
    if (!canSign(epoch, Instance.EPOCH_CHANGE)) {
      return false;
    }
    Report storedReport = state.report();
    Report report =
        storedReport != null ? storedReport : createReport(culprits, change, committedTip);
    state = state.withReport(report);
    durableQueue.enqueue(() -> release.accept(report));
    return true;
  }

  /** Stops reporting an abandoned block whose entries are all in the log with the same outcomes. */
  public void forgetAbandonedBlock(Certificate prepared) {
    state =
        state.withAbandoned(
            state.abandoned().stream().filter(other -> !other.equals(prepared)).toList());
  }

  /** Durably stops signing because the state is older than a signature of this key. */
  public void discardState() {
    VotingState main = state.main();
    state = SignerState.createEmpty(state.epoch(), true);
    if (main.viewEntry() != null) {
      enterView(main.viewEntry());
    }
    durableQueue.enqueue(() -> {});
  }

  /**
   * Ends a rejoin. The view of {@code prepared} must be above any that the lost state had entered.
   */
  public void adoptLock(Certificate prepared) {
    if (state.isRejoining()
        && requireKind(prepared, StatementKind.PREPARE).epoch() == state.epoch()) {
      enterView(prepared);
      state = state.withAdoptedLock(prepared);
    }
  }

  /** Runs {@code action} once every earlier store write is durable. */
  public void runAfterSync(Runnable action) {
    durableQueue.enqueue(action);
  }

  /** Starts a sync for the signatures made since the last one. */
  public void flush() {
    durableQueue.flush(state);
  }

  /** A certificate of another kind in the state would make the report invalid. */
  private static Statement requireKind(Certificate certificate, StatementKind expected) {
    Statement statement = certificate.statement();
    if (statement.kind() != expected) {
      throw new IllegalArgumentException(
          "certificate kind=" + statement.kind() + ", expected " + expected);
    }
    return statement;
  }

  private boolean isPermitted(Statement vote, Ancestry ancestry) {
    VotingState voting = state.getVoting(vote.instance());
    BlockId tip = voting.viewTip();
    BlockId block = vote.getBlockId();
    boolean isCurrentView = vote.getView() == voting.view();
    boolean isOneChain =
        tip == null || ancestry.isAncestor(tip, block) || ancestry.isAncestor(block, tip);
    boolean isAboveLock = !vote.justifyRank().isBelow(voting.entryLock());
    return canSign(vote.epoch(), vote.instance()) && isCurrentView && isOneChain && isAboveLock;
  }

  private void abandonBlock(Certificate prepared) {
    List<Certificate> abandoned = new ArrayList<>(state.abandoned());
    // One slot of a report is kept for the lock.
    if (abandoned.size() == Report.Body.MAXIMUM_BRANCH_COUNT - 1) {
      abandoned.removeFirst();
    }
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
        body, bank, createVote(body.createStatement(), Instance.EPOCH_CHANGE).signature());
  }

  private boolean signStatement(Statement statement, Consumer<Vote> release) {
    Vote vote = createVote(statement, statement.instance());
    durableQueue.enqueue(() -> release.accept(vote));
    return true;
  }

  private Vote createVote(Statement statement, Instance keyInstance) {
    return Vote.sign(chainId, statement, bank, Objects.requireNonNull(activeKeys.get(keyInstance)));
  }
}
