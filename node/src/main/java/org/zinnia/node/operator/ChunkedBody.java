package org.zinnia.node.operator;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.OutputStream;

/** Sends status 200 with the first bytes, so that an earlier failure can send its own status. */
final class ChunkedBody extends OutputStream {
  private final HttpExchange exchange;

  ChunkedBody(HttpExchange exchange) {
    this.exchange = exchange;
  }

  boolean isStarted() {
    return exchange.getResponseCode() >= 0;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (!isStarted()) {
      exchange.sendResponseHeaders(200, 0);
    }
    exchange.getResponseBody().write(bytes, offset, length);
  }
}
