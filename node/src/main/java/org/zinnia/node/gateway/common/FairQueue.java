package org.zinnia.node.gateway.common;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.zinnia.storage.archive.ArchiveWaits;

/**
 * Runs the tasks of different parties in turn. A task that reads the object store gives up its
 * turn, and a thread pool grows until that task ends, so a slow store delays no other party. The
 * callers limit the number of tasks. Thread-safe.
 */
public final class FairQueue {
  /** A party gets no turn while this many of its tasks read the object store. */
  private static final int MAXIMUM_ARCHIVE_TASK_COUNT = 4;

  private final Multiset<String> archiveReaders = HashMultiset.create();
  private final Executor executor;
  private final int threadCount;
  private final LinkedHashMap<String, ArrayDeque<Runnable>> tasksByParty = new LinkedHashMap<>();
  private int workerCount;

  public FairQueue(Executor executor, int threadCount) {
    this.executor = executor;
    this.threadCount = threadCount;
  }

  public synchronized void addTask(String party, Runnable task) {
    tasksByParty.computeIfAbsent(party, _ -> new ArrayDeque<>()).add(task);
    startWorker();
  }

  private synchronized void startWorker() {
    if (workerCount < threadCount) {
      workerCount++;
      executor.execute(this::runNextTask);
    }
  }

  public synchronized void removeTask(String party, Runnable task) {
    tasksByParty.computeIfPresent(
        party, (_, tasks) -> tasks.remove(task) && tasks.isEmpty() ? null : tasks);
  }

  private void runNextTask() {
    Map.Entry<String, Runnable> task = takeTask();
    if (task == null) {
      return;
    }
    AtomicBoolean readsArchive = new AtomicBoolean();
    ArchiveWaits.setCondition(
        () -> {
          if (!readsArchive.getAndSet(true)) {
            countArchiveTask(task.getKey(), 1);
            executor.execute(this::runNextTask);
          }
          return true;
        });
    try {
      task.getValue().run();
    } finally {
      ArchiveWaits.allowWaits();
      if (readsArchive.get()) {
        countArchiveTask(task.getKey(), -1);
        startWorker();
      } else {
        executor.execute(this::runNextTask);
      }
    }
  }

  private synchronized void countArchiveTask(String party, int change) {
    archiveReaders.setCount(party, archiveReaders.count(party) + change);
    if (executor instanceof ScheduledThreadPoolExecutor pool) {
      // Several queues can share the pool.
      synchronized (pool) {
        pool.setCorePoolSize(pool.getCorePoolSize() + change);
      }
    }
  }

  private synchronized Map.@Nullable Entry<String, Runnable> takeTask() {
    String party =
        tasksByParty.keySet().stream()
            .filter(candidate -> archiveReaders.count(candidate) < MAXIMUM_ARCHIVE_TASK_COUNT)
            .findFirst()
            .orElse(null);
    if (party == null) {
      workerCount--;
      return null;
    }
    ArrayDeque<Runnable> tasks = Objects.requireNonNull(tasksByParty.remove(party));
    Runnable task = tasks.remove();
    if (!tasks.isEmpty()) {
      tasksByParty.put(party, tasks);
    }
    return Map.entry(party, task);
  }
}
