package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.engine.LeaderSchedule;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.ManifestPage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.adversary.Messages;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.MessageFilter;
import org.zinnia.simulator.world.Trace;

/** A simulation that records every vote, and whose filters do not apply to injected messages. */
final class ScriptedCluster {
  static final long TIMEOUT_MILLIS = 120_000;

  /** The system property {@code seed} repeats all scripts with other delays and leaders. */
  private static final long SEED = Long.getLong("seed", 1);

  /** Selects messages by their sender, receiver and content. */
  @FunctionalInterface
  interface MessageMatcher {
    boolean matches(Host sender, Host receiver, Message message);
  }

  final Simulation simulation;
  final Cluster cluster;
  private final Set<Vote> votes = new LinkedHashSet<>();
  private final List<String> rejections = new ArrayList<>();
  private boolean isInjecting;

  /** Rejections of malicious replicas' messages are recorded only at level {@code MESSAGES}. */
  ScriptedCluster(ClusterOptions options, Trace.Level traceLevel) {
    simulation = new Simulation(options, traceLevel, this::recordTraceLine);
    cluster = simulation.getCluster();
    removeFilters();
  }

  ScriptedCluster(ClusterOptions options) {
    this(options, Trace.Level.EVENTS);
  }

  ScriptedCluster(int replicaCount, BankSet malicious) {
    this(createOptions(replicaCount, malicious));
  }

  static ClusterOptions createOptions(int replicaCount, BankSet malicious) {
    return new ClusterOptions(
        SEED, replicaCount, malicious, ClusterOptions.DEFAULT_CONFIG, 30, replicaCount < 31);
  }

  /** Returns the banks in the order in which they lead an epoch that has all genesis seats. */
  static int[] listLeaders(int replicaCount, int epoch) {
    var history = new ScriptedCluster(replicaCount, BankSet.EMPTY).cluster.getGenesisHistory();
    var schedule =
        new LeaderSchedule(history.getChainId(), epoch, history.getCommittee().getBanks());
    return IntStream.rangeClosed(1, replicaCount).map(schedule::getLeader).toArray();
  }

  static BankSet createRange(int start, int end) {
    return BankSet.of(IntStream.range(start, end).toArray());
  }

  static boolean hasVote(Message message, Predicate<Statement> condition) {
    Vote vote = Messages.findVote(message);
    return vote != null && condition.test(vote.statement());
  }

  static boolean hasCertificate(Message message, Predicate<Statement> condition) {
    return Messages.listCertificates(message).stream()
        .map(Certificate::statement)
        .anyMatch(condition);
  }

  static GossipMessage.Status createStatus(
      long nonce, List<Certificate> certificates, List<Vote> votes) {
    return new GossipMessage.Status(
        nonce, 0, BankSet.EMPTY, 0, BankSet.EMPTY, 0, certificates, votes);
  }

  /** Returns the only page of a small state's manifest. */
  static ManifestPage createManifestPage(List<Digest> chunkHashes) {
    return new ManifestPage(chunkHashes.size(), chunkHashes, List.of());
  }

  /** Call this first. For the epoch change, commits a few blocks and then freezes epoch 0. */
  void startInstance(Instance instance) {
    if (instance == Instance.EPOCH_CHANGE) {
      runUnderLoad(5);
      freezeEpoch();
    }
  }

  void runUnderLoad(int blockCount) {
    cluster.setTransferRate(2);
    simulation.runUntilCommitted(blockCount);
  }

  /** Submits a committee change that changes no seat. */
  void freezeEpoch() {
    simulation.getGovernanceDriver().submitChange(cluster.getNewestHistory().getEpoch(), List.of());
  }

  void runUntil(BooleanSupplier condition) {
    simulation.runUntil(condition, TIMEOUT_MILLIS);
  }

  void runUntilAll(BankSet banks, Predicate<ReplicaStatus> condition) {
    runUntil(() -> Arrays.stream(banks.toArray()).mapToObj(this::getStatus).allMatch(condition));
  }

  void runUntilWritable(BankSet banks, int epoch) {
    runUntilAll(banks, status -> status.epoch() == epoch && status.isWritable());
  }

  /** Runs the final audit, and asserts that writes resume and that no receipt is displaced. */
  void assertNothingIsDisplaced() {
    assertThat(simulation.finishRun()).isEmpty();
  }

