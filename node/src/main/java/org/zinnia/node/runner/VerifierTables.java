package org.zinnia.node.runner;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.protocol.crypto.FixedKeyVerifier;
import org.zinnia.protocol.crypto.SignatureVerifier;
import org.zinnia.protocol.crypto.fixedkey.TableStore;
import org.zinnia.protocol.memory.HeapBudget;

/** The node's signature verifier, and the precomputed tables of the keys that it will meet. */
public final class VerifierTables {
  /** The large tables of 4,000 gateways take 129 MiB. */
  private static final long LARGE_TABLE_HEAP_BYTES = 640 << 20;

  /** The tables may take an eighth of the heap, and the budget subtracts what they have. */
  private static final int HEAP_DIVISOR = 8;

  private static final long HEAP_BYTES_PER_KEY = HEAP_DIVISOR * (32 << 10);

  /** About 0.3 s, for which a shutdown waits. */
  private static final int ENLARGED_KEYS_PER_CALL = 128;

  private static final Logger LOG = LoggerFactory.getLogger(VerifierTables.class);

  private final FixedKeyVerifier verifier = createVerifier(HeapBudget.getCurrent().getHeapBytes());
  private int unreportedKeyCount;

  public VerifierTables() {
    verifier.warmUp(Duration.ZERO);
  }

  static FixedKeyVerifier createVerifier(long heapBytes) {
    return FixedKeyVerifier.create(
        heapBytes >= LARGE_TABLE_HEAP_BYTES
            ? FixedKeyVerifier.TableSize.LARGE
            : FixedKeyVerifier.TableSize.SMALL,
        Math.clamp(
            heapBytes / HEAP_BYTES_PER_KEY,
            FixedKeyVerifier.DEFAULT_KEY_CAPACITY,
            TableStore.MAX_KEY_CAPACITY));
  }

  public SignatureVerifier getVerifier() {
    return verifier;
  }

  long getTableBytes() {
    return verifier.getTableBytes();
  }

  /** A replica that met the full load before this would verify ten times too slowly. */
  public void prepareForLoad(ReplicaRunner runner) {
    registerKeys(runner);
    boolean isVectorized = verifier.warmUp();
    LOG.atInfo()
        .addKeyValue("key_count", verifier.getRegisteredKeyCount())
        .addKeyValue("vectorized", isVectorized)
        .log("signature verifier ready");
  }

  /** Makes verification faster if the heap has room. Call it repeatedly, without concurrency. */
  public void enlargeTables() {
    int count =
        verifier.enlargeTables(
            ENLARGED_KEYS_PER_CALL, HeapBudget.getCurrent().getWorkingBytes() / HEAP_DIVISOR);
    unreportedKeyCount += count;
    if (count == 0 && unreportedKeyCount > 0) {
      LOG.atInfo().addKeyValue("key_count", unreportedKeyCount).log("signature tables enlarged");
      unreportedKeyCount = 0;
    }
  }

  /** Returns whether this JVM has compiled vector code. */
  public boolean hasVectorSupport() {
    return verifier.isVectorKernelActive();
  }

  /** Builds the tables of the committee and gateway keys that have none yet. */
  public void registerKeys(ReplicaRunner runner) {
    runner
        .getHead()
        .history()
        .getCommittee()
        .getSeats()
        .values()
        .forEach(seat -> verifier.registerKey(seat.replicaKey()));
    runner.getGatewayKeys().registerKeys();
  }
}
