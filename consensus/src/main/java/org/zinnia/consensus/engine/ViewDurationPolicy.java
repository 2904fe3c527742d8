package org.zinnia.consensus.engine;

import java.util.Arrays;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;

/**
 * Decides how long this replica keeps a view that it leads. Each change of leader pauses proposals
 * for a voting round, and a distant leader slows every block, so a fast leader extends its view and
 * a slow one proposes a single block. journal/view-duration.md has the measurements.
 */
final class ViewDurationPolicy {
  /** The mean share of all replicas is above 2/3, so some replica always extends its views. */
  private static final double FAST_SHARE = 2.0 / 3;

  private static final double SLOW_SHARE = 0.4;

  /** More timeouts than a tenth of the seats end an extension, before they can fail the view. */
  private static final int TIMEOUT_SENDER_DIVISOR = 10;

  private final ReplicaContext context;
  private final QuorumShare quorumShare = new QuorumShare();
  private final long[] lastVoteMillis = new long[Ids.MAXIMUM_BANK_COUNT];
  private double share = SLOW_SHARE;
  private long view = 1;
  private boolean followsTimeout;
  private BankSet timeoutSenders = BankSet.EMPTY;

  ViewDurationPolicy(ReplicaContext context) {
    this.context = context;
    Arrays.fill(lastVoteMillis, context.getTimeMillis());
  }

  /** {@code justify} is that of a proposal of the current view, as its leader sent it. */
  void recordJustify(Certificate justify) {
    quorumShare.recordCertificate(justify.signers(), context.getPeers().getOwnBank());
  }

  /** {@code vote} is unverified and comes from its signer's link. */
  void recordVote(Vote vote) {
    if (vote.statement().kind() == StatementKind.PREPARE) {
      lastVoteMillis[vote.bank()] = context.getTimeMillis();
    } else if (vote.statement().kind() == StatementKind.TIMEOUT
        && vote.statement().getView() == view) {
      timeoutSenders = timeoutSenders.add(vote.bank());
    }
  }

  void enterView(Certificate entry) {
    quorumShare.finishView();
    share = quorumShare.computeShare(SLOW_SHARE);
    view = entry.statement().getProvenView();
    followsTimeout = entry.statement().kind() == StatementKind.TIMEOUT;
    timeoutSenders = BankSet.EMPTY;
  }

  /**
   * Returns whether the next block is the last of the view.
   *
   * @param certificateWaitMillis the age of the oldest proposal that has no prepare certificate
   */
  boolean isLastBlockDue(long viewAgeMillis, long certificateWaitMillis) {
    ReplicaConfig config = context.getConfig();
    if (viewAgeMillis < config.viewDurationMillis()) {
      // After a timeout, another pause would add to the wait of the same transfers.
      return config.viewExtensionFactor() > 1 && share < SLOW_SHARE && !followsTimeout;
    }
    return viewAgeMillis >= config.getExtendedViewMillis()
        || share < FAST_SHARE
        || timeoutSenders.size() > context.getCommittee().getSize() / TIMEOUT_SENDER_DIVISOR
        || certificateWaitMillis > config.progressTimeoutMillis() / 2
        || hasNonVotingPeer();
  }

  /** A replica that has lost its signer state cannot vote until the view has changed twice. */
  private boolean hasNonVotingPeer() {
    long sinceMillis = context.getTimeMillis() - context.getConfig().viewDurationMillis();
    return !context
        .getCommittee()
        .getBanks()
        .filter(bank -> lastVoteMillis[bank] < sinceMillis && context.getPeers().isReachable(bank))
        .isEmpty();
  }
}
