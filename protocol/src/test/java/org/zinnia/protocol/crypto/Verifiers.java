package org.zinnia.protocol.crypto;

import java.util.List;
import java.util.function.Supplier;
import org.zinnia.protocol.crypto.FixedKeyVerifier.TableSize;
import org.zinnia.protocol.crypto.fixedkey.Kernel;
import org.zinnia.protocol.crypto.fixedkey.ScalarKernel;
import org.zinnia.protocol.crypto.fixedkey.SignatureBatch;
import org.zinnia.protocol.crypto.fixedkey.VectorKernel;

/** Creates verifiers that are bound to one kernel, whatever the state of the warm-up. */
final class Verifiers {
  private Verifiers() {}

  /** Returns a single-threaded verifier for each kernel and table size. */
  static List<FixedKeyVerifier> createAll(int keyCapacity) {
    // Only shortens the tests: the vector kernel is also correct before it is compiled.
    FixedKeyVerifier.create().warmUp();
    return List.of(
        create(TableSize.LARGE, keyCapacity, () -> new VectorKernel(/* hasAlignedTables= */ true)),
        create(TableSize.SMALL, keyCapacity, () -> new VectorKernel(/* hasAlignedTables= */ false)),
        create(TableSize.LARGE, keyCapacity, ScalarKernel::new),
        create(TableSize.SMALL, keyCapacity, ScalarKernel::new));
  }

  private static FixedKeyVerifier create(TableSize size, int keyCapacity, Supplier<Kernel> kernel) {
    var batch = new SignatureBatch(kernel.get());
    return new FixedKeyVerifier(size, keyCapacity, () -> batch);
  }
}
