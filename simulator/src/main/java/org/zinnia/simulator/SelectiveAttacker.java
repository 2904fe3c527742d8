package org.zinnia.simulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.DisseminationMessage.BatchMessage;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.document.Verdict;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.adversary.Forgery;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MessageFilter;

/**
 * Tries to remove an honest leader by choosing who gets each malicious batch and acknowledgement,
 * and when. The malicious replicas also time out every view at once, cast no vote, serve no batch,
 * and in half of the attacks answer no ping.
 */
public final class SelectiveAttacker implements MessageFilter {
  private static final int STEP_MILLIS = 80;
  private static final int STAGGER_MILLIS = 700;
  private static final int BATCHES_PER_QUOTA = 1_024;

  /** Which honest replicas get a batch, and which get the malicious acknowledgements of it. */
  private enum Tactic {
    /** The voters must fetch it from the leader. */
    LEADER_ONLY,
    /** It becomes due at the voters, while the leader must fetch it. */
    MINORITY_OF_VOTERS,
    /** It becomes due at the leader, while most voters must fetch it. */
    LEADER_AND_FAULT_BOUND,
    /** One voter sees it long before the others. */
    STAGGERED,
    /** One replica has it, and as few others as make it due learn of that. */
    SINGLE_HOLDER
  }

  private final Simulation simulation;
  private final Cluster cluster;
  private final RandomGenerator random;
  private final BankSet malicious;
  private final boolean isAnsweringPings;
  private boolean isInjecting;
  private boolean isRunning;
  private boolean hasSentFillers;
  private long timedOutView;
  private long nonce;

  public SelectiveAttacker(Simulation simulation) {
    this.simulation = simulation;
    cluster = simulation.getCluster();
    random = cluster.getRandom();
    malicious = cluster.getOptions().malicious();
    isAnsweringPings = random.nextBoolean();
  }

  /** The attack is on epoch 0. */
  public void attackFor(long durationMillis) {
    cluster.getTrace().recordEvent("script", "selective attack for " + durationMillis + " ms");
    simulation.getNetwork().addFilter(this);
    isRunning = true;
    Host witness = cluster.getHonestHosts().getFirst();
    for (long elapsed = 0; elapsed < durationMillis; elapsed += STEP_MILLIS) {
      ReplicaStatus status = witness.getReplica().getStatus();
      timeOutView(status.view());
      for (int origin : malicious.toArray()) {
        sendBatch(origin, status.leader());
      }
      simulation.runFor(STEP_MILLIS);
    }
    isRunning = false;
  }

  /**
   * Each malicious origin gives batches to the leader and {@code voterCount} honest voters, from
   * which all others must fetch them.
   */
  public void sendBurst(int batchCount, int entryCount, int voterCount) {
    BankSet leader = BankSet.of(getLeader());
    BankSet voters = cluster.getHonestBanks().subtract(leader);
    for (int origin : malicious.toArray()) {
      for (int count = 0; count < batchCount; count++) {
        Batch batch = Forgery.createJunkBatch(0, origin, entryCount, nonce++);
        injectMessage(
            origin,
            RandomChoices.selectBanks(random, voters, voterCount).union(leader),
            new BatchMessage(batch));
        acknowledgeBatch(batch, cluster.getHonestBanks());
      }
    }
  }

  /**
   * Each malicious origin gives batches to {@code voters}, and to the leader once their
   * acknowledgements have reached it. Only {@code informed} get the malicious acknowledgements.
   */
  void sendAcknowledgedBurst(int batchCount, int entryCount, BankSet voters, BankSet informed) {
    List<Batch> batches = new ArrayList<>();
    for (int origin : malicious.toArray()) {
      for (int count = 0; count < batchCount; count++) {
        batches.add(Forgery.createJunkBatch(0, origin, entryCount, nonce++));
      }
    }
    batches.forEach(batch -> injectMessage(batch.getOrigin(), voters, new BatchMessage(batch)));
    simulation.runFor(STAGGER_MILLIS);
    for (Batch batch : batches) {
      acknowledgeBatch(batch, informed);
      injectMessage(batch.getOrigin(), BankSet.of(getLeader()), new BatchMessage(batch));
    }
  }

