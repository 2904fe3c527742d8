package org.zinnia.protocol.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.AdminSignature;
import org.zinnia.protocol.receipt.ReversalProof;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

class DocumentsTest {
  private static final RecoveredFork FORK = new RecoveredFork();

  @TempDir Path directory;

  static Stream<Document> listDocuments() {
    var approval =
        new AdminSignature(
            3, FORK.adminKey.sign(GenesisDocument.of(FORK.genesis).createApprovalBytes()));
    var reversal =
        new ReversalProof(FORK.displacedReceipt, null, List.of(FORK.proof), FORK.currentReceipt);
    return Stream.of(
        new GenesisDocument(FORK.chainId, FORK.genesis, List.of(approval)),
        MemberDocument.sign(FORK.genesis.members().getFirst(), FORK.adminKey),
        ReceiptDocument.of(FORK.currentReceipt, FORK.history),
        EvidenceDocument.of(List.of(FORK.proof), FORK.history),
        ReversalDocument.of(reversal, FORK.history));
  }

  @ParameterizedTest(name = "document {index}")
  @MethodSource("listDocuments")
  void verifiesAfterARoundTripWithTheGenesisAlone(Document document) throws IOException {
    Documents.write(directory.resolve("file.json"), document);
    Document copy = Documents.read(directory.resolve("file.json"));

    assertThat(copy).isEqualTo(document);
    assertThat(Documents.verify(copy, FORK.genesis)).isNotEmpty();
  }

  @ParameterizedTest(name = "document {index}")
  @MethodSource("listDocuments")
  void rejectsAChangeOfAnyValueAndTheRemovalOfAnyElement(Document document) {
    ObjectNode root = Documents.toJson(document);

    assertThat(checkAllChanges(root, root, "")).isGreaterThanOrEqualTo(10);
  }

