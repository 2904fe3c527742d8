package org.zinnia.node.gateway.submit;

import io.grpc.Status;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.zinnia.client.grpc.Wire;

/** Gives the intake thread a {@link SubmitConnection} of another loop. Thread-safe. */
final class HandOverStream implements ResponseStream {
  /** More responses on their way to the loop count as unread. */
  private static final int MAXIMUM_QUEUED_BYTES = 64 << 10;

  private final SubmitConnection connection;
  private final EventExecutor loop;
  private final AtomicInteger queuedBytes = new AtomicInteger();
  private volatile boolean isConnectionReady = true;

  HandOverStream(SubmitConnection connection, EventExecutor loop) {
    this.connection = connection;
    this.loop = loop;
  }

  @Override
  public void requestMessages(int count) {
    if (loop.inEventLoop()) {
      connection.requestMessages(count);
    } else {
      executeTask(loop, () -> connection.requestMessages(count));
    }
  }

  @Override
  public boolean isReady() {
    return isConnectionReady && queuedBytes.get() < MAXIMUM_QUEUED_BYTES;
  }

  @Override
  public void sendResponse(Wire.SubmitResponse response) {
    queuedBytes.addAndGet(response.getSerializedSize());
    executeTask(loop, () -> writeResponse(response));
  }

  @Override
  public void closeStream(Status status) {
    executeTask(loop, () -> connection.closeStream(status));
  }

  /** Call this on the loop whenever the connection's readiness may have changed. */
  void updateReadiness() {
    isConnectionReady = connection.isReady();
  }

  static void executeTask(EventExecutor loop, Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException _) {
      // A loop that has stopped has closed its connections.
    }
  }

  private void writeResponse(Wire.SubmitResponse response) {
    try {
      connection.sendResponse(response);
    } catch (RuntimeException | OutOfMemoryError failure) {
      connection.abortStream(
          Status.UNAVAILABLE
              .withDescription("the replica cannot send a response")
              .withCause(failure));
    }
    updateReadiness();
    queuedBytes.addAndGet(-response.getSerializedSize());
    connection.resumeSession();
  }
}
