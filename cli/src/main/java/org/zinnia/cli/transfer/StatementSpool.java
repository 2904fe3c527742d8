package org.zinnia.cli.transfer;

import com.google.common.collect.AbstractIterator;
import com.google.common.primitives.ImmutableLongArray;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.zinnia.node.report.CamtWriter;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.AccountProof;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Collects the lines of statements in a temporary file, because the opening balances are known only
 * after the last one. Each account's lines form a linked list, so memory does not grow with them.
 */
final class StatementSpool implements Closeable {
  private static final int RECORD_LENGTH = 11 * Long.BYTES + Integer.BYTES + 1;
  private static final long NO_OFFSET = -1;

  /** One side of a transfer, with the account's balance after it. */
  record Line(
      long height,
      long useQualifier,
      Instant time,
      EntryContent content,
      boolean isDebit,
      long balance) {
    Operation.Transfer getTransfer() {
      return (Operation.Transfer) content.operation();
    }

    long getChange() {
      return isDebit ? -getTransfer().amount() : getTransfer().amount();
    }

    long getCounterparty() {
      return isDebit ? getTransfer().creditAccount() : getTransfer().debitAccount();
    }
  }

  /** A sum can wrap around, but each result is exact because a balance fits in a long. */
  final class Account implements Iterable<Line> {
    final long id;
    final int currency;
    long openingBalance;
    final long closingBalance;
    private long firstOffset = NO_OFFSET;
    private long lastOffset = NO_OFFSET;

    private Account(AccountProof proof, long closingBalance) {
      id = proof.accountId();
      currency = proof.getCurrency();
      openingBalance = closingBalance;
      this.closingBalance = closingBalance;
    }

    @Override
    public Iterator<Line> iterator() {
      return new AbstractIterator<>() {
        private long offset = firstOffset;
        private long balance = openingBalance;

        @Override
        protected @Nullable Line computeNext() {
          if (offset == NO_OFFSET) {
            return endOfData();
          }
          ByteBuffer record = readRecord(offset);
          offset = record.getLong();
          Line line = decodeLine(record, balance);
          balance = line.balance;
          return line;
        }
      };
    }
  }

  private final Map<Long, Account> accounts = new LinkedHashMap<>();
  private final Iterable<AccountProof> proofs;
  private final ImmutableLongArray closingBalances;
  private final FileChannel file;
  private long length;

  /** {@code closingBalances} are in the order of {@code proofs}. */
  StatementSpool(Iterable<AccountProof> proofs, ImmutableLongArray closingBalances)
      throws IOException {
    this.proofs = proofs;
    this.closingBalances = closingBalances;
    clearTransfers();
    file =
        FileChannel.open(
            Files.createTempFile("zinnia-statement-", ".tmp"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  void clearTransfers() {
    int index = 0;
    for (AccountProof proof : proofs) {
      accounts.put(proof.accountId(), new Account(proof, closingBalances.get(index++)));
    }
    length = 0;
  }

  boolean hasAccount(long accountId) {
    return accounts.containsKey(accountId);
  }

  Collection<Account> getAccounts() {
    return accounts.values();
  }

  /**
   * Takes one side of each transfer of the statement, in log order. Returns false if the account is
   * not in the statement.
   */
  boolean addTransfer(Receipt receipt, long accountId, boolean isDebit) {
    Account account = accounts.get(accountId);
    if (account == null) {
      return false;
    }
    BlockHeader header = receipt.blockProof().header();
    Line line =
        new Line(
            header.height(),
            CamtWriter.getUseQualifier(header),
            Instant.ofEpochMilli(header.timestampMillis()),
            receipt.content(),
            isDebit,
            0);
    account.openingBalance -= line.getChange();
    writeBytes(encodeLine(line), length);
    if (account.lastOffset == NO_OFFSET) {
      account.firstOffset = length;
    } else {
      writeBytes(ByteBuffer.allocate(Long.BYTES).putLong(0, length), account.lastOffset);
    }
    account.lastOffset = length;
    length += RECORD_LENGTH;
    return true;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static ByteBuffer encodeLine(Line line) {
    Operation.Transfer transfer = line.getTransfer();
    return ByteBuffer.allocate(RECORD_LENGTH)
        .putLong(NO_OFFSET)
        .putLong(line.height)
        .putLong(line.useQualifier)
        .putLong(line.time.toEpochMilli())
        .putInt(line.content.gatewayId())
        .putLong(line.content.id().high())
        .putLong(line.content.id().low())
        .putLong(transfer.debitAccount())
        .putLong(transfer.creditAccount())
        .putLong(transfer.amount())
        .putLong(transfer.reference().getMostSignificantBits())
        .putLong(transfer.reference().getLeastSignificantBits())
        .put((byte) (line.isDebit ? 1 : 0))
        .flip();
  }

  private static Line decodeLine(ByteBuffer record, long previousBalance) {
    long height = record.getLong();
    long useQualifier = record.getLong();
    Instant time = Instant.ofEpochMilli(record.getLong());
    int gatewayId = record.getInt();
    EntryId id = new EntryId(record.getLong(), record.getLong());
    Operation.Transfer transfer =
        new Operation.Transfer(
            record.getLong(),
            record.getLong(),
            record.getLong(),
            new UUID(record.getLong(), record.getLong()));
    boolean isDebit = record.get() == 1;
    long balance = previousBalance + (isDebit ? -transfer.amount() : transfer.amount());
    return new Line(
        height, useQualifier, time, new EntryContent(gatewayId, id, transfer), isDebit, balance);
  }

  private void writeBytes(ByteBuffer bytes, long offset) {
    try {
      while (bytes.hasRemaining()) {
        file.write(bytes, offset + bytes.position());
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private ByteBuffer readRecord(long offset) {
    ByteBuffer record = ByteBuffer.allocate(RECORD_LENGTH);
    try {
      while (record.hasRemaining()) {
        if (file.read(record, offset + record.position()) < 0) {
          throw new EOFException(
              "the temporary file ends before offset " + (offset + RECORD_LENGTH));
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return record.flip();
  }
}
