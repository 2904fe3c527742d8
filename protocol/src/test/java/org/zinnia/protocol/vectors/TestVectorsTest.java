package org.zinnia.protocol.vectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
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
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordFile;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.document.Verdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.MissingRecordsException;
import org.zinnia.protocol.hash.Digest;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The committed files are in the released format: a failure here is a compatibility break. */
class TestVectorsTest {
  private static final Path DIRECTORY = Path.of("..", "test-vectors");
  private static final Path RECORDS_FILE = DIRECTORY.resolve(CompactVectors.RECORDS_FILE);

  @BeforeAll
  static void writeFilesOnRequest() throws IOException {
    if (Boolean.getBoolean("zinnia.writeVectors")) {
      for (var file : VectorGenerator.generateFiles().entrySet()) {
        Path path = DIRECTORY.resolve(file.getKey());
        Files.createDirectories(path.getParent());
        Files.writeString(path, Documents.formatJson(file.getValue()));
      }
      new RecordFile(RECORDS_FILE).writeRecords(CompactVectors.HISTORY);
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
    assertThat(RECORDS_FILE).hasBinaryContent(RecordFile.formatRecords(CompactVectors.HISTORY));
  }

  @TestFactory
  Stream<DynamicTest> reachesTheVerdictOfTheIndex() throws IOException {
    Genesis genesis = Documents.readGenesis(DIRECTORY.resolve("genesis.json"));
    return DynamicTest.stream(
        Documents.parseJson(Files.readAllBytes(DIRECTORY.resolve("index.json"))).valueStream(),
        entry -> entry.get("file").stringValue(),
        entry -> checkVerdict(entry, genesis));
  }

  @TestFactory
  Stream<DynamicTest> reachesTheVerdictOfTheCompactIndex() throws IOException {
    return DynamicTest.stream(
        Documents.parseJson(Files.readAllBytes(DIRECTORY.resolve("compact/index.json")))
            .valueStream(),
        JsonNode::toString,
        TestVectorsTest::checkCompactVerdict);
  }

  /** The index takes its results from the verifier, so these are stated here too. */
  @Test
  void givesADispositionOnlyForTheSameUseOfAnId() {
    assertThat(
            Stream.of(
                RetentionVectors.createEarlierUse(),
                RetentionVectors.createSameUse(),
                RetentionVectors.createLaterUse()))
        .map(
            document -> VectorGenerator.createResult(document).get("disposition").stringValue(null))
        .containsExactly(null, "REPLAYED", null);
  }

  private static void checkCompactVerdict(JsonNode entry) throws IOException {
    String expected = entry.get("verdict").stringValue();
    if (!expected.equals("valid")) {
      assertThatThrownBy(() -> createCompactVerdict(entry))
          .isExactlyInstanceOf(
              expected.equals("invalid")
                  ? InvalidDataException.class
                  : MissingRecordsException.class)
          .hasMessageContaining(entry.get("error").stringValue());
      return;
    }
    Verdict verdict = createCompactVerdict(entry);
    ObjectNode result = RecordMapper.toJson(verdict);
    ArrayNode culprits = result.putArray("culprits");
    verdict.culprits().confirmed().forEach(culprit -> culprits.add(culprit.bank()));
    assertThat((Object) result.retain(entry.get("result").propertyNames()))
        .isEqualTo(entry.get("result"));
  }

  private static Verdict createCompactVerdict(JsonNode entry) throws IOException {
    JsonNode fingerprint = entry.get("fingerprint");
    EpochHistory anchor =
        Documents.readAnchor(
            DIRECTORY.resolve(entry.get("genesis").stringValue()),
            fingerprint.isNull() ? null : Digest.fromHex(fingerprint.stringValue()));
    EpochHistory known = anchor;
    if (!entry.get("records").isNull()) {
      anchor = anchor.withRecordSource(new RecordFile(RECORDS_FILE));
      known = new RecordFile(RECORDS_FILE).loadHistory(anchor, 0);
    }
    return Documents.createVerdict(
        Documents.read(DIRECTORY.resolve(entry.get("file").stringValue())), anchor, known);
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
