package org.zinnia.client;

import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * The threads, connections and verified data that the clients of one process share. Thread-safe.
 * Close the clients before the runtime.
 */
public final class ClientRuntime implements AutoCloseable {
  /** Shared by the runtime's clients; see {@link FinalReceiptAuditor}. */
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

  public ClientRuntime(Genesis genesis) {
    this(new EpochHistory(genesis, LibraryVerifier.INSTANCE));
  }

  /** {@code anchor} is the root of trust, as from {@link Documents#readAnchor}. */
  public ClientRuntime(EpochHistory anchor) {
    this(anchor, 1, LinkShaper.NONE);
  }

  /**
   * @param anchor the root of trust; its verifier checks every signature. It must reach an epoch in
   *     which at least one honest replica has its present address and transport key.
   */
  public ClientRuntime(EpochHistory anchor, int threadCount, LinkShaper shaper) {
    this(anchor, ClientEnvironment.create(threadCount), shaper);
  }

  /** The runtime shuts {@code environment} down when it closes. */
  public ClientRuntime(EpochHistory anchor, ClientEnvironment environment, LinkShaper shaper) {
    this.environment = environment;
    this.shaper = shaper;
    epochs =
        new EpochFollower(
            anchor.withVerifier(new CachingVerifier(anchor.getVerifier().signatureVerifier())));
    blocks = new BlockCache(this::getNowMillis, environment.isDeterministic());
  }

  /** Returns the verified epochs, which grow as replicas send epoch records. */
  public EpochHistory getHistory() {
    return epochs.getState().getHistory();
  }

  /**
   * Continues from the epoch records in {@code file}, and stores each new one there, so that no
   * closed epoch's keys are trusted again after a restart. A client's journal has such a file.
   */
  public void persistEpochs(Path file) throws IOException {
    epochs.addFile(file);
  }

  /** Continues from the records in a file of {@link #persistEpochs}, without write access. */
  public void readEpochs(Path file) throws IOException {
    epochs.readFile(file);
  }

  /**
   * Returns why this runtime's clients have stopped: an epoch has two successors. Otherwise null.
   */
  public @Nullable String findEpochConflict() {
    return epochs.getState().findStopReason();
  }

  @Override
  public void close() {
    environment.shutdown().run();
  }

  /**
   * Verifies and appends the new epoch records in {@code view}. Throws {@link InvalidDataException}
   * if one is invalid, or if an epoch has two successors.
   */
  void acceptEpochRecords(Wire.ReplicaView view) {
    if (view.getEpochRecordsCount() > 0 && view.getEpoch() > getHistory().getEpoch()) {
      epochs.acceptRecords(view.getEpochRecordsList());
    }
    String conflict = findEpochConflict();
    if (conflict != null) {
      throw new InvalidDataException(conflict);
    }
  }

  /** Returns whether a verified {@code proof} is of the newest epoch, or survived its own. */
  boolean isInHistory(BlockProof proof) {
    EpochHistory history = getHistory();
    int epoch = proof.certificate().statement().epoch();
    return epoch < history.getEpoch()
        ? history.classifyBlockProof(proof) == BlockVerdict.FINAL
        : epoch == history.getEpoch();
  }

  /** Returns the newest replica that held the seat of {@code bank}. */
  ReplicaIdentity getReplica(int bank) {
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
  boolean claimPresentation(long round) {
    return lastPresentationRound.getAndAccumulate(round, Math::max) < round;
  }

  ClientLoop selectLoop() {
    List<? extends ClientLoop> loops = environment.loops();
    return loops.get(Math.floorMod(loopCounter.getAndIncrement(), loops.size()));
  }

  void addClientCount(int difference) {
    clientCount.addAndGet(difference);
  }

  int getRetainedReceiptLimit() {
    return Math.max(1, RETAINED_RECEIPT_COUNT / Math.max(1, clientCount.get()));
  }

  /** Returns the monotonic time of the loops. */
  long getNowMillis() {
    return environment.loops().getFirst().getNowMillis();
  }

  InstantSource getClock() {
    return environment.clock();
  }

  Executor getWorkers() {
    return environment.workers();
  }

  Executor getJournalWriter() {
    return environment.journalWriter();
  }

  ClientTransport getTransport() {
    return environment.transport();
  }

  EpochFollower getEpochs() {
    return epochs;
  }

  LinkShaper getShaper() {
    return shaper;
  }

  BlockCache getBlocks() {
    return blocks;
  }

  ReplicaDistances getDistances() {
    return distances;
  }

  StatusProbes getProbes() {
    return probes;
  }
}
