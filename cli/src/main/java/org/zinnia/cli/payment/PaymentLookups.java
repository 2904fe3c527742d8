package org.zinnia.cli.payment;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.zinnia.cli.base.ThrottledProgress;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.entry.EntryId;

/**
 * Looks up the keys or references of a whole file. Each method returns one result for each
 * argument. A lookup lasts as long as the replicas answer parts of it. After a failure it is
 * repeated for {@code timeout}, and then throws {@link UnavailableException}.
 *
 * @param isAbandoned ends the lookups with {@link UnavailableException}
 */
public record PaymentLookups(
    QueryClient queries, Duration timeout, Consumer<String> progress, BooleanSupplier isAbandoned) {
  private static final int CHUNK_SIZE = 4096;

  /** A chunk waits for several round trips between replicas. */
  private static final int CONCURRENT_CHUNK_COUNT = 32;

  private static final long RETRY_MILLIS = 250;

  public PaymentLookups(QueryClient queries, Duration timeout, Consumer<String> progress) {
    this(queries, timeout, progress, () -> false);
  }

  /** Returns the entry that the ledger retains under each of {@code keys}. */
  List<PaymentLookup> findRetainedEntries(List<String> keys) throws InterruptedException {
    return lookUpChunks(keys, /* requiresFinal= */ false, queries::findPayments);
  }

  /** Returns the entry of each order, also if the ledger has forgotten it. */
  public List<PaymentLookup> findOrders(List<String> keys, Function<String, Instant> creationTimes)
      throws InterruptedException {
    return lookUpChunks(
        keys, /* requiresFinal= */ false, chunk -> queries.findOrders(chunk, creationTimes));
  }

  /** Returns whether the ledger may have forgotten the orders of {@code createdAt}. */
  public boolean isExpired(Instant createdAt) throws InterruptedException {
    return lookUpChunk(
            List.of(createdAt),
            /* requiresFinal= */ false,
            _ ->
                List.of(
                    new PaymentLookup(List.of(), 0, LedgerHorizon.isExpired(queries, createdAt))))
        .getFirst()
        .isTooOld();
  }

  /** Like {@link #findOrders}, but waits until each result is final. */
  List<PaymentLookup> findFinalOrders(List<String> keys, Instant createdAt)
      throws InterruptedException {
    return lookUpChunks(
        keys, /* requiresFinal= */ true, chunk -> queries.findPayments(chunk, createdAt));
  }

  /** Returns the final transfers that the bank has sent or received with each reference. */
  List<PaymentLookup> findFinalReferences(List<UUID> references) throws InterruptedException {
    return lookUpChunks(references, /* requiresFinal= */ true, queries::findPaymentsByReference);
  }

  /**
   * Returns the final transfer, if any, that {@code payingBank} has paid with each reference. This
   * bank must be its payer or its payee.
   */
  List<PaymentLookup> findFinalReferences(int payingBank, List<UUID> references)
      throws InterruptedException {
    return lookUpChunks(
        references,
        /* requiresFinal= */ true,
        chunk -> queries.findPaymentsByReference(payingBank, chunk));
  }

  /** Returns the final transfer, if any, that {@code payingBank} has paid to this bank. */
  List<PaymentLookup> findFinalCredits(int payingBank, List<String> keys)
      throws InterruptedException {
    return lookUpChunks(
        Lists.transform(keys, EntryId::fromKey),
        /* requiresFinal= */ true,
        ids -> queries.findReceivedPayments(payingBank, ids));
  }

  private <K> List<PaymentLookup> lookUpChunks(
      List<K> arguments, boolean requiresFinal, Function<List<K>, List<PaymentLookup>> lookUp)
      throws InterruptedException {
    ThrottledProgress throttled = new ThrottledProgress(progress);
    List<PaymentLookup> results = new ArrayList<>(arguments.size());
    ExecutorService threads =
        Executors.newFixedThreadPool(
            CONCURRENT_CHUNK_COUNT, Thread.ofPlatform().name("zinnia-lookup").daemon().factory());
    try {
      List<Future<List<PaymentLookup>>> chunks = new ArrayList<>();
      for (List<K> chunk : Lists.partition(arguments, CHUNK_SIZE)) {
        chunks.add(threads.submit(() -> lookUpChunk(chunk, requiresFinal, lookUp)));
      }
      for (Future<List<PaymentLookup>> chunk : chunks) {
        results.addAll(awaitChunk(chunk));
        throttled.accept("%d of %d looked up".formatted(results.size(), arguments.size()));
      }
    } catch (ExecutionException exception) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(exception.getCause()));
      throw new IllegalStateException(exception);
    } finally {
      // The interrupt ends the lookups that still run.
      threads.shutdownNow();
    }
    return results;
  }

  private List<PaymentLookup> awaitChunk(Future<List<PaymentLookup>> chunk)
      throws ExecutionException, InterruptedException {
    while (true) {
      try {
        return chunk.get(RETRY_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException exception) {
        if (isAbandoned.getAsBoolean()) {
          throw new UnavailableException("the request has ended before its lookups");
        }
      }
    }
  }

  /** Repeats only the lookups that have no result yet. */
  private <K> List<PaymentLookup> lookUpChunk(
      List<K> chunk, boolean requiresFinal, Function<List<K>, List<PaymentLookup>> lookUp)
      throws InterruptedException {
    Map<K, PaymentLookup> results = new HashMap<>();
    Stopwatch sinceFailure = Stopwatch.createUnstarted();
    while (true) {
      List<K> open = chunk.stream().filter(argument -> !results.containsKey(argument)).toList();
      UnavailableException failure;
      try {
        Iterator<PaymentLookup> lookups = lookUp.apply(open).iterator();
        for (K argument : open) {
          PaymentLookup lookup = lookups.next();
          if (!requiresFinal || isFinal(lookup)) {
            results.put(argument, lookup);
            sinceFailure.reset();
          }
        }
        if (open.stream().allMatch(results::containsKey)) {
          return chunk.stream().map(results::get).toList();
        }
        failure =
            new UnavailableException(
                "the original of a return, or an earlier return, is not final");
      } catch (UnavailableException exception) {
        failure = exception;
      }
      if (!sinceFailure.isRunning()) {
        sinceFailure.start();
      }
      if (sinceFailure.elapsed().compareTo(timeout) >= 0) {
        throw failure;
      }
      Thread.sleep(RETRY_MILLIS);
    }
  }

  private static boolean isFinal(PaymentLookup lookup) {
    return lookup.receipts().stream().allMatch(receipt -> receipt.blockProof().isFinal());
  }
}
