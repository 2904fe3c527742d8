package org.zinnia.consensus.evidence;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.chain.Committer;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.evidence.Offense;

/** Compares certificates that are not known to be on the committed chain with that chain. */
public final class ForkDetector {
  private static final int PENDING_CHECK_COUNT = 128;
  private static final int COMPLETED_CHECK_COUNT = 8_192;

  /**
   * A check whose blocks nobody serves is dropped after this many progress timeouts; gossip can
   * reopen it.
   */
  private static final int CHECK_TIMEOUT_COUNT = 15;

  private record PendingCheck(Certificate certificate, long deadlineMillis) {}

  private final ReplicaContext context;
  private final Committer committer;
  private final BlockFetcher fetcher;
  private final ProofPool proofs;
  private final ProofExtractor extractor;
  private final Consumer<Certificate> onConflictingCommit;
  private final Map<Statement, PendingCheck> pendingChecks = new BoundedMap<>(PENDING_CHECK_COUNT);

  /** Closed epochs' keys can sign any number of certificates, so those evict only each other. */
  private final Map<Statement, PendingCheck> lateChecks = new BoundedMap<>(PENDING_CHECK_COUNT);

  private final Set<Statement> completedChecks = BoundedMap.createSet(COMPLETED_CHECK_COUNT);
  private int rotation;

  /**
   * {@code onConflictingCommit} receives a COMMIT or CONFIRM certificate of the current epoch that
   * conflicts with the committed chain.
   */
  public ForkDetector(
      ReplicaContext context,
      Committer committer,
      BlockFetcher fetcher,
      ProofPool proofs,
      Consumer<Certificate> onConflictingCommit) {
    this.context = context;
    this.committer = committer;
    this.fetcher = fetcher;
    this.proofs = proofs;
    this.onConflictingCommit = onConflictingCommit;
    extractor = new ProofExtractor(context, fetcher, proofs);
  }

  /**
   * Returns whether the certificate's block is committed here or was already examined, so that it
   * need not be verified.
   */
  public boolean isKnown(Certificate certificate) {
    return Branch.isCommitted(fetcher, certificate.getBlockId())
        || pendingChecks.containsKey(certificate.statement())
        || lateChecks.containsKey(certificate.statement())
        || completedChecks.contains(certificate.statement());
  }

  /** Takes a verified main-chain PREPARE, COMMIT or CONFIRM certificate of any known epoch. */
  public void examineCertificate(Certificate certificate) {
    if (!isKnown(certificate)) {
      long deadlineMillis =
          context.getTimeMillis() + CHECK_TIMEOUT_COUNT * context.getTimeouts().getRequestMillis();
      (certificate.statement().epoch() < context.getEpoch() ? lateChecks : pendingChecks)
          .put(certificate.statement(), new PendingCheck(certificate, deadlineMillis));
      advanceCheck(certificate);
    }
  }

  /**
   * Returns in turn the commit certificates of this epoch that are not resolved, or null. A frozen
   * replica commits none of them, so they must meet at other replicas.
   */
  public @Nullable Certificate selectOpenCommit() {
    List<Certificate> commits = listOpenCommits();
    return commits.isEmpty() ? null : commits.get(Math.floorMod(rotation++, commits.size()));
  }

  /** Call this periodically. */
  public void runTimers() {
    for (Map<Statement, PendingCheck> checks : List.of(pendingChecks, lateChecks)) {
      checks.values().removeIf(open -> open.deadlineMillis < context.getTimeMillis());
      List.copyOf(checks.values()).forEach(open -> advanceCheck(open.certificate));
    }
  }

  private void advanceCheck(Certificate certificate) {
    if (!committer.isReconciled()) {
      return;
    }
    if (compareWithChain(certificate)) {
      pendingChecks.remove(certificate.statement());
      lateChecks.remove(certificate.statement());
      completedChecks.add(certificate.statement());
    } else if (certificate.statement().epoch() == context.getEpoch()
        && certificate.statement().kind().isBlockVote()) {
      compareWithOpenCommits(certificate);
    }
  }

  /** Two certificates that both extend the committed tip can still conflict with each other. */
  private void compareWithOpenCommits(Certificate foreign) {
    if (proofs.getProvenSeats().size()
        > Thresholds.getFaultBound(context.getCommittee().getSize())) {
      return;
    }
    for (Certificate committed : listOpenCommits()) {
      Branch branch =
          committed.equals(foreign) || foreign.getRank().isBelow(committed.getRank())
              ? null
              : fetcher.getDownload(foreign).pollHeaders();
      if (branch != null && !branch.contains(committed.getBlockId())) {
        extractor.extractProofs(committed, foreign, branch);
      }
    }
  }

