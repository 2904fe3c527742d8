package org.zinnia.cli.audit;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.zinnia.history.incident.IncidentSummary;
import org.zinnia.protocol.document.Culprit;
import org.zinnia.protocol.document.Findings;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.entry.Currency;
import tools.jackson.databind.JsonNode;

/** The text form of the answers of /v1/incidents. */
final class IncidentText {
  private static final String LIST_FORMAT = "%-3s %-7s %-17s %-25s %-25s %s";
  private static final String CHANGE_FORMAT = "  %4s %-8s %20s %10s  %s";

  private IncidentText() {}

  static List<String> formatList(JsonNode incidents) {
    if (incidents.isEmpty()) {
      return List.of("No epoch change has happened.");
    }
    List<String> lines = new ArrayList<>();
    lines.add(LIST_FORMAT.formatted("ID", "STATE", "CAUSE", "STARTED", "RESUMED", "PROVEN KEYS"));
    for (JsonNode incident : incidents) {
      lines.add(
          LIST_FORMAT.formatted(
              incident.path("id"),
              incident.path("state").asString(),
              incident.path("cause").asString(),
              incident.path("started").stringValue("-"),
              incident.path("resumed").stringValue("-"),
              incident.path("culprits").size()));
    }
    return lines;
  }

  static List<String> formatDetails(JsonNode incident, IntFunction<String> getBankName) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Incident %s: %s, %s"
            .formatted(
                incident.path("id"),
                incident.path("cause").asString(),
                incident.path("state").asString()));
    if (incident.hasNonNull("write_pause_s")) {
      lines.add("Writes paused for " + incident.path("write_pause_s") + " s, by block time.");
    }
    Collections.addAll(lines, "", "Timeline, by this replica's clock:");
    for (JsonNode event : incident.path("timeline")) {
      lines.add(
          "  %-25s %-19s %s"
              .formatted(
                  event.path("time").asString(),
                  event.path("kind").asString(),
                  event.path("detail").asString()));
    }
    Collections.addAll(
        lines,
        "",
        "Keys that each signed two contradictory statements: " + incident.path("culprits").size());
    for (JsonNode culprit : incident.path("culprits")) {
      lines.add("  " + Findings.describeCulprit(RecordMapper.fromJson(culprit, Culprit.class)));
    }
    lines.add("");
    for (JsonNode segment : incident.at("/decision/displaced")) {
      lines.add(
          "Displaced: heights %d to %s (%s)."
              .formatted(
                  segment.path("parent_height").asLong() + 1,
                  segment.path("tip_height"),
                  segment.path("committed").asBoolean()
                      ? "committed"
                      : "no commit certificate was reported"));
    }
    if (incident.hasNonNull("incomplete_reason")) {
      lines.add(
          "The figures are incomplete: " + incident.path("incomplete_reason").asString() + ".");
    }
    if (incident.hasNonNull("summary")) {
      IncidentSummary summary =
          RecordMapper.fromJson(incident.path("summary"), IncidentSummary.class);
      lines.add(formatCounts(summary));
      lines.addAll(formatNetChanges(summary, getBankName));
    } else {
      lines.add("No dispositions: " + incident.path("summary_status").asString() + ".");
    }
    return lines;
  }

  static String formatCounts(IncidentSummary summary) {
    return "Displaced entries: %d kept, %d replayed, %d reverted."
        .formatted(summary.keptCount(), summary.replayedCount(), summary.revertedCount());
  }

  static List<String> formatNetChanges(IncidentSummary summary, IntFunction<String> getBankName) {
    if (summary.netChanges().isEmpty()) {
      return List.of("No bank has a net change.");
    }
    List<String> lines = new ArrayList<>();
    lines.add("Net change against the displaced receipts, in minor units:");
    lines.add(CHANGE_FORMAT.formatted("BANK", "CURRENCY", "NET CHANGE", "TRANSFERS", "NAME"));
    for (IncidentSummary.NetChange change : summary.netChanges()) {
      lines.add(
          CHANGE_FORMAT.formatted(
              change.bank(),
              Currency.formatCode(change.currency()),
              change.amount(),
              change.transferCount(),
              getBankName.apply(change.bank())));
    }
    return lines;
  }
}