  /**
   * Fills the quota that each of {@code victims} has for one origin, with batches that have one
   * honest holder and too few acknowledgements to become due.
   */
  public void sendFillerBatches(BankSet victims) {
    int[] holders = cluster.getHonestBanks().subtract(victims).toArray();
    hasSentFillers = true;
    int[] banks = victims.toArray();
    int groupSize = Math.max(1, Thresholds.getFaultBound(cluster.getOptions().replicaCount()) - 1);
    for (int start = 0; start < banks.length; start += groupSize) {
      BankSet group =
          BankSet.of(Arrays.copyOfRange(banks, start, Math.min(banks.length, start + groupSize)));
      BankSet holder = BankSet.of(holders[start / groupSize % holders.length]);
      List<Batch> fillers =
          Stream.generate(() -> Forgery.createJunkBatch(0, getFirstOrigin(), 1, nonce++))
              .limit(BATCHES_PER_QUOTA)
              .toList();
      for (Batch filler : fillers) {
        injectMessage(filler.getOrigin(), holder, new BatchMessage(filler));
        acknowledgeBatch(filler, group);
      }
    }
  }

  int getLeader() {
    return cluster.getHonestHosts().getFirst().getReplica().getStatus().leader();
  }

  private int getFirstOrigin() {
    return malicious.toArray()[0];
  }

  @Override
  public Verdict filterMessage(Host sender, Host receiver, Message message) {
    if (!isRunning || isInjecting || !sender.isMalicious() || receiver.isMalicious()) {
      return Verdict.DELIVER;
    }
    boolean isWithheld =
        switch (message) {
          case Heartbeat heartbeat -> !heartbeat.acknowledgements().isEmpty();
          case BatchMessage sent -> sent.isRequested();
          case OrderingMessage.VoteMessage(Vote vote) -> vote.statement().kind().isBlockVote();
          case OrderingMessage.Pong _ -> !isAnsweringPings;
          default -> false;
        };
    return isWithheld ? Verdict.DROP : Verdict.DELIVER;
  }

  private void timeOutView(long view) {
    if (view > timedOutView) {
      timedOutView = view;
      for (int bank : malicious.toArray()) {
        Vote vote = simulation.signVote(bank, Statement.forTimeout(0, Instance.MAIN, view));
        injectMessage(bank, cluster.getHonestBanks(), new OrderingMessage.Timeout(vote, null));
      }
    }
  }

  private void sendBatch(int origin, int leaderBank) {
    Batch batch = Forgery.createJunkBatch(0, origin, 1 + random.nextInt(80), nonce++);
    BankSet leader = BankSet.of(leaderBank);
    BankSet voters = cluster.getHonestBanks().subtract(leader);
    int faultBound = Thresholds.getFaultBound(cluster.getOptions().replicaCount());
    switch (hasSentFillers && origin == getFirstOrigin()
        ? Tactic.SINGLE_HOLDER
        : RandomChoices.selectElement(random, List.of(Tactic.values()))) {
      case LEADER_ONLY -> deliverBatch(batch, leader, voters.union(leader));
      case MINORITY_OF_VOTERS ->
          deliverBatch(batch, RandomChoices.selectBanks(random, voters, faultBound + 1), voters);
      case LEADER_AND_FAULT_BOUND ->
          deliverBatch(
              batch, RandomChoices.selectBanks(random, voters, faultBound).union(leader), leader);
      case SINGLE_HOLDER ->
          deliverBatch(
              batch,
              RandomChoices.selectBanks(random, voters, 1),
              RandomChoices.selectBanks(random, voters, faultBound + 1));
      case STAGGERED -> {
        BankSet first = RandomChoices.selectBanks(random, voters, 1);
        deliverBatch(batch, first, first);
        cluster
            .getScheduler()
            .scheduleAfter(STAGGER_MILLIS, () -> deliverBatch(batch, voters, BankSet.EMPTY));
      }
    }
  }

  private void deliverBatch(Batch batch, BankSet holders, BankSet informed) {
    // The predecessor never arrives, so the leader waits for as long as it may.
    injectMessage(
        batch.getOrigin(), holders.union(malicious), new BatchMessage(batch, false, Digest.ZERO));
    acknowledgeBatch(batch, informed);
  }

  private void acknowledgeBatch(Batch batch, BankSet informed) {
    // A round trip of 0 tells each leader that it is distant.
    Heartbeat.State state =
        new Heartbeat.State(0, Instance.MAIN, false, false, true, 0, 0, false, 0);
    var acknowledgement = new Heartbeat.Acknowledgement(batch.getDigest(), Integer.MAX_VALUE, true);
    for (int bank : malicious.toArray()) {
      injectMessage(bank, informed, new Heartbeat(state, 0, List.of(acknowledgement)));
    }
  }

  private void injectMessage(int sender, BankSet receivers, Message message) {
    isInjecting = true;
    simulation.injectMessage(sender, receivers, message);
    isInjecting = false;
  }
}
