package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.ledger.Fixtures.ADMIN;
import static org.zinnia.ledger.Fixtures.CANCEL;
import static org.zinnia.ledger.Fixtures.EUR;
import static org.zinnia.ledger.Fixtures.NEW_GATEWAY;
import static org.zinnia.ledger.Fixtures.PAYEE;
import static org.zinnia.ledger.Fixtures.PAYEE_GATEWAY;
import static org.zinnia.ledger.Fixtures.PAYER;
import static org.zinnia.ledger.Fixtures.UNOPENED;
import static org.zinnia.ledger.Fixtures.USD;
import static org.zinnia.ledger.Fixtures.createEntry;
import static org.zinnia.ledger.Fixtures.createGenesis;
import static org.zinnia.ledger.Fixtures.createRegistration;
import static org.zinnia.ledger.Fixtures.getDefaultKey;
import static org.zinnia.ledger.Fixtures.signEntry;
import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.CANCELLED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_ALREADY_EXISTS;
import static org.zinnia.protocol.entry.Outcome.REJECTED_LIMIT_EXCEEDED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_MALFORMED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_NOT_AUTHORIZED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_INVALID_SIGNATURE;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_SEQUENCE_GAP;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_UNKNOWN_KEY;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.ledger.api.Account;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.state.AccountPage;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.FixedKeyVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

class AdministrationTest {
  private static final PublicKey NEW_KEY = FakeVerifier.createKey("new");

  private final TestChain chain = new TestChain();

  @Test
  void appliesKeyChangesWithinOneBatch() {
    assertThat(
            chain.executeEntries(
                createRegistration(0, NEW_GATEWAY, NEW_KEY),
                signEntry(NEW_KEY, NEW_GATEWAY, 0, CANCEL),
                createEntry(ADMIN, 1, new Operation.RevokeGateway(NEW_GATEWAY)),
                signEntry(NEW_KEY, NEW_GATEWAY, 1, CANCEL),
                createRegistration(2, NEW_GATEWAY, getDefaultKey(NEW_GATEWAY))))
        .containsExactly(APPLIED, CANCELLED, APPLIED, SKIPPED_UNKNOWN_KEY, REJECTED_ALREADY_EXISTS);
    assertThat(chain.verifier.registeredKeys).containsExactly(NEW_KEY);
    assertThat(chain.ledger.getGatewayKeys().getKey(NEW_GATEWAY)).isNull();
  }

  @Test
  void rejectsOtherBanksAndInvalidValues() {
    assertThat(
            chain.executeEntries(
                createRegistration(0, Ids.createGatewayId(1, 2), NEW_KEY),
                createEntry(ADMIN, 1, new Operation.RevokeGateway(PAYEE_GATEWAY)),
                createEntry(ADMIN, 2, new Operation.RevokeGateway(ADMIN)),
                createEntry(ADMIN, 3, new Operation.OpenAccount(PAYEE + 9, EUR)),
                createRegistration(4, NEW_GATEWAY, FakeVerifier.INVALID_KEY),
                createEntry(
                    Ids.createAdminId(1),
                    5,
                    new Operation.RotateAdminKey(FakeVerifier.INVALID_KEY)),
                createEntry(ADMIN, 6, new Operation.OpenAccount(UNOPENED, 0)),
                createEntry(ADMIN, 7, new Operation.ApproveFundingAccount(UNOPENED, EUR, -1)),
                createEntry(ADMIN, 8, new Operation.ApproveFundingAccount(-1, EUR, 1)),
                createEntry(ADMIN, 9, new Operation.RevokeGateway(NEW_GATEWAY)),
                createEntry(ADMIN, 10, new Operation.OpenAccount(PAYER, USD))))
        .containsExactly(
            REJECTED_NOT_AUTHORIZED,
            REJECTED_NOT_AUTHORIZED,
            REJECTED_NOT_AUTHORIZED,
            REJECTED_NOT_AUTHORIZED,
            REJECTED_MALFORMED,
            REJECTED_MALFORMED,
            REJECTED_MALFORMED,
            REJECTED_MALFORMED,
            REJECTED_MALFORMED,
            SKIPPED_UNKNOWN_KEY,
            REJECTED_ALREADY_EXISTS);
  }

