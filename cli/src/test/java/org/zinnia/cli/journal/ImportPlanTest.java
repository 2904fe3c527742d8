package org.zinnia.cli.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.journal.legacy.OldOrder.State.ABORTED;
import static org.zinnia.cli.journal.legacy.OldOrder.State.FINISHED;
import static org.zinnia.cli.journal.legacy.OldOrder.State.OPEN;
import static org.zinnia.cli.journal.legacy.OldOrder.State.SUPERSEDED;
import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.CANCELLED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_INSUFFICIENT_FUNDS;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.zinnia.cli.journal.legacy.OldOrder;
import org.zinnia.client.GatewayClient;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

class ImportPlanTest {
  private static final Operation TRANSFER = createTransfer(5, new UUID(0, 0));
  private static final Operation OTHER_TRANSFER = createTransfer(6, new UUID(0, 0));
  private static final Operation REFERENCED_TRANSFER = createTransfer(5, new UUID(0, 1));

  private final Map<EntryKey, OldLog.Entry> entries = new HashMap<>();
  private final Map<UUID, OldLog.Entry> payments = new HashMap<>();
  private final Map<EntryId, OldLog.Entry> keyResults = new HashMap<>();
  private final Set<Integer> revokedGatewayIds = new HashSet<>();
  private boolean mayHaveForgottenKeys;

  @Test
  void prefersAPaymentToAFailureAndToACancelRequest() {
    addEntry(1, 0, new Operation.Cancel(), CANCELLED);
    addEntry(2, 0, TRANSFER, APPLIED);

    assertPlan(
        List.of("a 2/0"),
        createOrder("a", 1, 0, TRANSFER, FINISHED),
        createOrder("a", 2, 0, TRANSFER, OPEN),
        new OldOrder(EntryId.fromKey("a"), "a", 3, -1, TRANSFER, OPEN, true));
  }

  @Test
  void leavesAnOpenKeyUnpaidIfAnotherOrderHasItsNumber() {
    EntryId otherId = EntryId.fromKey("other");
    addEntry(1, 0, OTHER_TRANSFER, APPLIED);
    addEntry(1, 1, new Operation.Cancel(new UUID(otherId.high(), otherId.low())), CANCELLED);

    assertPlan(
        List.of("UNPAID a", "UNPAID b"),
        createOrder("a", 1, 0, TRANSFER, OPEN),
        createOrder("b", 1, 1, TRANSFER, OPEN));
  }

  @Test
  void importsACancelOfTheNumberOrOfTheKey() {
    EntryId id = EntryId.fromKey("b");
    addEntry(1, 0, new Operation.Cancel(), CANCELLED);
    addEntry(1, 1, new Operation.Cancel(new UUID(id.high(), id.low())), CANCELLED);

    assertPlan(
        List.of("a 1/0", "b 1/1"),
        createOrder("a", 1, 0, TRANSFER, OPEN),
        createOrder("b", 1, 1, TRANSFER, OPEN));
  }

  /** Its application was told to pay under a new key. Format 1 did not record the conflict. */
  @Test
  void cancelsAKeyThatEndedWithASequenceConflictUnlessItIsOpenAgain() {
    addEntry(1, 0, OTHER_TRANSFER, APPLIED);

    assertPlan(
        List.of("CANCELLED a", "CANCELLED b", "UNPAID c"),
        createOrder("a", 1, 0, TRANSFER, FINISHED),
        createOrder("b", 1, 0, OTHER_TRANSFER, SUPERSEDED),
        createOrder("c", 1, 0, TRANSFER, SUPERSEDED),
        createOrder("c", 1, 1, TRANSFER, OPEN));
  }

  @Test
  void importsTheRejectionThatAnAbortNames() {
    addEntry(1, 0, OTHER_TRANSFER, REJECTED_INSUFFICIENT_FUNDS);

    assertPlan(List.of("a 1/0"), createOrder("a", 1, 0, new Operation.Cancel(), ABORTED));
  }

