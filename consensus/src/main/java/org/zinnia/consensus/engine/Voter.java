package org.zinnia.consensus.engine;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.engine.ProposalQueue.QueuedProposal;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Rank;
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
  private final Consumer<Vote> publishVote;
  private final ProposalQueue proposals = new ProposalQueue();
  private final NavigableMap<Rank, VerifiedCertificate> awaitingCommitVote = new TreeMap<>();

  private int remainingEntryCount;

  Voter(
      ReplicaContext context,
      InstanceChain chain,
      Signer signer,
      Pacemaker pacemaker,
      Consumer<Vote> publishVote) {
    this.context = context;
    this.chain = chain;
    this.signer = signer;
    this.pacemaker = pacemaker;
    this.publishVote = publishVote;
  }

  void addProposal(BlockId id, Block block, Peer leader) {
    if (proposals.add(new QueuedProposal(id, block, leader, context.getTimeMillis()))) {
      chain.prefetchProposal(block, leader);
    }
  }

  void addPrepareCertificate(VerifiedCertificate prepared) {
    awaitingCommitVote.put(prepared.getRank(), prepared);
    if (awaitingCommitVote.size() > BlockSlot.PIPELINE_WINDOW) {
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
    proposals.finishView(view - 2);
    // A view can end before its last blocks are validated. They are still needed as ancestors.
    QueuedProposal first = proposals.getFirst(view);
    processProposals(view - 1, first == null ? Long.MAX_VALUE : first.id().height() - 1);
    processProposals(view, Long.MAX_VALUE);
    while (!awaitingCommitVote.isEmpty()) {
      VerifiedCertificate prepared = awaitingCommitVote.firstEntry().getValue();
      if (prepared.getRank().view() == view
          && prepared.getRank().height() > chain.getCommittedHeight()) {
        if (!chain.holdBlock(prepared.certificate())) {
          return;
        }
        if (chain.hasValidHistoryRoot(prepared.getBlockId())) {
          signer.signCommit(prepared, chain, publishVote);
        }
      }
      awaitingCommitVote.pollFirstEntry();
    }
  }

  private void processProposals(long view, long maximumHeight) {
    QueuedProposal proposal;
    while (!hasMoreWork()
        && (proposal = proposals.getFirst(view)) != null
        && proposal.id().height() <= maximumHeight) {
      try {
        InstanceChain.Validity validity = chain.acceptProposal(proposal.id(), proposal.block());
        if (validity == InstanceChain.Validity.PENDING) {
          // The fetch may have run out of attempts, or a batch may have expired since.
          chain.prefetchProposal(proposal.block(), proposal.leader());
          return;
        }
        if (validity == InstanceChain.Validity.VALID) {
          chain.recordProposal(proposal.block(), proposal.receivedMillis());
          signer.signPrepare(proposal.block().header(), chain, publishVote);
          remainingEntryCount -= proposal.block().getEntryPayload().outcomes().length;
        }
        proposals.finishRank(proposal.getRank());
      } catch (InvalidDataException exception) {
        context.rejectPeerData(proposal.leader(), "Proposal", exception);
        proposals.finishView(view);
        if (view == pacemaker.getView()) {
          pacemaker.abandonView();
        }
      }
    }
  }
}
