package org.zinnia.node.runner;

import com.google.common.base.Throwables;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.api.UpgradeStatus;
import org.zinnia.io.MonotonicClock;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.node.host.ReplicaUnavailableException;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.KeyUnavailableException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.FileChainStore;
import org.zinnia.storage.archive.ArchiveWaits;
import org.zinnia.transport.api.TransportStatus;

/**
 * Keeps a replica loaded. A failure leaves the replica's memory and files in an unknown state, so
 * it is handled like a crash: the replica is discarded, and a new one is loaded from the disk.
 */
public final class ReplicaRunner implements ReplicaHost {
  private static final long STATUS_INTERVAL_MILLIS = 100;
  private static final long LOG_SYNC_INTERVAL_MILLIS = 250;
  private static final int MAXIMUM_LOAD_ATTEMPT_COUNT = 5;
  private static final long MINIMUM_RELOAD_DELAY_MILLIS = 1_000;
  private static final long MAXIMUM_RELOAD_DELAY_MILLIS = 16_000;
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRunner.class);

  /** The thread-safe parts of the most recently loaded replica. */
  private record LoadedReplica(
      FileChainStore store,
      GatewayKeys gatewayKeys,
      Predicate<PublicKey> quarantine,
      Predicate<PublicKey> throttling,
      IntSupplier submissionCapacity) {}

  public final PeerLink link;
  public final DiskMonitor diskMonitor;

  private final NodeConfig config;
  private final NodeKeys keys;
  private final ReplicaKeyMonitor keyMonitor = new ReplicaKeyMonitor();
  private final EpochHistory anchor;
  private final NodeThreads threads;
  private final ReplicaEvents events = new ReplicaEvents();
  private volatile @Nullable LoadedReplica loaded;
  private @Nullable ReplicaSession session;
  private long loadMillis;
  private long reloadDelayMillis;
  private boolean isStopped;

  public ReplicaRunner(
      NodeConfig config, NodeHooks hooks, NodeKeys keys, EpochHistory anchor, NodeThreads threads) {
    this.config = config;
    this.keys = keys;
    this.anchor = anchor;
    this.threads = threads;
    diskMonitor = new DiskMonitor(config);
    link = new PeerLink(this, hooks, keys, anchor);
    events.addListener(link);
    events.addListener(new ReplicaLog());
  }

  /** Core thread only. */
  public void startReplica() throws IOException {
    loadFirstReplica();
    threads
        .coreLoop()
        .scheduleWithFixedDelay(
            () -> handleEvent(replica -> events.refreshStatus(replica.getStatus())),
            0,
            STATUS_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
    threads
        .coreLoop()
        .scheduleWithFixedDelay(this::syncLog, 0, LOG_SYNC_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Core thread only. The storage is closed by the time that the sync executor has terminated. */
  public void stopReplica() {
    isStopped = true;
    endSession();
    link.transport.close();
  }

  /**
   * A replica without peers and writes gets no blocks, so its state stops growing, and its batches
   * expire. Any thread.
   */
  void setHeapExhausted(boolean isExhausted) {
    events.setHeapExhausted(isExhausted);
    threads.runOnCore(
        () -> {
          enableTransport();
          events.repeatStatus();
        });
  }

  /** Core thread only. Does nothing while no replica is loaded. */
  void handleEvent(Consumer<Replica> event) {
    if (session != null) {
      session.handleEvent(event);
    }
  }

  boolean isThrottled(PublicKey peer) {
    return Objects.requireNonNull(loaded).throttling.test(peer);
  }

  boolean isQuarantined(PublicKey peer) {
    return Objects.requireNonNull(loaded).quarantine.test(peer);
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> callReplica(Function<Replica, T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Runnable call =
        () -> {
          handleEvent(replica -> completeCall(result, task, replica));
          if (!result.isDone()) {
            result.completeExceptionally(
                new ReplicaUnavailableException(
                    isStopped ? "the node is stopping" : events.getOutageReason()));
          }
        };
    if (!threads.runOnCore(call)) {
      result.completeExceptionally(new ReplicaUnavailableException("the node has stopped"));
    }
    return result;
  }

  @Override
  public void addListener(ReplicaListener listener) {
    events.addListener(listener);
  }

  @Override
  public void reportSentBatch(Digest digest, long admissionMillis) {
    events.onBatchSent(digest, admissionMillis);
  }

  @Override
  public ReplicaStatus getStatus() {
    return events.getStatus();
  }

  @Override
  public UpgradeStatus getUpgradeStatus() {
    return events.getUpgradeStatus();
  }

  @Override
  public ChainHead getHead() {
    return events.getHead();
  }

  @Override
  public FileChainStore getStore() {
    return Objects.requireNonNull(loaded).store;
  }

  @Override
  public int getSubmissionCapacity() {
    return Objects.requireNonNull(loaded).submissionCapacity.getAsInt();
  }

  @Override
  public GatewayKeys getGatewayKeys() {
    return Objects.requireNonNull(loaded).gatewayKeys;
  }

  @Override
  public boolean isDiskLow() {
    return diskMonitor.isLow();
  }

  @Override
  public long getDiskFreeBytes() {
    return diskMonitor.getFreeBytes();
  }

  @Override
  public NodeConfig getConfig() {
    return config;
  }

  @Override
  public TransportStatus getTransport() {
    return link.transport;
  }

  @Override
  public SigningKey getTransportKey() {
    return keys.transportKey();
  }

  @Override
  public EventLoop getCoreLoop() {
    return threads.coreLoop();
  }

  @Override
  public EventLoopGroup getIoGroup() {
    return threads.ioGroup();
  }

  private static <T extends @Nullable Object> void completeCall(
      CompletableFuture<T> result, Function<Replica, T> task, Replica replica) {
    try {
      result.complete(task.apply(replica));
    } catch (InvalidDataException exception) {
      result.completeExceptionally(exception);
    }
  }

  private void syncLog() {
    if (session != null) {
      session.syncLog();
    }
  }

  private void loadReplica() throws IOException {
    // Only a damaged index or snapshot makes a load read the archive, and nothing votes meanwhile.
    ArchiveWaits.allowWaits();
    long startMillis = MonotonicClock.getMillis();
    NodeStorage storage = NodeStorage.open(config, anchor.getChainId());
    long openMillis = MonotonicClock.getMillis();
    ReplicaSession newSession =
        new ReplicaSession(storage, threads, link, diskMonitor, this::handleFailure);
    session = newSession;
    SignerOwner.claimDirectory(config.signerDirectory(), storage, anchor, keys);
    Replica replica =
        newSession.loadReplica(config.replica(), anchor, keyMonitor.monitorKeys(keys), events);
    replica.announceReleases(null);
    loaded =
        new LoadedReplica(
            storage.chainStore(),
            replica.getGatewayKeys(),
            replica::isQuarantined,
            replica::isThrottled,
            replica::getSubmissionCapacity);
    loadMillis = MonotonicClock.getMillis();
    LOG.atInfo()
        .addKeyValue("storage_ms", openMillis - startMillis)
        .addKeyValue("ledger_ms", loadMillis - openMillis)
        .log("replica loaded");
    events.refreshStatus(replica.getStatus());
    events.onHeadChanged(replica.getHead());
    events.onStatusChanged(replica.getStatus());
    ArchiveWaits.forbidWaits();
    enableTransport();
  }

  private void enableTransport() {
    link.transport.setEnabled(session != null && !events.isHeapExhausted());
  }

  /**
   * Closing the store deletes a table that the load found corrupt, and the next open rebuilds it.
   */
  private void loadFirstReplica() throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        loadReplica();
        return;
      } catch (UncheckedIOException exception) {
        ReplicaSession failed = session;
        if (failed == null
            || attemptCount == MAXIMUM_LOAD_ATTEMPT_COUNT
            || failed.storage.chainStore().getMetrics().getCorruptionCount() == 0) {
          throw exception;
        }
        LOG.warn("loading the replica again: {}", exception.getMessage());
        session = null;
        failed.endSession();
        closeStorage(failed.storage);
      }
    }
  }

  private void handleFailure(Throwable failure) {
    LOG.error("discarding the replica", failure);
    boolean wasStable =
        session != null && MonotonicClock.getMillis() - loadMillis > MAXIMUM_RELOAD_DELAY_MILLIS;
    reloadDelayMillis =
        Math.clamp(
            wasStable ? 0 : 2 * reloadDelayMillis,
            MINIMUM_RELOAD_DELAY_MILLIS,
            MAXIMUM_RELOAD_DELAY_MILLIS);
    endSession();
    // A separate task, because the failure can occur inside a call from the transport.
    threads.runOnCore(() -> link.transport.setEnabled(false));
    if (failure instanceof KeyUnavailableException) {
      events.publishOutage(
          "signing failed: " + failure.getMessage(),
          "Repair the hardware security module. The node tries it again by itself, but presents an incorrect PIN only once: correct the PIN file, or restart the node.");
    } else if (Throwables.getCausalChain(failure).stream()
        .anyMatch(OverflowFileException.class::isInstance)) {
      events.publishOutage(
          "storage failed: " + failure.getMessage(),
          "Free disk space, or raise -Xmx and restart the node. It retries by itself.");
    } else if (failure instanceof IOException || failure instanceof UncheckedIOException) {
      events.publishOutage(
          "storage failed: " + failure.getMessage(),
          "Free disk space or repair the disk. The node reopens its storage by itself.");
    } else {
      events.publishOutage(
          "internal error: " + failure,
          "Report the error in the log. The node reloads its replica by itself.");
    }
    threads.coreLoop().schedule(this::prepareReload, reloadDelayMillis, TimeUnit.MILLISECONDS);
  }

  /** Queued behind the closing of the storage, whose locks the reload needs. */
  private void prepareReload() {
    if (isStopped) {
      return;
    }
    threads
        .syncExecutor()
        .execute(
            () -> {
              try {
                keyMonitor.probeFailedKey();
                threads.runOnCore(this::reloadReplica);
              } catch (RuntimeException exception) {
                threads.runOnCore(() -> handleFailure(exception));
              }
            });
  }

  private void reloadReplica() {
    if (!isStopped) {
      loadMillis = MonotonicClock.getMillis();
      try {
        loadReplica();
      } catch (IOException | RuntimeException exception) {
        handleFailure(exception);
      }
    }
  }

  private void endSession() {
    ReplicaSession ended = session;
    session = null;
    if (ended != null) {
      ended.endSession();
      threads.syncExecutor().execute(() -> closeStorage(ended.storage));
    }
  }

  private static void closeStorage(NodeStorage storage) {
    try {
      storage.close();
    } catch (IOException | UncheckedIOException exception) {
      LOG.atWarn().addKeyValue("reason", exception.getMessage()).log("cannot close the storage");
    }
  }
}
