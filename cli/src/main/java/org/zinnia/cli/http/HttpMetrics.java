package org.zinnia.cli.http;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** The Prometheus metrics of one gateway. No label has a caller's text. */
final class HttpMetrics {
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Histogram durations =
      Histogram.builder()
          .name("zinnia_http_request_duration_seconds")
          .help("The time from a request's header to its response.")
          .labelNames("method", "route", "status")
          .classicOnly()
          .withoutExemplars()
          .register(registry);

  void addGauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .callback(callback -> callback.call(value.getAsDouble()))
        .register(registry);
  }

  /** {@code route} is null if the header was refused. */
  void recordResponse(@Nullable Route route, int statusCode, long durationNanos) {
    durations
        .labelValues(
            route == null ? "none" : route.method(),
            route == null ? "none" : route.path(),
            Integer.toString(statusCode))
        .observe(durationNanos / 1e9);
  }

  Response createResponse() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(output, registry.scrape());
    return new Response(200, PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray());
  }
}
