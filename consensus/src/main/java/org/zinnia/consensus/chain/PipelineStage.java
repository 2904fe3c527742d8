package org.zinnia.consensus.chain;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies an action to a producer's items in order, on one idle thread at a time. */
final class PipelineStage<T> {
  private final Consumer<T> action;
  private final Queue<T> items = new ConcurrentLinkedQueue<>();
  private final Lock lock = new ReentrantLock();
  private @Nullable Throwable failure;

  PipelineStage(Consumer<T> action) {
    this.action = action;
  }

  void addItem(T item) {
    items.add(item);
  }

  /** Any thread, any number of times. Returns at once if another thread is processing. */
  void tryProcessItems() {
    while (!items.isEmpty() && lock.tryLock()) {
      try {
        processItems();
      } finally {
        lock.unlock();
      }
    }
  }

  /** Processes the remaining items, and throws the first failure of the action on any thread. */
  void finishItems() {
    lock.lock();
    try {
      processItems();
      if (failure instanceof Error error) {
        throw error;
      }
      if (failure instanceof RuntimeException exception) {
        throw exception;
      }
    } finally {
      lock.unlock();
    }
  }

  private void processItems() {
    try {
      for (T item = items.poll(); item != null; item = items.poll()) {
        if (failure == null) {
          action.accept(item);
        }
      }
    } catch (RuntimeException | Error exception) {
      failure = exception;
    }
  }
}
