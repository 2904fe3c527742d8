package org.zinnia.simulator.world;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.FormerSeats;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.adversary.AdversaryEvent;

/**
 * Everything in one simulated world. It is a function of its options and of the calls made on it.
 */
public final class Cluster {
  private static final int GATEWAY_TICK_MILLIS = 300;

  private final ClusterOptions options;
  private long wallClockOffsetMillis;
  private final Scheduler scheduler = new Scheduler();
  private final RandomGenerator random;
  private final Trace trace;
  private final Network network;
  private final EpochHistory genesisHistory;
  private final ClusterObserver observer;
  private final List<SimulatedGateway> gateways = new ArrayList<>();
  private final List<AdversaryEvent> adversaryEvents = new ArrayList<>();
  private final List<Receipt> hiddenReceipts = new ArrayList<>();
  private final List<Group> withheldGroups = new ArrayList<>();
  private final Coverage coverage = new Coverage();
  private EpochHistory anchor;
  private EpochHistory newestHistory;
  private @Nullable Host activeHost;
  private double transferProbability;
  private double withholdingProbability;
  private long skippedMillis;
  private Horizon highestHorizon = Horizon.ZERO;

  /** Creates one stopped host for each bank, with a new disk. */
  public Cluster(
      ClusterOptions options,
      ClusterObserver observer,
      Trace.Level traceLevel,
      Consumer<String> traceOutput) {
    this.options = options;
    this.observer = observer;
    random = new SplittableRandom(options.seed());
    trace = new Trace(traceLevel, scheduler, traceOutput);
    network = new Network(scheduler, random, trace, options);
    genesisHistory = SimulatedConsortium.createHistory(options);
    // Time 0 is the expiry time of a horizon that has not moved.
    skippedMillis = options.retention() == null ? 0 : Duration.ofDays(1).toMillis();
    anchor = genesisHistory;
    newestHistory = genesisHistory;
    for (int bank = 0; bank < options.replicaCount(); bank++) {
      addHost(
          bank,
          SimulatedConsortium.getTransportKey(bank),
          List.of(SimulatedConsortium.getReplicaKey(bank)),
          new MemoryDisk(SignerState.createInitial().encode()));
    }
    for (Genesis.Gateway registration : genesisHistory.getGenesis().gateways()) {
      if (Ids.getGatewayIndex(registration.gatewayId()) <= SimulatedConsortium.GATEWAYS_PER_BANK) {
        SimulatedGateway gateway = new SimulatedGateway(this, registration.gatewayId());
        gateways.add(gateway);
        scheduleGateway(gateway);
      }
    }
  }

  /** Adds a stopped host. With a transport key that is in use, it is a twin. */
  public Host addHost(
      int bank, PublicKey transportKey, List<SigningKey> replicaKeys, MemoryDisk disk) {
    Host host = new Host(this, getHosts().size(), bank, transportKey, replicaKeys, disk);
    network.addHost(host);
    return host;
  }

  /** Adds a stopped host with the keys and a copy of the disk of {@code original}. */
  public Host addTwin(Host original) {
    MemoryDisk disk = original.getDisk();
    return addHost(
        original.getBank(),
        original.getTransportKey(),
        original.getReplicaKeys(),
        disk.copyWithSignerState(disk.getSignerState()));
  }

  /** Sets how often a replica keeps the groups of a simulated gateway instead of batching them. */
  public void setWithholdingProbability(double probability) {
    withholdingProbability = probability;
  }

  boolean drawWithholding() {
    return withholdingProbability > 0 && random.nextDouble() < withholdingProbability;
  }

  /** Records a signed group that a replica has received and has not batched. */
  public void addWithheldGroup(Group group) {
    withheldGroups.add(group);
  }

  public List<Group> getWithheldGroups() {
    return Collections.unmodifiableList(withheldGroups);
  }

  public Coverage getCoverage() {
    return coverage;
  }

  /** Adds {@code durationMillis} to every wall clock. No timer expires because of it. */
  public void advanceWallClocks(long durationMillis) {
    trace.recordEvent("script", "all clocks skip " + durationMillis + " ms");
    skippedMillis += durationMillis;
  }

  /** Returns the time of a wall clock without an offset. */
  long getBaseClockMillis() {
    return scheduler.getTimeMillis() + skippedMillis;
  }

  /**
   * Returns the creation time of a new order. Block time follows a skip of the clocks with a delay,
   * so this is at most the committed block time of each responsive honest replica.
   */
  public long getOrderTimeMillis() {
    long timeMillis = getBaseClockMillis();
    for (Host host : options.retention() == null ? List.<Host>of() : getHonestHosts()) {
      BlockHeader header = host.isResponsive() ? findTipHeader(host) : null;
      if (header != null && header.height() > 0) {
        timeMillis = Math.min(timeMillis, header.timestampMillis());
      }
    }
    return timeMillis;
  }

  /** Returns the highest height and the latest expiry time of any committed block's horizon. */
  public Horizon getHighestHorizon() {
    return highestHorizon;
  }

  void recordHorizon(Horizon horizon) {
    highestHorizon =
        new Horizon(
            Math.max(highestHorizon.height(), horizon.height()),
            Math.max(highestHorizon.expiryMillis(), horizon.expiryMillis()));
  }