  @Test
  void findsALostJournalsPaymentByItsReference() {
    addEntry(1, 7, REFERENCED_TRANSFER, APPLIED);

    assertPlan(List.of("a 1/7"), createOrder("a", 1, 0, REFERENCED_TRANSFER, OPEN));
    assertPlan(
        List.of("REFERENCE_PAID a"),
        createOrder("a", 1, 0, createTransfer(9, new UUID(0, 1)), OPEN));
    assertPlan(
        List.of("b 1/7", "REFERENCE_PAID a"),
        createOrder("a", 1, 0, REFERENCED_TRANSFER, OPEN),
        createOrder("b", 1, 7, REFERENCED_TRANSFER, FINISHED));
  }

  @Test
  void reportsAKeyThatTwoGatewaysHavePaid() {
    addEntry(1, 0, TRANSFER, APPLIED);
    addEntry(2, 0, TRANSFER, APPLIED);

    assertPlan(
        List.of("a 1/0", "KEY_CONFLICT a"),
        createOrder("a", 2, 0, TRANSFER, FINISHED),
        createOrder("a", 1, 0, TRANSFER, FINISHED));
  }

  @Test
  void reportsAKeyWithTwoOrdersButNotOneWithTwoDerivedReferences() {
    Operation first = createTransfer(5, GatewayClient.deriveReference(1, "a"));
    addEntry(1, 0, first, APPLIED);
    OldOrder paid = createOrder("a", 1, 0, first, FINISHED);

    assertPlan(
        List.of("a 1/0"),
        paid,
        createOrder("a", 2, 0, createTransfer(5, GatewayClient.deriveReference(2, "a")), OPEN));
    assertPlan(
        List.of("a 1/0", "KEY_CONFLICT a"), paid, createOrder("a", 2, 0, OTHER_TRANSFER, OPEN));
  }

  @Test
  void reportsAPaymentThatAnswersTwoKeys() {
    addEntry(1, 0, TRANSFER, APPLIED);

    ImportPlan plan =
        createPlan(
            List.of(
                createOrder("a", 1, 0, TRANSFER, FINISHED),
                createOrder("b", 1, 0, TRANSFER, OPEN)));

    assertThat(plan.getImports()).hasSize(2);
    assertThat(plan.getFindings()).map(Finding::kind).containsExactly(Finding.Kind.SHARED_PAYMENT);
  }

  @Test
  void listsAnUnexecutedOrderWithoutAKey() {
    addEntry(1, 0, TRANSFER, APPLIED);

    assertPlan(
        List.of("UNPAID null"),
        new OldOrder(null, null, 1, 0, TRANSFER, OPEN, false),
        new OldOrder(null, null, 1, 1, TRANSFER, OPEN, false));
  }

  @Test
  void cancelsAnOpenOrderOfAGatewayThatWasRevokedBeforeTheUpgrade() {
    revokedGatewayIds.add(1);

    assertPlan(
        List.of("CANCELLED a", "UNPAID b"),
        createOrder("a", 1, 0, TRANSFER, OPEN),
        createOrder("b", 1, 1, TRANSFER, OPEN),
        createOrder("b", 2, 0, TRANSFER, OPEN));
  }

  @Test
  void promisesNoPaymentToOpenOrdersThatShareAReference() {
    assertPlan(
        List.of("REFERENCE_SHARED a", "REFERENCE_SHARED b", "UNPAID c", "UNPAID d"),
        createOrder("a", 1, 0, REFERENCED_TRANSFER, OPEN),
        createOrder("b", 1, 1, REFERENCED_TRANSFER, OPEN),
        createOrder("c", 1, 2, TRANSFER, OPEN),
        createOrder("d", 1, 3, TRANSFER, OPEN));
  }

