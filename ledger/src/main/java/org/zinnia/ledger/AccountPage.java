package org.zinnia.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.receipt.AccountProof;
import org.zinnia.protocol.receipt.AccountProof.Run;

/**
 * The accounts of {@link #SIZE} consecutive ids. A frozen page is immutable and may be shared with
 * snapshots and other ledgers; the writer replaces it with a copy. The copy shares each row of
 * balances until it changes it: between two checkpoints at full load nearly every page changes, but
 * only a quarter of the rows.
 */
final class AccountPage {
  static final int SIZE = AccountProof.Page.SIZE;

  private static final int ROW_SIZE = 16;
  private static final ThreadLocal<ByteWriter> CHUNK_WRITERS =
      ThreadLocal.withInitial(ByteWriter::new);

  private static final ThreadLocal<long[]> CHUNK_BALANCES =
      ThreadLocal.withInitial(() -> new long[SIZE]);

  private final long firstAccountId;
  private final long[][] rows;

  /** One bit for each row that no other page shares. */
  private int ownedRows;

  private AccountTerms uniformTerms;

  /** Null while all slots have {@link #uniformTerms}. */
  private AccountTerms @Nullable [] slotTerms;

  private boolean isFrozen;

  /** A race only repeats the computation: Digest is immutable. */
  private @Nullable Digest chunkHash;

  /** Every slot starts with {@code balance}. */
  AccountPage(long firstAccountId, long balance, AccountTerms uniformTerms) {
    this(firstAccountId, new long[SIZE / ROW_SIZE][], uniformTerms);
    long[] row = new long[ROW_SIZE];
    Arrays.fill(row, balance);
    Arrays.fill(rows, row);
  }

  private AccountPage(long firstAccountId, long[][] rows, AccountTerms uniformTerms) {
    this.firstAccountId = firstAccountId;
    this.rows = rows;
    this.uniformTerms = uniformTerms;
  }

  static int getSlot(long accountId) {
    return (int) accountId & (SIZE - 1);
  }

  static long getFirstAccountId(long accountId) {
    return accountId & -SIZE;
  }

  /** Returns a frozen page, or throws if {@code chunk} is empty or exceeds a credit limit. */
  static AccountPage fromChunk(AccountProof.Page chunk) {
    AccountPage page = new AccountPage(chunk.firstAccountId(), 0, AccountTerms.NOT_OPEN);
    Arrays.setAll(
        page.rows,
        row -> Arrays.copyOfRange(chunk.balances(), row * ROW_SIZE, (row + 1) * ROW_SIZE));
    int start = 0;
    for (Run run : chunk.runs()) {
      page.setTerms(
          start, start + run.count(), new AccountTerms(run.currency(), run.creditLimit()));
      start += run.count();
    }
    boolean isValid = !page.isEmpty() && page.toChunk().runs().equals(chunk.runs());
    for (int slot = 0; slot < SIZE; slot++) {
      isValid &= page.getBalance(slot) >= -page.getTerms(slot).creditLimit();
    }
    InvalidDataException.require(
        isValid,
        "the page of account %s is empty, repeats a run or exceeds a credit limit",
        Ids.formatAccountId(chunk.firstAccountId()));
    page.freeze();
    return page;
  }

  long getFirstAccountId() {
    return firstAccountId;
  }

  long getBalance(int slot) {
    return rows[slot / ROW_SIZE][slot % ROW_SIZE];
  }

  AccountTerms getTerms(int slot) {
    return slotTerms == null ? uniformTerms : slotTerms[slot];
  }

  @Nullable Account getAccount(long accountId) {
    int slot = getSlot(accountId);
    AccountTerms terms = getTerms(slot);
    return terms.isOpen()
        ? new Account(accountId, terms.currency(), getBalance(slot), terms.creditLimit())
        : null;
  }

  boolean isEmpty() {
    return !isAnyOpen(0, SIZE);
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
    return isFrozen;
  }

  void freeze() {
    if (isFrozen) {
      return;
    }
    if (slotTerms != null && findRunEnd(0) == SIZE) {
      setTerms(0, SIZE, slotTerms[0]);
    }
    isFrozen = true;
  }

  AccountPage createWritableCopy() {
    AccountPage copy = new AccountPage(firstAccountId, rows.clone(), uniformTerms);
    copy.slotTerms = slotTerms == null ? null : slotTerms.clone();
    return copy;
  }

  void addToBalance(int slot, long amount) {
    getWritableRow(slot)[slot % ROW_SIZE] += amount;
  }

  void setAccounts(int startSlot, int endSlot, AccountTerms terms, long balance) {
    setTerms(startSlot, endSlot, terms);
    for (int slot = startSlot; slot < endSlot; slot++) {
      getWritableRow(slot)[slot % ROW_SIZE] = balance;
    }
  }

  AccountProof.Page toChunk() {
    return toChunk(new long[SIZE]);
  }

  /** The result holds {@code balances}, which this fills. */
  private AccountProof.Page toChunk(long[] balances) {
    for (int row = 0; row < rows.length; row++) {
      System.arraycopy(rows[row], 0, balances, row * ROW_SIZE, ROW_SIZE);
    }
    List<Run> runs = new ArrayList<>();
    int start = 0;
    while (start < SIZE) {
      int end = findRunEnd(start);
      AccountTerms terms = getTerms(start);
      runs.add(new Run(end - start, terms.currency(), terms.creditLimit()));
      start = end;
    }
    return new AccountProof.Page(firstAccountId, runs, balances);
  }

  /** The page must be frozen. */
  Digest getChunkHash() {
    Digest result = chunkHash;
    if (result == null) {
      result =
          Merkle.hashLeaf(
              CHUNK_WRITERS.get().clear().write(toChunk(CHUNK_BALANCES.get())).toBuffer());
      chunkHash = result;
    }
    return result;
  }

  private long[] getWritableRow(int slot) {
    int row = slot / ROW_SIZE;
    if ((ownedRows >>> row & 1) == 0) {
      rows[row] = rows[row].clone();
      ownedRows |= 1 << row;
    }
    return rows[row];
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
    }
    Arrays.fill(slotTerms, startSlot, endSlot, terms);
  }

  private int findRunEnd(int startSlot) {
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
