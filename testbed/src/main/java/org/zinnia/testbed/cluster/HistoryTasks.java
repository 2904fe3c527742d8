package org.zinnia.testbed.cluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs the parallel steps of a history's generation. */
final class HistoryTasks {
  @FunctionalInterface
  interface Task<T> {
    void runTask(T item) throws IOException;
  }

  private HistoryTasks() {}

  /** Starts the items in their order, so a task may wait for an earlier one. */
  static <T> void runTasks(List<T> items, int threadCount, Task<T> task) throws IOException {
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try {
      List<Future<Boolean>> results = new ArrayList<>();
      for (T item : items) {
        results.add(
            executor.submit(
                () -> {
                  task.runTask(item);
                  return true;
                }));
      }
      for (Future<Boolean> result : results) {
        result.get();
      }
    } catch (ExecutionException | InterruptedException exception) {
      throw new IOException("cannot complete the history: " + exception.getMessage(), exception);
    } finally {
      executor.shutdownNow();
    }
  }
}