  @Test
  void bindsAKeyWithTwoPaymentsToTheOpenOneUnlessItIsBound() {
    addEntry(1, 0, TRANSFER, APPLIED);
    addEntry(2, 0, OTHER_TRANSFER, APPLIED);
    OldOrder[] orders = {
      createOrder("a", 1, 0, TRANSFER, FINISHED),
      createOrder("a", 2, 0, OTHER_TRANSFER, OPEN),
      createOrder("a", 3, 0, TRANSFER, OPEN)
    };

    assertPlan(List.of("a 2/0", "KEY_CONFLICT a"), orders);
    assertThat(createPlan(List.of(orders)).getFindings().getFirst().detail())
        .matches(".*0:1,[^;]*APPLIED;.*0:2,[^;]*APPLIED;.*0:3,[^;]*not executed.*");

    keyResults.put(EntryId.fromKey("a"), entries.get(orders[0].getEntryKey()));
    assertPlan(List.of("a 1/0", "KEY_CONFLICT a"), orders);
  }

  @Test
  void reportsWhatBecameOfAnOrderSinceTheUpgrade() {
    addLaterResult("paid", TRANSFER, APPLIED);
    addLaterResult("rejected", TRANSFER, REJECTED_INSUFFICIENT_FUNDS);
    addLaterResult("cancelled", new Operation.Cancel(), CANCELLED);
    addLaterResult("failed", TRANSFER, APPLIED);

    assertPlan(
        List.of("PAID paid", "REJECTED rejected", "CANCELLED cancelled", "ALREADY_USED failed"),
        createOrder("paid", 1, 0, TRANSFER, OPEN),
        createOrder("rejected", 1, 1, TRANSFER, OPEN),
        createOrder("cancelled", 1, 2, TRANSFER, OPEN),
        createOrder("failed", 1, 3, TRANSFER, SUPERSEDED),
        createOrder("row", 1, 4, TRANSFER, OldOrder.State.FINISHED_SINCE_UPGRADE));
  }

  @Test
  void callsNoOrderUnpaidOnceTheLedgerMayHaveForgottenItsKey() {
    mayHaveForgottenKeys = true;

    assertPlan(List.of("UNKNOWN a"), createOrder("a", 1, 0, TRANSFER, OPEN));
  }

  @Test
  void keepsRefusingTheUetrsThatOnlyFailedTransactionsHave() {
    revokedGatewayIds.add(3);
    Operation rejected = createTransfer(5, new UUID(0, 1));
    Operation retried = createTransfer(5, new UUID(0, 2));
    Operation paid = createTransfer(5, new UUID(0, 3));
    addEntry(1, 11, rejected, REJECTED_INSUFFICIENT_FUNDS);
    addEntry(1, 12, retried, REJECTED_INSUFFICIENT_FUNDS);
    addEntry(1, 13, paid, REJECTED_INSUFFICIENT_FUNDS);
    addEntry(1, 14, paid, APPLIED);
    addEntry(1, 15, new Operation.Cancel(), CANCELLED);

    ImportPlan plan =
        createPlan(
            List.of(
                createOrder("rejected", 1, 11, rejected, FINISHED),
                createOrder("first attempt", 1, 12, retried, FINISHED),
                createOrder("open retry", 1, 20, retried, OPEN),
                createOrder("other first attempt", 1, 13, paid, FINISHED),
                createOrder("paid retry", 1, 14, paid, FINISHED),
                createOrder("tombstone", 1, 15, new Operation.Cancel(), FINISHED),
                addReservation("tombstone", 1, 4, APPLIED),
                addReservation("holder", 1, 5, APPLIED),
                addReservation("holder", 2, 5, Outcome.REJECTED_ALREADY_EXISTS),
                addReservation("other holder", 1, 6, APPLIED),
                addReservation("refused", 2, 6, Outcome.REJECTED_ALREADY_EXISTS),
                addReservation("revoked", 3, 7, APPLIED)));

    assertThat(plan.getFailedReferences())
        .map(UUID::getLeastSignificantBits)
        .containsExactly(1L, 4L, 7L);
    assertThat(plan.getCancels())
        .containsExactly(EntryId.fromKey("refused"), EntryId.fromKey("revoked"));
  }

