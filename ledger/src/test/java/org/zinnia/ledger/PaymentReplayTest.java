package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.ledger.Fixtures.ADMIN;
import static org.zinnia.ledger.Fixtures.CANCEL;
import static org.zinnia.ledger.Fixtures.GATEWAY;
import static org.zinnia.ledger.Fixtures.PAYEE;
import static org.zinnia.ledger.Fixtures.PAYER;
import static org.zinnia.ledger.Fixtures.SECOND_GATEWAY;
import static org.zinnia.ledger.Fixtures.createEntry;
import static org.zinnia.ledger.Fixtures.createKeyedEntry;
import static org.zinnia.ledger.Fixtures.createKeyedPayment;
import static org.zinnia.ledger.Fixtures.createPayment;
import static org.zinnia.ledger.Fixtures.createRefund;
import static org.zinnia.ledger.Fixtures.createRoleChange;
import static org.zinnia.ledger.Fixtures.createTwoGatewayGenesis;
import static org.zinnia.ledger.Fixtures.signForEpoch;
import static org.zinnia.ledger.Fixtures.withholdCommit;
import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.CANCELLED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_DUPLICATE_REPAYMENT;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_DEFERRED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_ID_USED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_REFERENCE_UNPAID;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.Retention;

/** Ids, references and roles in a replay. */
class PaymentReplayTest {
  private static final TestEntry READ_ONLY_ROLE =
      createRoleChange(1, GATEWAY, GatewayLimits.Role.READ_ONLY);

  private final TestChain chain = new TestChain(createTwoGatewayGenesis(Retention.DEFAULT));

  @Test
  void findsTheIdsAndReferencesThatAnotherGatewayUsedInTheWinner() {
    var displaced =
        chain.displaceEntries(
            createKeyedPayment(GATEWAY, 1, 10, 0), createKeyedPayment(GATEWAY, 2, 10, 7));
    chain.executeEntries(
        createKeyedPayment(SECOND_GATEWAY, 1, 10, 0), createKeyedPayment(SECOND_GATEWAY, 3, 10, 7));

    assertThat(chain.replaySegments(displaced))
        .containsExactly(SKIPPED_ID_USED, REJECTED_DUPLICATE_REPAYMENT);
    assertThat(chain.getBalance(PAYEE)).isEqualTo(120);
  }

