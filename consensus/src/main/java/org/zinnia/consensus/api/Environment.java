package org.zinnia.consensus.api;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.Priority;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.epoch.TrustState;
import org.zinnia.protocol.memory.HeapBudget;

/**
 * The core's time, randomness, network and background work. The core calls these on its own thread.
 * The host runs each callback later on that thread, never inside the call, and then calls {@code
 * Replica.runTasks}.
 */
public interface Environment {
  /** Returns a monotonic time. No safety property depends on it. */
  long getTimeMillis();

  /** Returns the time since 1970, for information only. */
  long getWallClockMillis();

  /** Returns a value that peers cannot predict. */
  long createNonce();

  /**
   * Sends to the peers with these transport keys. A message to a disconnected or backlogged peer is
   * dropped. Messages of {@link Priority#CONTROL} should arrive in order.
   */
  void send(List<PublicKey> peers, Message message);

  /** Returns the bytes of {@code priority} that the link to {@code peer} has not yet sent. */
  default long getQueuedBytes(PublicKey peer, Priority priority) {
    return 0;
  }

  /** Returns the rate to which a full uplink limits {@link Priority#BULK} data for {@code peer}. */
  default double getBulkBytesPerSecond(PublicKey peer) {
    return Double.POSITIVE_INFINITY;
  }

  /**
   * The banks whose links are congested.
   *
   * @param queuedCount packets wait in a queue on the path
   * @param backloggedCount batches are being sent, but more slowly than they are added
   */
  record LinkCounts(int queuedCount, int backloggedCount) {}

  default LinkCounts countCongestedLinks() {
    return new LinkCounts(0, 0);
  }

  /**
   * Makes every earlier {@link ChainStore} write durable, then {@code signerState} if it is not
   * null, and then runs {@code onDurable}. The core has at most one call outstanding. After a
   * failure the host never runs the callback and discards the replica.
   */
  void syncStorage(byte @Nullable [] signerState, Runnable onDurable);

  /**
   * Like {@link #syncStorage}, and also runs {@code signing} before {@code onDurable}. It can block
   * on a hardware security module, so a host with threads runs it on another one.
   */
  default void signAndSyncStorage(
      Runnable signing, byte @Nullable [] signerState, Runnable onDurable) {
    signing.run();
    syncStorage(signerState, onDurable);
  }

  /**
   * Makes the next {@link #syncStorage} write {@code trust} before the signer state. It is kept
   * beside that state, so that a loss of the store does not return the replica to a closed epoch.
   */
  void saveTrustState(TrustState trust);

  /**
   * Runs {@code check}, which covers {@code entryCount} entries, without delaying messages for
   * long, and then runs {@code onFinished}.
   */
  default void runSignatureTask(int entryCount, Runnable check, Runnable onFinished) {
    runInBackground(
        () -> {
          check.run();
          return onFinished;
        },
        Runnable::run);
  }

  /** Returns how many calls of {@link #runSignatureTask} may be outstanding. */
  default int getSignatureTaskLimit() {
    return 1;
  }

  /** It changes no result, only how much a replica does ahead and holds in memory. */
  default HeapBudget getHeapBudget() {
    return HeapBudget.UNLIMITED;
  }

  /** A node derives them from its heap. A short chain exceeds those of a test host. */
  default KeyTableLimits getKeyTableLimits() {
    return KeyTableLimits.DEFAULT;
  }

  /** Runs {@code work}, which reads only immutable data and the store, on another thread. */
  <T> void runInBackground(Supplier<T> work, Consumer<T> onResult);

  /**
   * Lets idle threads take part in {@code work}, which the caller is about to do itself. It runs
   * any number of times, concurrently, and maybe never. Any thread.
   */
  default void shareWork(Runnable work) {}

  /** Like {@link #runInBackground}, for work that may wait for an archive and delays no vote. */
  default <T> void readForPeer(Supplier<T> work, Consumer<T> onResult) {
    runInBackground(work, onResult);
  }

  /** Returns whether the disk has room for history that no vote needs. */
  default boolean hasSpaceForBackfill() {
    return true;
  }

  /**
   * The same for one step of a sequence on which writes wait. It does not queue behind other
   * background work. The core has only a few such steps outstanding.
   */
  default <T> void runWithPriority(Supplier<T> work, Consumer<T> onResult) {
    runInBackground(work, onResult);
  }
}
