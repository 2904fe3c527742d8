package org.zinnia.consensus.signer;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Environment;

/** Holds back actions until the store and the signer state are on disk, with one sync for many. */
final class DurableQueue {
  private final Environment environment;
  private List<Runnable> waitingActions = new ArrayList<>();
  private @Nullable SignerState syncedState;
  private boolean isSyncing;

  DurableQueue(Environment environment) {
    this.environment = environment;
  }

  void enqueue(Runnable action) {
    waitingActions.add(action);
  }

  @SuppressWarnings("ReferenceEquality") // Every change makes a new state object.
  void flush(SignerState state) {
    if (isSyncing || waitingActions.isEmpty()) {
      return;
    }
    List<Runnable> actions = waitingActions;
    waitingActions = new ArrayList<>();
    byte[] encodedState = state == syncedState ? null : state.encode();
    syncedState = state;
    isSyncing = true;
    environment.syncStorage(
        encodedState,
        () -> {
          isSyncing = false;
          actions.forEach(Runnable::run);
        });
  }
}
