package org.zinnia.client.read;

import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.PaymentLookup;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.receipt.Receipt;

/**
 * One search for the entries of orders, each of which is named by its id and its creation time. It
 * resolves the cases that {@link KeyReuse#classifyReceipt} leaves open, for every lookup, repeat
 * and cancel. Runs on the caller's loop.
 */
public final class OrderFinder {
  /**
   * The entry that a search has found for one order.
   *
   * @param isTooOld whether the receipt of {@code answer} can be that of a later order
   */
  public record Result(ReplicaSearch.Answer answer, boolean isTooOld) {
    PaymentLookup createLookup() {
      return new PaymentLookup(isTooOld ? List.of() : answer.receipts(), answer.height(), isTooOld);
    }
  }

  /** The search for a block that is not final can fail although that for a final one would not. */
  private record SearchKey(long horizonHeight, boolean isFinal) {}

  private final PaymentFinder finder;
  private final HedgedCalls calls;
  private final ClientLoop loop;
  private final ToLongFunction<EntryId> creationTimes;

  /** The ids for which a replica has sent a receipt from long before the order. */
  private final Set<EntryId> earlierIds = ConcurrentHashMap.newKeySet();

  private final Map<SearchKey, CompletableFuture<Horizon>> previousHorizons = new HashMap<>();

  /** {@code creationTimes} is called on any thread, and only with the ids to find. */
  OrderFinder(PaymentFinder finder, HedgedCalls calls, ToLongFunction<EntryId> creationTimes) {
    this.finder = finder;
    this.calls = calls;
    loop = calls.caller().getLoop();
    this.creationTimes = creationTimes;
  }

  /** Returns a result for each of {@code ids}, which are at most as many as one request holds. */
  List<CompletableFuture<Result>> findOrders(List<EntryId> ids) {
    Set<EntryId> expectedIds = Set.copyOf(ids);
    List<CompletableFuture<ReplicaSearch.Answer>> answers =
        finder.findIdsWithForgotten(
            ids, receipt -> expectedIds.contains(receipt.content().id()) && !markEarlier(receipt));
    CompletableFuture<Map<EntryId, CompletableFuture<ReplicaSearch.Answer>>> retained =
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
            .handleAsync((unused, failure) -> findRetainedEntries(ids, answers), loop);
    return Streams.zip(
            ids.stream(),
            answers.stream(),
            (id, first) ->
                first
                    .thenCompose(
                        answer ->
                            needsRetainedEntry(id, answer)
                                ? retained.thenCompose(entries -> entries.getOrDefault(id, first))
                                : first)
                    .thenCompose(this::checkLaterUse))
        .toList();
  }

  private boolean markEarlier(Receipt receipt) {
    boolean isEarlier = classifyReceipt(receipt) == KeyReuse.Use.POSSIBLY_EARLIER;
    if (isEarlier) {
      earlierIds.add(receipt.content().id());
    }
    return isEarlier;
  }

  /** An entry from long before an order is its result only while the ledger retains the id. */
  private boolean needsRetainedEntry(EntryId id, ReplicaSearch.Answer answer) {
    return answer.receipts().isEmpty() && earlierIds.contains(id);
  }

  private Map<EntryId, CompletableFuture<ReplicaSearch.Answer>> findRetainedEntries(
      List<EntryId> ids, List<CompletableFuture<ReplicaSearch.Answer>> answers) {
    List<EntryId> openIds =
        IntStream.range(0, ids.size())
            .filter(index -> !answers.get(index).isCompletedExceptionally())
            .filter(index -> needsRetainedEntry(ids.get(index), answers.get(index).join()))
            .mapToObj(ids::get)
            .toList();
    Map<EntryId, CompletableFuture<ReplicaSearch.Answer>> entries = new HashMap<>();
    if (!openIds.isEmpty()) {
      Streams.forEachPair(openIds.stream(), finder.findRetainedIds(openIds).stream(), entries::put);
    }
    return entries;
  }

  /**
   * An order can execute until the previous horizon expires it, and only from then on can its id be
   * forgotten and used again.
   */
  private CompletableFuture<Result> checkLaterUse(ReplicaSearch.Answer answer) {
    Receipt receipt = answer.receipts().isEmpty() ? null : answer.receipts().getFirst();
    if (receipt == null || classifyReceipt(receipt) != KeyReuse.Use.POSSIBLY_LATER) {
      return CompletableFuture.completedFuture(new Result(answer, false));
    }
    long createdMillis = creationTimes.applyAsLong(receipt.content().id());
    BlockHeader header = receipt.blockProof().header();
    boolean isFinal = calls.caller().getRuntime().isFinalInHistory(receipt.blockProof());
    return previousHorizons
        .computeIfAbsent(
            new SearchKey(header.getHorizon().height(), isFinal),
            unused -> new PreviousHorizonSearch(calls, header).findHorizon())
        .handle(
            (horizon, failure) -> {
              // The headers before a saved receipt may yet become final.
              if (horizon == null && !isFinal) {
                throw new CompletionException(Objects.requireNonNull(failure.getCause()));
              }
              return new Result(answer, horizon == null || horizon.isExpired(createdMillis));
            });
  }

  private KeyReuse.Use classifyReceipt(Receipt receipt) {
    return KeyReuse.classifyReceipt(receipt, creationTimes.applyAsLong(receipt.content().id()));
  }
}
