package org.zinnia.protocol.vectors;

import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.createHistory;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.zinnia.protocol.document.Culprit;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.EvidenceDocument;
import org.zinnia.protocol.document.GenesisDocument;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.document.ReversalDocument;
import org.zinnia.protocol.document.TrustAnchorDocument;
import org.zinnia.protocol.document.UnusedSequenceDocument;
import org.zinnia.protocol.document.Verdict;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.fixture.Consortium;
import org.zinnia.protocol.receipt.Receipt;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Generates the JSON files of the {@code test-vectors} directory. */
final class VectorGenerator {
  private VectorGenerator() {}

  static Stream<DocumentVector> createVectors() {
    return Stream.of(
            ReceiptVectors.createVectors(),
            EvidenceVectors.createVectors(),
            EpochVectors.createVectors(),
            ReversalVectors.createVectors(),
            ClosedEpochVectors.createVectors(),
            UnusedSequenceVectors.createVectors(),
            UnusedSequenceVectors.createRegistryVectors(),
            BankChangeVectors.createVectors(),
            PaymentVectors.createVectors(),
            RetentionVectors.createVectors())
        .flatMap(Function.identity());
  }

  /** Returns the content of each file by its relative path. */
  static Map<String, JsonNode> generateFiles() {
    Map<String, JsonNode> files = new TreeMap<>();
    ArrayNode index = JsonNodeFactory.instance.arrayNode();
    createVectors()
        .forEach(
            vector -> {
              files.put(vector.getFileName(), vector.json());
              index.add(createIndexEntry(vector));
            });
    files.put("index.json", index);
    files.put("genesis.json", Documents.toJson(createGenesisDocument()));
    files.put(
        "trust-anchor.json",
        Documents.toJson(
            TrustAnchorDocument.of(createHistory(3), createGenesisDocument().approvals())));
    files.put("encodings.json", EncodingVectors.createJson());
    files.putAll(CompactVectors.generateFiles());
    return files;
  }

  /** Returns what a verifier reports about a valid document. */
  static ObjectNode createResult(Document document) {
    ObjectNode result = JsonNodeFactory.instance.objectNode();
    Verdict verdict =
        Documents.createVerdict(document, CONSORTIUM.getHistory(), CONSORTIUM.getHistory());
    switch (document) {
      case ReceiptDocument(_, Receipt receipt, _, _) ->
          result
              .put("outcome", receipt.outcome().name())
              .put("finality", verdict.finality().name());
      case EvidenceDocument(_, List<Culprit> culprits, List<Proof> proofs, _, _) -> {
        ArrayNode offenses = result.putArray("offenses");
        proofs.forEach(proof -> offenses.add(proof.verify(CONSORTIUM.getVerifier()).name()));
        culprits.forEach(culprit -> result.withArrayProperty("culprits").add(culprit.bank()));
      }
      case ReversalDocument _ ->
          result.put("disposition", Objects.toString(verdict.disposition(), null));
      case UnusedSequenceDocument _ -> result.put("status", verdict.sequenceStatus().name());
      default -> throw new IllegalArgumentException("no result for " + document.getClass());
    }
    return result;
  }

  private static ObjectNode createIndexEntry(DocumentVector vector) {
    ObjectNode entry = JsonNodeFactory.instance.objectNode().put("file", vector.getFileName());
    if (vector.error() != null) {
      return entry.put("verdict", "invalid").put("error", vector.error());
    }
    byte[] content = Documents.formatJson(vector.json()).getBytes(StandardCharsets.UTF_8);
    return entry
        .put("verdict", "valid")
        .set("result", createResult(Documents.parse(content, Document.class)));
  }

  private static GenesisDocument createGenesisDocument() {
    GenesisDocument unsigned = GenesisDocument.of(CONSORTIUM.getHistory().getGenesis());
    return new GenesisDocument(
        unsigned.chainId(),
        unsigned.genesis(),
        Consortium.signAsAdmins(unsigned.createApprovalBytes(), Consortium.createBankRange(0, 7)));
  }
}
