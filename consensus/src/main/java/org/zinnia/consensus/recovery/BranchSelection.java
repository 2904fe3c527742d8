package org.zinnia.consensus.recovery;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.zinnia.consensus.api.Branch;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.Report;

/**
 * The choice of history as a pure function of the reports and their blocks. Leaders, voters and
 * auditors all use it.
 */
public final class BranchSelection {
  /**
   * A commit certificate, and a certificate of equal or higher rank whose branch lacks its block.
   */
  public record Conflict(Certificate committed, Certificate conflicting, Branch branch) {}

  private record Candidate(BlockId id, BlockHeader header, Rank rank, Branch branch) {}

  private static final Comparator<Candidate> BY_RANK =
      Comparator.comparing(Candidate::rank).thenComparing(candidate -> candidate.id.hash());
  private static final Comparator<Candidate> BY_ENTRY_COUNT =
      Comparator.<Candidate>comparingLong(candidate -> candidate.header.entryCount())
          .thenComparing(BY_RANK);

  private final int epoch;
  private final Function<BlockId, Branch> findBranch;
  private final List<Certificate> certificates;
  private final Candidate attested;
  private final Candidate winner;

  /** {@code findBranch} returns the branch of {@code start} and of every reported block. */
  public BranchSelection(
      int epoch, BlockHeader start, List<Report> reports, Function<BlockId, Branch> findBranch) {
    this.epoch = epoch;
    this.findBranch = findBranch;
    Map<Statement, Certificate> distinct = new LinkedHashMap<>();
    reports.forEach(
        report ->
            report
                .body()
                .getCertificates()
                .forEach(cited -> distinct.putIfAbsent(cited.statement(), cited)));
    certificates = List.copyOf(distinct.values());
    BlockId startId = start.computeId();
    attested =
        streamCandidates(StatementKind.ATTEST)
            .max(BY_RANK)
            .orElseGet(
                () ->
                    new Candidate(startId, start, start.getRank(epoch), findBranch.apply(startId)));
    Candidate base =
        selectDescendant(attested, streamCandidates(StatementKind.COMMIT), BY_ENTRY_COUNT);
    winner = selectDescendant(base, streamCandidates(StatementKind.values()), BY_RANK);
  }

  /** Returns the highest attested block, or else the epoch's start. */
  public BlockHeader getAttestedHeader() {
    return attested.header;
  }

  public BlockHeader getWinner() {
    return winner.header;
  }

  public Branch getWinningBranch() {
    return winner.branch;
  }

  /** Returns the reported blocks that the winner does not contain: commit-certified ones first. */
  public List<DisplacedSegment> findDisplacedSegments() {
    List<DisplacedSegment> segments = new ArrayList<>();
    List<Branch> coveredBranches = new ArrayList<>(List.of(winner.branch));
    addSegments(
        streamCandidates(StatementKind.COMMIT, StatementKind.ATTEST),
        true,
        coveredBranches,
        segments);
    addSegments(streamCandidates(StatementKind.PREPARE), false, coveredBranches, segments);
    return segments;
  }

  /** Each conflict yields proofs against more than the fault bound. */
  public List<Conflict> findConflicts() {
    List<Conflict> conflicts = new ArrayList<>();
    for (Certificate committed : certificates) {
      for (Certificate other : certificates) {
        if (committed.statement().kind() == StatementKind.COMMIT
            && other.statement().kind().isBlockVote()
            && !other.getRank().isBelow(committed.getRank())) {
          Branch branch = findBranch.apply(other.getBlockId());
          if (!branch.contains(committed.getBlockId())) {
            conflicts.add(new Conflict(committed, other, branch));
          }
        }
      }
    }
    return conflicts;
  }

  private void addSegments(
      Stream<Candidate> candidates,
      boolean isCommitted,
      List<Branch> coveredBranches,
      List<DisplacedSegment> segments) {
    for (Candidate candidate : candidates.sorted(BY_ENTRY_COUNT.reversed()).toList()) {
      long parentHeight =
          coveredBranches.stream()
              .mapToLong(candidate.branch::findCommonHeight)
              .max()
              .orElseThrow();
      if (parentHeight < candidate.id.height()) {
        segments.add(
            new DisplacedSegment(
                candidate.id,
                parentHeight,
                candidate.branch.findCommonHeight(winner.branch),
                isCommitted));
        coveredBranches.add(candidate.branch);
      }
    }
  }

  private static Candidate selectDescendant(
      Candidate ancestor, Stream<Candidate> candidates, Comparator<Candidate> order) {
    return candidates
        .filter(candidate -> candidate.branch.contains(ancestor.id))
        .max(order)
        .orElse(ancestor);
  }

  private Stream<Candidate> streamCandidates(StatementKind... kinds) {
    return certificates.stream()
        .filter(certificate -> Arrays.asList(kinds).contains(certificate.statement().kind()))
        .map(Certificate::getBlockId)
        .map(
            id -> {
              Branch branch = findBranch.apply(id);
              BlockHeader header = Objects.requireNonNull(branch.getHeader(id.height()));
              return new Candidate(id, header, header.getRank(epoch), branch);
            });
  }
}
