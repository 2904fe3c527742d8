package org.zinnia.protocol.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.zinnia.protocol.fixture.Consortium.createBankRange;
import static org.zinnia.protocol.fixture.FourEpochs.CHECKPOINT;
import static org.zinnia.protocol.fixture.FourEpochs.FIRST;
import static org.zinnia.protocol.fixture.Rejections.assertRejected;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.SignerRule;
import org.zinnia.protocol.crypto.FixedKeyVerifier;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.fixture.Consortium;
import org.zinnia.protocol.fixture.FourEpochs;
import org.zinnia.protocol.fixture.Keys;

class CertificateVerifierTest {
  private static final Consortium CONSORTIUM = new Consortium("Full size", 31);
  private static final CertificateVerifier VERIFIER = CONSORTIUM.getVerifier();
  private static final Committee COMMITTEE = CONSORTIUM.getHistory().getCommittee();
  private static final BankSet QUORUM = createBankRange(0, 21);

  @ParameterizedTest
  @CsvSource({"PREPARE, 21", "COMMIT, 21", "TIMEOUT, 21", "ATTEST, 25", "CONFIRM, 25"})
  void requiresTheThresholdOfDistinctSigners(StatementKind kind, int threshold) {
    Statement statement = FIRST.getCommit().withKind(kind);
    SignerRule rule = kind.selectRule(COMMITTEE);
    Certificate valid = CONSORTIUM.createCertificate(statement, createBankRange(0, threshold));
    Certificate tooSmall = valid.retainSigners(createBankRange(1, threshold));
    Certificate repeated =
        Certificate.of(statement, valid.signers(), bank -> valid.getSignature(Math.max(bank, 1)));

    assertThatCode(() -> VERIFIER.verifyCertificate(valid, rule)).doesNotThrowAnyException();
    assertRejected(() -> VERIFIER.verifyCertificate(tooSmall, rule), "has only " + (threshold - 1));
    assertRejected(
        () -> VERIFIER.verifyCertificate(repeated, rule), "invalid signature for banks [0]");
    assertRejected(
        () -> new Certificate(statement, tooSmall.signers(), valid.signatures()), "signers and");
  }

  @Test
  void anAppendedInvalidSignatureNeitherCountsNorHidesTheRealSigners() {
    Certificate certificate =
        CONSORTIUM.createCertificate(
            FIRST.getCommit(), QUORUM.add(30), bank -> Keys.getReplicaKey(bank % 30));

    assertRejected(() -> VERIFIER.verifyCertificate(certificate, COMMITTEE), "banks [30]");
    assertThat(VERIFIER.findValidSigners(certificate, COMMITTEE)).isEqualTo(QUORUM);
    assertThat(VERIFIER.findSigningKey(certificate, 30, COMMITTEE)).isNull();
  }

  @ParameterizedTest
  @MethodSource("createChangedStatements")
  void aChangedFieldInvalidatesEverySignature(Statement changed) {
    Certificate valid = CONSORTIUM.createCertificate(CHECKPOINT.getAttestation(), QUORUM);

    assertThat(
            VERIFIER.findValidSigners(
                new Certificate(changed, QUORUM, valid.signatures()), COMMITTEE))
        .isEqualTo(BankSet.EMPTY);
  }

  @Test
  void acceptsAVoteOnlyForItsOwnSeatAndChain() {
    Vote vote = Vote.sign(CONSORTIUM.getChainId(), FIRST.getPrepare(), 3, Keys.getReplicaKey(3));

    assertThat(VERIFIER.isValidVote(vote, COMMITTEE)).isTrue();
    assertThat(VERIFIER.isValidVote(new Vote(vote.statement(), 4, vote.signature()), COMMITTEE))
        .isFalse();
    assertThat(VERIFIER.isValidVote(new Vote(vote.statement(), 31, vote.signature()), COMMITTEE))
        .isFalse();
    assertThat(FourEpochs.CONSORTIUM.getVerifier().isValidVote(vote, COMMITTEE)).isFalse();
  }

  @Test
  void batchAndSingleVerificationRejectANonCanonicalScalar() {
    Certificate valid = CONSORTIUM.createCertificate(FIRST.getCommit(), QUORUM);
    Certificate changed =
        Certificate.of(
            valid.statement(),
            QUORUM,
            bank -> bank == 7 ? addGroupOrder(valid.getSignature(bank)) : valid.getSignature(bank));
    FixedKeyVerifier fixedKeyVerifier = FixedKeyVerifier.create(FixedKeyVerifier.TableSize.SMALL);
    COMMITTEE.getSeats().values().forEach(seat -> fixedKeyVerifier.registerKey(seat.replicaKey()));

    for (var verifier :
        List.of(VERIFIER, new CertificateVerifier(VERIFIER.chainId(), fixedKeyVerifier))) {
      assertThat(verifier.findValidSigners(changed, COMMITTEE))
          .isEqualTo(QUORUM.subtract(BankSet.of(7)));
      assertThat(verifier.findSigningKey(changed, 7, COMMITTEE)).isNull();
    }
  }

  /** Changes the last byte of each encoded field of a statement. */
  static Stream<Statement> createChangedStatements() {
    return IntStream.of(0, 4, 5, 13, 21, 53, 61, 69, 70, 102)
        .mapToObj(
            offset -> {
              byte[] bytes = CHECKPOINT.getAttestation().encode();
              bytes[offset]++;
              return ByteReader.decode(bytes, Statement::read);
            });
  }

  /** Returns (R, S + L), which satisfies the group equation but is forbidden by RFC 8032. */
  private static Signature addGroupOrder(Signature signature) {
    byte[] order =
        HexFormat.of().parseHex("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010");
    byte[] bytes = signature.toBytes();
    int carry = 0;
    for (int index = 0; index < order.length; index++) {
      carry += (bytes[32 + index] & 0xff) + (order[index] & 0xff);
      bytes[32 + index] = (byte) carry;
      carry >>= 8;
    }
    return Signature.of(bytes);
  }
}
