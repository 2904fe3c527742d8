package org.zinnia.storage;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.RestartSnapshot;
import org.zinnia.consensus.index.PaymentRunStore;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.protocol.receipt.PastAccounts;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.archive.ArchiveUnavailableException;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FailureLatch;
import org.zinnia.storage.disk.StorageMetrics;
import org.zinnia.storage.index.BlockIndex;
import org.zinnia.storage.index.ChainIndex;
import org.zinnia.storage.index.IndexKeys;
import org.zinnia.storage.index.IndexTable;
import org.zinnia.storage.index.MergeTree;
import org.zinnia.storage.log.LogRecord;
import org.zinnia.storage.log.SegmentFiles;
import org.zinnia.storage.payment.PaymentIndexer;

/**
 * A {@link ChainStore} in a directory. After a failed write or sync, every write and sync throws
 * {@link UncheckedIOException} until the store is closed and opened again.
 */
public final class FileChainStore implements ChainStore, Closeable {
  private final DataDirectory directory;
  private final Digest chainId;
  private final Disk disk;
  private final SegmentFiles segments;
  private final ArchiveMover archiveMover;
  private final SnapshotFiles snapshots;
  private final BalanceFiles balances;
  private final FailureLatch failures;
  private final MergeTree tree;
  private final ChainIndex chain;
  private final BlockIndex blocks;
  private final ChainAppender appender;
  private final RecoveryReport recoveryReport;
  private final long recoveredPosition;
  private final @Nullable StoreWriter writer;

  /** Closed in reverse order. */
  private final Closer resources;

  /** Null while the store is being opened, and if it is read-only. */
  private volatile @Nullable IndexMaintenance maintenance;

  /** Null until the store is open. A read-only store opens it at its first use. */
  private volatile @Nullable PaymentIndexer payments;

  private volatile boolean isClosed;

  private enum Access {
    READ,
    WRITE,
    REPLICA
  }

  /** Creates the layout if the directory has none, locks it and recovers the log. */
  public static FileChainStore open(Path dataDirectory, Digest chainId) throws IOException {
    return open(dataDirectory, chainId, StoreOptions.DEFAULTS);
  }

  public static FileChainStore open(Path dataDirectory, Digest chainId, StoreOptions options)
      throws IOException {
    return openStore(new DataDirectory(dataDirectory), chainId, options, Access.WRITE);
  }

  /**
   * Like {@link #open}, for a replica: earlier releases refuse the directory afterwards. Meanwhile
   * reads the state for the first {@link #loadSnapshot}.
   */
  public static FileChainStore openWithState(
      Path dataDirectory, Digest chainId, StoreOptions options) throws IOException {
    SnapshotPreload preload =
        new SnapshotPreload(
            new DataDirectory(dataDirectory).getSnapshotDirectory(), options.faultInjector());
    FileChainStore store =
        openStore(new DataDirectory(dataDirectory), chainId, options, Access.REPLICA);
    Objects.requireNonNull(store.writer).getSnapshots().setPreload(preload);
    return store;
  }

  /** Opens the content of a running or stopped replica as of now. Changes no file. */
  public static FileChainStore openReadOnly(Path dataDirectory) throws IOException {
    return openReadOnly(dataDirectory, null);
  }

  public static FileChainStore openReadOnly(Path dataDirectory, @Nullable ArchiveLocation archive)
      throws IOException {
    DataDirectory directory = new DataDirectory(dataDirectory);
    StoreOptions options = StoreOptions.DEFAULTS.withArchive(ArchiveLocation.addRetries(archive));
    return openStore(directory, directory.readChainId(), options, Access.READ);
  }

  /**
   * Like {@link #openReadOnly}, but throws {@link InvalidDataException} if damage would make the
   * log look shorter than it is.
   */
  public static FileChainStore openWholeLog(Path dataDirectory, @Nullable ArchiveLocation archive)
      throws IOException {
    if (Backup.isBackup(dataDirectory)) {
      Backup.requireWholeLog(new DataDirectory(dataDirectory));
    }
    FileChainStore store = openReadOnly(dataDirectory, archive);
    if (store.recoveryReport.corruption() != null) {
      store.close();
      throw new InvalidDataException(
          "log in " + dataDirectory + " is corrupt in " + store.recoveryReport.corruption());
    }
    return store;
  }

  private static FileChainStore openStore(
      DataDirectory directory, Digest chainId, StoreOptions options, Access access)
      throws IOException {
    while (true) {
      Closer resources = Closer.create();
      try {
        return new FileChainStore(directory, chainId, options, access, resources);
      } catch (IOException | RuntimeException exception) {
        resources.close();
        Throwable cause =
            exception instanceof UncheckedIOException ? exception.getCause() : exception;
        // Closing deleted the corrupt table, so the next attempt rebuilds it.
        if (access == Access.READ || !(cause instanceof IndexTable.CorruptTableException)) {
          throw exception;
        }
      }
    }
  }

