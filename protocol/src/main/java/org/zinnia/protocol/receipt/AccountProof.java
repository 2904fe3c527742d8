package org.zinnia.protocol.receipt;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;

/**
 * Shows one account's state under a state root. It reveals the other accounts of the same page, all
 * of which belong to the same bank. A page names its own accounts, so {@code chunkIndex} and {@code
 * chunkCount} need no separate authentication.
 */
public record AccountProof(
    long accountId, Page page, int chunkIndex, int chunkCount, List<Digest> path)
    implements Encodable {
  /** {@code count} consecutive accounts with the same terms. Currency 0 marks unopened accounts. */
  public record Run(int count, int currency, long creditLimit) implements Encodable {
    static Run read(ByteReader reader) {
      Run run =
          new Run(reader.readInt("run count", Page.SIZE), reader.readInt(), reader.readLong());
      boolean hasValidTerms =
          run.currency == 0
              ? run.creditLimit == 0
              : Currency.isValidCode(run.currency) && run.creditLimit >= 0;
      InvalidDataException.require(
          run.count > 0 && hasValidTerms, "account page has an invalid %s", run);
      return run;
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeInt(count).writeInt(currency).writeLong(creditLimit);
    }
  }

  /**
   * The state chunk of {@link #SIZE} consecutive account ids. {@code runs} cover all of them, and
   * {@code balances} has one element for each, zero where the account is not open.
   */
  public record Page(long firstAccountId, List<Run> runs, long[] balances) implements Encodable {
    public static final int SIZE = Operation.ApproveAccountLimit.ACCOUNTS_PER_PAGE;
    public static final int FORMAT_VERSION = 1;
    public static final int CHUNK_TYPE = 0;

    public static Page read(ByteReader reader) {
      reader.readVersion("account page", FORMAT_VERSION);
      InvalidDataException.require(
          reader.readByte() == CHUNK_TYPE, "the chunk is not an account page");
      long firstAccountId = reader.readLong();
      InvalidDataException.require(
          firstAccountId % SIZE == 0,
          "firstAccountId=%d is not a multiple of %d",
          firstAccountId,
          SIZE);
      List<Run> runs = reader.readList("runs", SIZE, Run::read);
      int slotCount = runs.stream().mapToInt(Run::count).sum();
      InvalidDataException.require(
          slotCount == SIZE, "runs cover %d accounts, expected %d", slotCount, SIZE);
      long[] balances = new long[SIZE];
      int slot = 0;
      for (Run run : runs) {
        if (run.currency != 0) {
          reader.readLongs(balances, slot, run.count);
        }
        slot += run.count;
      }
      return new Page(firstAccountId, runs, balances);
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeByte(FORMAT_VERSION)
          .writeByte(CHUNK_TYPE)
          .writeLong(firstAccountId)
          .writeList(runs);
      int slot = 0;
      for (Run run : runs) {
        if (run.currency != 0) {
          writer.writeLongs(balances, slot, run.count);
        }
        slot += run.count;
      }
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Page that && Arrays.equals(encode(), that.encode());
    }

    @Override
    public int hashCode() {
      return Long.hashCode(firstAccountId);
    }
  }

  public static AccountProof read(ByteReader reader) {
    return new AccountProof(
        reader.readLong(),
        Page.read(reader),
        reader.readInt("chunkIndex", Integer.MAX_VALUE),
        reader.readInt("chunkCount", Integer.MAX_VALUE),
        reader.readList("path", Merkle.MAXIMUM_PATH_LENGTH, Digest::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeLong(accountId)
        .write(page)
        .writeInt(chunkIndex)
        .writeInt(chunkCount)
        .writeList(path);
  }

  /** Throws unless the account is open, with the values of the getters, under {@code stateRoot}. */
  public void verify(Digest stateRoot) {
    InvalidDataException.require(
        getCurrency() != 0, "account %s is not open", Ids.formatAccountId(accountId));
    Digest root = Merkle.computeRoot(Merkle.hashLeaf(page.encode()), chunkIndex, chunkCount, path);
    InvalidDataException.require(
        root.equals(stateRoot), "the account page is not under state root %s", stateRoot);
  }

  /** Returns a proof for each open account of the page. They are valid if this one is. */
  public Stream<AccountProof> streamPageAccounts() {
    return LongStream.range(0, Page.SIZE)
        .mapToObj(
            slot ->
                new AccountProof(page.firstAccountId + slot, page, chunkIndex, chunkCount, path))
        .filter(proof -> proof.getCurrency() != 0);
  }

  public long getBalance() {
    return page.balances[getSlot()];
  }

  public int getCurrency() {
    return findRun().currency;
  }

  public long getCreditLimit() {
    return findRun().creditLimit;
  }

  private int getSlot() {
    long slot = accountId - page.firstAccountId;
    InvalidDataException.require(
        slot >= 0 && slot < Page.SIZE,
        "account %s is not in the page",
        Ids.formatAccountId(accountId));
    return (int) slot;
  }

  private Run findRun() {
    int offset = getSlot();
    for (Run run : page.runs) {
      offset -= run.count;
      if (offset < 0) {
        return run;
      }
    }
    throw new InvalidDataException("no run covers account " + Ids.formatAccountId(accountId));
  }
}
