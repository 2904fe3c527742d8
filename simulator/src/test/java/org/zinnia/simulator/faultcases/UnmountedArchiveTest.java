package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.MemoryDisk;

class UnmountedArchiveTest {
  @Test
  void keepsCommittingAndRetainsAnAbandonedBlockWhileTheEntryIndexIsUnmounted() {
    int voter = ScriptedCluster.listLeaders(7, 0)[6];
    long pruningMillis = 3 * ClusterOptions.DEFAULT_CONFIG.checkpointIntervalMillis();
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    HiddenLock lock = HiddenLock.createLock(script, BankSet.of(voter), true);
    lock.commitOtherBranch();
    MemoryDisk disk = script.getHost(voter).getDisk();
    disk.setEntryIndexUnmounted(true);
    script.healNetwork();

    script.simulation.runFor(pruningMillis);
    long height = script.getHeight(voter);
    script.simulation.runFor(pruningMillis);

    assertThat(script.getHeight(voter)).isGreaterThan(height);
    assertThat(script.loadSignerState(voter).abandoned())
        .extracting(certificate -> certificate.getRank())
        .isEqualTo(List.of(lock.getRank()));
  }
}
