package org.zinnia.storage.payment;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.storage.disk.Disk;

/**
 * Loads and saves the summaries of all open runs, and resizes them to fit the budget. Only the
 * builder's thread resizes. Any thread may call the other methods.
 */
final class RunSummaries {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunSummaries.class);

  /** A start reads a smaller run in a few milliseconds, so it has no filter file. */
  private static final int MINIMUM_FILTER_FILE_KEY_COUNT = 1 << 16;

  /** A run whose summary should have another reduction. */
  record Resize(Run run, SummarySize size) {}

  private final Disk disk;
  private final KeyHasher hasher;
  private final MemoryBudget budget;

  /** Includes the runs that are not in use, such as those of a fork's winner. */
  private final Set<Run> openRuns = ConcurrentHashMap.newKeySet();

  private final AtomicBoolean hasLoggedReduction = new AtomicBoolean();

  RunSummaries(Disk disk, KeyHasher hasher, MemoryBudget budget) {
    this.disk = disk;
    this.hasher = hasher;
    this.budget = budget;
  }

  MemoryBudget getBudget() {
    return budget;
  }

  /** Makes the summary of a new run resizable until the run is closed. */
  Run registerRun(Run run) {
    logReduction(run.getSummary().size());
    openRuns.add(run);
    return run;
  }

  /** Loads the run's filter file. Returns null if there is none with this index's secret. */
  @Nullable RunSummary loadSummary(Path path, RunFooter footer, int minimumReduction)
      throws IOException {
    FilterFile file = FilterFile.forRun(disk, path, footer);
    return Files.exists(file.path()) && file.readHasher().equals(hasher)
        ? NativeMemory.runWithArena(arena -> file.loadSummary(arena, budget, minimumReduction))
        : null;
  }

  /** Reads the whole run. */
  RunSummary scanRun(Path path, RunFooter footer, int minimumReduction, BooleanSupplier isCancelled)
      throws IOException {
    SummarySize size = SummarySize.forKeyCount(footer.keyCount()).withReduction(minimumReduction);
    return NativeMemory.runWithArena(
        arena -> {
          RunSummary.Builder summary =
              new RunSummary.Builder(
                  arena, hasher, budget.reservePlannedSummary(arena, size), null);
          try (RunReader reader = new RunReader(disk, path, footer)) {
            while (reader.readPage()) {
              if (isCancelled.getAsBoolean()) {
                throw new InterruptedIOException("the payment index is closed");
              }
              summary.addPage(reader.getKeys(), reader.getPage());
            }
          }
          return summary.buildSummary(footer);
        });
  }

  /** For a run that is about to be written. Its keys are added to {@code sharedFilter} too. */
  RunSummary.Builder createBuilder(
      Arena arena, long maximumKeyCount, @Nullable SharedFilter sharedFilter) throws IOException {
    SummarySize size = SummarySize.forKeyCount(maximumKeyCount);
    return new RunSummary.Builder(
        arena, hasher, budget.reserveNewSummary(arena, size), sharedFilter);
  }

  /** Without the file, only the next start is slower. */
  void trySaveSummary(Run run) {
    try {
      if (hasFilterFile(run)) {
        getFilterFile(run).saveSummary(run.getSummary());
      }
    } catch (IOException exception) {
      LOGGER.warn("cannot save the filter of {}: {}", run.getPath(), exception.toString());
    }
  }

  /** Replaces a missing or corrupt filter file. */
  void repairFilterFile(Run run) throws IOException {
    synchronized (run) {
      try {
        // A run is closed before its files are deleted.
        if (hasFilterFile(run) && !run.isClosed()) {
          getFilterFile(run).verifyFrames();
        }
      } catch (CorruptRunException exception) {
        exception.reportDamage(disk);
        getFilterFile(run).saveSummary(run.getSummary());
      }
    }
  }

  /** Reduces one summary that is larger than its share. Returns false if there is none. */
  boolean reduceSummary() throws IOException {
    List<Run> runs = listOpenRuns();
    List<SummarySize> sizes = listSizes(runs);
    int[] reductions = createPlanner(sizes).planMinimumReductions(sizes);
    for (int index = 0; index < runs.size(); index++) {
      if (sizes.get(index).reduction() < reductions[index]) {
        reduceSummary(runs.get(index), sizes.get(index).withReduction(reductions[index]));
        return true;
      }
    }
    return false;
  }

  /** Returns the most reduced of {@code usedRuns} whose summary can grow now, or null. */
  @Nullable Resize planEnlargement(List<Run> usedRuns) {
    List<Run> runs = listOpenRuns();
    List<SummarySize> sizes = listSizes(runs);
    int[] reductions = createPlanner(sizes).planMaximumReductions(sizes);
    Resize selected = null;
    int highestReduction = 0;
    for (int index = 0; index < runs.size(); index++) {
      SummarySize size = sizes.get(index);
      SummarySize fitting = budget.fitSize(size.withReduction(reductions[index]));
      if (size.reduction() > Math.max(highestReduction, fitting.reduction())
          && usedRuns.contains(runs.get(index))) {
        selected = new Resize(runs.get(index), fitting);
        highestReduction = size.reduction();
      }
    }
    return selected;
  }

  /**
   * Reads the filter file, or the run if that file is reduced too. Returns false if the memory was
   * not free after all.
   */
  boolean enlargeSummary(Resize resize, BooleanSupplier isCancelled) throws IOException {
    Run run = resize.run;
    int reduction = resize.size.reduction();
    synchronized (run) {
      int previousReduction = run.getSummary().size().reduction();
      RunSummary saved = tryLoadSavedSummary(run, reduction);
      RunSummary summary =
          saved != null ? saved : scanRun(run.getPath(), run.getFooter(), reduction, isCancelled);
      if (summary.size().reduction() >= previousReduction) {
        summary.arena().close();
        return false;
      }
      run.replaceSummary(summary);
      if (saved == null) {
        trySaveSummary(run);
      }
      return true;
    }
  }

  private @Nullable RunSummary tryLoadSavedSummary(Run run, int reduction) throws IOException {
    try {
      return Files.exists(getFilterFile(run).path())
              && getFilterFile(run).readReduction() <= reduction
          ? loadSummary(run.getPath(), run.getFooter(), reduction)
          : null;
    } catch (CorruptRunException exception) {
      exception.reportDamage(disk);
      return null;
    }
  }

  private void reduceSummary(Run run, SummarySize size) throws IOException {
    logReduction(size);
    synchronized (run) {
      if (!run.isClosed()) {
        run.replaceSummary(
            NativeMemory.runWithArena(
                arena ->
                    run.getSummary()
                        .createReducedCopy(
                            arena, budget.reservePlannedSummary(arena, size).getSize())));
      }
    }
  }

  private void logReduction(SummarySize size) {
    if (size.reduction() > 0 && !hasLoggedReduction.getAndSet(true)) {
      LOGGER
          .atWarn()
          .addKeyValue("limit_bytes", budget.getLimitBytes())
          .log(
              "the payment index's filters exceed its memory, so lookups read the disk more often");
    }
  }

  /** Returns them in a fixed order, so that equal runs keep their shares. */
  private List<Run> listOpenRuns() {
    openRuns.removeIf(Run::isClosed);
    return openRuns.stream().sorted(Comparator.comparing(Run::getPath)).toList();
  }

  /** The shared filters and the summaries of unfinished runs have the other bytes. */
  private ReductionPlanner createPlanner(List<SummarySize> sizes) {
    long otherBytes =
        budget.getUsedBytes() - sizes.stream().mapToLong(SummarySize::getMemoryBytes).sum();
    return new ReductionPlanner(
        budget.getLimitBytes(), Math.clamp(otherBytes, 0, budget.getLimitBytes() / 2));
  }

  private static List<SummarySize> listSizes(List<Run> runs) {
    return runs.stream().map(run -> run.getSummary().size()).toList();
  }

  private static boolean hasFilterFile(Run run) {
    return run.getKeyCount() >= MINIMUM_FILTER_FILE_KEY_COUNT;
  }

  private FilterFile getFilterFile(Run run) {
    return FilterFile.forRun(disk, run.getPath(), run.getFooter());
  }
}
