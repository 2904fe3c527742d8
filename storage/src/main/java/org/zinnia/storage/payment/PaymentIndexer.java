package org.zinnia.storage.payment;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.index.PaymentRunStore;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.file.DirectoryLock;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FailureLatch;

/**
 * Keeps a payment index in step with a committed chain. The chain's writer calls the methods that
 * change it. There is no manifest: a run names its last block, and counts as far as that block's
 * branch is committed. So no crash can leave a wrong key, only a gap.
 */
public final class PaymentIndexer implements Closeable {
  /**
   * The chain that an index follows.
   *
   * @param isLocal whether a start may read that block
   */
  public record Chain(BlockSource blocks, long tipHeight, Predicate<BlockId> isLocal) {}

  /** {@code syncLog} makes the committed chain durable. */
  public record Log(FailureLatch failures, Runnable syncLog) {}

  /** The resources of the runs in use. */
  public record Usage(int runCount, long diskBytes, long summaryBytes, long sharedFilterBytes) {
    public long getMemoryBytes() {
      return summaryBytes + sharedFilterBytes;
    }
  }

  private record OpenTable(MemoryTable table, BlockRange range) {}

  private final RunFiles files;
  private final ChainScanner scanner;
  private final IndexState state;
  private final @Nullable DirectoryLock lock;

  /** Null if the index is read-only. */
  private final @Nullable IndexThreads threads;

  private final PreparedRuns preparedRuns;

  /** Their saves would start the builder, so they wait for {@link #scheduleBuilder}. */
  private final Queue<MemoryTable> loadedTables = new ConcurrentLinkedQueue<>();

  private @Nullable OpenTable openTable;
  private @Nullable MemoryTable tableAtLastSeal;
  private int expectedKeyCount;

  private PaymentIndexer(
      RunFiles files, ChainScanner scanner, @Nullable DirectoryLock lock, @Nullable Log log) {
    this.files = files;
    this.scanner = scanner;
    this.lock = lock;
    state = scanner.state();
    threads =
        log == null
            ? null
            : new IndexThreads(new RunBuilder(files, scanner), log.failures, log.syncLog);
    preparedRuns = new PreparedRuns(files, scanner, this::scheduleWrite);
  }

  /**
   * Without a {@code log}, the index changes no file and fills no gap below its newest blocks.
   * Otherwise that work starts with {@link PaymentIndex#forgetPayments} or a change of the chain,
   * because the forgotten heights look like a gap until then.
   */
  public static PaymentIndexer open(Disk disk, Path directory, Chain chain, @Nullable Log log)
      throws IOException {
    return open(disk, directory, chain, log, RunLayout.STANDARD, getMemoryLimitBytes());
  }

  static PaymentIndexer open(
      Disk disk,
      Path directory,
      Chain chain,
      @Nullable Log log,
      RunLayout layout,
      long memoryLimitBytes)
      throws IOException {
    DirectoryLock lock = null;
    if (log != null) {
      disk.createDirectory(directory);
      lock = DirectoryLock.acquireLock(directory, "LOCK", "process that builds the payment index");
    }
    try {
      RunFiles files = new RunFiles(disk, directory, layout, memoryLimitBytes);
      IndexState state = new IndexState(chain.tipHeight, files.openRuns(log != null));
      PaymentIndexer indexer =
          new PaymentIndexer(files, new ChainScanner(chain.blocks, layout, state), lock, log);
      indexer.scanner.confirmRuns();
      indexer.loadOpenTable(chain);
      if (log != null) {
        indexer.loadUnsavedTables(chain);
      }
      return indexer;
    } catch (IOException | RuntimeException exception) {
      if (lock != null) {
        lock.close();
      }
      throw exception;
    }
  }

  /** Returns the most that an index of this process takes outside the heap. */
  public static long getMemoryLimitBytes() {
    return MemoryBudget.computeMachineLimit();
  }

  public PaymentIndex getIndex() {
    return new FilePaymentIndex(files, state, this::scheduleBuilder);
  }

  public PaymentRunStore getRunStore() {
    return new RunExchange(files, state, this::scheduleBuilder);
  }

  /** Any thread. */
  public Usage getUsage() {
    List<Run> runs = state.getView().coverage().listRuns();
    return new Usage(
        runs.size(),
        runs.stream().mapToLong(run -> run.getFooter().getFileLength()).sum(),
        runs.stream().mapToLong(run -> run.getSummary().size().getMemoryBytes()).sum(),
        runs.stream()
            .map(Run::getSharedFilter)
            .filter(Objects::nonNull)
            .distinct()
            .mapToLong(SharedFilter::getByteCount)
            .sum());
  }

  /** Any thread. Indexes ahead a block of another branch, whose blocks come in ascending order. */
  public void prepareCommit(BlockId id, FullBlock block) {
    preparedRuns.addBlock(id, block);
  }

