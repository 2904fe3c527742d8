package org.zinnia.node.operator;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;

/**
 * Bounds the memory and CPU time of all concurrent requests. A request gets a handler permit only
 * when its body is complete, so a stalled one delays nothing but other large bodies.
 */
final class RequestGate {
  static final String LIVENESS_PATH = "/livez";
  static final int MAXIMUM_BODY_LENGTH = 16 << 20;

  /** A JSON tree takes up to 70 bytes for each token, which can be 1.5 bytes of the body. */
  static final int MAXIMUM_TOKEN_COUNT = 1 << 19;

  private static final int SMALL_BODY_LENGTH = 64 << 10;
  private static final long PERMIT_TIMEOUT_SECONDS = 30;

  /** A waiting request holds a thread, also after its connection has closed. */
  private static final int MAXIMUM_WAITING_COUNT = 32;

  /** Each error message that quotes a string makes several copies of it. */
  private static final int MAXIMUM_STRING_LENGTH = 1 << 20;

  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(MAXIMUM_STRING_LENGTH).build())
          .build();

  private final Semaphore largeBodyPermits = new Semaphore(1, true);
  private final Semaphore downloadPermits = new Semaphore(2, true);
  private final Semaphore tablePermits = new Semaphore(1, true);
  private final Semaphore getPermits = new Semaphore(4, true);

  /** A search reads the displaced blocks, and must not delay the status meanwhile. */
  private final Semaphore searchPermits = new Semaphore(2, true);

  /** A POST can wait for the core thread, and must not delay the status meanwhile. */
  private final Semaphore postPermits = new Semaphore(2, true);

  /** The connection closed or timed out before the end of the request body. */
  static final class IncompleteBodyException extends IOException {
    private static final long serialVersionUID = 1;

    IncompleteBodyException(IOException cause) {
      super(cause);
    }
  }

  Response handleRequest(Route route, URI uri, InputStream input) throws Exception {
    Route.Handler handler = route.handler();
    if (route.path().equals(LIVENESS_PATH)) {
      return handler.handleRequest(uri, new byte[0]);
    }
    if (route.method().equals("GET")) {
      return callWithPermit(
          route.path().equals(PaymentSearch.PATH) ? searchPermits : getPermits,
          () -> handler.handleRequest(uri, new byte[0]));
    }
    byte[] prefix = readBytes(input, SMALL_BODY_LENGTH);
    if (prefix.length < SMALL_BODY_LENGTH) {
      return handleBody(handler, uri, prefix);
    }
    return callWithPermit(
        largeBodyPermits,
        () ->
            handleBody(
                handler,
                uri,
                Bytes.concat(prefix, readBytes(input, MAXIMUM_BODY_LENGTH + 1 - prefix.length))));
  }

  Response writeDownload(Response response, OutputStream output) throws Exception {
    // The console must not wait for the caller of a file, which can read slowly.
    Semaphore permits =
        response.contentType().equals("application/json") ? tablePermits : downloadPermits;
    return callWithPermit(
        permits,
        () -> {
          Objects.requireNonNull(response.download())
              .writeBody(new PreemptibleOutput(output, permits));
          return response;
        });
  }

  private Response handleBody(Route.Handler handler, URI uri, byte[] body) throws Exception {
    if (body.length > MAXIMUM_BODY_LENGTH) {
      return Response.ofError(
          413, "the body is larger than the limit of " + MAXIMUM_BODY_LENGTH + " bytes");
    }
    String violation = findExceededLimit(body);
    if (violation != null) {
      return Response.ofError(413, violation);
    }
    return callWithPermit(postPermits, () -> handler.handleRequest(uri, body));
  }

  private static @Nullable String findExceededLimit(byte[] body) {
    int tokenCount = 0;
    try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), body)) {
      while (tokenCount <= MAXIMUM_TOKEN_COUNT && parser.nextToken() != null) {
        tokenCount++;
        if (parser.hasToken(JsonToken.VALUE_STRING)) {
          // The parser checks the length only of a string that it reads.
          parser.getString();
        }
      }
    } catch (StreamConstraintsException exception) {
      return exception.getOriginalMessage();
    } catch (JacksonException exception) {
      // The handler's parser stops at the same token, and reports the syntax error.
      return null;
    }
    return tokenCount > MAXIMUM_TOKEN_COUNT
        ? "the body has more than the limit of " + MAXIMUM_TOKEN_COUNT + " JSON tokens"
        : null;
  }

  private static byte[] readBytes(InputStream input, int maximumLength)
      throws IncompleteBodyException {
    try {
      return input.readNBytes(maximumLength);
    } catch (IOException exception) {
      throw new IncompleteBodyException(exception);
    }
  }

  private static Response callWithPermit(Semaphore permits, Callable<Response> task)
      throws Exception {
    if (permits.getQueueLength() >= MAXIMUM_WAITING_COUNT) {
      return Response.ofError(503, MAXIMUM_WAITING_COUNT + " such requests are waiting already");
    }
    if (!permits.tryAcquire(PERMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      return Response.ofError(
          503, "other requests occupied the operator API for " + PERMIT_TIMEOUT_SECONDS + " s");
    }
    try {
      return task.call();
    } finally {
      permits.release();
    }
  }
}
