package org.zinnia.simulator.adversary;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.PublicKey;

/**
 * One malicious replica's part in a fork. The wrapped replica becomes an ordinary member of the
 * first side, and {@link SecondSideSigner} impersonates it on the second.
 *
 * <p>First the replica withholds its votes but still gossips, until {@link ForkAgreement} has fixed
 * the start of the fork. Then it separates the sides.
 *
 * <p>A replica stops voting in a view at its view limit, so neither side waits for the other in a
 * shared view. The first side enters it once the second is in the preceding view, and the second
 * side follows.
 */
final class ForkAttack {
  private final AdversaryCommand.Fork plan;
  private final AttackContext context;
  private final boolean isDoubleSigner;
  private final ForkAgreement agreement;
  private final ViewTracker firstSideView;
  private final Set<Vote> earlyTimeouts = new LinkedHashSet<>();
  private @Nullable Split split;
  private boolean isEnded;
  private boolean hasSignedFirstSide;
  private BankSet sharedViewCommitters = BankSet.EMPTY;
  private @Nullable Certificate withheldViewEntry;
  private long timeoutView;
  private long timeoutMillis;

  private record Split(ViewAssignment views, SecondSideSigner secondSide) {}

  ForkAttack(AdversaryCommand.Fork plan, AttackContext context) {
    this.plan = plan;
    this.context = context;
    isDoubleSigner = plan.getDoubleSigners().contains(context.getBank());
    agreement = new ForkAgreement(plan, context);
    firstSideView = new ViewTracker(context.getCommittee());
  }

  void endFork() {
    isEnded = true;
  }

  void sendOutbound(List<PublicKey> peers, Message message) {
    if (!isActive()) {
      context.sendToPeers(peers, message);
      return;
    }
    firstSideView.observeMessage(message);
    Vote vote = Messages.findVote(message);
    boolean isViewVote = vote != null && isViewVote(vote);
    if (split == null) {
      if (!isViewVote) {
        context.sendToPeers(peers, message);
      }
    } else if (isDoubleSigner
        && message instanceof OrderingMessage.NewView newView
        && firstSideView.isMainChain(newView.viewEntry().statement())
        && split.views.isSharedView(context.getProvenView(newView.viewEntry().statement()))) {
      withheldViewEntry = newView.viewEntry();
    } else if (vote == null || !isViewVote || releaseVote(split, vote.statement(), message)) {
      context.sendToPeers(
          isRequestedData(message)
              ? peers
              : peers.stream().filter(peer -> !isSecondSide(peer)).toList(),
          message);
    }
  }

  boolean acceptInbound(PublicKey peer, Message message) {
    int bank = context.findBank(peer);
    if (split != null
        && plan.getDoubleSigners().contains(bank)
        && split.secondSide.consumePrivateVote(message)) {
      return false;
    }
    if (!isActive()) {
      return true;
    }
    if (agreement.consumeAnnouncement(bank, message)) {
      startSplit();
      return false;
    }
    if (split != null) {
      return acceptDuringSplit(split, bank, message);
    }
    if (!plan.malicious().contains(bank)) {
      firstSideView.observeMessage(message);
    }
    if (plan.secondSide().contains(bank) && message instanceof OrderingMessage.Timeout timeout) {
      earlyTimeouts.add(timeout.vote());
    }
    // In a small committee, the honest votes and the withheld one would end the later views too.
    Vote vote = Messages.findVote(message);
    return vote == null
        || !isViewVote(vote)
        || vote.statement().getView() <= agreement.getOwnView()
        || message instanceof OrderingMessage.Proposal;
  }

  void runTasks() {
    if (!isActive()) {
      return;
    }
    agreement.runTasks();
    startSplit();
    if (split != null && isDoubleSigner) {
      skipFirstSideView(split);
      split.secondSide.runTasks();
      releaseNewView(split);
    }
  }

  private void startSplit() {
    if (split == null && agreement.isAgreed()) {
      ViewAssignment views = new ViewAssignment(plan, context, agreement.getLastVotedView());
      split =
          new Split(
              views,
              new SecondSideSigner(
                  plan,
                  context,
                  views,
                  firstSideView,
                  agreement.getCommonPrepare(),
                  List.copyOf(earlyTimeouts)));
    }
  }

  private boolean acceptDuringSplit(Split current, int bank, Message message) {
    current.secondSide.exchangeBatches(bank, message);
    if (plan.secondSide().contains(bank)) {
      if (isDoubleSigner) {
        current.secondSide.onSideMessage(bank, message);
      }
      return isDataRequest(message);
    }
    if (plan.getDoubleSigners().contains(bank)
        && message instanceof OrderingMessage.Timeout timeout) {
      return acceptMaliciousTimeout(current, timeout);
    }
    if (!plan.malicious().contains(bank)) {
      firstSideView.observeMessage(message);
      if (message instanceof OrderingMessage.VoteMessage(Vote vote)
          && isViewVote(vote)
          && vote.statement().kind() == StatementKind.COMMIT
          && current.views.isSharedView(vote.statement().getView())) {
        sharedViewCommitters = sharedViewCommitters.add(bank);
      }
    }
    if (isDoubleSigner) {
      skipFirstSideView(current);
    }
    return true;
  }