  @Test
  void keepsTheAdminKeyHistory() {
    chain.executeEntries();
    assertThat(
            chain.executeEntries(
                createEntry(ADMIN, 0, new Operation.RotateAdminKey(NEW_KEY)),
                createEntry(ADMIN, 1, CANCEL),
                signEntry(NEW_KEY, ADMIN, 1, new Operation.RotateAdminKey(getDefaultKey(ADMIN)))))
        .containsExactly(APPLIED, SKIPPED_INVALID_SIGNATURE, REJECTED_ALREADY_EXISTS);
    var restored = chain.restoreLedger(chain.ledger.takeSnapshot());
    assertThat(restored.getAdminKeys(1))
        .isEqualTo(createGenesis().createCommittee().getAdminKeys());
    assertThat(restored.getAdminKeys(2).getFirst()).isEqualTo(NEW_KEY);
  }

  @Test
  void opensAFundingAccountOnAQuorumOfIdenticalApprovals() {
    assertThat(
            chain.executeEntries(
                createApproval(0, 0, 500),
                createApproval(0, 1, 500),
                createApproval(1, 0, 500),
                createApproval(2, 0, 501)))
        .containsExactly(APPLIED, REJECTED_ALREADY_EXISTS, APPLIED, APPLIED);
    assertThat(chain.ledger.getAccount(UNOPENED)).isNull();
    assertThat(chain.executeEntries(createApproval(3, 0, 500))).containsExactly(APPLIED);
    assertThat(chain.executeEntries(createApproval(2, 1, 500), createApproval(3, 1, 501)))
        .containsExactly(APPLIED, REJECTED_ALREADY_EXISTS);
    chain.rollBackTo(2);
    assertThat(chain.ledger.getAccount(UNOPENED)).isEqualTo(new Account(UNOPENED, EUR, 0, 500));
    chain.rollBackTo(1);
    assertThat(chain.ledger.getAccount(UNOPENED)).isNull();
  }

  @Test
  void limitsNewKeysInABlockAndGatewaysInABank() {
    int blockLimit = LedgerLimits.MAXIMUM_NEW_KEYS_PER_BANK_AND_BLOCK;
    assertThat(chain.executeEntries(createRegistrations(2, blockLimit + 1)))
        .endsWith(APPLIED, Outcome.SKIPPED_DEFERRED);
    chain.rollBackTo(0);
    chain.rules = RuleVersion.ORIGINAL;
    assertThat(chain.executeEntries(createRegistrations(2, blockLimit + 1)))
        .endsWith(APPLIED, REJECTED_LIMIT_EXCEEDED);
    chain.rollBackTo(0);
    List<Outcome> outcomes = List.of();
    for (int count = 0; count < LedgerLimits.MAXIMUM_GATEWAYS_PER_BANK; count += blockLimit) {
      outcomes = chain.executeEntries(createRegistrations(2 + count, blockLimit));
    }
    assertThat(outcomes).endsWith(APPLIED, REJECTED_LIMIT_EXCEEDED);
    var restored = chain.restoreLedger(chain.ledger.takeSnapshot());
    assertThat(restored.takeSnapshot().listGateways(0))
        .hasSize(LedgerLimits.MAXIMUM_GATEWAYS_PER_BANK);
  }

  @Test
  void limitsAccountPagesInABank() {
    int accountCount = (Operation.ApproveAccountLimit.DEFAULT_PAGE_COUNT - 1) * AccountPage.SIZE;
    var fullChain =
        new TestChain(
            createGenesis(new Genesis.AccountRange(AccountPage.SIZE, accountCount, EUR, 0, 0)));
    assertThat(
            fullChain.executeEntries(
                createEntry(ADMIN, 0, new Operation.OpenAccount(Ids.createAccountId(0, -1), EUR)),
                createEntry(ADMIN, 1, new Operation.OpenAccount(UNOPENED, EUR)),
                createEntry(
                    Ids.createAdminId(1),
                    0,
                    new Operation.OpenAccount(Ids.createAccountId(1, -1), EUR))))
        .containsExactly(REJECTED_LIMIT_EXCEEDED, APPLIED, APPLIED);
  }

