package org.zinnia.testbed.check;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.simulator.adversary.MisbehaviorMode;
import org.zinnia.testbed.record.ExportedBlock;
import org.zinnia.testbed.record.RecordDirectory;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.Machines;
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

  BankSet getMaliciousMachines() {
    return scenario == null ? BankSet.EMPTY : scenario.getMaliciousMachines();
  }

  Machines getMachines() {
    return scenario == null ? Machines.createInitial(shape) : scenario.getMachines();
  }

  /** Returns the samples of each machine of {@code bank}, until the next one started. */
  StatusTimeline readTimeline(int bank) throws IOException {
    List<StatusSample> samples = new ArrayList<>();
    for (int replica : getMachines().listMachines(bank)) {
      List<StatusSample> later = records.getStatusFile(replica).readSamples();
      if (!later.isEmpty()) {
        samples.removeIf(sample -> sample.timeMicros() >= later.getFirst().timeMicros());
      }
      samples.addAll(later);
    }
    return new StatusTimeline(samples);
  }

  public BankSet getHonestReplicas() {
    return shape.getAllBanks().subtract(getMaliciousReplicas());
  }

  /**
   * Removes the admin entries that replicas in mode {@code costly-entries} have sent themselves.
   */
  ExportedBlock omitCostlyEntries(ExportedBlock block) {
    BankSet senders = BankSet.EMPTY;
    for (Scenario.TimedEvent timed :
        scenario == null ? List.<Scenario.TimedEvent>of() : scenario.events()) {
      if (timed.event() instanceof Event.Misbehave misbehave
          && misbehave.mode() == MisbehaviorMode.COSTLY_ENTRIES) {
        senders = senders.union(misbehave.replicas());
      }
    }
    BankSet origins = senders;
    return senders.isEmpty()
        ? block
        : block.withResults(
            block.results().stream()
                .filter(result -> result.gateway() >= 0 || !origins.contains(result.origin()))
                .toList());
  }
}