  /**
   * Lets the shared view's leader propose once the second side has left the views with malicious
   * votes. No lock on either side can rise any more, so the proposal extends them all.
   */
  private void releaseNewView(Split current) {
    long view = current.views.getStartView();
    if (withheldViewEntry != null && isSecondSideReady(current)) {
      context.sendToBanks(
          BankSet.of(context.getLeader(view)),
          new OrderingMessage.NewView(withheldViewEntry, context.getHighestPrepare()));
      withheldViewEntry = null;
    }
  }

  private boolean isSecondSideReady(Split current) {
    return context.getSuccessorView(current.secondSide.getView()) >= current.views.getStartView();
  }

  /** Returns whether a timeout of {@code view} would start the shared view too early. */
  private boolean isTimeoutDeferred(Split current, long view) {
    return isDoubleSigner && current.views.precedesSharedView(view) && !isSecondSideReady(current);
  }

  private boolean isActive() {
    return !isEnded && context.getCommittee().getEpoch() == firstSideView.getEpoch();
  }

  private boolean isViewVote(Vote vote) {
    return firstSideView.isMainChain(vote.statement()) && vote.statement().getView() > 0;
  }

  private boolean isSecondSide(PublicKey peer) {
    return plan.secondSide().contains(context.findBank(peer));
  }

  /** Returns whether the first side may see this vote or timeout of the wrapped replica. */
  private boolean releaseVote(Split current, Statement statement, Message message) {
    if (statement.kind() == StatementKind.TIMEOUT) {
      if (isTimeoutDeferred(current, statement.getView())) {
        return false;
      }
      return !current.views.isSharedView(statement.getView())
          || context.getCommittee().isSufficient(sharedViewCommitters.union(plan.malicious()));
    }
    if (!current.views.isVotingOnFirstSide(statement.getView())) {
      return false;
    }
    if (message instanceof OrderingMessage.Proposal proposal
        && current.views.isVotingOnSecondSide(statement.getView())) {
      current.secondSide.offerProposal(proposal);
    }
    if (!hasSignedFirstSide) {
      hasSignedFirstSide = true;
      context.reportEvent(new AdversaryEvent.SideSigned(0, statement));
    }
    return true;
  }

  /** An injected timeout has no view-entry certificate, and can be meant for either side. */
  private boolean acceptMaliciousTimeout(Split current, OrderingMessage.Timeout timeout) {
    if (isDoubleSigner) {
      current.secondSide.addTimeout(timeout.vote());
    }
    long view = timeout.vote().statement().getView();
    return timeout.viewEntry() != null
        || !firstSideView.isMainChain(timeout.vote().statement())
        || (view <= context.getSuccessorView(firstSideView.getView())
            && !current.views.isVotingOnFirstSide(view));
  }

  private void skipFirstSideView(Split current) {
    long view = firstSideView.getView();
    long nowMillis = context.getTimeMillis();
    boolean isDue =
        view > timeoutView
            || nowMillis >= timeoutMillis + context.getConfig().gossipIntervalMillis();
    if (isDue && !current.views.isVotingOnFirstSide(view) && !isTimeoutDeferred(current, view)) {
      timeoutView = view;
      timeoutMillis = nowMillis;
      Vote vote =
          context.signStatement(
              Statement.forTimeout(firstSideView.getEpoch(), Instance.MAIN, view));
      context.sendToBanks(
          context.getCommittee().getBanks().subtract(plan.secondSide()),
          new OrderingMessage.Timeout(vote, null));
    }
  }

  /** A request names its data by hash, so the answer tells the second side nothing new. */
  private static boolean isDataRequest(Message message) {
    return message instanceof DisseminationMessage.BatchRequest
        || message instanceof SyncMessage.HeaderRequest
        || message instanceof SyncMessage.RangeRequest
        || message instanceof SyncMessage.BlockRequest
        || message instanceof SyncMessage.PartialBlockRequest
        || message instanceof SyncMessage.ContentRequest
        || message instanceof SyncMessage.AncestorRequest
        || message instanceof SyncMessage.ChunkRequest;
  }

  private static boolean isRequestedData(Message message) {
    return message instanceof DisseminationMessage.BatchMessage
        || message instanceof SyncMessage.HeaderResponse
        || message instanceof SyncMessage.RangeResponse
        || message instanceof SyncMessage.BlockResponse
        || message instanceof SyncMessage.ContentResponse
        || message instanceof SyncMessage.AncestorResponse
        || message instanceof SyncMessage.ChunkResponse;
  }
}
