package org.zinnia.ledger.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.Account;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.receipt.AccountProof;
import org.zinnia.protocol.receipt.AccountProof.Run;

/**
 * The accounts of {@link #SIZE} consecutive ids. A frozen page is immutable and may be shared with
 * snapshots and other ledgers; the writer replaces it with a copy. Between two checkpoints at full
 * load nearly every page changes in a few slots, so the copy shares the {@link BalanceArrays
 * balances}.
 */
public final class AccountPage {
  public static final int SIZE = AccountProof.Page.SIZE;

  /** The memory of the balances of a page that is not sparse. */
  public static final int HEAP_BYTES = BalanceArrays.LENGTH_WITH_LOG * Long.BYTES;

  private static final ThreadLocal<ByteWriter> CHUNK_WRITERS =
      ThreadLocal.withInitial(ByteWriter::new);

  private static final ThreadLocal<long[]> CHUNK_BALANCES =
      ThreadLocal.withInitial(() -> new long[SIZE]);

  /** Never written. */
  private static final long[] NO_BALANCES = createBalances(0);

  private final long firstAccountId;

  /**
   * While this is not null, it holds the accounts instead of {@link #balances} and the terms below.
   */
  private @Nullable SparseAccounts sparse;

  private long[] balances;

  /** Where this version of {@link #balances} ends in their undo log, and its number. */
  private int logPosition = BalanceArrays.NEWEST;

  private long version;

  private AccountTerms uniformTerms;

  /** Null while all slots have {@link #uniformTerms}. */
  private AccountTerms @Nullable [] slotTerms;

  /** False while a frozen page has the same {@link #slotTerms}. */
  private boolean ownsSlotTerms = true;

  /** A race only repeats the computation: Digest is immutable. */
  private @Nullable Digest chunkHash;

  /** {@code balances} is a {@link BalanceArrays} array, which only frozen pages may share. */
  AccountPage(long firstAccountId, long[] balances, AccountTerms uniformTerms) {
    this.firstAccountId = firstAccountId;
    this.balances = balances;
    this.uniformTerms = uniformTerms;
  }

  static AccountPage createEmpty(long firstAccountId) {
    AccountPage page = new AccountPage(firstAccountId, NO_BALANCES, AccountTerms.NOT_OPEN);
    page.sparse = new SparseAccounts();
    return page;
  }

  /** Returns an array in which every slot has {@code balance}. */
  static long[] createBalances(long balance) {
    long[] values = new long[SIZE];
    Arrays.fill(values, balance);
    return BalanceArrays.createArray(values);
  }

  static int getSlot(long accountId) {
    return (int) accountId & (SIZE - 1);
  }

  public static long getFirstAccountId(long accountId) {
    return accountId & -SIZE;
  }

  /** Returns a frozen page, or throws if {@code chunk} is empty or not canonical. */
  public static AccountPage fromChunk(AccountProof.Page chunk) {
    int openCount =
        chunk.runs().stream().filter(run -> run.currency() != 0).mapToInt(Run::count).sum();
    AccountPage page =
        openCount <= SparseAccounts.MAXIMUM_COUNT
            ? createEmpty(chunk.firstAccountId())
            : new AccountPage(
                chunk.firstAccountId(),
                BalanceArrays.createArrayWithLog(chunk.balances()),
                AccountTerms.NOT_OPEN);
    int start = 0;
    for (Run run : chunk.runs()) {
      AccountTerms terms = new AccountTerms(run.currency(), run.creditLimit());
      if (page.sparse == null) {
        page.setTerms(start, start + run.count(), terms);
      } else if (terms.isOpen()) {
        for (int slot = start; slot < start + run.count(); slot++) {
          page.sparse.setAccount(slot, terms, chunk.balances()[slot]);
        }
      }
      start += run.count();
    }
    boolean isValid = !page.isEmpty() && page.listRuns().equals(chunk.runs());

    if (!isValid) {
      throw new InvalidDataException(
          "the page of account "
              + Ids.formatAccountId(chunk.firstAccountId())
              + " is empty or repeats a run");
    }
    page.freeze();
    return page;
  }

  public long getFirstAccountId() {
    return firstAccountId;
  }

  public long getBalance(int slot) {
    return sparse != null
        ? sparse.getBalance(slot)
        : BalanceArrays.getBalance(balances, logPosition, slot);
  }

  /** Returns a {@link BalanceArrays} array for any page, so that a prefetch needs no branch. */
  static long[] getPrefetchArray(@Nullable AccountPage page) {
    return page == null ? NO_BALANCES : page.balances;
  }

  AccountTerms getTerms(int slot) {
    if (sparse != null) {
      return sparse.getTerms(slot);
    }
    return slotTerms == null ? uniformTerms : slotTerms[slot];
  }

  public @Nullable Account getAccount(long accountId) {
    int slot = getSlot(accountId);
    AccountTerms terms = getTerms(slot);
    return terms.isOpen()
        ? new Account(accountId, terms.currency(), getBalance(slot), terms.creditLimit())
        : null;
  }

  boolean isEmpty() {
    return sparse != null ? sparse.getCount() == 0 : !isAnyOpen(0, SIZE);
  }

  boolean isAnyOpen(int startSlot, int endSlot) {
    for (int slot = startSlot; slot < endSlot; slot++) {
      if (getTerms(slot).isOpen()) {
        return true;
      }
    }
    return false;
  }

  boolean isFrozen() {
    return logPosition != BalanceArrays.NEWEST;
  }

