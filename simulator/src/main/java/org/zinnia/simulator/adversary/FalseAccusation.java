package org.zinnia.simulator.adversary;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.evidence.Proof;

/** See {@link MisbehaviorMode#ACCUSE}. It combines each peer's real votes into invalid proofs. */
final class FalseAccusation extends Misbehavior {
  private static final int MAXIMUM_VOTE_COUNT = 8;

  private final NavigableMap<Integer, Deque<Vote>> recentVotes = new TreeMap<>();
  private @Nullable BlockHeader recentHeader;
  private int accusedBank = -1;
  private long accusationMillis;

  FalseAccusation(AttackContext context, BiConsumer<List<PublicKey>, Message> output) {
    super(MisbehaviorMode.ACCUSE, context, output);
  }

  @Override
  boolean acceptInbound(PublicKey peer, Message message) {
    Vote vote = Messages.findVote(message);
    if (vote != null && vote.bank() == context.findBank(peer)) {
      Deque<Vote> votes = recentVotes.computeIfAbsent(vote.bank(), _ -> new ArrayDeque<>());
      votes.addLast(vote);
      if (votes.size() > MAXIMUM_VOTE_COUNT) {
        votes.removeFirst();
      }
    }
    if (message instanceof OrderingMessage.Proposal proposal) {
      recentHeader = proposal.block().header();
    }
    return true;
  }

  @Override
  void runTasks() {
    if (recentVotes.isEmpty()
        || context.getTimeMillis()
            < accusationMillis + context.getConfig().gossipIntervalMillis()) {
      return;
    }
    accusationMillis = context.getTimeMillis();
    Map.Entry<Integer, Deque<Vote>> entry =
        Objects.requireNonNullElse(recentVotes.higherEntry(accusedBank), recentVotes.firstEntry());
    accusedBank = entry.getKey();
    for (PublicKey key : context.getCommittee().getKeys(accusedBank)) {
      sendAccusations(key, entry.getValue().getFirst(), entry.getValue().getLast());
    }
  }

  private void sendAccusations(PublicKey key, Vote earlier, Vote later) {
    Statement forged = Forgery.changeBlockHash(later.statement(), 0);
    sendProof(key, earlier, later, null);
    sendProof(key, later, earlier, null);
    sendProof(key, later, new Vote(forged, later.bank(), later.signature()), null);
    if (recentHeader != null) {
      sendProof(
          key,
          earlier,
          later,
          new Proof.Divergence(
              recentHeader, forged.blockHash(), List.of(recentHeader.parentHash())));
    }
  }

  private void sendProof(
      PublicKey key, Vote first, Vote second, Proof.@Nullable Divergence divergence) {
    Proof.Culprit culprit = new Proof.Culprit(key, first.signature(), second.signature());
    sendAltered(
        context.getAllPeers(),
        new GossipMessage.ProofMessage(
            new Proof(first.statement(), second.statement(), divergence, List.of(culprit))));
  }
}
