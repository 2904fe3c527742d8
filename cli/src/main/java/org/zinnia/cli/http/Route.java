package org.zinnia.cli.http;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * One operation of openapi.json.
 *
 * @param path has at most one segment in braces, which matches any text
 * @param parameters the names that the query may have
 */
record Route(
    String method, String path, List<String> parameters, int maximumBodyLength, Handler handler) {
  /** A body up to this length is outside the {@link MemoryBudget}. */
  static final int SMALL_BODY_LENGTH = 8 << 10;

  /** Runs on an event loop, so it must not block. */
  @FunctionalInterface
  interface Handler {
    CompletableFuture<Response> handleRequest(Request request);
  }

  @FunctionalInterface
  interface BlockingHandler {
    Response handleRequest(Request request) throws Exception;
  }

  Route(String method, String path, List<String> parameters, Handler handler) {
    this(method, path, parameters, SMALL_BODY_LENGTH, handler);
  }

  static Handler runOn(Executor executor, BlockingHandler handler) {
    return request -> {
      CompletableFuture<Response> response = new CompletableFuture<>();
      executor.execute(
          () -> {
            try {
              response.complete(handler.handleRequest(request));
            } catch (Throwable failure) {
              response.completeExceptionally(failure);
            }
          });
      return response;
    };
  }

  /** HEAD gets the header of the response to GET. */
  List<String> listMethods() {
    return method.equals("GET") ? List.of(method, "HEAD") : List.of(method);
  }

  /** Probes, metrics and the API's description name no payment or account. */
  boolean requiresToken() {
    return path.startsWith("/v1/");
  }
}
