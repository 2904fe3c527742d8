package org.zinnia.protocol.entry;

import java.util.Objects;

/**
 * Gateway and account ids, which contain the id of their bank. Gateway index 0 of each bank is its
 * admin identity: it signs administrative entries with the admin key and cannot transfer.
 */
public final class Ids {
  public static final int MAXIMUM_BANK_COUNT = 128;
  public static final int GATEWAY_INDEX_BITS = 20;

  private Ids() {}

  public static int createGatewayId(int bank, int index) {
    return bank << GATEWAY_INDEX_BITS | Objects.checkIndex(index, 1 << GATEWAY_INDEX_BITS);
  }

  public static int createAdminId(int bank) {
    return createGatewayId(bank, 0);
  }

  public static int getGatewayBank(int gatewayId) {
    return gatewayId >>> GATEWAY_INDEX_BITS;
  }

  public static int getGatewayIndex(int gatewayId) {
    return gatewayId & ((1 << GATEWAY_INDEX_BITS) - 1);
  }

  public static long createAccountId(int bank, int index) {
    return (long) bank << 32 | Integer.toUnsignedLong(index);
  }

  public static int getAccountBank(long accountId) {
    return (int) (accountId >>> 32);
  }

  public static int getAccountIndex(long accountId) {
    return (int) accountId;
  }

  /** Returns "bank:index". */
  public static String formatGatewayId(int gatewayId) {
    return getGatewayBank(gatewayId) + ":" + getGatewayIndex(gatewayId);
  }

  /** Returns "bank:index". */
  public static String formatAccountId(long accountId) {
    return Integer.toUnsignedString(getAccountBank(accountId))
        + ":"
        + Integer.toUnsignedString(getAccountIndex(accountId));
  }
}
