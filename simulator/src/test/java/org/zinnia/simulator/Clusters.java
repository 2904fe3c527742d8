package org.zinnia.simulator;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.adversary.Messages;
import org.zinnia.simulator.adversary.MisbehaviorMode;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.MessageFilter;
import org.zinnia.simulator.world.Trace;

/** Starting points for scripted tests. */
public final class Clusters {
  public static final BankSet FOURTEEN =
      BankSet.of(1, 3, 4, 6, 9, 11, 14, 16, 18, 21, 23, 25, 28, 30);
  public static final BankSet NINE_HONEST = BankSet.of(0, 5, 8, 12, 15, 19, 22, 26, 29);
  public static final BankSet EIGHT_HONEST = BankSet.of(2, 7, 10, 13, 17, 20, 24, 27);

  private Clusters() {}

  /** Returns a cluster that is committing under load. */
  public static Simulation startCluster(long seed, int replicaCount, BankSet malicious) {
    return startCluster(
        new ClusterOptions(
            seed, replicaCount, malicious, ClusterOptions.DEFAULT_CONFIG, 30, replicaCount < 31));
  }

  /** The system property {@code trace} can name a {@link Trace.Level}. */
  public static Simulation startCluster(ClusterOptions options) {
    var simulation =
        new Simulation(
            options, Trace.Level.valueOf(System.getProperty("trace", "OFF")), System.out::println);
    simulation.getCluster().setTransferRate(2);
    simulation.runUntilCommitted(5);
    return simulation;
  }

  /** Returns seven replicas, of which 4 to 6 have forked 0 and 1 from 2 and 3. */
  public static Simulation startForkedCluster(long seed) {
    var malicious = BankSet.of(4, 5, 6);
    var simulation = startCluster(seed, 7, malicious);
    simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.CROSS_VIEW, malicious, BankSet.of(0, 1), BankSet.of(2, 3), BankSet.EMPTY));
    simulation.runUntil(simulation.getMonitor()::hasForked, 30_000);
    simulation.runFor(4_000);
    return simulation;
  }

  public static void setMode(Simulation simulation, MisbehaviorMode mode) {
    simulation.setMisbehavior(
        simulation.getCluster().getOptions().malicious(), new AdversaryCommand.Misbehave(mode, 40));
  }

  /** Returns a list that receives the block votes of {@code bank} until the filters are removed. */
  public static List<Statement> recordBlockVotes(Simulation simulation, int bank) {
    List<Statement> votes = new ArrayList<>();
    simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) -> {
              Vote vote = Messages.findVote(message);
              if (sender.getBank() == bank
                  && vote != null
                  && vote.statement().kind().isBlockVote()) {
                votes.add(vote.statement());
              }
              return MessageFilter.Verdict.DELIVER;
            });
    return votes;
  }
}
