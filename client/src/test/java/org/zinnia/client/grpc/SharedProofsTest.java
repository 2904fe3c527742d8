package org.zinnia.client.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    var shortened = SharedProofs.shortenProofs(blocks, /* withWordMasks= */ false);

    assertThat(shortened)
        .map(block -> block.getBlockProof().toStringUtf8())
        .containsExactly("first" + SUFFIX, "second", "", "another certificate");
    assertThat(restoreProofs(shortened)).isEqualTo(blocks);
  }

  @Test
  void omitsAndRestoresTheWordsAtEqualOffsets() {
    var blocks =
        List.of(
            createBlock("chain-idheader-1ancestorpath-1" + SUFFIX),
            createBlock("chain-idheader-2ancestorpath-2" + SUFFIX),
            createBlock("chain-idheader-2ancestor"),
            createBlock("chain-idheader-2ancestor and a longer path"));

    var shortened = SharedProofs.shortenProofs(blocks, /* withWordMasks= */ true);

    assertThat(shortened.subList(1, 4))
        .map(block -> block.getBlockProof().toStringUtf8())
        .containsExactly("header-2path-2", "", " and a longer path");
    assertThat(shortened.get(1).getSharedWordMask().toByteArray()).containsExactly(0b101);
    assertThat(restoreProofs(shortened)).isEqualTo(blocks);
  }

  @Test
  void restoresRandomProofsOfAnyLength() {
    var random = new SplittableRandom(1);
    var blocks =
        Stream.generate(
                () -> {
                  byte[] proof = new byte[random.nextInt(random.nextBoolean() ? 80 : 40_000)];
                  for (int index = 0; index < proof.length; index += 1 + random.nextInt(300)) {
                    proof[index] = (byte) random.nextInt(2);
                  }
                  return createBlock(new String(proof, StandardCharsets.US_ASCII));
                })
            .limit(500)
            .toList();

    var shortened = SharedProofs.shortenProofs(blocks, /* withWordMasks= */ true);

    assertThat(restoreProofs(shortened)).isEqualTo(blocks);
  }

  @ParameterizedTest
  @CsvSource({
    "0123456789abcdef, 4, 1, 'covers 3 words, expected at most 2'",
    "0123456, 2, 1, 'covers 2 words, expected at most 1'",
    "0123456, 0, 257, 'has 257 bytes, expected at most 256'"
  })
  void refusesAMaskBeyondEitherProof(String proof, byte bits, int maskLength, String message) {
    var mask = ByteString.copyFrom(Arrays.copyOf(new byte[] {bits}, maskLength));
    var second = createBlock(proof).toBuilder().setSharedWordMask(mask).build();

    assertThatThrownBy(() -> restoreProofs(List.of(createBlock(SUFFIX), second)))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 17})
  void refusesALengthBeyondThePreviousProof(int sharedLength) {
    var second = createBlock("").toBuilder().setSharedProofLength(sharedLength).build();

    assertThatThrownBy(() -> restoreProofs(List.of(createBlock(SUFFIX), second)))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining("expected at most 16");
  }

  private static List<Wire.BlockReceipts> restoreProofs(List<Wire.BlockReceipts> blocks) {
    return ImmutableList.copyOf(SharedProofs.restoreProofs(blocks));
  }

  private static Wire.BlockReceipts createBlock(String proof) {
    return Wire.BlockReceipts.newBuilder().setBlockProof(ByteString.copyFromUtf8(proof)).build();
  }
}
