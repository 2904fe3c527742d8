package org.zinnia.simulator.adversary;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Builds a receipt for the first block with entries that the second side prepares. The malicious
 * commit votes go only to the lowest replica that signs both sides, which adds the honest ones.
 */
final class HiddenCertificateCollector {
  private static final int MAXIMUM_STATEMENT_COUNT = 1024;

  private final AttackContext context;
  private final int epoch;
  private final long view;
  private final int collectorBank;
  private final Map<Statement, VoteSet> commitVotes = new HashMap<>();
  private @Nullable BlockHeader target;
  private @Nullable FullBlock targetBlock;
  private boolean isReported;

  HiddenCertificateCollector(AdversaryCommand.Fork plan, AttackContext context, long view) {
    this.context = context;
    this.view = view;
    epoch = context.getCommittee().getEpoch();
    collectorBank = plan.getDoubleSigners().toArray()[0];
  }

  /** Returns false for the blocks above the target. */
  boolean isPreparable(Statement statement) {
    return target == null || statement.getHeight() <= target.height();
  }

  void onSideMessage(int bank, Message message) {
    if (target == null
        && message instanceof OrderingMessage.Proposal proposal
        && isHiddenView(proposal.leaderVote().statement())
        && proposal.block().header().resultCount() > 0) {
      target = proposal.block().header();
      Message vote =
          new OrderingMessage.VoteMessage(
              context.signStatement(Statement.forBlock(StatementKind.COMMIT, target)));
      context.sendToBanks(BankSet.of(collectorBank), vote);
      addCommitVote(vote);
    } else if (message instanceof SyncMessage.BlockResponse response
        && bank == context.getLeader(view)) {
      response.blocks().stream()
          .filter(block -> block.getHeader().equals(target))
          .forEach(block -> targetBlock = block);
      reportReceipt();
    } else {
      addCommitVote(message);
    }
  }

  /** Returns whether {@code message} is a commit vote of the hidden view. */
  boolean addCommitVote(Message message) {
    if (!(message instanceof OrderingMessage.VoteMessage(Vote vote))
        || vote.statement().kind() != StatementKind.COMMIT
        || !isHiddenView(vote.statement())) {
      return false;
    }
    if (commitVotes.size() < MAXIMUM_STATEMENT_COUNT) {
      commitVotes.computeIfAbsent(vote.statement(), VoteSet::new).addVote(vote);
      reportReceipt();
    }
    return true;
  }

  void requestBlock() {
    if (target != null && targetBlock == null && context.getBank() == collectorBank) {
      context.sendToBanks(
          BankSet.of(context.getLeader(view)),
          new SyncMessage.BlockRequest(Instance.MAIN, List.of(target.computeId())));
    }
  }

  private boolean isHiddenView(Statement statement) {
    return statement.epoch() == epoch
        && statement.instance() == Instance.MAIN
        && statement.getView() == view;
  }

  private void reportReceipt() {
    FullBlock block = targetBlock;
    if (isReported || block == null) {
      return;
    }
    VoteSet votes = commitVotes.get(Statement.forBlock(StatementKind.COMMIT, block.getHeader()));
    if (votes == null || !context.getCommittee().isSufficient(votes.getSigners())) {
      return;
    }
    isReported = true;
    BlockProof proof = new BlockProof(block.getHeader(), null, votes.createCertificate());
    List<Digest> path = ResultsTree.build(block.batches(), block.getOutcomes()).getPath(0);
    block.visitResults(
        (batch, index, outcome, leafIndex) -> {
          if (leafIndex == 0) {
            context.reportEvent(
                new AdversaryEvent.HiddenReceipt(
                    new Receipt(batch.getContent(index), outcome, 0, path, proof)));
          }
        });
  }
}
