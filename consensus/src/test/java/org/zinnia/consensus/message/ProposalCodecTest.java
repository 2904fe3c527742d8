package org.zinnia.consensus.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Outcome;

class ProposalCodecTest {
  @Test
  void encodesAFullBlockOfAppliedEntriesInThreeBytes() throws IOException {
    Block block = createBlock(new byte[EntryPayload.MAXIMUM_ENTRY_COUNT]);

    assertThat(encodeBlock(block)).hasSize(encodeBlock(createBlock(new byte[0])).length + 3);
    assertThat(ByteReader.decode(encodeBlock(block), ProposalCodec::readBlock)).isEqualTo(block);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 700})
  void restoresRunsOfAnyLengthWithoutGrowing(int maximumRunLength) throws IOException {
    Random random = new Random(maximumRunLength);
    byte[] outcomes = new byte[EntryPayload.MAXIMUM_ENTRY_COUNT];
    for (int start = 0, end; start < outcomes.length; start = end) {
      end = Math.min(outcomes.length, start + 1 + random.nextInt(maximumRunLength));
      Arrays.fill(
          outcomes, start, end, (byte) random.nextInt(Outcome.REJECTED_RESERVED_27.getCode()));
    }
    Block block = createBlock(outcomes);

    assertThat(ByteReader.decode(encodeBlock(block), ProposalCodec::readBlock)).isEqualTo(block);
    assertThat(encodeBlock(block)).hasSizeLessThanOrEqualTo(block.encode().length + Integer.BYTES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"7f", "ff0009", "8000", "800002", "00000000", "80000900", "80ffff01"})
  void rejectsInvalidAndNonCanonicalRuns(String runs) throws IOException {
    byte[] encoded =
        new ByteWriter()
            .write(createBlock(new byte[0]))
            .writeSizedBytes(HexFormat.of().parseHex(runs))
            .toBytes();

    assertThatThrownBy(() -> ByteReader.decode(encoded, ProposalCodec::readBlock))
        .isInstanceOf(InvalidDataException.class);
  }

  private static Block createBlock(byte[] outcomes) throws IOException {
    var sample = (OrderingMessage.Proposal) MessageSamples.createMessages().getFirst();
    return new Block(sample.block().header(), new EntryPayload(List.of(), outcomes), null);
  }

  private static byte[] encodeBlock(Block block) {
    ByteWriter writer = new ByteWriter();
    ProposalCodec.writeBlock(writer, block);
    return writer.toBytes();
  }
}
