package org.zinnia.protocol.vectors;

import static org.zinnia.protocol.fixture.FourEpochs.CHECKPOINT;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.SUPERMAJORITY;
import static org.zinnia.protocol.fixture.UnusedSequences.ACTIVE_GATEWAY;
import static org.zinnia.protocol.fixture.UnusedSequences.REVOKED_GATEWAY;
import static org.zinnia.protocol.fixture.UnusedSequences.createDocument;
import static org.zinnia.protocol.fixture.UnusedSequences.createFromImitation;
import static org.zinnia.protocol.fixture.UnusedSequences.createWithStartMarker;
import static org.zinnia.protocol.vectors.DocumentVector.createInvalid;
import static org.zinnia.protocol.vectors.DocumentVector.createValid;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.document.UnusedSequenceDocument;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.fixture.UnusedSequences;
import org.zinnia.protocol.receipt.BankControls;
import org.zinnia.protocol.receipt.RegistryProof;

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
        valid.replaceValue(
            "unused-claim-number", "/sequence", "\"4611686018427387904\"", "is used"),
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

  static Stream<DocumentVector> createRegistryVectors() {
    BlockHeader released = createHeader(BlockHeader.RULES_V2);
    BlockHeader current = createHeader(BlockHeader.RULES_V2 | BlockHeader.RULES_V3);
    byte[] controls =
        new BankControls(
                List.of(
                    new BankControls.GatewayControl(
                        ACTIVE_GATEWAY, GatewayLimits.INITIAL, 0, 0, 0)),
                List.of(new BankControls.Suspension(1, 2, true)),
                List.of(new BankControls.CreditVersion(3, 4)),
                List.of(new Operation.ApproveDeadlines()),
                1)
            .encode();
    byte[] unknownRole = controls.clone();
    // The role follows the length of the list, the gateway id and the version.
    unknownRole[3 * Integer.BYTES] = 3;
    return Stream.of(
        createValid("unused-with-start-marker", createWithStartMarker(current, controls)),
        createInvalid(
            "unused-imitated-registry",
            createFromImitation(current, 1, 1),
            "not proven to be the first"),
        createInvalid(
            "unused-imitated-registry-at-odd-index",
            createFromImitation(current, 2, 1),
            "not proven to be the first"),
        createInvalid(
            "unused-imitated-registry-with-false-index",
            claimFirstIndex(createFromImitation(current, 1, 0)),
            "not proven to be the first"),
        createValid("unused-unconfirmed-start", createFromImitation(released, 1, 1)),
        createValid(
            "unused-unconfirmed-start-with-false-index",
            claimFirstIndex(createFromImitation(released, 1, 0))),
        createInvalid(
            "unused-trailing-bytes",
            createWithStartMarker(current, Arrays.copyOf(controls, controls.length + 16)),
            "trailing"),
        createInvalid(
            "unused-empty-controls",
            createWithStartMarker(current, new byte[20]),
            "20 trailing zero bytes"),
        createInvalid(
            "unused-unknown-role",
            createWithStartMarker(current, unknownRole),
            "code=3 is outside 0..2"));
  }

  private static BlockHeader createHeader(int flags) {
    byte[] header = CHECKPOINT.getHeader().encode();
    // Only the time follows the flags.
    header[header.length - Long.BYTES - 1] = (byte) flags;
    return ByteReader.decode(header, BlockHeader::read);
  }

  /** The last of 2^k + 1 leaves has the same path as the second of two. */
  private static UnusedSequenceDocument claimFirstIndex(UnusedSequenceDocument document) {
    return new UnusedSequenceDocument(
        document.chainId(),
        document.gatewayId(),
        document.sequence(),
        document.header(),
        document.checkpoint(),
        new RegistryProof(1, 2, document.registry().fragments(), document.registry().paths()),
        document.epochRecords());
  }
}