  void freeze() {
    if (isFrozen()) {
      return;
    }
    if (sparse != null) {
      logPosition = 0;
      return;
    }
    if (slotTerms != null && findRunEnd(0) == SIZE) {
      setTerms(0, SIZE, slotTerms[0]);
    }
    logPosition = BalanceArrays.getRecordCount(balances);
    version = BalanceArrays.getVersion(balances);
  }

  AccountPage createWritableCopy() {
    if (sparse != null) {
      AccountPage copy = createEmpty(firstAccountId);
      copy.sparse = sparse.createCopy();
      return copy;
    }
    AccountPage copy =
        new AccountPage(
            firstAccountId,
            BalanceArrays.tryStartVersion(balances, version)
                ? balances
                : BalanceArrays.copyArray(balances, logPosition),
            uniformTerms);
    copy.slotTerms = slotTerms;
    copy.ownsSlotTerms = false;
    return copy;
  }

  /** Returns a frozen equal page whose successors need no new array. This page must be frozen. */
  AccountPage allocateArray() {
    if (sparse != null || BalanceArrays.hasLog(balances)) {
      return this;
    }
    AccountPage copy = createWritableCopy();
    copy.freeze();
    copy.chunkHash = chunkHash;
    return copy;
  }

  void addToBalance(int slot, long amount) {
    setBalance(slot, getBalance(slot) + amount);
  }

  void setAccounts(int startSlot, int endSlot, AccountTerms terms, long balance) {
    if (sparse != null) {
      if (!terms.isOpen()
          || sparse.getCount() + endSlot - startSlot <= SparseAccounts.MAXIMUM_COUNT) {
        for (int slot = startSlot; slot < endSlot; slot++) {
          sparse.setAccount(slot, terms, balance);
        }
        return;
      }
      expandAccounts(sparse);
    }
    setTerms(startSlot, endSlot, terms);
    for (int slot = startSlot; slot < endSlot; slot++) {
      setBalance(slot, balance);
    }
  }

  public AccountProof.Page toChunk() {
    return toChunk(new long[SIZE]);
  }

  /** The result holds {@code values}, which this fills. */
  private AccountProof.Page toChunk(long[] values) {
    if (sparse != null) {
      sparse.copyBalances(values);
    } else {
      BalanceArrays.copyBalances(balances, logPosition, values, 0);
    }
    return new AccountProof.Page(firstAccountId, listRuns(), values);
  }

  private List<Run> listRuns() {
    List<Run> runs = new ArrayList<>();
    int start = 0;
    while (start < SIZE) {
      int end = findRunEnd(start);
      AccountTerms terms = getTerms(start);
      runs.add(new Run(end - start, terms.currency(), terms.creditLimit()));
      start = end;
    }
    return runs;
  }

  /**
   * Returns at least the slots whose balances differ from those of {@code previous}, or null if the
   * terms of an account differ too. {@code values} receives this page's balances of those slots.
   * Both pages must be frozen.
   */
  public @Nullable BitSet findChangedSlots(AccountPage previous, long[] values) {
    boolean sharesTerms =
        sparse == null
            && previous.sparse == null
            && slotTerms == previous.slotTerms
            && uniformTerms.equals(previous.uniformTerms);
    if (!sharesTerms && !listRuns().equals(previous.listRuns())) {
      return null;
    }
    BitSet slots = new BitSet(SIZE);
    if (sharesTerms && balances == previous.balances && previous.logPosition <= logPosition) {
      BalanceArrays.markWrittenSlots(balances, previous.logPosition, logPosition, slots);
      BalanceArrays.copyBalances(balances, logPosition, slots, values);
      return slots;
    }
    long[] oldBalances = previous.toChunk(CHUNK_BALANCES.get()).balances();
    long[] newBalances = toChunk(values).balances();
    for (int slot = 0; slot < SIZE; slot++) {
      slots.set(slot, oldBalances[slot] != newBalances[slot]);
    }
    return slots;
  }

  /** The page must be frozen. */
  public Digest getChunkHash() {
    Digest result = chunkHash;
    if (result == null) {
      result =
          Merkle.hashLeaf(
              CHUNK_WRITERS.get().clear().write(toChunk(CHUNK_BALANCES.get())).toBuffer());
      chunkHash = result;
    }
    return result;
  }

  private void expandAccounts(SparseAccounts accounts) {
    long[] values = new long[SIZE];
    accounts.copyBalances(values);
    balances = BalanceArrays.createArray(values);
    slotTerms = new AccountTerms[SIZE];
    Arrays.setAll(slotTerms, accounts::getTerms);
    sparse = null;
  }

  private void setBalance(int slot, long balance) {
    if (sparse != null) {
      sparse.setBalance(slot, balance);
      return;
    }
    while (!BalanceArrays.trySetBalance(balances, slot, balance)) {
      balances = BalanceArrays.copyArray(balances, logPosition);
    }
  }

  private void setTerms(int startSlot, int endSlot, AccountTerms terms) {
    if (endSlot - startSlot == SIZE) {
      uniformTerms = terms;
      slotTerms = null;
      return;
    }
    if (slotTerms == null) {
      slotTerms = new AccountTerms[SIZE];
      Arrays.fill(slotTerms, uniformTerms);
    } else if (!ownsSlotTerms) {
      slotTerms = slotTerms.clone();
    }
    ownsSlotTerms = true;
    Arrays.fill(slotTerms, startSlot, endSlot, terms);
  }

  private int findRunEnd(int startSlot) {
    if (sparse != null) {
      return sparse.findRunEnd(startSlot);
    }
    if (slotTerms == null) {
      return SIZE;
    }
    AccountTerms terms = slotTerms[startSlot];
    int end = startSlot + 1;
    while (end < SIZE && (slotTerms[end] == terms || slotTerms[end].equals(terms))) {
      end++;
    }
    return end;
  }
}
