package org.zinnia.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.engine.LeaderSchedule;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.document.Verdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.simulator.adversary.Messages;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MessageFilter;

/**
 * Splits the honest replicas into groups, and lets every malicious replica agree with whatever each
 * group signs: votes, timeouts, checkpoints and reports, in both consensus instances. Unlike a fork
 * mode it avoids no view, so the groups can also diverge in an epoch change.
 */
final class EchoAttacker implements MessageFilter {
  private static final int MAXIMUM_DELAY_MILLIS = 30;

  private final Simulation simulation;
  private final Cluster cluster;
  private final List<BankSet> groups;
  private final Map<List<Object>, Long> echoMillis = new HashMap<>();
  private boolean isInjecting;

  EchoAttacker(Simulation simulation, List<BankSet> groups) {
    this.simulation = simulation;
    this.groups = groups;
    cluster = simulation.getCluster();
  }

  @Override
  public Verdict filterMessage(Host sender, Host receiver, Message message) {
    if (sender.isMalicious()) {
      return isInjecting ? Verdict.DELIVER : Verdict.DROP;
    }
    BankSet group =
        groups.stream()
            .filter(banks -> banks.contains(sender.getBank()))
            .findFirst()
            .orElse(BankSet.EMPTY);
    Vote vote = Messages.findVote(message);
    Object subject =
        message instanceof OrderingMessage.NewView newView
            ? newView.viewEntry().getRank()
            : vote != null ? vote.statement() : message.getClass();
    if (isEchoDue(group, subject)) {
      cluster
          .getScheduler()
          .scheduleAfter(
              cluster.getRandom().nextInt(MAXIMUM_DELAY_MILLIS), () -> echoMessage(group, message));
    }
    return group.contains(receiver.getBank()) ? Verdict.DELIVER : Verdict.DROP;
  }

  private boolean isEchoDue(BankSet group, Object subject) {
    List<Object> key = List.of(group, subject);
    long nowMillis = simulation.getTimeMillis();
    if (nowMillis < echoMillis.getOrDefault(key, 0L)) {
      return false;
    }
    echoMillis.put(key, nowMillis + cluster.getOptions().config().gossipIntervalMillis());
    return true;
  }

  private void echoMessage(BankSet group, Message message) {
    isInjecting = true;
    for (int bank : cluster.getOptions().malicious().toArray()) {
      Message echo = createEcho(bank, message);
      if (echo != null) {
        simulation.injectMessage(bank, group, echo);
      }
      if (message instanceof OrderingMessage.Timeout timeout && group.size() == 1) {
        // A leader that is alone in its group sends no new-view message that could be repeated.
        Certificate entry =
            simulation.signCertificate(
                group.union(cluster.getOptions().malicious()), timeout.vote().statement());
        simulation.injectMessage(bank, group, new OrderingMessage.NewView(entry, null));
      }
    }
    isInjecting = false;
  }

  private @Nullable Message createEcho(int bank, Message message) {
    Vote vote = Messages.findVote(message);
    if (vote != null) {
      Vote echo = simulation.signVote(bank, vote.statement());
      return switch (message) {
        case GossipMessage.ReportMessage(Report report) ->
            new GossipMessage.ReportMessage(new Report(report.body(), bank, echo.signature()));
        case OrderingMessage.Timeout _ -> new OrderingMessage.Timeout(echo, null);
        default -> new OrderingMessage.VoteMessage(echo);
      };
    }
    if (message instanceof OrderingMessage.NewView newView) {
      Statement entry = newView.viewEntry().statement();
      EpochHistory history = cluster.getNewestHistory();
      BankSet seats = history.getCommittee(entry.epoch()).getBanks();
      long view = entry.getProvenView(seats.size());
      int leader = new LeaderSchedule(history.getChainId(), entry.epoch(), seats).getLeader(view);
      if (cluster.getOptions().malicious().contains(leader)) {
        // The attacker proposes nothing, so it ends its own views at once.
        Statement timeout = Statement.forTimeout(entry.epoch(), entry.instance(), view);
        return new OrderingMessage.Timeout(simulation.signVote(bank, timeout), newView.viewEntry());
      }
    }
    return message instanceof GossipMessage.Status
            || message instanceof DisseminationMessage.Heartbeat
            || message instanceof OrderingMessage.NewView
        ? message
        : null;
  }
}
