package org.zinnia.consensus.engine;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.BlockStep;
import org.zinnia.consensus.api.TimeoutReason;
import org.zinnia.consensus.api.VoteDelayCause;
import org.zinnia.consensus.context.CommitteeClock;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.engine.ProposalQueue.QueuedProposal;
import org.zinnia.consensus.signer.SignResult;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.consensus.signer.SigningRule;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.VerifiedCertificate;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.InvalidDataException;

/** Validates queued proposals in order, and casts PREPARE and COMMIT votes. */
final class Voter {
  /**
   * A long queue is worked off in steps, so that the first votes leave before the view times out.
   */
  private static final int STEP_ENTRY_COUNT = 16_384;

  private final ReplicaContext context;
  private final InstanceChain chain;
  private final Signer signer;
  private final Pacemaker pacemaker;
  private final LocalDelay localDelay;
  private final StepReporter steps;
  private final ProposalFetcher fetcher;
  private final Consumer<Vote> publishVote;
  private final ProposalQueue proposals = new ProposalQueue();
  private final NavigableMap<Rank, VerifiedCertificate> awaitingCommitVote = new TreeMap<>();

  private int remainingEntryCount;
  private Rank preparedRank = Rank.ZERO;

  /** The proposal whose signatures are verified in the background, and since when. */
  private @Nullable BlockId verifyingId;

  private long verifyingSinceMillis;
  private @Nullable VoteDelayCause delayCause;
  private long reportedMillis;

  Voter(
      ReplicaContext context,
      InstanceChain chain,
      Signer signer,
      Pacemaker pacemaker,
      LocalDelay localDelay,
      StepReporter steps,
      VotePool votes,
      Consumer<Vote> publishVote) {
    this.localDelay = localDelay;
    this.steps = steps;
    fetcher = new ProposalFetcher(context, votes, this::isMissing);
    this.context = context;
    this.chain = chain;
    this.signer = signer;
    this.pacemaker = pacemaker;
    this.publishVote = publishVote;
  }

  ProposalFetcher getFetcher() {
    return fetcher;
  }

  /** Judges the block's time on receipt, because a proposal can then wait for its data. */
  void addLeaderProposal(BlockId id, Block block, Peer leader) {
    BlockHeader header = block.header();
    CommitteeClock clock = context.getClock();
    if (isTimeChecked(header) && clock.isBehind(header.timestampMillis())) {
      if (header.view() == pacemaker.getView()) {
        pacemaker.recordBlockTime(true);
      }
      if (clock.isBehindAll(header.timestampMillis(), leader.getBank())) {
        return;
      }
    }
    addProposal(id, block, leader);
  }

  void addProposal(BlockId id, Block block, Peer sender) {
    steps.reportStep(BlockStep.RECEIVED, id.height());
    reportDelay(delayCause);
    if (proposals.add(new QueuedProposal(id, block, sender))
        && block.header().view() <= pacemaker.getView()) {
      prefetchProposal(block);
    }
  }

  void addPrepareCertificate(VerifiedCertificate prepared) {
    signer.observePrepareCertificate(prepared);
    preparedRank = Rank.max(preparedRank, prepared.getRank());
    awaitingCommitVote.put(prepared.getRank(), prepared);
    // A deferred vote is for the justify block, which can be a whole window below this one.
    if (awaitingCommitVote.size() > BlockSlot.PIPELINE_WINDOW + 1) {
      awaitingCommitVote.pollFirstEntry();
    }
  }

  /** Returns whether the last call of {@link #castVotes} stopped at the end of its step. */
  boolean hasMoreWork() {
    return remainingEntryCount <= 0;
  }

  void castVotes() {
    remainingEntryCount = STEP_ENTRY_COUNT;
    long view = pacemaker.getView();
    long previousView = pacemaker.getPreviousView();
    proposals.finishView(previousView - 1);
    // A view can end before its last blocks are validated. They are still needed as ancestors.
    QueuedProposal first = proposals.getFirst(view);
    processProposals(previousView, first == null ? Long.MAX_VALUE : first.id().height() - 1);
    processProposals(view, Long.MAX_VALUE);
    while (!awaitingCommitVote.isEmpty()) {
      VerifiedCertificate prepared = awaitingCommitVote.firstEntry().getValue();
      if (prepared.getRank().view() == view
          && prepared.getRank().height() > chain.getCommittedHeight()) {
        if (!chain.holdBlock(prepared.certificate())) {
          return;
        }
        if (chain.hasValidHistoryRoot(prepared.getBlockId())
            && signer.signCommit(prepared, chain, publishVote)
                instanceof SignResult.Refused(SigningRule rule)
            && rule == SigningRule.LAST_BRANCH_IS_QUORUM_LOCKED) {
          // The prepare certificate of a later block permits this vote.
          return;
        }
      }
      awaitingCommitVote.pollFirstEntry();
    }
  }

