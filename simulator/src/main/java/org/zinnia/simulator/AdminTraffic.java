package org.zinnia.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.zinnia.consensus.Replica;
import org.zinnia.ledger.api.Account;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.KeyPossession;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.FakeSignatures;
import org.zinnia.simulator.world.GroupSigner;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.SimulatedConsortium;
import org.zinnia.simulator.world.SimulatedGateway;

/**
 * One bank's admin, who registers, limits, uses and revokes gateways and rotates the admin key
 * through one replica; the consortium, which suspends that bank and changes its credit limit; and
 * an attacker who copies single entries of it to other replicas. During a fork, a copy reaches the
 * other branch without what preceded it. The attacker also holds the gateways' keys.
 */
final class AdminTraffic {
  /** The first bank without simulated gateways, whose admin key nothing else uses for entries. */
  static final int BANK = SimulatedConsortium.TRADING_BANK_COUNT;

  private static final int ADMIN_ID = Ids.createAdminId(BANK);
  private static final long ACCOUNT_ID = Ids.createAccountId(BANK, 0);
  private static final int FUNDING_INTERVAL_MILLIS = 5_000;
  private static final int PERIOD_SECONDS = 4;

  /** Other simulated parties use the low numbers of the other banks' admin identities. */
  private static final long FOREIGN_SEQUENCE_OFFSET = 1L << 40;

  private final Cluster cluster;
  private final RandomGenerator random;
  private final Host home;
  private final List<Integer> gatewayIds = new ArrayList<>();
  private int nextGatewayIndex = 1;
  private long nextSequence;
  private long transferCount;
  private long nextFundingMillis;
  private boolean isSuspended;

  AdminTraffic(Cluster cluster) {
    this.cluster = cluster;
    random = cluster.getRandom();
    home = RandomChoices.selectElement(random, cluster.getHonestHosts());
  }

