package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.zinnia.cli.http.ServeCommand;
import org.zinnia.protocol.document.Documents;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Calls an HTTP gateway, and validates every response against openapi.json. */
final class HttpCaller {
  static final String TOKEN = "test-token";
  static final String JSON = "application/json";
  static final String TIME_FIELD = "\"created_at\":\"" + TestConsortium.CREATION_TIME + "\"";
  static final String CANCEL_BODY = "{" + TIME_FIELD + "}";
  static final JsonNode API = readApi();
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final Map<JsonNode, Schema> SCHEMAS = new ConcurrentHashMap<>();

  record Reply(int statusCode, String body) {
    JsonNode parseBody() {
      return JsonMapper.shared().readTree(body);
    }

    String getField(String name) {
      return parseBody().path(name).asString("");
    }
  }

  /** The operations of openapi.json that have returned 200. */
  final Set<String> successfulOperations = ConcurrentHashMap.newKeySet();

  private final String url;
  private final HttpClient client;

  HttpCaller(String url) {
    this(url, CLIENT);
  }

  HttpCaller(String url, HttpClient client) {
    this.url = url;
    this.client = client;
  }

  /** Returns an order in EUR from account 0:0 to 1:0, with {@code furtherFields} at its end. */
  static String formatOrder(int amount, String furtherFields) {
    return "{\"debit_account\":\"0:0\",\"credit_account\":\"1:0\",\"amount\":\"%d\",\"currency\":\"EUR\"%s}"
        .formatted(
            amount,
            furtherFields.contains("created_at")
                ? furtherFields
                : "," + TIME_FIELD + furtherFields);
  }

  Reply call(String method, String path, String body) {
    return call(method, path, body, JSON, "Bearer " + TOKEN);
  }

  /** Throws {@link UncheckedIOException} without a response. Empty omits the authorization. */
  Reply call(String method, String path, String body, String contentType, String authorization) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + path))
            .timeout(Duration.ofMinutes(3))
            .header("Content-Type", contentType)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (!authorization.isEmpty()) {
      request.header("Authorization", authorization);
    }
    try {
      HttpResponse<String> response =
          client.send(request.build(), HttpResponse.BodyHandlers.ofString());
      validateResponse(response);
      return new Reply(response.statusCode(), response.body());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private void validateResponse(HttpResponse<String> response) {
    JsonNode operation = findOperation(response.request());
    JsonNode definition = operation.path("responses").path(Integer.toString(response.statusCode()));
    if (definition.isMissingNode()) {
      assertThat(response.statusCode()).as("an undocumented status").isGreaterThanOrEqualTo(400);
      definition = API.at("/components/responses/Problem");
    } else if (definition.has("$ref")) {
      definition = API.at(definition.get("$ref").asString().substring(1));
    }
    String mediaType =
        response.headers().firstValue("Content-Type").orElseThrow().replaceFirst(";.*", "");
    assertThat(definition.get("content").propertyNames()).contains(mediaType);
    if (mediaType.endsWith("json")) {
      Schema schema =
          SCHEMAS.computeIfAbsent(
              definition.get("content").get(mediaType).get("schema"), HttpCaller::compileSchema);
      assertThat(schema.validate(JsonMapper.shared().readTree(response.body())))
          .as(response.body())
          .isEmpty();
    }
    if (response.statusCode() == 200) {
      successfulOperations.add(operation.get("operationId").asString());
    }
  }

  private static JsonNode findOperation(HttpRequest request) {
    return API.get("paths").properties().stream()
        .filter(
            path ->
                request.uri().getRawPath().matches(path.getKey().replaceAll("\\{\\w+}", "[^/]*")))
        .map(path -> path.getValue().path(request.method().toLowerCase(Locale.ROOT)))
        .findFirst()
        .orElse(API.path("no operation"));
  }

  /** The result also refuses a field that the file does not describe. */
  private static Schema compileSchema(JsonNode definition) {
    ObjectNode schema = definition.deepCopy().asObject();
    schema.set("components", API.get("components").deepCopy());
    if (schema.has("$ref")) {
      schema.put("unevaluatedProperties", false);
    }
    schema.findValues("items").forEach(item -> item.asObject().put("unevaluatedProperties", false));
    return SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12).getSchema(schema);
  }

  private static JsonNode readApi() {
    try {
      return Documents.parseJson(
          Resources.toByteArray(Resources.getResource(ServeCommand.class, "openapi.json")));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
