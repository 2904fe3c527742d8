package org.zinnia.protocol.vectors;

import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.EPOCH_2_BLOCK;
import static org.zinnia.protocol.fixture.FourEpochs.EPOCH_3_BLOCK;
import static org.zinnia.protocol.fixture.FourEpochs.OTHER_QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.RECORDS;
import static org.zinnia.protocol.fixture.FourEpochs.REPLAY;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVORS;
import static org.zinnia.protocol.fixture.FourEpochs.createSavedReceipt;
import static org.zinnia.protocol.vectors.DocumentVector.createInvalid;
import static org.zinnia.protocol.vectors.DocumentVector.createValid;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.protocol.fixture.Keys;
import org.zinnia.protocol.receipt.Receipt;

/** Receipts of later epochs, whose verdict depends on the epoch records. */
final class EpochVectors {
  private static final Receipt EPOCH_1_RECEIPT = createSavedReceipt(REPLAY, 0, BankSet.of(3, 4, 6));
  private static final Receipt EPOCH_2_RECEIPT = createSavedReceipt(EPOCH_2_BLOCK, 0, QUORUM);
  private static final Receipt EPOCH_3_RECEIPT = createSavedReceipt(EPOCH_3_BLOCK, 0, QUORUM);

  private EpochVectors() {}

  static Stream<DocumentVector> createVectors() {
    return Stream.concat(createExclusionVectors(), createGovernanceVectors());
  }

  private static Stream<DocumentVector> createExclusionVectors() {
    DocumentVector valid =
        createValid("epoch-after-exclusion", createDocument(EPOCH_1_RECEIPT, RECORDS.get(0)));
    EpochRecord byCulprits =
        CONSORTIUM.createRecord(0, RECORDS.get(0).decision(), QUORUM, Keys::getReplicaKey, null);
    return Stream.of(
        valid,
        valid.corruptHex(
            "epoch-changed-decision",
            "/epoch_records/0/decision/admin_keys/0",
            "not the certified block"),
        createInvalid(
            "epoch-culprits-counted-twice",
            createDocument(EPOCH_1_RECEIPT, byCulprits),
            "only 5 signers"),
        createInvalid(
            "epoch-receipt-by-excluded-keys",
            createDocument(createSavedReceipt(REPLAY, 0, QUORUM), RECORDS.get(0)),
            "only 5 signers"));
  }

  private static Stream<DocumentVector> createGovernanceVectors() {
    DocumentVector changed =
        createValid(
            "epoch-after-committee-change", createDocument(EPOCH_2_RECEIPT, RECORDS.get(1)));
    DocumentVector waived =
        createValid("epoch-after-waiver", createDocument(EPOCH_3_RECEIPT, RECORDS.get(2)));
    return Stream.of(
        changed,
        waived,
        changed.replaceValue(
            "epoch-new-key-without-counted-change",
            "/epoch_records/1/counted_changes",
            "[]",
            "invalid signature for banks [3]"),
        changed.corruptHex(
            "epoch-changed-admin-signature",
            "/epoch_records/1/counted_changes/0/signatures/4/signature",
            "admin signature of bank 4"),
        waived.replaceValue(
            "epoch-missing-waiver", "/epoch_records/2/waiver", "null", "only 5 signers"),
        createInvalid(
            "epoch-waiver-below-quorum",
            createWaiverDocument(BankSet.of(0, 1, 2, 3), QUORUM),
            "only 5 signers"),
        createInvalid(
            "epoch-waiver-seat-did-not-sign",
            createWaiverDocument(OTHER_QUORUM, QUORUM),
            "only 5 signers"),
        createInvalid(
            "epoch-waiver-below-admin-quorum",
            createWaiverDocument(QUORUM, SURVIVORS),
            "4 admin signatures"));
  }

  private static Document createWaiverDocument(BankSet seats, BankSet admins) {
    EpochRecord valid = RECORDS.get(2);
    Waiver waiver = CONSORTIUM.createWaiver(2, seats, admins);
    return createDocument(
        EPOCH_3_RECEIPT,
        new EpochRecord(
            valid.decision(), valid.blockProof(), List.of(), valid.countedChanges(), waiver));
  }

  private static Document createDocument(Receipt receipt, EpochRecord lastRecord) {
    List<EpochRecord> records = new ArrayList<>(RECORDS.subList(0, lastRecord.getClosedEpoch()));
    records.add(lastRecord);
    return new ReceiptDocument(CONSORTIUM.getChainId(), receipt, records);
  }
}
