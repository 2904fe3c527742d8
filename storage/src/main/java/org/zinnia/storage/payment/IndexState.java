package org.zinnia.storage.payment;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.zinnia.consensus.index.PaymentRunStore.Gap;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.protocol.chain.BlockId;

/**
 * Owns the runs. Each is <i>in use</i> as a part of the coverage, <i>unconfirmed</i> while its
 * branch is unknown, or <i>retired</i> until it is deleted. Any thread may call it. No method reads
 * a file, so the writer of the chain never waits for one here.
 */
final class IndexState {
  /**
   * The index at one moment.
   *
   * @param keptHeights the tip after each rollback, and -1 for each reset
   */
  record View(Coverage coverage, PaymentIndex.Status status, List<Long> keptHeights) {
    int getGeneration() {
      return keptHeights.size();
    }
  }

  private enum Phase {
    OPEN,
    CLOSING,
    CLOSED
  }

  private final List<Run> unconfirmedRuns;
  private final List<Run> retiredRuns = new ArrayList<>();
  private volatile View view;

  /** The keys below this height are forgotten. */
  private volatile long firstNeededHeight;

  private volatile long checkpointHeight = Long.MAX_VALUE;

  private volatile Phase phase = Phase.OPEN;

  IndexState(long tipHeight, List<Run> runs) {
    unconfirmedRuns = new ArrayList<>(runs);
    view = createView(new Coverage(List.of(), tipHeight), List.of());
  }

  View getView() {
    return view;
  }

  long getFirstNeededHeight() {
    return firstNeededHeight;
  }

  void setCheckpointHeight(long height) {
    checkpointHeight = height;
  }

  /** Returns whether {@code range} has blocks on both sides of the certified checkpoint. */
  boolean spansCheckpoint(BlockRange range) {
    return range.firstHeight() <= checkpointHeight && checkpointHeight < range.getLastHeight();
  }

  boolean isClosing() {
    return phase != Phase.OPEN;
  }

  synchronized void startClosing() {
    phase = phase == Phase.OPEN ? Phase.CLOSING : phase;
  }

  List<Gap> listGaps() {
    return view.coverage.listGaps(firstNeededHeight);
  }

  synchronized List<Run> listUnconfirmedRuns() {
    return List.copyOf(unconfirmedRuns);
  }

  /** Adds or extends the part of a table. */
  synchronized void putTable(MemoryTable table, BlockRange range) {
    setCoverage(
        view.coverage
            .removeParts(part -> part.isOfTable(table))
            .addPart(new Part(table.createSnapshot(), range)));
  }

  /** Replaces a table by its run. A rollback can have shortened or dropped it since the write. */
  synchronized void replaceTable(MemoryTable table, Run run) {
    Coverage coverage = view.coverage.removeParts(part -> part.isOfTable(table));
    for (Part part : view.coverage.parts()) {
      if (part.isOfTable(table)) {
        coverage = coverage.addPart(new Part(run, part.range()));
      }
    }
    setCoverage(coverage);
    retireIfUnused(run);
  }

  /** Uses a new run, unless the chain has lost blocks since {@code generation}. */
  synchronized void addRun(Run run, int generation) {
    if (generation == view.getGeneration()) {
      setCoverage(view.coverage.addPart(new Part(run, run.getRange())));
    }
    retireIfUnused(run);
  }

  /** Uses a new run for {@code tip}, which is its first block. */
  synchronized void addRun(Run run, BlockRange tip) {
    setCoverage(view.coverage.addPart(new Part(run, tip)));
    retireIfUnused(run);
  }

  /** Adds {@code tip} to the part of {@code run}. Returns false unless that ends just below it. */
  synchronized boolean tryExtendRun(Run run, BlockRange tip) {
    for (Part part : view.coverage.parts().reversed()) {
      if (part.source().equals(run) && part.range().getLastHeight() + 1 == tip.firstHeight()) {
        setCoverage(view.coverage.addPart(new Part(run, part.range().withEnd(tip))));
        return true;
      }
    }
    return false;
  }

