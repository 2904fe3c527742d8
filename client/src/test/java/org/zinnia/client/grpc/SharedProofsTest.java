package org.zinnia.client.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.codec.InvalidDataException;

class SharedProofsTest {
  private static final String SUFFIX = "certificate-0123";

  @Test
  void omitsAndRestoresTheCommonSuffix() {
    var blocks =
        List.of(
            createBlock("first" + SUFFIX),
            createBlock("second" + SUFFIX),
            createBlock(SUFFIX),
            createBlock("another certificate"));

    var shortened = SharedProofs.shortenProofs(blocks);

    assertThat(shortened)
        .map(block -> block.getBlockProof().toStringUtf8())
        .containsExactly("first" + SUFFIX, "second", "", "another certificate");
    assertThat(SharedProofs.restoreProofs(shortened)).isEqualTo(blocks);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 17})
  void refusesALengthBeyondThePreviousProof(int sharedLength) {
    var second = createBlock("").toBuilder().setSharedProofLength(sharedLength).build();

    assertThatThrownBy(() -> SharedProofs.restoreProofs(List.of(createBlock(SUFFIX), second)))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining("expected at most 16");
  }

  private static Wire.BlockReceipts createBlock(String proof) {
    return Wire.BlockReceipts.newBuilder().setBlockProof(ByteString.copyFromUtf8(proof)).build();
  }
}
