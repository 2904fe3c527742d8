package org.zinnia.node.operator;

import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.io.OutputStream;

/** Sends the header with the first bytes, so that an earlier failure can send its own status. */
final class ChunkedBody extends OutputStream {
  private final OperatorConnection connection;
  private final HttpResponse header;
  private boolean isStarted;

  ChunkedBody(OperatorConnection connection, HttpResponse header) {
    this.connection = connection;
    this.header = header;
  }

  boolean isStarted() {
    return isStarted;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (!isStarted) {
      isStarted = true;
      HttpUtil.setTransferEncodingChunked(header, true);
      connection.writePart(header);
    }
    connection.writeChunk(bytes, offset, length);
  }
}
