package org.zinnia.node.gateway;

import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.SimpleFormatter;
import org.zinnia.io.ThrottledLog;

/**
 * Passes gRPC's warnings from {@code java.util.logging} to the node's log, throttled and without
 * stack traces, because any caller can provoke one with each request.
 */
final class GrpcLog extends Handler {
  private static final ThrottledLog LOG = new ThrottledLog(GrpcLog.class);

  /** The log manager refers to a logger only weakly, and would lose its settings. */
  private static final java.util.logging.Logger GRPC_LOGGER =
      java.util.logging.Logger.getLogger("io.grpc");

  private final SimpleFormatter formatter = new SimpleFormatter();

  private GrpcLog() {}

  static synchronized void installHandler() {
    if (GRPC_LOGGER.getUseParentHandlers()) {
      GRPC_LOGGER.setUseParentHandlers(false);
      GRPC_LOGGER.setLevel(java.util.logging.Level.WARNING);
      GRPC_LOGGER.addHandler(new GrpcLog());
    }
  }

  @Override
  public void publish(LogRecord record) {
    // A caller that leaves a feed while a batch is on its way causes this.
    if (record.getThrown() instanceof Http2Exception failure
        && failure.error() == Http2Error.STREAM_CLOSED) {
      return;
    }
    LOG.atWarn()
        .addKeyValue("source", record.getLoggerName())
        .addKeyValue("cause", () -> String.valueOf(record.getThrown()))
        .log(() -> formatter.formatMessage(record));
  }

  @Override
  public void flush() {}

  @Override
  public void close() {}
}
