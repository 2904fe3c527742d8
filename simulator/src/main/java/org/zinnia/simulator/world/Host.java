package org.zinnia.simulator.world;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.Environment;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.api.UpgradeStatus;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.history.feed.FeedCursor;
import org.zinnia.history.feed.FeedFilter;
import org.zinnia.history.feed.FeedReader;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.TrustState;
import org.zinnia.protocol.release.Release;
import org.zinnia.simulator.adversary.AdversaryCommand;

/** A simulated machine: its keys, its disk, and the replica process that runs on it, if any. */
public final class Host {
  private final Cluster cluster;
  private final int index;
  private final int bank;
  private final PublicKey transportKey;
  private final boolean isMalicious;
  private List<SigningKey> replicaKeys;
  private MemoryDisk disk;

  /** Kept beside the signer state, and lost or rolled back with it. */
  private @Nullable TrustState savedTrust;

  private ReplicaConfig config;
  private Release release = Release.CURRENT;
  private @Nullable SimulatedReplica process;
  private @Nullable Long wallClockOffsetMillis;
  private long queuedBytes;
  private double bulkBytesPerSecond = Double.POSITIVE_INFINITY;
  private Environment.LinkCounts linkCounts = new Environment.LinkCounts(0, 0);
  private int signaturesPerSecond = Integer.MAX_VALUE;
  private long signatureCheckCount;
  private boolean hasSpaceForBackfill = true;

  Host(
      Cluster cluster,
      int index,
      int bank,
      PublicKey transportKey,
      List<SigningKey> replicaKeys,
      MemoryDisk disk) {
    this.cluster = cluster;
    this.index = index;
    this.bank = bank;
    this.transportKey = transportKey;
    this.replicaKeys = replicaKeys;
    this.disk = disk;

    config = cluster.getOptions().config();
    wallClockOffsetMillis = cluster.getOptions().retention() == null ? null : 0L;
    isMalicious =
        cluster.getOptions().malicious().contains(bank)
            && transportKey.equals(SimulatedConsortium.getTransportKey(bank));
  }

  /** Does nothing if the replica is running. */
  public void startReplica() {
    if (process == null) {
      cluster.getTrace().recordEvent(this, "start");
      cluster.getObserver().onReplicaStarting(this);
      process = new SimulatedReplica(cluster, this);
      cluster.getNetwork().updateConnections();
    }
  }

  /** Cuts the power. Does nothing if the replica is not running. */
  public void crashReplica() {
    if (process != null) {
      cluster.getTrace().recordEvent(this, disk.isSyncing() ? "crash during a sync" : "crash");
      process.terminate();
      process = null;
      disk.loseUnsyncedWrites(cluster.getRandom());
      cluster.getNetwork().updateConnections();
    }
  }

  /** Crashes the replica and exchanges its disk. */
  public void replaceDisk(MemoryDisk otherDisk) {
    crashReplica();
    cluster
        .getTrace()
        .recordEvent(
            this,
            "disk replaced: tip="
                + otherDisk.getCommittedTip()
                + " hasSignerState="
                + (otherDisk.getSignerState() != null));
    if (!Arrays.equals(disk.getSignerState(), otherDisk.getSignerState())) {
      savedTrust = null;
    }
    disk = otherDisk;
  }

  /** By default each start draws an offset, and in a run with a retention it is 0. */
  public void setWallClockOffsetMillis(long offsetMillis) {
    wallClockOffsetMillis = offsetMillis;
  }

  @Nullable Long getWallClockOffsetMillis() {
    return wallClockOffsetMillis;
  }

  /** Takes effect at the next start. */
  public void setReplicaKeys(List<SigningKey> keys) {
    replicaKeys = List.copyOf(keys);
  }

  /** Takes effect at the next start. */
  public void setConfig(ReplicaConfig otherConfig) {
    config = otherConfig;
  }

  /** The replica must be stopped. */
  public void setRelease(Release otherRelease) {
    release = otherRelease;
  }

  public Release getRelease() {
    return release;
  }

  /** Returns what the running replica has last reported. */
  public UpgradeStatus getUpgradeStatus() {
    return getRunningProcess().getUpgradeStatus();
  }

  /** Honest hosts of different protocol versions refuse each other. A malicious one speaks all. */
  boolean isCompatibleWith(Host peer) {
    return release.protocolVersion() == peer.release.protocolVersion()
        || isMalicious
        || peer.isMalicious;
  }

