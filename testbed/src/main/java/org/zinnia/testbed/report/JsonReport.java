package org.zinnia.testbed.report;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.check.BankLatencies;
import org.zinnia.testbed.check.CheckInput;
import org.zinnia.testbed.check.CheckResult;
import org.zinnia.testbed.check.Promise;
import org.zinnia.testbed.check.RecoveryFigures;
import org.zinnia.testbed.check.RunPhase;
import org.zinnia.testbed.check.TrafficFigures;
import org.zinnia.testbed.record.StatusSample;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Builds report.json.
 *
 * <p>The keys are:
 *
 * <ul>
 *   <li>{@code submitted_count}, {@code saved_count}, {@code pending_count}: Over the whole run. A
 *       transfer that was rejected for lack of funds has a receipt, so it is saved.
 *   <li>{@code saved_per_s}: First receipts between the end of the warm-up and the end of the load.
 *   <li>{@code latency_ms}: {@code p50}, {@code p99}, {@code p999}, {@code max}, {@code worst_bank}
 *       and {@code worst_bank_p99} of the saved transfers that were sent in that time. {@code
 *       latency_ms_by_bank} has each bank's.
 *   <li>{@code interactive_latency_ms}, {@code bulk_completion_s}: As {@code latency_ms} without
 *       bulk files, and the longest time until one was saved.
 *   <li>{@code feed_lag_ms}, {@code feed_lag_ms_by_bank}: From a block's first receipt at any
 *       gateway until a feed of saved events delivers it.
 *   <li>{@code mean_group_size}, {@code entries_per_transfer}: The entries under one signature, and
 *       the committed entries for each executed one.
 *   <li>{@code uplink_mbit_s}: The highest mean of an honest replica: what its machine sent if it
 *       has no other replica, and otherwise what it sent to its peers.
 *   <li>{@code replica_usage}, {@code load_usage}: The mean, the highest and each process's: cores
 *       by thread group, with the busiest thread; GC pauses; and the cores that its machine used
 *       and that the host withheld. {@code records/*.usage} has each second's.
 *   <li>{@code final_latency_ms}, {@code non_final_count}: As {@code latency_ms}, up to a verified
 *       final receipt, and how many of those transfers had none when the load ended.
 *   <li>{@code honest_latency_ms}, {@code faulty_latency_ms}: {@code latency_ms} for the gateways
 *       of the banks whose replica never misbehaves, and for the others.
 *   <li>{@code phases}: For each phase: the rate, the longest stall, the cost, its {@code leaders},
 *       and to 1% the latencies of the transfers that were sent in it.
 *   <li>{@code time_ms}: {@code transfer} has the phases of one random transfer of each batch, with
 *       each phase's mean in the slowest 1% as {@code tail_mean}. {@code voter} has a block's
 *       waits, execution and syncs at a replica, and {@code replicas} has both for each one. {@code
 *       block} has when half, 90% ({@code most}) and the last of the replicas reached a step.
 *       {@code records/*.trace} has each block's times.
 *   <li>{@code longest_stall_s}: The longest time after the warm-up with a pending transfer and no
 *       receipt for a new highest block.
 *   <li>{@code end_stall_s}: How long that state had lasted when the load ended, if no later block
 *       was saved. Otherwise 0.
 *   <li>{@code cpu_us_per_transfer}, {@code replica_cpu_cores}: The mean process CPU of an honest
 *       replica. {@code load_cpu_*} is that of all load generators.
 *   <li>{@code max_rss_bytes}: The highest resident size of an honest replica. 0 except on Linux.
 *   <li>{@code evidence_bytes_per_hour}: One replica's block headers, certificates and proofs.
 *   <li>{@code conflicting_receipts_observed}, {@code excluded}: Whether gateways held receipts of
 *       two branches, and the banks that lost their seat, readmitted or not.
 *   <li>{@code kept_count}, {@code replayed_count}, {@code reverted_count}: The transfers for which
 *       a gateway held a receipt of a displaced block.
 *   <li>{@code detection_s}, {@code recovery_s}, {@code backlog_cleared_s}: From {@code heal}, or
 *       {@code reveal}, until every running honest replica refuses writes; until a new transfer is
 *       saved; and until no pending transfer is older than 2 s. Null without a fork.
 *   <li>{@code receipts_replaced_s}, {@code feeds_current_s}: From the same event until the last
 *       displaced receipt has its successor; and until every recorded feed has its reversals, and
 *       those of saved events are at most 2 s behind.
 *   <li>{@code replica_finality_report_s}, {@code gateway_finality_report_s}: From the first
 *       receipt of either branch of a fork until every honest replica, and every gateway, has
 *       reported delayed finality.
 *   <li>{@code finality_resumed_s}: From the first new receipt after the recovery to the first
 *       final one.
 *   <li>{@code feed_current_s_by_bank}: {@code feeds_current_s} for each bank.
 *   <li>{@code longest_wait_s}: The longest time to a receipt of the transfers sent from that event
 *       on. Null if one is pending.
 *   <li>{@code signatures_backfilled_s}: From that event until no running honest replica lacks
 *       signatures.
 *   <li>{@code detected_early}: Whether an honest replica froze before that event, which makes
 *       those times too short.
 *   <li>{@code committee_change_pauses_s}, {@code committee_size}: For each committee change, from
 *       the first honest replica's freeze to the first new receipt of the next epoch; and the seats
 *       at the end.
 *   <li>{@code resync_bytes}: The most that one honest replica fetched from that event on, or in
 *       the whole run.
 *   <li>{@code divergent_bytes}, {@code displaced_block_count}: The size of all branches above the
 *       fork, with each transfer as if signed alone, and the blocks on the losing ones.
 *   <li>{@code restart_s}, {@code backfill_s}: The longest time from a {@code start} event until
 *       the replica votes, and until it also holds the whole history. {@code restart_s_by_event}
 *       has each event's.
 *   <li>{@code violations}, {@code checks}: The first ten violations of each check, and how many
 *       cases each check covered.
 * </ul>
 */
public final class JsonReport {
  private static final int FORMAT_VERSION = 1;
  static final String METHOD =
      "Open-loop load. Latency counts from the scheduled send time to the"
          + " verified receipt, refusals and retries included. The gateways of one process share connections and a"
          + " cache of verified certificates.";

  private JsonReport() {}

  public static ObjectNode createJson(CheckResult result) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("format_version", FORMAT_VERSION).put("passed", result.isPassed());
    addTraffic(json, result);
    addFeedLag(json, result);
    addCost(json, result);
    addRecovery(json, result);
    ArrayNode phases = json.putArray("phases");
    result.traffic().getPhases().forEach(phase -> addPhase(phases.addObject(), result, phase));
    ArrayNode violations = json.putArray("violations");
    result
        .verdicts()
        .getViolations()
        .forEach(
            violation ->
                violations
                    .addObject()
                    .put("check", violation.promise().getName())
                    .put("message", violation.message()));
    ArrayNode checks = json.putArray("checks");
    for (Promise promise : Promise.values()) {
      checks
          .addObject()
          .put("check", promise.getName())
          .put("case_count", result.verdicts().getCaseCount(promise))
          .put("violation_count", result.verdicts().getViolationCount(promise));
    }
    return json.put("method", METHOD);
  }

  private static void addTraffic(ObjectNode json, CheckResult result) {
    TrafficFigures traffic = result.traffic();
    json.put("submitted_count", traffic.getSubmittedCount())
        .put("saved_count", traffic.getSavedCount())
        .put("pending_count", traffic.getSubmittedCount() - traffic.getSavedCount())
        .put(
            "saved_per_s",
            roundFigure(
                (double) traffic.getMeasuredSavedCount() / result.window().getMeasuredSeconds()));
    BankLatencies saved = traffic.getSavedLatencies();
    addLatencies(json, result.input(), saved, traffic.getFinalLatencies());
    addLatency(
        json.putObject("interactive_latency_ms"),
        traffic.getInteractiveLatencies(),
        result.input().shape().getAllBanks());
    json.put("bulk_completion_s", roundFigure(traffic.findBulkCompletionSeconds()));
    addBankLatencies(json, result, saved);
    json.put(
        "non_final_count", Math.max(0, saved.getCount() - traffic.getFinalLatencies().getCount()));
    json.put("longest_stall_s", traffic.findLongestStallSeconds(0, Long.MAX_VALUE));
    json.put("end_stall_s", traffic.findEndStallSeconds());
    ObjectNode refusals = json.putObject("refusal_counts");
    result.refusalCounts().forEach((state, count) -> refusals.put(state.name(), count));
  }

  private static void addFeedLag(ObjectNode json, CheckResult result) {
    BankLatencies lag = result.feedLag();
    addLatency(json.putObject("feed_lag_ms"), lag, result.input().getHonestReplicas());
    ObjectNode banks = json.putObject("feed_lag_ms_by_bank");
    for (int bank : result.input().shape().getAllBanks().toArray()) {
      if (lag.getCount(bank) > 0) {
        banks
            .putObject(Integer.toString(bank))
            .put("p99", roundFigure(lag.getMillis(bank, 99)))
            .put("max", roundFigure(lag.getMillis(bank, 100)));
      }
    }
  }

  private static void addBankLatencies(ObjectNode json, CheckResult result, BankLatencies saved) {
    ObjectNode banks = json.putObject("latency_ms_by_bank");
    for (int bank : result.input().shape().getAllBanks().toArray()) {
      banks
          .putObject(Integer.toString(bank))
          .put("count", saved.getCount(bank))
          .put("p50", roundFigure(saved.getMillis(bank, 50)))
          .put("p99", roundFigure(saved.getMillis(bank, 99)));
    }
  }

  private static void addPhase(ObjectNode json, CheckResult result, RunPhase phase) {
    TrafficFigures traffic = result.traffic();
    json.put("name", phase.name())
        .put("at_s", result.window().toEventSeconds(phase.startMicros()))
        .put(
            "saved_per_s",
            roundFigure(traffic.computeSavedRate(phase.startMicros(), phase.endMicros())))
        .put(
            "longest_stall_s",
            traffic.findLongestStallSeconds(phase.startMicros(), phase.endMicros()))
        .put("replica_cpu_cores", roundFigure(phase.computeReplicaCores(result)))
        .put("max_rss_bytes", phase.findPeakResidentBytes(result));
    addLatencies(json, result.input(), phase.savedLatencies(), phase.finalLatencies());
    addBankLatencies(json, result, phase.savedLatencies());
    ArrayNode leaders = json.putArray("leaders");
    for (StatusSample sample : phase.listLeaders(result)) {
      leaders
          .addObject()
          .put("bank", sample.leader())
          .put("at_s", roundFigure(result.window().toEventSeconds(sample.timeMicros())))
          .put("epoch", sample.epoch())
          .put("state", sample.state().name());
    }
  }

  private static void addLatencies(
      ObjectNode json, CheckInput input, BankLatencies saved, BankLatencies finalized) {
    BankSet allBanks = input.shape().getAllBanks();
    addLatency(json.putObject("latency_ms"), saved, allBanks);
    addLatency(json.putObject("honest_latency_ms"), saved, input.getHonestReplicas());
    addLatency(json.putObject("faulty_latency_ms"), saved, input.getMaliciousReplicas());
    addLatency(json.putObject("final_latency_ms"), finalized, allBanks);
  }

  private static void addLatency(ObjectNode json, BankLatencies latencies, BankSet banks) {
    Integer worstBank = latencies.findWorstBank(banks, 99);
    json.put("p50", roundFigure(latencies.getMillis(banks, 50)))
        .put("p99", roundFigure(latencies.getMillis(banks, 99)))
        .put("p999", roundFigure(latencies.getMillis(banks, 99.9)))
        .put("max", roundFigure(latencies.getMillis(banks, 100)))
        .put(
            "worst_bank_p99",
            worstBank == null ? 0 : roundFigure(latencies.getMillis(worstBank, 99)))
        .put("worst_bank", worstBank);
  }

  private static void addCost(ObjectNode json, CheckResult result) {
    CheckResult.Cost cost = result.cost();
    double transferCount = (double) Math.max(1, result.traffic().getMeasuredSavedCount());
    double seconds = result.window().getMeasuredSeconds();
    json.put("cpu_us_per_transfer", roundFigure(cost.meanReplicaCpuMicros() / transferCount))
        .put("replica_cpu_cores", roundFigure(cost.meanReplicaCpuMicros() / 1e6 / seconds))
        .put("load_cpu_us_per_transfer", roundFigure((double) cost.loadCpuMicros() / transferCount))
        .put("load_cpu_cores", roundFigure((double) cost.loadCpuMicros() / 1e6 / seconds))
        .put("max_rss_bytes", cost.peakResidentBytes())
        .put("evidence_bytes_per_hour", Math.round((double) cost.evidenceBytes() * 3600 / seconds))
        .put("mean_group_size", roundFigure(cost.meanGroupSize()))
        .put("entries_per_transfer", roundFigure(cost.entriesPerTransfer()));
    UsageReport.addFigures(json, cost);
    TimeReport.addFigures(json, result.phases());
  }

  private static void addRecovery(ObjectNode json, CheckResult result) {
    CheckResult.Reconciliation reconciliation = result.reconciliation();
    RecoveryFigures recovery = result.recovery();
    json.put("conflicting_receipts_observed", reconciliation.hasConflictingReceipts());
    Arrays.stream(result.excludedReplicas().toArray()).forEach(json.putArray("excluded")::add);
    Arrays.stream(result.stoppedReplicas().toArray())
        .forEach(json.putArray("stopped_replicas")::add);
    result.changePauseSeconds().forEach(json.putArray("committee_change_pauses_s")::add);
    json.put("committee_size", result.history().getCommittee().getSize());
    json.put("kept_count", reconciliation.keptCount())
        .put("replayed_count", reconciliation.replayedCount())
        .put("reverted_count", reconciliation.revertedCount())
        .put("detected_early", recovery.isDetectedEarly())
        .put("detection_s", roundFigure(recovery.detectionSeconds()))
        .put("recovery_s", roundFigure(recovery.recoverySeconds()))
        .put("backlog_cleared_s", roundFigure(recovery.backlogClearedSeconds()))
        .put("receipts_replaced_s", roundFigure(recovery.receiptsReplacedSeconds()))
        .put("longest_wait_s", roundFigure(recovery.longestWaitSeconds()))
        .put("feeds_current_s", roundFigure(recovery.findFeedsCurrentSeconds()))
        .put("signatures_backfilled_s", roundFigure(recovery.signaturesBackfilledSeconds()))
        .put(
            "replica_finality_report_s",
            roundFigure(result.finality().findReplicaReportSeconds(result.timelines())))
        .put("gateway_finality_report_s", roundFigure(result.finality().findGatewayReportSeconds()))
        .put("finality_resumed_s", roundFigure(result.finality().findResumptionSeconds()))
        .put("resync_bytes", recovery.resyncBytes())
        .put("divergent_bytes", result.catchUp().divergentBytes())
        .put("displaced_block_count", result.catchUp().displacedBlockCount())
        .put("restart_s", roundFigure(result.catchUp().restartSeconds()))
        .put("backfill_s", roundFigure(result.catchUp().backfillSeconds()))
        .put("epoch", result.history().getEpoch())
        .put("height", result.tipHeight());
    result.catchUp().restartSecondsByEvent().stream()
        .mapToDouble(Double::doubleValue)
        .map(JsonReport::roundFigure)
        .forEach(json.putArray("restart_s_by_event")::add);
    ObjectNode feeds = json.putObject("feed_current_s_by_bank");
    recovery
        .feedCurrentSecondsByBank()
        .forEach((bank, seconds) -> feeds.put(bank.toString(), roundFigure(seconds)));
  }

  private static @Nullable Double roundFigure(@Nullable Double value) {
    return value == null ? null : roundFigure(value.doubleValue());
  }

  static double roundFigure(double value) {
    return Math.rint(value * 1000) / 1000;
  }
}