  /** Sets the mean number of new transfers a second of each gateway, at most about 3. */
  public void setTransferRate(double transfersPerSecond) {
    transferProbability = transfersPerSecond * GATEWAY_TICK_MILLIS / 1000;
  }

  /** Gives a running replica the certificate of {@code receipt}, unless it lacks that epoch. */
  public void presentReceipt(Host host, Receipt receipt) {
    activeHost = host;
    ChainHead head = host.getReplica().getHead();
    Certificate certificate = receipt.blockProof().certificate();
    if (receipt.getEpoch() <= head.history().getEpoch()
        && host.getBranches().isEvidence(head, certificate)) {
      host.getBranches().presentCertificate(head, certificate, LateCertificates.OPERATOR);
    }
  }

  /** Returns the first host of {@code bank}. */
  public Host getHost(int bank) {
    return getHosts().get(bank);
  }

  public List<Host> getHosts() {
    return network.getHosts();
  }

  /** Returns the first host of each of {@code banks}. */
  public List<Host> getHosts(BankSet banks) {
    return Arrays.stream(banks.toArray()).mapToObj(this::getHost).toList();
  }

  /** Omits the machines whose transport key the newest epoch has revoked. */
  public List<Host> getHonestHosts() {
    Set<PublicKey> revokedKeys = FormerSeats.findRevokedTransportKeys(newestHistory);
    return getHosts().stream()
        .filter(host -> !host.isMalicious() && !revokedKeys.contains(host.getTransportKey()))
        .toList();
  }

  public BankSet getHonestBanks() {
    return genesisHistory.getCommittee().getBanks().subtract(options.malicious());
  }

  public List<SimulatedGateway> getGateways() {
    return Collections.unmodifiableList(gateways);
  }

  /** Returns every receipt that a gateway holds, withheld ones included. */
  public List<Receipt> listReceipts() {
    return Stream.concat(
            gateways.stream().flatMap(gateway -> gateway.getReceipts().stream()),
            hiddenReceipts.stream())
        .toList();
  }

  /**
   * Returns the time of a correct clock outside the replicas, whose own clocks differ widely. It
   * keeps pace with the latest block time of any honest replica, and never falls.
   */
  public long getWallClockMillis() {
    long nowMillis = getBaseClockMillis();
    for (Host host : getHonestHosts()) {
      BlockHeader header = findTipHeader(host);
      if (header != null) {
        wallClockOffsetMillis =
            Math.max(wallClockOffsetMillis, header.timestampMillis() - nowMillis);
      }
    }
    return nowMillis + wallClockOffsetMillis;
  }

  public List<Receipt> getHiddenReceipts() {
    return Collections.unmodifiableList(hiddenReceipts);
  }

  public List<AdversaryEvent> getAdversaryEvents() {
    return Collections.unmodifiableList(adversaryEvents);
  }

  /** Returns the host whose code ran last, to attribute an exception. */
  public @Nullable Host getActiveHost() {
    return activeHost;
  }

  public ClusterOptions getOptions() {
    return options;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public Trace getTrace() {
    return trace;
  }

  public Network getNetwork() {
    return network;
  }

  public EpochHistory getGenesisHistory() {
    return genesisHistory;
  }

  /** Returns the longest epoch history that an honest replica has held. */
  public EpochHistory getNewestHistory() {
    return newestHistory;
  }

  /** Sets the trust anchor with which each replica starts from now on. */
  public void setAnchor(EpochHistory trustAnchor) {
    anchor = trustAnchor;
  }

  EpochHistory getAnchor() {
    return anchor;
  }

  void recordHistory(EpochHistory history) {
    newestHistory = history.getEpoch() > newestHistory.getEpoch() ? history : newestHistory;
  }

  ClusterObserver getObserver() {
    return observer;
  }

  void setActiveHost(Host host) {
    activeHost = host;
  }

  Host findHost(PublicKey transportKey) {
    for (Host host : getHosts()) {
      if (host.getTransportKey().equals(transportKey)) {
        return host;
      }
    }
    throw new IllegalArgumentException("no host has transportKey=" + transportKey);
  }

  void addAdversaryEvent(Host host, AdversaryEvent event) {
    adversaryEvents.add(event);
    if (event instanceof AdversaryEvent.HiddenReceipt(Receipt receipt)) {
      trace.recordEvent(
          host,
          "hidden receipt "
              + Trace.formatStatement(receipt.blockProof().certificate().statement()));
      receipt.verify(host.getReplica().getHead().history());
      hiddenReceipts.add(receipt);
      gateways.stream()
          .filter(gateway -> gateway.getGatewayId() == receipt.content().gatewayId())
          .forEach(gateway -> gateway.addWithheldReceipt(receipt));
    } else {
      trace.record(Trace.Level.COMMITS, host, event::toString);
    }
  }

  private static @Nullable BlockHeader findTipHeader(Host host) {
    BlockId tip = host.getDisk().getCommittedTip();
    return tip == null || !host.getDisk().isIntact(tip) ? null : host.getDisk().getHeader(tip);
  }

  private void scheduleGateway(SimulatedGateway gateway) {
    scheduler.scheduleAfter(
        random.nextInt(GATEWAY_TICK_MILLIS / 2, GATEWAY_TICK_MILLIS * 3 / 2),
        () -> {
          if (random.nextDouble() < transferProbability) {
            gateway.createTransfer();
          }
          gateway.contactRandomReplica();
          scheduleGateway(gateway);
        });
  }
}
