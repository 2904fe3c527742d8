package org.zinnia.simulator.world;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.Environment;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.ReplicaSetup;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.api.TimeoutReason;
import org.zinnia.consensus.api.UpgradeStatus;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.Priority;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.history.branch.LateCertificateRecorder;
import org.zinnia.history.feed.FeedCursor;
import org.zinnia.history.feed.FeedFilter;
import org.zinnia.history.feed.FeedReader;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.TrustState;
import org.zinnia.protocol.hash.MerkleTree;
import org.zinnia.simulator.adversary.Adversary;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.AdversaryEvent;
import org.zinnia.simulator.adversary.AdversaryHost;

/** One run of a replica from its start to its crash, with the environment that it sees. */
final class SimulatedReplica implements Environment, ReplicaListener {
  private static final int MAXIMUM_SYNC_MILLIS = 8;
  private static final int MAXIMUM_BACKGROUND_MILLIS = 20;
  private static final int MAXIMUM_CLOCK_SKEW_MILLIS = 3_600_000;

  private final Cluster cluster;
  private final Host host;
  private final Scheduler scheduler;
  private final Trace trace;
  private final long clockOffsetMillis;
  private final Set<PublicKey> connectedPeers = new HashSet<>();
  private final Deque<Runnable> deferredEvents = new ArrayDeque<>();
  private final Deque<Runnable> sharedWork = new ArrayDeque<>();

  /** Shared work changes no result, so its schedule must not change the run's other choices. */
  private final RandomGenerator sharedWorkRandom;

  private final Replica replica;
  private final ProcessChain chain;
  private final BranchRegistry branches;
  private final LateCertificateRecorder lateCertificates;
  private final @Nullable Adversary adversary;
  private @Nullable TrustState unsavedTrust;
  private UpgradeStatus upgradeStatus = UpgradeStatus.INITIAL;
  private boolean hasCommand;
  private boolean isTerminated;
  private boolean hasScheduledTasks;
  private long resumeMillis;
  private long timerMillis = Long.MAX_VALUE;

  SimulatedReplica(Cluster cluster, Host host) {
    this.cluster = cluster;
    this.host = host;
    scheduler = cluster.getScheduler();
    trace = cluster.getTrace();
    clockOffsetMillis = cluster.getRandom().nextInt(MAXIMUM_CLOCK_SKEW_MILLIS);
    sharedWorkRandom = new SplittableRandom(cluster.getOptions().seed() + clockOffsetMillis);
    adversary =
        host.isMalicious()
            ? new Adversary(
                host.getReplicaKeys().getFirst(),
                cluster.getOptions().config(),
                new AdversaryAdapter())
            : null;
    replica =
        new Replica(
            new ReplicaSetup(
                host.getConfig(),
                host.loadTrustState(),
                host.getTransportKey(),
                host.getReplicaKeys(),
                host.getDisk().getSignerState(),
                host.getDisk(),
                this,
                this,
                host.getRelease()));
    Executor core = event -> scheduleEvent(0, event);
    chain = new ProcessChain(host.getDisk(), replica, core);
    branches = new BranchRegistry(chain);
    lateCertificates = new LateCertificateRecorder(replica.getHead(), branches, core);
    scheduleTasks();
  }

  Replica getReplica() {
    return replica;
  }

  BranchRegistry getBranches() {
    return branches;
  }

  FeedReader openFeed(FeedFilter filter, FeedCursor cursor) {
    return new FeedReader(chain, branches, filter, cursor);
  }

  void terminate() {
    isTerminated = true;
  }

  void pause(long durationMillis) {
    resumeMillis = Math.max(resumeMillis, scheduler.getTimeMillis() + durationMillis);
    scheduler.scheduleAt(resumeMillis, this::runDeferredEvents);
  }

  boolean isPaused() {
    return scheduler.getTimeMillis() < resumeMillis;
  }

  void executeCommand(AdversaryCommand command) {
    if (adversary == null) {
      throw new IllegalStateException(
          "host=" + host + " is honest and cannot execute command=" + command);
    }
    if (!hasCommand) {
      hasCommand = true;
      runAdversaryTasks(adversary);
    }
    adversary.executeCommand(command);
  }

