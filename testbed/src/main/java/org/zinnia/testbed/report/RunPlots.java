package org.zinnia.testbed.report;

import java.util.List;
import java.util.Locale;
import org.zinnia.testbed.check.CheckResult;
import org.zinnia.testbed.check.TrafficFigures;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.scenario.Scenario;

/** The plots of throughput, latency and replica status. */
record RunPlots(CheckResult result, List<Scenario.TimedEvent> events) {
  private static final int PLOT_HEIGHT = 200;
  private static final int ROW_HEIGHT = 12;

  /** A replica that wrote no sample for this long was stopped or paused. */
  private static final long SAMPLE_GAP_MICROS = 2_000_000;

  String renderThroughput() {
    List<TrafficFigures.Point> points = result.traffic().listPoints();
    double highestRate =
        points.stream()
            .mapToDouble(point -> Math.max(point.sentPerSecond(), point.savedPerSecond()))
            .max()
            .orElse(0);
    double step = SvgPlot.findTickStep(Math.max(1, highestRate / 5));
    double maximum = step * Math.max(1, Math.ceil(highestRate / step));
    SvgPlot plot = new SvgPlot(result.window(), PLOT_HEIGHT);
    for (double rate = 0; rate <= maximum; rate += step) {
      plot.addGridLine(rate / maximum, String.format(Locale.ROOT, "%,.0f", rate));
    }
    plot.addLine("second", points, point -> point.sentPerSecond() / maximum);
    plot.addLine("first", points, point -> point.savedPerSecond() / maximum);
    return plot.render("Throughput over time", events);
  }

  /** The scale is logarithmic, because an outage multiplies the latency by a hundred. */
  String renderLatency() {
    List<TrafficFigures.Point> points = result.traffic().listPoints();
    int lowest =
        (int)
            Math.floor(
                Math.log10(
                    points.stream()
                        .mapToDouble(TrafficFigures.Point::p50Millis)
                        .filter(millis -> millis > 0)
                        .min()
                        .orElse(1)));
    int highest =
        Math.max(
            lowest + 1,
            (int)
                Math.ceil(
                    Math.log10(
                        points.stream()
                            .mapToDouble(TrafficFigures.Point::p99Millis)
                            .max()
                            .orElse(1))));
    double range = highest - lowest;
    SvgPlot plot = new SvgPlot(result.window(), PLOT_HEIGHT);
    for (int exponent = lowest; exponent <= highest; exponent++) {
      plot.addGridLine(
          (exponent - lowest) / range, String.format(Locale.ROOT, "%,.0f", Math.pow(10, exponent)));
    }
    plot.addLine("second", points, point -> (Math.log10(point.p99Millis()) - lowest) / range);
    plot.addLine("first", points, point -> (Math.log10(point.p50Millis()) - lowest) / range);
    return plot.render("Latency over time", events);
  }

  String renderStatus() {
    int replicaCount = result.timelines().size();
    SvgPlot plot = new SvgPlot(result.window(), replicaCount * ROW_HEIGHT);
    for (int replica = 0; replica < replicaCount; replica++) {
      double topLevel = 1 - (double) replica / replicaCount;
      boolean isMalicious = result.input().getMaliciousReplicas().contains(replica);
      plot.addLabel(topLevel - 0.4 / replicaCount, (isMalicious ? "* " : "") + replica);
      addStatusBars(plot, result.timelines().get(replica).getSamples(), topLevel);
    }
    return plot.render("Status of each replica over time", events);
  }

  private void addStatusBars(SvgPlot plot, List<StatusSample> samples, double topLevel) {
    int firstIndex = 0;
    for (int index = 1; index <= samples.size(); index++) {
      StatusSample last = samples.get(index - 1);
      boolean hasGap =
          index == samples.size()
              || samples.get(index).timeMicros() - last.timeMicros() > SAMPLE_GAP_MICROS;
      if (hasGap || samples.get(index).state() != last.state()) {
        plot.addBar(
            last.state().name(),
            result.window().toEventSeconds(samples.get(firstIndex).timeMicros()),
            result.window().toEventSeconds((hasGap ? last : samples.get(index)).timeMicros()),
            topLevel,
            ROW_HEIGHT - 2);
        firstIndex = index;
      }
    }
  }
}
