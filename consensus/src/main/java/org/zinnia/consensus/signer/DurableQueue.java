package org.zinnia.consensus.signer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Environment;

/** Holds back actions until the store and the signer state are on disk, with one sync for many. */
final class DurableQueue {
  private static final int MEASURED_SYNC_COUNT = 10;

  private final Environment environment;
  private final ArrayDeque<Long> syncDurationsMillis = new ArrayDeque<>();
  private List<Runnable> waitingActions = new ArrayList<>();
  private List<Runnable> waitingSignings = new ArrayList<>();
  private @Nullable SignerState syncedState;
  private boolean isSyncing;
  private long syncStartMillis;
  private boolean hasUrgentAction;
  private long firstWaitingMillis;

  DurableQueue(Environment environment) {
    this.environment = environment;
  }

  void enqueue(Runnable action) {
    addAction(action, true);
  }

  /** Runs {@code signing} with the next sync, off the core thread, and releases its result. */
  <T> void enqueueSigning(Supplier<T> signing, Consumer<T> release, boolean isUrgent) {
    CompletableFuture<T> signed = new CompletableFuture<>();
    waitingSignings.add(() -> signed.complete(signing.get()));
    addAction(() -> release.accept(signed.resultNow()), isUrgent);
  }

  private void addAction(Runnable action, boolean isUrgent) {
    if (waitingActions.isEmpty()) {
      firstWaitingMillis = environment.getTimeMillis();
    }
    waitingActions.add(action);
    hasUrgentAction |= isUrgent;
  }

  /** Starts a sync if one is due, or returns when it will be. */
  long flush(SignerState state, long deferralMillis) {
    if (isSyncing || waitingActions.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (!hasUrgentAction && environment.getTimeMillis() < firstWaitingMillis + deferralMillis) {
      return firstWaitingMillis + deferralMillis;
    }
    startSync(state);
    return Long.MAX_VALUE;
  }

  @SuppressWarnings("ReferenceEquality") // Every change makes a new state object.
  private void startSync(SignerState state) {
    hasUrgentAction = false;
    List<Runnable> actions = waitingActions;
    waitingActions = new ArrayList<>();
    List<Runnable> signings = waitingSignings;
    waitingSignings = new ArrayList<>();
    byte[] encodedState = state == syncedState ? null : state.encode();
    syncedState = state;
    isSyncing = true;
    syncStartMillis = environment.getTimeMillis();
    environment.signAndSyncStorage(
        () -> signings.forEach(Runnable::run),
        encodedState,
        () -> {
          syncDurationsMillis.addLast(getSyncAgeMillis());
          if (syncDurationsMillis.size() > MEASURED_SYNC_COUNT) {
            syncDurationsMillis.removeFirst();
          }
          isSyncing = false;
          actions.forEach(Runnable::run);
        });
  }

  /** Returns whether a sync is running, or starts with the next {@link #flush}. */
  boolean isSyncPending() {
    return isSyncing || hasUrgentAction;
  }

  long getSyncAgeMillis() {
    return isSyncing ? environment.getTimeMillis() - syncStartMillis : 0;
  }

  long getMeanSyncMillis() {
    return syncDurationsMillis.stream().mapToLong(Long::longValue).sum() / MEASURED_SYNC_COUNT;
  }
}