  void setConnected(PublicKey peer, boolean isConnected) {
    if (isConnected ? connectedPeers.add(peer) : connectedPeers.remove(peer)) {
      scheduleEvent(
          0,
          isConnected
              ? () -> replica.onPeerConnected(peer)
              : () -> replica.onPeerDisconnected(peer));
    }
  }

  void receiveMessage(PublicKey peer, Message message) {
    runEvent(
        () -> {
          if ((adversary == null || adversary.acceptInbound(peer, message))
              && !replica.isQuarantined(peer)) {

            replica.onMessage(peer, message);
          }
        });
  }

  /** Runs the replica's tasks once, after the other events of this instant. */
  void scheduleTasks() {
    if (!hasScheduledTasks) {
      hasScheduledTasks = true;
      scheduler.scheduleAfter(0, () -> runWhenResumed(this::runTasks));
    }
  }

  @Override
  public long getTimeMillis() {
    return scheduler.getTimeMillis() + clockOffsetMillis;
  }

  @Override
  public long getWallClockMillis() {
    return cluster.getBaseClockMillis()
        + Objects.requireNonNullElse(host.getWallClockOffsetMillis(), clockOffsetMillis);
  }

  @Override
  public long createNonce() {
    return cluster.getRandom().nextLong();
  }

  @Override
  public double getBulkBytesPerSecond(PublicKey peer) {
    return host.getBulkBytesPerSecond();
  }

  @Override
  public LinkCounts countCongestedLinks() {
    return host.getLinkCounts();
  }

  @Override
  public long getQueuedBytes(PublicKey peer, Priority priority) {
    return host.getQueuedBytes();
  }

  @Override
  public void send(List<PublicKey> peers, Message message) {
    if (!host.isMalicious()) {
      cluster.getObserver().onMessageSent(host, message);
    }
    if (adversary == null) {
      cluster.getNetwork().sendMessage(host, peers, message);
    } else {
      adversary.sendOutbound(peers, message);
    }
  }

  @Override
  public void saveTrustState(TrustState trust) {
    unsavedTrust = trust;
  }

  @Override
  public void syncStorage(byte @Nullable [] signerState, Runnable onDurable) {
    if (unsavedTrust != null) {
      host.saveTrustState(unsavedTrust);
      unsavedTrust = null;
    }
    host.getDisk().beginSync(signerState);
    scheduleEvent(
        1 + cluster.getRandom().nextInt(MAXIMUM_SYNC_MILLIS) + host.getDisk().takeStallMillis(),
        () -> {
          host.getDisk().completeSync();
          onDurable.run();
        });
  }

  @Override
  public void runSignatureTask(int entryCount, Runnable check, Runnable onFinished) {
    scheduleEvent(
        host.chargeSignatureChecks(entryCount),
        () -> {
          check.run();
          onFinished.run();
        });
  }

  @Override
  public boolean hasSpaceForBackfill() {
    return host.hasSpaceForBackfill();
  }

  @Override
  public KeyTableLimits getKeyTableLimits() {
    return cluster.getOptions().getKeyTableLimits();
  }

  /** The work and its result are separate events, so the replica can change between them. */
  @Override
  public <T> void runInBackground(Supplier<T> work, Consumer<T> onResult) {
    scheduleEvent(
        cluster.getRandom().nextInt(MAXIMUM_BACKGROUND_MILLIS),
        () -> {
          T result = work.get();
          scheduleEvent(
              cluster.getRandom().nextInt(MAXIMUM_BACKGROUND_MILLIS),
              () -> onResult.accept(result));
        });
  }

  /** Runs {@code work} before the caller does it, between later events, both, or never. */
  @Override
  public void shareWork(Runnable work) {
    if (sharedWorkRandom.nextBoolean()) {
      cluster.getCoverage().countEvent("WORK_SHARED");
      work.run();
    }
    if (sharedWorkRandom.nextBoolean()) {
      sharedWork.addLast(work);
    }
  }

  @Override
  public void onBlockCommitted(FullBlock block, @Nullable MerkleTree results) {
    BlockHeader header = block.getHeader();
    cluster.recordHorizon(header.getHorizon());
    trace.record(
        Trace.Level.COMMITS,
        host,
        () ->
            "commit e%d v%d h%d %.6s results=%d"
                .formatted(
                    header.epoch(),
                    header.view(),
                    header.height(),
                    header.computeId().hash(),
                    header.resultCount()));
    if (!host.isMalicious()) {
      cluster.getObserver().onBlockCommitted(host, block);
    }
  }

