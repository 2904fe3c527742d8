package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.Branch;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;

/** Five of seven seats fork, which is beyond the bound for finality: both sides get checkpoints. */
class DisplacedCheckpointReadTest {
  private static final BankSet MALICIOUS = BankSet.of(2, 3, 4, 5, 6);

  private final Simulation simulation =
      Clusters.startCluster(
          new ClusterOptions(1, 7, MALICIOUS, ClusterOptions.DEFAULT_CONFIG, 30, true));
  private int staleReadCount;

  @Test
  void readsAtTheHeightOfItsCheckpointUntilTheRecoveryEnds() {
    simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.CROSS_VIEW, MALICIOUS, BankSet.of(0), BankSet.of(1), BankSet.EMPTY));
    simulation.runUntil(simulation.getMonitor()::hasForked, 30_000);
    simulation.runFor(12_000);
    List<Host> hosts = List.of(simulation.getHost(0), simulation.getHost(1));
    List<BlockId> checkpointIds =
        hosts.stream().map(DisplacedCheckpointReadTest::getCheckpointId).toList();

    simulation.healNetwork();
    simulation.runUntil(
        () -> {
          hosts.forEach(this::checkStaleRead);
          return hosts.stream()
              .map(host -> host.getReplica().getStatus())
              .allMatch(status -> status.epoch() > 0 && !status.isStale());
        },
        60_000);

    assertThat(staleReadCount).isPositive();
    assertThat(checkpointIds)
        .filteredOn(id -> Branch.isCommitted(hosts.getFirst().getDisk(), id))
        .hasSize(1);
  }

  private void checkStaleRead(Host host) {
    var replica = host.getReplica();
    if (replica.getHead().isStale() && replica.getStatus().isReadable()) {
      staleReadCount++;
      var account = replica.readAccount(Ids.createAccountId(0, 0));
      assertThat(account.isStale()).isTrue();
      BlockId checkpointId = getCheckpointId(host);
      assertThat(account.height()).isEqualTo(checkpointId.height());
      assertThat(Branch.isCommitted(host.getDisk(), checkpointId))
          .as("%s is committed", checkpointId)
          .isTrue();
    }
  }

  private static BlockId getCheckpointId(Host host) {
    var state = host.getReplica().getHead().checkpoint();
    return state == null ? host.getDisk().getCommittedId(0) : state.checkpoint().getBlockId();
  }
}
