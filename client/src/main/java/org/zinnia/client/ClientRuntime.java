package org.zinnia.client;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.io.NettyTransport;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.SignatureVerifier;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;

/**
 * The threads, connections and verified data that the clients of one process share. Thread-safe.
 * Close the clients before the runtime.
 */
public final class ClientRuntime implements AutoCloseable {
  private final EventLoopGroup eventLoops;
  private final List<ClientLoop> loops = new ArrayList<>();
  private final AtomicInteger loopCounter = new AtomicInteger();
  private final ExecutorService workers;
  private final ReplicaChannels channels;
  private final LinkShaper shaper;
  private final BlockCache blocks = new BlockCache();
  private final StatusProbes probes = new StatusProbes();
  private final AtomicLong lastPresentationRound = new AtomicLong(-1);
  private volatile EpochHistory history;

  public ClientRuntime(Genesis genesis) {
    this(new EpochHistory(genesis, LibraryVerifier.INSTANCE), 1, LinkShaper.NONE);
  }

  /**
   * @param history the root of trust; its verifier checks every signature. It must reach an epoch
   *     in which at least one honest replica has its present address and transport key.
   */
  public ClientRuntime(EpochHistory history, int threadCount, LinkShaper shaper) {
    this.history = history;
    this.shaper = shaper;
    eventLoops =
        NettyTransport.createDeferringLoops(
            "zinnia-client", threadCount, Duration.ofMillis(ClientLoop.TICK_MILLIS), true);
    eventLoops.forEach(executor -> loops.add(new ClientLoop((EventLoop) executor)));
    workers =
        Executors.newFixedThreadPool(
            threadCount + 1, new DefaultThreadFactory("zinnia-client-worker", true));
    channels = new ReplicaChannels(eventLoops, workers);
    registerReplicaKeys();
  }

  /** Returns the verified epochs, which grow as replicas send epoch records. */
  public EpochHistory getHistory() {
    return history;
  }

  @Override
  public void close() {
    channels.close();
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    workers.shutdownNow();
  }

  /**
   * Verifies and appends the new epoch records in {@code view}, or throws {@link
   * InvalidDataException}.
   */
  void acceptEpochRecords(Wire.ReplicaView view) {
    if (view.getEpochRecordsCount() > 0 && view.getEpoch() > history.getEpoch()) {
      appendRecords(view.getEpochRecordsList());
    }
  }

  /** Returns the newest replica that held the seat of {@code bank}. */
  ReplicaIdentity findReplica(int bank) {
    EpochHistory current = history;
    for (int epoch = current.getEpoch(); epoch >= 0; epoch--) {
      ReplicaIdentity replica = current.getCommittee(epoch).getSeats().get(bank);
      if (replica != null) {
        return replica;
      }
    }
    throw new IllegalArgumentException("bank=" + bank + " has never had a replica");
  }

  /** Returns true for the first caller in each round, which presents a receipt as a cross-check. */
  boolean claimPresentation(long round) {
    return lastPresentationRound.getAndAccumulate(round, Math::max) < round;
  }

  ClientLoop selectLoop() {
    return loops.get(Math.floorMod(loopCounter.getAndIncrement(), loops.size()));
  }

  /** For name resolution and bulk verification, which must not stall an event loop. */
  Executor getWorkers() {
    return workers;
  }

  ReplicaChannels getChannels() {
    return channels;
  }

  LinkShaper getShaper() {
    return shaper;
  }

  BlockCache getBlocks() {
    return blocks;
  }

  StatusProbes getProbes() {
    return probes;
  }

  private synchronized void appendRecords(List<ByteString> records) {
    for (ByteString bytes : records) {
      EpochRecord record = WireCodec.decodeValue(bytes, EpochRecord::read);
      if (record.getClosedEpoch() >= history.getEpoch()) {
        history = history.appendRecord(record);
        registerReplicaKeys();
      }
    }
  }

  private void registerReplicaKeys() {
    SignatureVerifier verifier = history.getVerifier().signatureVerifier();
    history
        .getCommittee()
        .getSeats()
        .values()
        .forEach(replica -> verifier.registerKey(replica.replicaKey()));
  }
}