  @Override
  public void onRolledBack(long height) {
    trace.recordEvent(host, "rolled back to height " + height);
  }

  @Override
  public void onDisplacedConfirmation(Certificate certificate) {
    lateCertificates.onDisplacedConfirmation(certificate);
  }

  @Override
  public void onDisplacedCommit(Certificate certificate) {
    lateCertificates.onDisplacedCommit(certificate);
  }

  @Override
  public void onHeadChanged(ChainHead head) {
    lateCertificates.onHeadChanged(head);
    if (!host.isMalicious()) {
      cluster.recordHistory(head.history());
      cluster.getObserver().onHeadChanged(host, head);
    }
  }

  @Override
  public void onStatusChanged(ReplicaStatus status) {
    trace.record(
        host.isMalicious() ? Trace.Level.COMMITS : Trace.Level.EVENTS,
        host,
        () -> Trace.formatStatus(status));
  }

  @Override
  public void onUpgradeStatus(UpgradeStatus status) {
    upgradeStatus = status;
  }

  UpgradeStatus getUpgradeStatus() {
    return upgradeStatus;
  }

  @Override
  public void onViewTimedOut(long view, int leader, TimeoutReason reason) {
    cluster.getCoverage().countEvent("TIMEOUT_" + reason);
    trace.record(
        Trace.Level.COMMITS,
        host,
        () -> "timed out v%d of bank %d: %s".formatted(view, leader, reason));
  }

  @Override
  public void onMessageRejected(PublicKey peer, String messageType, String reason) {
    Host sender = cluster.findHost(peer);
    trace.record(
        sender.isMalicious() ? Trace.Level.MESSAGES : Trace.Level.EVENTS,
        host,
        () -> "rejected from " + sender + " " + messageType + ": " + reason);
  }

  private void runTasks() {
    hasScheduledTasks = false;
    while (!sharedWork.isEmpty() && sharedWorkRandom.nextBoolean()) {
      sharedWork.removeFirst().run();
    }
    host.getDisk().runIndexBuilder();
    long dueMillis =
        Math.max(replica.runTasks() - clockOffsetMillis, scheduler.getTimeMillis() + 1);
    if (dueMillis < timerMillis) {
      timerMillis = dueMillis;
      scheduler.scheduleAt(
          dueMillis,
          () -> {
            if (timerMillis == dueMillis) {
              timerMillis = Long.MAX_VALUE;
              scheduleTasks();
            }
          });
    }
  }

  private void runAdversaryTasks(Adversary current) {
    current.runTasks();
    scheduler.scheduleAfter(
        Adversary.TICK_MILLIS, () -> runWhenResumed(() -> runAdversaryTasks(current)));
  }

  private void scheduleEvent(long delayMillis, Runnable event) {
    scheduler.scheduleAfter(delayMillis, () -> runEvent(event));
  }

  private void runEvent(Runnable event) {
    runWhenResumed(
        () -> {
          event.run();
          scheduleTasks();
        });
  }

  private void runWhenResumed(Runnable event) {
    deferredEvents.addLast(event);
    runDeferredEvents();
  }

  private void runDeferredEvents() {
    while (!isTerminated && !isPaused() && !deferredEvents.isEmpty()) {
      cluster.setActiveHost(host);
      deferredEvents.removeFirst().run();
    }
  }

  private final class AdversaryAdapter implements AdversaryHost {
    @Override
    public long getTimeMillis() {
      return scheduler.getTimeMillis();
    }

    @Override
    public SigningKey getAdminKey() {
      return SimulatedConsortium.getGatewayKey(Ids.createAdminId(host.getBank()));
    }

    @Override
    public ChainHead getHead() {
      return replica.getHead();
    }

    @Override
    public void send(List<PublicKey> peers, Message message) {
      cluster.getNetwork().sendMessage(host, peers, message);
    }

    @Override
    public void reportEvent(AdversaryEvent event) {
      cluster.addAdversaryEvent(host, event);
    }
  }
}
