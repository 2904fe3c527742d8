package org.zinnia.storage.disk;

import java.io.IOException;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Marks the files that no vote waits for. They get only the disk time that the log leaves, until
 * their backlog is overdue. journal/slow-disks.md has the gains.
 */
public final class DeferrableWrites {
  private static final ScopedValue<IntSupplier> URGENCY = ScopedValue.newInstance();

  private DeferrableWrites() {}

  /**
   * Applies to each file that {@code task} replaces on this thread.
   *
   * @param urgency positive while the work is overdue; each step doubles its bytes for each sync
   */
  public static void runTask(IntSupplier urgency, FailureLatch.FileTask task) throws IOException {
    ScopedValue.where(URGENCY, urgency)
        .call(
            () -> {
              task.run();
              return true;
            });
  }

  /** Returns null outside {@link #runTask}. */
  static @Nullable IntSupplier findUrgency() {
    return URGENCY.isBound() ? URGENCY.get() : null;
  }
}
