package org.zinnia.consensus.rejoin;

import java.util.List;
import java.util.Set;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.engine.ConsensusInstance;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.epoch.ClosingRule;

/**
 * Decides when a started replica may sign. It asks its peers for the newest votes that they hold
 * from it, and so detects an old disk or a second process with the same key.
 */
public final class Rejoin {
  private final ReplicaContext context;
  private final Signer signer;
  private final FrozenSeats frozenSeats;
  private final List<PublicKey> ownKeys;
  private final SignerState loadedState;
  private final IntervalTimer helloTimer;
  private final IntervalTimer cloneCheckTimer;
  private long nonce;
  private BankSet answeredSeats = BankSet.EMPTY;
  private long graceEndMillis = Long.MAX_VALUE;
  private long frozenQuorumEndMillis = Long.MAX_VALUE;
  private boolean isSynced;
  private boolean isCloneDetected;
  private long provenView = -1;
  private int reportedEpoch = -1;

  public Rejoin(
      ReplicaContext context, Signer signer, FrozenSeats frozenSeats, List<SigningKey> keys) {
    this.context = context;
    this.signer = signer;
    this.frozenSeats = frozenSeats;
    ownKeys = keys.stream().map(SigningKey::getPublicKey).toList();
    loadedState = signer.getState();
    helloTimer = new IntervalTimer(2 * context.getConfig().gossipIntervalMillis());
    cloneCheckTimer = new IntervalTimer(context.getConfig().checkpointIntervalMillis());
    nonce = createNonce();
  }

  /** Returns whether enough peers have answered and this replica has caught up with them. */
  public boolean isSynced() {
    return isSynced;
  }

  public boolean isCloneDetected() {
    return isCloneDetected;
  }

  public BankSet getAnsweredSeats() {
    return answeredSeats;
  }

  /**
   * Returns false while this replica's view says nothing about the views in which it has signed.
   */
  public boolean canAnswer() {
    return signer.getState().epoch() <= context.getEpoch()
        && (!signer.getState().isRejoining() || provenView >= 0);
  }

  /** A replica without signer state starts over in each epoch. */
  public void beginEpoch() {
    if (signer.getState().isRejoining()) {
      nonce = createNonce();
      answeredSeats = BankSet.EMPTY;
      provenView = -1;
      helloTimer.expireInterval();
    }
  }

  public void sendHello(Peer peer) {
    context.getPeers().send(peer, new GossipMessage.Hello(nonce));
  }

  /** The caller has applied the answer's certificates. */
  public void onAnswer(Peer peer, GossipMessage.Status answer) {
    if (answer.nonce() == nonce) {
      answer.receiverVotes().forEach(this::observeOwnVote);
      if (peer.getBank() >= 0
          && peer.getBank() != context.getPeers().getOwnBank()
          && answer.epoch() <= context.getEpoch()) {
        answeredSeats = answeredSeats.add(peer.getBank());
      }
    }
  }

  /** Looks for this replica's signature in a certificate, verified or not. */
  public void observeCertificate(Certificate certificate) {
    int bank = context.getPeers().getOwnBank();
    if (certificate.signers().contains(bank)) {
      observeOwnVote(new Vote(certificate.statement(), bank, certificate.getSignature(bank)));
    }
  }

  /** Call this periodically while the epoch is not frozen. */
  public void runTimers(ConsensusInstance main, boolean isCaughtUp) {
    boolean hasEnoughAnswers =
        context
            .getCommittee()
            .isSufficient(addOwnSeat(answeredSeats.subtract(frozenSeats.getSeats())));
    updateSynced(hasEnoughAnswers, isCaughtUp);
    if (signer.getState().isRejoining() && hasEnoughAnswers) {
      adoptLock(main);
    }
    sendHellos();
  }

  /**
   * Call this periodically while the epoch is frozen. The closing rule can need a seat behind a
   * broken link, which cannot answer. So after the request timeout a quorum suffices, as in any
   * other start. A report still waits until the frozen seats satisfy {@code rule}.
   */
  public void runFrozenTimers(ClosingRule rule) {
    long nowMillis = context.getTimeMillis();
    BankSet countedSeats = addOwnSeat(answeredSeats);
    frozenQuorumEndMillis =
        context.getCommittee().isSufficient(countedSeats.union(rule.provenSeats()))
            ? Math.min(frozenQuorumEndMillis, nowMillis + context.getTimeouts().getRequestMillis())
            : Long.MAX_VALUE;
    updateSynced(
        rule.isSufficient(countedSeats) || nowMillis >= frozenQuorumEndMillis,
        /* isCaughtUp= */ true);
    sendHellos();
  }

