package org.zinnia.simulator;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.invariant.FinalAudit;
import org.zinnia.simulator.invariant.Invariant;
import org.zinnia.simulator.invariant.InvariantViolation;
import org.zinnia.simulator.invariant.SafetyMonitor;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.Network;
import org.zinnia.simulator.world.SimulatedConsortium;
import org.zinnia.simulator.world.SimulatedGateway;
import org.zinnia.simulator.world.Trace;

/**
 * A simulated cluster under the invariant checks, and the steps from which scripts are written. Any
 * method that advances the time throws {@link InvariantViolation} as soon as a promise is broken.
 */
public final class Simulation {
  private static final long STATUS_CHECK_MILLIS = 200;
  private static final long AUDIT_INTERVAL_MILLIS = 400;
  private static final long OPTIONAL_CONVERGENCE_MILLIS = 10_000;
  private static final long REQUIRED_CONVERGENCE_MILLIS = 180_000;
  private static final long FINALITY_MILLIS = 20_000;

  private final SafetyMonitor monitor;
  private final Cluster cluster;
  private final GovernanceDriver governanceDriver;
  private long statusCheckMillis;
  private int waivedEpoch = -1;
  private int replacementEpoch = -1;

  /** Starts every replica, with no load and no trace. */
  public Simulation(ClusterOptions options) {
    this(options, Trace.Level.OFF, _ -> {});
  }

  public Simulation(ClusterOptions options, Trace.Level traceLevel, Consumer<String> traceOutput) {
    monitor = new SafetyMonitor(options);
    cluster = new Cluster(options, monitor, traceLevel, traceOutput);
    governanceDriver = new GovernanceDriver(cluster);
    cluster.getTrace().recordEvent("run", options.toString());
    cluster.getHosts().forEach(Host::startReplica);
  }

  public Cluster getCluster() {
    return cluster;
  }

  public SafetyMonitor getMonitor() {
    return monitor;
  }

  public GovernanceDriver getGovernanceDriver() {
    return governanceDriver;
  }

  /** Returns whether {@link #finishRun} had to submit a waiver. */
  public boolean hasNeededWaiver() {
    return waivedEpoch >= 0;
  }

  public Network getNetwork() {
    return cluster.getNetwork();
  }

  public Host getHost(int bank) {
    return cluster.getHost(bank);
  }

  public ReplicaStatus getStatus(int bank) {
    return getHost(bank).getReplica().getStatus();
  }

  public long getTimeMillis() {
    return cluster.getScheduler().getTimeMillis();
  }

  public void runFor(long durationMillis) {
    tryRunUntil(() -> false, durationMillis);
  }

  /** Tests {@code condition} after each instant, and returns whether it became true in time. */
  public boolean tryRunUntil(BooleanSupplier condition, long timeoutMillis) {
    long limitMillis = getTimeMillis() + timeoutMillis;
    while (!condition.getAsBoolean()) {
      if (getTimeMillis() >= limitMillis) {
        return false;
      }
      cluster.getScheduler().runNextInstant(limitMillis);
      if (getTimeMillis() >= statusCheckMillis) {
        statusCheckMillis = getTimeMillis() + STATUS_CHECK_MILLIS;
        checkPeriodicInvariants();
      }
    }
    return true;
  }

  /** Throws unless {@code condition} becomes true within {@code timeoutMillis}. */
  public void runUntil(BooleanSupplier condition, long timeoutMillis) {
    if (!tryRunUntil(condition, timeoutMillis)) {
      throw new AssertionError(
          "the condition is false after timeoutMillis=" + timeoutMillis + formatStatuses());
    }
  }

  /**
   * Runs until every running honest replica is writable and has committed {@code blockCount} more
   * blocks.
   */
  public void runUntilCommitted(int blockCount) {
    List<Host> hosts = cluster.getHonestHosts().stream().filter(Host::isRunning).toList();
    long height =
        blockCount
            + hosts.stream()
                .mapToLong(host -> host.getReplica().getStatus().committedTip().height())
                .max()
                .orElseThrow();
    runUntil(
        () ->
            hosts.stream()
                .map(host -> host.getReplica().getStatus())
                .allMatch(
                    status -> status.isWritable() && status.committedTip().height() >= height),
        REQUIRED_CONVERGENCE_MILLIS);
  }

