package org.zinnia.testbed.report;

import com.google.errorprone.annotations.FormatMethod;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import org.zinnia.testbed.check.RunWindow;
import org.zinnia.testbed.check.TrafficFigures;
import org.zinnia.testbed.scenario.Scenario;

/** An inline SVG plot over the time axis of a run, with a marker for each event. */
final class SvgPlot {
  private static final int WIDTH = 960;
  private static final int LEFT = 70;
  private static final int RIGHT = 16;
  private static final int TOP = 22;
  private static final int BOTTOM = 36;

  private final StringBuilder body = new StringBuilder();
  private final double firstSecond;
  private final double lastSecond;
  private final int plotHeight;

  SvgPlot(RunWindow window, int plotHeight) {
    firstSecond = window.toEventSeconds(window.startMicros());
    lastSecond = window.toEventSeconds(window.finishMicros());
    this.plotHeight = plotHeight;
  }

  /** Returns 1, 2 or 5 times a power of ten, at least {@code minimum}. */
  static double findTickStep(double minimum) {
    double power = Math.pow(10, Math.floor(Math.log10(minimum)));
    return power
        * (minimum <= power ? 1 : minimum <= 2 * power ? 2 : minimum <= 5 * power ? 5 : 10);
  }

  /** A {@code level} is 0 at the bottom of the plot and 1 at the top. */
  void addGridLine(double level, String label) {
    append(
        "<line class='grid' x1='%d' x2='%d' y1='%.1f' y2='%3$.1f'/>",
        LEFT, WIDTH - RIGHT, toY(level));
    addLabel(level, label);
  }

  void addLabel(double level, String label) {
    append(
        "<text x='%d' y='%.1f' text-anchor='end'>%s</text>",
        LEFT - 6, toY(level) + 4, HtmlReport.escapeText(label));
  }

  /** A level that is not finite interrupts the line. */
  void addLine(
      String cssClass,
      List<TrafficFigures.Point> points,
      ToDoubleFunction<TrafficFigures.Point> levelOfPoint) {
    append("<path class='%s' d='", cssClass);
    boolean isConnected = false;
    for (TrafficFigures.Point point : points) {
      double level = levelOfPoint.applyAsDouble(point);
      if (Double.isFinite(level)) {
        append("%s%.1f %.1f", isConnected ? "L" : "M", toX(point.atSeconds()), toY(level));
      }
      isConnected = Double.isFinite(level);
    }
    append("'/>");
  }

  void addBar(String state, double fromSecond, double toSecond, double topLevel, int barHeight) {
    append(
        "<rect class='%s' x='%.1f' width='%.1f' y='%.1f' height='%d'><title>%1$s</title></rect>",
        state,
        toX(fromSecond),
        Math.max(0.5, toX(toSecond) - toX(fromSecond)),
        toY(topLevel),
        barHeight);
  }

  /** The markers are numbered like the list of events. */
  String render(String title, List<Scenario.TimedEvent> events) {
    double step = findTickStep(Math.max(1, (lastSecond - firstSecond) / 12));
    for (double second = Math.ceil(firstSecond / step) * step;
        second <= lastSecond;
        second += step) {
      append(
          "<text x='%.1f' y='%d' text-anchor='middle'>%.0f</text>",
          toX(second), TOP + plotHeight + 15, second + 0.0);
    }
    append(
        "<text x='%d' y='%d' text-anchor='middle'>seconds after the warm-up</text>",
        WIDTH / 2, TOP + plotHeight + 31);
    for (int index = 0; index < events.size(); index++) {
      double x = toX(events.get(index).atSeconds());
      if (index == 0 || events.get(index - 1).atSeconds() != events.get(index).atSeconds()) {
        append(
            "<line class='event' x1='%.1f' x2='%1$.1f' y1='%d' y2='%d'/>",
            x, TOP - 4, TOP + plotHeight);
        append("<text x='%.1f' y='%d' text-anchor='middle'>%d</text>", x, TOP - 8, index + 1);
      }
    }
    return "<svg viewBox='0 0 %s %s' role='img' aria-label='%s'>%s</svg>"
        .formatted(WIDTH, TOP + plotHeight + BOTTOM, HtmlReport.escapeText(title), body);
  }

  private double toX(double second) {
    return LEFT
        + (WIDTH - LEFT - RIGHT)
            * Math.clamp((second - firstSecond) / (lastSecond - firstSecond), 0, 1);
  }

  private double toY(double level) {
    return TOP + plotHeight * (1 - level);
  }

  @FormatMethod
  private void append(String format, Object... arguments) {
    body.append(String.format(Locale.ROOT, format, arguments));
  }
}
