package org.zinnia.testbed.load;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.LoadProfile;
import org.zinnia.testbed.scenario.TraceReader;
import org.zinnia.testbed.scenario.TransferRequest;

/**
 * The bulk rows, or the interactive rows, that a trace has for some gateways. A thread reads ahead,
 * so that skipping another gateway's file delays no row.
 */
final class TraceWorkload implements Workload {
  private static final int READ_AHEAD_ROW_COUNT = 1 << 20;
  private static final TransferRequest END = new TransferRequest(0, -1, 0, 0, 0);

  private final BlockingQueue<TransferRequest> rows =
      new ArrayBlockingQueue<>(READ_AHEAD_ROW_COUNT);
  private final boolean isBulk;
  private final FutureTask<Boolean> readTask;

  /** {@code gateways} are in ascending order. */
  TraceWorkload(ClusterShape shape, LoadProfile.Trace trace, int[] gateways, boolean isBulk) {
    this.isBulk = isBulk;
    readTask = new FutureTask<>(() -> readRows(shape, trace, gateways));
    Thread.ofPlatform().name("load-trace").daemon().start(readTask);
  }

  @Override
  public @Nullable TransferRequest createNextRequest() throws InterruptedException {
    TransferRequest row = rows.take();
    if (row.gateway() != END.gateway()) {
      return row;
    }
    try {
      readTask.get();
      return null;
    } catch (ExecutionException exception) {
      throw new IllegalStateException("cannot read the trace", exception.getCause());
    }
  }

  @Override
  public boolean isBulk() {
    return isBulk;
  }

  @Override
  public void close() {
    readTask.cancel(true);
  }

  private boolean readRows(ClusterShape shape, LoadProfile.Trace trace, int[] gateways)
      throws IOException, InterruptedException {
    try (TraceReader reader = new TraceReader(trace.file(), shape)) {
      for (TransferRequest row = reader.readRequest(); row != null; row = reader.readRequest()) {
        if (Arrays.binarySearch(gateways, row.gateway()) >= 0
            && isBulk
                == trace
                    .bulkFiles()
                    .contains(new LoadProfile.FileKey(row.offsetMicros(), row.gateway()))) {
          rows.put(row);
        }
      }
    } catch (IOException | RuntimeException exception) {
      rows.put(END);
      throw exception;
    }
    rows.put(END);
    return true;
  }
}
