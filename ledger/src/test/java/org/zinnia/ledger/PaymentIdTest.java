package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.ledger.Fixtures.ADMIN;
import static org.zinnia.ledger.Fixtures.CANCEL;
import static org.zinnia.ledger.Fixtures.GATEWAY;
import static org.zinnia.ledger.Fixtures.NEW_GATEWAY;
import static org.zinnia.ledger.Fixtures.OTHER_PAYEE;
import static org.zinnia.ledger.Fixtures.PAYEE;
import static org.zinnia.ledger.Fixtures.PAYEE_GATEWAY;
import static org.zinnia.ledger.Fixtures.PAYER;
import static org.zinnia.ledger.Fixtures.SECOND_GATEWAY;
import static org.zinnia.ledger.Fixtures.createApprovals;
import static org.zinnia.ledger.Fixtures.createEntry;
import static org.zinnia.ledger.Fixtures.createKeyedEntry;
import static org.zinnia.ledger.Fixtures.createKeyedPayment;
import static org.zinnia.ledger.Fixtures.createPayment;
import static org.zinnia.ledger.Fixtures.createRegistration;
import static org.zinnia.ledger.Fixtures.createRoleChange;
import static org.zinnia.ledger.Fixtures.createTransfer;
import static org.zinnia.ledger.Fixtures.createTwoGatewayGenesis;
import static org.zinnia.ledger.Fixtures.decodeOutcomes;
import static org.zinnia.ledger.Fixtures.getDefaultKey;
import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.CANCELLED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_DUPLICATE_REPAYMENT;
import static org.zinnia.protocol.entry.Outcome.REJECTED_INSUFFICIENT_FUNDS;
import static org.zinnia.protocol.entry.Outcome.REJECTED_MALFORMED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_DEFERRED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_ID_USED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_INVALID_SIGNATURE;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_NOT_AUTHORIZED;

import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Retention;

/** Ids, references and groups outside a replay. */
class PaymentIdTest {
  private final TestChain chain = new TestChain(createTwoGatewayGenesis(Retention.DEFAULT));

  @Test
  void executesAnIdOnceForEachBankThroughAnyGateway() {
    assertThat(
            chain.executeEntries(
                createKeyedPayment(GATEWAY, 1, 10, 0),
                createKeyedPayment(SECOND_GATEWAY, 1, 10, 0),
                createKeyedEntry(PAYEE_GATEWAY, 1, createTransfer(PAYEE, OTHER_PAYEE, 1))))
        .containsExactly(APPLIED, SKIPPED_ID_USED, APPLIED);
    assertThat(
            chain.executeEntries(
                createEntry(ADMIN, 0, new Operation.RevokeGateway(GATEWAY)),
                createRegistration(1, NEW_GATEWAY, getDefaultKey(NEW_GATEWAY)),
                createKeyedPayment(NEW_GATEWAY, 1, 20, 0)))
        .containsExactly(APPLIED, APPLIED, SKIPPED_ID_USED);
    assertThat(chain.getBalance(PAYER)).isEqualTo(90);
  }

  @Test
  void letsTheFirstOfACancelAndATransferDecide() {
    assertThat(
            chain.executeEntries(
                createKeyedEntry(GATEWAY, 1, CANCEL), createKeyedPayment(SECOND_GATEWAY, 1, 10, 0),
                createKeyedPayment(GATEWAY, 2, 10, 0), createKeyedEntry(SECOND_GATEWAY, 2, CANCEL)))
        .containsExactly(CANCELLED, SKIPPED_ID_USED, APPLIED, SKIPPED_ID_USED);
  }

