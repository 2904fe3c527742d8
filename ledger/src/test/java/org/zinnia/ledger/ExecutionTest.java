package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.ledger.Fixtures.ADMIN;
import static org.zinnia.ledger.Fixtures.CANCEL;
import static org.zinnia.ledger.Fixtures.CHAIN_ID;
import static org.zinnia.ledger.Fixtures.EUR;
import static org.zinnia.ledger.Fixtures.GATEWAY;
import static org.zinnia.ledger.Fixtures.NEW_GATEWAY;
import static org.zinnia.ledger.Fixtures.PAYEE;
import static org.zinnia.ledger.Fixtures.PAYEE_GATEWAY;
import static org.zinnia.ledger.Fixtures.PAYER;
import static org.zinnia.ledger.Fixtures.UNOPENED;
import static org.zinnia.ledger.Fixtures.USD;
import static org.zinnia.ledger.Fixtures.createBatches;
import static org.zinnia.ledger.Fixtures.createEntry;
import static org.zinnia.ledger.Fixtures.createGenesis;
import static org.zinnia.ledger.Fixtures.createKeyedEntry;
import static org.zinnia.ledger.Fixtures.createKeyedPayment;
import static org.zinnia.ledger.Fixtures.createPayment;
import static org.zinnia.ledger.Fixtures.createRefund;
import static org.zinnia.ledger.Fixtures.createRegistration;
import static org.zinnia.ledger.Fixtures.createTransfer;
import static org.zinnia.ledger.Fixtures.decodeOutcomes;
import static org.zinnia.ledger.Fixtures.getDefaultKey;
import static org.zinnia.ledger.Fixtures.signEntry;
import static org.zinnia.ledger.Fixtures.signForEpoch;
import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_BALANCE_OVERFLOW;
import static org.zinnia.protocol.entry.Outcome.REJECTED_CURRENCY_MISMATCH;
import static org.zinnia.protocol.entry.Outcome.REJECTED_INSUFFICIENT_FUNDS;
import static org.zinnia.protocol.entry.Outcome.REJECTED_INVALID_AMOUNT;
import static org.zinnia.protocol.entry.Outcome.REJECTED_MALFORMED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_NOT_AUTHORIZED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_UNKNOWN_ACCOUNT;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_ID_USED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_INVALID_SIGNATURE;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_NOT_AUTHORIZED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_SEQUENCE_GAP;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_UNKNOWN_KEY;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_WRONG_EPOCH;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_WRONG_HORIZON;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;

class ExecutionTest {
  private final TestChain chain = new TestChain();

  @Test
  void movesFundsDownToZero() {
    assertThat(
            chain.executeEntries(createPayment(0, 60), createPayment(1, 41), createPayment(2, 40)))
        .containsExactly(APPLIED, REJECTED_INSUFFICIENT_FUNDS, APPLIED);
    assertThat(chain.getBalance(PAYER)).isZero();
    assertThat(chain.getBalance(PAYEE)).isEqualTo(200);
  }

  @Test
  void rejectsInvalidOperationsAndConsumesTheirIds() {
    long dollarAccount = Ids.createAccountId(1, 5);
    var mixedChain =
        new TestChain(createGenesis(new Genesis.AccountRange(dollarAccount, 1, USD, 0, 0)));
    assertThat(
            mixedChain.executeEntries(
                createPayment(0, 0),
                createPayment(1, Long.MIN_VALUE),
                createEntry(GATEWAY, 2, createTransfer(PAYEE, PAYER, 1)),
                createEntry(GATEWAY, 3, createTransfer(PAYER, UNOPENED, 1)),
                createEntry(GATEWAY, 4, createTransfer(PAYER, -1, 1)),
                createEntry(GATEWAY, 5, createTransfer(PAYER, dollarAccount, 1)),
                createEntry(GATEWAY, 6, new Operation.OpenAccount(UNOPENED, EUR)),
                createEntry(GATEWAY, 7, new Operation.Malformed("02" + "00".repeat(16) + "ff")),
                createEntry(ADMIN, 0, createTransfer(PAYER, PAYEE, 1))))
        .containsExactly(
            REJECTED_INVALID_AMOUNT,
            REJECTED_INVALID_AMOUNT,
            REJECTED_NOT_AUTHORIZED,
            REJECTED_UNKNOWN_ACCOUNT,
            REJECTED_UNKNOWN_ACCOUNT,
            REJECTED_CURRENCY_MISMATCH,
            REJECTED_NOT_AUTHORIZED,
            REJECTED_MALFORMED,
            REJECTED_NOT_AUTHORIZED);
    assertThat(
            mixedChain.executeEntries(
                IntStream.range(0, 8).mapToObj(id -> createPayment(id, 1)).toList()))
        .containsOnly(SKIPPED_ID_USED);
    assertThat(mixedChain.getBalance(PAYER)).isEqualTo(100);
  }

