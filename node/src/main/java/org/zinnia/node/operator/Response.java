package org.zinnia.node.operator;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.document.Documents;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

public record Response(int statusCode, String contentType, byte[] body) {
  public static Response ofJson(int statusCode, JsonNode json) {
    return new Response(
        statusCode,
        "application/json",
        Documents.formatJson(json).getBytes(StandardCharsets.UTF_8));
  }

  public static Response ofText(int statusCode, String line) {
    return new Response(
        statusCode, "text/plain; charset=utf-8", (line + "\n").getBytes(StandardCharsets.UTF_8));
  }

  public static Response ofError(int statusCode, @Nullable String message) {
    return ofJson(statusCode, JsonNodeFactory.instance.objectNode().put("error", message));
  }
}
