package org.zinnia.node.operator;

import java.net.URI;

/** One endpoint. A {@code path} that ends with "/*" also matches every path below it. */
public record Route(String method, String path, Handler handler) {
  /**
   * Runs on an HTTP thread and may block. {@link InvalidDataException} becomes status 400, and
   * {@link ReplicaUnavailableException} status 503.
   */
  @FunctionalInterface
  public interface Handler {
    Response handleRequest(URI uri, byte[] body) throws Exception;
  }

  boolean matchesPath(String requestPath) {
    return path.endsWith("/*")
        ? requestPath.startsWith(path.substring(0, path.length() - 1))
        : path.equals(requestPath);
  }
}
