package org.zinnia.simulator.world;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.history.branch.ChainSource;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * The store and the core of one {@link SimulatedReplica}, as the gateway API of a node sees them.
 *
 * @param core runs a task as a later event of the process, unless that crashes first
 */
record ProcessChain(ChainStore store, Replica replica, Executor core) implements ChainSource {
  @Override
  public ChainStore getStore() {
    return store;
  }

  /** Caches nothing, so that every read meets the disk's faults. */
  @Override
  public ResultReader getResults() {
    return new ResultReader(store);
  }

  /** Any other exception of the task is a defect, and fails the run. */
  @Override
  public CompletableFuture<Boolean> runOnCore(Consumer<Replica> task) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    core.execute(
        () -> {
          try {
            task.accept(replica);
            result.complete(true);
          } catch (InvalidDataException exception) {
            result.completeExceptionally(exception);
          }
        });
    return result;
  }
}