  private BankSet addOwnSeat(BankSet seats) {
    int ownBank = context.getPeers().getOwnBank();
    return signer.getState().isRejoining() || ownBank < 0 ? seats : seats.add(ownBank);
  }

  private void updateSynced(boolean hasEnoughAnswers, boolean isCaughtUp) {
    long nowMillis = context.getTimeMillis();
    if (!isSynced && hasEnoughAnswers) {
      // A late answer may be the one that shows that the disk is old.
      graceEndMillis =
          Math.min(graceEndMillis, nowMillis + context.getTimeouts().getRejoinGraceMillis());
      isSynced = isCaughtUp && (nowMillis >= graceEndMillis || listSilentPeers().isEmpty());
    }
  }

  private void sendHellos() {
    long nowMillis = context.getTimeMillis();
    boolean isRejoining = signer.getState().isRejoining();
    int ownBank = context.getPeers().getOwnBank();
    if ((!isSynced || (isRejoining && provenView < 0)) && helloTimer.tryRestart(nowMillis)) {
      listSilentPeers().forEach(this::sendHello);
    } else if (isSynced && ownBank >= 0 && cloneCheckTimer.tryRestart(nowMillis)) {
      context.getPeers().broadcast(new GossipMessage.Hello(nonce));
    }
  }

  /**
   * The lost state can have entered at most the view that follows a timeout of the highest view
   * that a quorum of others proves.
   */
  private void adoptLock(ConsensusInstance main) {
    if (provenView < 0) {
      provenView = main.getView();
    }
    Certificate prepared = main.getHighestPrepare();
    int seatCount = context.getCommittee().getSize();
    if (prepared != null
        && prepared.getRank().view() > provenView + seatCount + 1
        && reportedEpoch < context.getEpoch()) {
      signer.adoptLock(context.verifyCertificate(prepared), seatCount);
    }
  }

  /** Returns whether a signature of this replica on {@code statement} would be verified. */
  public boolean needsCheck(Statement statement) {
    boolean isLostReport =
        signer.getState().isRejoining() && statement.kind() == StatementKind.REPORT;
    return isLostReport || (isUnknown(statement) && !isCloneDetected);
  }

  private boolean isUnknown(Statement statement) {
    SignerState state = isSynced ? signer.getState() : loadedState;
    boolean isBeforeAdoption =
        statement.epoch() == state.epoch()
            && statement.instance() == Instance.MAIN
            && statement.kind().isBlockVote()
            && statement.getView() < state.adoptedView();
    return !signer.getState().isRejoining()
        && state.isAboveHighWaterMark(statement)
        && !isBeforeAdoption;
  }

  private void observeOwnVote(Vote vote) {
    Statement statement = vote.statement();
    boolean isUnknown = isUnknown(statement);
    if (!needsCheck(statement)
        || ownKeys.stream()
            .filter(this::isUnretired)
            .noneMatch(key -> context.getVerifier().isSignedBy(statement, key, vote.signature()))) {
      return;
    }
    if (statement.kind() == StatementKind.REPORT) {
      reportedEpoch = Math.max(reportedEpoch, statement.epoch());
    }
    if (isUnknown && isSynced) {
      isCloneDetected = true;
    } else if (isUnknown) {
      signer.discardState();
    }
  }

  /** Whoever holds a key that has lost its seat must not be able to stop this replica. */
  private boolean isUnretired(PublicKey key) {
    return context.getHistory().findBank(key) == null
        || !context.getCommittee().findBanks(Set.of(key)).isEmpty();
  }

  private List<Peer> listSilentPeers() {
    return context.getPeers().getReachablePeers().stream()
        .filter(peer -> peer.getBank() >= 0 && !answeredSeats.contains(peer.getBank()))
        .toList();
  }

  /** Zero marks a status that answers no hello. */
  private long createNonce() {
    return context.getEnvironment().createNonce() | 1;
  }
}