  @Test
  void looksTheIdAndTheReferenceUpAgainInARetryPass() {
    var first =
        chain.displaceEntries(
            createKeyedPayment(GATEWAY, 1, 10, 7), createKeyedPayment(GATEWAY, 2, 10, 0));
    var second =
        chain.displaceEntries(
            createRefund(0, 100),
            createKeyedPayment(GATEWAY, 3, 10, 7),
            createKeyedEntry(GATEWAY, 2, CANCEL));
    chain.executeEntries(createKeyedPayment(GATEWAY, 9, 100, 0));

    assertThat(chain.replaySegments(first, second))
        .containsExactly(
            SKIPPED_DEFERRED,
            SKIPPED_DEFERRED,
            APPLIED,
            APPLIED,
            CANCELLED,
            REJECTED_DUPLICATE_REPAYMENT,
            SKIPPED_ID_USED);
    assertThat(chain.getBalance(PAYER)).isEqualTo(90);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsADuplicateOnlyIfItsReferenceIsStillPaid(boolean isPaid) {
    var displaced =
        chain.displaceEntries(
            createKeyedPayment(GATEWAY, 1, 10, 7), createKeyedPayment(GATEWAY, 2, 10, 7));
    chain.executeEntries(createKeyedEntry(GATEWAY, isPaid ? 9 : 1, CANCEL));

    assertThat(chain.replaySegments(displaced))
        .endsWith(isPaid ? REJECTED_DUPLICATE_REPAYMENT : SKIPPED_REFERENCE_UNPAID);
    assertThat(chain.executeEntries(signForEpoch(1, createKeyedPayment(GATEWAY, 2, 10, 7))))
        .containsExactly(isPaid ? SKIPPED_ID_USED : APPLIED);
  }

  @ParameterizedTest
  @CsvSource({
    "VERSION_5, true, true, CANCELLED, REJECTED_NOT_AUTHORIZED, REJECTED_INVALID_AMOUNT",
    "VERSION_5, true, false, CANCELLED, APPLIED, REJECTED_INVALID_AMOUNT",
    "VERSION_5, false, false, CANCELLED, REJECTED_NOT_AUTHORIZED, REJECTED_INVALID_AMOUNT",
    "VERSION_4, true, true, SKIPPED_NOT_AUTHORIZED, SKIPPED_NOT_AUTHORIZED, SKIPPED_NOT_AUTHORIZED",
    "VERSION_4, true, false, CANCELLED, APPLIED, REJECTED_INVALID_AMOUNT",
    "VERSION_4, false, false, SKIPPED_NOT_AUTHORIZED, SKIPPED_NOT_AUTHORIZED, SKIPPED_NOT_AUTHORIZED"
  })
  void appliesTheReadOnlyRoleLikeAnyLimit(
      RuleVersion rules,
      boolean isCommitted,
      boolean isAttested,
      Outcome cancelOutcome,
      Outcome transferOutcome,
      Outcome rejectionOutcome) {
    chain.rules = rules;
    var displaced =
        chain.displaceEntries(
            createKeyedEntry(GATEWAY, 1, CANCEL),
            createKeyedPayment(GATEWAY, 2, 10, 0),
            createKeyedPayment(GATEWAY, 3, 0, 0));
    chain.executeOnWinner(isAttested, READ_ONLY_ROLE);

    assertThat(chain.replaySegments(isCommitted ? displaced : withholdCommit(displaced)))
        .containsExactly(cancelOutcome, transferOutcome, rejectionOutcome);
  }

  @ParameterizedTest
  @CsvSource({"VERSION_4, SKIPPED_NOT_AUTHORIZED", "VERSION_5, REJECTED_NOT_AUTHORIZED"})
  void paysNothingUnderAnAttestedRoleThatALaterOneReplaced(RuleVersion rules, Outcome expected) {
    chain.rules = rules;
    var displaced = chain.displaceEntries(createKeyedPayment(GATEWAY, 1, 10, 0));
    chain.executeEntries(READ_ONLY_ROLE);
    chain.executeOnWinner(
        /* isAttested= */ false, createRoleChange(2, GATEWAY, GatewayLimits.Role.PAYING));

    assertThat(chain.replaySegments(displaced)).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({"VERSION_4, SKIPPED_NOT_AUTHORIZED", "VERSION_5, REJECTED_NOT_AUTHORIZED"})
  void paysNothingUnderARoleThatAStolenAdminKeyGranted(RuleVersion rules, Outcome expected) {
    chain.rules = rules;
    chain.executeEntries(READ_ONLY_ROLE);
    var displaced =
        chain.displaceEntries(
            createRoleChange(2, GATEWAY, GatewayLimits.Role.PAYING),
            createKeyedPayment(GATEWAY, 1, 10, 0));
    chain.executeOnWinner(
        /* isAttested= */ true,
        createEntry(ADMIN, 0, new Operation.RotateAdminKey(FakeVerifier.createKey("new"))));

    assertThat(chain.replaySegments(displaced)).containsExactly(APPLIED, expected);
  }

  /** The winner has used the numbers of the first attempts. */
  @ParameterizedTest
  @CsvSource({
    "VERSION_4, REJECTED_UNKNOWN_GATEWAY, REJECTED_ALREADY_EXISTS",
    "VERSION_5, APPLIED, APPLIED"
  })
  void executesARepeatedAdminEntryWhoseFirstAttemptIsSkipped(
      RuleVersion rules, Outcome revocationOutcome, Outcome openingOutcome) {
    chain.rules = rules;
    var revocation = new Operation.RevokeGateway(GATEWAY);
    var opening = new Operation.OpenAccount(Fixtures.PAYER + 200, Currency.parseCode("EUR"));
    var displaced =
        chain.displaceEntries(
            createEntry(ADMIN, 0, revocation),
            createEntry(ADMIN, 1, opening),
            createEntry(ADMIN, 2, revocation),
            createEntry(ADMIN, 3, opening),
            createEntry(ADMIN, 4, revocation));
    chain.executeEntries(createEntry(ADMIN, 0, CANCEL), createEntry(ADMIN, 1, CANCEL));

    assertThat(chain.replaySegments(displaced))
        .containsExactly(
            Outcome.SKIPPED_SEQUENCE_USED,
            Outcome.SKIPPED_SEQUENCE_USED,
            revocationOutcome,
            openingOutcome,
            Outcome.REJECTED_UNKNOWN_GATEWAY);
    assertThat(chain.ledger.getGatewayKeys().getKey(GATEWAY) == null)
        .isEqualTo(revocationOutcome == APPLIED);
  }

  @Test
  void keepsADeferredTransferThatPrecededTheReadOnlyRole() {
    var displaced =
        chain.displaceEntries(createPayment(0, 100), createRefund(0, 100), READ_ONLY_ROLE);
    chain.executeEntries(createPayment(1, 50));

    assertThat(chain.replaySegments(withholdCommit(displaced)))
        .containsExactly(SKIPPED_DEFERRED, APPLIED, APPLIED, APPLIED);
  }
}