  ReplicaConfig getConfig() {
    return config;
  }

  /** Defers every event of a running replica. Its connections stay open. */
  public void pauseReplica(long durationMillis) {
    if (process != null) {
      cluster.getTrace().recordEvent(this, "pause for " + durationMillis + " ms");
      process.pause(durationMillis);
    }
  }

  /** The host must be malicious. A command is lost if the replica is not running, or at a crash. */
  public void executeCommand(AdversaryCommand command) {
    if (process != null) {
      process.executeCommand(command);
    }
  }

  /** Returns the running replica for reading; change it through {@link #callReplica}. */
  public Replica getReplica() {
    return getRunningProcess().getReplica();
  }

  /** Calls the running replica as its core thread would, and lets it run its tasks afterwards. */
  public void callReplica(Consumer<Replica> call) {
    getRunningProcess().scheduleTasks();
    call.accept(getReplica());
  }

  public ChainReader createReader() {
    return new ChainReader(disk, getReplica().getHead());
  }

  /** The feed belongs to the running process, so a restart needs a new one from its cursor. */
  public FeedReader openFeed(FeedFilter filter, FeedCursor cursor) {
    return getRunningProcess().openFeed(filter, cursor);
  }

  public BranchRegistry getBranches() {
    return getRunningProcess().getBranches();
  }

  public boolean isRunning() {
    return process != null;
  }

  /** Returns whether the replica is running and not paused. */
  public boolean isResponsive() {
    return process != null && !process.isPaused();
  }

  public boolean isMalicious() {
    return isMalicious;
  }

  public Cluster getCluster() {
    return cluster;
  }

  public int getBank() {
    return bank;
  }

  public PublicKey getTransportKey() {
    return transportKey;
  }

  public List<SigningKey> getReplicaKeys() {
    return replicaKeys;
  }

  public void setSpaceForBackfill(boolean hasSpace) {
    hasSpaceForBackfill = hasSpace;
  }

  boolean hasSpaceForBackfill() {
    return hasSpaceForBackfill;
  }

  public MemoryDisk getDisk() {
    return disk;
  }

  TrustState loadTrustState() {
    EpochHistory anchor = cluster.getAnchor();
    return savedTrust == null
        ? TrustState.of(anchor)
        : TrustState.restore(anchor, savedTrust.encode());
  }

  void saveTrustState(TrustState trust) {
    savedTrust = trust;
  }

  int getIndex() {
    return index;
  }

  @Nullable SimulatedReplica getProcess() {
    return process;
  }

  void setConnected(PublicKey peer, boolean isConnected) {
    getRunningProcess().setConnected(peer, isConnected);
  }

  private SimulatedReplica getRunningProcess() {
    if (process == null) {
      throw new IllegalStateException("host=" + this + " is not running");
    }
    return process;
  }

  /** Returns "r3" for an honest replica, "m3" for a malicious one, and "m3'" for its twin. */
  @Override
  public String toString() {
    return (isMalicious ? "m" : "r") + bank + (index == bank ? "" : "'");
  }

  /** Makes every lane of this host's links report a backlog, without delaying any message. */
  public void setQueuedBytes(long byteCount) {
    queuedBytes = byteCount;
  }

  /** Makes this host report a limit for bulk data, without delaying any message. */
  public void setBulkBytesPerSecond(double bytesPerSecond) {
    bulkBytesPerSecond = bytesPerSecond;
  }

  double getBulkBytesPerSecond() {
    return bulkBytesPerSecond;
  }

  /** Makes this host report congested links, without delaying any message. */
  public void setLinkCounts(Environment.LinkCounts counts) {
    linkCounts = counts;
  }

  Environment.LinkCounts getLinkCounts() {
    return linkCounts;
  }

  /** Limits the rate at which this host checks the entries of arrived batches. */
  public void setSignaturesPerSecond(int rate) {
    signaturesPerSecond = rate;
  }

  public long getSignatureCheckCount() {
    return signatureCheckCount;
  }

  /** Returns the duration of the checks in milliseconds. */
  long chargeSignatureChecks(int entryCount) {
    signatureCheckCount += entryCount;
    return Math.round(1_000.0 * entryCount / signaturesPerSecond);
  }

  long getQueuedBytes() {
    return queuedBytes;
  }
}
