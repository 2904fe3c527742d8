package org.zinnia.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.RECORDS;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SignatureVerifier;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.epoch.EpochHistory;

/** The only permitted failure of a decoder or verifier is {@link InvalidDataException}. */
class DecoderFuzzTest {
  static final List<Format<?>> FORMATS = Format.listAll();

  /** Accepts every signature, so that a mutated input reaches the checks that follow them. */
  private static final SignatureVerifier PERMISSIVE_VERIFIER =
      new SignatureVerifier() {
        @Override
        public boolean verify(PublicKey key, byte[] message, Signature signature) {
          return true;
        }

        @Override
        public boolean isValidKey(PublicKey key) {
          return true;
        }
      };

  private static final EpochHistory GENESIS_HISTORY =
      new EpochHistory(CONSORTIUM.getHistory().getGenesis(), PERMISSIVE_VERIFIER);
  static final EpochHistory HISTORY =
      Documents.appendRecords(GENESIS_HISTORY, RECORDS.subList(0, 2));

  /** The first byte selects the format. */
  @MethodSource("createBinarySeeds")
  @FuzzTest(maxDuration = "40s")
  void decodesAndVerifiesBinaryInput(byte[] input) {
    if (input != null && input.length > 0) {
      FORMATS
          .get(Math.floorMod(input[0], FORMATS.size()))
          .checkInput(Arrays.copyOfRange(input, 1, input.length), HISTORY);
    }
  }

  @MethodSource("readJsonSeeds")
  @FuzzTest(maxDuration = "40s")
  void parsesAndVerifiesJsonDocuments(byte[] input) {
    Document document;
    try {
      document = Documents.parse(input == null ? new byte[0] : input, Document.class);
      document.verify(GENESIS_HISTORY);
    } catch (InvalidDataException exception) {
      assertThat(exception.getMessage()).isNotBlank();
      return;
    }
    assertThat(Documents.parse(Documents.format(document), Document.class)).isEqualTo(document);
  }

  static Stream<byte[]> createBinarySeeds() {
    return IntStream.range(0, FORMATS.size())
        .mapToObj(
            index ->
                new ByteWriter().writeByte(index).write(FORMATS.get(index).sample()).toBytes());
  }

  static List<byte[]> readJsonSeeds() throws IOException {
    List<byte[]> seeds = new ArrayList<>();
    for (String name :
        List.of(
            "genesis",
            "valid/receipt-final",
            "valid/evidence-equivocation-two-heights",
            "valid/epoch-after-waiver",
            "valid/reversal-reverted")) {
      byte[] content = Files.readAllBytes(Path.of("..", "test-vectors", name + ".json"));
      // Without indentation, more mutations change a value.
      seeds.add(Documents.parseJson(content).toString().getBytes(StandardCharsets.UTF_8));
    }
    return seeds;
  }
}
