package org.zinnia.node.runner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerifierTablesTest {
  @ParameterizedTest
  @CsvSource({"256, 8192", "16384, 65536", "1048576, 131072"})
  void derivesTheKeyCapacityFromTheHeap(long heapMebibytes, int expectedCapacity) {
    assertThat(VerifierTables.createVerifier(heapMebibytes << 20).getKeyCapacity())
        .isEqualTo(expectedCapacity);
  }
}
