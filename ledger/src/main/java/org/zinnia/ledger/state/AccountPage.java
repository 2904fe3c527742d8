package org.zinnia.ledger.state;

import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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
import org.zinnia.protocol.memory.StateMemory;
import org.zinnia.protocol.memory.StateSize;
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
  private static final int HEAP_BYTES = BalanceArrays.LENGTH_WITH_LOG * Long.BYTES;

  /** A page's objects and hashes, in the ledger and in about four snapshots. */
  private static final int OVERHEAD_BYTES = 1024;

  /** The size of a page that is not sparse, and whose accounts all have the same terms. */
  public static final StateSize UNIFORM_SIZE = new StateSize(HEAP_BYTES, OVERHEAD_BYTES);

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

  /** Replaces {@link #balances} if the heap had no room. No other page shares it. */
  private @Nullable ByteBuffer overflowBalances;

  /** Where this version of {@link #balances} ends in their undo log, and its number. */
  private int logPosition = BalanceArrays.NEWEST;

  private int version;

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

  private static AccountPage createDense(long firstAccountId, long[] values) {
    AccountPage page = new AccountPage(firstAccountId, NO_BALANCES, AccountTerms.NOT_OPEN);
    page.storeBalances(values);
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
            : createDense(chunk.firstAccountId(), chunk.balances());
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
    if (sparse != null) {
      return sparse.getBalance(slot);
    }
    return overflowBalances != null
        ? overflowBalances.getLong(slot * Long.BYTES)
        : BalanceArrays.getBalance(balances, logPosition, slot);
  }

  public long estimateBalanceBytes() {
    return sparse != null ? 0 : HEAP_BYTES;
  }

  public long estimateOtherBytes() {
    return OVERHEAD_BYTES
        + (sparse != null ? sparse.estimateHeapBytes() : 0)
        + (slotTerms != null ? (long) SIZE * Integer.BYTES : 0);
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
    // After an overflow no array has that version, so the successor gets a copy.
    version = (int) BalanceArrays.getVersion(balances);
  }

  AccountPage createWritableCopy() {
    if (sparse != null) {
      AccountPage copy = createEmpty(firstAccountId);
      copy.sparse = sparse.createCopy();
      return copy;
    }
    AccountPage copy = new AccountPage(firstAccountId, balances, uniformTerms);
    if (!BalanceArrays.tryStartVersion(balances, version)) {
      copy.storeBalances(copyBalances(CHUNK_BALANCES.get()));
    }
    copy.slotTerms = slotTerms;
    copy.ownsSlotTerms = false;
    return copy;
  }

  /** Returns a frozen equal page whose successors need no new array. This page must be frozen. */
  AccountPage allocateArray() {
    if (sparse != null || overflowBalances != null || BalanceArrays.hasLog(balances)) {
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
    return new AccountProof.Page(firstAccountId, listRuns(), copyBalances(values));
  }

  /** Fills and returns {@code values}. */
  private long[] copyBalances(long[] values) {
    if (sparse != null) {
      sparse.copyBalances(values);
    } else if (overflowBalances != null) {
      ByteBuffer buffer = overflowBalances;
      try {
        buffer.asLongBuffer().get(0, values);
      } finally {
        // The view does not keep the buffer's slot from being reused.
        Reference.reachabilityFence(buffer);
      }
    } else {
      BalanceArrays.copyBalances(balances, logPosition, values);
    }
    return values;
  }

  /** Gives this page its own copy of {@code values}. Every copy of the state is allocated here. */
  private void storeBalances(long[] values) {
    StateMemory memory = StateMemory.getInstance();
    ByteBuffer overflow = memory.allocateIfFull(SIZE * Long.BYTES);
    if (overflow == null) {
      overflowBalances = null;
      balances = memory.trackObject(BalanceArrays.createArrayWithLog(values), HEAP_BYTES);
    } else {
      try {
        overflow.order(ByteOrder.nativeOrder()).asLongBuffer().put(0, values);
      } finally {
        Reference.reachabilityFence(overflow);
      }
      overflowBalances = overflow;
      balances = NO_BALANCES;
    }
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
    if (sharesTerms
        && overflowBalances == null
        && balances == previous.balances
        && previous.logPosition <= logPosition) {
      BalanceArrays.markWrittenSlots(balances, previous.logPosition, logPosition, slots);
      BalanceArrays.copyBalances(balances, logPosition, slots, values);
      return slots;
    }
    long[] oldBalances = previous.copyBalances(CHUNK_BALANCES.get());
    long[] newBalances = copyBalances(values);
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
    storeBalances(copyBalances(CHUNK_BALANCES.get()));
    slotTerms = new AccountTerms[SIZE];
    Arrays.setAll(slotTerms, accounts::getTerms);
    sparse = null;
  }

  private void setBalance(int slot, long balance) {
    if (sparse != null) {
      sparse.setBalance(slot, balance);
    } else if (overflowBalances != null) {
      overflowBalances.putLong(slot * Long.BYTES, balance);
    } else if (!BalanceArrays.trySetBalance(balances, slot, balance)) {
      storeBalances(copyBalances(CHUNK_BALANCES.get()));
      setBalance(slot, balance);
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
    Arrays.fill(slotTerms, startSlot, endSlot, terms.findEqualInstance(slotTerms));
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
