package org.zinnia.simulator;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.document.Verdict;
import org.zinnia.simulator.adversary.Messages;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MessageFilter;

/**
 * An attacker that reads every honest message and disk, and speaks for all malicious replicas. It
 * withholds their real votes, completes chosen certificates at chosen replicas, and in their views
 * proposes valid blocks on any certified parent. It acts in both consensus instances.
 */
final class AdaptiveAttacker implements MessageFilter {
  private static final int RECENT_STATEMENT_COUNT = 12;
  private static final int MAXIMUM_STEP_MILLIS = 120;

  private final Simulation simulation;
  private final Cluster cluster;
  private final RandomGenerator random;
  private final Map<Statement, BankSet> honestSigners = new LinkedHashMap<>();
  private final Set<List<Long>> proposedViews = new HashSet<>();

  /** Each malicious vote goes to one of these, or now and then to a random set. */
  private final List<BankSet> groups;

  private final boolean isSendingCommitVotes;
  private boolean isInjecting;

  AdaptiveAttacker(Simulation simulation) {
    this.simulation = simulation;
    cluster = simulation.getCluster();
    random = cluster.getRandom();
    BankSet honest = cluster.getHonestBanks();
    BankSet group = RandomChoices.selectBanks(random, honest, Math.max(1, honest.size() / 2));
    groups = List.of(group, honest.subtract(group), honest);
    // Without commit votes the attacker cannot be proven to violate a lock, so it lasts longer.
    isSendingCommitVotes = random.nextInt(3) > 0;
  }

  /** The withholding of real votes lasts until the network's filters are removed. */
  void attackFor(long durationMillis) {
    cluster
        .getTrace()
        .recordEvent(
            "script", "adaptive attack for " + durationMillis + " ms with groups " + groups);
    simulation.getNetwork().addFilter(this);
    long endMillis = simulation.getTimeMillis() + durationMillis;
    while (simulation.getTimeMillis() < endMillis) {
      simulation.runFor(1 + random.nextInt(MAXIMUM_STEP_MILLIS));
      isInjecting = true;
      Host witness = RandomChoices.selectElement(random, cluster.getHonestHosts());
      if (witness.isResponsive()) {
        proposeBlocks(witness);
      }
      if (!honestSigners.isEmpty()) {
        releaseVotes();
      }
      isInjecting = false;
    }
  }

  @Override
  public Verdict filterMessage(Host sender, Host receiver, Message message) {
    Vote vote = Messages.findVote(message);
    if (vote == null || !vote.statement().kind().isBlockVote()) {
      return Verdict.DELIVER;
    }
    if (sender.isMalicious()) {
      boolean isDecision =
          message instanceof OrderingMessage.Proposal
              && vote.statement().instance() == Instance.EPOCH_CHANGE;
      return isInjecting || isDecision ? Verdict.DELIVER : Verdict.DROP;
    }
    honestSigners.merge(vote.statement(), BankSet.of(vote.bank()), BankSet::union);
    return Verdict.DELIVER;
  }

  private void releaseVotes() {
    List<Statement> recent = listRecentStatements(_ -> true);
    Statement statement =
        random.nextBoolean() ? recent.getLast() : RandomChoices.selectElement(random, recent);
    if (statement.kind() == StatementKind.COMMIT && !isSendingCommitVotes) {
      return;
    }
    BankSet receivers =
        random.nextInt(4) == 0
            ? RandomChoices.selectBanks(random, cluster.getHonestBanks(), 1 + random.nextInt(2))
            : random.nextBoolean()
                ? RandomChoices.selectElement(random, groups)
                : getSigners(statement);
    for (int bank : cluster.getOptions().malicious().toArray()) {
      simulation.injectMessage(
          bank, receivers, new OrderingMessage.VoteMessage(simulation.signVote(bank, statement)));
    }
  }

  /**
   * Sends up to two empty blocks, each on a random certified parent, once for each malicious view.
   */
  private void proposeBlocks(Host witness) {
    ReplicaStatus status = witness.getReplica().getStatus();
    if (status.isStale()
        || !cluster.getOptions().malicious().contains(status.leader())
        || !proposedViews.add(List.of((long) status.epoch(), status.view()))) {
      return;
    }
    BankSet malicious = cluster.getOptions().malicious().intersect(status.committee().getBanks());
    List<Statement> parents =
        listRecentStatements(
            statement ->
                statement.kind() == StatementKind.PREPARE
                    && statement.epoch() == status.epoch()
                    && statement.instance() == Instance.MAIN
                    && statement.getView() < status.view()
                    && status.committee().isSufficient(getSigners(statement).union(malicious)));
    for (BankSet receivers : random.nextBoolean() ? groups.subList(0, 2) : groups.subList(2, 3)) {
      if (!parents.isEmpty()) {
        Statement parent = parents.get(Math.max(0, parents.size() - 1 - random.nextInt(3)));
        Certificate justify =
            simulation.signCertificate(getSigners(parent).union(malicious), parent);
        Block block =
            BlockForger.createEmptyBlock(
                witness.getDisk(),
                justify,
                status.view(),
                random.nextBoolean(),
                random.nextInt(1_000));
        if (block != null) {
          simulation.injectMessage(
              status.leader(), receivers, simulation.signProposal(status.leader(), block));
        }
      }
    }
  }

  private BankSet getSigners(Statement statement) {
    return honestSigners.getOrDefault(statement, BankSet.EMPTY);
  }

  private List<Statement> listRecentStatements(Predicate<Statement> condition) {
    List<Statement> matches = honestSigners.keySet().stream().filter(condition).toList();
    return matches.subList(Math.max(0, matches.size() - RECENT_STATEMENT_COUNT), matches.size());
  }
}
