package org.zinnia.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Genesis.AccountRange;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.KeyPossession;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.hash.Digest;

/** Four banks, each with gateway 1 and three euro accounts of 100, and entries for them. */
public final class Fixtures {
  static final int BANK_COUNT = 4;
  public static final int EUR = Currency.parseCode("EUR");
  static final int USD = Currency.parseCode("USD");
  static final Digest CHAIN_ID = Digest.compute(new byte[] {1});
  static final int ADMIN = Ids.createAdminId(0);
  static final int GATEWAY = Ids.createGatewayId(0, 1);
  static final int NEW_GATEWAY = Ids.createGatewayId(0, 2);
  static final int SECOND_GATEWAY = Ids.createGatewayId(0, 7);
  static final int PAYEE_GATEWAY = Ids.createGatewayId(1, 1);
  static final long PAYER = Ids.createAccountId(0, 0);
  static final long PAYEE = Ids.createAccountId(1, 0);
  static final long OTHER_PAYEE = Ids.createAccountId(2, 0);
  static final long UNOPENED = Ids.createAccountId(0, 9);
  static final Operation CANCEL = new Operation.Cancel();

  private Fixtures() {}

  static PublicKey getDefaultKey(int gatewayId) {
    return FakeVerifier.createKey("gateway " + gatewayId);
  }

  static Member createMember(int bank) {
    var replica =
        new ReplicaIdentity(
            FakeVerifier.createKey("replica " + bank),
            FakeVerifier.createKey("transport " + bank),
            "localhost:" + (7000 + bank),
            "localhost:" + (8000 + bank));
    return new Member(
        "Bank " + bank, "BANKZZZ" + bank, getDefaultKey(Ids.createAdminId(bank)), replica);
  }

  static Genesis createGenesis(AccountRange... extraAccounts) {
    var members = new ArrayList<Member>();
    var gateways = new ArrayList<Genesis.Gateway>();
    var accounts = new ArrayList<AccountRange>();
    for (int bank = 0; bank < BANK_COUNT; bank++) {
      int gatewayId = Ids.createGatewayId(bank, 1);
      members.add(createMember(bank));
      gateways.add(new Genesis.Gateway(gatewayId, getDefaultKey(gatewayId)));
      accounts.add(new AccountRange(Ids.createAccountId(bank, 0), 3, EUR, 100, 0));
    }
    accounts.addAll(List.of(extraAccounts));
    return new Genesis("test", members, gateways, accounts);
  }

  /** Returns the genesis with {@code retention}, in which bank 0 also has SECOND_GATEWAY. */
  static Genesis createTwoGatewayGenesis(Retention retention) {
    Genesis base = createGenesis();
    var gateways = new ArrayList<>(base.gateways());
    gateways.add(new Genesis.Gateway(SECOND_GATEWAY, getDefaultKey(SECOND_GATEWAY)));
    return new Genesis(base.name(), base.members(), gateways, base.accounts(), retention);
  }

  static TestEntry signEntry(int epoch, PublicKey key, EntryContent content) {
    return new TestEntry(epoch, key, content, Horizon.ZERO);
  }

  /** Returns an entry of epoch 0. */
  static TestEntry signEntry(PublicKey key, int gatewayId, long sequence, Operation operation) {
    return signEntry(0, key, new EntryContent(gatewayId, sequence, operation));
  }

  /** Returns an entry of epoch 0, signed with the gateway's default key. */
  static TestEntry createEntry(int gatewayId, long sequence, Operation operation) {
    return signEntry(getDefaultKey(gatewayId), gatewayId, sequence, operation);
  }

  static TestEntry signForEpoch(int epoch, TestEntry entry) {
    return signEntry(epoch, getDefaultKey(entry.content().gatewayId()), entry.content())
        .withHorizon(entry.horizon());
  }

  /** Returns a transfer without a reference. */
  static Operation createTransfer(long debitAccount, long creditAccount, long amount) {
    return new Operation.Transfer(debitAccount, creditAccount, amount, new UUID(0, 0));
  }

  /** Returns a transfer from PAYER to PAYEE through GATEWAY. */
  static TestEntry createPayment(long sequence, long amount, long reference) {
    return createEntry(
        GATEWAY, sequence, new Operation.Transfer(PAYER, PAYEE, amount, new UUID(0, reference)));
  }

