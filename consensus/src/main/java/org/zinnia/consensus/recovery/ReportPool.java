package org.zinnia.consensus.recovery;

import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.Report;

/**
 * The verified reports, and the blocks that they cite. A seat can have two: one under its present
 * key and one from a fresh machine, which does not know what its predecessor voted for.
 */
final class ReportPool {
  private final ReplicaContext context;
  private final BlockFetcher fetcher;
  private final Governance governance;
  private final NavigableMap<Integer, Report> reports = new TreeMap<>();
  private final NavigableMap<Integer, Report> freshReports = new TreeMap<>();
  private final BlockHeader start;

  /** The reports are polled after every event, but their downloads change much less often. */
  private final IdentityHashMap<Report, Boolean> polledReports = new IdentityHashMap<>();

  private long polledChangeCount = -1;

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
    return collectBanks(reports.values()).union(collectBanks(freshReports.values()));
  }

  /** Keeps the first valid report of each kind, or a later fresh one if the first is not usable. */
  void addReport(Report report, BankSet provenSeats) {
    Report heldFresh = freshReports.get(report.bank());
    boolean acceptsFresh =
        report.body().change() != null && (heldFresh == null || !isUsable(heldFresh, provenSeats));
    if (isHeld(report) || (reports.containsKey(report.bank()) && !acceptsFresh)) {
      return;
    }
    verifyReport(report);
    if (!isFresh(report)) {
      reports.putIfAbsent(report.bank(), report);
    } else if (heldFresh == null || acceptsFresh) {
      freshReports.put(report.bank(), report);
    }
  }

  /** Throws if too many of these verified reports are from fresh machines. */
  void verifyFreshSeatLimit(List<Report> selected) {
    long freshCount = selected.stream().filter(this::isFresh).count();
    InvalidDataException.require(
        freshCount <= getFreshLimit(),
        "the decision has %d reports of fresh seats, at most %d allowed",
        freshCount,
        getFreshLimit());
  }

  /** Throws unless the report is valid. Adopts the committee change that it cites. */
  void verifyReport(Report report) {
    if (!isHeld(report)) {
      CommitteeChange change = report.body().change();
      if (change != null) {
        governance.addChange(change);
      }
      report.verify(context.getHistory(), governance.createClosingRule(BankSet.EMPTY));
    }
  }

  /**
   * Returns the reports whose culprits are proven and whose blocks are held, and fetches the
   * others' blocks. It has one for each seat, and no more from fresh machines than a decision may
   * have.
   */
  List<Report> pollUsableReports(BankSet provenSeats) {
    NavigableMap<Integer, Report> usable = new TreeMap<>(reports);
    usable.values().removeIf(report -> !isUsable(report, provenSeats));
    freshReports.values().stream()
        .filter(report -> !usable.containsKey(report.bank()) && isUsable(report, provenSeats))
        // A proven seat counts without a report.
        .sorted(Comparator.comparing(report -> provenSeats.contains(report.bank())))
        .limit(getFreshLimit())
        .toList()
        .forEach(report -> usable.put(report.bank(), report));
    return List.copyOf(usable.values());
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

  /** Returns the reports whose branches are known by their headers. They may become usable. */
  List<Report> pollLinkedReports(BankSet provenSeats) {
    return reports.values().stream()
        .filter(report -> provenSeats.containsAll(report.body().culprits()))
        .filter(report -> report.body().getCertificates().stream().allMatch(this::isLinked))
        .toList();
  }

  Stream<Report> streamReports() {
    return Stream.concat(reports.values().stream(), freshReports.values().stream());
  }

  long countRemainingBlocks() {
    return streamReports()
        .flatMap(report -> report.body().getCertificates().stream())
        .mapToLong(cited -> fetcher.getDownload(cited).getRemainingCount())
        .max()
        .orElse(0);
  }

  /** The headers of all blocks that {@code selected} cite are held. */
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

  private boolean isLinked(Certificate cited) {
    Branch branch = fetcher.getDownload(cited).pollHeaders();
    return branch != null
        && branch.forkHeight() >= start.height()
        && fetcher.getHeader(cited.getBlockId()) != null;
  }

  private boolean isHeld(Report report) {
    return report.equals(reports.get(report.bank()))
        || report.equals(freshReports.get(report.bank()));
  }

  /** {@code report} is verified. */
  private boolean isFresh(Report report) {
    return !governance.getChanges().isEmpty()
        && !report.equals(reports.get(report.bank()))
        && !context.getVerifier().isValidVote(report.toVote(), context.getCommittee());
  }

  private int getFreshLimit() {
    return Thresholds.getMaximumFreshSeats(context.getCommittee().getSize());
  }

  private boolean isUsable(Report report, BankSet provenSeats) {
    if (polledChangeCount != fetcher.getChangeCount()) {
      polledChangeCount = fetcher.getChangeCount();
      polledReports.clear();
    }
    return polledReports.computeIfAbsent(report, this::pollBlocks)
        && provenSeats.containsAll(report.body().culprits());
  }
}
