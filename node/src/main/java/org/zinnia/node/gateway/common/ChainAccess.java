package org.zinnia.node.gateway.common;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.history.branch.ChainSource;
import org.zinnia.history.receipt.RecentResults;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.node.host.ReplicaHost;

/** Reads of the replica's current store, which the host replaces after a failure. Thread-safe. */
public final class ChainAccess implements ChainSource {
  private final ReplicaHost host;
  private final @Nullable Executor readAheadThreads;
  private final RecentResults recentResults = new RecentResults();
  private @Nullable ChainStore store;
  private @Nullable ResultReader results;

  public ChainAccess(ReplicaHost host) {
    this(host, null);
  }

  /** See {@link ResultReader#ResultReader(ChainStore, Executor)}. */
  public ChainAccess(ReplicaHost host, @Nullable Executor readAheadThreads) {
    this.host = host;
    this.readAheadThreads = readAheadThreads;
  }

  @Override
  public ChainStore getStore() {
    return host.getStore();
  }

  @Override
  public synchronized ResultReader getResults() {
    ChainStore current = host.getStore();
    if (results == null || store != current) {
      store = current;
      results = new ResultReader(current, readAheadThreads);
    }
    return results;
  }

  public RecentResults getRecentResults() {
    return recentResults;
  }

  @Override
  public CompletableFuture<Boolean> runOnCore(Consumer<Replica> task) {
    return host.runOnCore(task);
  }
}
