package org.zinnia.consensus;

import java.util.List;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.engine.ConsensusInstance;
import org.zinnia.consensus.finality.Finalizer;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.SignerRule;

/** Hands each certificate, from a peer or a receipt, to the parts that it concerns. */
final class CertificateRouter {
  private final ReplicaParts parts;
  private final EpochManager epochs;
  private final ReplicaContext context;

  CertificateRouter(ReplicaParts parts, EpochManager epochs) {
    this.parts = parts;
    this.epochs = epochs;
    context = parts.context;
  }

  /**
   * Takes the certificate of a presented receipt. Invalid signatures are dropped first, so that an
   * appended one cannot shield the real signers.
   */
  void routeReceiptCertificate(Certificate presented, int presenter) {
    Statement statement = presented.statement();
    InvalidDataException.require(
        statement.instance() == Instance.MAIN
            && (statement.kind().isBlockVote() || statement.kind() == StatementKind.CONFIRM),
        "a %s certificate is not part of a receipt",
        statement.kind());
    boolean isLateCommit =
        statement.kind() == StatementKind.COMMIT
            && statement.epoch() < context.getEpoch()
            && presenter != LateCertificates.ANONYMOUS
            && parts.displacedCommits.isUnfinished(presented);
    if (isKnown(presented) && !isLateCommit) {
      return;
    }
    SignerRule rule =
        statement.kind().selectRule(context.getHistory().getCommittee(statement.epoch()));
    Certificate certificate =
        presented.retainSigners(context.getVerifier().findValidSigners(presented, rule));
    InvalidDataException.require(
        rule.isSufficient(certificate.signers()),
        "certificate has only %d valid signatures",
        certificate.signers().size());
    if (isLateCommit) {
      parts.presentedCommits.addCertificate(presenter, certificate);
    }
    boolean isUnreached =
        statement.kind() != StatementKind.PREPARE
            && statement.epoch() == context.getEpoch()
            && statement.getHeight() > parts.executor.getCommittedId().height();
    if (isUnreached) {
      parts.unreachedCertificates.addCertificate(certificate);
    }
    if (isUnreached
        && statement.kind() == StatementKind.COMMIT
        && !epochs.isFrozen()
        && parts.fetcher.getHeader(certificate.getBlockId()) == null) {
      parts.detector.examineCertificate(certificate);
      epochs.observeCertificate(certificate);
    } else {
      routeCertificate(certificate, -1);
    }
    if (statement.kind().isBlockVote()) {
      parts.detector.examineCertificate(certificate);
    }
  }

  /**
   * Returns how many signature checks a peer could cause any number of times without sending
   * anything invalid: of possible evidence, and of votes that could be this replica's own.
   */
  long countChecks(List<Certificate> certificates, List<Vote> receiverVotes) {
    int ownBank = context.getPeers().getOwnBank();
    return certificates.stream()
            .filter(
                certificate ->
                    isNewEvidence(certificate)
                        || (parts.abandonedBlocks.needsVerification(certificate)
                            && parts.detector.isKnown(certificate))
                        || (certificate.signers().contains(ownBank)
                            && parts.rejoin.needsCheck(certificate.statement())))
            .count()
        + receiverVotes.stream().map(Vote::statement).filter(parts.rejoin::needsCheck).count();
  }

  long countCitationChecks(List<Certificate> certificates) {
    return certificates.stream().filter(parts.abandonedBlocks::needsVerification).count();
  }

  /** {@code senderBank} is the seat whose status holds the certificate, or -1. */
  void routeCertificate(Certificate certificate, int senderBank) {
    Statement statement = certificate.statement();
    parts.rejoin.observeCertificate(certificate);
    if (statement.epoch() > context.getEpoch()) {
      return;
    }
    if (statement.kind().isCheckpoint()) {
      if (Finalizer.isWithoutStateRoot(statement)) {
        parts.finalizer.onCertificate(certificate);
      } else {
        parts.checkpointer.onCertificate(certificate, senderBank);
      }
      if (isNewEvidence(certificate)) {
        context.verifyCertificate(certificate);
        parts.detector.examineCertificate(certificate);
      }
      return;
    }
    ConsensusInstance consensus = epochs.findConsensus(statement.epoch(), statement.instance());
    if (consensus != null) {
      consensus.onCertificate(certificate);
    }
    if (isNewEvidence(certificate)) {
      context.verifyCertificate(certificate);
      parts.detector.examineCertificate(certificate);
      parts.displacedCommits.addCertificate(certificate);
      if (statement.epoch() == context.getEpoch()) {
        epochs.observeCertificate(certificate);
      }
    }
    // The detector knows no certificate that is ahead of the chain.
    if (senderBank >= 0 && consensus != null && parts.detector.isKnown(certificate)) {
      parts.abandonedBlocks.addCitation(senderBank, senderBank, certificate);
    }
  }

  private boolean isNewEvidence(Certificate certificate) {
    Statement statement = certificate.statement();
    if (statement.kind() == StatementKind.CONFIRM) {
      // The finalizer and the checkpointer keep a higher one until the chain reaches it.
      return statement.epoch() == context.getEpoch()
          && parts.committer.isReconciled()
          && statement.getHeight() <= parts.executor.getCommittedId().height()
          && !isKnown(certificate);
    }
    if (statement.epoch() > context.getEpoch()
        || statement.instance() != Instance.MAIN
        || !statement.kind().isBlockVote()) {
      return false;
    }
    BlockHeader tip = parts.executor.getCommittedHeader();
    // The committer finds out whether a higher certificate extends the tip.
    boolean isAhead =
        epochs.findConsensus(statement.epoch(), Instance.MAIN) != null
            && statement.getHeight() > tip.height()
            && tip.getRank(statement.epoch()).isBelow(statement.rank());
    return !isAhead && !isKnown(certificate);
  }

  private boolean isKnown(Certificate certificate) {
    return parts.detector.isKnown(certificate) && !parts.displacedCommits.isNew(certificate);
  }
}
