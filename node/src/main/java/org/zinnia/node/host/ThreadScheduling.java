package org.zinnia.node.host;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells Linux which threads should not wait for a processor. Nothing here needs a privilege. The
 * JVM ignores {@link Thread#setPriority} there, unless an option is set that warns at each start.
 * journal/threading.md has the gains.
 */
public final class ThreadScheduling {
  /** A third of another thread's share of a busy processor. */
  public static final int WORKER_NICE_INCREMENT = 5;

  /** A tenth of a worker's share, so such a thread runs mostly on processors that would be idle. */
  public static final int BACKGROUND_NICE_INCREMENT = 15;

  /** Since Linux 6.12, a thread that wakes up preempts those with a longer slice. */
  private static final long SHORT_SLICE_NANOS = 300_000;

  /** The number of sched_setattr by architecture. That of sched_getattr follows it. */
  private static final Map<String, Long> SETATTR_NUMBERS = Map.of("amd64", 314L, "aarch64", 274L);

  // The layout of struct sched_attr.
  private static final long ATTRIBUTES_LENGTH = 48;
  private static final long POLICY_OFFSET = 4;
  private static final long FLAGS_OFFSET = 8;
  private static final long NICE_OFFSET = 16;
  private static final long RUNTIME_OFFSET = 24;

  private static final int SCHED_OTHER = 0;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  private static final Logger LOG = LoggerFactory.getLogger(ThreadScheduling.class);

  private ThreadScheduling() {}

  /** The threads are daemons. A thread that one of them starts inherits its priority. */
  public static ThreadFactory createLowPriorityFactory(String poolName, int niceIncrement) {
    ThreadFactory factory = new DefaultThreadFactory(poolName, true);
    return task ->
        factory.newThread(
            () -> {
              changeAttributes(attributes -> lowerPriority(attributes, niceIncrement));
              task.run();
            });
  }

  /** Each of {@code executors} has one thread. The caller links the system calls for them. */
  public static void shortenSlices(List<Executor> executors) {
    changeAttributes(_ -> {});
    executors.forEach(
        executor -> executor.execute(() -> changeAttributes(ThreadScheduling::shortenSlice)));
  }

  private static void lowerPriority(MemorySegment attributes, int niceIncrement) {
    attributes.set(JAVA_INT, NICE_OFFSET, attributes.get(JAVA_INT, NICE_OFFSET) + niceIncrement);
  }

  /** The threads that this one starts get the default slice. */
  private static void shortenSlice(MemorySegment attributes) {
    attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
    attributes.set(JAVA_LONG, RUNTIME_OFFSET, SHORT_SLICE_NANOS);
  }

  /** Changes the calling thread, unless it has another policy or the system lacks the calls. */
  @SuppressWarnings("restricted") // The launcher enables native access.
  private static void changeAttributes(Consumer<MemorySegment> change) {
    Long setattr = SETATTR_NUMBERS.get(System.getProperty("os.arch"));
    if (setattr == null || !System.getProperty("os.name").equals("Linux")) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      Linker linker = Linker.nativeLinker();
      MethodHandle syscall =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(1));
      MemorySegment attributes = arena.allocate(ATTRIBUTES_LENGTH, Long.BYTES);
      long result = (long) syscall.invokeExact(setattr + 1, 0L, attributes, ATTRIBUTES_LENGTH, 0L);
      if (result == 0 && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        change.accept(attributes);
        result = (long) syscall.invokeExact(setattr.longValue(), 0L, attributes, 0L, 0L);
      }
      if (result != 0) {
        LOG.debug("the system refuses sched_getattr or sched_setattr");
      }
    } catch (Error error) {
      throw error;
    } catch (Throwable failure) {
      LOG.warn("cannot change the scheduling of a thread", failure);
    }
  }
}