  private FileChainStore(
      DataDirectory directory,
      Digest chainId,
      StoreOptions options,
      Access access,
      Closer resources)
      throws IOException {
    this.directory = directory;
    this.chainId = chainId;
    this.resources = resources;
    StoreFiles files = StoreFiles.create(directory, chainId, options);
    disk = files.disk();
    segments = files.segments();
    snapshots = files.snapshots();
    balances = new BalanceFiles(directory.getBalanceDirectory(), segments.archive());
    archiveMover =
        new ArchiveMover(this, new Archiver(directory, segments, files.sequences()), options);
    failures = new FailureLatch(directory.root());
    boolean isWritable = access != Access.READ;
    if (isWritable) {
      int directoryVersion =
          access == Access.REPLICA
              ? DataDirectory.DIRECTORY_VERSION
              : DataDirectory.PREPARED_DIRECTORY_VERSION;
      files.prepareForWrites(archiveMover, options, directoryVersion, resources);
    }
    StoreIndexes indexes =
        StoreIndexes.recoverIndexes(
            files, isWritable, resources, this::scheduleTableRebuild, this::findQueuedRecord);
    tree = indexes.tree();
    chain = indexes.chain();
    blocks = indexes.blocks();
    recoveryReport = indexes.report();
    recoveredPosition = indexes.recoveredPosition();
    appender = new ChainAppender(this, tree, chain, blocks, failures);
    writer = isWritable ? startWriter(options) : null;
    if (writer != null) {
      openPayments(new PaymentIndexer.Log(failures, writer.getLog()::syncLog));
      if (indexes.hasSkippedBlock()) {
        // In an open segment, the next recovery would take the corrupt block for the torn tail.
        writer.sealSegment();
      }
    }
    resources.register(segments.archive());
  }

  private StoreWriter startWriter(StoreOptions options) throws IOException {
    IndexMaintenance started =
        resources.register(new IndexMaintenance(directory, chainId, segments, tree, failures));
    maintenance = started;
    return resources.register(
        new StoreWriter(
            chainId,
            options,
            segments,
            recoveredPosition,
            failures,
            tree,
            chain,
            snapshots,
            balances,
            () -> getPayments().finishSegment(),
            started::scheduleRun));
  }

  @Override
  public void putBlock(BlockId id, FullBlock block) {
    appender.putBlock(id, block);
  }

  @Override
  public void putBlock(BlockId id, FullBlock block, CompactBlock encoded) {
    appender.putBlock(id, block, encoded);
  }

  @Override
  public boolean hasWholeBlock(BlockId id) {
    return blocks.hasWholeBlock(id);
  }

  @Override
  public boolean hasBlock(BlockId id) {
    return blocks.hasBlock(id);
  }

  @Override
  public List<BlockId> listDamagedBlocks(int limit) {
    return blocks.listDamagedBlocks(limit);
  }

  @Override
  public StoreRead<FullBlock> readBlock(BlockId id) {
    return readGuarded(
        () -> {
          StoreRead<FullBlock> read = ChainStore.super.readBlock(id);
          return read instanceof StoreRead.Unavailable && blocks.isInMissingArchive(id)
              ? new StoreRead.Unavailable<>(
                  StoreRead.Cause.ARCHIVE_MISSING,
                  "the block at height " + id.height() + " is in an archive that is unavailable")
              : read;
        });
  }

  @Override
  public StoreRead<FullBlock> readCommittedBlock(long height) {
    return readGuarded(() -> ChainStore.super.readCommittedBlock(height));
  }

  @Override
  public StoreRead<Long> readEntryHeight(int gatewayId, long sequence, long firstHeight) {
    return readGuarded(
        () -> {
          List<BlockId> unindexed = chain.listUnindexedBlocks();
          StoreRead<Long> read =
              readEntryHeight(firstHeight, () -> chain.findEntryHeight(gatewayId, sequence));
          return read instanceof StoreRead.Absent && !unindexed.isEmpty()
              ? new StoreRead.Unavailable<>(
                  StoreRead.Cause.DAMAGED,
                  "the block at height " + unindexed.getFirst().height() + " is damaged")
              : read;
        });
  }

  @Override
  public @Nullable FullBlock getBlock(BlockId id) {
    return blocks.findBlock(id);
  }

  @Override
  public @Nullable Batch findUncheckedBatch(BlockId id, int batchIndex) {
    return blocks.findUncheckedBatch(id, batchIndex);
  }

  @Override
  public void prefetchBlock(@Nullable BlockId id) {
    if (id != null) {
      blocks.prefetchBlock(id, /* needsDigests= */ true);
    }
  }

