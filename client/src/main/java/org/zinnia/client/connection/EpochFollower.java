package org.zinnia.client.connection;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.SignatureVerifier;
import org.zinnia.protocol.document.AnchorFile;
import org.zinnia.protocol.document.TrustFile;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.MissingRecordsException;
import org.zinnia.protocol.epoch.TrustState;

/** The epoch records that a runtime has verified, and their copies on disk. Thread-safe. */
public final class EpochFollower {
  private static final Logger LOGGER = LoggerFactory.getLogger(EpochFollower.class);
  private static final long COMPARISON_INTERVAL_MILLIS = 10_000;
  private static final long REFRESH_INTERVAL_MILLIS = 1_000;

  /** How long a timeout counts, unless the replica answers. */
  private static final long UNRESPONSIVE_INTERVAL_MILLIS = 60_000;

  /** Long enough that neither the start nor a short command loads records that it does not need. */
  private static final Duration PREFETCH_DELAY = Duration.ofSeconds(5);

  private static final Duration PREFETCH_RETRY_DELAY = Duration.ofMinutes(1);

  /** Applies once an order waits for the records. */
  private static final Duration REQUESTED_RETRY_DELAY = Duration.ofSeconds(1);

  private final EpochHistory anchor;
  private final Thread prefetcher =
      Thread.ofPlatform().name("zinnia-client-prefetch").daemon().unstarted(this::prefetchRecords);
  private final CountDownLatch prefetchRequest = new CountDownLatch(1);
  private final CompletableFuture<@Nullable Void> prefetchResult = new CompletableFuture<>();
  private final Map<Path, TrustFile> files = new LinkedHashMap<>();
  private final Map<Integer, Long> nextComparisonMillis = new HashMap<>();
  private final Map<Integer, Long> unresponsiveUntilMillis = new ConcurrentHashMap<>();
  private volatile TrustState state;
  private volatile @Nullable String anchorConflict;
  private volatile long nextRefreshMillis;
  private volatile long nextPartialRefreshMillis;

