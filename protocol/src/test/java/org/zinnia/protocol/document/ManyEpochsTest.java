package org.zinnia.protocol.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.fixture.FourEpochs;
import org.zinnia.testing.ExpectedFailure;

class ManyEpochsTest {
  /** Extrapolates the growth over three epochs of seven seats. */
  @Test
  @ExpectedFailure("bytes after 100,000 epochs")
  void keepsATrustAnchorWithinTheDocumentLimit() {
    long bytesPerEpoch = (computeAnchorLength(3) - computeAnchorLength(0)) / 3;

    assertThat(100_000 * bytesPerEpoch)
        .as("bytes after 100,000 epochs")
        .isLessThan(Documents.MAXIMUM_LENGTH);
  }

  private static long computeAnchorLength(int epoch) {
    return Documents.format(TrustAnchorDocument.of(FourEpochs.createHistory(epoch), List.of()))
        .length;
  }
}
