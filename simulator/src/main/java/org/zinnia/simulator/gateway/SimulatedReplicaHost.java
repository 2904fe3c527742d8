package org.zinnia.simulator.gateway;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.simulator.world.FakeSignatures;
import org.zinnia.simulator.world.Host;
import org.zinnia.transport.api.TransportStatus;

/** One replica process as the node's gateway API sees it. It has no threads, sockets or files. */
record SimulatedReplicaHost(Host host) implements ReplicaHost {
  /** Runs {@code task} at once, because the API waits for it and the simulator has one thread. */
  @Override
  public <T extends @Nullable Object> CompletableFuture<T> callReplica(Function<Replica, T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    try {
      host.callReplica(replica -> result.complete(task.apply(replica)));
    } catch (InvalidDataException exception) {
      result.completeExceptionally(exception);
    }
    return result;
  }

  @Override
  public ReplicaStatus getStatus() {
    return host.getReplica().getStatus();
  }

  @Override
  public ChainHead getHead() {
    return host.getReplica().getHead();
  }

  @Override
  public ChainStore getStore() {
    return host.getDisk();
  }

  @Override
  public int getSubmissionCapacity() {
    return host.getReplica().getSubmissionCapacity();
  }

  @Override
  public GatewayKeys getGatewayKeys() {
    return host.getReplica().getGatewayKeys();
  }

  @Override
  public SigningKey getTransportKey() {
    return FakeSignatures.toSigningKey(host.getTransportKey());
  }

  @Override
  public boolean isDiskLow() {
    return false;
  }

  @Override
  public long getDiskFreeBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public void addListener(ReplicaListener listener) {
    throw createUnsupportedException("listeners");
  }

  @Override
  public NodeConfig getConfig() {
    throw createUnsupportedException("node configuration");
  }

  @Override
  public TransportStatus getTransport() {
    throw createUnsupportedException("peer transport");
  }

  @Override
  public EventLoop getCoreLoop() {
    throw createUnsupportedException("event loops");
  }

  @Override
  public EventLoopGroup getIoGroup() {
    throw createUnsupportedException("event loops");
  }

  private static UnsupportedOperationException createUnsupportedException(String part) {
    return new UnsupportedOperationException("a simulated host has no " + part);
  }
}
