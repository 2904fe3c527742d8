package org.zinnia.testbed.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.zinnia.node.Node;

/**
 * Appends the node's metrics to {@code file}, as one line of {@code name=value} pairs for each
 * sample. The values of all links are added up.
 */
record MetricsSampler(Node node, Path file) {
  private static final long SAMPLE_INTERVAL_MILLIS = 2_000;
  private static final Pattern OMITTED_TEXT =
      Pattern.compile("^zinnia_|\\{bank=.*|(?<=\\{)\\w+=|[\"\\s]");

  void runForever() throws IOException, InterruptedException {
    while (true) {
      Thread.sleep(SAMPLE_INTERVAL_MILLIS - System.currentTimeMillis() % SAMPLE_INTERVAL_MILLIS);
      String line = "time_ms=" + System.currentTimeMillis() + formatValues(node.formatMetrics());
      Files.writeString(file, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
  }

  static String formatValues(String metricsText) {
    Map<String, Double> values = new TreeMap<>();
    for (String line : metricsText.lines().filter(each -> each.startsWith("zinnia_")).toList()) {
      int valueIndex = line.lastIndexOf(' ');
      values.merge(
          OMITTED_TEXT.matcher(line.substring(0, valueIndex)).replaceAll(""),
          Double.valueOf(line.substring(valueIndex + 1).replace("Inf", "Infinity")),
          Double::sum);
    }
    StringBuilder text = new StringBuilder();
    values.forEach((name, value) -> text.append(' ').append(name).append('=').append(value));
    return text.toString();
  }
}
