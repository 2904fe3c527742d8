package org.zinnia.protocol.vectors;

import static org.zinnia.protocol.fixture.FourEpochs.CHECKPOINT;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.SUPERMAJORITY;
import static org.zinnia.protocol.fixture.UnusedSequences.ACTIVE_GATEWAY;
import static org.zinnia.protocol.fixture.UnusedSequences.REVOKED_GATEWAY;
import static org.zinnia.protocol.fixture.UnusedSequences.createDocument;
import static org.zinnia.protocol.vectors.DocumentVector.createInvalid;
import static org.zinnia.protocol.vectors.DocumentVector.createValid;

import java.util.stream.Stream;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.document.UnusedSequenceDocument;
import org.zinnia.protocol.fixture.UnusedSequences;

/** Proofs that a sequence number is unused. */
final class UnusedSequenceVectors {
  private UnusedSequenceVectors() {}

  static Stream<DocumentVector> createVectors() {
    UnusedSequenceDocument revoked = createDocument(CHECKPOINT, REVOKED_GATEWAY, 2, 0, false);
    DocumentVector valid = createValid("unused-revoked-gateway", revoked);
    Certificate belowSupermajority =
        CONSORTIUM.createCertificate(revoked.checkpoint().statement(), QUORUM);
    Certificate commit = CONSORTIUM.createCertificate(CHECKPOINT.getCommit(), SUPERMAJORITY);
    return Stream.of(
        valid,
        createValid(
            "unused-active-gateway", createDocument(CHECKPOINT, ACTIVE_GATEWAY, 5, 0, false)),
        createValid(
            "unused-closed-epoch", createDocument(CHECKPOINT, REVOKED_GATEWAY, 2, 1, false)),
        createInvalid(
            "unused-used-number",
            createDocument(CHECKPOINT, REVOKED_GATEWAY, 3, 0, false),
            "sequence number 3 is used"),
        createInvalid(
            "unused-later-fragment",
            UnusedSequences.createFromLaterFragment(CHECKPOINT, 3),
            "does not start with the bank's first admin key"),
        valid.replaceValue("unused-negative-number", "/sequence", "\"-1\"", "is negative"),
        valid.replaceValue("unused-unknown-gateway", "/gateway_id", "\"0:9\"", "is not registered"),
        valid.replaceValue(
            "unused-gateway-of-another-bank", "/gateway_id", "\"1:2\"", "is not that part"),
        valid.corruptHex(
            "unused-changed-registry", "/registry/fragments/0/bytes", "is not that part"),
        valid.replaceValue(
            "unused-without-fragments", "/registry/fragments", "[]", "1 paths for 0 fragments"),
        valid.replaceValue(
            "unused-below-supermajority",
            "/checkpoint",
            RecordMapper.toJson(belowSupermajority).toString(),
            "has only 5 signers"),
        valid.replaceValue(
            "unused-commit-certificate",
            "/checkpoint",
            RecordMapper.toJson(commit).toString(),
            "is not a CONFIRM"));
  }
}
