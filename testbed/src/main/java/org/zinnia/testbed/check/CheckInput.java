package org.zinnia.testbed.check;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.testbed.record.RecordDirectory;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Scenario;

/**
 * Everything that the checker reads.
 *
 * @param genesisHistory the history that holds only the genesis
 * @param scenario the events that were played, or null if there were no attacks
 */
public record CheckInput(
    ClusterShape shape,
    EpochHistory genesisHistory,
    @Nullable Scenario scenario,
    RecordDirectory records) {
  public BankSet getMaliciousReplicas() {
    return scenario == null ? BankSet.EMPTY : scenario.getMaliciousReplicas();
  }

  public BankSet getHonestReplicas() {
    return shape.getAllBanks().subtract(getMaliciousReplicas());
  }

  int getFaultBound() {
    return Thresholds.getFaultBound(shape.replicaCount());
  }
}
