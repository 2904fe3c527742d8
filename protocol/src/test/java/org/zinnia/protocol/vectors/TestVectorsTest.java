package org.zinnia.protocol.vectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.protocol.fixture.Rejections.assertRejected;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import tools.jackson.databind.JsonNode;

/** The committed files are in the released format: a failure here is a compatibility break. */
class TestVectorsTest {
  private static final Path DIRECTORY = Path.of("..", "test-vectors");

  @BeforeAll
  static void writeFilesOnRequest() throws IOException {
    if (Boolean.getBoolean("zinnia.writeVectors")) {
      for (var file : VectorGenerator.generateFiles().entrySet()) {
        Path path = DIRECTORY.resolve(file.getKey());
        Files.createDirectories(path.getParent());
        Files.writeString(path, Documents.formatJson(file.getValue()));
      }
    }
  }

  @Test
  void generatesExactlyTheCommittedFiles() throws IOException {
    Map<String, JsonNode> files = VectorGenerator.generateFiles();
    try (Stream<Path> paths = Files.walk(DIRECTORY)) {
      assertThat(paths.filter(path -> path.toString().endsWith(".json")).toList())
          .containsExactlyInAnyOrderElementsOf(
              files.keySet().stream().map(DIRECTORY::resolve).toList());
    }
    files.forEach(
        (name, json) -> assertThat(DIRECTORY.resolve(name)).hasContent(Documents.formatJson(json)));
  }

  @TestFactory
  Stream<DynamicTest> reachesTheVerdictOfTheIndex() throws IOException {
    Genesis genesis = Documents.readGenesis(DIRECTORY.resolve("genesis.json"));
    return DynamicTest.stream(
        Documents.parseJson(Files.readAllBytes(DIRECTORY.resolve("index.json"))).valueStream(),
        entry -> entry.get("file").stringValue(),
        entry -> checkVerdict(entry, genesis));
  }

  private static void checkVerdict(JsonNode entry, Genesis genesis) throws IOException {
    Path file = DIRECTORY.resolve(entry.get("file").stringValue());
    if (entry.get("verdict").stringValue().equals("valid")) {
      Document document = Documents.read(file);
      assertThat(Documents.verify(document, genesis)).isNotEmpty();
      assertThat((Object) VectorGenerator.createResult(document)).isEqualTo(entry.get("result"));
    } else {
      assertRejected(
          () -> Documents.verify(Documents.read(file), genesis), entry.get("error").stringValue());
    }
  }
}
