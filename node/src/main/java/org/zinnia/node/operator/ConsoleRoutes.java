package org.zinnia.node.operator;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.zinnia.node.incident.IncidentService;
import org.zinnia.node.incident.ReversalExport;
import tools.jackson.databind.JsonNode;

/** The web console's files, and the endpoints for incidents and plots. */
public final class ConsoleRoutes {
  /** No other resource of the class path can be named. */
  private static final Pattern FILE_PATH =
      Pattern.compile("/(?:console|verifier)/[a-z0-9-]+\\.(html|css|js|svg)");

  private static final Pattern INCIDENT_PATH = Pattern.compile("/v1/incidents/([0-9]{1,9})");
  private static final Pattern REVERSALS_PATH =
      Pattern.compile("/v1/incidents/([0-9]{1,9})/reversals(|\\.csv|\\.xml|\\.zip)");
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml");

  private ConsoleRoutes() {}

  /** These need no replica, so the console can show that it is loading. */
  static List<Route> createFileRoutes() {
    return List.of(
        new Route("GET", "/", (_, _) -> getFile("/console/page.html")),
        new Route("GET", "/console/*", (uri, _) -> getFile(uri.getPath())),
        new Route("GET", "/verifier/*", (uri, _) -> getFile(uri.getPath())));
  }

  public static List<Route> createRoutes(IncidentService incidents, TimeSeries series) {
    List<Route> routes = new ArrayList<>(createFileRoutes());
    Collections.addAll(
        routes,
        new Route("GET", "/v1/series", (_, _) -> Response.ofJson(200, series.describeSamples())),
        new Route(
            "GET", "/v1/incidents", (_, _) -> Response.ofJson(200, incidents.describeIncidents())),
        new Route("GET", "/v1/incidents/*", (uri, _) -> getIncident(incidents, uri.getPath())));
    return routes;
  }

  private static Response getReversals(IncidentService incidents, int epoch, String extension) {
    ReversalExport export = incidents.createReversalExport(epoch);
    if (export == null) {
      return Response.ofError(
          404, "incident " + epoch + " does not exist, or this node has no seat");
    }
    return switch (extension) {
      case ".csv" -> Response.ofDownload("text/csv; charset=utf-8", export::writeCsv);
      case ".xml" -> Response.ofDownload("application/xml", export::writeNotification);
      case ".zip" -> Response.ofDownload("application/zip", export::writeArchive);
      default -> Response.ofDownload("application/json", export::writeTable);
    };
  }

  private static Response getIncident(IncidentService incidents, String path) {
    Matcher reversals = REVERSALS_PATH.matcher(path);
    if (reversals.matches()) {
      return getReversals(incidents, Integer.parseInt(reversals.group(1)), reversals.group(2));
    }
    Matcher matcher = INCIDENT_PATH.matcher(path);
    JsonNode incident =
        matcher.matches() ? incidents.describeIncident(Integer.parseInt(matcher.group(1))) : null;
    return incident == null
        ? Response.ofError(404, "no incident at " + path)
        : Response.ofJson(200, incident);
  }

  private static Response getFile(String requestPath) throws IOException {
    String path = requestPath.endsWith("/") ? requestPath + "index.html" : requestPath;
    Matcher matcher = FILE_PATH.matcher(path);
    try (InputStream input =
        matcher.matches() ? ConsoleRoutes.class.getResourceAsStream(path) : null) {
      return input == null
          ? Response.ofError(404, "no resource at " + path)
          : new Response(
              200,
              Objects.requireNonNull(CONTENT_TYPES.get(matcher.group(1))),
              input.readAllBytes());
    }
  }
}
