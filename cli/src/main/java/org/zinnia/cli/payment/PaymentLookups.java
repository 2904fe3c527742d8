package org.zinnia.cli.payment;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.ThrottledProgress;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.entry.EntryId;

/**
 * Looks up the keys or references of a whole file. Each method returns one result for each
 * argument, and throws {@link UnavailableException} after {@code timeout} without progress.
 */
public record PaymentLookups(QueryClient queries, Duration timeout, Consumer<String> progress) {
  private static final int CHUNK_SIZE = 4096;

  /** A chunk waits for several round trips between replicas. */
  private static final int CONCURRENT_CHUNK_COUNT = 32;

  private static final long RETRY_MILLIS = 250;

  /** With {@code createdAt}, replicas also search for keys that the ledger has forgotten. */
  List<PaymentLookup> findOwnPayments(List<String> keys, @Nullable Instant createdAt)
      throws InterruptedException {
    return lookUpChunks(keys, chunk -> queries.findPayments(chunk, createdAt));
  }

  /** Like {@link #findOwnPayments}, but waits until each result is final. */
  List<PaymentLookup> findFinalOwnPayments(List<String> keys, @Nullable Instant createdAt)
      throws InterruptedException {
    return lookUpChunks(keys, chunk -> requireFinal(queries.findPayments(chunk, createdAt)));
  }

  /** Returns the final transfers that the bank has sent or received with each reference. */
  List<PaymentLookup> findFinalReferences(List<UUID> references) throws InterruptedException {
    return lookUpChunks(references, chunk -> requireFinal(queries.findPaymentsByReference(chunk)));
  }

  /** Returns the final transfer, if any, that {@code payingBank} has paid to this bank. */
  List<PaymentLookup> findFinalCredits(int payingBank, List<String> keys)
      throws InterruptedException {
    return lookUpChunks(
        Lists.transform(keys, EntryId::fromKey),
        ids -> requireFinal(queries.findReceivedPayments(payingBank, ids)));
  }

  private static List<PaymentLookup> requireFinal(List<PaymentLookup> lookups) {
    if (!lookups.stream()
        .flatMap(lookup -> lookup.receipts().stream())
        .allMatch(receipt -> receipt.blockProof().isFinal())) {
      throw new UnavailableException(
          "the original of a return, or an earlier return, is not final");
    }
    return lookups;
  }

  private <K> List<PaymentLookup> lookUpChunks(
      List<K> arguments, Function<List<K>, List<PaymentLookup>> lookUp)
      throws InterruptedException {
    ThrottledProgress throttled = new ThrottledProgress(progress);
    List<PaymentLookup> results = new ArrayList<>(arguments.size());
    ExecutorService threads =
        Executors.newFixedThreadPool(
            CONCURRENT_CHUNK_COUNT, Thread.ofPlatform().name("zinnia-lookup").daemon().factory());
    try {
      List<Future<List<PaymentLookup>>> chunks = new ArrayList<>();
      for (List<K> chunk : Lists.partition(arguments, CHUNK_SIZE)) {
        chunks.add(threads.submit(() -> lookUpChunk(chunk, lookUp)));
      }
      for (Future<List<PaymentLookup>> chunk : chunks) {
        results.addAll(chunk.get());
        throttled.accept("%d of %d looked up".formatted(results.size(), arguments.size()));
      }
    } catch (ExecutionException exception) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(exception.getCause()));
      throw new IllegalStateException(exception);
    } finally {
      threads.shutdownNow();
    }
    return results;
  }

  private <K> List<PaymentLookup> lookUpChunk(
      List<K> chunk, Function<List<K>, List<PaymentLookup>> lookUp) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return lookUp.apply(chunk);
      } catch (UnavailableException exception) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw exception;
        }
      }
      Thread.sleep(RETRY_MILLIS);
    }
  }
}