  static TestEntry createPayment(long sequence, long amount) {
    return createPayment(sequence, amount, sequence);
  }

  /** Returns an entry of epoch 0 whose payment id is the same for every gateway. */
  static TestEntry createKeyedEntry(int gatewayId, long key, Operation operation) {
    return signEntry(
        0, getDefaultKey(gatewayId), new EntryContent(gatewayId, new EntryId(-1, key), operation));
  }

  /** Returns a transfer from PAYER to PAYEE. A {@code reference} of 0 is none. */
  static TestEntry createKeyedPayment(int gatewayId, long key, long amount, long reference) {
    return createKeyedEntry(
        gatewayId, key, new Operation.Transfer(PAYER, PAYEE, amount, new UUID(0, reference)));
  }

  /** Returns the admin's entry that gives a gateway {@code role} and no other limit. */
  static TestEntry createRoleChange(int version, int gatewayId, GatewayLimits.Role role) {
    var limits =
        new GatewayLimits(version, role, 0, -1, GatewayLimits.NO_LIMIT, GatewayLimits.NO_LIMIT, 0);
    return createEntry(
        Ids.createAdminId(Ids.getGatewayBank(gatewayId)),
        1_000 + version,
        new Operation.LimitGateway(gatewayId, limits));
  }

  /** Returns a transfer from PAYEE to PAYER. */
  static TestEntry createRefund(long sequence, long amount) {
    return createEntry(PAYEE_GATEWAY, sequence, createTransfer(PAYEE, PAYER, amount));
  }

  static TestEntry createRegistration(long sequence, int gatewayId, PublicKey key) {
    return createEntry(ADMIN, sequence, new Operation.RegisterGateway(gatewayId, key));
  }

  /** Returns the two parts of the proof of possession, and the rotation. */
  static List<Operation> createProvenRotation(int bank, PublicKey key) {
    return KeyPossession.createRotation(
        key, FakeVerifier.signMessage(key, KeyPossession.createSignedBytes(CHAIN_ID, bank)));
  }

  /** Returns the approvals of the first three banks, which are an admin quorum. */
  static TestEntry[] createApprovals(long sequence, Operation approval) {
    return IntStream.range(0, 3)
        .mapToObj(bank -> createEntry(Ids.createAdminId(bank), sequence, approval))
        .toArray(TestEntry[]::new);
  }

  /** Returns {@code segment} as it is if no report cites its commit certificate. */
  static DisplacedSegment withholdCommit(DisplacedSegment segment) {
    return new DisplacedSegment(segment.tip(), segment.parentHeight(), segment.forkHeight(), false);
  }

  /** Returns batches of version 4, in which each entry is a group. */
  static List<Batch> createBatches(List<TestEntry> entries, int batchSize) {
    return entries.stream()
        .map(TestEntry::toGroup)
        .gather(Gatherers.windowFixed(batchSize))
        .map(groups -> Batch.of(0, 0, groups))
        .toList();
  }

  /** Returns transfers with consecutive keys, each of which is also its transfer's reference. */
  public static Batch createPaymentBatch(int firstKey, int entryCount) {
    return createBatches(
            IntStream.range(firstKey, firstKey + entryCount)
                .mapToObj(key -> createKeyedPayment(GATEWAY, key, 1, key))
                .toList(),
            entryCount)
        .getFirst();
  }

  static List<Batch> createLegacyBatches(List<TestEntry> entries, int batchSize) {
    return entries.stream()
        .map(TestEntry::toLegacyEntry)
        .gather(Gatherers.windowFixed(batchSize))
        .map(part -> Batch.ofLegacyEntries(0, 0, part))
        .toList();
  }

  static List<Outcome> decodeOutcomes(byte[] codes) {
    return IntStream.range(0, codes.length)
        .mapToObj(index -> Outcome.fromCode(codes[index]))
        .toList();
  }

  static List<byte[]> listChunks(LedgerSnapshot snapshot) {
    return IntStream.range(0, snapshot.getChunkCount())
        .mapToObj(snapshot::getChunk)
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
