package org.zinnia.ledger.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.Account;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;

/**
 * The accounts of all banks, in copy-on-write pages. A page exists only while it has an account.
 */
public final class AccountTable {
  private static final int SLOT_BITS = Integer.numberOfTrailingZeros(AccountPage.SIZE);

  private SparseArray<AccountPage>[] pagesByBank;

  /** Written so that the compiler keeps the loads of {@link #prefetchAccounts}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  private long[] prefetchedIds = {};

  @SuppressWarnings({"unchecked", "rawtypes"}) // Java cannot create a generic array.
  AccountTable(int bankCount) {
    pagesByBank = new SparseArray[bankCount];
    Arrays.setAll(pagesByBank, _ -> new SparseArray<>());
  }

  public @Nullable Account getAccount(long accountId) {
    AccountPage page = findPage(accountId);
    return page == null ? null : page.getAccount(accountId);
  }

  void addBank() {
    pagesByBank = Arrays.copyOf(pagesByBank, pagesByBank.length + 1);
    pagesByBank[pagesByBank.length - 1] = new SparseArray<>();
  }

  boolean isFundingAccount(long accountId) {
    AccountPage page = findPage(accountId);
    return page != null && page.getTerms(AccountPage.getSlot(accountId)).creditLimit() > 0;
  }

  /** The account must be open. Its balance stays, also beyond the new limit. */
  public void setCreditLimit(long accountId, long creditLimit) {
    AccountPage page = getWritablePage(accountId);
    int slot = AccountPage.getSlot(accountId);
    page.setAccounts(
        slot,
        slot + 1,
        new AccountTerms(page.getTerms(slot).currency(), creditLimit),
        page.getBalance(slot));
  }

  public boolean hasBank(long accountId) {
    return accountId >>> 32 < pagesByBank.length;
  }

  @Nullable AccountPage findPage(long accountId) {
    return hasBank(accountId) ? getPages(accountId).get(getPageIndex(accountId)) : null;
  }

  /** Returns whether the account's page exists or its bank has fewer than {@code pageLimit}. */
  public boolean hasCapacity(long accountId, int pageLimit) {
    return findPage(accountId) != null || getPages(accountId).getSize() < pageLimit;
  }

  void putPage(AccountPage page) {
    long accountId = page.getFirstAccountId();
    getPages(accountId).put(getPageIndex(accountId), page);
  }

  /** Returns the writable page of the account, which it creates or copies if necessary. */
  AccountPage getWritablePage(long accountId) {
    AccountPage page = findPage(accountId);
    if (page == null || page.isFrozen()) {
      page =
          page != null
              ? page.createWritableCopy()
              : AccountPage.createEmpty(AccountPage.getFirstAccountId(accountId));
      putPage(page);
    }
    return page;
  }

  public void openAccount(long accountId, AccountTerms terms) {
    int slot = AccountPage.getSlot(accountId);
    getWritablePage(accountId).setAccounts(slot, slot + 1, terms, 0);
  }

  public void removeAccount(long accountId) {
    openAccount(accountId, AccountTerms.NOT_OPEN);
    if (getWritablePage(accountId).isEmpty()) {
      getPages(accountId).put(getPageIndex(accountId), null);
    }
  }

  /** Moves a positive {@code amount}, or returns why not and changes nothing. */
  public Outcome transferFunds(long debitAccount, long creditAccount, long amount) {
    AccountPage debitPage = findPage(debitAccount);
    AccountPage creditPage = findPage(creditAccount);
    if (debitPage == null || creditPage == null) {
      return Outcome.REJECTED_UNKNOWN_ACCOUNT;
    }
    int debitSlot = AccountPage.getSlot(debitAccount);
    int creditSlot = AccountPage.getSlot(creditAccount);
    AccountTerms debitTerms = debitPage.getTerms(debitSlot);
    AccountTerms creditTerms = creditPage.getTerms(creditSlot);
    if (!debitTerms.isOpen() || !creditTerms.isOpen()) {
      return Outcome.REJECTED_UNKNOWN_ACCOUNT;
    }
    if (debitTerms.currency() != creditTerms.currency()) {
      return Outcome.REJECTED_CURRENCY_MISMATCH;
    }
    // Neither subtraction can overflow, because amount and creditLimit are not negative.
    if (debitPage.getBalance(debitSlot) < amount - debitTerms.creditLimit()) {
      return Outcome.REJECTED_INSUFFICIENT_FUNDS;
    }
    if (creditPage.getBalance(creditSlot) > Long.MAX_VALUE - amount
        && debitAccount != creditAccount) {
      return Outcome.REJECTED_BALANCE_OVERFLOW;
    }
    if (debitPage.isFrozen() || creditPage.isFrozen()) {
      moveFunds(debitAccount, creditAccount, amount);
    } else {
      debitPage.addToBalance(debitSlot, -amount);
      creditPage.addToBalance(creditSlot, amount);
    }
    return Outcome.APPLIED;
  }

  /** Moves {@code amount} between two open accounts without any check. */
  public void moveFunds(long debitAccount, long creditAccount, long amount) {
    getWritablePage(debitAccount).addToBalance(AccountPage.getSlot(debitAccount), -amount);
    getWritablePage(creditAccount).addToBalance(AccountPage.getSlot(creditAccount), amount);
  }

  /**
   * Loads what the transfers of these entries will read. Each level of pointers has its own loop,
   * in which no load depends on a missed one, so that the cache misses overlap.
   */
  public void prefetchAccounts(Batch batch, int startIndex, int endIndex) {
    int count = 2 * (endIndex - startIndex);
    if (prefetchedIds.length < count) {
      prefetchedIds = new long[count];
    }
    long[] accountIds = prefetchedIds;
    for (int index = startIndex; index < endIndex; index++) {
      accountIds[2 * (index - startIndex)] = batch.getDebitAccount(index);
      accountIds[2 * (index - startIndex) + 1] = batch.getCreditAccount(index);
    }
    // New arrays are young, so their stores cost the collector nothing. A cast would read the page.
    @Nullable Object[] pages = new Object[count];
    for (int index = 0; index < count; index++) {
      long accountId = accountIds[index];
      if (hasBank(accountId)) {
        pages[index] = getPages(accountId).get(getPageIndex(accountId));
      }
    }
    long[][] arrays = new long[count][];
    for (int index = 0; index < count; index++) {
      arrays[index] = AccountPage.getPrefetchArray((AccountPage) pages[index]);
    }
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += BalanceArrays.prefetchBalance(arrays[index], AccountPage.getSlot(accountIds[index]));
    }
    for (long[] array : arrays) {
      sum += BalanceArrays.prefetchUndoLog(array);
    }
    prefetchSum = sum;
  }

  /** Returns all pages in ascending order of account id. */
  public List<AccountPage> freezePages() {
    List<AccountPage> pages = new ArrayList<>();
    for (SparseArray<AccountPage> bankPages : pagesByBank) {
      pages.addAll(bankPages.listValues());
    }
    pages.forEach(AccountPage::freeze);
    return pages;
  }

  /** Gives its own array to each page that still shares the balances of its genesis range. */
  public void allocateArrays() {
    freezePages().parallelStream().map(AccountPage::allocateArray).toList().forEach(this::putPage);
  }

  private SparseArray<AccountPage> getPages(long accountId) {
    return pagesByBank[Ids.getAccountBank(accountId)];
  }

  private static int getPageIndex(long accountId) {
    return Ids.getAccountIndex(accountId) >>> SLOT_BITS;
  }
}
