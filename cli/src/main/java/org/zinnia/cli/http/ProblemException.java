package org.zinnia.cli.http;

import com.google.common.base.Ascii;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.receipt.Receipt;

/** Ends a request with the problem details of RFC 9457. */
final class ProblemException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAXIMUM_DETAIL_LENGTH = 2_000;

  private final int statusCode;
  private final transient Map<String, String> headers;
  private final transient @Nullable Receipt conflictingReceipt;

  ProblemException(int statusCode, String detail) {
    this(statusCode, detail, Map.of());
  }

  ProblemException(int statusCode, String detail, Map<String, String> headers) {
    this(statusCode, detail, headers, null);
  }

  private ProblemException(
      int statusCode,
      String detail,
      Map<String, String> headers,
      @Nullable Receipt conflictingReceipt) {
    super(detail, null, false, false);
    this.statusCode = statusCode;
    this.headers = headers;
    this.conflictingReceipt = conflictingReceipt;
  }

  /** {@code receipt} is the final one of the operation that has the key or the reference. */
  static ProblemException ofConflict(String detail, Receipt receipt) {
    return new ProblemException(409, detail, Map.of(), receipt);
  }

  static ProblemException ofUnavailability(@Nullable String cause) {
    return new ProblemException(
        503, cause + "; repeat the same request", Map.of("Retry-After", "1"));
  }

  static ProblemException classifyFailure(Throwable failure) {
    return switch (failure) {
      case ProblemException problem -> problem;
      case CompletionException _ when failure.getCause() != null ->
          classifyFailure(failure.getCause());
      case InvalidDataException _ ->
          new ProblemException(400, String.valueOf(failure.getMessage()));
      case UnavailableException _, RejectedExecutionException _ ->
          ofUnavailability(failure.getMessage());
      default -> {
        LoggerFactory.getLogger(ProblemException.class).error("a request failed", failure);
        yield new ProblemException(500, "internal error; repeat the same request: " + failure);
      }
    };
  }

  Response createResponse() {
    String contentType = "application/problem+json";
    Response response =
        Response.ofJson(
            statusCode,
            contentType,
            json -> {
              json.writeStartObject()
                  .writeStringProperty("type", "about:blank")
                  .writeStringProperty(
                      "title", HttpResponseStatus.valueOf(statusCode).reasonPhrase())
                  .writeNumberProperty("status", statusCode)
                  .writeStringProperty(
                      "detail",
                      Ascii.truncate(String.valueOf(getMessage()), MAXIMUM_DETAIL_LENGTH, "..."));
              if (conflictingReceipt != null) {
                ResultJson.writeEntry(json.writeName("existing"), conflictingReceipt);
              }
              json.writeEndObject();
            });
    return new Response(statusCode, contentType, response.body(), headers);
  }
}
