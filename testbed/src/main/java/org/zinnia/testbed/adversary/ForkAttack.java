package org.zinnia.testbed.adversary;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.crypto.PublicKey;

/**
 * One malicious replica's part in a fork. The wrapped replica becomes an ordinary member of the
 * first side, and {@link SecondSideSigner} impersonates it on the second.
 *
 * <p>First the replica withholds its votes but still gossips, so that both sides settle on one view
 * and one highest certificate. Then it separates the sides. It signs only after a further delay, by
 * which time the other malicious replicas have separated them too.
 */
final class ForkAttack {
  private static final long SIGNING_DELAY_MILLIS = Adversary.PARTITION_DEADLINE_MILLIS + 300;

  private final AdversaryCommand.Fork plan;
  private final AttackContext context;
  private final boolean isDoubleSigner;
  private final long commandMillis;
  private final ViewTracker firstSideView;
  private @Nullable Split split;
  private boolean isEnded;
  private boolean hasSignedFirstSide;
  private boolean hasCommitVotedInSharedView;
  private long timeoutView;
  private long timeoutMillis;

  private record Split(ViewAssignment views, SecondSideSigner secondSide) {}

  ForkAttack(AdversaryCommand.Fork plan, AttackContext context) {
    this.plan = plan;
    this.context = context;
    isDoubleSigner = plan.getDoubleSigners().contains(context.getBank());
    commandMillis = context.getTimeMillis();
    firstSideView = new ViewTracker(context.getCommittee().getEpoch());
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
    boolean isViewVote =
        vote != null
            && firstSideView.isMainChain(vote.statement())
            && vote.statement().getView() > 0;
    if (split == null) {
      if (!isViewVote) {
        context.sendToPeers(peers, message);
      }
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
    if (split != null) {
      split.secondSide.exchangeBatches(bank, message);
    }
    if (split != null && isSecondSide(peer)) {
      if (isDoubleSigner) {
        split.secondSide.onSideMessage(bank, message);
      }
      return isDataRequest(message);
    }
    if (split != null
        && plan.getDoubleSigners().contains(bank)
        && message instanceof Message.Timeout timeout) {
      return acceptMaliciousTimeout(split, timeout);
    }
    if (!plan.malicious().contains(bank)) {
      firstSideView.observeMessage(message);
    }
    if (split != null && isDoubleSigner) {
      skipFirstSideView(split);
    }
    return true;
  }

  void runTasks() {
    if (!isActive()) {
      return;
    }
    if (split == null
        && context.getTimeMillis() >= commandMillis + Adversary.PARTITION_DEADLINE_MILLIS) {
      ViewAssignment views =
          new ViewAssignment(plan, context, Math.max(context.getView(), firstSideView.getView()));
      split = new Split(views, new SecondSideSigner(plan, context, views, this::isSigning));
    }
    if (split != null && isDoubleSigner) {
      skipFirstSideView(split);
      split.secondSide.runTasks();
    }
  }

  private boolean isActive() {
    return !isEnded && context.getCommittee().getEpoch() == firstSideView.getEpoch();
  }

  private boolean isSigning() {
    return context.getTimeMillis() >= commandMillis + SIGNING_DELAY_MILLIS;
  }

  private boolean isSecondSide(PublicKey peer) {
    return plan.secondSide().contains(context.findBank(peer));
  }

  /** Returns whether the first side may see this vote or timeout of the wrapped replica. */
  private boolean releaseVote(Split current, Statement statement, Message message) {
    if (!isSigning()) {
      return false;
    }
    boolean isSharedView = current.views.isSharedView(statement.getView());
    hasCommitVotedInSharedView |= isSharedView && statement.kind() == StatementKind.COMMIT;
    if (statement.kind() == StatementKind.TIMEOUT) {
      return !isSharedView || hasCommitVotedInSharedView;
    }
    if (!current.views.isVotingOnFirstSide(statement.getView())) {
      return false;
    }
    if (message instanceof Message.Proposal proposal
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
  private boolean acceptMaliciousTimeout(Split current, Message.Timeout timeout) {
    if (isDoubleSigner) {
      current.secondSide.addTimeout(timeout.vote());
    }
    long view = timeout.vote().statement().getView();
    return timeout.viewEntry() != null
        || !firstSideView.isMainChain(timeout.vote().statement())
        || (view <= firstSideView.getView() + 1 && !current.views.isVotingOnFirstSide(view));
  }

  private void skipFirstSideView(Split current) {
    long view = firstSideView.getView();
    long nowMillis = context.getTimeMillis();
    boolean isDue =
        view > timeoutView
            || nowMillis >= timeoutMillis + context.getConfig().gossipIntervalMillis();
    if (isDue && isSigning() && !current.views.isVotingOnFirstSide(view)) {
      timeoutView = view;
      timeoutMillis = nowMillis;
      Vote vote =
          context.signStatement(
              Statement.forTimeout(firstSideView.getEpoch(), Instance.MAIN, view));
      context.sendToBanks(
          context.getCommittee().getBanks().subtract(plan.secondSide()),
          new Message.Timeout(vote, null));
    }
  }

  /** A request names its data by hash, so the answer tells the second side nothing new. */
  private static boolean isDataRequest(Message message) {
    return message instanceof Message.BatchRequest
        || message instanceof Message.HeaderRequest
        || message instanceof Message.BlockRequest
        || message instanceof Message.AncestorRequest
        || message instanceof Message.ChunkRequest;
  }

  private static boolean isRequestedData(Message message) {
    return message instanceof Message.BatchMessage
        || message instanceof Message.HeaderResponse
        || message instanceof Message.BlockResponse
        || message instanceof Message.AncestorResponse
        || message instanceof Message.ChunkResponse;
  }
}
