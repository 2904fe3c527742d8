package org.zinnia.protocol.crypto;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.zinnia.protocol.crypto.FixedKeyVerifier.TableSize;

/**
 * Measures start-up cost, and thread CPU time and allocation for each signature. Arguments: the
 * table size, the number of keys, and one or more call sizes, as in {@code LARGE 4000 20 64}. Each
 * call size is measured again with enlarged tables.
 */
public final class VerifierBenchmark {
  /** Enough distinct signatures that their table entries exceed the processor caches. */
  private static final int SIGNATURE_COUNT = 32_768;

  private static final int MESSAGE_LENGTH = 95;
  private static final int ROUND_COUNT = 15;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private VerifierBenchmark() {}

  public static void main(String[] arguments) {
    var random = new Random(1);
    List<SigningKey> keys = SignedBatch.createKeys(Integer.parseInt(arguments[1]), random);

    long startNanos = System.nanoTime();
    var verifier = FixedKeyVerifier.create(TableSize.valueOf(arguments[0]));
    startNanos = printElapsedTime("create", startNanos);
    keys.forEach(key -> verifier.registerKey(key.getPublicKey()));
    startNanos = printElapsedTime("register", startNanos);
    printElapsedTime("warm-up (vector=" + verifier.warmUp() + ")", startNanos);

    var workloads = new ArrayList<List<SignedBatch>>();
    for (int i = 2; i < arguments.length; i++) {
      int callSize = Integer.parseInt(arguments[i]);
      var batches = new ArrayList<SignedBatch>();
      while (batches.size() * callSize < SIGNATURE_COUNT) {
        batches.add(SignedBatch.sign(keys, callSize, MESSAGE_LENGTH, random));
      }
      workloads.add(batches);
      measureCalls(verifier, batches, callSize);
    }
    startNanos = System.nanoTime();
    verifier.enlargeTables(keys.size(), Long.MAX_VALUE);
    printElapsedTime("enlarge", startNanos);
    for (int i = 2; i < arguments.length; i++) {
      measureCalls(verifier, workloads.get(i - 2), Integer.parseInt(arguments[i]));
    }
  }

  private static long printElapsedTime(String label, long startNanos) {
    System.out.printf("%s: %d ms%n", label, (System.nanoTime() - startNanos) / 1_000_000);
    return System.nanoTime();
  }

  private static void measureCalls(
      SignatureVerifier verifier, List<SignedBatch> batches, int callSize) {
    double signatureCount = (double) batches.size() * callSize;
    var micros = new double[ROUND_COUNT];
    var results = new boolean[callSize];
    long allocatedBytes = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      long startNanos = THREADS.getCurrentThreadCpuTime();
      for (SignedBatch batch : batches) {
        batch.verifyInto(verifier, results);
        for (boolean result : results) {
          if (!result) {
            throw new IllegalStateException("valid signature rejected in round " + round);
          }
        }
      }
      micros[round] = (THREADS.getCurrentThreadCpuTime() - startNanos) / 1e3 / signatureCount;
      allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    }
    Arrays.sort(micros);
    System.out.printf(
        "call size %d: median %.2f us, minimum %.2f us, %.1f bytes for each signature%n",
        callSize, micros[ROUND_COUNT / 2], micros[0], allocatedBytes / signatureCount);
  }
}