  /** Makes the other replicas decline until {@code bank} leads at every running honest replica. */
  public void moveLeadTo(int bank) {
    if (!tryMoveLeadTo(bank, REQUIRED_CONVERGENCE_MILLIS)) {
      throw new AssertionError("bank=" + bank + " did not get the lead" + formatStatuses());
    }
  }

  boolean tryMoveLeadTo(int bank, long timeoutMillis) {
    setDeclining(host -> host.getBank() != bank);
    List<Host> hosts = cluster.getHonestHosts().stream().filter(Host::isRunning).toList();
    boolean isLeading =
        tryRunUntil(
            () ->
                hosts.stream()
                    .filter(Host::isRunning)
                    .allMatch(host -> host.getReplica().getStatus().leader() == bank),
            timeoutMillis);
    setDeclining(_ -> false);
    return isLeading;
  }

  /** Signs with the genesis key of {@code bank}, under no signing rule. */
  public Vote signVote(int bank, Statement statement) {
    return Vote.sign(
        cluster.getGenesisHistory().getChainId(),
        statement,
        bank,
        getHost(bank).getReplicaKeys().getFirst());
  }

  public OrderingMessage.Proposal signProposal(int bank, Block block) {
    return new OrderingMessage.Proposal(
        block, signVote(bank, Statement.forBlock(StatementKind.PREPARE, block.header())));
  }

  public Certificate signCertificate(BankSet signers, Statement statement) {
    return Certificate.of(statement, signers, bank -> signVote(bank, statement).signature());
  }

  /** Returns a proof that the genesis keys of {@code culprits} signed two blocks of one rank. */
  public Proof signEquivocation(BankSet culprits) {
    Statement first =
        Statement.forBlock(StatementKind.PREPARE, cluster.getGenesisHistory().getStartHeader(0));
    Statement second =
        new Statement(
            first.kind(),
            0,
            Instance.MAIN,
            first.rank(),
            Digest.ZERO,
            Rank.ZERO,
            false,
            Digest.ZERO);
    return new Proof(
        first,
        second,
        null,
        Arrays.stream(culprits.toArray())
            .mapToObj(
                bank ->
                    new Proof.Culprit(
                        SimulatedConsortium.getReplicaKey(bank).getPublicKey(),
                        signVote(bank, first).signature(),
                        signVote(bank, second).signature()))
            .toList());
  }

  /** Sends over the links of {@code sender}, without the knowledge of its replica. */
  public void injectMessage(int sender, BankSet receivers, Message message) {
    List<PublicKey> peers =
        cluster.getHosts(receivers.subtract(BankSet.of(sender))).stream()
            .map(Host::getTransportKey)
            .toList();
    getNetwork().sendMessage(getHost(sender), peers, message);
  }

  /** Gossips {@code certificate} in an otherwise empty status of the newest epoch. */
  public void sendCertificate(int sender, BankSet receivers, Certificate certificate) {
    int epoch = cluster.getNewestHistory().getEpoch();
    injectMessage(
        sender,
        receivers,
        new GossipMessage.Status(
            0, epoch, BankSet.EMPTY, 0, BankSet.EMPTY, 0, List.of(certificate), List.of()));
  }

  public void setMisbehavior(BankSet banks, AdversaryCommand.Misbehave command) {
    cluster.getTrace().recordEvent("script", banks + " " + command);
    cluster.getHosts().stream()
        .filter(host -> host.isMalicious() && banks.contains(host.getBank()))
        .forEach(host -> host.executeCommand(command.withAccomplices(banks)));
  }

  /** Commands the malicious replicas, and partitions the honest ones and the gateways. */
  public void startFork(AdversaryCommand.Fork plan) {
    cluster.getTrace().recordEvent("script", plan.toString());
    cluster.getHosts(plan.malicious()).forEach(host -> host.executeCommand(plan));
    getNetwork()
        .partitionHosts(
            cluster.getHosts(plan.firstSide()), cluster.getHosts(plan.secondSide()), false);
    splitGateways(cluster.getHosts(plan.firstSide()), cluster.getHosts(plan.secondSide()));
  }

