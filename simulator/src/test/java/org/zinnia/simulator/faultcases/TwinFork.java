package org.zinnia.simulator.faultcases;

import java.util.List;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.simulator.world.Host;

/** A fork by twins, without load. The test decides which entries each side commits. */
record TwinFork(ScriptedCluster script, BankSet firstSide, BankSet secondSide, List<Host> twins) {
  /** A replica of the side that {@link #healFork} lets win. */
  static final int WINNER = 0;

  /** A replica of the other side, in a cluster of {@link #createCluster}. */
  static final int DISPLACED = 2;

  static final int PADDING_GATEWAY = Ids.createGatewayId(2, 2);

  static ScriptedCluster createCluster() {
    return new ScriptedCluster(7, BankSet.of(4, 5, 6));
  }

  static TwinFork startFork(ScriptedCluster script) {
    return startFork(script, BankSet.of(0, 1), BankSet.of(2, 3));
  }

  static TwinFork startFork(ScriptedCluster script, BankSet firstSide, BankSet secondSide) {
    script.simulation.runUntilCommitted(2);
    List<Host> twins = script.simulation.startTwins(firstSide, secondSide);
    script.runUntil(script.simulation.getMonitor()::hasForked);
    long height =
        Math.max(
            script.getHeight(firstSide.toArray()[0]), script.getHeight(secondSide.toArray()[0]));
    script.runUntilAll(
        firstSide.union(secondSide), status -> status.committedTip().height() > height);
    return new TwinFork(script, firstSide, secondSide, twins);
  }

  /** Gives the first side more entries, stops the malicious replicas and reconnects the sides. */
  void healFork() {
    int entryCount = (int) script.getStatus(secondSide.toArray()[0]).entryCount();
    Entries.saveCancellations(script, WINNER, PADDING_GATEWAY, entryCount + 1);
    script.simulation.runFor(1_000);
    script.cluster.getHosts().stream().filter(Host::isMalicious).forEach(Host::crashReplica);
    script.healNetwork();
  }

  void recoverCluster() {
    healFork();
    script.runUntilWritable(firstSide.union(secondSide), 1);
  }
}