  @Override
  public void prefetchResults(@Nullable BlockId id) {
    if (id != null) {
      blocks.prefetchBlock(id, /* needsDigests= */ false);
    }
  }

  @Override
  public @Nullable BlockHeader getHeader(BlockId id) {
    return blocks.findHeader(id);
  }

  @Override
  public void prepareCommit(BlockId id, FullBlock block) {
    getPayments().prepareCommit(id, block);
  }

  @Override
  public void commitBlock(BlockId id, FullBlock block) {
    appender.commitBlock(id, block);
  }

  @Override
  public void rollBack(long height) {
    appender.rollBack(height);
  }

  @Override
  public void resetToCheckpoint(BlockId id, FullBlock block, MerkleFrontier history) {
    appender.resetToCheckpoint(id, block, history);
  }

  @Override
  public void backfillBlock(BlockId id, FullBlock block) {
    appender.backfillBlock(id, block);
  }

  @Override
  public boolean joinReplacedChain(BlockId parentId) {
    return appender.joinReplacedChain(parentId);
  }

  @Override
  public @Nullable BlockId getCommittedId(long height) {
    return chain.findCommittedId(height);
  }

  @Override
  public @Nullable BlockId getCommittedTip() {
    return chain.getState().tip();
  }

  @Override
  public long getLowestHeight() {
    return chain.getState().lowestHeight();
  }

  @Override
  public @Nullable Digest getHistoryNode(int level, long index) {
    return chain.findHistoryNode(level, index);
  }

  /** A thread that may not wait for the object store can get {@link #PENDING_HEIGHT}. */
  @Override
  public long findEntryHeight(int gatewayId, long sequence) {
    try {
      return chain.findEntryHeight(gatewayId, sequence);
    } catch (UncheckedIOException exception) {
      if (exception.getCause() instanceof ArchiveUnavailableException.WaitForbiddenException) {
        blocks.prefetchEntryHeight(gatewayId, sequence);
        return PENDING_HEIGHT;
      }
      throw exception;
    }
  }

  @Override
  public PaymentIndex getPaymentIndex() {
    return getPayments().getIndex();
  }

  @Override
  public PaymentRunStore getPaymentRuns() {
    return getPayments().getRunStore();
  }

  public PaymentIndexer getPayments() {
    PaymentIndexer indexer = payments;
    try {
      return indexer != null ? indexer : openPayments(null);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot open " + directory.getPaymentDirectory(), exception);
    }
  }

  private synchronized PaymentIndexer openPayments(PaymentIndexer.@Nullable Log log)
      throws IOException {
    PaymentIndexer indexer = payments;
    if (indexer == null) {
      if (isClosed) {
        throw new IOException("store in " + directory.root() + " is closed");
      }
      indexer = PaymentIndexer.open(disk, directory.getPaymentDirectory(), describeChain(), log);
      resources.register(indexer);
      payments = indexer;
    }
    return indexer;
  }

  PaymentIndexer.Chain describeChain() {
    return new PaymentIndexer.Chain(
        this, chain.getState().getTipHeight(), id -> !blocks.isInMissingArchive(id));
  }

  @Override
  public void putDocument(String name, byte[] content) {
    appender.putDocument(name, content);
  }

  @Override
  public byte @Nullable [] getDocument(String name) {
    byte[] content = tree.findValue(IndexKeys.createDocumentKey(name));
    return content == null ? null : content.clone();
  }

  @Override
  public void offerSnapshot(Certificate checkpoint, LedgerSnapshot snapshot) {
    getWriter().getSnapshots().offerSnapshot(new CertifiedSnapshot(checkpoint, snapshot));
  }

  /**
   * Like {@link #offerSnapshot}, but ignores the snapshot interval. {@link #close} waits for it.
   */
  public void saveSnapshot(Certificate checkpoint, LedgerSnapshot snapshot) {
    getWriter().getSnapshots().scheduleSnapshot(new CertifiedSnapshot(checkpoint, snapshot));
  }

  @Override
  public @Nullable CertifiedSnapshot loadSnapshot() {
    try {
      if (writer != null) {
        return writer.getSnapshots().loadSnapshot();
      }
      SnapshotFiles.Chain saved = snapshots.loadChain(recoveredPosition, false);
      return saved == null ? null : saved.state();
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot read the snapshots in " + snapshots.directory(), exception);
    }
  }

  @Override
  public @Nullable PastAccounts findPastAccounts(
      long minimumHeight, long startId, long endId, int pageLimit) {
    return balances.findAccounts(minimumHeight, startId, endId, pageLimit, this::getCommittedId);
  }