  @Test
  void checksArithmeticAtTheExtremes() {
    var creditChain =
        new TestChain(createGenesis(new Genesis.AccountRange(UNOPENED, 1, EUR, 0, Long.MAX_VALUE)));
    assertThat(
            creditChain.executeEntries(
                createEntry(GATEWAY, 0, createTransfer(UNOPENED, PAYEE, Long.MAX_VALUE - 99)),
                createEntry(GATEWAY, 1, createTransfer(UNOPENED, PAYEE, Long.MAX_VALUE - 100)),
                createEntry(GATEWAY, 2, createTransfer(UNOPENED, PAYER, Long.MAX_VALUE)),
                createEntry(GATEWAY, 3, createTransfer(UNOPENED, PAYER, 100)),
                createEntry(PAYEE_GATEWAY, 0, createTransfer(PAYEE, PAYEE, Long.MAX_VALUE))))
        .containsExactly(
            REJECTED_BALANCE_OVERFLOW, APPLIED, REJECTED_INSUFFICIENT_FUNDS, APPLIED, APPLIED);
    assertThat(creditChain.getBalance(UNOPENED)).isEqualTo(-Long.MAX_VALUE);
    assertThat(creditChain.getBalance(PAYEE)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void skipsEntriesWithoutConsumingIds() {
    var entries =
        List.of(
            signForEpoch(1, createPayment(0, 1)),
            createEntry(NEW_GATEWAY, 0, CANCEL),
            createEntry(-1, 0, CANCEL),
            createPayment(0, 1).withHorizon(1, chain.timeMillis),
            createKeyedEntry(ADMIN, 0, CANCEL),
            createEntry(ADMIN, Long.MAX_VALUE, CANCEL),
            signEntry(getDefaultKey(ADMIN), GATEWAY, 0, CANCEL));
    var expected =
        List.of(
            SKIPPED_WRONG_EPOCH,
            SKIPPED_UNKNOWN_KEY,
            SKIPPED_UNKNOWN_KEY,
            SKIPPED_WRONG_HORIZON,
            SKIPPED_NOT_AUTHORIZED,
            SKIPPED_SEQUENCE_GAP,
            SKIPPED_INVALID_SIGNATURE);
    var batch = createBatches(entries, entries.size()).getFirst();
    assertThat(
            IntStream.range(0, entries.size())
                .mapToObj(index -> chain.ledger.checkAdmission(batch, index)))
        .isEqualTo(expected);
    assertThat(chain.executeEntries(entries)).isEqualTo(expected);
    assertThat(chain.executeEntries(createPayment(0, 1))).containsExactly(APPLIED);
  }

  @Test
  void neverExecutesARejectedIdAgainAfterFunding() {
    assertThat(chain.executeEntries(createPayment(0, 150)))
        .containsExactly(REJECTED_INSUFFICIENT_FUNDS);
    chain.executeEntries(createRefund(0, 100));
    assertThat(chain.executeEntries(createPayment(0, 150), createPayment(0, 5)))
        .containsExactly(SKIPPED_ID_USED, SKIPPED_ID_USED);
    assertThat(chain.getBalance(PAYER)).isEqualTo(200);
  }

  @Test
  void reusesVerdictsFromOneBulkCheck() {
    var batches =
        createBatches(
            List.of(
                createPayment(0, 1),
                signEntry(getDefaultKey(ADMIN), GATEWAY, 1, CANCEL),
                createPayment(2, 1)),
            2);
    chain.ledger.getGatewayKeys().checkSignatures(batches);
    chain.ledger.getGatewayKeys().checkSignatures(batches.getFirst());
    assertThat(decodeOutcomes(chain.executeBatches(batches)))
        .containsExactly(APPLIED, SKIPPED_INVALID_SIGNATURE, APPLIED);
    assertThat(chain.verifier.callCount).isEqualTo(1);
    assertThat(chain.verifier.signatureCount).isEqualTo(3);
  }

  /** Five parts of three groups include empty ones. */
  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void reusesVerdictsFromACheckInPartsOnceAllHaveFinished(int partCount) {
    var forged = signEntry(getDefaultKey(ADMIN), GATEWAY, 1, CANCEL);
    var batch =
        createBatches(List.of(createPayment(0, 1), forged, createPayment(2, 1)), 3).getFirst();
    var check = chain.ledger.getGatewayKeys().createPartialCheck(batch, partCount);
    var parts = Stream.generate(check::startPart).limit(partCount).toList();
    assertThat(check.hasUnstartedPart()).isFalse();

    for (Runnable part : parts.reversed()) {
      assertThat(batch.getSignatureChecks()).isNull();
      part.run();
      check.finishPart();
    }

    assertThat(batch.getSignatureChecks().results()).containsExactly(true, false, true);
    assertThat(decodeOutcomes(chain.executeBatches(List.of(batch))))
        .containsExactly(APPLIED, SKIPPED_INVALID_SIGNATURE, APPLIED);
    assertThat(chain.verifier.signatureCount).isEqualTo(3);
  }

  @Test
  void ignoresAVerdictUnderTheKeyOfAnUndoneRegistration() {
    var batch = createBatches(List.of(createEntry(NEW_GATEWAY, 0, CANCEL)), 1).getFirst();
    chain.executeEntries(createRegistration(0, NEW_GATEWAY, getDefaultKey(NEW_GATEWAY)));
    chain.ledger.getGatewayKeys().checkSignatures(batch);
    assertThat(batch.getSignatureChecks().results()).containsExactly(true);
    chain.rollBackTo(0);
    chain.executeEntries(createRegistration(0, NEW_GATEWAY, FakeVerifier.createKey("other")));
    assertThat(decodeOutcomes(chain.executeBatches(List.of(batch))))
        .containsExactly(SKIPPED_INVALID_SIGNATURE);
  }

  @Test
  void takesSignatureVerdictsButNotFundsFromCertifiedOutcomes() {
    var batches = createBatches(List.of(createPayment(0, 1), createPayment(1, 500)), 1);
    byte[] certified = {SKIPPED_INVALID_SIGNATURE.getCode(), APPLIED.getCode()};
    assertThatThrownBy(
            () -> chain.ledger.executeCertified(batches, new byte[1], 0, RuleVersion.VERSION_4))
        .hasMessage("1 outcomes for 2 entries");
    assertThat(
            decodeOutcomes(
                chain.ledger.executeCertified(batches, certified, 0, RuleVersion.VERSION_4)))
        .containsExactly(SKIPPED_INVALID_SIGNATURE, REJECTED_INSUFFICIENT_FUNDS);
    assertThat(chain.verifier.signatureCount).isZero();
  }

  @Test
  void verifiesRealSignatures() {
    var key = SoftwareSigningKey.fromSeed(new byte[32]);
    var base = createGenesis();
    var genesis =
        new Genesis(
            "test",
            base.members(),
            List.of(new Genesis.Gateway(GATEWAY, key.getPublicKey())),
            base.accounts());
    var ledger =
        Ledger.fromGenesis(genesis, new CertificateVerifier(CHAIN_ID, LibraryVerifier.INSTANCE));
    var content = createKeyedPayment(GATEWAY, 0, 1, 0).content();
    var groups =
        List.of(
            Group.sign(Digest.ZERO, 0, Horizon.ZERO, content, key),
            Group.sign(CHAIN_ID, 0, Horizon.ZERO, content, key));
    assertThat(decodeOutcomes(ledger.execute(List.of(Batch.of(0, 0, groups)))))
        .containsExactly(SKIPPED_INVALID_SIGNATURE, APPLIED);
  }

  @Test
  void refusesToUndoBelowTheStartOfTheEpoch() {
    chain.executeEntries();
    chain.beginEpoch();
    assertThatThrownBy(() -> chain.rollBackTo(0)).hasMessageContaining("cannot undo height=1");
  }
}
