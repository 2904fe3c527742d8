package org.zinnia.protocol.crypto;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.zinnia.protocol.crypto.FixedKeyVerifier.TableSize;
import org.zinnia.protocol.crypto.fixedkey.ScalarKernel;
import org.zinnia.protocol.crypto.fixedkey.SignatureBatch;
import org.zinnia.protocol.crypto.fixedkey.TableStore;
import org.zinnia.protocol.crypto.fixedkey.VectorKernel;

/**
 * Chooses the kernel for the whole JVM, because compiled code is shared by all verifiers.
 *
 * <p>Verification starts on the scalar kernel. A background thread runs the self-test on the vector
 * kernel until it is measurably faster, which proves that C2 has compiled it, and then switches.
 */
final class KernelSelector {
  /** The warm-up starts after this many calls even if nobody requests it. */
  private static final int AUTOMATIC_START_CALL_COUNT = 10_000;

  private static final Duration MAX_WARM_UP_TIME = Duration.ofMinutes(3);
  private static final Duration ROUND_TIME = Duration.ofMillis(5);
  private static final int REQUIRED_WINNING_ROUNDS = 5;

  private static final ThreadLocal<SignatureBatch> SCALAR_BATCH =
      ThreadLocal.withInitial(() -> new SignatureBatch(new ScalarKernel()));
  private static final ThreadLocal<SignatureBatch> VECTOR_BATCH =
      ThreadLocal.withInitial(() -> new SignatureBatch(new VectorKernel(hasAlignedTables())));
  private static final AtomicInteger SCALAR_CALL_COUNT = new AtomicInteger();
  private static final AtomicBoolean IS_STARTED = new AtomicBoolean();
  private static final CountDownLatch FINISHED = new CountDownLatch(1);

  private static volatile boolean isVectorKernelActive;

  private KernelSelector() {}

  /** Returns the calling thread's batch for the fastest kernel that is ready. */
  static SignatureBatch selectBatch() {
    if (isVectorKernelActive) {
      return VECTOR_BATCH.get();
    }
    if (!IS_STARTED.get() && SCALAR_CALL_COUNT.incrementAndGet() >= AUTOMATIC_START_CALL_COUNT) {
      startWarmUp();
    }
    return getScalarBatch();
  }

  static SignatureBatch getScalarBatch() {
    return SCALAR_BATCH.get();
  }

  static boolean isVectorKernelActive() {
    return isVectorKernelActive;
  }

  static boolean awaitWarmUp(Duration timeout) {
    startWarmUp();
    try {
      return FINISHED.await(timeout.toMillis(), TimeUnit.MILLISECONDS) && isVectorKernelActive;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return isVectorKernelActive;
    }
  }

  private static void startWarmUp() {
    if (IS_STARTED.compareAndSet(false, true)) {
      Thread.ofPlatform().name("signature-warm-up").daemon().start(KernelSelector::runWarmUp);
    }
  }

  /** A failed self-test reaches the uncaught exception handler and keeps the scalar kernel. */
  private static void runWarmUp() {
    try {
      isVectorKernelActive = isVectorKernelSupported() && exerciseUntilFaster();
    } finally {
      FINISHED.countDown();
    }
  }

  private static boolean isVectorKernelSupported() {
    if (Runtime.version().feature() < 25
        || !hasModule("jdk.incubator.vector")
        || !hasModule("jdk.management")) {
      return false;
    }
    return VectorKernel.hasSufficientVectorSize()
        && getJvmOption("UseFMA").equals("true")
        && getJvmOption("UseCompiler").equals("true")
        && getJvmOption("TieredStopAtLevel").equals("4");
  }

  private static boolean hasAlignedTables() {
    return getJvmOption("UseG1GC").equals("true")
        && Long.parseLong(getJvmOption("G1HeapRegionSize")) <= TableStore.MAX_ALIGNING_REGION_BYTES;
  }

  /** Returns an empty string on a JVM other than HotSpot. */
  private static String getJvmOption(String name) {
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return options == null ? "" : options.getVMOption(name).getValue();
  }

  private static boolean hasModule(String name) {
    return ModuleLayer.boot().findModule(name).isPresent();
  }

  private static boolean exerciseUntilFaster() {
    SelfTest scalarTest = new SelfTest(TableSize.LARGE, SCALAR_BATCH::get);
    SelfTest vectorTest = new SelfTest(TableSize.LARGE, VECTOR_BATCH::get);
    long startNanos = System.nanoTime();
    // Only minimum times are compared, because descheduling can only lengthen a run.
    long scalarNanos = Long.MAX_VALUE;
    int winningRounds = 0;
    while (System.nanoTime() - startNanos < MAX_WARM_UP_TIME.toNanos()) {
      scalarNanos = Math.min(scalarNanos, scalarTest.run());
      winningRounds = measureFastestRun(vectorTest) < scalarNanos ? winningRounds + 1 : 0;
      if (winningRounds == REQUIRED_WINNING_ROUNDS) {
        vectorTest.enlargeTable().run();
        return true;
      }
      // On a host with few cores, the compiler threads need the processor more than this one.
      LockSupport.parkNanos(ROUND_TIME.toNanos());
    }
    return false;
  }

  private static long measureFastestRun(SelfTest test) {
    long startNanos = System.nanoTime();
    long fastestNanos = Long.MAX_VALUE;
    do {
      fastestNanos = Math.min(fastestNanos, test.run());
    } while (System.nanoTime() - startNanos < ROUND_TIME.toNanos());
    return fastestNanos;
  }
}
