package org.zinnia.protocol.vectors;

import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.EPOCH_2_BLOCK;
import static org.zinnia.protocol.fixture.FourEpochs.EPOCH_3_BLOCK;
import static org.zinnia.protocol.fixture.FourEpochs.EQUIVOCATION;
import static org.zinnia.protocol.fixture.FourEpochs.QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.RECORDS;
import static org.zinnia.protocol.fixture.FourEpochs.REPLAY;
import static org.zinnia.protocol.fixture.FourEpochs.SUPERMAJORITY;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVORS;
import static org.zinnia.protocol.fixture.FourEpochs.createSavedReceipt;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.document.Culprit;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.EvidenceDocument;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.document.ReversalDocument;
import org.zinnia.protocol.document.TrustAnchorDocument;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.EpochStart;
import org.zinnia.protocol.epoch.EpochSummary;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.fixture.FourEpochs;
import org.zinnia.protocol.fixture.Keys;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Compact trust anchors, and documents that name the epoch records that they omit. */
final class CompactVectors {
  static final EpochHistory HISTORY = FourEpochs.createHistory(3);
  static final String RECORDS_FILE = "compact/epochs.records";

  private static final String GENESIS = "genesis.json";
  private static final String MISSING = "epoch records before epoch";

  private final Map<String, JsonNode> files = new TreeMap<>();
  private final Map<String, String> fingerprints = new TreeMap<>();
  private final ArrayNode index = JsonNodeFactory.instance.arrayNode();

  private CompactVectors() {}

  /** Returns the content of each JSON file by its relative path. */
  static Map<String, JsonNode> generateFiles() {
    CompactVectors vectors = new CompactVectors();
    for (int epoch = 1; epoch <= 3; epoch++) {
      vectors.addAnchor("anchor-" + epoch, HISTORY.getSummary(epoch));
    }
    vectors.addReceipts();
    vectors.addOtherSuccessors();
    vectors.addProofs();
    vectors.addFalseAnchors();
    vectors.files.put("compact/index.json", vectors.index);
    return vectors.files;
  }

  private void addReceipts() {
    Receipt newest = createSavedReceipt(EPOCH_3_BLOCK, 0, QUORUM);
    String file = addReceipt("receipt", newest, HISTORY.getStart(3), List.of());
    addValid(file, formatAnchorName(3), false, "finality", "SAVED");
    addValid(file, "trust-anchor.json", false, "finality", "SAVED");
    addValid(file, GENESIS, true, "finality", "SAVED");
    addValid(file, formatAnchorName(1), true, "finality", "SAVED");
    addCase(file, GENESIS, false, "needs_records").put("error", MISSING);
    addCase(file, formatAnchorName(2), false, "needs_records").put("error", MISSING);

    file = addReceipt("receipt-with-record", newest, HISTORY.getStart(2), RECORDS.subList(2, 3));
    addValid(file, formatAnchorName(2), false, "finality", "SAVED");
    addValid(file, GENESIS, true, "finality", "SAVED");

    file = addReceipt("receipt-with-new-keys", newest, HISTORY.getStart(1), RECORDS.subList(1, 3));
    addCase(file, formatAnchorName(1), false, "needs_records").put("error", MISSING);
    addValid(file, formatAnchorName(1), true, "finality", "SAVED");

    // All of its records lead to the anchor's summary, so they replace the records file.
    addValid("valid/epoch-after-waiver.json", formatAnchorName(3), false, "finality", "SAVED");

    Receipt closed =
        createSavedReceipt(EPOCH_2_BLOCK.appendEntries(2, 1, newest.content()), 0, QUORUM);
    file = addReceipt("receipt-of-closed-epoch", closed, HISTORY.getStart(2), List.of());
    addValid(file, formatAnchorName(2), false, "finality", "SAVED");
    addValid(file, formatAnchorName(2), true, "finality", "CERTIFIED_IN_CLOSED_EPOCH");
    addValid(file, formatAnchorName(3), true, "finality", "CERTIFIED_IN_CLOSED_EPOCH");
    addCase(file, formatAnchorName(3), false, "needs_records").put("error", MISSING);

    file =
        addReceipt(
            "receipt-of-closed-epoch-with-newer-start", closed, HISTORY.getStart(3), List.of());
    addCase(file, formatAnchorName(3), false, "needs_records").put("error", MISSING);

    file =
        addReceipt(
            "receipt-with-skipped-record", newest, HISTORY.getStart(1), RECORDS.subList(2, 3));
    addCase(file, formatAnchorName(1), false, "invalid").put("error", "closes epoch 2, expected 1");

    // Bank 6 had a seat in epoch 0, and lost it with epoch 2.
    SeatChange reuse = CONSORTIUM.createSeatChange(3, 6, Keys.getReplicaKey(6), false);
    var change = CONSORTIUM.createChange(3, List.of(reuse), FourEpochs.OTHER_QUORUM);
    EpochRecord record =
        CONSORTIUM.createRecord(
            3,
            CONSORTIUM.createDecision(List.of(), change, EPOCH_3_BLOCK),
            SUPERMAJORITY,
            FourEpochs::getLatestKey,
            null);
    file = addReceipt("receipt-with-reused-key", newest, HISTORY.getStart(3), List.of(record));
    addCase(file, formatAnchorName(3), false, "invalid").put("error", "was used before");
  }

