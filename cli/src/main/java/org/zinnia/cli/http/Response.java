package org.zinnia.cli.http;

import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A complete response. */
record Response(int statusCode, String contentType, byte[] body, Map<String, String> headers) {
  static final String JSON_TYPE = "application/json";

  Response(int statusCode, String contentType, byte[] body) {
    this(statusCode, contentType, body, Map.of());
  }

  static Response ofTree(JsonNode json) {
    return ofJson(200, JSON_TYPE, generator -> generator.writeTree(json));
  }

  static Response ofJson(int statusCode, String contentType, Consumer<JsonGenerator> writer) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(512);
    try (JsonGenerator generator = JsonMapper.shared().createGenerator(output)) {
      writer.accept(generator);
      generator.writeRaw('\n');
    }
    return new Response(statusCode, contentType, output.toByteArray());
  }

  Response withHeader(String name, String value) {
    Map<String, String> extended = new HashMap<>(headers);
    extended.put(name, value);
    return new Response(statusCode, contentType, body, extended);
  }
}