  /** The result must be the same in both orders of the journals. */
  private void assertPlan(List<String> expected, OldOrder... orders) {
    for (List<OldOrder> sorted : List.of(List.of(orders), List.of(orders).reversed())) {
      ImportPlan plan = createPlan(sorted);
      var decisions = new ArrayList<String>();
      plan.getImports()
          .forEach(
              (id, entry) ->
                  decisions.add(
                      "%s %d/%s"
                          .formatted(
                              plan.createFinding(Finding.Kind.UNPAID, id, "").key(),
                              entry.key().owner(),
                              entry.key().id())));
      plan.getFindings().forEach(finding -> decisions.add(finding.kind() + " " + finding.key()));
      assertThat(decisions).containsExactlyInAnyOrderElementsOf(expected);
      assertThat(plan.getCancels())
          .containsExactlyElementsOf(
              plan.getFindings().stream()
                  .filter(
                      finding ->
                          finding.kind() == Finding.Kind.CANCELLED
                              || finding.kind() == Finding.Kind.REFERENCE_PAID)
                  .map(Finding::id)
                  .toList());
    }
  }

  private ImportPlan createPlan(List<OldOrder> orders) {
    return new ImportPlan(
        orders,
        new ImportLog() {
          @Override
          public Map<EntryKey, OldLog.Entry> readEntries(Collection<EntryKey> keys) {
            return Maps.filterKeys(entries, keys::contains);
          }

          @Override
          public Map<UUID, OldLog.Entry> findPayments(List<UUID> references) {
            return Maps.filterKeys(payments, references::contains);
          }

          @Override
          public Map<EntryId, OldLog.Entry> findKeyResults(List<OldOrder> keyed) {
            return Maps.filterKeys(keyResults, keyed.stream().map(OldOrder::id).toList()::contains);
          }

          @Override
          public boolean isRevokedBeforeUpgrade(int gatewayId) {
            return revokedGatewayIds.contains(gatewayId);
          }

          @Override
          public boolean mayHaveForgottenKeys() {
            return mayHaveForgottenKeys;
          }
        });
  }

  private void addLaterResult(String key, Operation operation, Outcome outcome) {
    EntryId id = EntryId.fromKey(key);
    keyResults.put(id, new OldLog.Entry(EntryKey.of(1, id), operation, outcome));
  }

  /** The reservation of gateway {@code gatewayId} has the number of its UETR. */
  private OldOrder addReservation(String key, int gatewayId, int uetr, Outcome outcome) {
    EntryId id = EntryId.fromKey(key);
    var reservation =
        new Operation.Reservation(new UUID(0, uetr), new UUID(id.high(), id.low()), 0);
    addEntry(gatewayId, uetr, reservation, outcome);
    return createOrder(key, gatewayId, uetr, reservation, FINISHED);
  }

  private void addEntry(int gatewayId, long sequence, Operation operation, Outcome outcome) {
    var entry =
        new OldLog.Entry(EntryKey.of(gatewayId, EntryId.ofSequence(sequence)), operation, outcome);
    entries.put(entry.key(), entry);
    if (outcome == APPLIED && operation instanceof Operation.Transfer transfer) {
      payments.put(transfer.reference(), entry);
    }
  }

  private static OldOrder createOrder(
      String key, int gatewayId, long sequence, Operation operation, OldOrder.State state) {
    return new OldOrder(EntryId.fromKey(key), key, gatewayId, sequence, operation, state, false);
  }

  private static Operation createTransfer(long amount, UUID reference) {
    return new Operation.Transfer(0, 1, amount, reference);
  }
}
