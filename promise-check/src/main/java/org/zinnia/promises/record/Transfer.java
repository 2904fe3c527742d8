package org.zinnia.promises.record;

import org.jspecify.annotations.Nullable;

/** A transfer between two accounts, which are written {@code bank:index}. */
public record Transfer(
    String debit, String credit, long amount, String reference, @Nullable Long deadlineMillis) {
  public static int parseBank(String account) {
    return Integer.parseInt(account.substring(0, account.indexOf(':')));
  }

  public static int parseIndex(String account) {
    return Integer.parseInt(account.substring(account.indexOf(':') + 1));
  }

  public boolean concernsBank(int bank) {
    return parseBank(debit) == bank || parseBank(credit) == bank;
  }
}
