package org.zinnia.cli.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.journal.legacy.OldOrder.State.ABORTED;
import static org.zinnia.cli.journal.legacy.OldOrder.State.FINISHED;
import static org.zinnia.cli.journal.legacy.OldOrder.State.OPEN;
import static org.zinnia.cli.journal.legacy.OldOrder.State.SUPERSEDED;
import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.CANCELLED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_INSUFFICIENT_FUNDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
        List.of("UNPAID a"), createOrder("a", 1, 0, createTransfer(9, new UUID(0, 1)), OPEN));
    assertPlan(
        List.of("b 1/7", "UNPAID a"),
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
                  .filter(finding -> finding.kind() == Finding.Kind.CANCELLED)
                  .map(Finding::id)
                  .toList());
    }
  }

  private ImportPlan createPlan(List<OldOrder> orders) {
    return new ImportPlan(orders, _ -> entries, _ -> payments);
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
