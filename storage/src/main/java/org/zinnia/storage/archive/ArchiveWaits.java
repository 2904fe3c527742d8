package org.zinnia.storage.archive;

import java.util.function.BooleanSupplier;

/**
 * Decides for each thread whether it may wait for the object store. By default it may. For a thread
 * that may not, an archived block is unavailable until a background read has cached it.
 */
public final class ArchiveWaits {
  private static final ThreadLocal<BooleanSupplier> CONDITIONS =
      ThreadLocal.withInitial(() -> () -> true);

  private static final ThreadLocal<Long> WAIT_NANOS = ThreadLocal.withInitial(() -> 0L);

  private ArchiveWaits() {}

  /** Returns how long the calling thread has waited for object reads, in total. */
  public static long getWaitNanos() {
    return WAIT_NANOS.get();
  }

  static void recordWait(long startNanos) {
    WAIT_NANOS.set(getWaitNanos() + System.nanoTime() - startNanos);
  }

  /** {@code mayWait} is evaluated on the calling thread, before each of its object reads. */
  public static void setCondition(BooleanSupplier mayWait) {
    CONDITIONS.set(mayWait);
  }

  public static void allowWaits() {
    CONDITIONS.remove();
  }

  public static void forbidWaits() {
    setCondition(() -> false);
  }

  static boolean mayWait() {
    return CONDITIONS.get().getAsBoolean();
  }
}
