package org.zinnia.testbed.scenario;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Retention;

/**
 * The sizes of a test cluster, and its numbering: gateway {@code g} and account {@code a} belong to
 * banks {@code g % replicaCount} and {@code a % replicaCount}.
 *
 * @param historyBytes the size of the entries that are generated before the replicas first start
 * @param retention null for the default
 */
public record ClusterShape(
    int replicaCount,
    int gatewayCount,
    int accountCount,
    long openingBalance,
    long historyBytes,
    @Nullable Retention retention) {
  public static final int MINIMUM_REPLICA_COUNT = 4;
  public static final int MAXIMUM_ACCOUNT_COUNT = 2_000_000_000;

  private static final long MAXIMUM_HISTORY_BYTES = 10_000_000_000_000L;

  /** The encoded length of a transfer that is signed alone. */
  public static final int TRANSFER_LENGTH =
      Group.HEADER_LENGTH + Group.Item.LENGTH + Signature.LENGTH;

  /** The length of a generated transfer in the log, whose batches omit repeated fields. */
  public static final int HISTORY_TRANSFER_LENGTH = 110;

  /**
   * A generated history consists of pairs of transfers, in blocks as large as those at peak load.
   */
  public static final int HISTORY_PAIRS_PER_BLOCK = 1792;

  public ClusterShape(int replicaCount, int gatewayCount, int accountCount, long openingBalance) {
    this(replicaCount, gatewayCount, accountCount, openingBalance, 0);
  }

  public ClusterShape(
      int replicaCount,
      int gatewayCount,
      int accountCount,
      long openingBalance,
      long historyBytes) {
    this(replicaCount, gatewayCount, accountCount, openingBalance, historyBytes, null);
  }

  public ClusterShape {
    requireRange("history_bytes", historyBytes, 0, MAXIMUM_HISTORY_BYTES);
    requireRange("replicas", replicaCount, MINIMUM_REPLICA_COUNT, Ids.MAXIMUM_BANK_COUNT);
    requireRange("gateways", gatewayCount, 1, Genesis.MAXIMUM_GATEWAY_COUNT);
    requireRange("accounts", accountCount, replicaCount, MAXIMUM_ACCOUNT_COUNT);
    requireRange("opening_balance", openingBalance, 0, Long.MAX_VALUE / accountCount);
  }

  /** Returns how many orders of each gateway the generated history has. */
  public long getHistoryOrderCount() {
    return 2 * Math.ceilDiv(historyBytes, 2L * HISTORY_TRANSFER_LENGTH * gatewayCount);
  }

  public long getHistoryPairCount() {
    return getHistoryOrderCount() / 2 * gatewayCount;
  }

  /** Returns the number of pairs in the generated blocks up to {@code height}. */
  public long countHistoryPairs(long height) {
    return Math.min(height * HISTORY_PAIRS_PER_BLOCK, getHistoryPairCount());
  }

  /** Returns the height of the empty block that ends the generated history, or 0. */
  public long getHistoryHeight() {
    return historyBytes == 0 ? 0 : Math.ceilDiv(getHistoryPairCount(), HISTORY_PAIRS_PER_BLOCK) + 1;
  }

  /** Returns the bank of a gateway number, an account number or a replica number. */
  public int getBank(int number) {
    return number % replicaCount;
  }

  public BankSet getAllBanks() {
    return BankSet.of(IntStream.range(0, replicaCount).toArray());
  }

  public int countAccounts(int bank) {
    return Math.ceilDiv(accountCount - bank, replicaCount);
  }

  public int countGateways(int bank) {
    return Math.max(0, Math.ceilDiv(gatewayCount - bank, replicaCount));
  }

  /** Gateway index 0 of a bank is its admin identity, so the indexes start at 1. */
  public int toGatewayId(int gateway) {
    return Ids.createGatewayId(getBank(gateway), gateway / replicaCount + 1);
  }

  public long toAccountId(int account) {
    return Ids.createAccountId(getBank(account), account / replicaCount);
  }

  /** Returns -1 for an id that is not in the genesis. */
  public int toGatewayNumber(int gatewayId) {
    return toNumber(
        Ids.getGatewayBank(gatewayId), Ids.getGatewayIndex(gatewayId) - 1, gatewayCount);
  }

  /** Returns -1 for an id that is not in the genesis. */
  public int toAccountNumber(long accountId) {
    return toNumber(Ids.getAccountBank(accountId), Ids.getAccountIndex(accountId), accountCount);
  }

  private int toNumber(int bank, int index, int count) {
    long number = (long) index * replicaCount + bank;
    return bank >= 0 && bank < replicaCount && index >= 0 && number < count ? (int) number : -1;
  }

  private static void requireRange(String name, long value, long minimum, long maximum) {
    InvalidDataException.require(
        value >= minimum && value <= maximum,
        "%s is %d; expected an integer from %d to %d",
        name,
        value,
        minimum,
        maximum);
  }
}