  /** Blocks until the records have confirmed the summary of {@code trusted}, if it needs them. */
  EpochFollower(EpochHistory trusted) {
    anchor =
        trusted.getFirstEpoch() == 0
            ? trusted
            : trusted.withRecordSource(
                (compact, recordCount) -> loadOmittedRecords(trusted, compact));
    state = TrustState.of(anchor);
    anchor.confirmSummary();
    registerReplicaKeys();
    if (trusted.getRecordSource() instanceof AnchorFile anchorFile) {
      try {
        addDefaultFiles(anchorFile);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception.getMessage(), exception);
      }
    }
    if (!anchor.hasAllRecords()) {
      prefetcher.start();
    }
  }

  void close() {
    prefetcher.interrupt();
  }

  TrustState getState() {
    return state;
  }

  /** Returns why clients must stop: an epoch has two successors, or the anchor is contradicted. */
  @Nullable String findStopReason() {
    String conflict = anchorConflict;
    return conflict != null ? conflict : state.findStopReason();
  }

  /** Starts the prefetch now. The future completes when the omitted records are loaded. */
  public CompletableFuture<?> requestOmittedRecords() {
    prefetchRequest.countDown();
    return prefetchResult;
  }

  /** Adopts the records in {@code path}, and stores every verified one there from now on. */
  public synchronized void addFile(Path path) throws IOException {
    TrustFile file = TrustFile.open(anchor, path);
    TrustState stored = file.getState();
    if (stored.getHistory().getEpoch() > anchor.getEpoch()
        || stored.getConflictingRecord() != null) {
      replaceState(state.mergeStored(stored.encode()));
    }
    files.put(path, file);
    List<EpochRecord> records = state.getHistory().getRecords();
    storeRecords(records.subList(anchor.getEpoch(), records.size()));
    Optional.ofNullable(state.getConflictingRecord()).map(List::of).ifPresent(this::storeRecords);
  }

  public synchronized void readFile(Path path) throws IOException {
    replaceState(TrustFile.readState(state, path));
  }

  /** Throws {@link InvalidDataException} at the first invalid record. */
  synchronized void acceptRecords(List<ByteString> records) {
    TrustState next = state;
    List<EpochRecord> accepted = new ArrayList<>();
    try {
      for (ByteString bytes : records) {
        EpochRecord record = WireCodec.decodeValue(bytes, EpochRecord::read);
        next = next.acceptRecord(record);
        accepted.add(record);
      }
    } finally {
      if (next != state) {
        storeRecords(accepted);
        replaceState(next);
      }
    }
  }

  /** Returns whether {@code view} claims another decision for an epoch that is known here. */
  public boolean isContradictedBy(Wire.ReplicaView view) {
    EpochHistory history = state.getHistory();
    return !view.getDecisionHash().isEmpty()
        && view.getEpoch() > 0
        && view.getEpoch() <= history.getEpoch()
        && !view.getDecisionHash()
            .equals(WireCodec.encodeValue(history.getDecisionHash(view.getEpoch())));
  }

  /** Returns whether a quorum of replicas has just been asked for newer records. */
  public boolean isRefreshed(long nowMillis) {
    return nowMillis < nextRefreshMillis;
  }

  public void recordRefresh(long nowMillis) {
    nextRefreshMillis = nowMillis + REFRESH_INTERVAL_MILLIS;
  }

  /** Returns whether the responsive replicas have just been asked for newer records. */
  public boolean isPartiallyRefreshed(long nowMillis) {
    return nowMillis < nextPartialRefreshMillis || isRefreshed(nowMillis);
  }

  public void recordPartialRefresh(long nowMillis) {
    nextPartialRefreshMillis = nowMillis + REFRESH_INTERVAL_MILLIS;
  }

  /** Returns whether the last request for the records of {@code bank} has recently timed out. */
  public boolean isUnresponsive(int bank, long nowMillis) {
    return nowMillis < unresponsiveUntilMillis.getOrDefault(bank, Long.MIN_VALUE);
  }

  public void recordTimeout(int bank, long nowMillis) {
    unresponsiveUntilMillis.put(bank, nowMillis + UNRESPONSIVE_INTERVAL_MILLIS);
  }

  public void recordResponse(int bank) {
    unresponsiveUntilMillis.remove(bank);
  }

  /** Limits how often a replica's claim makes this process fetch its records. */
  synchronized boolean claimComparison(int bank, long nowMillis) {
    boolean isDue = nowMillis >= nextComparisonMillis.getOrDefault(bank, 0L);
    if (isDue) {
      nextComparisonMillis.put(bank, nowMillis + COMPARISON_INTERVAL_MILLIS);
    }
    return isDue;
  }

  /** Continues from the stored records, and stores new ones in the first writable file. */
  private void addDefaultFiles(AnchorFile anchorFile) throws IOException {
    for (Path path : anchorFile.listReadableEpochsFiles(anchor)) {
      readFile(path);
    }
    List<String> failures = new ArrayList<>();
    for (Path path : anchorFile.listTargetEpochsFiles(anchor)) {
      try {
        addFile(path);
        return;
      } catch (FileSystemException exception) {
        failures.add(exception.toString());
      }
    }
    LOGGER.warn(
        "cannot store new epoch records; set XDG_STATE_HOME to a writable directory: {}", failures);
  }

  /** Uses the trusted history's own source, which is usually a file, and then the replicas. */
  private EpochHistory loadOmittedRecords(EpochHistory trusted, EpochHistory compact) {
    EpochHistory current = state.getHistory();
    if (current.getFirstEpoch() == 0) {
      // A file of stored epochs has supplied them.
      return current;
    }
    try {
      return trusted.loadAllRecords();
    } catch (MissingRecordsException exception) {
      LOGGER.debug("fetching the epoch records from a replica: {}", exception.getMessage());
    }
    try {
      // An unconfirmed summary only says where to ask: the records are verified from the genesis.
      return RecordDownload.fetchHistory(
          compact, (current.isSummaryConfirmed() ? current : compact).getCommittee());
    } catch (InvalidDataException exception) {
      if (!(exception instanceof MissingRecordsException)) {
        anchorConflict = exception.getMessage();
        LOGGER.error("{}", anchorConflict);
      }
      throw exception;
    }
  }

  /** Loads the omitted records before an event loop has to wait for them, and stores them. */
  private void prefetchRecords() {
    try {
      prefetchRequest.await(PREFETCH_DELAY.toMillis(), TimeUnit.MILLISECONDS);
      while (!tryLoadingRecords() && anchorConflict == null) {
        if (prefetchRequest.await(PREFETCH_RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS)) {
          Thread.sleep(REQUESTED_RETRY_DELAY);
        }
      }
    } catch (InterruptedException exception) {
      // The runtime is closed.
    }
  }

  private boolean tryLoadingRecords() {
    try {
      anchor.loadAllRecords();
      prefetchResult.complete(null);
      synchronized (this) {
        for (Path path : List.copyOf(files.keySet())) {
          addFile(path);
        }
      }
      return true;
    } catch (IOException | InvalidDataException exception) {
      if (!prefetcher.isInterrupted() && anchorConflict == null) {
        LOGGER.warn("cannot load or store the earlier epoch records: {}", exception.toString());
      }
      return false;
    }
  }

  /** A process that cannot store a record is still safer with it than without. */
  private void storeRecords(List<EpochRecord> records) {
    files.forEach(
        (path, file) -> {
          try {
            file.acceptRecords(records);
          } catch (IOException | InvalidDataException exception) {
            LOGGER.error("cannot store the epoch records in {}: {}", path, exception.toString());
          }
        });
  }

  private void replaceState(TrustState next) {
    if (next.findAlarm() != null && next.getConflictingRecord() != state.getConflictingRecord()) {
      LOGGER.error("{}", next.findAlarm());
    }
    state = next;
    registerReplicaKeys();
  }

  private void registerReplicaKeys() {
    EpochHistory history = state.getHistory();
    SignatureVerifier verifier = history.getVerifier().signatureVerifier();
    history
        .getCommittee()
        .getSeats()
        .values()
        .forEach(replica -> verifier.registerKey(replica.replicaKey()));
  }
}
