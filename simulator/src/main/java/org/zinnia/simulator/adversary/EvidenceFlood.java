package org.zinnia.simulator.adversary;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.evidence.Proof;

/** See {@link MisbehaviorMode#FLOOD}. It signs nothing, so it creates no proof against itself. */
final class EvidenceFlood extends Misbehavior {
  private static final long MAXIMUM_BURST_MILLIS = 250;

  private final int floodRate;
  private final long startMillis;
  private long sequence;
  private GossipMessage.@Nullable Status status;

  EvidenceFlood(AttackContext context, BiConsumer<List<PublicKey>, Message> output, int floodRate) {
    super(MisbehaviorMode.FLOOD, context, output);
    this.floodRate = floodRate;
    startMillis = context.getTimeMillis();
  }

  @Override
  boolean acceptInbound(PublicKey peer, Message message) {
    if (message instanceof GossipMessage.Status latest && latest.nonce() == 0) {
      status = latest;
    }
    return true;
  }

  @Override
  void runTasks() {
    long dueCount = (context.getTimeMillis() - startMillis) * floodRate / 1000;
    sequence = Math.max(sequence, dueCount - 1 - floodRate * MAXIMUM_BURST_MILLIS / 1000);
    // Flooding the other culprits would only take CPU from the replicas that share their machine.
    Committee committee = context.getCommittee();
    List<PublicKey> peers =
        context.getPeers(
            committee
                .getBanks()
                .subtract(committee.findBanks(Proof.collectKeys(context.getHead().proofs()))));
    for (; sequence < dueCount; sequence++) {
      Message message = createMessage();
      if (message != null) {
        sendAltered(peers, message);
      }
    }
  }

  private @Nullable Message createMessage() {
    ChainHead head = context.getHead();
    Certificate certificate = head.commitCertificate();
    if (sequence % 4 == 0 && !head.proofs().isEmpty()) {
      return new GossipMessage.ProofMessage(
          head.proofs().get((int) (sequence / 4 % head.proofs().size())));
    }
    if (sequence % 4 <= 1 || certificate == null) {
      return status;
    }
    // Well-formed signatures of another statement cost the receiver a full verification.
    Statement forged = Forgery.changeBlockHash(certificate.statement(), sequence);
    if (sequence % 4 == 2) {
      return new OrderingMessage.VoteMessage(
          new Vote(forged, Math.max(0, context.getBank()), certificate.signatures().getFirst()));
    }
    Committee committee = head.history().getCommittee(forged.epoch());
    List<Proof.Culprit> culprits = new ArrayList<>();
    for (int bank : certificate.signers().toArray()) {
      Signature signature = certificate.getSignature(bank);
      culprits.add(new Proof.Culprit(committee.getKeys(bank).getFirst(), signature, signature));
    }
    return new GossipMessage.ProofMessage(
        new Proof(certificate.statement(), forged, null, culprits));
  }
}
