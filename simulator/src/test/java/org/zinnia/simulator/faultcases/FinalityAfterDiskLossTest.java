package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.Clusters;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.MessageFilter.Verdict;

/**
 * 18 malicious replicas. One honest replica loses its data directory, keeps its signer state, and
 * resynchronizes from the other side of the partition.
 */
class FinalityAfterDiskLossTest {
  private static final int WIPED_BANK = 6;

  @Test
  void certifiesCheckpointsOnOneBranchOnly() {
    BankSet malicious = BankSet.of(IntStream.range(13, 31).toArray());
    BankSet firstSide = BankSet.of(0, 1, 2, 3, 4, 5, WIPED_BANK);
    BankSet secondSide = BankSet.of(7, 8, 9, 10, 11, 12);
    Simulation simulation = Clusters.startCluster(Long.getLong("seed", 1), 31, malicious);
    var cluster = simulation.getCluster();
    List<Host> twins = simulation.startTwins(firstSide, secondSide);
    simulation.runUntil(simulation.getMonitor()::hasForked, 60_000);
    long forkHeight = simulation.getStatus(0).committedTip().height() + 3;
    simulation.runUntil(() -> simulation.getStatus(0).checkpointHeight() > forkHeight, 60_000);

    assertThat(simulation.getStatus(7).checkpointHeight()).isLessThan(forkHeight);

    Host wipedHost = simulation.getHost(WIPED_BANK);
    wipedHost.crashReplica();
    wipedHost.replaceDisk(new MemoryDisk(wipedHost.getDisk().getSignerState()));
    simulation.runFor(5_000);
    simulation.getNetwork().healPartitions();
    simulation
        .getNetwork()
        .partitionHosts(
            cluster.getHosts(firstSide.subtract(BankSet.of(WIPED_BANK)).union(malicious)),
            Stream.concat(cluster.getHosts(secondSide.add(WIPED_BANK)).stream(), twins.stream())
                .toList(),
            false);
    cluster.getGateways().forEach(gateway -> gateway.setReachableHosts(List.of(twins.getFirst())));
    // Its answers to hello messages carry its lock, so the network delays them.
    simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) ->
                sender == wipedHost
                        && message instanceof GossipMessage.Status status
                        && status.nonce() != 0
                    ? Verdict.HOLD
                    : Verdict.DELIVER);
    wipedHost.startReplica();

    // The monitor throws if the second side certifies a checkpoint too.
    simulation.runFor(30_000);
    assertThat(simulation.getStatus(7).checkpointHeight()).isLessThan(forkHeight);
    // The signer state has kept the evidence of the first branch.
    assertThat(simulation.getMonitor().getProvenBanks().size()).isGreaterThan(10);
  }
}