  @Test
  void paysAReferenceOnceForEachBankAndOnlyAnAppliedTransferConsumesIt() {
    assertThat(
            chain.executeEntries(
                createKeyedPayment(GATEWAY, 1, 500, 7),
                createKeyedPayment(GATEWAY, 2, 10, 7),
                createKeyedPayment(SECOND_GATEWAY, 3, 10, 7),
                createKeyedEntry(
                    PAYEE_GATEWAY, 1, new Operation.Transfer(PAYEE, PAYER, 1, new UUID(0, 7))),
                createKeyedPayment(GATEWAY, 3, 10, 8),
                createKeyedPayment(GATEWAY, 4, 10, 0),
                createKeyedPayment(GATEWAY, 5, 10, 0)))
        .containsExactly(
            REJECTED_INSUFFICIENT_FUNDS,
            APPLIED,
            REJECTED_DUPLICATE_REPAYMENT,
            APPLIED,
            SKIPPED_ID_USED,
            APPLIED,
            APPLIED);
  }

  @Test
  void checksTheReferenceBeforeLimitsAndFunds() {
    var limits =
        new GatewayLimits(1, GatewayLimits.Role.PAYING, 0, -1, 5, GatewayLimits.NO_LIMIT, 0);
    chain.executeEntries(
        createKeyedPayment(GATEWAY, 1, 100, 7),
        createEntry(ADMIN, 0, new Operation.LimitGateway(GATEWAY, limits)));

    assertThat(
            chain.executeEntries(
                createKeyedPayment(GATEWAY, 2, 100, 7),
                createKeyedPayment(SECOND_GATEWAY, 3, 100, 7)))
        .containsOnly(REJECTED_DUPLICATE_REPAYMENT);
  }

  @Test
  void keepsAnIdApartFromAnEqualReference() {
    var transfer = new Operation.Transfer(PAYER, PAYEE, 1, new UUID(-1, 1));

    assertThat(
            chain.executeEntries(
                createKeyedEntry(GATEWAY, 1, CANCEL), createKeyedEntry(GATEWAY, 2, transfer)))
        .containsExactly(CANCELLED, APPLIED);
  }

  @Test
  void letsAReadOnlyGatewayConsumeNoId() {
    chain.executeEntries(createRoleChange(1, SECOND_GATEWAY, GatewayLimits.Role.READ_ONLY));

    assertThat(chain.checkAdmission(createKeyedEntry(SECOND_GATEWAY, 1, CANCEL)))
        .containsExactly(SKIPPED_NOT_AUTHORIZED);
    assertThat(
            chain.executeEntries(
                createKeyedEntry(SECOND_GATEWAY, 1, CANCEL),
                createKeyedPayment(SECOND_GATEWAY, 1, 10, 0),
                createKeyedEntry(SECOND_GATEWAY, 1, new Operation.Malformed("7f")),
                createKeyedPayment(GATEWAY, 1, 10, 0)))
        .containsExactly(
            SKIPPED_NOT_AUTHORIZED, SKIPPED_NOT_AUTHORIZED, SKIPPED_NOT_AUTHORIZED, APPLIED);
  }

  @Test
  void skipsAGatewaysSequenceNumberAndRejectsTheOperationsOfVersion3() {
    Batch numbered = Batch.of(0, 0, List.of(Group.of(createPayment(0, 1).toLegacyEntry())));

    assertThat(decodeOutcomes(chain.executeBatches(List.of(numbered))))
        .containsExactly(SKIPPED_NOT_AUTHORIZED);
    assertThat(
            chain.executeEntries(
                createKeyedEntry(GATEWAY, 1, new Operation.Claim(0, 5, 0)),
                createKeyedEntry(
                    GATEWAY, 2, new Operation.Reservation(new UUID(0, 1), new UUID(0, 1), 0))))
        .containsOnly(REJECTED_MALFORMED);
  }

