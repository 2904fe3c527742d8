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

/** Builds report.json. */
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