  /** Call it after the chain has committed the block. */
  public void commitBlock(BlockId id, FullBlock block) {
    BlockRange range = BlockRange.of(id, block.getHeader());
    if (preparedRuns.tryCommitBlock(id, range, this::saveOpenTable)) {
      if (scanner.layout().isTableFull(range)) {
        scheduleBuilder();
      }
      return;
    }
    MemoryTable table;
    if (openTable == null) {
      table = takeEmptyTable();
    } else {
      table = openTable.table;
      range = openTable.range.withEnd(range);
    }
    table.addBlock(block);
    setOpenTable(table, range);
  }

  /** {@code chainChange} makes {@code tip} the tip of the chain. */
  public void rollBack(BlockId tip, Runnable chainChange) {
    BlockHeader header = scanner.blocks().getHeader(tip);
    // Without the header, the offsets can only prevent a merge.
    state.rollBack(
        header == null ? new BlockRange(tip.height(), tip, 0, 0, 0) : BlockRange.of(tip, header),
        chainChange);
    saveOpenTable();
    scheduleBuilder();
  }

  /** {@code chainChange} replaces the chain by {@code block}. */
  public void resetChain(BlockId id, FullBlock block, Runnable chainChange) {
    state.resetChain(id.height(), chainChange);
    openTable = null;
    commitBlock(id, block);
    scheduleBuilder();
  }

  /**
   * Call it when the log seals a segment. It saves a table that is older than that segment, so that
   * a start reads only blocks that are too new for an object store.
   */
  public void finishSegment() {
    if (openTable != null && openTable.table.equals(tableAtLastSeal)) {
      saveOpenTable();
    }
    tableAtLastSeal = openTable == null ? null : openTable.table;
  }

  /** Makes a run of the newest keys in the background. */
  public void saveOpenTable() {
    if (openTable != null && threads != null) {
      expectedKeyCount = openTable.table.getKeyCount() + openTable.table.getKeyCount() / 8;
      threads.scheduleSave(openTable.table);
      openTable = null;
      tableAtLastSeal = null;
    }
  }

  /** Returns once the background work that is possible now is done. */
  public void awaitIdle() {
    if (threads != null) {
      scheduleBuilder();
      threads.awaitIdle();
    }
  }

  /** Returns a check of each run. It throws for a damaged one, and starts its repair. */
  public Map<Path, FailureLatch.FileTask> listChecks() {
    Map<Path, FailureLatch.FileTask> checks = new HashMap<>();
    state
        .getView()
        .coverage()
        .listRuns()
        .forEach(run -> checks.put(run.getPath(), () -> checkRun(run)));
    return checks;
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      if (threads != null) {
        threads.close();
      }
      preparedRuns.deleteRuns();
      state.close();
    }
  }

  private void loadOpenTable(Chain chain) {
    for (PaymentRunStore.Gap gap : state.listGaps()) {
      ChainScanner.BlockKeys read =
          gap.lastHeight() == chain.tipHeight ? scanner.readKeys(gap, chain.isLocal) : null;
      if (read != null) {
        MemoryTable table = new MemoryTable(files.getHasher(), read.keys(), 0);
        tableAtLastSeal = table;
        setOpenTable(table, read.range());
      }
    }
  }

  /** A crash on a slow disk loses many tables. No vote should wait until their runs are written. */
  private void loadUnsavedTables(Chain chain) {
    while (loadedTables.size() < IndexThreads.getUnsavedTableLimit() - 1) {
      List<PaymentRunStore.Gap> gaps = state.listGaps();
      // The heights below every run may be forgotten.
      ChainScanner.BlockKeys read =
          gaps.isEmpty() || gaps.getFirst().firstHeight() == 0
              ? null
              : scanner.readKeys(gaps.getFirst(), chain.isLocal);
      if (read == null) {
        return;
      }
      MemoryTable table = new MemoryTable(files.getHasher(), read.keys(), 0);
      state.putTable(table, read.range());
      loadedTables.add(table);
    }
  }

  private MemoryTable takeEmptyTable() {
    MemoryTable spare = threads == null ? null : threads.takeSpareTable();
    return spare != null
        ? spare
        : new MemoryTable(files.getHasher(), new KeyList(expectedKeyCount), expectedKeyCount);
  }

  private void setOpenTable(MemoryTable table, BlockRange range) {
    openTable = new OpenTable(table, range);
    state.putTable(table, range);
    if (scanner.layout().isTableFull(range)) {
      saveOpenTable();
    }
  }

  private void checkRun(Run run) throws IOException {
    try {
      for (int index = 0; index < run.getSummary().chunkDigests().size(); index++) {
        run.readChunk(index);
      }
      if (threads != null) {
        files.getSummaries().repairFilterFile(run);
      }
    } catch (CorruptRunException exception) {
      // A merge can have replaced the run since it was listed.
      if (state.removeRun(run)) {
        files.reportDamage(exception);
        scheduleBuilder();
        throw exception;
      }
    }
  }

  private void scheduleWrite(Runnable write) {
    if (threads != null) {
      threads.scheduleWrite(write::run);
    }
  }

  private void scheduleBuilder() {
    if (threads != null) {
      for (MemoryTable table = loadedTables.poll(); table != null; table = loadedTables.poll()) {
        threads.scheduleSave(table);
      }
      threads.scheduleBuilder();
    }
  }
}
