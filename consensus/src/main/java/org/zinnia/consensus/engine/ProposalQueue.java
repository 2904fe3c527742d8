package org.zinnia.consensus.engine;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.Peer;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.hash.Digest;

/** Proposals that wait for their view, their parent or their batches. Bounded for each leader. */
final class ProposalQueue {
  /** A proposal weighs one unit, and one more for each 16 KiB of payload. */
  private static final int WEIGHT_PER_LEADER = 256;

  private static final int DECISION_WEIGHT = WEIGHT_PER_LEADER / 2;

  /** {@code sender} is the leader, or a voter that was asked for the block. */
  record QueuedProposal(BlockId id, Block block, Peer sender) {
    Rank getRank() {
      return new Rank(block.header().view(), id.height());
    }

    int getWeight() {
      return block.payload() instanceof EntryPayload entries
          ? 1
              + (entries.outcomes().length + Digest.LENGTH * entries.batchDigests().size())
                  / (16 << 10)
          : DECISION_WEIGHT;
    }
  }

  private final NavigableMap<Rank, QueuedProposal> proposals = new TreeMap<>();
  private final Map<Peer, Integer> weights = new HashMap<>();

  /**
   * Proposals of this rank or below are ignored, so a leader gets one block accepted at each rank.
   */
  private Rank finishedRank = Rank.ZERO;

  /**
   * Returns false if the rank is finished or taken. Evicts the leader's lowest proposals if needed.
   */
  boolean add(QueuedProposal proposal) {
    if (!isVacant(proposal.getRank())) {
      return false;
    }
    proposals.put(proposal.getRank(), proposal);
    int weight = weights.merge(proposal.sender, proposal.getWeight(), Integer::sum);
    for (Iterator<QueuedProposal> queued = proposals.values().iterator();
        weight > WEIGHT_PER_LEADER; ) {
      QueuedProposal candidate = queued.next();
      if (candidate.sender.equals(proposal.sender)) {
        queued.remove();
        weight = weights.merge(candidate.sender, -candidate.getWeight(), Integer::sum);
      }
    }
    return true;
  }

  int getCount() {
    return proposals.size();
  }

  boolean isVacant(Rank rank) {
    return finishedRank.isBelow(rank) && !proposals.containsKey(rank);
  }

  /** Returns the lowest proposal of {@code view}, or null. */
  @Nullable QueuedProposal getFirst(long view) {
    Map.Entry<Rank, QueuedProposal> first = proposals.ceilingEntry(new Rank(view, 0));
    return first != null && first.getKey().view() == view ? first.getValue() : null;
  }

  /** Drops all proposals up to and including {@code rank}, now and later. */
  void finishRank(Rank rank) {
    finishedRank = Rank.max(finishedRank, rank);
    Map<Rank, QueuedProposal> finished = proposals.headMap(finishedRank, true);
    finished
        .values()
        .forEach(proposal -> weights.merge(proposal.sender, -proposal.getWeight(), Integer::sum));
    finished.clear();
  }

  void finishView(long view) {
    finishRank(new Rank(view, Long.MAX_VALUE));
  }
}
