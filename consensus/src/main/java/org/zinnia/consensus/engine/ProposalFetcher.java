package org.zinnia.consensus.engine;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.zinnia.consensus.batch.HolderFetcher;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.OrderingMessage.ProposalRequest;
import org.zinnia.consensus.message.OrderingMessage.ProposalResponse;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;

/**
 * Fetches a proposal that more seats than the fault bound have voted for and that this replica
 * lacks, so that a leader cannot keep correct replicas from voting. Serves such requests too.
 */
final class ProposalFetcher {
  private static final int RETAINED_BLOCK_COUNT = 2 * BlockSlot.PIPELINE_WINDOW;

  private final ReplicaContext context;
  private final Predicate<Statement> isMissing;
  private final VotePool votes;
  private final HolderFetcher<Statement> fetcher;
  private final Map<BlockId, Block> validBlocks = new BoundedMap<>(RETAINED_BLOCK_COUNT);

  /** {@code isMissing} says whether the block of a PREPARE statement could still be voted for. */
  ProposalFetcher(ReplicaContext context, VotePool votes, Predicate<Statement> isMissing) {
    this.context = context;
    this.votes = votes;
    this.isMissing = isMissing;
    fetcher =
        new HolderFetcher<>(
            context, this::findVoters, (peer, statements, _) -> sendRequests(peer, statements));
  }

  void retainBlock(BlockId id, Block block) {
    validBlocks.put(id, block);
  }

  void onPrepareVote(Statement statement) {
    if (isNeeded(statement)) {
      fetcher.addItem(statement);
    }
  }

  void onRequest(Peer peer, BlockId id) {
    Block block = validBlocks.get(id);
    if (block != null) {
      context.getPeers().send(peer, new ProposalResponse(block));
    }
  }

  /** Returns whether this replica lacks the block, and a correct seat has validated it. */
  boolean isNeeded(Statement statement) {
    return !findVoters(statement).isEmpty();
  }

  /** Returns when more requests are due. */
  long runTasks() {
    return fetcher.sendRequests(0, /* hasBacklog= */ false);
  }

  private BankSet findVoters(Statement statement) {
    BankSet voters = votes.getSenders(statement);
    return voters.size() > Thresholds.getFaultBound(context.getCommittee().getSize())
            && isMissing.test(statement)
        ? voters
        : BankSet.EMPTY;
  }

  private void sendRequests(Peer peer, List<Statement> statements) {
    statements.forEach(
        statement -> context.getPeers().send(peer, new ProposalRequest(statement.getBlockId())));
  }
}
