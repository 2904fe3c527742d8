package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.ledger.Fixtures.ADMIN;
import static org.zinnia.ledger.Fixtures.CANCEL;
import static org.zinnia.ledger.Fixtures.GATEWAY;
import static org.zinnia.ledger.Fixtures.PAYEE;
import static org.zinnia.ledger.Fixtures.PAYER;
import static org.zinnia.ledger.Fixtures.createApprovals;
import static org.zinnia.ledger.Fixtures.createBatches;
import static org.zinnia.ledger.Fixtures.createEntry;
import static org.zinnia.ledger.Fixtures.decodeOutcomes;
import static org.zinnia.ledger.Fixtures.withholdCommit;
import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.CANCELLED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_DUPLICATE_REPAYMENT;
import static org.zinnia.protocol.entry.Outcome.REJECTED_MALFORMED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_DEADLINE_PASSED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_ID_USED;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

class DeadlineTest {
  private final TestChain chain = new TestChain();

  @Test
  void skipsALateTransferSoThatACancelCanUseItsId() {
    chain.timeMillis = 1_000;
    assertThat(
            chain.executeEntries(
                payUntil(0, 1_000), payUntil(1, 999), createEntry(GATEWAY, 1, CANCEL)))
        .containsExactly(APPLIED, SKIPPED_DEADLINE_PASSED, CANCELLED);
    assertThat(chain.getBalance(PAYEE)).isEqualTo(110);
  }

  @Test
  void waitsForAnAdminQuorumOnAnUpgradedChain() {
    TestEntry[] approvals = createApprovals(1, new Operation.ApproveDeadlines());
    chain.rules = RuleVersion.ORIGINAL;
    assertThat(
            chain.executeEntries(
                payUntil(0, 9), createEntry(ADMIN, 0, new Operation.ApproveDeadlines())))
        .containsOnly(REJECTED_MALFORMED);
    chain.rules = RuleVersion.VERSION_4;
    chain.executeEntries();
    chain.executeEntries(createEntry(ADMIN, 9, new Operation.CompleteImport()));

    assertThat(
            chain.executeEntries(
                approvals[0], approvals[1], payUntil(1, 9), approvals[2], payUntil(2, 9)))
        .containsExactly(APPLIED, APPLIED, REJECTED_MALFORMED, APPLIED, APPLIED);
    assertThat(
            decodeOutcomes(
                chain
                    .restoreLedger(chain.ledger.takeSnapshot())
                    .execute(createBatches(List.of(payUntil(3, 9)), 1), 0)))
        .containsExactly(APPLIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysALateTransferOnlyIfItWasSavedInTime(boolean isCommitted) {
    var displaced = chain.displaceEntries(payUntil(0, 1_000), payUntil(1, 2_000));
    chain.timeMillis = 2_000;
    assertThat(chain.executeEntries(payUntil(0, 1_000)))
        .as("a late copy")
        .containsExactly(SKIPPED_DEADLINE_PASSED);
    chain.timeMillis = 9_000;

    assertThat(chain.replaySegments(isCommitted ? displaced : withholdCommit(displaced)))
        .containsExactly(isCommitted ? APPLIED : SKIPPED_DEADLINE_PASSED, APPLIED);
  }

  @ParameterizedTest
  @CsvSource({
    "VERSION_3, 2, APPLIED", "VERSION_4, 2, APPLIED",
    "VERSION_3, 1, SKIPPED_DEADLINE_PASSED", "VERSION_4, 1, SKIPPED_DEADLINE_PASSED",
    "VERSION_2, 2, SKIPPED_DEADLINE_PASSED"
  })
  void replaysATimelyTransferWhoseCertificateTheCulpritsCanHaveWithheld(
      RuleVersion rules, int culpritCount, Outcome expected) {
    chain.rules = rules;
    chain.culpritCount = culpritCount;
    var displaced = chain.displaceEntries(payUntil(0, 1_000));
    chain.timeMillis = 2_000;
    chain.executeEntries();

    assertThat(chain.replaySegments(withholdCommit(displaced))).containsExactly(expected);
  }

  @Test
  void rejectsTheRepaymentOfATransferThatOnlyOneBranchCancelled() {
    var displaced = chain.displaceEntries(createEntry(GATEWAY, 0, CANCEL), payUntil(1, 9_000, 7));
    chain.executeEntries(payUntil(0, 1_000, 7));

    assertThat(chain.replaySegments(displaced))
        .containsExactly(SKIPPED_ID_USED, REJECTED_DUPLICATE_REPAYMENT);
  }

  private static TestEntry payUntil(long sequence, long notAfterMillis) {
    return payUntil(sequence, notAfterMillis, 0);
  }

  private static TestEntry payUntil(long sequence, long notAfterMillis, long reference) {
    return createEntry(
        GATEWAY,
        sequence,
        new Operation.Transfer(PAYER, PAYEE, 10, new UUID(0, reference), notAfterMillis));
  }
}