  /** Never change these files; add a directory for each new format version. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "genesis",
        "member",
        "seat",
        "change-seats",
        "waive-supermajority",
        "open-funding-account"
      })
  void verifiesADocumentOfTheFirstFormatVersion(String name) throws IOException {
    Path fixtures = Path.of("src/test/resources/fixtures/format-1");

    assertThat(
            Documents.verify(
                Documents.read(fixtures.resolve(name + ".json")),
                Documents.readGenesis(fixtures.resolve("genesis.json"))))
        .isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"format-2.zip, 12", "format-3.zip, 11"})
  void verifiesTheDocumentsOfALaterFormatVersion(String archiveName, int fileCount)
      throws IOException {
    try (var archive =
            FileSystems.newFileSystem(Path.of("src/test/resources/fixtures", archiveName));
        var files = Files.list(archive.getPath("/"))) {
      List<Path> paths = files.toList();

      assertThat(paths).hasSize(fileCount);
      for (Path path : paths) {
        // These two are of an added bank, and have no epoch record.
        String anchorName =
            path.endsWith("seat.json") || path.endsWith("member.json")
                ? "trust-anchor.json"
                : "genesis.json";
        var anchor = Documents.readAnchor(archive.getPath(anchorName));
        assertThat(Documents.verify(Documents.read(path), anchor)).as("%s", path).isNotEmpty();
      }
    }
  }

  @Test
  void writesReadableFields() {
    JsonNode json =
        Documents.toJson(ReceiptDocument.of(FORK.displacedReceipt, FORK.history.getPrefix(0)));

    assertThat(json.at("/receipt/content").toString())
        .isEqualTo(
            "{\"gateway_id\":\"3:1\",\"sequence\":\"5\",\"operation\":{\"kind\":\"transfer\",\"debit_account\":\"3:7\",\"credit_account\":\"3:8\","
                + "\"amount\":\"9007199254740993\",\"reference\":\"00000000-0000-0001-0000-000000000002\"}}");
    assertThat(json.at("/receipt/block_proof/certificate/signers").toString()).isEqualTo("[0,1,2]");
    assertThat(json.get("epoch_records")).isEmpty();
  }

  @Test
  void namesExactlyTheCulpritsAndTheDisposition() {
    List<String> findings = Documents.verify(listDocuments().toList().getLast(), FORK.genesis);

    assertThat(String.join("\n", findings))
        .contains(
            "REVERTED",
            "Equivocation",
            "bank 1 (Bank), key " + FORK.keys.get(1).getPublicKey(),
            "bank 2 (Bank)")
        .doesNotContain("bank 0 (", "bank 3 (");
  }

  @Test
  void rejectsAnAddedHonestCulpritAndAnotherGenesis() {
    var evidence = EvidenceDocument.of(List.of(FORK.proof), FORK.history);
    var culprits = new ArrayList<>(evidence.culprits());
    culprits.add(new Culprit(3, "Bank", FORK.keys.get(3).getPublicKey()));

    assertThatThrownBy(
            () ->
                Documents.verify(
                    new EvidenceDocument(FORK.chainId, culprits, evidence.proofs(), List.of()),
                    FORK.genesis))
        .hasMessageContaining("culprits lists bank 3");
    assertThatThrownBy(() -> Documents.verify(evidence, new RecoveredFork().genesis))
        .hasMessageContaining("the genesis is chain");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      "version": 1           | "version": 2                  | version field is [2]
      "type": "receipt"      | "type": "invoice"             | type field is ["invoice"]
      "version": 1           | "version": 1, "version": 1    | Duplicate
      "leaf_index": 0        | "leaf_index": 0, "extra": 1   | $.receipt has the unknown fields [extra]
      "leaf_index": 0,       | ``                            | $.receipt lacks the field leaf_index
      "leaf_index": 0        | "leaf_index": null            | $.receipt.leaf_index must be a 32-bit integer
      "sequence": "5"        | "sequence": 5                 | sequence must be a string
      "sequence": "5"        | "sequence": "05"              | must be written as "5"
      "gateway_id": "3:1"    | "gateway_id": "3:9999999"     | out of range
      "flags": 0             | "flags": 256                  | the signed encoding cannot hold
      "epoch_records": []    | "epoch_records": []} {        | Trailing token
      """)
  void namesTheCauseOfAMalformedDocument(
      String original, String replacement, String expectedMessage) {
    String text =
        new String(
            Documents.format(ReceiptDocument.of(FORK.displacedReceipt, FORK.history.getPrefix(0))),
            StandardCharsets.UTF_8);
    byte[] content = text.replace(original, replacement).getBytes(StandardCharsets.UTF_8);

    assertThatThrownBy(() -> Documents.parse(content, Document.class))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void rejectsEmptyOversizedAndDeeplyNestedInput() {
    assertThatThrownBy(() -> Documents.parse(new byte[0], Document.class))
        .hasMessageContaining("not a JSON object");
    assertThatThrownBy(
            () -> Documents.parse(new byte[Documents.MAXIMUM_LENGTH + 1], Document.class))
        .hasMessageContaining("larger than the limit");
    assertThatThrownBy(
            () ->
                Documents.parse(
                    "[".repeat(100_000).getBytes(StandardCharsets.UTF_8), Document.class))
        .isInstanceOf(InvalidDataException.class);
  }

  @Test
  void writesAKeyPrivatelyAndNeverReplacesIt() throws IOException {
    Path file = directory.resolve("test.key");
    KeyFiles.write(file, FORK.adminKey);

    assertThatThrownBy(() -> KeyFiles.write(file, FORK.keys.getFirst()))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThat(KeyFiles.read(file).getPublicKey()).isEqualTo(FORK.adminKey.getPublicKey());
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  /** Applies and undoes each change below {@code node}, and returns how many there were. */
  private static int checkAllChanges(ObjectNode root, JsonNode node, String path) {
    int changeCount = 0;
    if (node instanceof ArrayNode array) {
      for (int index = 0; index < array.size(); index++) {
        int position = index;
        changeCount +=
            checkChild(
                root, array.get(index), path + "/" + index, value -> array.set(position, value));
        JsonNode removed = array.remove(index);
        // A genesis with fewer approvals is valid.
        if (!path.equals("/approvals")) {
          assertRejected(root, path + " without element " + index);
        }
        array.insert(index, removed);
      }
    } else {
      for (String name : List.copyOf(node.propertyNames())) {
        changeCount +=
            checkChild(
                root,
                node.get(name),
                path + "/" + name,
                value -> ((ObjectNode) node).set(name, value));
      }
    }
    return changeCount;
  }

  private static int checkChild(
      ObjectNode root, JsonNode child, String path, Consumer<JsonNode> setter) {
    if (child.isContainer()) {
      return checkAllChanges(root, child, path);
    }
    setter.accept(changeValue(child));
    assertRejected(root, path);
    setter.accept(child);
    return 1;
  }

  /** Returns a different value, of the same form where that is possible. */
  private static JsonNode changeValue(JsonNode value) {
    var nodes = JsonNodeFactory.instance;
    if (!value.isString()) {
      return value.isInt()
          ? nodes.numberNode(value.intValue() + 1)
          : nodes.booleanNode(!value.asBoolean());
    }
    String text = value.stringValue();
    var otherConstants =
        Map.of(
            "COMMIT",
            "PREPARE",
            "MAIN",
            "EPOCH_CHANGE",
            "EPOCH_CHANGE",
            "MAIN",
            "APPLIED",
            "CANCELLED",
            "REJECTED_INSUFFICIENT_FUNDS",
            "APPLIED",
            "EUR",
            "USD");
    return nodes.stringNode(
        otherConstants.getOrDefault(
            text, text.substring(0, text.length() - 1) + (text.endsWith("0") ? "1" : "0")));
  }

  private static void assertRejected(ObjectNode root, String description) {
    byte[] content = root.toString().getBytes(StandardCharsets.UTF_8);
    assertThatThrownBy(
            () -> Documents.verify(Documents.parse(content, Document.class), FORK.genesis),
            description)
        .isInstanceOf(InvalidDataException.class);
  }
}
