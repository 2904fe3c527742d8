package org.zinnia.ledger.state;

import java.util.Arrays;

/**
 * The open accounts of a page that has few. Full arrays take over 6 KiB, which a bank could
 * otherwise claim with each account that it opens.
 */
final class SparseAccounts {
  static final int MAXIMUM_COUNT = 64;

  /** Ascending. Like {@link #terms} it is replaced instead of written, so copies share it. */
  private int[] slots = {};

  private AccountTerms[] terms = {};
  private long[] balances = {};

  SparseAccounts createCopy() {
    SparseAccounts copy = new SparseAccounts();
    copy.slots = slots;
    copy.terms = terms;
    copy.balances = balances.clone();
    return copy;
  }

  int getCount() {
    return slots.length;
  }

  /** Includes one further copy of the balances. */
  long estimateHeapBytes() {
    return slots.length * 2L * (Integer.BYTES + Long.BYTES);
  }

  AccountTerms getTerms(int slot) {
    int index = Arrays.binarySearch(slots, slot);
    return index < 0 ? AccountTerms.NOT_OPEN : terms[index];
  }

  long getBalance(int slot) {
    int index = Arrays.binarySearch(slots, slot);
    return index < 0 ? 0 : balances[index];
  }

  /** The account must be open. */
  void setBalance(int slot, long balance) {
    balances[Arrays.binarySearch(slots, slot)] = balance;
  }

  /** Opens, replaces or, if {@code newTerms} are not open, removes an account. */
  void setAccount(int slot, AccountTerms newTerms, long balance) {
    int found = Arrays.binarySearch(slots, slot);
    int index = found < 0 ? -found - 1 : found;
    int tailStart = found < 0 ? index : index + 1;
    int tailCount = slots.length - tailStart;
    int count = index + (newTerms.isOpen() ? 1 : 0) + tailCount;
    int[] nextSlots = Arrays.copyOf(slots, count);
    AccountTerms[] nextTerms = Arrays.copyOf(terms, count);
    long[] nextBalances = Arrays.copyOf(balances, count);
    System.arraycopy(slots, tailStart, nextSlots, count - tailCount, tailCount);
    System.arraycopy(terms, tailStart, nextTerms, count - tailCount, tailCount);
    System.arraycopy(balances, tailStart, nextBalances, count - tailCount, tailCount);
    if (newTerms.isOpen()) {
      nextSlots[index] = slot;
      nextTerms[index] = newTerms.findEqualInstance(terms);
      nextBalances[index] = balance;
    }
    slots = nextSlots;
    terms = nextTerms;
    balances = nextBalances;
  }

  /** Returns the slot after {@code startSlot} at which the terms change, or the page's size. */
  int findRunEnd(int startSlot) {
    int index = Arrays.binarySearch(slots, startSlot);
    if (index < 0) {
      return -index - 1 < slots.length ? slots[-index - 1] : AccountPage.SIZE;
    }
    while (index + 1 < slots.length
        && slots[index + 1] == slots[index] + 1
        && terms[index + 1].equals(terms[index])) {
      index++;
    }
    return slots[index] + 1;
  }

  /** Fills {@code target} with the balance of each slot. */
  void copyBalances(long[] target) {
    Arrays.fill(target, 0);
    for (int index = 0; index < slots.length; index++) {
      target[slots[index]] = balances[index];
    }
  }
}
