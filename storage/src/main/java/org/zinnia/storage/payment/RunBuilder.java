package org.zinnia.storage.payment;

import java.io.IOException;
import java.util.List;
import org.zinnia.consensus.index.PaymentRunStore.Gap;
import org.zinnia.storage.disk.DeferrableWrites;

/**
 * Brings the runs toward the layout: it fills gaps from blocks, merges, deletes, and resizes and
 * interleaves their filters.
 */
record RunBuilder(RunFiles files, ChainScanner scanner) {
  /** With fewer parts, gaps come before merges, because a vote waits only for the gaps. */
  private static final int MAXIMUM_UNMERGED_PART_COUNT = 64;

  /** The layout has up to 48 at the default retention, and 60 more arrive during a large merge. */
  private static final int MAXIMUM_DEFERRED_PART_COUNT = 128;

  private static final int PARTS_PER_URGENCY_STEP = 16;

  /** Does a bounded amount of the work. Returns false if none is possible now. */
  boolean runStep() throws IOException {
    IndexState state = scanner.state();
    scanner.confirmRuns();
    state.takeRetiredRuns().forEach(files::deleteRun);
    // These two free memory: first that of closed filters within a group.
    if (interleaveFilters(0) || files.getSummaries().reduceSummary()) {
      return true;
    }
    boolean hasMerged =
        state.getView().coverage().parts().size() >= MAXIMUM_UNMERGED_PART_COUNT && mergeRuns();
    return hasMerged
        || fillGap()
        || shareFilter()
        || enlargeSummary()
        || mergeRuns()
        || interleaveFilters(files.getSummaries().getBudget().getFreeBytes() / 2);
  }

  private boolean enlargeSummary() throws IOException {
    IndexState state = scanner.state();
    RunSummaries.Resize resize =
        files.getSummaries().planEnlargement(state.getView().coverage().listRuns());
    if (resize == null) {
      return false;
    }
    try {
      return files.getSummaries().enlargeSummary(resize, state::isClosing);
    } catch (CorruptRunException exception) {
      removeCorruptRun(resize.run(), exception);
      return true;
    }
  }

  /** Until then, each loaded or fetched run costs every lookup a cache miss for each key. */
  private boolean shareFilter() throws IOException {
    IndexState state = scanner.state();
    for (Run run : state.getView().coverage().listRuns().reversed()) {
      try {
        if (run.getSharedFilter() == null && files.tryShareFilter(run, state::isClosing)) {
          return true;
        }
      } catch (CorruptRunException exception) {
        removeCorruptRun(run, exception);
        return true;
      }
    }
    return false;
  }

  private void removeCorruptRun(Run run, CorruptRunException exception) {
    if (scanner.state().removeRun(run)) {
      files.reportDamage(exception);
    }
  }

  /** Only this thread closes a run that has been in use. */
  private boolean interleaveFilters(long spareBytes) throws IOException {
    return FilterInterleaver.runStep(
        scanner.state().getView().coverage().listRuns().stream()
            .filter(run -> scanner.layout().isOfHighestLevel(run.getRange()))
            .map(run -> run.getSummary().filter())
            .toList(),
        spareBytes,
        scanner.state()::isClosing);
  }

  private boolean fillGap() throws IOException {
    IndexState state = scanner.state();
    int generation = state.getView().getGeneration();
    for (Gap gap : state.listGaps()) {
      ChainScanner.BlockKeys read = scanner.readKeys(gap, _ -> true);
      if (read != null) {
        state.addRun(files.writeRun(read.range(), read.keys()), generation);
        return true;
      }
    }
    return false;
  }

  /** A gap waits for the merge that is under way, and a vote for the gap. */
  private int getMergeUrgency() {
    IndexState state = scanner.state();
    int excessCount = state.getView().coverage().parts().size() - MAXIMUM_DEFERRED_PART_COUNT;
    return state.listGaps().isEmpty()
        ? Math.ceilDiv(excessCount, PARTS_PER_URGENCY_STEP)
        : Integer.MAX_VALUE;
  }

  private boolean mergeRuns() throws IOException {
    IndexState state = scanner.state();
    IndexState.View view = state.getView();
    for (List<Part> parts :
        scanner.layout().planMerges(view.coverage().parts(), state.getFirstNeededHeight())) {
      BlockRange range = parts.getFirst().range().withEnd(parts.getLast().range());
      // A recovery looks the keys of a displaced branch up to the checkpoint. Each would pass the
      // filter of such a run, and cost a page read.
      if (state.spansCheckpoint(range) && !scanner.layout().isWithinTable(range)) {
        continue;
      }
      List<Run> runs = parts.stream().map(part -> (Run) part.source()).toList();
      long byteCount = runs.stream().mapToLong(run -> run.getFooter().getFileLength()).sum();
      // The log must keep at least as much as the merge takes.
      if (files.getDisk().getFreeBytes(files.getDirectory()) < 2 * byteCount) {
        files.getDisk().getMetrics().postponedMergeCount.increment();
        continue;
      }
      try {
        DeferrableWrites.runTask(
            this::getMergeUrgency,
            () -> state.addRun(files.mergeRuns(parts, state::isClosing), view.getGeneration()));
      } catch (CorruptRunException exception) {
        for (Run run : runs) {
          if (run.getPath().equals(exception.getPath())) {
            removeCorruptRun(run, exception);
          }
        }
      }
      return true;
    }
    return false;
  }
}
