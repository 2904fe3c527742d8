package org.zinnia.simulator.adversary;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;

/**
 * Keeps the second side of a fork live without a ledger or a block tree. It repeats the votes and
 * the gossip of that side's honest replicas under its own key, and times out the other views.
 */
final class SecondSideSigner {
  private static final int MAXIMUM_SIGNED_COUNT = 1024;
  private static final int MAXIMUM_TIMEOUT_VIEW_COUNT = 256;

  private final AdversaryCommand.Fork plan;
  private final AttackContext context;
  private final ViewAssignment views;
  private final ViewTracker tracker;
  private final ViewTracker firstSideView;

  /**
   * The side must extend this block, or the malicious commit votes from before the fork would show
   * a lock violation.
   */
  private final @Nullable Certificate commonPrepare;

  /**
   * The side's timeouts from before the split. It does not repeat those of a view that has ended.
   */
  private final List<Vote> earlyTimeouts;

  private final @Nullable HiddenCertificateCollector hiddenCollector;
  private final LinkedHashSet<Statement> signedStatements = new LinkedHashSet<>();
  private final NavigableMap<Long, VoteSet> timeouts = new TreeMap<>();
  private GossipMessage.@Nullable Status status;
  private int heartbeatSource = -1;
  private long heartbeatMillis;
  private @Nullable ConflictingProposal conflictingProposal;
  private BankSet startViewCommitters = BankSet.EMPTY;
  private Rank lockRank = Rank.ZERO;
  private long votedView;
  private long timeoutView;
  private long newViewView;
  private long gossipMillis;

  SecondSideSigner(
      AdversaryCommand.Fork plan,
      AttackContext context,
      ViewAssignment views,
      ViewTracker firstSideView,
      @Nullable Certificate commonPrepare,
      List<Vote> earlyTimeouts) {
    this.plan = plan;
    this.context = context;
    this.views = views;
    this.firstSideView = firstSideView;
    tracker = new ViewTracker(context.getCommittee());
    this.commonPrepare = commonPrepare;
    this.earlyTimeouts = earlyTimeouts;
    hiddenCollector =
        plan.mode() == ForkMode.HIDDEN_CERTIFICATE
            ? new HiddenCertificateCollector(plan, context, views.getStartView())
            : null;
  }

  long getView() {
    return tracker.getView();
  }

  /** Takes a message from {@code bank}, an honest replica of the second side. */
  void onSideMessage(int bank, Message message) {
    tracker.observeMessage(message);
    switch (message) {
      case GossipMessage.Status latest -> status = latest;
      case Heartbeat heartbeat -> repeatHeartbeat(bank, heartbeat);
      case GossipMessage.Hello(long nonce) -> sendStatus(BankSet.of(bank), nonce);
      case OrderingMessage.Timeout timeout -> addTimeout(timeout.vote());
      default -> {}
    }
    Vote vote = Messages.findVote(message);
    if (hiddenCollector != null) {
      hiddenCollector.onSideMessage(bank, message);
    }
    if (vote != null && tracker.isMainChain(vote.statement())) {
      repeatVote(vote);
    }
    advanceView();
  }

  /**
   * Returns whether {@code message} is a withheld commit vote, which the wrapped replica must not
   * see.
   */
  boolean consumePrivateVote(Message message) {
    return hiddenCollector != null && hiddenCollector.addCommitVote(message);
  }

  /** Takes the wrapped replica's proposal in the view that both sides vote in. */
  void offerProposal(OrderingMessage.Proposal proposal) {
    if (conflictingProposal == null) {
      conflictingProposal = new ConflictingProposal(plan, context, proposal);
      conflictingProposal.sendProposal();
    }
  }

  /**
   * Takes a message from any peer, which may ask for or supply the batches of the offered proposal.
   */
  void exchangeBatches(int bank, Message message) {
    if (conflictingProposal != null) {
      conflictingProposal.onMessage(bank, message);
    }
  }

  void addTimeout(Vote vote) {
    Statement statement = vote.statement();
    if (!tracker.isMainChain(statement) || statement.getView() < tracker.getView()) {
      return;
    }
    timeouts.headMap(tracker.getView()).clear();
    VoteSet votes = timeouts.computeIfAbsent(statement.getView(), _ -> new VoteSet(statement));
    votes.addVote(vote);
    if (timeouts.size() > MAXIMUM_TIMEOUT_VIEW_COUNT) {
      timeouts.pollLastEntry();
    }
    // The malicious timeouts that were meant for the first side must not end a held view.
    if (!isHeldOpen(statement.getView())
        && context.getCommittee().isSufficient(votes.getSigners())) {
      tracker.observeCertificate(votes.createCertificate());
      advanceView();
    }
  }

  void runTasks() {
    if (context.getTimeMillis() >= gossipMillis + context.getConfig().gossipIntervalMillis()) {
      gossipMillis = context.getTimeMillis();
      sendStatus(plan.secondSide(), 0);

      if (conflictingProposal != null && tracker.getView() == views.getStartView()) {
        conflictingProposal.sendProposal();
      }
      if (hiddenCollector != null) {
        hiddenCollector.requestBlock();
      }
      if (timeoutView == tracker.getView()) {
        // The unanswered timeout can have completed a certificate at the side's replicas.
        earlyTimeouts.forEach(this::addTimeout);
      }
      // Repeats the current timeout or new-view message, in case it was lost.
      timeoutView = 0;
      newViewView = 0;
    }
    advanceView();
  }