  private void addOtherSuccessors() {
    EpochRecord other =
        CONSORTIUM.createRecord(
            2,
            CONSORTIUM.createDecision(List.of(), null, REPLAY),
            SUPERMAJORITY,
            FourEpochs::getLatestKey,
            null);
    EpochStart start = HISTORY.getPrefix(2).appendRecord(other).getStart(3);
    Receipt receipt = createSavedReceipt(EPOCH_3_BLOCK, 0, QUORUM);
    String file = addReceipt("receipt-from-another-successor", receipt, start, List.of());
    addCase(file, formatAnchorName(3), false, "invalid").put("error", "two successors");
    addCase(file, "trust-anchor.json", false, "invalid").put("error", "two successors");
    addCase(file, GENESIS, true, "invalid").put("error", "two successors");

    file =
        addReceipt("receipt-with-another-successor", receipt, HISTORY.getStart(2), List.of(other));
    addValid(file, formatAnchorName(2), false, "finality", "SAVED");
    addCase(file, formatAnchorName(3), true, "invalid").put("error", "two successors");
    addCase(file, formatAnchorName(3), false, "needs_records").put("error", MISSING);
  }

  private void addProofs() {
    List<Proof> proofs = List.of(EQUIVOCATION);
    List<Culprit> culprits = Culprit.listAll(proofs, HISTORY);
    String file = addEvidence("evidence-of-genesis-keys", culprits, proofs);
    addCase(file, formatAnchorName(3), false, "valid")
        .putObject("result")
        .putArray("culprits")
        .add(0)
        .add(1)
        .add(2);

    file = addEvidence("evidence-with-missing-culprit", culprits.subList(0, 2), proofs);
    addCase(file, formatAnchorName(3), false, "invalid").put("error", "the proofs name banks");

    proofs = List.of(createProof(Keys.getNewReplicaKey(3)));
    file = addEvidence("evidence-of-seated-key", Culprit.listAll(proofs, HISTORY), proofs);
    addCase(file, formatAnchorName(3), false, "valid")
        .putObject("result")
        .putArray("culprits")
        .add(3);

    // Only the records show that the second key never had a seat.
    proofs = List.of(proofs.getFirst(), createProof(Keys.getKey("no seat")));
    file = addEvidence("evidence-of-unknown-key", Culprit.listAll(proofs, HISTORY), proofs);
    addCase(file, formatAnchorName(3), false, "needs_records").put("error", MISSING);
    addCase(file, formatAnchorName(3), true, "valid")
        .putObject("result")
        .putArray("culprits")
        .add(3);

    ReversalProof reversal = FourEpochs.createReversal(2, createSavedReceipt(REPLAY, 0, SURVIVORS));
    file =
        addFile(
            "reversal",
            new ReversalDocument(
                HISTORY.getChainId(), culprits, reversal, HISTORY.getStart(3), List.of()));
    addValid(file, GENESIS, true, "disposition", "REPLAYED");
    addCase(file, formatAnchorName(3), false, "needs_records").put("error", MISSING);
  }

