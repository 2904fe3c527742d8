package org.zinnia.ledger;

import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.zinnia.ledger.api.GatewayState;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.KeyPossession;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Retention;

/** Draws entries from small domains, so that numbers, ids, keys and references collide often. */
final class EntryGenerator {
  static final int[] ACCOUNT_INDEXES = {0, 0, 0, 1, 1, 1, 2, 511, 512, -1};
  static final int GATEWAY_INDEX_COUNT = 4;
  static final int SEQUENCE_COUNT = 150;

  private final Random random;
  private final Ledger ledger;

  private final boolean hasControls;

  /** With {@code hasControls}, it also draws limits, decisions and deadlines. */
  EntryGenerator(Random random, Ledger ledger, boolean hasControls) {
    this.hasControls = hasControls;
    this.random = random;
    this.ledger = ledger;
  }

  List<TestEntry> generateEntries() {
    return Stream.generate(this::generateEntry)
        .limit(random.nextInt(120))
        .flatMap(this::addProof)
        .toList();
  }

  /** Most rotations get a proof of possession, which can be incomplete or of another key. */
  private Stream<TestEntry> addProof(TestEntry entry) {
    EntryContent content = entry.content();
    GatewayState sender = ledger.getGateway(content.gatewayId());
    if (sender == null
        || !(content.operation() instanceof Operation.RotateAdminKey(PublicKey key))) {
      return Stream.of(entry);
    }
    List<Operation> parts =
        Fixtures.createProvenRotation(
            Ids.getGatewayBank(content.gatewayId()), random.nextInt(8) == 0 ? generateKey() : key);
    return Stream.concat(
        IntStream.range(0, KeyPossession.PART_COUNT)
            .filter(_ -> random.nextInt(12) > 0)
            .mapToObj(
                index ->
                    new EntryContent(
                        content.gatewayId(),
                        content.sequence() - KeyPossession.PART_COUNT + index,
                        parts.get(index)))
            .map(part -> Fixtures.signEntry(entry.epoch(), sender.key(), part)),
        Stream.of(entry));
  }

  private TestEntry generateEntry() {
    int bank = random.nextInt(Fixtures.BANK_COUNT);
    boolean isAdministrative = random.nextInt(6) == 0;
    int gatewayIndex =
        random.nextInt(4) == 0 ? random.nextInt(GATEWAY_INDEX_COUNT) : isAdministrative ? 0 : 1;
    int gatewayId = Ids.createGatewayId(bank, gatewayIndex);
    int targetBank = random.nextInt(20) == 0 ? random.nextInt(Fixtures.BANK_COUNT) : bank;
    Operation operation =
        isAdministrative ? generateAdminOperation(targetBank) : generateTransfer(targetBank);
    if (hasControls && random.nextBoolean()) {
      operation =
          isAdministrative
              ? generateControl(targetBank)
              : operation instanceof Operation.Transfer transfer
                  ? transfer.withDeadline(Instant.ofEpochMilli(random.nextInt(8_000)))
                  : operation;
    }
    GatewayState gateway = ledger.getGateway(gatewayId);
    PublicKey key = gateway == null || random.nextInt(15) == 0 ? generateKey() : gateway.key();
    int epoch = random.nextInt(40) == 0 ? ledger.getEpoch() - 1 : ledger.getEpoch();
    return Fixtures.signEntry(
        epoch, key, new EntryContent(gatewayId, random.nextInt(-1, SEQUENCE_COUNT), operation));
  }

  private Operation generateTransfer(int bank) {
    return random.nextInt(10) == 0
        ? Fixtures.CANCEL
        : new Operation.Transfer(
            generateAccount(bank),
            generateAccount(random.nextInt(Fixtures.BANK_COUNT)),
            random.nextInt(90),
            new UUID(0, random.nextInt(random.nextBoolean() ? 4 : 400)));
  }

  private Operation generateAdminOperation(int bank) {
    int gatewayId = Ids.createGatewayId(bank, random.nextInt(GATEWAY_INDEX_COUNT));
    return switch (random.nextInt(12)) {
      case 0 -> new Operation.RevokeGateway(gatewayId);
      case 1 -> new Operation.RotateAdminKey(generateKey());
      case 2, 3, 4 -> new Operation.RegisterGateway(gatewayId, generateKey());
      case 5, 6, 7 ->
          new Operation.OpenAccount(
              generateAccount(bank), random.nextInt(4) == 0 ? Fixtures.USD : Fixtures.EUR);
      default ->
          new Operation.ApproveFundingAccount(
              Ids.createAccountId(0, 512), Fixtures.EUR, 200 + random.nextInt(2));
    };
  }

  private Operation generateControl(int bank) {
    int version = (int) ledger.getHeight() / 3;
    int periodSeconds = random.nextInt(3);
    return switch (random.nextInt(8)) {
      case 0, 1, 2 -> new Operation.ApproveSuspension(0, version % 2 == 0, version);
      case 3, 4 -> new Operation.ApproveCreditLimit(Fixtures.PAYER, version % 2 * 50L, version);
      case 5 ->
          switch (random.nextInt(4)) {
            case 3 -> new Operation.ApproveAccountLimit(version % 2, 40_000 + version % 5);
            case 0 -> new Operation.ApproveDeadlines();
            case 1 -> new Operation.CompleteImport();
            default ->
                new Operation.ApproveRetention(new Retention(1_000_000 + version, 128), version);
          };
      default ->
          new Operation.LimitGateway(
              Ids.createGatewayId(bank, random.nextInt(GATEWAY_INDEX_COUNT)),
              new GatewayLimits(
                  version + random.nextInt(3),
                  GatewayLimits.Role.values()[Math.min(2, random.nextInt(6))],
                  0,
                  random.nextInt(-1, 3),
                  random.nextInt(40, 100),
                  periodSeconds == 0 ? GatewayLimits.NO_LIMIT : random.nextInt(300),
                  periodSeconds));
    };
  }

  private long generateAccount(int bank) {
    return Ids.createAccountId(bank, ACCOUNT_INDEXES[random.nextInt(ACCOUNT_INDEXES.length)]);
  }

  private PublicKey generateKey() {
    return FakeVerifier.createKey("key " + random.nextInt(8));
  }
}
