package org.zinnia.simulator.adversary;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;

/**
 * The second side's version of the block that starts a same-view fork. The wrapped replica stops
 * serving a block's batches once it commits, so they are fetched back from the first side.
 */
final class ConflictingProposal {
  private final AdversaryCommand.Fork plan;
  private final AttackContext context;
  private final BlockId originalId;
  private final OrderingMessage.Proposal proposal;
  private @Nullable List<Batch> batches;
  private int requestCount;

  ConflictingProposal(
      AdversaryCommand.Fork plan, AttackContext context, OrderingMessage.Proposal original) {
    this.plan = plan;
    this.context = context;
    originalId = original.leaderVote().statement().getBlockId();
    proposal = context.createConflictingProposal(original);
  }

  /** Call this periodically while the second side is in the proposal's view. */
  void sendProposal() {
    // A voter requests a missing batch only a few times, so the batches must be here first.
    if (batches != null) {
      context.sendToBanks(plan.secondSide(), proposal);
    }
    int[] holders = plan.firstSide().toArray();
    if (batches == null && holders.length > 0) {
      context.sendToBanks(
          BankSet.of(holders[requestCount++ % holders.length]),
          new SyncMessage.BlockRequest(Instance.MAIN, List.of(originalId)));
    }
  }

  void onMessage(int bank, Message message) {
    if (message instanceof SyncMessage.BlockResponse response
        && response.firstId().equals(originalId)
        && !response.blocks().isEmpty()) {
      batches = response.blocks().getFirst().batches();
      sendProposal();
    } else if (message instanceof DisseminationMessage.BatchRequest(List<Digest> digests, _)
        && batches != null
        && plan.secondSide().contains(bank)) {
      Set<Digest> requested = new HashSet<>(digests);
      batches.stream()
          .filter(batch -> requested.contains(batch.getDigest()))
          .forEach(
              batch ->
                  context.sendToBanks(
                      BankSet.of(bank), new DisseminationMessage.BatchMessage(batch)));
    }
  }
}