  @Test
  void checksOneSignatureForEachGroupAndExecutesItsEntriesIndependently() {
    Group signed =
        TestEntry.signGroup(
            List.of(
                createPayment(1, 60),
                createPayment(2, 60),
                createPayment(1, 5),
                createEntry(GATEWAY, 3, CANCEL)));
    Group other = TestEntry.signGroup(List.of(createPayment(4, 1), createPayment(5, 1)));
    Group altered =
        new Group(0, GATEWAY, Horizon.ZERO, other.items().reversed(), other.signature());
    Batch batch =
        Batch.of(0, 0, List.of(signed, createEntry(ADMIN, 0, CANCEL).toGroup(), altered, other));

    chain.ledger.getGatewayKeys().checkSignatures(batch);

    assertThat(batch.getSignatureChecks().results()).containsExactly(true, true, false, true);
    assertThat(decodeOutcomes(chain.executeBatches(List.of(batch))))
        .containsExactly(
            APPLIED,
            REJECTED_INSUFFICIENT_FUNDS,
            SKIPPED_ID_USED,
            CANCELLED,
            CANCELLED,
            SKIPPED_INVALID_SIGNATURE,
            SKIPPED_INVALID_SIGNATURE,
            APPLIED,
            APPLIED);
    assertThat(chain.verifier.signatureCount).isEqualTo(4);
  }

  @Test
  void verifiesAGroupUnderAKeyOfItsOwnBlockOnce() {
    Group cancels =
        TestEntry.signGroup(
            IntStream.range(0, 9)
                .mapToObj(key -> createKeyedEntry(NEW_GATEWAY, key, CANCEL))
                .toList());
    Group registration = createRegistration(0, NEW_GATEWAY, getDefaultKey(NEW_GATEWAY)).toGroup();

    assertThat(
            decodeOutcomes(
                chain.executeBatches(List.of(Batch.of(0, 0, List.of(registration, cancels))))))
        .hasSize(10)
        .containsOnly(APPLIED, CANCELLED);
    assertThat(chain.verifier.signatureCount).isEqualTo(2);
  }

  @Test
  void refreshesOnlyTheGroupsWhoseKeyHasChanged() {
    GatewayKeys keys = chain.ledger.getGatewayKeys();
    Batch batch =
        Batch.of(
            0,
            0,
            List.of(
                TestEntry.signGroup(List.of(createPayment(1, 1), createPayment(2, 1))),
                createKeyedEntry(NEW_GATEWAY, 1, CANCEL).toGroup()));
    keys.checkSignatures(batch);
    chain.executeEntries(createRegistration(0, NEW_GATEWAY, getDefaultKey(NEW_GATEWAY)));
    chain.verifier.signatureCount = 0;

    assertThat(keys.hasStaleVerdicts(batch)).isTrue();
    batch.setSignatureChecks(keys.prepareRefresh(batch).get());

    assertThat(batch.getSignatureChecks().results()).containsExactly(true, true);
    assertThat(keys.hasStaleVerdicts(batch)).isFalse();
    assertThat(chain.verifier.signatureCount).isOne();
  }

  @Test
  void boundsTheIdsThatASuspendedBankConsumesInABlock() {
    int limit = LedgerLimits.MAXIMUM_SUSPENDED_ENTRIES_PER_BANK_AND_BLOCK;
    var cancels =
        IntStream.rangeClosed(0, limit)
            .mapToObj(key -> createKeyedEntry(GATEWAY, key, CANCEL))
            .toList();
    chain.executeEntries(createApprovals(0, new Operation.ApproveSuspension(0, true, 1)));

    assertThat(chain.executeEntries(cancels)).endsWith(CANCELLED, SKIPPED_DEFERRED);
    assertThat(chain.executeEntries(cancels)).endsWith(SKIPPED_ID_USED, CANCELLED);
  }

  @Test
  void releasesTheIdAndTheReferenceOfAnUndoneBlock() {
    chain.displaceEntries(createKeyedPayment(GATEWAY, 1, 10, 7));

    assertThat(chain.executeEntries(createKeyedPayment(GATEWAY, 1, 20, 7)))
        .containsExactly(APPLIED);
    assertThat(chain.getBalance(PAYER)).isEqualTo(80);
  }
}
