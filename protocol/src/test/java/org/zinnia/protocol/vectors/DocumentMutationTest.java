package org.zinnia.protocol.vectors;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import tools.jackson.databind.JsonNode;

/** Byte-level fuzzing rarely keeps JSON well-formed, so this changes whole values. */
class DocumentMutationTest {
  private static final List<String> VALUES =
      List.of(
          "null",
          "true",
          "-1",
          "0",
          "128",
          "2147483647",
          "1.5",
          "[]",
          "{}",
          "\"\"",
          "\"0\"",
          "\"-1\"",
          "\"9223372036854775807\"",
          "\"4096:0\"",
          "\"\\ud800\"",
          "\"REPORT\"",
          "\"malformed\"",
          '"' + "00".repeat(32) + '"',
          '"' + "ff".repeat(64) + '"');

  @Property(tries = 1000)
  void rejectsAnyChangeOfAScalarValue(
      @ForAll("provideValidVectors") DocumentVector vector, @ForAll Random random) {
    List<String> pointers = listScalarPointers(vector.json(), "").toList();
    String pointer = pointers.get(random.nextInt(pointers.size()));
    String value = VALUES.get(random.nextInt(VALUES.size()));
    Assume.that(!vector.json().at(pointer).toString().equals(value));
    // The same registry shows that another number is unused.
    Assume.that(!(pointer.equals("/sequence") && value.equals("\"9223372036854775807\"")));
    // These imitated registries are equally unconfirmed for number 0.
    Assume.that(
        !(vector.name().startsWith("unused-unconfirmed-start")
            && pointer.equals("/sequence")
            && value.equals("\"0\"")));
    byte[] content =
        Documents.formatJson(vector.replaceValue(vector.name(), pointer, value, "").json())
            .getBytes(StandardCharsets.UTF_8);
    Genesis genesis = CONSORTIUM.getHistory().getGenesis();

    assertThatThrownBy(
            () -> Documents.verify(Documents.parse(content, Document.class), genesis),
            "%s=%s",
            pointer,
            value)
        .isInstanceOf(InvalidDataException.class);
  }

  @Provide
  Arbitrary<DocumentVector> provideValidVectors() {
    return Arbitraries.of(
        VectorGenerator.createVectors().filter(vector -> vector.error() == null).toList());
  }

  private static Stream<String> listScalarPointers(JsonNode node, String pointer) {
    if (node.isArray()) {
      return IntStream.range(0, node.size())
          .boxed()
          .flatMap(index -> listScalarPointers(node.get(index), pointer + "/" + index));
    }
    return node.isObject()
        ? node.propertyStream()
            .flatMap(field -> listScalarPointers(field.getValue(), pointer + "/" + field.getKey()))
        : Stream.of(pointer);
  }
}
