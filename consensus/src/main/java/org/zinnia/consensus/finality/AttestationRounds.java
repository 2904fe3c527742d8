package org.zinnia.consensus.finality;

import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.engine.VotePool;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.signer.Ancestry;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.VerifiedCertificate;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.hash.Digest;

/**
 * The ATTEST and CONFIRM rounds of one epoch for one series of statements: those with a state root,
 * or those without. It turns votes into certificates, and confirms each ATTEST certificate once.
 */
final class AttestationRounds {
  private static final int CONFIRMED_STATEMENT_COUNT = 1_024;

  private final ReplicaContext context;
  private final Signer signer;
  private final Consumer<VerifiedCertificate> onConfirmed;
  private final int epoch;
  private final VotePool votes;
  private final Set<Statement> confirmedStatements =
      BoundedMap.createSet(CONFIRMED_STATEMENT_COUNT);
  private @Nullable Certificate highestAttested;
  private long confirmedHeight;

  /**
   * @param confirmedHeight the height up to which votes and certificates tell nothing new
   * @param onConfirmed receives CONFIRM certificates in ascending order of height
   */
  AttestationRounds(
      ReplicaContext context,
      Signer signer,
      long confirmedHeight,
      Consumer<VerifiedCertificate> onConfirmed) {
    this.context = context;
    this.signer = signer;
    this.confirmedHeight = confirmedHeight;
    this.onConfirmed = onConfirmed;
    epoch = context.getEpoch();
    votes = new VotePool(context.getVerifier());
  }

  /**
   * Returns the highest ATTEST certificate, unless a CONFIRM certificate has reached its height.
   */
  @Nullable Certificate getUnconfirmedCertificate() {
    return highestAttested != null && isNew(highestAttested.statement()) ? highestAttested : null;
  }

  /**
   * Attests a committed block of this epoch, unless it is confirmed already. Returns false if the
   * signer refuses.
   */
  boolean attestBlock(
      BlockId block, Digest stateRoot, VerifiedCertificate committed, Ancestry ancestry) {
    return block.height() <= confirmedHeight
        || signer
            .signAttestation(block, stateRoot, committed, ancestry, this::publishVote)
            .isSigned();
  }

  /** {@code vote} is an ATTEST or CONFIRM vote from its signer's link. */
  void onVote(Vote vote) {
    // A seat has two machines only in an epoch change, so its first signature stands.
    VerifiedCertificate certificate =
        isNew(vote.statement()) && !votes.isReplacement(vote)
            ? votes.addVote(vote, context.getCommittee().getCheckpointRule())
            : null;
    if (certificate != null) {
      applyCertificate(certificate);
    }
  }

  /**
   * Takes an unverified ATTEST or CONFIRM certificate. One that tells nothing new is not verified.
   */
  void onCertificate(Certificate certificate) {
    if (isNew(certificate.statement())
        && !confirmedStatements.contains(certificate.statement())
        && (certificate.statement().kind() == StatementKind.CONFIRM
            || signer.canSign(epoch, Instance.MAIN))) {
      applyCertificate(context.verifyCertificate(certificate));
    }
  }

  private void applyCertificate(VerifiedCertificate certificate) {
    Statement statement = certificate.statement();
    if (statement.kind() == StatementKind.CONFIRM) {
      confirmedHeight = statement.getHeight();
      onConfirmed.accept(certificate);
      return;
    }
    if (highestAttested == null || highestAttested.getRank().isBelow(statement.rank())) {
      highestAttested = certificate.certificate();
    }
    if (!confirmedStatements.contains(statement)
        && signer.signConfirmation(certificate, this::publishVote).isSigned()) {
      confirmedStatements.add(statement);
    }
  }

  private boolean isNew(Statement statement) {
    return statement.epoch() == epoch && statement.getHeight() > confirmedHeight;
  }

  private void publishVote(Vote vote) {
    if (epoch == context.getEpoch()) {
      context.getPeers().broadcast(new OrderingMessage.VoteMessage(vote));
      onVote(vote);
    }
  }
}