  @Override
  public void offerRestartSnapshot(RestartSnapshot state) {
    getWriter().getSnapshots().offerRestartSnapshot(state);
  }

  @Override
  public @Nullable RestartSnapshot loadRestartSnapshot() {
    try {
      return getWriter().getSnapshots().loadRestartSnapshot();
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot read the restart snapshot in " + snapshots.directory(), exception);
    }
  }

  @Override
  public boolean hasWriteBacklog() {
    return writer != null && writer.getLog().hasWriteBacklog();
  }

  /** Makes every completed write durable. Any thread may call it, concurrently with writes. */
  public void sync() {
    getWriter().getLog().syncLog();
  }

  /** Seals the open segment, so that a backup or clone can link it. Call on the writer thread. */
  public void sealSegment() {
    getWriter().sealSegment();
  }

  /**
   * Moves all but the newest {@code retainedSegmentCount} segments to the archive, and the sequence
   * files that exceed their size, and returns how many files it moved. Any one thread may call it,
   * also after a failure; reads and writes continue. {@link #close} ends it, and does not wait for
   * an object store.
   */
  public int archiveSegments(int retainedSegmentCount) throws IOException {
    if (writer == null) {
      throw new IllegalStateException("store in " + directory.root() + " is read-only");
    }
    int movedCount = 0;
    while (archiveMover.moveNextFile(retainedSegmentCount)) {
      movedCount++;
      blocks.renewArchiveRepairBudget();
    }
    return movedCount;
  }

  /** Throws unless the object store, if there is one, has the log and accepts a small file. */
  public void checkObjectStore() throws IOException {
    archiveMover.checkObjectStore();
  }

  public long getDiskFreeBytes() {
    try {
      return disk.getFreeBytes(directory.root());
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot read the free space of " + directory.root(), exception);
    }
  }

  /** Returns whether the archive directory is not mounted, although segments were moved there. */
  public boolean isArchiveMissing() throws IOException {
    return segments.isArchiveMissing();
  }

  public FileScrubber createScrubber() {
    return new FileScrubber(this, directory, segments, tree, blocks);
  }

  /** Runs {@code change} while the store holds the directory's lock, or throws. */
  synchronized void changeFiles(FailureLatch.FileTask change) throws IOException {
    if (isClosed) {
      throw new IOException("store in " + directory.root() + " is closed");
    }
    change.run();
  }

  /** Returns the newest segment that a sync has reached, even if its file is lost. */
  int getSyncedSegment() {
    return LogRecord.getSegment(getSyncedPosition());
  }

  long getSyncedPosition() {
    return writer == null ? recoveredPosition : writer.getLog().getSyncedPosition();
  }

  void requestSeal(int segment) throws IOException {
    changeFiles(() -> getWriter().requestSeal(segment));
  }

  void replaceCorruptSnapshots() throws IOException {
    changeFiles(
        () -> {
          if (snapshots.deleteCorruptSnapshots()) {
            getWriter().getSnapshots().requestSnapshot();
          }
        });
  }

  boolean hasIndexedEveryBlock() {
    return chain.listUnindexedBlocks().isEmpty();
  }

  public Digest getChainId() {
    return chainId;
  }

  public StorageMetrics getMetrics() {
    return disk.getMetrics();
  }

  public RecoveryReport getRecoveryReport() {
    return recoveryReport;
  }

  /** Returns the failure after which the store refuses writes, or null. */
  public @Nullable IOException getFailure() {
    return failures.getFailure();
  }

  /** Waits for background work, syncs unless the store has failed, and releases the lock. */
  @Override
  public void close() throws IOException {
    isClosed = true;
    synchronized (this) {
      resources.close();
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean isOpening() {
    return maintenance == null;
  }

  /** A read of a corrupt index page, or of a file that cannot be opened, throws. */
  private static <T> StoreRead<T> readGuarded(Supplier<StoreRead<T>> read) {
    try {
      return read.get();
    } catch (UncheckedIOException exception) {
      return new StoreRead.Unavailable<>(
          exception.getCause() instanceof ArchiveUnavailableException
              ? StoreRead.Cause.ARCHIVE_MISSING
              : StoreRead.Cause.DAMAGED,
          String.valueOf(exception.getMessage()));
    }
  }

  StoreWriter getWriter() {
    if (writer == null || isClosed) {
      throw new IllegalStateException(
          "store in " + directory.root() + " is " + (isClosed ? "closed" : "read-only"));
    }
    failures.requireNoFailure();
    return writer;
  }

  private void scheduleTableRebuild() {
    IndexMaintenance current = maintenance;
    if (current != null) {
      current.scheduleRun();
    }
  }

  private @Nullable LogRecord findQueuedRecord(long position) {
    return writer == null ? null : writer.getLog().findQueuedRecord(position);
  }
}
