package org.zinnia.cli.audit;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.history.audit.BundleVerifier;
import org.zinnia.history.incident.IncidentSummary;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.document.Attribution;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.document.Verdict;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The result for one file, as data and as text. */
record FileVerdict(ObjectNode json, List<String> lines) {
  static FileVerdict ofError(InvalidDataException exception) {
    return new FileVerdict(
        JsonNodeFactory.instance
            .objectNode()
            .put("valid", false)
            .put("error", exception.getMessage()),
        List.of("INVALID: " + exception.getMessage()));
  }

  static FileVerdict ofDocument(Document document, Verdict verdict, EpochHistory anchor) {
    String qualifier =
        document instanceof ReceiptDocument stored
                && verdict.finality() == BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH
            ? ", only certified in epoch " + stored.receipt().getEpoch()
            : verdict.sequenceStatus() == null ? "" : ": " + verdict.sequenceStatus();
    FileVerdict result =
        createValid(
            Documents.getTypeName(document.getClass()), qualifier, verdict.findings(), anchor);
    if (verdict.finality() != null) {
      result.json.put("finality", verdict.finality().name());
    }
    if (verdict.sequenceStatus() != null) {
      result.json.put("status", verdict.sequenceStatus().name());
    }
    if (verdict.disposition() != null) {
      result.json.put("disposition", verdict.disposition().name());
    }
    if (!verdict.culprits().equals(Attribution.EMPTY)) {
      addCulprits(result.json, verdict.culprits());
    }
    return result;
  }

  static FileVerdict ofBundle(BundleVerifier.Result bundle, EpochHistory anchor) {
    FileVerdict result =
        createValid(
            "incident",
            (bundle.isConfirmed() ? "" : ", with unconfirmed figures")
                + (bundle.coverage().missingHeights().isEmpty() ? "" : ", with a missing branch")
                + (bundle.hasEnoughCulprits() ? "" : ", with missing culprits"),
            bundle.findings(),
            anchor);
    IncidentSummary summary = bundle.manifest().summary();
    addCulprits(result.json, bundle.attribution());
    result
        .json
        .put("incident", bundle.manifest().incident())
        .put("finality", bundle.finality().name())
        .put("missing_culprits", !bundle.hasEnoughCulprits())
        .set(bundle.isConfirmed() ? "summary" : "unconfirmed_summary", RecordMapper.toJson(summary))
        .setAll(RecordMapper.toJson(bundle.coverage()))
        .put("checksum", bundle.checksum().toHex());
    List<Member> members = anchor.getMembers();
    result.lines.addAll(
        IncidentText.formatNetChanges(
            summary, bank -> bank >= 0 && bank < members.size() ? members.get(bank).name() : ""));
    result.lines.add("Checksum: " + bundle.checksum().toHex());
    return result;
  }

  boolean isValid() {
    return json.path("valid").asBoolean();
  }

  private static FileVerdict createValid(
      String type, String qualifier, List<String> findings, EpochHistory anchor) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("valid", true)
            .put("chain_id", anchor.getChainId().toHex())
            .put("type", type);
    findings.forEach(json.putArray("findings")::add);
    List<String> lines = new ArrayList<>(findings);
    lines.addFirst("VALID " + type + qualifier);
    return new FileVerdict(json, lines);
  }

  static void addCulprits(ObjectNode json, Attribution culprits) {
    json.putArray("culprits")
        .addAll(culprits.confirmed().stream().map(RecordMapper::toJson).toList());
    json.putArray("unconfirmed_culprits")
        .addAll(culprits.unconfirmed().stream().map(RecordMapper::toJson).toList());
  }
}
