package org.zinnia.client.connection;

import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.ClientEnvironment;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.ClientTransport;
import org.zinnia.client.LinkShaper;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;

/** The state of a {@link ClientRuntime}, which all of its clients share. Thread-safe. */
public final class RuntimeCore {
  /** The final receipts that the runtime's clients keep together, to audit a closed epoch. */
  private static final int RETAINED_RECEIPT_COUNT = 32_768;

  private final ClientEnvironment environment;
  private final LinkShaper shaper;
  private final EpochFollower epochs;
  private final BlockCache blocks;
  private final StatusProbes probes = new StatusProbes();
  private final ReplicaDistances distances = new ReplicaDistances();
  private final AtomicInteger loopCounter = new AtomicInteger();
  private final AtomicInteger clientCount = new AtomicInteger();
  private final AtomicLong lastPresentationRound = new AtomicLong(-1);

  public RuntimeCore(EpochHistory anchor, ClientEnvironment environment, LinkShaper shaper) {
    this.environment = environment;
    this.shaper = shaper;
    try {
      epochs =
          new EpochFollower(
              anchor.withVerifier(new CachingVerifier(anchor.getVerifier().signatureVerifier())));
    } catch (RuntimeException exception) {
      environment.shutdown().run();
      throw exception;
    }
    blocks = new BlockCache(this::getNowMillis, environment.isDeterministic());
  }

  /** Returns the verified epochs, which grow as replicas send epoch records. */
  public EpochHistory getHistory() {
    return epochs.getState().getHistory();
  }

  /**
   * Returns why this runtime's clients have stopped: an epoch has two successors, or the replicas
   * contradict the trust anchor. Otherwise null.
   */
  public @Nullable String findEpochConflict() {
    return epochs.findStopReason();
  }

  public void close() {
    epochs.close();
    environment.shutdown().run();
  }

  /**
   * Verifies and appends the new epoch records in {@code view}. Throws {@link InvalidDataException}
   * if one is invalid, or if an epoch has two successors.
   */
  public void acceptEpochRecords(Wire.ReplicaView view) {
    if (view.getEpochRecordsCount() > 0 && view.getEpoch() > getHistory().getEpoch()) {
      epochs.acceptRecords(view.getEpochRecordsList());
    }
    String conflict = findEpochConflict();
    if (conflict != null) {
      throw new InvalidDataException(conflict);
    }
  }

  /** Returns whether a verified {@code proof} is of the newest epoch, or survived its own. */
  public boolean isInHistory(BlockProof proof) {
    EpochHistory history = getHistory();
    int epoch = proof.certificate().statement().epoch();
    return epoch < history.getEpoch()
        ? history.classifyBlockProof(proof) == BlockVerdict.FINAL
        : epoch == history.getEpoch();
  }

  /** Like {@link #isInHistory}, and whether {@code proof} is final. */
  public boolean isFinalInHistory(BlockProof proof) {
    return getHistory().classifyBlockProof(proof) == BlockVerdict.FINAL;
  }

  /** Returns the newest replica that held the seat of {@code bank}. */
  public ReplicaIdentity getReplica(int bank) {
    ReplicaIdentity replica = findReplica(bank);
    if (replica == null) {
      throw new IllegalArgumentException("bank=" + bank + " has never had a replica");
    }
    return replica;
  }

  /** Like {@link #getReplica}, but returns null for an added bank that has never had a seat. */
  @Nullable ReplicaIdentity findReplica(int bank) {
    EpochHistory current = getHistory();
    for (int epoch = current.getEpoch(); epoch >= 0; epoch--) {
      ReplicaIdentity replica = current.getCommittee(epoch).getSeats().get(bank);
      if (replica != null) {
        return replica;
      }
    }
    return null;
  }

  /** Returns true for the first caller in each round, which presents a receipt as a cross-check. */
  public boolean claimPresentation(long round) {
    return lastPresentationRound.getAndAccumulate(round, Math::max) < round;
  }

  ClientLoop selectLoop() {
    List<? extends ClientLoop> loops = environment.loops();
    return loops.get(Math.floorMod(loopCounter.getAndIncrement(), loops.size()));
  }

  public void addClientCount(int difference) {
    clientCount.addAndGet(difference);
  }

  public int getRetainedReceiptLimit() {
    return Math.max(1, RETAINED_RECEIPT_COUNT / Math.max(1, clientCount.get()));
  }

  /** Returns the monotonic time of the loops. */
  public long getNowMillis() {
    return environment.loops().getFirst().getNowMillis();
  }

  public InstantSource getClock() {
    return environment.clock();
  }

  public Executor getWorkers() {
    return environment.workers();
  }

  public ClientTransport getTransport() {
    return environment.transport();
  }

  public EpochFollower getEpochs() {
    return epochs;
  }

  LinkShaper getShaper() {
    return shaper;
  }

  public BlockCache getBlocks() {
    return blocks;
  }

  public ReplicaDistances getDistances() {
    return distances;
  }

  StatusProbes getProbes() {
    return probes;
  }
}