  void sendEntries() {
    if (!GroupSigner.isAcceptingGroups(home)) {
      return;
    }
    List<Group> entries = new ArrayList<>();
    Account account = home.getReplica().readAccount(ACCOUNT_ID).account();
    if (account == null) {
      entries.add(
          signEntry(ADMIN_ID, new Operation.OpenAccount(ACCOUNT_ID, Currency.parseCode("EUR"))));
    } else if (account.balance() == 0) {
      requestFunds();
    }
    if (gatewayIds.isEmpty() || random.nextBoolean()) {
      int gatewayId = Ids.createGatewayId(BANK, nextGatewayIndex++);
      gatewayIds.add(gatewayId);
      entries.add(
          signEntry(
              ADMIN_ID,
              new Operation.RegisterGateway(
                  gatewayId, SimulatedConsortium.getGatewayKey(gatewayId).getPublicKey())));
    }
    Integer gatewayId = RandomChoices.selectElement(random, gatewayIds);
    if (random.nextInt(3) == 0) {
      entries.add(signEntry(ADMIN_ID, new Operation.LimitGateway(gatewayId, generateLimits())));
    }
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      entries.add(signTransfer(gatewayId));
    }
    List<Group> approvals = random.nextInt(isSuspended ? 2 : 6) == 0 ? signDecision() : List.of();
    entries.addAll(approvals);
    if (random.nextInt(3) == 0) {
      gatewayIds.remove(/* element */ gatewayId);
      entries.add(signEntry(ADMIN_ID, new Operation.RevokeGateway(gatewayId)));
    }
    if (random.nextInt(5) == 0) {
      SigningKey key = FakeSignatures.createKey("admin " + nextSequence);
      KeyPossession.createRotation(cluster.getGenesisHistory().getChainId(), BANK, key)
          .forEach(operation -> entries.add(signEntry(ADMIN_ID, operation)));
    }
    GroupSigner.submitGroups(home, entries);
    Host other = RandomChoices.selectElement(random, cluster.getHonestHosts());
    if (GroupSigner.isAcceptingGroups(other)) {
      Group copy =
          random.nextBoolean() ? entries.getLast() : RandomChoices.selectElement(random, entries);
      List<Group> copies = !approvals.isEmpty() && random.nextBoolean() ? approvals : List.of(copy);
      GroupSigner.submitGroups(
          other, random.nextInt(4) == 0 ? List.of(signTransfer(gatewayId)) : copies);
    }
  }

  /** Versions collide and descend, as those of two admins on different branches do. */
  private GatewayLimits generateLimits() {
    boolean hasPeriodLimit = random.nextBoolean();
    return new GatewayLimits(
        1 + (int) (cluster.getScheduler().getTimeMillis() / 1_000) + random.nextInt(3),
        GatewayLimits.Role.values()[Math.min(2, random.nextInt(5))],
        random.nextInt(8) == 0 ? 1 : 0,
        1,
        random.nextInt(6),
        hasPeriodLimit ? random.nextInt(4) : GatewayLimits.NO_LIMIT,
        hasPeriodLimit ? PERIOD_SECONDS : 0);
  }

  /** Returns every bank's approval of a suspension, a resumption or a credit limit. */
  private List<Group> signDecision() {
    long nowMillis = cluster.getScheduler().getTimeMillis();
    boolean changesSuspension = isSuspended || random.nextBoolean();
    isSuspended ^= changesSuspension;
    Operation approval =
        changesSuspension
            ? new Operation.ApproveSuspension(BANK, isSuspended, nowMillis)
            : new Operation.ApproveCreditLimit(ACCOUNT_ID, random.nextInt(2), nowMillis);
    return IntStream.range(0, home.getReplica().getHead().history().getBankCount())
        .map(Ids::createAdminId)
        .filter(adminId -> home.getReplica().getGatewayKeys().getKey(adminId) != null)
        .mapToObj(adminId -> signEntry(adminId, approval))
        .toList();
  }

  private void requestFunds() {
    long nowMillis = cluster.getScheduler().getTimeMillis();
    if (nowMillis >= nextFundingMillis) {
      nextFundingMillis = nowMillis + FUNDING_INTERVAL_MILLIS;
      SimulatedGateway payer = RandomChoices.selectElement(random, cluster.getGateways());
      long debitAccount = Ids.createAccountId(Ids.getGatewayBank(payer.getGatewayId()), 0);
      payer.addOperation(
          new Operation.Transfer(debitAccount, ACCOUNT_ID, 1, new UUID(ADMIN_ID, nowMillis)));
    }
  }

  /** Sometimes it has the id of the entry before, which another gateway can have sent. */
  private Group signTransfer(int gatewayId) {
    Long notAfterMillis =
        random.nextBoolean() ? cluster.getWallClockMillis() + random.nextInt(1_000) : null;
    long number = random.nextInt(4) == 0 ? transferCount : ++transferCount;
    Operation transfer =
        new Operation.Transfer(
            ACCOUNT_ID, ACCOUNT_ID, 1, new UUID(gatewayId, number), notAfterMillis);
    return GroupSigner.signGroup(
        home, gatewayId, List.of(new Group.Item(new EntryId(-1, number), transfer)));
  }

  /** All admins draw from one counter, so no number is used for two entries. */
  private Group signEntry(int senderId, Operation operation) {
    Replica replica = home.getReplica();
    SigningKey key =
        FakeSignatures.toSigningKey(
            Objects.requireNonNull(replica.getGatewayKeys().getKey(senderId)));
    EpochHistory history = replica.getHead().history();
    return Group.sign(
        history.getChainId(),
        history.getEpoch(),
        Horizon.ZERO,
        new EntryContent(
            senderId,
            nextSequence++ + (Ids.getGatewayBank(senderId) == BANK ? 0 : FOREIGN_SEQUENCE_OFFSET),
            operation),
        key);
  }
}