  private void processProposals(long view, long maximumHeight) {
    QueuedProposal proposal;
    while (!hasMoreWork()
        && (proposal = proposals.getFirst(view)) != null
        && proposal.id().height() <= maximumHeight
        && !mustAwaitSync(proposal)) {
      try {
        if (!tryVote(proposal.id(), proposal.block())) {
          return;
        }
        proposals.finishRank(proposal.getRank());
      } catch (InvalidDataException exception) {
        context.rejectPeerData(proposal.sender(), "Proposal", exception);
        proposals.finishView(view);
        if (view == pacemaker.getView()) {
          pacemaker.abandonView(TimeoutReason.INVALID_PROPOSAL);
        }
      }
    }
  }

  /**
   * One sync for a whole window of blocks would delay the first one's votes, and then leave a slow
   * disk idle until the next window arrives. A prepared block must be stored in any case.
   */
  private boolean mustAwaitSync(QueuedProposal proposal) {
    return preparedRank.isBelow(proposal.getRank())
        && signer.isSyncPending()
        && context.getStore().hasWriteBacklog();
  }

  /** Returns false if the proposal must wait. */
  private boolean tryVote(BlockId id, Block block) {
    BlockHeader header = block.header();

    long attemptMillis = context.getTimeMillis();
    long startMillis = id.equals(verifyingId) ? verifyingSinceMillis : attemptMillis;
    reportDelay(delayCause);
    InstanceChain.Validity validity = chain.acceptProposal(id, block);
    reportDelay(VoteDelayCause.EXECUTION);
    delayCause =
        switch (validity) {
          case PENDING -> VoteDelayCause.DATA;
          case VERIFYING -> VoteDelayCause.CHECKS;
          default -> null;
        };
    if (validity == InstanceChain.Validity.VERIFYING) {
      steps.reportStep(BlockStep.AWAITING_CHECKS, id.height());
      verifyingId = id;
      verifyingSinceMillis = startMillis;
      return false;
    }
    if (validity == InstanceChain.Validity.PENDING) {
      steps.reportStep(BlockStep.AWAITING_DATA, id.height());
      // The fetch may have run out of holders, or a batch may have expired since.
      prefetchProposal(block);
      return false;
    }
    if (validity != InstanceChain.Validity.OBSOLETE) {
      steps.reportExecution(id.height(), attemptMillis);
      localDelay.recordExecution(block, startMillis);
      // No descendant can be earlier, so only a valid block ends a lag.
      if (header.view() == pacemaker.getView()
          && !context.getClock().isBehind(header.timestampMillis())) {
        pacemaker.recordBlockTime(false);
      }
      fetcher.retainBlock(id, block);
      remainingEntryCount -=
          Math.max(header.resultCount(), block.getEntryPayload().outcomes().length);
      if (validity == InstanceChain.Validity.VALID
          && (!header.hasFlag(BlockHeader.LAST_IN_VIEW) || pacemaker.permitsLastBlock())) {
        signer.signPrepare(header, block.justify(), chain, publishVote);
      }
    }
    return true;
  }

  private void reportDelay(@Nullable VoteDelayCause cause) {
    long elapsedMillis = context.getTimeMillis() - reportedMillis;
    reportedMillis += elapsedMillis;
    if (cause != null && elapsedMillis > 0) {
      context.getListener().onVotesDelayed(cause, elapsedMillis * proposals.getCount());
    }
  }

  /** An epoch change must end although more clocks than the fault bound lie. It dates no entry. */
  private static boolean isTimeChecked(BlockHeader header) {
    return header.instance() == Instance.MAIN;
  }

  /**
   * A block of the previous view can be the next leader's parent. A block request for it could wait
   * for a faulty holder until that leader is timed out.
   */
  private boolean isMissing(Statement prepare) {
    return prepare.instance() == Instance.MAIN
        && (prepare.getView() == pacemaker.getView()
            || prepare.getView() == pacemaker.getPreviousView())
        && pacemaker.getLeader(prepare.getView()) != context.getPeers().getOwnBank()
        && prepare.getHeight() > chain.getCommittedHeight()
        && chain.isReady()
        && proposals.isVacant(prepare.rank());
  }

  private void prefetchProposal(Block block) {
    chain.prefetchProposal(block, pacemaker.getLeader(block.header().view()));
  }
}
