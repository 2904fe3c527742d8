package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.ledger.Fixtures.EUR;
import static org.zinnia.ledger.Fixtures.createEntry;
import static org.zinnia.ledger.Fixtures.signForEpoch;

import org.junit.jupiter.api.Test;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/** The admin quorum is three of four banks. */
class ApprovalExpiryTest {
  private static final long ACCOUNT = Ids.createAccountId(3, 9);
  private static final Operation APPROVAL = new Operation.ApproveFundingAccount(ACCOUNT, EUR, 500);

  @Test
  void countsNoApprovalOfAClosedEpochUnderARotatedKey() {
    var chain = new TestChain();
    long accountId = Ids.createAccountId(3, 9);
    var approval = new Operation.ApproveFundingAccount(accountId, EUR, Long.MAX_VALUE);
    // An attacker approves with the keys of banks 0 and 1. Both rotate them, and a new epoch
    // starts.
    for (int bank = 0; bank < 2; bank++) {
      int adminId = Ids.createAdminId(bank);
      var rotation = new Operation.RotateAdminKey(FakeVerifier.createKey("new admin " + bank));
      assertThat(
              chain.executeEntries(
                  createEntry(adminId, 0, approval), createEntry(adminId, 1, rotation)))
          .containsOnly(Outcome.APPLIED);
    }
    chain.beginEpoch();

    chain.executeEntries(Fixtures.signForEpoch(1, createEntry(Ids.createAdminId(3), 0, approval)));

    assertThat(chain.ledger.getAccount(accountId)).isNull();
  }

  @Test
  void countsDisplacedApprovalsWithTheWinnersAndThenExpiresThem() {
    var chain = new TestChain();
    var displaced = chain.displaceEntries(createApproval(1), createApproval(2));
    chain.executeEntries(createApproval(0));
    chain.replaySegments(displaced);
    assertThat(chain.ledger.getAccount(ACCOUNT)).isNotNull();

    chain.rollBackTo(1);
    assertThat(chain.ledger.getAccount(ACCOUNT)).isNull();
    chain.finishReplay();

    assertThat(chain.ledger.getAccount(ACCOUNT)).isNotNull();
    assertThat(chain.executeEntries(signForEpoch(1, createApproval(3))))
        .containsExactly(Outcome.REJECTED_ALREADY_EXISTS);
  }

  @Test
  void keepsApprovalsAcrossAnEpochChangeUnderTheOriginalRules() {
    var chain = new TestChain();
    chain.rules = RuleVersion.ORIGINAL;
    chain.executeEntries(createApproval(0), createApproval(1));
    chain.beginEpoch();
    chain.executeEntries(signForEpoch(1, createApproval(2)));

    assertThat(chain.ledger.getAccount(ACCOUNT)).isNotNull();
  }

  private static TestEntry createApproval(int bank) {
    return createEntry(Ids.createAdminId(bank), 0, APPROVAL);
  }
}