  private void addFalseAnchors() {
    EpochSummary summary = HISTORY.getSummary(3);
    String file = addAnchor("anchor-without-seats", replaceSeats(summary, List.of()));
    addCase("compact/receipt.json", file, false, "invalid").put("error", "no seat");
    file =
        addAnchor("anchor-with-missing-seat", replaceSeats(summary, summary.seats().subList(0, 5)));
    addCase("compact/receipt.json", file, true, "needs_records")
        .put("error", "differs from the epoch records");
    addCase("compact/receipt.json", file, false, "invalid")
        .put("fingerprint", fingerprints.get(formatAnchorName(3)))
        .put("error", "fingerprint");

    // The key of bank 3 in the seat of bank 0, and evidence that names bank 0 for it.
    List<EpochSummary.Seat> seats = new ArrayList<>(summary.seats());
    seats.set(0, new EpochSummary.Seat(0, summary.seats().get(3).identity()));
    seats.set(3, new EpochSummary.Seat(3, summary.seats().getFirst().identity()));
    EpochSummary exchanged = replaceSeats(summary, seats);
    List<Proof> proofs = List.of(createProof(Keys.getNewReplicaKey(3)));
    String evidence =
        addEvidence(
            "evidence-against-exchanged-seat",
            Culprit.listAll(proofs, HISTORY.startFromSummary(exchanged)),
            proofs);
    file = addAnchor("anchor-with-exchanged-seats", exchanged);
    addCase(evidence, file, false, "needs_records").putNull("fingerprint").put("error", MISSING);
    addCase(evidence, file, true, "needs_records").put("error", "contradicts the valid");

    addCase("compact/receipt.json", formatAnchorName(3), false, "needs_records")
        .putNull("fingerprint")
        .put("error", MISSING);
    String fullFingerprint =
        TrustAnchorDocument.of(HISTORY, List.of()).computeFingerprint().toHex();
    addCase("compact/receipt.json", "trust-anchor.json", false, "valid")
        .put("fingerprint", fullFingerprint)
        .putObject("result")
        .put("finality", "SAVED");
    addCase("valid/receipt-final.json", GENESIS, false, "invalid")
        .put("fingerprint", fullFingerprint)
        .put("error", "fingerprint");
  }

  private static Proof createProof(SigningKey key) {
    var culprit = CONSORTIUM.createCulprit(EQUIVOCATION.first(), EQUIVOCATION.second(), key);
    return new Proof(EQUIVOCATION.first(), EQUIVOCATION.second(), null, List.of(culprit));
  }

  private static EpochSummary replaceSeats(EpochSummary summary, List<EpochSummary.Seat> seats) {
    return new EpochSummary(
        summary.start(),
        summary.decisionHash(),
        summary.startHeader(),
        seats,
        summary.adminKeys(),
        summary.addedMembers());
  }

  private static String formatAnchorName(int epoch) {
    return "compact/anchor-" + epoch + ".json";
  }

  private String addAnchor(String name, EpochSummary summary) {
    var addresses =
        summary.seats().stream()
            .map(
                seat ->
                    new TrustAnchorDocument.SeatAddress(
                        seat.bank(),
                        seat.identity().peerAddress(),
                        seat.identity().gatewayAddress()))
            .toList();
    var anchor =
        new TrustAnchorDocument(
            HISTORY.getChainId(), addresses, HISTORY.getGenesis(), List.of(), summary, List.of());
    String file = addFile(name, anchor);
    fingerprints.put(file, anchor.computeFingerprint().toHex());
    return file;
  }

  private String addReceipt(
      String name, Receipt receipt, EpochStart start, List<EpochRecord> records) {
    return addFile(name, new ReceiptDocument(HISTORY.getChainId(), receipt, start, records));
  }

  private String addEvidence(String name, List<Culprit> culprits, List<Proof> proofs) {
    return addFile(
        name,
        new EvidenceDocument(
            HISTORY.getChainId(), culprits, proofs, HISTORY.getStart(3), List.of()));
  }

  private String addFile(String name, Document document) {
    String file = "compact/" + name + ".json";
    files.put(file, Documents.toJson(document));
    return file;
  }

  private void addValid(
      String file, String trustedFile, boolean hasRecords, String field, String value) {
    addCase(file, trustedFile, hasRecords, "valid").putObject("result").put(field, value);
  }

  /** A compact anchor without the records has its own fingerprint. */
  private ObjectNode addCase(String file, String trustedFile, boolean hasRecords, String verdict) {
    return index
        .addObject()
        .put("file", file)
        .put("genesis", trustedFile)
        .put("records", hasRecords ? RECORDS_FILE : null)
        .put("fingerprint", hasRecords ? null : fingerprints.get(trustedFile))
        .put("verdict", verdict);
  }
}