  void assertProvenBanks(BankSet expected) {
    assertThat(simulation.getMonitor().getProvenBanks()).isEqualTo(expected);
  }

  /** Drops the matching messages until {@link #removeFilters}. */
  void dropMessages(MessageMatcher matcher) {
    simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, message) ->
                !isInjecting && matcher.matches(sender, receiver, message)
                    ? MessageFilter.Verdict.DROP
                    : MessageFilter.Verdict.DELIVER);
  }

  /** Delivers the matching messages {@code delayMillis} later, until {@link #removeFilters}. */
  void delayMessages(long delayMillis, MessageMatcher matcher) {
    dropMessages(
        (sender, receiver, message) -> {
          boolean isDelayed = matcher.matches(sender, receiver, message);
          if (isDelayed) {
            cluster
                .getScheduler()
                .scheduleAfter(
                    delayMillis,
                    () -> injectMessage(sender.getBank(), BankSet.of(receiver.getBank()), message));
          }
          return isDelayed;
        });
  }

  /** Replaces each message of {@code senders} by the result of {@code rewrite}. */
  void rewriteMessages(BankSet senders, UnaryOperator<Message> rewrite) {
    dropMessages(
        (sender, receiver, message) -> {
          boolean isRewritten = senders.contains(sender.getBank());
          if (isRewritten) {
            injectMessage(sender.getBank(), BankSet.of(receiver.getBank()), rewrite.apply(message));
          }
          return isRewritten;
        });
  }

  /** Makes all replicas report an unknown round trip, so that no leader declines as distant. */
  void hideDistances() {
    dropMessages((_, _, message) -> message instanceof OrderingMessage.Pong);
  }

  void injectMessage(int sender, BankSet receivers, Message message) {
    isInjecting = true;
    simulation.injectMessage(sender, receivers, message);
    isInjecting = false;
  }

  void removeFilters() {
    simulation.getNetwork().removeFilters();
    dropMessages(
        (_, _, message) -> {
          Vote vote = Messages.findVote(message);
          if (vote != null) {
            votes.add(vote);
          }
          return false;
        });
  }

  void healNetwork() {
    simulation.healNetwork();
    removeFilters();
  }

  void isolateBanks(BankSet banks) {
    simulation
        .getNetwork()
        .partitionHosts(
            cluster.getHosts(banks), cluster.getHosts(getBanks().subtract(banks)), false);
  }

  void restartBanks(BankSet banks) {
    cluster.getHosts(banks).forEach(Host::crashReplica);
    cluster.getHosts(banks).forEach(Host::startReplica);
  }

  void restartWithDisk(int bank, MemoryDisk disk) {
    getHost(bank).replaceDisk(disk);
    getHost(bank).startReplica();
  }

  /** Makes {@code culprits} sign two blocks of one rank, and gives the proof to one replica. */
  void proveEquivocation(BankSet culprits, int receiver) {
    getHost(receiver)
        .callReplica(replica -> replica.submitProof(simulation.signEquivocation(culprits)));
  }

  /** Returns the votes that replicas have sent by themselves, delivered or not, in order. */
  List<Vote> listVotes(BankSet banks, Predicate<Statement> condition) {
    return votes.stream()
        .filter(vote -> banks.contains(vote.bank()) && condition.test(vote.statement()))
        .toList();
  }

  List<Vote> listHonestVotes(Predicate<Statement> condition) {
    return listVotes(cluster.getHonestBanks(), condition);
  }

  /** Returns one trace line for each message that a replica has rejected. */
  List<String> getRejections() {
    return rejections;
  }

  SignerState loadSignerState(int bank) {
    return ByteReader.decode(
        Objects.requireNonNull(getHost(bank).getDisk().getSignerState()), SignerState::read);
  }

  Decision getDecision(int closedEpoch) {
    return cluster.getNewestHistory().getRecords().get(closedEpoch).decision();
  }

  BankSet getBanks() {
    return cluster.getGenesisHistory().getCommittee().getBanks();
  }

  Host getHost(int bank) {
    return cluster.getHost(bank);
  }

  ChainHead getHead(int bank) {
    return getHost(bank).getReplica().getHead();
  }

  ReplicaStatus getStatus(int bank) {
    return simulation.getStatus(bank);
  }

  long getHeight(int bank) {
    return getStatus(bank).committedTip().height();
  }

  private void recordTraceLine(String line) {
    if (line.contains(" rejected from ")) {
      rejections.add(line);
    }
  }
}