  synchronized void addUnconfirmedRun(Run run) {
    if (phase == Phase.CLOSED) {
      run.close();
    } else {
      unconfirmedRuns.add(run);
    }
  }

  /** Uses {@code range} of an unconfirmed run, with the condition of {@link #addRun}. */
  synchronized void confirmRun(Run run, BlockRange range, int generation) {
    if (generation == view.getGeneration() && unconfirmedRuns.remove(run)) {
      setCoverage(view.coverage.addPart(new Part(run, range)));
      retireIfUnused(run);
    }
  }

  synchronized void confirmRuns(BlockId lastId) {
    for (Run run : listUnconfirmedRuns()) {
      if (run.getRange().lastId().equals(lastId)) {
        confirmRun(run, run.getRange(), view.getGeneration());
      }
    }
  }

  /** Retires an unconfirmed run, with the condition of {@link #addRun}. */
  synchronized void rejectRun(Run run, int generation) {
    if (generation == view.getGeneration() && unconfirmedRuns.remove(run)) {
      retiredRuns.add(run);
    }
  }

  /** Returns false if the run was not in use. */
  synchronized boolean removeRun(Run run) {
    boolean isUsed = view.coverage.listRuns().contains(run);
    setCoverage(view.coverage.removeParts(part -> part.source().equals(run)));
    return isUsed;
  }

  /** Holds the monitor during {@code chainChange}, so no run of mixed branches is added. */
  synchronized void rollBack(BlockRange tip, Runnable chainChange) {
    chainChange.run();
    publishView(view.coverage.truncateParts(tip), appendKeptHeight(tip.getLastHeight()));
  }

  /** Like {@link #rollBack}. The block at {@code height} is not covered afterwards. */
  synchronized void resetChain(long height, Runnable chainChange) {
    chainChange.run();
    unconfirmedRuns.addAll(view.coverage.listRuns());
    view = createView(new Coverage(List.of(), height), appendKeptHeight(-1));
  }

  synchronized void forgetPayments(long height) {
    if (height > 0 && height >= firstNeededHeight) {
      firstNeededHeight = height + 1;
      setCoverage(view.coverage);
    }
  }

  synchronized List<Run> takeRetiredRuns() {
    List<Run> runs = List.copyOf(retiredRuns);
    retiredRuns.clear();
    return runs;
  }

  /** Frees every run. Call it after the background threads have ended. */
  synchronized void close() {
    if (phase != Phase.CLOSED) {
      phase = Phase.CLOSED;
      List<Run> usedRuns = view.coverage.listRuns();
      view = createView(new Coverage(List.of(), view.coverage.tipHeight()), view.keptHeights);
      Stream.of(usedRuns, unconfirmedRuns, retiredRuns).flatMap(List::stream).forEach(Run::close);
      unconfirmedRuns.clear();
      retiredRuns.clear();
    }
  }

  private List<Long> appendKeptHeight(long keptHeight) {
    return Stream.concat(view.keptHeights.stream(), Stream.of(keptHeight)).toList();
  }

  private void setCoverage(Coverage coverage) {
    publishView(coverage, view.keptHeights);
  }

  /** Drops the forgotten runs, and retires each run that is no longer in use. */
  private void publishView(Coverage coverage, List<Long> keptHeights) {
    List<Run> previousRuns = view.coverage.listRuns();
    view =
        createView(
            coverage.removeParts(
                part ->
                    part.source() instanceof Run
                        && part.range().getLastHeight() < firstNeededHeight),
            keptHeights);
    if (!previousRuns.equals(view.coverage.listRuns())) {
      previousRuns.forEach(this::retireIfUnused);
    }
  }

  synchronized void retireIfUnused(Run run) {
    if (!view.coverage.listRuns().contains(run)) {
      retiredRuns.add(run);
    }
  }

  private static View createView(Coverage coverage, List<Long> keptHeights) {
    long keyCount = coverage.parts().stream().mapToLong(part -> part.source().getKeyCount()).sum();
    return new View(
        coverage, new PaymentIndex.Status(coverage.findLowestHeight(), keyCount), keptHeights);
  }
}