  /**
   * Gives each side one unmodified instance of every malicious replica, and returns the new
   * instances.
   */
  public List<Host> startTwins(BankSet firstSide, BankSet secondSide) {
    List<Host> twins =
        cluster.getHosts(cluster.getOptions().malicious()).stream().map(cluster::addTwin).toList();
    getNetwork()
        .partitionHosts(
            cluster.getHosts(firstSide.union(cluster.getOptions().malicious())),
            Stream.concat(cluster.getHosts(secondSide).stream(), twins.stream()).toList(),
            false);
    twins.forEach(Host::startReplica);
    splitGateways(cluster.getHosts(firstSide), cluster.getHosts(secondSide));
    return twins;
  }

  /** Lets the malicious replicas agree with both sides until {@link #healNetwork}. */
  public void startEchoAttack(BankSet firstSide, BankSet secondSide) {
    cluster.getTrace().recordEvent("script", "echo attack on " + firstSide + " and " + secondSide);
    getNetwork().addFilter(new EchoAttacker(this, List.of(firstSide, secondSide)));
    getNetwork().partitionHosts(cluster.getHosts(firstSide), cluster.getHosts(secondSide), false);
    splitGateways(cluster.getHosts(firstSide), cluster.getHosts(secondSide));
  }

  /** Ends forks, partitions, filters and message loss. Misbehavior modes stay. */
  public void healNetwork() {
    cluster
        .getHosts(cluster.getOptions().malicious())
        .forEach(host -> host.executeCommand(new AdversaryCommand.Heal()));
    cluster.getGateways().forEach(gateway -> gateway.setReachableHosts(null));
    getNetwork().removeFilters();
    getNetwork().healPartitions();
    getNetwork().setConditions(Network.Conditions.RELIABLE);
    getNetwork().releaseHeldMessages();
  }

  /** Starts every honest replica that is stopped, and resumes its index builder. */
  void restoreHonestHosts() {
    for (Host host : cluster.getHonestHosts()) {
      host.getDisk().resumeIndexBuilder();
      host.startReplica();
    }
  }

  /**
   * Heals the network, starts every honest replica, replaces the load by one last transfer of each
   * gateway, presents all receipts, and checks the invariants of the final state.
   *
   * @return the dispositions of the displaced receipts, or null if writes did not resume and need
   *     not
   */
  public @Nullable Map<Disposition, Integer> finishRun() {
    healNetwork();
    restoreHonestHosts();
    cluster.setTransferRate(0);
    cluster.getGateways().forEach(SimulatedGateway::createLastTransfer);
    recordHiddenCommits();
    FinalAudit audit = new FinalAudit(cluster, monitor);
    long startMillis = getTimeMillis();
    while (true) {
      audit.presentReceipts();
      audit.reportCorruptBlocks();
      long earlierEntryCount = audit.getHighestEntryCount();
      runFor(AUDIT_INTERVAL_MILLIS);
      long elapsedMillis = getTimeMillis() - startMillis;
      boolean isExpired = elapsedMillis >= REQUIRED_CONVERGENCE_MILLIS;
      String unmetCondition = audit.findUnmetCondition();
      if (unmetCondition == null && tryCheckConvergence(audit, isExpired, earlierEntryCount)) {
        checkFinality(audit);
        return audit.countDispositions();
      }
      if (isExpired) {
        audit.checkProofs();
        if (audit.isConvergenceRequired()) {
          if (!trySubmitWaiver(audit) && !tryReplaceRekeyedCulprits(audit)) {
            throw new InvariantViolation(
                Invariant.WRITES_RESUME,
                "%d ms after the last fault, %s".formatted(elapsedMillis, unmetCondition),
                null);
          }
          startMillis = getTimeMillis();
        }
      }
      if (unmetCondition != null
          && elapsedMillis >= OPTIONAL_CONVERGENCE_MILLIS
          && !audit.isConvergenceRequired()
          && !audit.isProofOutstanding()) {
        return null;
      }
    }
  }

