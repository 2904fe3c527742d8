package org.zinnia.testbed.check;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.Scenario;

/**
 * Checks the scenario's readmissions and replacements, and measures how long they paused writes.
 */
record SeatChangeCheck(
    CheckInput input, EpochHistory history, List<StatusTimeline> timelines, Verdicts verdicts) {
  /** Returns the honest machines that the scenario adds and does not replace again. */
  static BankSet listStandbys(CheckInput input) {
    BankSet banks = input.shape().getAllBanks();
    return input
        .getMachines()
        .getCurrent(banks)
        .subtract(banks)
        .subtract(input.getMaliciousMachines());
  }

  void checkChanges() throws IOException {
    // Each record counts for one event, because a scenario can repeat a change.
    List<EpochRecord> records = new ArrayList<>(history.getRecords());
    for (Event.ChangeSeats change : listChanges(input)) {
      verdicts.checkCase(
          Promise.HONEST_REPLICAS_RECOVER,
          records.stream()
              .filter(record -> isDecidedBy(change, record))
              .findFirst()
              .map(records::remove)
              .isPresent(),
          () -> change.formatDescription() + ": no epoch record holds this change");
    }
    for (int standby : listStandbys(input).toArray()) {
      StatusSample last = input.records().getStatusFile(standby).readLastSample();
      verdicts.checkCase(
          Promise.HONEST_REPLICAS_RECOVER,
          last != null && last.isHealthy() && last.epoch() == history.getEpoch(),
          () -> "the new replica of bank " + input.shape().getBank(standby) + " ends with " + last);
    }
  }

  /**
   * Returns, for each committee change, the seconds from the first honest replica's freeze to the
   * first receipt for a new transfer in the next epoch.
   */
  List<Double> listPauseSeconds(Map<Integer, Long> resumeMicrosByEpoch) {
    List<Double> pauses = new ArrayList<>();
    for (EpochRecord record : history.getRecords()) {
      int epoch = record.getClosedEpoch();
      Long resumeMicros = resumeMicrosByEpoch.get(epoch + 1);
      if (record.decision().change() != null && resumeMicros != null) {
        Arrays.stream(input.getHonestReplicas().toArray())
            .boxed()
            .flatMap(replica -> timelines.get(replica).getSamples().stream())
            .filter(
                sample -> sample.epoch() == epoch && sample.state() == ReplicaState.RECONFIGURING)
            .mapToLong(StatusSample::sinceMillis)
            .min()
            .ifPresent(
                freezeMillis -> pauses.add((double) (resumeMicros / 1000 - freezeMillis) / 1e3));
      }
    }
    return pauses;
  }

  private boolean isDecidedBy(Event.ChangeSeats event, EpochRecord record) {
    CommitteeChange change = record.decision().change();
    BankSet previousSeats =
        history.getCommittee(record.getClosedEpoch()).getBanks().intersect(event.replicas());
    return change != null
        && BankSet.of(change.seats().stream().mapToInt(SeatChange::bank).toArray())
            .equals(event.replicas())
        && previousSeats.equals(
            event.action() == Event.SeatAction.READMIT ? BankSet.EMPTY : event.replicas());
  }

  private static List<Event.ChangeSeats> listChanges(CheckInput input) {
    Scenario scenario = input.scenario();
    List<Scenario.TimedEvent> events = scenario == null ? List.of() : scenario.events();
    return events.stream()
        .flatMap(
            timed ->
                timed.event() instanceof Event.ChangeSeats change
                    ? Stream.of(change)
                    : Stream.empty())
        .toList();
  }
}
