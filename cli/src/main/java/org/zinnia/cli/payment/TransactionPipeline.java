package org.zinnia.cli.payment;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * Checks and maps the transactions of a message on the common pool while the parser reads the next
 * ones. Payments and errors keep the order of the file.
 */
final class TransactionPipeline {
  /** About 60 transactions, and 250 KB of memory. */
  private static final int CHUNK_EVENT_COUNT = 4_096;

  private static final int MAXIMUM_PENDING_COUNT = 8;

  private record Transaction(RecordedElement element, XmlFields originalGroup) {}

  /** {@code failure} is that of the transaction after the last of {@code payments}. */
  private record Chunk(
      List<Transaction> transactions, List<Payment> payments, @Nullable Exception failure) {}

  private final Supplier<XmlFieldReader> readers;
  private final Class<?> transactionType;
  private final PacsMapping mapping;
  private final PaymentList payments = new PaymentList();
  private final Queue<ForkJoinTask<Chunk>> pendingChunks = new ArrayDeque<>();
  private List<Transaction> openChunk = new ArrayList<>();
  private int openEventCount;

  TransactionPipeline(
      Supplier<XmlFieldReader> readers, Class<?> transactionType, PacsMapping mapping) {
    this.readers = readers;
    this.transactionType = transactionType;
    this.mapping = mapping;
  }

  /** Can throw the error of an earlier transaction. */
  void addTransaction(RecordedElement element, XmlFields originalGroup) throws ElementException {
    openChunk.add(new Transaction(element, originalGroup));
    openEventCount += element.getEventCount();
    if (openEventCount >= CHUNK_EVENT_COUNT) {
      List<Transaction> transactions = takeOpenChunk();
      pendingChunks.add(ForkJoinTask.adapt(() -> mapChunk(transactions)).fork());
      if (pendingChunks.size() > MAXIMUM_PENDING_COUNT) {
        addPayments(pendingChunks.remove().join());
      }
    }
  }

  /** Waits for all added transactions, and throws the first error among them. */
  void awaitTransactions() throws ElementException {
    while (!pendingChunks.isEmpty()) {
      addPayments(pendingChunks.remove().join());
    }
    if (!openChunk.isEmpty()) {
      addPayments(mapChunk(takeOpenChunk()));
    }
  }

  List<Payment> listPayments() {
    return payments.listPayments();
  }

  private List<Transaction> takeOpenChunk() {
    List<Transaction> transactions = openChunk;
    openChunk = new ArrayList<>();
    openEventCount = 0;
    return transactions;
  }

  private Chunk mapChunk(List<Transaction> transactions) {
    XmlFieldReader reader = readers.get();
    List<Payment> mapped = new ArrayList<>();
    try {
      for (Transaction transaction : transactions) {
        XmlFields fields = reader.readElement(transaction.element, transactionType);
        mapped.add(mapping.createPayment(fields, transaction.originalGroup));
      }
      return new Chunk(transactions, mapped, null);
    } catch (ElementException | InvalidDataException exception) {
      return new Chunk(transactions, mapped, exception);
    }
  }

  private void addPayments(Chunk chunk) throws ElementException {
    int index = 0;
    try {
      for (; index < chunk.payments.size(); index++) {
        payments.addPayment(chunk.payments.get(index));
      }
      switch (chunk.failure) {
        case ElementException exception -> throw exception;
        case InvalidDataException exception -> throw exception;
        case null, default -> {}
      }
    } catch (InvalidDataException exception) {
      throw new ElementException(
          chunk.transactions.get(index).element,
          new InvalidDataException(
              "transaction " + (payments.getCount() + 1) + ": " + exception.getMessage()));
    }
  }
}