  @Test
  void raisesTheAccountLimitOfOneBankAtAnAdminQuorum() {
    int genesisPageCount = Operation.ApproveAccountLimit.DEFAULT_PAGE_COUNT + 5;
    var wideChain =
        new TestChain(
            createGenesis(
                new Genesis.AccountRange(
                    AccountPage.SIZE, (genesisPageCount - 1) * AccountPage.SIZE, EUR, 0, 0)));
    var first = new Operation.OpenAccount(Ids.createAccountId(0, -1), EUR);
    var second = new Operation.OpenAccount(Ids.createAccountId(0, -1_000), EUR);
    wideChain.executeEntries(
        Fixtures.createApprovals(0, new Operation.ApproveAccountLimit(1, 50_000)));
    var approvals =
        Fixtures.createApprovals(1, new Operation.ApproveAccountLimit(0, genesisPageCount + 1));
    assertThat(wideChain.executeEntries(approvals[0], approvals[1], createEntry(ADMIN, 2, first)))
        .containsExactly(APPLIED, APPLIED, REJECTED_LIMIT_EXCEEDED);

    assertThat(
            wideChain.executeEntries(
                approvals[2], createEntry(ADMIN, 3, first), createEntry(ADMIN, 4, second)))
        .containsExactly(APPLIED, APPLIED, REJECTED_LIMIT_EXCEEDED);

    var snapshot = wideChain.ledger.takeSnapshot();
    assertThat(wideChain.restoreLedger(snapshot).takeSnapshot().getStateRoot())
        .isEqualTo(snapshot.getStateRoot());
    assertThat(
            wideChain.executeEntries(
                createEntry(ADMIN, 5, new Operation.ApproveAccountLimit(0, genesisPageCount)),
                createEntry(ADMIN, 6, new Operation.ApproveAccountLimit(0, Integer.MAX_VALUE)),
                createEntry(ADMIN, 7, new Operation.ApproveAccountLimit(99, 50_000))))
        .containsExactly(REJECTED_ALREADY_EXISTS, REJECTED_MALFORMED, REJECTED_MALFORMED);
    wideChain.rollBackTo(2);
    assertThat(wideChain.executeEntries(createEntry(ADMIN, 3, first)))
        .containsExactly(REJECTED_LIMIT_EXCEEDED);
  }

  @Test
  void limitsApprovalsInABank() {
    var approvals =
        IntStream.rangeClosed(0, LedgerLimits.MAXIMUM_APPROVALS_PER_BANK)
            .mapToObj(index -> createApproval(0, index, index));
    assertThat(chain.executeEntries(approvals.toList())).endsWith(APPLIED, REJECTED_LIMIT_EXCEEDED);
  }

  @Test
  void acceptsOnlyAdjacentAdminNumbersAtTheIntervalLimit() {
    assertThat(
            chain.executeEntries(
                createDetachedCancels(ADMIN, LedgerLimits.MAXIMUM_ADMIN_INTERVALS)))
        .containsOnly(CANCELLED);
    long next = chain.ledger.getGateway(ADMIN).getNextSequence();
    assertThat(
            chain.executeEntries(
                createEntry(ADMIN, next + 1, CANCEL), createEntry(ADMIN, next, CANCEL)))
        .containsExactly(SKIPPED_SEQUENCE_GAP, CANCELLED);
  }

  private static TestEntry createApproval(int bank, long sequence, long creditLimit) {
    return createEntry(
        Ids.createAdminId(bank),
        sequence,
        new Operation.ApproveFundingAccount(UNOPENED, EUR, creditLimit));
  }

  private static List<TestEntry> createRegistrations(int firstId, int count) {
    return IntStream.range(firstId, firstId + count)
        .mapToObj(id -> createRegistration(id, id, getDefaultKey(id)))
        .toList();
  }

  @Test
  void rejectsARotationToTheAdminKeyOfAnotherBank() {

    var rotation = new Operation.RotateAdminKey(getDefaultKey(Ids.createAdminId(2)));

    chain.executeEntries(createEntry(ADMIN, 0, rotation));

    assertThat(chain.ledger.getAdminKeys(1)).doesNotHaveDuplicates();
  }

