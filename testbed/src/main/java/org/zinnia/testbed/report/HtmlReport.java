package org.zinnia.testbed.report;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.zinnia.testbed.check.CheckResult;
import org.zinnia.testbed.check.Promise;
import org.zinnia.testbed.check.Verdicts;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Scenario;
import tools.jackson.databind.JsonNode;

/** Builds report.html, one file with no script and no external reference. */
final class HtmlReport {
  private HtmlReport() {}

  static String renderPage(CheckResult result, JsonNode figures) throws IOException {
    Scenario scenario = result.input().scenario();
    List<Scenario.TimedEvent> events = scenario == null ? List.of() : scenario.events();
    RunPlots plots = new RunPlots(result, events);
    ClusterShape shape = result.input().shape();
    try (InputStream template =
        Objects.requireNonNull(HtmlReport.class.getResourceAsStream("/report.html"))) {
      return String.format(
          Locale.ROOT,
          new String(template.readAllBytes(), StandardCharsets.UTF_8),
          result.isPassed() ? "passed" : "failed",
          shape.replicaCount(),
          shape.gatewayCount(),
          shape.accountCount(),
          renderChecks(result.verdicts()),
          renderEvents(events),
          plots.renderThroughput(),
          plots.renderLatency(),
          plots.renderStatus(),
          renderFigures(figures),
          JsonReport.METHOD,
          TextReport.describeOutage(figures),
          renderSummary(figures),
          renderFailures(result.verdicts()));
    }
  }

  static String escapeText(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("'", "&#39;")
        .replace("\"", "&quot;");
  }

  private static String renderSummary(JsonNode figures) {
    List<String> lines = new ArrayList<>();
    TextReport.addFigures(lines, figures);
    UsageReport.addLines(lines, figures);
    TimeReport.addLines(lines, figures);
    return escapeText(String.join("\n", lines));
  }

  /** Returns the first violation of each broken promise. */
  static String renderFailures(Verdicts verdicts) {
    return Arrays.stream(Promise.values())
        .flatMap(
            promise ->
                verdicts.getViolations().stream()
                    .filter(violation -> violation.promise() == promise)
                    .limit(1))
        .map(
            violation ->
                "<p class='failed'>Violation of <code>%s</code>: %s</p>"
                    .formatted(violation.promise().getName(), escapeText(violation.message())))
        .collect(Collectors.joining("\n"));
  }

  static String renderChecks(Verdicts verdicts) {
    StringBuilder rows = new StringBuilder();
    for (Promise promise : Promise.values()) {
      String verdict = verdicts.formatVerdict(promise);
      String messages =
          verdicts.getViolations().stream()
              .filter(violation -> violation.promise() == promise)
              .map(violation -> "<div class='failed'>" + escapeText(violation.message()) + "</div>")
              .collect(Collectors.joining());
      if (verdicts.getViolationCount(promise) > Verdicts.MAXIMUM_MESSAGE_COUNT) {
        messages +=
            String.format(
                Locale.ROOT,
                "<div>These are the first %d of %,d violations.</div>",
                Verdicts.MAXIMUM_MESSAGE_COUNT,
                verdicts.getViolationCount(promise));
      }
      rows.append(
          String.format(
              Locale.ROOT,
              "<tr><td class='%s'>%1$s<td><code>%s</code><td>%s%s<td class='number'>%,d\n",
              verdict,
              promise.getName(),
              promise.getDescription(),
              messages,
              verdicts.getCaseCount(promise)));
    }
    return rows.toString();
  }

  private static String renderEvents(List<Scenario.TimedEvent> events) {
    return events.stream()
        .map(
            timed ->
                "<li>" + timed.atSeconds() + " s: " + escapeText(timed.event().formatDescription()))
        .collect(Collectors.joining("\n"));
  }

  private static String renderFigures(JsonNode figures) {
    return figures.properties().stream()
        .filter(
            figure ->
                !Set.of(
                        "format_version",
                        "passed",
                        "violations",
                        "checks",
                        "method",
                        "replica_usage",
                        "load_usage")
                    .contains(figure.getKey()))
        .map(
            figure ->
                "<tr><td><code>"
                    + figure.getKey()
                    + "</code><td>"
                    + escapeText(figure.getValue().toString().replace(",", ", ")))
        .collect(Collectors.joining("\n"));
  }
}
