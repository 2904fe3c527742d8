package org.zinnia.node.runner;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.Environment;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.ReplicaSetup;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.Priority;
import org.zinnia.io.DeadlineTimer;
import org.zinnia.io.MonotonicClock;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.TrustState;
import org.zinnia.protocol.memory.HeapBudget;
import org.zinnia.storage.archive.ArchiveWaits;
import org.zinnia.transport.api.LinkLoad;

/**
 * One loaded replica with its storage and its {@link Environment}. Once it has ended, by a failure
 * or by {@link #endSession}, the replica is never called again and sends nothing. Core thread only.
 */
final class ReplicaSession implements Environment {
  private static final SecureRandom RANDOM = new SecureRandom();

  final NodeStorage storage;

  private final NodeThreads threads;
  private final PeerLink link;
  private final DiskMonitor diskMonitor;
  private final Consumer<Throwable> onFailure;
  private final DeadlineTimer timer;
  private @Nullable Replica replica;
  private @Nullable TrustState unsavedTrust;
  private boolean hasEnded;
  private boolean isRunQueued;
  private boolean isLogSyncQueued;

  ReplicaSession(
      NodeStorage storage,
      NodeThreads threads,
      PeerLink link,
      DiskMonitor diskMonitor,
      Consumer<Throwable> onFailure) {
    this.diskMonitor = diskMonitor;
    this.storage = storage;
    this.threads = threads;
    this.link = link;
    this.onFailure = onFailure;
    timer = new DeadlineTimer(threads.coreLoop(), this::requestRun);
  }

  Replica loadReplica(
      ReplicaConfig config, EpochHistory anchor, NodeKeys keys, ReplicaListener listener)
      throws IOException {
    replica =
        new Replica(
            new ReplicaSetup(
                config,
                storage.loadTrustState(anchor),
                keys.transportKey().getPublicKey(),
                keys.replicaKeys(),
                storage.signerStore().load(),
                storage.chainStore(),
                this,
                listener));
    requestRun();
    return replica;
  }

  void endSession() {
    hasEnded = true;
  }

  /** Runs {@code event}, and the replica's tasks after the events that are already queued. */
  void handleEvent(Consumer<Replica> event) {
    runGuarded(event);
    requestRun();
  }

  /** Syncs the records that no signature has made durable, as are all of an observer's. */
  void syncLog() {
    if (!isLogSyncQueued && !hasEnded) {
      isLogSyncQueued = true;
      runElsewhere(
          threads.syncExecutor(),
          () -> {
            storage.sync(null);
            return () -> isLogSyncQueued = false;
          });
    }
  }

  @Override
  public long getTimeMillis() {
    return MonotonicClock.getMillis();
  }

  @Override
  public long getWallClockMillis() {
    return link.getHooks().wallClock().millis();
  }

  @Override
  public long createNonce() {
    return RANDOM.nextLong();
  }

  @Override
  public void send(List<PublicKey> peers, Message message) {
    link.sendFromReplica(peers, message);
  }

  @Override
  public long getQueuedBytes(PublicKey peer, Priority priority) {
    return link.transport.getQueuedBytes(peer, PeerLink.selectLane(priority));
  }

  @Override
  public double getBulkBytesPerSecond(PublicKey peer) {
    return link.transport.getBulkBytesPerSecond(peer);
  }

  @Override
  public LinkCounts countCongestedLinks() {
    Map<Integer, LinkLoad> loadsByBank = new HashMap<>();
    link.transport
        .listConnections()
        .forEach(each -> loadsByBank.merge(each.bank(), each.load(), Comparators::max));
    return new LinkCounts(
        Collections.frequency(loadsByBank.values(), LinkLoad.QUEUED),
        Collections.frequency(loadsByBank.values(), LinkLoad.BACKLOGGED));
  }

  @Override
  public void saveTrustState(TrustState trust) {
    unsavedTrust = trust;
  }

  @Override
  public void syncStorage(byte @Nullable [] signerState, Runnable onDurable) {
    signAndSyncStorage(() -> {}, signerState, onDurable);
  }

  @Override
  public void signAndSyncStorage(
      Runnable signing, byte @Nullable [] signerState, Runnable onDurable) {
    TrustState trust = unsavedTrust;
    unsavedTrust = null;
    runElsewhere(
        threads.syncExecutor(),
        () -> {
          link.getHooks().beforeSync().run();
          if (trust != null) {
            storage.saveTrustState(trust);
          }
          storage.sync(signerState);
          signing.run();
          return onDurable;
        });
  }

  @Override
  public <T> void runInBackground(Supplier<T> work, Consumer<T> onResult) {
    runWork(threads.backgroundExecutor(), forbidArchiveWaits(work), onResult);
  }

  @Override
  public KeyTableLimits getKeyTableLimits() {
    return KeyTableLimits.ofBudget(getHeapBudget());
  }

  @Override
  public HeapBudget getHeapBudget() {
    return HeapBudget.getCurrent();
  }

  @Override
  public <T> void runWithPriority(Supplier<T> work, Consumer<T> onResult) {
    runWork(threads.recoveryExecutor(), forbidArchiveWaits(work), onResult);
  }

  @Override
  public void shareWork(Runnable work) {
    threads
        .hashThreads()
        .shareWork(
            () -> {
              // The core can wait for this work.
              ArchiveWaits.forbidWaits();
              work.run();
            });
  }

  @Override
  public <T> void readForPeer(Supplier<T> work, Consumer<T> onResult) {
    runWork(threads.peerReadExecutor(), work, onResult);
  }

  @Override
  public boolean hasSpaceForBackfill() {
    return diskMonitor.hasSpaceForBackfill();
  }

  private static <T> Supplier<T> forbidArchiveWaits(Supplier<T> work) {
    return () -> {
      ArchiveWaits.forbidWaits();
      return work.get();
    };
  }

  private <T> void runWork(Executor executor, Supplier<T> work, Consumer<T> onResult) {
    runElsewhere(
        executor,
        () -> {
          T result = work.get();
          return () -> onResult.accept(result);
        });
  }

  @Override
  public void runSignatureTask(int entryCount, Runnable check, Runnable onFinished) {
    runElsewhere(
        threads.signatureExecutor(),
        () -> {
          check.run();
          return onFinished;
        });
  }

  @Override
  public int getSignatureTaskLimit() {
    return threads.signatureTaskLimit();
  }

  /** {@code work} returns its continuation, which runs on the core thread. */
  private void runElsewhere(Executor executor, Callable<Runnable> work) {
    executor.execute(
        () -> {
          try {
            Runnable continuation = work.call();
            threads.runOnCore(() -> handleEvent(_ -> continuation.run()));
          } catch (Throwable failure) {
            threads.runOnCore(() -> failSession(failure));
          }
        });
  }

  private void requestRun() {
    if (!isRunQueued && !hasEnded) {
      isRunQueued = threads.runOnCore(this::runTasks);
    }
  }

  private void runTasks() {
    isRunQueued = false;
    runGuarded(loaded -> timer.requestRun(loaded.runTasks()));
    link.flushMessages();
  }

  private void runGuarded(Consumer<Replica> event) {
    if (!hasEnded && replica != null) {
      try {
        event.accept(replica);
      } catch (Throwable failure) {
        failSession(failure);
      }
    }
  }

  private void failSession(Throwable failure) {
    if (!hasEnded) {
      hasEnded = true;
      onFailure.accept(failure);
    }
  }
}
