package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.ledger.Fixtures.ADMIN;
import static org.zinnia.ledger.Fixtures.CANCEL;
import static org.zinnia.ledger.Fixtures.EUR;
import static org.zinnia.ledger.Fixtures.GATEWAY;
import static org.zinnia.ledger.Fixtures.NEW_GATEWAY;
import static org.zinnia.ledger.Fixtures.PAYEE;
import static org.zinnia.ledger.Fixtures.PAYER;
import static org.zinnia.ledger.Fixtures.createBatches;
import static org.zinnia.ledger.Fixtures.createEntry;
import static org.zinnia.ledger.Fixtures.createGenesis;
import static org.zinnia.ledger.Fixtures.createPayment;
import static org.zinnia.ledger.Fixtures.createRefund;
import static org.zinnia.ledger.Fixtures.createRegistration;
import static org.zinnia.ledger.Fixtures.createTransfer;
import static org.zinnia.ledger.Fixtures.decodeOutcomes;
import static org.zinnia.ledger.Fixtures.getDefaultKey;
import static org.zinnia.ledger.Fixtures.signForEpoch;
import static org.zinnia.ledger.Fixtures.withholdCommit;
import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_ALREADY_EXISTS;
import static org.zinnia.protocol.entry.Outcome.REJECTED_LIMIT_EXCEEDED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_MALFORMED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_NOT_AUTHORIZED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_DEFERRED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_SEQUENCE_USED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_UNKNOWN_KEY;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.GatewayLimits.Role;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

class GatewayLimitTest {
  private static final long FUNDING = Ids.createAccountId(0, 20);
  private static final long NONE = GatewayLimits.NO_LIMIT;
  private static final TestEntry ROTATION =
      createEntry(ADMIN, 50, new Operation.RotateAdminKey(FakeVerifier.createKey("new admin")));

  private final TestChain chain =
      new TestChain(createGenesis(new Genesis.AccountRange(FUNDING, 1, EUR, 0, 1_000)));

  @ParameterizedTest
  @EnumSource
  void letsOnlyExistingAndGrantedGatewaysDebitAFundingAccount(RuleVersion registrationRules) {
    chain.rules = registrationRules;
    chain.executeEntries(createRegistration(0, NEW_GATEWAY, getDefaultKey(NEW_GATEWAY)));
    chain.rules = registrationRules.isLegacy() ? RuleVersion.VERSION_3 : registrationRules;
    Operation funding = createTransfer(FUNDING, PAYEE, 10);

    assertThat(
            chain.executeEntries(
                createEntry(GATEWAY, 0, funding),
                createEntry(NEW_GATEWAY, 0, createTransfer(PAYER, FUNDING, 10)),
                createEntry(NEW_GATEWAY, 1, funding),
                createEntry(
                    ADMIN,
                    1,
                    new Operation.LimitGateway(
                        NEW_GATEWAY, new GatewayLimits(1, Role.FUNDING, 0, -1, NONE, NONE, 0))),
                createEntry(NEW_GATEWAY, 2, funding)))
        .containsExactly(
            APPLIED,
            APPLIED,
            registrationRules == RuleVersion.ORIGINAL ? APPLIED : REJECTED_NOT_AUTHORIZED,
            APPLIED,
            APPLIED);
  }

  @Test
  void enforcesTheRoleTheRangeAndTheTransferLimit() {
    assertThat(
            chain.executeEntries(
                createLimit(new GatewayLimits(1, Role.PAYING, 1, 1, 10, NONE, 0)),
                createEntry(GATEWAY, 0, createTransfer(PAYER, PAYEE, 1)),
                createEntry(GATEWAY, 1, createTransfer(PAYER + 2, PAYEE, 1)),
                createEntry(GATEWAY, 2, createTransfer(PAYER + 1, PAYEE, 11)),
                createEntry(GATEWAY, 3, createTransfer(PAYER + 1, PAYEE, 10)),
                createLimit(new GatewayLimits(2, Role.READ_ONLY, 0, -1, NONE, NONE, 0)),
                createPayment(4, 1),
                createEntry(GATEWAY, 5, CANCEL)))
        .containsExactly(
            APPLIED,
            REJECTED_NOT_AUTHORIZED,
            REJECTED_NOT_AUTHORIZED,
            REJECTED_LIMIT_EXCEEDED,
            APPLIED,
            APPLIED,
            Outcome.SKIPPED_NOT_AUTHORIZED,
            Outcome.SKIPPED_NOT_AUTHORIZED);
  }