  /** Repeats the heartbeats of one replica, and of another once that one falls silent. */
  private void repeatHeartbeat(int bank, Heartbeat heartbeat) {
    long nowMillis = context.getTimeMillis();
    if (heartbeatSource < 0
        || bank == heartbeatSource
        || nowMillis - heartbeatMillis > context.getTimeouts().unitMillis()) {
      heartbeatSource = bank;
      heartbeatMillis = nowMillis;
      context.sendToBanks(
          plan.secondSide(),
          new Heartbeat(
              heartbeat.state(), context.getWallClockMillis(), heartbeat.acknowledgements()));
    }
  }

  private void repeatVote(Vote vote) {
    Statement statement = vote.statement();
    if (statement.kind().isCheckpoint() && hiddenCollector == null) {
      signOnce(statement);
    }
    if (!statement.kind().isBlockVote() || !views.isVotingOnSecondSide(statement.getView())) {
      return;
    }
    if (statement.kind() == StatementKind.COMMIT && statement.getView() == views.getStartView()) {
      startViewCommitters = startViewCommitters.add(vote.bank());
    }
    if (violatesLock(statement)
        || (hiddenCollector != null && !hiddenCollector.isPreparable(statement))) {
      return;
    }
    if (votedView == 0) {
      context.reportEvent(new AdversaryEvent.SideSigned(1, statement));
    }
    votedView = Math.max(votedView, statement.getView());
    signOnce(statement.withKind(StatementKind.PREPARE));
    if (hiddenCollector == null
        && statement.kind() == StatementKind.COMMIT
        && statement.getView() == votedView) {
      lockRank = Rank.max(lockRank, statement.rank());
      signOnce(statement);
    }
  }

  /**
   * The votes that one side sees must obey the signing rules, or that side alone would find proof.
   */
  private boolean violatesLock(Statement statement) {
    if (statement.getView() == lockRank.view()) {
      return false;
    }
    Rank commonRank = commonPrepare == null ? Rank.ZERO : commonPrepare.getRank();
    return statement.justifyRank().isBelow(Rank.max(lockRank, commonRank));
  }

  private void signOnce(Statement statement) {
    if (signedStatements.add(statement)) {
      context.sendToBanks(
          plan.secondSide(), new OrderingMessage.VoteMessage(context.signStatement(statement)));
      if (signedStatements.size() > MAXIMUM_SIGNED_COUNT) {
        signedStatements.removeFirst();
      }
    }
  }

  private void advanceView() {
    long view = tracker.getView();
    Certificate viewEntry = tracker.getViewEntry();
    if (shouldTimeOut(view)) {
      if (timeoutView < view) {
        timeoutView = view;
        Vote vote =
            context.signStatement(Statement.forTimeout(tracker.getEpoch(), Instance.MAIN, view));
        context.sendToBanks(plan.secondSide(), new OrderingMessage.Timeout(vote, viewEntry));
        context.sendToBanks(plan.getDoubleSigners(), new OrderingMessage.Timeout(vote, null));
        addTimeout(vote);
      }
    } else if (viewEntry != null && votedView < view && newViewView < view) {
      newViewView = view;
      // The timeouts that start the shared view can all have gone to the first side.
      BankSet receivers =
          views.isSharedView(view)
              ? plan.secondSide()
              : BankSet.of(context.getLeader(view)).intersect(plan.secondSide());
      context.sendToBanks(receivers, new OrderingMessage.NewView(viewEntry, commonPrepare));
    }
  }

  private boolean shouldTimeOut(long view) {
    if (hiddenCollector != null) {
      return view < views.getStartView();
    }
    if (isHeldOpen(view) || (views.precedesSharedView(view) && firstSideView.getView() <= view)) {
      return false;
    }
    VoteSet votes = timeouts.get(view);
    boolean isLedByAdversary = !plan.secondSide().contains(context.getLeader(view));
    return !views.isVotingOnSecondSide(view)
        || (isLedByAdversary && startViewCommitters.containsAll(plan.secondSide()))
        || (votes != null
            && 2 * votes.getSigners().intersect(plan.secondSide()).size()
                > plan.secondSide().size());
  }

  /** Returns whether {@code view} is the shared view and too few are locked on its block. */
  private boolean isHeldOpen(long view) {
    return views.isSharedView(view)
        && !context.getCommittee().isSufficient(startViewCommitters.union(plan.getDoubleSigners()));
  }

  private void sendStatus(BankSet banks, long nonce) {
    if (status != null) {
      context.sendToBanks(
          banks,
          new GossipMessage.Status(
              nonce,
              status.epoch(),
              status.provenSeats(),
              status.proofCount(),
              status.reporters(),
              status.governanceFingerprint(),
              status.certificates(),
              List.of()));
    }
  }
}
