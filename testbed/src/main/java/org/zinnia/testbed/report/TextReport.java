package org.zinnia.testbed.report;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.zinnia.testbed.check.CheckResult;
import org.zinnia.testbed.check.Promise;
import tools.jackson.databind.JsonNode;

/** The summary of a run for the terminal. */
public final class TextReport {
  private TextReport() {}

  public static List<String> formatLines(CheckResult result, Path outputDirectory) {
    List<String> lines = new ArrayList<>();
    for (Promise promise : Promise.values()) {
      long caseCount = result.verdicts().getCaseCount(promise);
      long violationCount = result.verdicts().getViolationCount(promise);
      lines.add(
          String.format(
              Locale.ROOT,
              "  %-6s  %-33s %,11d cases%s",
              result.verdicts().formatVerdict(promise),
              promise.getName(),
              caseCount,
              violationCount == 0
                  ? ""
                  : String.format(Locale.ROOT, ", %,d violations", violationCount)));
    }
    lines.add("");
    JsonNode json = JsonReport.createJson(result);
    addFigures(lines, json);
    UsageReport.addLines(lines, json);
    TimeReport.addLines(lines, json);
    if (json.path("phases").size() > 1) {
      json.path("phases").forEach(phase -> lines.add(formatPhase(phase)));
    }
    result
        .verdicts()
        .getViolations()
        .forEach(
            violation ->
                lines.add(
                    "Violation of " + violation.promise().getName() + ": " + violation.message()));
    lines.add(
        (result.isPassed() ? "PASSED" : "FAILED")
            + ". Report: "
            + outputDirectory.resolve("report.html"));
    return lines;
  }

  /**
   * Describes the longest outage of writes. One side of a fork or a partition can refuse them while
   * another saves blocks, which only the waits of the transfers show.
   */
  static String describeOutage(JsonNode json) {
    String outage =
        json.path("end_stall_s").asDouble() > 0
            ? "Writes were still down at the end of the load, after %s."
                .formatted(formatSeconds(json.path("end_stall_s")))
            : "Writes were down at all replicas together for at most %s at a time."
                .formatted(formatSeconds(json.path("longest_stall_s")));
    return describeLongestWait(json)
        + outage
        + (json.path("recovery_s").isNumber()
            ? " After the first fork became visible, they resumed in %s."
                .formatted(formatSeconds(json.path("recovery_s")))
            : "");
  }

  private static String describeLongestWait(JsonNode json) {
    long pendingCount = json.path("pending_count").asLong();
    JsonNode latency = json.path("latency_ms");
    if (pendingCount > 0) {
      return String.format(Locale.ROOT, "Transfers that were never saved: %,d. ", pendingCount);
    }
    return latency.path("worst_bank").isNumber()
        ? String.format(
            Locale.ROOT,
            "The slowest transfer waited %.1f s to be saved. ",
            latency.path("max").asDouble() / 1e3)
        : "";
  }

  private static String describeLatency(JsonNode latency) {
    return !latency.path("worst_bank").isNumber()
        ? "no transfer"
        : String.format(
            Locale.ROOT,
            "p50 %,.0f ms, p99 %,.0f ms, maximum %,.0f ms, p99 of bank %d %,.0f ms",
            latency.path("p50").asDouble(),
            latency.path("p99").asDouble(),
            latency.path("max").asDouble(),
            latency.path("worst_bank").asInt(),
            latency.path("worst_bank_p99").asDouble());
  }

  static void addFigures(List<String> lines, JsonNode json) {
    lines.add(
        String.format(
            Locale.ROOT,
            "Transfers: %,d sent, %,d saved, %,d pending; %,.0f saved a second, in groups of %.1f",
            json.path("submitted_count").asLong(),
            json.path("saved_count").asLong(),
            json.path("pending_count").asLong(),
            json.path("saved_per_s").asDouble(),
            json.path("mean_group_size").asDouble()));
    lines.add(
        String.format(
            Locale.ROOT,
            "Latency:   %s; longest stall %.1f s",
            describeLatency(json.path("latency_ms")),
            json.path("longest_stall_s").asDouble()));
    if (json.path("bulk_completion_s").isNumber()) {
      lines.add(
          "Files:     saved within %s; the other transfers: %s"
              .formatted(
                  formatSeconds(json.path("bulk_completion_s")),
                  describeLatency(json.path("interactive_latency_ms"))));
    }
    lines.add(
        String.format(
            Locale.ROOT,
            "Finality:  %s; %,d not final at the end",
            describeLatency(json.path("final_latency_ms")),
            json.path("non_final_count").asLong()));
    if (json.at("/feed_lag_ms/worst_bank").isNumber()) {
      lines.add("Feed lag:  " + describeLatency(json.path("feed_lag_ms")));
    }
    lines.add(
        String.format(
            Locale.ROOT,
            "Cost:      %.2f cores (%.1f us a transfer) and %,d MB for each replica; %.2f cores for the load",
            json.path("replica_cpu_cores").asDouble(),
            json.path("cpu_us_per_transfer").asDouble(),
            json.path("max_rss_bytes").asLong() / 1_000_000,
            json.path("load_cpu_cores").asDouble()));
    if (json.path("epoch").asInt() > 0) {
      lines.add("Excluded:  " + json.path("excluded").toString().replace(",", ", "));
      lines.add(
          String.format(
              Locale.ROOT,
              "Displaced: %,d kept, %,d replayed, %,d reverted with proof, of the receipts that gateways held",
              json.path("kept_count").asLong(),
              json.path("replayed_count").asLong(),
              json.path("reverted_count").asLong()));
      if (json.path("reverted_count").asLong() > 0) {
        lines.add(
            "           saved_transfer_is_never_reverted allows a reversal only with more than f malicious replicas, and never of a final transfer");
      }
    }
    for (JsonNode pause : json.path("committee_change_pauses_s")) {
      lines.add(
          "Change:    writes paused for %s; %d seats at the end"
              .formatted(formatSeconds(pause), json.path("committee_size").asInt()));
    }
    if (json.path("recovery_s").isNumber()) {
      lines.add(
          "Recovery:  writes refused after %s, resumed after %s, backlog cleared after %s"
              .formatted(
                  formatSeconds(json.path("detection_s")),
                  formatSeconds(json.path("recovery_s")),
                  formatSeconds(json.path("backlog_cleared_s"))));
      lines.add(
          "Catch-up:  longest wait %s; receipts replaced after %s, %d banks' feeds current after %s"
              .formatted(
                  formatSeconds(json.path("longest_wait_s")),
                  formatSeconds(json.path("receipts_replaced_s")),
                  json.path("feed_current_s_by_bank").size(),
                  formatSeconds(json.path("feeds_current_s"))));
    }
  }

  private static String formatPhase(JsonNode phase) {
    return String.format(
        Locale.ROOT,
        "Phase:     from %.0f s, %,.0f saved a second, p99 %,.0f ms, stall %.1f s, leaders %s: %s",
        phase.path("at_s").asDouble(),
        phase.path("saved_per_s").asDouble(),
        phase.path("latency_ms").path("p99").asDouble(),
        phase.path("longest_stall_s").asDouble(),
        phase.path("leaders").findValues("bank"),
        phase.path("name").asString());
  }

  private static String formatSeconds(JsonNode seconds) {
    return seconds.isNumber()
        ? String.format(Locale.ROOT, "%.1f s", seconds.asDouble())
        : "(never)";
  }
}