  @Test
  void renewsThePeriodLimitOnlyInAnotherPeriod() {
    chain.timeMillis = 60_000;
    assertThat(
            chain.executeEntries(
                limitPeriod(1, 30),
                createPayment(0, 20),
                createPayment(1, 11),
                limitPeriod(2, 25),
                createPayment(2, 6)))
        .containsExactly(
            APPLIED, APPLIED, REJECTED_LIMIT_EXCEEDED, APPLIED, REJECTED_LIMIT_EXCEEDED);
    Ledger restored = chain.restoreLedger(chain.ledger.takeSnapshot());
    assertThat(
            decodeOutcomes(
                restored.execute(
                    createBatches(List.of(createPayment(3, 6), createPayment(4, 5)), 9), 119_999)))
        .containsExactly(REJECTED_LIMIT_EXCEEDED, APPLIED);

    chain.timeMillis = 120_000;
    assertThat(chain.executeEntries(createPayment(3, 25), createPayment(4, 1)))
        .containsExactly(APPLIED, REJECTED_LIMIT_EXCEEDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoesABlockInTheFormThatItWasNotExecutedIn(boolean isExecutedWhole) {
    chain.executeEntries(limitPeriod(1, 30), createPayment(0, 20));
    var snapshot = chain.ledger.takeSnapshot();
    chain.timeMillis = 60_000;
    TestEntry duplicate = createPayment(0, 20);
    chain.executeEntries(
        duplicate,
        duplicate,
        createPayment(1, 3),
        createPayment(2, 4),
        createLimit(new GatewayLimits(2, Role.PAYING, 0, -1, NONE, NONE, 0)),
        createPayment(3, 5),
        duplicate);
    var whole = chain.chain.getLast();
    var undone = isExecutedWhole ? whole.retainResults() : whole;
    Ledger ledger = chain.restoreLedger(snapshot);

    ledger.executeCertified(isExecutedWhole ? whole : whole.retainResults());
    ledger.undo(undone.batches(), undone.getOutcomes());

    assertThat(ledger.takeSnapshot().getControls(0)).isEqualTo(snapshot.getControls(0));
    assertThat(ledger.takeSnapshot().getStateRoot()).isEqualTo(snapshot.getStateRoot());
  }

  @ParameterizedTest
  @EnumSource(names = {"VERSION_2", "VERSION_3", "VERSION_4"})
  void keepsTheSumWhenBlockTimeFalls(RuleVersion rules) {
    chain.rules = rules;
    chain.timeMillis = 600_000;
    chain.executeEntries(limitPeriod(1, 30), createPayment(0, 20));

    chain.timeMillis = 60_000;
    assertThat(chain.executeEntries(createPayment(1, 10), createPayment(2, 1)))
        .containsExactly(
            APPLIED, rules != RuleVersion.VERSION_2 ? REJECTED_LIMIT_EXCEEDED : APPLIED);
  }

  @Test
  void renewsALimitThatWasUsedUpAtAFutureTimeInTheNextPeriod() {
    chain.timeMillis = 600_000;
    chain.executeEntries(limitPeriod(1, 30), createPayment(0, 30));
    var root = chain.getStateRoot();

    chain.timeMillis = 60_000;
    assertThat(chain.executeEntries(createPayment(1, 1))).containsExactly(REJECTED_LIMIT_EXCEEDED);
    chain.timeMillis = 120_000;
    assertThat(chain.executeEntries(createPayment(2, 30))).containsExactly(APPLIED);
    chain.rollBackTo(1);
    assertThat(chain.getStateRoot()).isEqualTo(root);
  }

  @ParameterizedTest
  @EnumSource(names = {"VERSION_2", "VERSION_3", "VERSION_4"})
  void keepsTheSumWhenALongerPeriodBeganAfterTheShorterOne(RuleVersion rules) {
    chain.rules = rules;
    chain.timeMillis = 100_000;
    chain.executeEntries(limitPeriod(1, 30), createPayment(0, 30));
    var root = chain.getStateRoot();

    assertThat(
            chain.executeEntries(
                createLimit(new GatewayLimits(2, Role.PAYING, 0, -1, NONE, 30, 90)),
                createPayment(1, 30)))
        .containsExactly(
            APPLIED, rules != RuleVersion.VERSION_2 ? REJECTED_LIMIT_EXCEEDED : APPLIED);
    chain.timeMillis = 180_000;
    assertThat(chain.executeEntries(createPayment(2, 30))).containsExactly(APPLIED);
    chain.rollBackTo(1);
    assertThat(chain.getStateRoot()).isEqualTo(root);
  }

  @Test
  void takesLimitsOnlyFromTheOwnAdminAndOnlyWithAHigherVersion() {
    Operation raise = limitPeriod(9, 99).content().operation();
    assertThat(
            chain.executeEntries(
                limitPeriod(2, 10),
                limitPeriod(1, 99),
                createEntry(GATEWAY, 0, raise),
                createEntry(Ids.createAdminId(1), 0, raise),
                createLimit(new GatewayLimits(3, Role.PAYING, 0, -1, NONE, 5, 0)),
                createEntry(
                    ADMIN, 4, new Operation.LimitGateway(NEW_GATEWAY, GatewayLimits.INITIAL)),
                createPayment(1, 11)))
        .containsExactly(
            APPLIED,
            REJECTED_ALREADY_EXISTS,
            REJECTED_NOT_AUTHORIZED,
            REJECTED_NOT_AUTHORIZED,
            REJECTED_MALFORMED,
            SKIPPED_UNKNOWN_KEY,
            REJECTED_LIMIT_EXCEEDED);
  }

  @Test
  void provesTheLimitsUnderTheStateRoot() {
    GatewayLimits limits = new GatewayLimits(1, Role.PAYING, 1, 2, 3, 4, 5);
    chain.executeEntries(createLimit(limits));
    var snapshot = chain.ledger.takeSnapshot();

    assertThat(
            snapshot
                .proveRegistry(0)
                .verifyGateway(snapshot.getStateRoot(), GATEWAY, getDefaultKey(ADMIN))
                .limits())
        .isEqualTo(limits);
  }

  @Test
  void defersLimitsBeyondThoseOfOneBlock() {
    int count = LedgerLimits.MAXIMUM_CONTROL_ENTRIES_PER_BANK_AND_BLOCK;
    assertThat(
            chain.executeEntries(
                IntStream.rangeClosed(1, count + 1)
                    .mapToObj(version -> limitPeriod(version, 1))
                    .toList()))
        .endsWith(APPLIED, SKIPPED_DEFERRED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertsASavedPaymentOnlyForAnAttestedLimit(boolean isAttested) {
    var displaced = chain.displaceEntries(createPayment(0, 20), createPayment(1, 20));
    chain.executeOnWinner(isAttested, limitPeriod(1, 30));

    assertThat(chain.replaySegments(displaced))
        .containsExactly(APPLIED, isAttested ? REJECTED_LIMIT_EXCEEDED : APPLIED);
    assertThat(chain.committedReadHeights).hasSizeLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 99})
  void appliesTheAttestedLimitAlthoughALaterOneReplacedIt(long laterLimit) {
    var displaced = chain.displaceEntries(createPayment(0, 20), createPayment(1, 20));
    chain.executeEntries(limitPeriod(1, 5), limitPeriod(2, 30));
    chain.executeOnWinner(/* isAttested= */ false, limitPeriod(3, laterLimit));

    assertThat(chain.replaySegments(displaced)).containsExactly(APPLIED, REJECTED_LIMIT_EXCEEDED);
  }

  @Test
  void countsASavedPaymentInThePeriodOfItsOwnBlock() {
    chain.executeEntries(createPayment(0, 30));
    chain.timeMillis = 60_000;
    chain.executeEntries(createPayment(1, 30));
    var displaced = chain.rollBackTo(0);
    chain.executeOnWinner(/* isAttested= */ true, limitPeriod(1, 30));

    assertThat(chain.replaySegments(displaced)).containsExactly(APPLIED, APPLIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void letsOnlyACommitCertifiedSegmentUseThePeriodLimitAgain(boolean isCommitted) {
    chain.executeEntries(limitPeriod(1, 30));
    var displaced = chain.displaceEntries(createPayment(0, 30));
    chain.executeEntries(createPayment(1, 20));

    assertThat(chain.replaySegments(isCommitted ? displaced : withholdCommit(displaced)))
        .containsExactly(isCommitted ? APPLIED : REJECTED_LIMIT_EXCEEDED);
    assertThat(chain.executeEntries(signForEpoch(1, createPayment(2, 1))))
        .containsExactly(isCommitted ? REJECTED_LIMIT_EXCEEDED : APPLIED);
  }

  @Test
  void checksThePeriodLimitOfADeferredTransferAgain() {
    chain.executeEntries(limitPeriod(1, 150));
    var displaced =
        chain.displaceEntries(createPayment(0, 90), createRefund(0, 100), createPayment(1, 50));
    chain.executeEntries(createPayment(2, 50));

    assertThat(chain.replaySegments(withholdCommit(displaced)))
        .containsExactly(SKIPPED_DEFERRED, APPLIED, APPLIED, REJECTED_LIMIT_EXCEEDED);
  }

  @Test
  void keepsTheHighestVersionWhicheverBranchHasIt() {
    var displaced = chain.displaceEntries(limitPeriod(1, 99), limitPeriod(3, 10));
    chain.executeEntries(limitPeriod(2, 50));

    assertThat(chain.replaySegments(displaced)).containsExactly(REJECTED_ALREADY_EXISTS, APPLIED);
    assertThat(chain.executeEntries(signForEpoch(1, createPayment(0, 11))))
        .containsExactly(REJECTED_LIMIT_EXCEEDED);
  }

  @ParameterizedTest
  @CsvSource({
    "VERSION_2, false, APPLIED",
    "VERSION_2, true, REJECTED_GATEWAY_REVOKED",
    "VERSION_3, false, APPLIED",
    "VERSION_4, false, APPLIED",
    "VERSION_3, true, REJECTED_LIMIT_EXCEEDED",
    "VERSION_4, true, REJECTED_LIMIT_EXCEEDED"
  })
  void revokesAGatewayThatAReplacedAdminKeyLimited(
      RuleVersion rules, boolean isAttested, Outcome expected) {
    chain.rules = rules;
    chain.executeEntries(limitPeriod(1, 10));
    var displaced =
        chain.displaceEntries(createPayment(0, 10), limitPeriod(2, 99), createPayment(1, 80));
    chain.executeOnWinner(isAttested, ROTATION);
    long winnerHeight = chain.ledger.getHeight();
    var outcomes = chain.replaySegments(displaced);

    assertThat(outcomes).containsExactly(APPLIED, APPLIED, expected);
    assertThat(chain.ledger.getGateway(GATEWAY).isRevoked()).isTrue();
    chain.rollBackTo(winnerHeight);
    assertThat(chain.ledger.getGatewayKeys().getKey(GATEWAY)).isNotNull();
    assertThat(chain.finishReplay()).isEqualTo(outcomes);
  }

  @ParameterizedTest
  @CsvSource({
    "VERSION_2, REJECTED_GATEWAY_REVOKED",
    "VERSION_3, REJECTED_LIMIT_EXCEEDED",
    "VERSION_4, REJECTED_LIMIT_EXCEEDED"
  })
  void stopsPaymentsUnderAStolenKeysLimitWhoseNumberTheWinnerUsed(
      RuleVersion rules, Outcome expected) {
    chain.rules = rules;
    chain.executeEntries(limitPeriod(1, 10));
    var displaced = chain.displaceEntries(limitPeriod(2, 99), createPayment(0, 80));
    chain.executeOnWinner(/* isAttested= */ true, createEntry(ADMIN, 2, CANCEL), ROTATION);

    assertThat(chain.replaySegments(displaced))
        .filteredOn(outcome -> !outcome.isSkipped())
        .containsExactly(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsPaymentsUnderALimitThatBothBranchesSetBeforeARotation(boolean isLoweredLater) {
    var displaced = chain.displaceEntries(limitPeriod(1, 30), ROTATION, createPayment(0, 20));
    chain.executeOnWinner(/* isAttested= */ true, limitPeriod(1, 30), ROTATION);
    if (isLoweredLater) {
      assertThat(
              chain.executeEntries(
                  Fixtures.signEntry(
                      0, FakeVerifier.createKey("new admin"), limitPeriod(2, 1).content())))
          .containsExactly(APPLIED);
    }

    assertThat(chain.replaySegments(displaced))
        .containsExactly(SKIPPED_SEQUENCE_USED, SKIPPED_SEQUENCE_USED, APPLIED);
    assertThat(chain.ledger.getGateway(GATEWAY).isRevoked()).isFalse();
  }

  @Test
  void countsABranchsEarlierPaymentsAgainstTheLimitThatAStolenKeyRaised() {
    chain.executeEntries(limitPeriod(1, 30));
    var displaced =
        chain.displaceEntries(
            createPayment(0, 20), limitPeriod(2, 99), createPayment(1, 10), createPayment(2, 1));
    chain.executeOnWinner(/* isAttested= */ true, ROTATION);

    assertThat(chain.replaySegments(displaced))
        .containsExactly(APPLIED, APPLIED, APPLIED, REJECTED_LIMIT_EXCEEDED);
  }

  @Test
  void keepsASavedPaymentWhoseCopyALimitThatIsNotFinalRejected() {
    var displaced = chain.displaceEntries(createPayment(0, 20), limitPeriod(1, 10));
    chain.executeOnWinner(/* isAttested= */ false, limitPeriod(1, 10), createPayment(0, 20));

    chain.replaySegments(displaced);

    assertThat(chain.getBalance(PAYEE))
        .as("the payee's balance after the saved payment")
        .isEqualTo(120);
  }

  @Test
  void defersOnlyTransfersBeyondALimitAndOnlyUntilItIsFinal() {
    chain.setFinalHeight(0);
    var initial = chain.ledger.takeSnapshot();
    assertThat(chain.executeEntries(limitPeriod(1, 10), createPayment(0, 20), createPayment(1, 5)))
        .containsExactly(APPLIED, SKIPPED_DEFERRED, APPLIED);
    chain.setFinalHeight(1);
    assertThat(chain.executeEntries(createPayment(0, 20))).containsExactly(REJECTED_LIMIT_EXCEEDED);

    Ledger follower = chain.restoreLedger(initial);
    for (var block : chain.chain.subList(1, 3)) {
      assertThat(follower.executeCertified(block)).isEqualTo(block.getOutcomes());
    }
    assertThat(follower.takeSnapshot().getStateRoot()).isEqualTo(chain.getStateRoot());
  }

  @Test
  void changesNoStateForADeferredTransferAfterTheTimeHasFallen() {
    chain.setFinalHeight(0);
    chain.timeMillis = 600_000;
    chain.executeEntries(limitPeriod(1, 10), createPayment(0, 10));
    Ledger follower = chain.restoreLedger(chain.ledger.takeSnapshot());
    chain.timeMillis = 0;
    assertThat(chain.executeEntries(createPayment(1, 1))).containsExactly(SKIPPED_DEFERRED);

    follower.executeCertified(chain.chain.getLast().retainResults());

    assertThat(follower.takeSnapshot().getStateRoot()).isEqualTo(chain.getStateRoot());
  }

  @Test
  void defersNothingUnderTheRulesOfVersion2() {
    chain.rules = RuleVersion.VERSION_2;
    chain.setFinalHeight(0);

    assertThat(chain.executeEntries(limitPeriod(1, 10), createPayment(0, 20)))
        .containsExactly(APPLIED, REJECTED_LIMIT_EXCEEDED);
  }

  private static TestEntry limitPeriod(int version, long periodLimit) {
    return createLimit(new GatewayLimits(version, Role.PAYING, 0, -1, NONE, periodLimit, 60));
  }

  /** Its sequence number is the version. */
  private static TestEntry createLimit(GatewayLimits limits) {
    return createEntry(ADMIN, limits.version(), new Operation.LimitGateway(GATEWAY, limits));
  }
}
