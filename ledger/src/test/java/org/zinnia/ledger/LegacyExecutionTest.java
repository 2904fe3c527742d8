package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.ledger.Fixtures.ADMIN;
import static org.zinnia.ledger.Fixtures.CANCEL;
import static org.zinnia.ledger.Fixtures.GATEWAY;
import static org.zinnia.ledger.Fixtures.NEW_GATEWAY;
import static org.zinnia.ledger.Fixtures.createEntry;
import static org.zinnia.ledger.Fixtures.createLegacyBatches;
import static org.zinnia.ledger.Fixtures.createPayment;
import static org.zinnia.ledger.Fixtures.createRefund;
import static org.zinnia.ledger.Fixtures.createRegistration;
import static org.zinnia.ledger.Fixtures.createRoleChange;
import static org.zinnia.ledger.Fixtures.decodeOutcomes;
import static org.zinnia.ledger.Fixtures.getDefaultKey;
import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.CANCELLED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_INSUFFICIENT_FUNDS;
import static org.zinnia.protocol.entry.Outcome.REJECTED_MALFORMED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_NOT_AUTHORIZED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_SEQUENCE_GAP;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_SEQUENCE_USED;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Retention;

/** Stored blocks of versions 1 to 3 must keep their outcomes and state roots. */
class LegacyExecutionTest {
  private final TestChain chain = new TestChain(RuleVersion.VERSION_3);

  @Test
  void measuresTheGapFromTheFirstUnusedNumber() {
    assertThat(
            chain.executeEntries(
                createPayment(65_536, 1),
                createPayment(65_537, 1),
                createPayment(0, 1),
                createPayment(65_537, 1),
                createEntry(ADMIN, Long.MAX_VALUE - 1, CANCEL)))
        .containsExactly(APPLIED, SKIPPED_SEQUENCE_GAP, APPLIED, APPLIED, CANCELLED);
    assertThat(chain.ledger.getGateway(GATEWAY).getNextSequence()).isEqualTo(65_538);
  }

  @Test
  void limitsIntervalsInABankWithoutBlockingItsAdmin() {
    int intervalsPerGateway = LedgerLimits.SEQUENCE_GAP_BOUND / 2;
    int gatewayCount = LedgerLimits.MAXIMUM_INTERVALS_PER_BANK / intervalsPerGateway;
    chain.executeEntries(
        IntStream.range(2, 2 + gatewayCount)
            .mapToObj(id -> createRegistration(id, id, getDefaultKey(id)))
            .toList());
    for (int index = 0; index < gatewayCount; index++) {
      chain.executeEntries(createDetachedCancels(NEW_GATEWAY + index, intervalsPerGateway));
    }
    var entries =
        List.of(
            createPayment(5, 1),
            createPayment(0, 1),
            createRefund(5, 1),
            createEntry(ADMIN, 999, CANCEL));
    var expected = List.of(SKIPPED_SEQUENCE_GAP, APPLIED, APPLIED, CANCELLED);
    var restored = chain.restoreLedger(chain.ledger.takeSnapshot());
    assertThat(decodeOutcomes(restored.execute(createLegacyBatches(entries, 4), 0, chain.rules)))
        .isEqualTo(expected);
    assertThat(chain.executeEntries(entries)).isEqualTo(expected);
    chain.rollBackTo(gatewayCount);
    assertThat(chain.executeEntries(createPayment(5, 1))).containsExactly(APPLIED);
  }

  @Test
  void skipsUsedNumbersAndThoseOutsideTheRange() {
    assertThat(
            chain.executeEntries(createPayment(0, 150), createPayment(0, 5), createPayment(-1, 1)))
        .containsExactly(REJECTED_INSUFFICIENT_FUNDS, SKIPPED_SEQUENCE_USED, SKIPPED_SEQUENCE_GAP);
  }

  @Test
  void paysAReferenceTwiceAndLetsAReadOnlyGatewayCancel() {
    assertThat(
            chain.executeEntries(
                createPayment(0, 1, 7),
                createPayment(1, 1, 7),
                createRoleChange(1, GATEWAY, GatewayLimits.Role.READ_ONLY),
                createPayment(2, 1),
                createEntry(GATEWAY, 3, CANCEL)))
        .containsExactly(APPLIED, APPLIED, APPLIED, REJECTED_NOT_AUTHORIZED, CANCELLED);
  }

  @Test
  void rejectsAnAbortAndTheOperationsOfVersion4AsMalformed() {
    assertThat(
            chain.executeEntries(
                createEntry(
                    GATEWAY, 0, new Operation.Malformed("7f%016x%016x%016x".formatted(1, 2, 3))),
                createEntry(GATEWAY, 1, new Operation.Import(GATEWAY, 0)),
                createEntry(ADMIN, 0, new Operation.CompleteImport()),
                createEntry(ADMIN, 1, new Operation.ApproveRetention(Retention.DEFAULT, 1)),
                createEntry(ADMIN, 2, new Operation.ApproveAccountLimit(0, 40_000))))
        .containsOnly(REJECTED_MALFORMED);
    assertThat(chain.ledger.getGateway(GATEWAY).getFirstUnusedSequence()).isEqualTo(2);
  }

  private static List<TestEntry> createDetachedCancels(int gatewayId, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> createEntry(gatewayId, 2L * index + 1, CANCEL))
        .toList();
  }
}
