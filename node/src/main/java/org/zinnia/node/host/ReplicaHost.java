package org.zinnia.node.host;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.api.UpgradeStatus;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.transport.api.TransportStatus;

/**
 * The running replica, as the gateway and operator APIs see it. Every method is thread-safe.
 *
 * <p>After a storage failure the host discards the replica and later loads a new one, with a new
 * store and new gateway keys, so callers must not retain those. In between, the status is {@code
 * SYNCING} with the failure as its reason.
 */
public interface ReplicaHost {
  String LOW_DISK_REASON = "free disk space is below minimum_free_bytes";

  /** For {@link #confirmRead}. It is above the replica's own, which a discard cancels. */
  long CONFIRMATION_TIMEOUT_MILLIS = 4_000;

  /**
   * Runs {@code task} on the core thread, never inside this call, and then the replica's own tasks.
   * The future completes on the core thread. It fails with {@link ReplicaUnavailableException} if
   * no replica is loaded, and with any exception of {@code task}. An exception other than {@link
   * InvalidDataException} also discards the replica.
   */
  <T extends @Nullable Object> CompletableFuture<T> callReplica(Function<Replica, T> task);

  /** Like {@link #callReplica}, for a task without a result. */
  default CompletableFuture<Boolean> runOnCore(Consumer<Replica> task) {
    return callReplica(
        replica -> {
          task.accept(replica);
          return true;
        });
  }

  /**
   * See {@link Replica#confirmRead}. The result is false if no replica is loaded. The future does
   * not complete if the replica is discarded meanwhile.
   */
  default CompletableFuture<Boolean> confirmRead() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    runOnCore(replica -> replica.confirmRead(result::complete))
        .exceptionally(_ -> result.complete(false));
    return result;
  }

  /**
   * Adds a listener, which outlives a discarded replica. A discard is announced by {@code
   * onStatusChanged}, and a load by {@code onHeadChanged} and {@code onStatusChanged}. A loaded
   * replica can be at a lower height than the discarded one.
   */
  void addListener(ReplicaListener listener);

  /** Calls {@link ReplicaListener#onBatchSent} of the listeners. Core thread only. */
  default void reportSentBatch(Digest digest, long admissionMillis) {}

  /** Returns the status as of the last change of state, or of at most 100 ms ago. */
  ReplicaStatus getStatus();

  ChainHead getHead();

  default UpgradeStatus getUpgradeStatus() {
    return UpgradeStatus.INITIAL;
  }

  /** Reads can throw {@link java.io.UncheckedIOException} while no replica is loaded. */
  ChainStore getStore();

  GatewayKeys getGatewayKeys();

  /** See {@link Replica#getSubmissionCapacity}. */
  int getSubmissionCapacity();

  /** Returns whether free space is below {@code minimum_free_bytes}; writes are then refused. */
  boolean isDiskLow();

  long getDiskFreeBytes();

  /** Returns the bank whose seat has this host's transport key, or null. */
  default @Nullable Integer findLocalSeat(ReplicaStatus status) {
    PublicKey localKey = getTransportKey().getPublicKey();
    return status.committee().getSeats().entrySet().stream()
        .filter(seat -> seat.getValue().transportKey().equals(localKey))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  /** A replica without a seat has no share of the batch pool. */
  default boolean isWritable(ReplicaStatus status) {
    return status.isWritable() && !isDiskLow() && findLocalSeat(status) != null;
  }

  /** Returns the replica's reason, after that of a low disk if the replica would accept writes. */
  default String describeReason(ReplicaStatus status) {
    return (status.isWritable() && isDiskLow() ? LOW_DISK_REASON + ". " : "") + status.reason();
  }

  /** Returns the next action for {@link #describeReason}. */
  default String describeNextAction(ReplicaStatus status) {
    String nextAction = status.nextAction();
    return status.isWritable() && isDiskLow()
        ? "Free or add disk space. Writes resume by themselves."
            + (nextAction.equals(ReplicaStatus.NO_ACTION) ? "" : " " + nextAction)
        : nextAction;
  }

  NodeConfig getConfig();

  TransportStatus getTransport();

  /** Returns the key that authenticates this node's TLS connections. */
  SigningKey getTransportKey();

  EventLoop getCoreLoop();

  /** Returns the loops for sockets, which is the core loop alone if {@code worker_threads} is 0. */
  EventLoopGroup getIoGroup();

  /** Completes when the core thread, which is the store's only writer, has queued the write. */
  default CompletableFuture<Boolean> saveDocument(String name, byte[] document) {
    return runOnCore(_ -> getStore().putDocument(name, document));
  }
}
