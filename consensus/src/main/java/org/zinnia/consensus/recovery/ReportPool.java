package org.zinnia.consensus.recovery;

import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.Report;

/** One verified report for each seat, and the blocks that they cite. */
final class ReportPool {
  private final ReplicaContext context;
  private final BlockFetcher fetcher;
  private final Governance governance;
  private final NavigableMap<Integer, Report> reports = new TreeMap<>();
  private final BlockHeader start;

  ReportPool(ReplicaContext context, BlockFetcher fetcher, Governance governance) {
    this.context = context;
    this.fetcher = fetcher;
    this.governance = governance;
    start = context.getHistory().getStartHeader(context.getEpoch());
  }

  static BankSet collectBanks(Collection<Report> reports) {
    return BankSet.of(reports.stream().mapToInt(Report::bank).toArray());
  }

  BankSet getReporters() {
    return collectBanks(reports.values());
  }

  /** Keeps the first valid report of each seat, or a later one if the first is not usable. */
  void addReport(Report report, BankSet provenSeats) {
    Report held = reports.get(report.bank());
    // A fresh seat must be able to replace what the thief of its old key reported.
    if (held == null
        || (!held.equals(report)
            && report.body().change() != null
            && !isUsable(held, provenSeats))) {
      verifyReport(report);
      reports.put(report.bank(), report);
    }
  }

  /** Throws unless the report is valid. Adopts the committee change that it cites. */
  void verifyReport(Report report) {
    if (!report.equals(reports.get(report.bank()))) {
      CommitteeChange change = report.body().change();
      if (change != null) {
        governance.addChange(change);
      }
      report.verify(context.getHistory(), governance.createClosingRule(BankSet.EMPTY));
    }
  }

  /**
   * Returns the reports whose culprits are proven and whose blocks are held, and fetches the
   * others' blocks.
   */
  List<Report> pollUsableReports(BankSet provenSeats) {
    return reports.values().stream().filter(report -> isUsable(report, provenSeats)).toList();
  }

  /**
   * Returns whether all cited blocks are held and extend the epoch's start, and fetches them if
   * not.
   */
  boolean pollBlocks(Report report) {
    boolean isHeld = true;
    for (Certificate cited : report.body().getCertificates()) {
      Branch branch = fetcher.getDownload(cited).pollBlocks();
      isHeld &= branch != null && branch.forkHeight() >= start.height();
      if (branch != null && fetcher.getHeader(cited.getBlockId()) == null) {
        // The block was stored and has become unreadable.
        fetcher.requestBlocks(List.of(cited.getBlockId()), cited.signers());
        isHeld = false;
      }
    }
    return isHeld;
  }

  long countRemainingBlocks() {
    return reports.values().stream()
        .flatMap(report -> report.body().getCertificates().stream())
        .mapToLong(cited -> fetcher.getDownload(cited).getRemainingCount())
        .max()
        .orElse(0);
  }

  /** {@link #pollBlocks} has returned true for each of {@code selected}. */
  BranchSelection selectBranch(List<Report> selected) {
    BlockId startId = start.computeId();
    return new BranchSelection(
        context.getEpoch(),
        start,
        selected,
        id ->
            id.equals(startId)
                ? new Branch(fetcher, id.height(), List.of())
                : Objects.requireNonNull(fetcher.getDownload(id, BankSet.EMPTY).pollHeaders()));
  }

  private boolean isUsable(Report report, BankSet provenSeats) {
    return pollBlocks(report) && provenSeats.containsAll(report.body().culprits());
  }
}
