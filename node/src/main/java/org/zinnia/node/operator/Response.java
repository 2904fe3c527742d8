package org.zinnia.node.operator;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.document.Documents;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** A response with a {@code download} has no {@code body}. */
public record Response(
    int statusCode, String contentType, byte[] body, @Nullable Download download) {
  private static final int MAXIMUM_ERROR_LENGTH = 4_096;

  /** A body that is expensive to compute or too large to hold. */
  @FunctionalInterface
  public interface Download {
    void writeBody(OutputStream output) throws IOException;
  }

  public Response(int statusCode, String contentType, byte[] body) {
    this(statusCode, contentType, body, null);
  }

  public static Response ofDownload(String contentType, Download download) {
    return new Response(200, contentType, new byte[0], download);
  }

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
    return ofJson(
        statusCode,
        JsonNodeFactory.instance
            .objectNode()
            .put(
                "error",
                message == null ? null : Ascii.truncate(message, MAXIMUM_ERROR_LENGTH, "...")));
  }
}