  private List<Certificate> listOpenCommits() {
    return pendingChecks.values().stream()
        .map(PendingCheck::certificate)
        .filter(this::isCurrentCommit)
        .toList();
  }

  private boolean isCurrentCommit(Certificate certificate) {
    return certificate.statement().kind() == StatementKind.COMMIT
        && certificate.statement().epoch() == context.getEpoch();
  }

  /** Returns false while the answer depends on blocks that are not held yet. */
  private boolean compareWithChain(Certificate foreign) {
    int epoch = foreign.statement().epoch();
    boolean isCommit = foreign.statement().kind() == StatementKind.COMMIT;
    if (Branch.isCommitted(fetcher, foreign.getBlockId())) {
      return true;
    }
    if (foreign.statement().kind() == StatementKind.CONFIRM) {
      return epoch < context.getEpoch() || compareConfirmation(foreign);
    }
    if (epoch < context.getEpoch()) {
      compareWithReports(foreign);
    } else if (isCommit && fetcher.pollCommittedId(foreign.getRank().height()) != null) {
      reportConflict(foreign);
    }
    List<Certificate> ownCertificates = findOwnCertificates(epoch);
    if (ownCertificates.isEmpty()
        || foreign.getRank().height() < context.getStore().getLowestHeight()) {
      return false;
    }
    Certificate highest = ownCertificates.getLast();
    if (!highest.getRank().isBelow(foreign.getRank())) {
      if (!isCommit) {
        return true;
      }
      reportConflict(foreign);
      return extractor.extractProofs(
          foreign, highest, new Branch(fetcher, highest.getRank().height(), List.of()));
    }
    Certificate ownCommit =
        ownCertificates.reversed().stream()
            .filter(own -> own.statement().kind() == StatementKind.COMMIT)
            .findFirst()
            .orElse(null);
    return ownCommit == null || compareWithHigherBranch(ownCommit, foreign);
  }

  /**
   * A CONFIRM vote is no offense, so the proofs come from the commit certificates in the reports.
   */
  private boolean compareConfirmation(Certificate confirmed) {
    BlockId ownId = fetcher.pollCommittedId(confirmed.getRank().height());
    if (ownId != null && !ownId.equals(confirmed.getBlockId())) {
      onConflictingCommit.accept(confirmed);
    }
    return ownId != null;
  }

  private boolean compareWithHigherBranch(Certificate ownCommit, Certificate foreign) {
    if (foreign.getRank().height() <= ownCommit.getRank().height()) {
      reportConflict(foreign);
    }
    Branch branch = fetcher.getDownload(foreign).pollHeaders();
    if (branch == null) {
      return false;
    }
    if (branch.contains(ownCommit.getBlockId())) {
      // It can still conflict with what is committed next.
      return foreign.statement().epoch() < context.getEpoch();
    }
    reportConflict(foreign);
    return extractor.extractProofs(ownCommit, foreign, branch);
  }

  private void reportConflict(Certificate foreign) {
    if (isCurrentCommit(foreign)) {
      onConflictingCommit.accept(foreign);
    }
  }

  /** A reporter that commit-voted a block and did not report it has violated its lock. */
  private void compareWithReports(Certificate foreign) {
    int epoch = foreign.statement().epoch();
    for (Report report : context.getHistory().getRecords().get(epoch).decision().reports()) {
      Vote vote = report.toVote();
      if (Offense.find(foreign.statement(), vote.statement()) != null) {
        proofs.addContradiction(
            foreign, vote.toCertificate(), null, context.getHistory().getCommittee(epoch));
      }
    }
  }

  /**
   * Returns the highest known block certificates of {@code epoch} on the committed chain, in
   * ascending rank.
   */
  private List<Certificate> findOwnCertificates(int epoch) {
    Stream<Certificate> candidates =
        epoch == context.getEpoch()
            ? Stream.ofNullable(committer.getCertificate())
            : context.getHistory().getRecords().get(epoch).decision().reports().stream()
                .flatMap(report -> report.body().getCertificates().stream());
    return candidates
        .filter(own -> own.statement().epoch() == epoch && own.statement().kind().isBlockVote())
        .filter(own -> Branch.isCommitted(fetcher, own.getBlockId()))
        .sorted(Comparator.comparing(Certificate::getRank))
        .toList();
  }
}