  /** The other bank sends the rotation alone, or with a copy of this bank's proof. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void rotatesToAKeyThatAnotherBankInstalledWithoutItsPrivateKey(int copiedCount) {
    List<Operation> rotation = Fixtures.createProvenRotation(0, NEW_KEY);
    assertThat(executeOperations(Ids.createAdminId(2), 0, rotation.subList(3 - copiedCount, 3)))
        .endsWith(REJECTED_NOT_AUTHORIZED);

    assertThat(executeOperations(ADMIN, 0, rotation)).containsOnly(APPLIED);
    assertThat(chain.ledger.getGateway(ADMIN).key()).isEqualTo(NEW_KEY);
  }

  @Test
  void replaysARotationWhoseCopyLackedAPartOfItsProof() {
    List<Operation> rotation = Fixtures.createProvenRotation(0, NEW_KEY);
    executeOperations(ADMIN, 0, rotation);
    var displaced = chain.rollBackTo(0);
    assertThat(executeOperations(ADMIN, 1, rotation.subList(1, 3)))
        .containsExactly(APPLIED, Outcome.SKIPPED_UNKNOWN_KEY);
    executeOperations(ADMIN, 0, List.of(CANCEL));

    assertThat(chain.replaySegments(displaced)).containsExactly(APPLIED);
    assertThat(chain.ledger.getGateway(ADMIN).key()).isEqualTo(NEW_KEY);
  }

  @Test
  void skipsARotationThatMeetsTheProofOfAnotherKeyBeforeItsOwn() {
    executeOperations(ADMIN, 0, Fixtures.createProvenRotation(0, getDefaultKey(ADMIN)));
    List<Operation> rotation = Fixtures.createProvenRotation(0, NEW_KEY);

    assertThat(executeOperations(ADMIN, 5, rotation.subList(2, 3)))
        .containsExactly(Outcome.SKIPPED_UNKNOWN_KEY);
    assertThat(executeOperations(ADMIN, 3, rotation)).containsOnly(APPLIED);
  }

  @Test
  void keepsAPendingProofInASnapshot() {
    List<Operation> rotation = Fixtures.createProvenRotation(0, NEW_KEY);
    executeOperations(ADMIN, 0, rotation.subList(0, 2));

    var restored = chain.restoreLedger(chain.ledger.takeSnapshot());
    restored.execute(Fixtures.createBatches(List.of(createEntry(ADMIN, 2, rotation.getLast())), 1));

    assertThat(restored.getGateway(ADMIN).key()).isEqualTo(NEW_KEY);
  }

  @Test
  void needsNoProofOfPossessionUnderTheRulesOfVersion2() {
    chain.rules = RuleVersion.VERSION_2;

    assertThat(executeOperations(ADMIN, 0, Fixtures.createProvenRotation(0, NEW_KEY)))
        .containsExactly(REJECTED_MALFORMED, REJECTED_MALFORMED, APPLIED);
  }

  /** Executes exactly these operations, under consecutive numbers. */
  private List<Outcome> executeOperations(
      int adminId, long firstSequence, List<Operation> operations) {
    List<TestEntry> entries =
        IntStream.range(0, operations.size())
            .mapToObj(index -> createEntry(adminId, firstSequence + index, operations.get(index)))
            .toList();
    return Fixtures.decodeOutcomes(chain.executeBatches(chain.createBatches(entries, 3)));
  }

  @Test
  void givesAnotherBankKeyTablesAfterOneRegistersManyGateways() {
    for (int start = 2; start < 2 + 8_192; start += 256) {
      assertThat(chain.executeEntries(createBankRegistrations(3, start)))
          .containsOnly(Outcome.APPLIED);
    }
    int tableCount = chain.verifier.registeredKeys.size();
    chain.executeEntries(createBankRegistrations(0, 2));

    assertThat(tableCount).isLessThan(FixedKeyVerifier.DEFAULT_KEY_CAPACITY / 2);
    assertThat(chain.verifier.registeredKeys).hasSize(tableCount + 256);
  }

  private static List<TestEntry> createBankRegistrations(int bank, int firstIndex) {
    return IntStream.range(firstIndex, firstIndex + 256)
        .mapToObj(index -> Ids.createGatewayId(bank, index))
        .map(
            id ->
                createEntry(
                    Ids.createAdminId(bank),
                    id,
                    new Operation.RegisterGateway(id, getDefaultKey(id))))
        .toList();
  }

  private static List<TestEntry> createDetachedCancels(int gatewayId, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> createEntry(gatewayId, 2L * index + 1, CANCEL))
        .toList();
  }
}
