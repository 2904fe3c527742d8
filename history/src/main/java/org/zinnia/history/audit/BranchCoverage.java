package org.zinnia.history.audit;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.zinnia.history.branch.DisplacedBranch;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.DisplacedSegment;

/**
 * How the displaced branches of a bundle compare with those of its signed epoch record.
 *
 * @param uncertified blocks that the record lists, and no commit certificate of the bundle covers.
 *     The exporter may have withheld one, so the bundle's counts are lower bounds.
 * @param unlisted certified blocks that the record does not list. The keys of the closed epoch can
 *     have signed them at any later time.
 * @param missingHeights those of the presented commit certificates whose blocks the bundle lacks
 */
public record BranchCoverage(
    List<HeightRange> uncertified, List<HeightRange> unlisted, List<Long> missingHeights) {
  public record HeightRange(long fromHeight, long toHeight) {}

  /** {@code blocks} has the header of every block that {@code decision} lists. */
  static BranchCoverage computeCoverage(
      Decision decision,
      List<DisplacedBranch> branches,
      List<Certificate> missingCertificates,
      BlockSource blocks) {
    Set<BlockId> certifiedIds = new HashSet<>();
    branches.forEach(branch -> certifiedIds.addAll(branch.chain()));
    Set<BlockId> listedIds = new HashSet<>();
    List<HeightRange> uncertified = new ArrayList<>();
    for (DisplacedSegment segment : decision.displaced()) {
      List<BlockId> ids =
          DecisionAudit.requireBranch(blocks, segment.tip()).suffix().stream()
              .filter(id -> id.height() > segment.parentHeight())
              .toList();
      listedIds.addAll(ids);
      addRemainder(ids, certifiedIds, uncertified);
    }
    List<HeightRange> unlisted = new ArrayList<>();
    branches.forEach(branch -> addRemainder(branch.listOwnBlocks(), listedIds, unlisted));
    return new BranchCoverage(
        uncertified,
        unlisted,
        missingCertificates.stream()
            .map(certificate -> certificate.getBlockId().height())
            .toList());
  }

  List<String> listFindings() {
    List<String> findings = new ArrayList<>();
    for (HeightRange range : uncertified) {
      findings.add(
          "The epoch record lists the displaced heights %d to %d, for which the bundle has no commit certificate. Their entries are not counted."
              .formatted(range.fromHeight, range.toHeight));
    }
    for (HeightRange range : unlisted) {
      findings.add(
          "Unconfirmed: the displaced heights %d to %d are counted, but the epoch record does not list them. The keys of the closed epoch can have signed them later."
              .formatted(range.fromHeight, range.toHeight));
    }
    if (!missingHeights.isEmpty()) {
      findings.add(
          "Incomplete: the exporter lacked the blocks of presented receipts at the heights %s. Their entries are not counted."
              .formatted(missingHeights));
    }
    return findings;
  }

  /** {@code covered} contains a prefix of the ascending {@code chain}. */
  private static void addRemainder(
      List<BlockId> chain, Set<BlockId> covered, List<HeightRange> ranges) {
    chain.stream()
        .filter(id -> !covered.contains(id))
        .findFirst()
        .ifPresent(first -> ranges.add(new HeightRange(first.height(), chain.getLast().height())));
  }
}