  /** Returns one line for each host, each preceded by a line break. */
  public String formatStatuses() {
    return cluster.getHosts().stream()
        .map(
            host ->
                "\n  "
                    + host
                    + " "
                    + (host.isRunning()
                        ? Trace.formatStatus(host.getReplica().getStatus())
                        : "is stopped"))
        .collect(Collectors.joining());
  }

  private void checkFinality(FinalAudit audit) {
    long height = audit.getHighestHeight();
    if (audit.isFinalityRequired()
        && !tryRunUntil(() -> audit.listHostsNotFinalAt(height).isEmpty(), FINALITY_MILLIS)) {
      throw new InvariantViolation(
          Invariant.FINALITY_RESUMES,
          "%d ms after writes resumed, %s lack a checkpoint or a final block at height %d"
              .formatted(FINALITY_MILLIS, audit.listHostsNotFinalAt(height), height),
          null);
    }
  }

  /**
   * A replica can lag or still lack a proof, so a failed check counts only at the timeout. While
   * malicious banks keep adding entries, the tips may never be equal at one instant. So the last
   * attempt requires the {@code earlierEntryCount} entries that were committed one interval ago.
   */
  private static boolean tryCheckConvergence(
      FinalAudit audit, boolean isLastAttempt, long earlierEntryCount) {
    try {
      audit.checkProofs();
      audit.checkConvergence(isLastAttempt ? earlierEntryCount : Long.MAX_VALUE);
      return true;
    } catch (InvariantViolation violation) {
      if (isLastAttempt) {
        throw violation;
      }
      return false;
    }
  }

  /** Does what the operators must do when unproven seats block an epoch, once for each epoch. */
  private boolean trySubmitWaiver(FinalAudit audit) {
    int epoch = cluster.getNewestHistory().getEpoch();
    BankSet seats = audit.getBlockedSeats().findWaiverSeats();
    if (seats == null && governanceDriver.getLastWaiverEpoch() < epoch) {
      seats = audit.getBlockedSeats().findSeatsOfStalledChange();
    }
    if (seats == null || epoch == waivedEpoch) {
      return false;
    }
    waivedEpoch = epoch;
    governanceDriver.submitChange(epoch, List.of());
    governanceDriver.submitWaiver(epoch, seats);
    return true;
  }

  /** Does what the operators must do when re-keyed culprits block an epoch, once for each epoch. */
  private boolean tryReplaceRekeyedCulprits(FinalAudit audit) {
    Committee committee = cluster.getNewestHistory().getCommittee();
    int epoch = committee.getEpoch();
    BankSet culprits = audit.getBlockedSeats().findRekeyedCulprits();
    if (culprits.isEmpty() || epoch == replacementEpoch) {
      return false;
    }
    replacementEpoch = epoch;
    governanceDriver.submitChange(
        epoch,
        Arrays.stream(culprits.toArray())
            .limit(Thresholds.getMaximumFreshSeats(committee.getSize()))
            .mapToObj(bank -> governanceDriver.addCleanMachine(bank, epoch))
            .toList());
    return true;
  }

  private void setDeclining(Predicate<Host> isDeclining) {
    cluster.getHosts().stream()
        .filter(Host::isRunning)
        .forEach(host -> host.callReplica(replica -> replica.setDeclining(isDeclining.test(host))));
  }

  private void recordHiddenCommits() {
    cluster
        .getHiddenReceipts()
        .forEach(
            receipt -> monitor.addCommittedHeader(receipt.blockProof().header(), "the adversary"));
  }

  private void checkPeriodicInvariants() {
    recordHiddenCommits();
    for (Host host : cluster.getHosts()) {
      if (!host.isMalicious() && host.isResponsive()) {
        monitor.checkStatus(host);
      }
    }
  }

  /** Each bank has a gateway on each side, so that both sides spend from the same accounts. */
  private void splitGateways(List<Host> firstSide, List<Host> secondSide) {
    for (SimulatedGateway gateway : cluster.getGateways()) {
      gateway.setReachableHosts(
          Ids.getGatewayIndex(gateway.getGatewayId()) % 2 == 0 ? firstSide : secondSide);
    }
  }
}
