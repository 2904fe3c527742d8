package org.zinnia.simulator;

import java.util.random.RandomGenerator;
import org.zinnia.simulator.world.Cluster;

/** What a random run does besides its script, at random intervals until the faults end. */
final class BackgroundTraffic {
  private final Simulation simulation;
  private final Cluster cluster;
  private final RandomGenerator random;
  private boolean isStopped;

  BackgroundTraffic(Simulation simulation) {
    this.simulation = simulation;
    cluster = simulation.getCluster();
    random = cluster.getRandom();
  }

  void startTraffic() {
    if (random.nextBoolean()) {
      repeatTask(new AdminTraffic(cluster)::sendEntries, 1_200);
      simulation.getGovernanceDriver().enableBankChanges();
    }
    if (random.nextInt(4) > 0) {
      repeatTask(new CollidingTraffic(cluster)::sendGroup, 800);
    }
    if (random.nextInt(4) > 0) {
      GroupCopier copier = new GroupCopier(cluster);
      simulation.getNetwork().addPermanentFilter(copier);
      cluster.setWithholdingProbability(0.1);
      repeatTask(copier::copyGroups, 1_500);
    }
    if (cluster.getOptions().retention() != null) {
      repeatTask(new ClockFaults(cluster)::changeClocks, 3_000);
    }
  }

  void stopTraffic() {
    isStopped = true;
    cluster.setWithholdingProbability(0);
  }

  private void repeatTask(Runnable task, int maximumIntervalMillis) {
    cluster
        .getScheduler()
        .scheduleAfter(
            random.nextInt(maximumIntervalMillis / 6, maximumIntervalMillis),
            () -> {
              if (!isStopped) {
                task.run();
                repeatTask(task, maximumIntervalMillis);
              }
            });
  }
}
