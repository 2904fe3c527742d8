package org.zinnia.protocol.crypto.fixedkey;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.crypto.SoftwareSigningKey;

class BatchTest {
  /** A table of zeros yields Z = 0, and without the guard the encoding of all zeros. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsNothingIfADenominatorIsZero(boolean isVectorized) {
    var tables = new TableStore(new Comb(8, 8, 8, 8), 1);
    byte[] key = SoftwareSigningKey.fromSeed(new byte[32]).getPublicKey().toBytes();
    int address = tables.addKey(key);
    Arrays.fill(tables.getSlab(address), 0);
    var batch =
        new SignatureBatch(
            isVectorized ? new VectorKernel(/* hasAlignedTables= */ true) : new ScalarKernel());
    batch.addSignature(0, key, tables, address);
    var results = new boolean[] {true};

    assertThatIllegalStateException()
        .isThrownBy(() -> batch.verifySignatures(new byte[0], 0, new byte[64], results))
        .withMessageContaining("Z=0");
    assertThat(results).containsExactly(false);
  }
}
