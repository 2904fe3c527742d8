package org.zinnia.client.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.codec.InvalidDataException;

class ProofDeltasTest {
  private final ProofDeltas encoder = new ProofDeltas();
  private final ProofDeltas decoder = new ProofDeltas();
  private final Random random = new Random(1);

  /** The lengths exceed both limits on the bases, and include zero and partial words. */
  @Test
  void restoresEveryBatchOfACall() {
    for (int count = 0; count < 500; count++) {
      var batch = Wire.EventBatch.newBuilder();
      batch.addBlocksBuilder().setBlockProof(createProof());
      batch.getCursorBuilder().setBlockProof(createProof());
      if (random.nextBoolean()) {
        var displaced = batch.getDisplacedBuilder().setDisplacement(createProof());
        displaced.getReceiptsBuilder().setBlockProof(createProof());
        displaced.addCurrentBuilder().setBlockProof(createProof());
        displaced.addProofs(createProof()).addProofs(createProof());
        batch.getPassedBlockBuilder().setBlockProof(createProof()).setDisplacement(createProof());
      }

      assertThat(decoder.decodeBatch(encoder.encodeBatch(batch.build()))).isEqualTo(batch.build());
    }
  }

  @Test
  void sendsOnlyTheMaskAndTheChangedWords() {
    byte[] proof = new byte[3_200];
    random.nextBytes(proof);
    encoder.encodeBatch(createBatch(proof).build());
    proof[100]++;

    assertThat(encoder.encodeBatch(createBatch(proof).build()).getCursor().getBlockProof().size())
        .isEqualTo(4 + 50 + 8);
  }

  @Test
  void passesABatchWithoutDeltas() {
    Wire.EventBatch batch = createBatch(new byte[] {1}).build();

    assertThat(decoder.decodeBatch(batch)).isSameAs(batch);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "00",
        "ffffffff",
        "7fffffff00",
        "00000009",
        "000000090000",
        "00000009010000",
        "000000090200"
      })
  void rejectsAMalformedDelta(String delta) {
    var batch = createBatch(HexFormat.of().parseHex(delta)).setHasProofDeltas(true).build();

    assertThatThrownBy(() -> decoder.decodeBatch(batch)).isInstanceOf(InvalidDataException.class);
  }

  @Test
  void limitsTheBytesThatABatchExpandsTo() {
    byte[] delta = new byte[4 + (1 << 24) / 64];
    Arrays.fill(delta, 4, delta.length, (byte) -1);
    delta[0] = 1;
    var batch = Wire.EventBatch.newBuilder().setHasProofDeltas(true);
    for (int count = 0; count < 5; count++) {
      batch.addBlocksBuilder().setBlockProof(ByteString.copyFrom(delta));
    }

    assertThatThrownBy(() -> decoder.decodeBatch(batch.build()))
        .hasMessageContaining("the length of a proof");
  }

  private ByteString createProof() {
    byte[] proof = new byte[random.nextInt(20) == 0 ? 8_193 : random.nextInt(60)];
    for (int index = 0; index < proof.length; index++) {
      proof[index] = (byte) (random.nextInt(16) == 0 ? random.nextInt() : index);
    }
    return ByteString.copyFrom(proof);
  }

  private static Wire.EventBatch.Builder createBatch(byte[] proof) {
    return Wire.EventBatch.newBuilder()
        .setCursor(Wire.EventCursor.newBuilder().setBlockProof(ByteString.copyFrom(proof)));
  }
}
