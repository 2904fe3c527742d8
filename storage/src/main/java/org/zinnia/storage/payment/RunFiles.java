package org.zinnia.storage.payment;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.storage.disk.Disk;

/** Creates, opens and deletes the files of a payment index. Any thread may call it. */
public final class RunFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunFiles.class);
  private static final String NAME_PATTERN = "\\d+-\\d+-[0-9a-f]{16}";
  private static final String RUN_SUFFIX = ".run";
  private static final String FILTER_SUFFIX = ".filter";

  @FunctionalInterface
  interface KeyWriter {
    void writeKeys(RunWriter writer) throws IOException;
  }

  private final Disk disk;
  private final Path directory;
  private final KeyHasher hasher;
  private final SharedFilters sharedFilters;
  private final RunSummaries summaries;

  /** Uses the secret of the largest run's filter file, or a new one. */
  RunFiles(Disk disk, Path directory, RunLayout layout, long memoryLimitBytes) throws IOException {
    MemoryBudget budget = new MemoryBudget(memoryLimitBytes);
    sharedFilters = new SharedFilters(layout, budget);
    this.disk = disk;
    this.directory = directory;
    hasher = selectHasher();
    summaries = new RunSummaries(disk, hasher, budget);
  }

  /** Returns the runs and the filter files in {@code directory}. */
  public static List<Path> listFiles(Path directory) throws IOException {
    return Disk.listFiles(directory, NAME_PATTERN + "\\.(run|filter)");
  }

  /** Reads every file in {@code directory}, and throws for the first corrupt one. */
  public static void verifyFiles(Disk disk, Path directory) throws IOException {
    for (Path path : listRuns(directory)) {
      RunFooter footer = readFooter(disk, path);
      try (RunReader reader = new RunReader(disk, path, footer)) {
        while (reader.readPage()) {
          // The read has checked the page.
        }
      }
      if (Files.exists(getFilterPath(path))) {
        FilterFile.forRun(disk, path, footer).verifyFrames();
      }
    }
  }

  Disk getDisk() {
    return disk;
  }

  Path getDirectory() {
    return directory;
  }

  KeyHasher getHasher() {
    return hasher;
  }

  RunSummaries getSummaries() {
    return summaries;
  }

  /** Opens every intact run. If {@code isWritable}, it deletes the other files. */
  List<Run> openRuns(boolean isWritable) throws IOException {
    List<Run> runs = new ArrayList<>();
    AtomicReference<@Nullable IOException> failure = new AtomicReference<>();
    List<Path> paths = listRuns(directory);
    int[] reductions = planReductions(paths);
    IntStream.range(0, paths.size())
        .parallel()
        .forEach(
            index -> {
              try {
                Run run = openRun(paths.get(index), isWritable, reductions[index]);
                synchronized (runs) {
                  runs.add(run);
                }
              } catch (CorruptRunException exception) {
                reportDamage(exception);
              } catch (IOException exception) {
                failure.set(exception);
              }
            });
    try {
      IOException exception = failure.get();
      if (exception != null) {
        throw exception;
      }
      if (isWritable) {
        deleteOtherFiles(runs);
      }
    } catch (IOException exception) {
      runs.forEach(Run::close);
      throw exception;
    }
    return runs;
  }

  Run openFetchedRun(Path path) throws IOException {
    SummarySize size = SummarySize.forKeyCount(readFooter(disk, path).keyCount());
    return openRun(path, true, summaries.getBudget().fitNewSize(size).reduction());
  }

  /** Loads the run's filter file, or else reads the run. */
  private Run openRun(Path path, boolean isWritable, int minimumReduction) throws IOException {
    RunFooter footer = readFooter(disk, path);
    try {
      RunSummary saved = summaries.loadSummary(path, footer, minimumReduction);
      if (saved != null) {
        return summaries.registerRun(new Run(disk, path, footer, saved));
      }
    } catch (CorruptRunException exception) {
      reportDamage(exception);
    }
    Run run =
        new Run(disk, path, footer, summaries.scanRun(path, footer, minimumReduction, () -> false));
    if (isWritable) {
      summaries.trySaveSummary(run);
    }
    return summaries.registerRun(run);
  }

  /** Writes a durable run with the keys of {@code parts}, whose sources are runs. */
  Run mergeRuns(List<Part> parts, BooleanSupplier isCancelled) throws IOException {
    List<Run> runs = parts.stream().map(part -> (Run) part.source()).toList();
    return writeRun(
        parts.getFirst().range().withEnd(parts.getLast().range()),
        runs.stream().mapToLong(Run::getKeyCount).sum(),
        filter -> runs.stream().allMatch(run -> filter.equals(run.getSharedFilter())),
        isCancelled,
        writer -> RunMerger.mergeParts(parts, writer));
  }

  /** Writes a durable run with the keys of {@code keys} that are in {@code range}. */
  Run writeRun(BlockRange range, KeyList keys) throws IOException {
    return writeRun(range, keys.getSize(), writer -> writer.appendUnsortedKeys(keys));
  }

  Run writeRun(BlockRange range, long maximumKeyCount, KeyWriter keys) throws IOException {
    return writeRun(range, maximumKeyCount, _ -> false, () -> false, keys);
  }

  /** {@code hasAllKeys} tells whether a shared filter needs no insertion for this run. */
  private Run writeRun(
      BlockRange range,
      long maximumKeyCount,
      Predicate<SharedFilter> hasAllKeys,
      BooleanSupplier isCancelled,
      KeyWriter keys)
      throws IOException {
    Path path = createPath(range.firstHeight(), range.getLastHeight());
    SharedFilter shared = sharedFilters.acquireFilter(range, maximumKeyCount);
    Runnable release = () -> sharedFilters.releaseFilter(shared);
    NativeMemory.ArenaTask<Run> factory =
        arena -> {
          RunSummary.Builder summary =
              summaries.createBuilder(
                  arena,
                  maximumKeyCount,
                  shared == null || hasAllKeys.test(shared) ? null : shared);
          List<RunFooter> footer = new ArrayList<>(1);
          disk.replaceFile(
              path,
              output -> {
                RunWriter writer = new RunWriter(output, range, summary, isCancelled);
                keys.writeKeys(writer);
                footer.add(writer.finishRun());
              });
          return new Run(
              disk,
              path,
              footer.getFirst(),
              summary.buildSummary(footer.getFirst()),
              shared,
              release);
        };
    try {
      Run run = NativeMemory.runWithArena(factory);
      summaries.trySaveSummary(run);
      return summaries.registerRun(run);
    } catch (IOException | UncheckedIOException exception) {
      release.run();
      throw exception;
    }
  }

  /** Adds the keys of {@code run} to its shared filter. Returns false if it can have none. */
  boolean tryShareFilter(Run run, BooleanSupplier isCancelled) throws IOException {
    SharedFilter shared = sharedFilters.acquireFilter(run.getRange(), run.getKeyCount());
    if (shared == null) {
      return false;
    }
    Runnable release = () -> sharedFilters.releaseFilter(shared);
    try (RunReader reader = run.openReader()) {
      while (reader.readPage()) {
        if (isCancelled.getAsBoolean()) {
          throw new InterruptedIOException("the payment index is closed");
        }
        shared.addHashes(hasher.hashKeys(reader.getKeys(), 0));
      }
    } catch (IOException | UncheckedIOException exception) {
      release.run();
      throw exception;
    }
    run.setSharedFilter(shared, release);
    return true;
  }

  /** Two runs of one range get different names, so deleting one never deletes the other. */
  Path createPath(long firstHeight, long lastHeight) {
    return directory.resolve(
        "%012d-%012d-%016x%s"
            .formatted(
                firstHeight, lastHeight, ThreadLocalRandom.current().nextLong(), RUN_SUFFIX));
  }

  /** Frees the run's memory too. The next start deletes a file that remains. */
  void deleteRun(Run run) {
    run.close();
    try {
      Files.deleteIfExists(run.getPath());
      Files.deleteIfExists(getFilterPath(run.getPath()));
    } catch (IOException exception) {
      LOGGER.warn("cannot delete {}: {}", run.getPath(), exception.toString());
    }
  }

  void reportDamage(CorruptRunException exception) {
    exception.reportDamage(disk);
  }

  private KeyHasher selectHasher() throws IOException {
    List<Path> paths = new ArrayList<>(listRuns(directory));
    paths.removeIf(path -> !Files.exists(getFilterPath(path)));
    paths.sort(Comparator.comparingLong(path -> -path.toFile().length()));
    for (Path path : paths) {
      try {
        return FilterFile.forRun(disk, path, readFooter(disk, path)).readHasher();
      } catch (CorruptRunException _) {
        // Opening the run reports it.
      }
    }
    return KeyHasher.createRandom();
  }

  /** Without a plan, the first runs to open would take all the memory. */
  private int[] planReductions(List<Path> paths) throws IOException {
    List<SummarySize> sizes = new ArrayList<>();
    for (Path path : paths) {
      try {
        sizes.add(SummarySize.forKeyCount(readFooter(disk, path).keyCount()));
      } catch (CorruptRunException _) {
        // Opening the run reports it.
        sizes.add(SummarySize.forKeyCount(0));
      }
    }
    return new ReductionPlanner(summaries.getBudget().getLimitBytes(), 0)
        .planMinimumReductions(sizes);
  }

  private void deleteOtherFiles(List<Run> runs) throws IOException {
    List<Path> paths = new ArrayList<>(listFiles(directory));
    for (Run run : runs) {
      paths.removeAll(List.of(run.getPath(), getFilterPath(run.getPath())));
    }
    for (Path path : paths) {
      Files.deleteIfExists(path);
    }
    Disk.deleteTemporaryFiles(directory);
  }

  private static RunFooter readFooter(Disk disk, Path path) throws IOException {
    try (FileInput input = FileInput.open(disk, path)) {
      return RunFooter.read(input);
    }
  }

  private static List<Path> listRuns(Path directory) throws IOException {
    return Disk.listFiles(directory, NAME_PATTERN + "\\.run");
  }

  static Path getFilterPath(Path runPath) {
    return runPath.resolveSibling(
        runPath.getFileName().toString().replace(RUN_SUFFIX, FILTER_SUFFIX));
  }
}
