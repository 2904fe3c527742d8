package org.zinnia.client.read;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.PackedResults;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Finds the receipts of the caller's bank by id and by reference. The methods that return a {@link
 * PaymentLookup} are thread-safe, and first ask for newer epochs. The others run on the caller's
 * loop, and return an answer for each argument.
 */
public final class PaymentFinder {
  /** Each old entry takes a call of its own, and a connection has 128. */
  private static final int CONCURRENT_ENTRY_COUNT = 64;

  private final Caller caller;
  private final RuntimeCore runtime;
  private final Supplier<List<Integer>> bankLister;
  private final boolean isPinned;
  private final EpochRefresh epochRefresh;
  private final BooleanSupplier isCancelled;

  /**
   * @param bankLister returns the banks to ask, best first
   * @param isPinned whether the application has chosen the one bank, and so trusts its replica
   */
  public PaymentFinder(Caller caller, Supplier<List<Integer>> bankLister, boolean isPinned) {
    this(caller, bankLister, isPinned, new EpochRefresh(caller), () -> false);
  }

  PaymentFinder(
      Caller caller,
      Supplier<List<Integer>> bankLister,
      boolean isPinned,
      EpochRefresh epochRefresh,
      BooleanSupplier isCancelled) {
    this.caller = caller;
    this.epochRefresh = epochRefresh;
    this.isCancelled = isCancelled;
    runtime = caller.getRuntime();
    this.bankLister = bankLister;
    this.isPinned = isPinned;
  }

  public static boolean isAppliedImport(Receipt receipt) {
    return receipt.outcome() == Outcome.APPLIED
        && receipt.content().operation() instanceof Operation.Import;
  }

  /** Returns the key of the entry that {@code importReceipt} names. */
  public static EntryKey getOldKey(Receipt importReceipt) {
    Operation.Import operation = (Operation.Import) importReceipt.content().operation();
    return EntryKey.of(operation.oldGatewayId(), EntryId.ofSequence(operation.oldSequence()));
  }

  public static UUID getReference(Receipt transferReceipt) {
    return ((Operation.Transfer) transferReceipt.content().operation()).reference();
  }

  /**
   * Returns a lookup for each of {@code ids}. An import gives way to its old entry's receipt.
   *
   * @param createdAt the creation time of the orders. With it, replicas also search what remains of
   *     their older index.
   */
  public CompletableFuture<List<PaymentLookup>> findPayments(
      List<EntryId> ids, @Nullable Instant createdAt) {
    if (createdAt != null) {
      return findOrders(ids, id -> createdAt.toEpochMilli());
    }
    requirePaymentIds(ids);
    return findInBatches(ids, this::findRetainedIds)
        .thenApply(PaymentFinder::createLookups)
        .thenCompose(this::replaceImports);
  }

  /** Like {@link #findPayments}, with a creation time in milliseconds for each of {@code ids}. */
  public CompletableFuture<List<PaymentLookup>> findOrders(
      List<EntryId> ids, ToLongFunction<EntryId> creationTimes) {
    requirePaymentIds(ids);
    return findInBatches(ids, batch -> searchOrders(batch, creationTimes))
        .thenApply(results -> results.stream().map(OrderFinder.Result::createLookup).toList())
        .thenCompose(this::replaceImports);
  }

  /**
   * Finds the entry of each order, also if it is forgotten; at most as many as one request holds.
   */
  public List<CompletableFuture<OrderFinder.Result>> searchOrders(
      List<EntryId> ids, ToLongFunction<EntryId> creationTimes) {
    return new OrderFinder(this, new HedgedCalls(caller, bankLister), creationTimes)
        .findOrders(ids);
  }

  /** Returns the retained entry that has used {@code id}, which can be an import. */
  CompletableFuture<List<PaymentLookup>> findRetainedEntry(EntryId id) {
    return findInBatches(List.of(id), this::findRetainedIds)
        .thenApply(PaymentFinder::createLookups);
  }

  /** Returns the applied transfer to the bank under each id of {@code payingBank}. */
  public CompletableFuture<List<PaymentLookup>> findReceivedPayments(
      int payingBank, List<EntryId> ids) {
    requirePaymentIds(ids);
    Predicate<Receipt> filter =
        receipt ->
            receipt.content().getKey().getBank() == payingBank
                && isPayment(receipt)
                && isReceived(receipt);
    return findInBatches(
            ids,
            batch ->
                searchIds(
                    batch,
                    Wire.FindPaymentsRequest.newBuilder().setPayingBank(payingBank).build(),
                    filter))
        .thenApply(PaymentFinder::createLookups);
  }

  /** Returns the transfers with each reference that the bank has paid or received. */
  public CompletableFuture<List<PaymentLookup>> findPaymentsByReference(List<UUID> references) {
    requireReferences(references);
    return findInBatches(
            references,
            batch ->
                findReferences(
                    batch,
                    getListOrder(),
                    receipt -> false,
                    receipt -> isOwn(receipt) || isReceived(receipt)))
        .thenApply(PaymentFinder::createLookups);
  }

  /** Like the other overload, for the one transfer that {@code payingBank} has paid. */
  public CompletableFuture<List<PaymentLookup>> findPaymentsByReference(
      int payingBank, List<UUID> references) {
    requireReferences(references);
    Predicate<Receipt> filter =
        receipt ->
            receipt.content().getKey().getBank() == payingBank
                && (isOwn(receipt) || isReceived(receipt));
    return findInBatches(
            references, batch -> findReferences(batch, null, this::canBeForgotten, filter))
        .thenApply(PaymentFinder::createLookups);
  }

  /**
   * Finds the entry that has used each id, also if it is forgotten; at most as many as one request
   * holds.
   *
   * @param isOfOrder refuses the receipts of other uses of an id, on any thread
   */
  List<CompletableFuture<ReplicaSearch.Answer>> findIdsWithForgotten(
      List<EntryId> ids, Predicate<Receipt> isOfOrder) {
    return searchIds(
        ids,
        Wire.FindPaymentsRequest.newBuilder().setWithForgotten(true).build(),
        receipt -> isOwn(receipt) && isOfOrder.test(receipt));
  }

  List<CompletableFuture<ReplicaSearch.Answer>> findRetainedIds(List<EntryId> ids) {
    return searchIds(ids, Wire.FindPaymentsRequest.getDefaultInstance(), this::isOwn);
  }

  /**
   * Finds the bank's own payment behind each duplicate; at most as many as one request holds. The
   * header of a duplicate proves that a payment above its horizon was retained.
   */
  public List<CompletableFuture<ReplicaSearch.Answer>> findPayingReceipts(
      List<Receipt> duplicates, boolean requiresFinal) {
    long horizonHeight =
        duplicates.stream()
            .mapToLong(duplicate -> duplicate.blockProof().header().getHorizon().height())
            .max()
            .orElse(0);
    return findReferences(
        duplicates.stream().map(PaymentFinder::getReference).toList(),
        null,
        receipt -> receipt.blockProof().header().height() <= horizonHeight,
        receipt -> {
          InvalidDataException.require(
              !requiresFinal || !isOwn(receipt) || runtime.isFinalInHistory(receipt.blockProof()),
              "the payment of reference %s is not final",
              getReference(receipt));
          return isOwn(receipt);
        });
  }

  /** Finds the final receipt that each import names. */
  public List<CompletableFuture<ReplicaSearch.Answer>> findOldEntries(List<Receipt> imports) {
    return findSequences(imports.stream().map(PaymentFinder::getOldKey).toList());
  }

  /** Returns the final receipt of each of {@code keys}, which have sequence numbers. */
  public CompletableFuture<List<PaymentLookup>> findFinalEntries(List<EntryKey> keys) {
    return findInBatches(keys, this::findSequences).thenApply(PaymentFinder::createLookups);
  }

  private List<CompletableFuture<ReplicaSearch.Answer>> findSequences(List<EntryKey> oldKeys) {
    return searchReplicas(
        oldKeys, CONCURRENT_ENTRY_COUNT, null, receipt -> false, this::requestOldEntries);
  }

  private CompletableFuture<List<PaymentLookup>> replaceImports(List<PaymentLookup> answers) {
    List<Receipt> imports =
        answers.stream()
            .flatMap(answer -> answer.receipts().stream().limit(1))
            .filter(PaymentFinder::isAppliedImport)
            .toList();
    return findInBatches(imports, this::findOldEntries)
        .thenApply(
            oldEntries -> {
              Iterator<ReplicaSearch.Answer> remaining = oldEntries.iterator();
              return answers.stream().map(answer -> createLookup(answer, remaining)).toList();
            });
  }

  private static PaymentLookup createLookup(
      PaymentLookup answer, Iterator<ReplicaSearch.Answer> oldEntries) {
    List<Receipt> receipts = answer.receipts().stream().limit(1).toList();
    if (receipts.isEmpty() || !isAppliedImport(receipts.getFirst())) {
      return new PaymentLookup(receipts, answer.height(), answer.isTooOld());
    }
    List<Receipt> old = oldEntries.next().receipts();
    if (old.isEmpty()) {
      throw new UnavailableException(
          "id %s is imported from entry %s, and no replica has that entry's receipt"
              .formatted(receipts.getFirst().content().id(), getOldKey(receipts.getFirst())));
    }
    return new PaymentLookup(old, answer.height());
  }

  /** Starts each batch on the loop, when the previous one has ended. */
  private <K, T> CompletableFuture<List<T>> findInBatches(
      List<K> keys, Function<List<K>, List<CompletableFuture<T>>> batchFinder) {
    List<T> answers = new ArrayList<>(keys.size());
    CompletableFuture<?> previous =
        isPinned || keys.isEmpty()
            ? CompletableFuture.completedFuture(true)
            : epochRefresh.refreshIfDue();
    for (List<K> batch : Lists.partition(keys, Limits.MAXIMUM_REQUEST_ENTRY_COUNT)) {
      previous =
          previous.thenComposeAsync(
              unused -> joinResults(batchFinder.apply(batch)).thenAccept(answers::addAll),
              caller.getLoop());
    }
    // A failed refresh completes on any thread.
    return previous
        .whenCompleteAsync((unused, failure) -> {}, caller.getLoop())
        .thenApply(unused -> answers);
  }

  private static <T> CompletableFuture<List<T>> joinResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> futures.stream().map(CompletableFuture::join).toList());
  }

  private static void requireReferences(List<UUID> references) {
    if (references.contains(new UUID(0, 0))) {
      throw new IllegalArgumentException("a reference is the nil UUID, which means none");
    }
  }

  private static void requirePaymentIds(List<EntryId> ids) {
    for (EntryId id : ids) {
      if (id.isSequence()) {
        throw new IllegalArgumentException("id=" + id + " is a sequence number, not a payment id");
      }
    }
  }

  private static List<PaymentLookup> createLookups(List<ReplicaSearch.Answer> answers) {
    return answers.stream()
        .map(answer -> new PaymentLookup(answer.receipts(), answer.height()))
        .toList();
  }

  private List<CompletableFuture<ReplicaSearch.Answer>> searchIds(
      List<EntryId> ids, Wire.FindPaymentsRequest options, Predicate<Receipt> filter) {
    return searchReplicas(
        ids,
        Limits.MAXIMUM_REQUEST_ENTRY_COUNT,
        null,
        receipt -> !options.getWithForgotten() && canBeForgotten(receipt),
        (bank, openIds) ->
            requestPayments(
                bank,
                openIds,
                options.toBuilder().setIds(WireCodec.encodeIds(openIds)),
                filter,
                receipt -> receipt.content().id()));
  }

  /** {@code listOrder} is null if {@code filter} accepts the payments of only one bank. */
  private List<CompletableFuture<ReplicaSearch.Answer>> findReferences(
      List<UUID> references,
      @Nullable Comparator<Receipt> listOrder,
      Predicate<Receipt> needsRetentionCheck,
      Predicate<Receipt> filter) {
    return searchReplicas(
        references,
        Limits.MAXIMUM_REQUEST_ENTRY_COUNT,
        listOrder,
        needsRetentionCheck,
        (bank, openReferences) -> {
          ByteBuffer bytes = ByteBuffer.allocate(openReferences.size() * 2 * Long.BYTES);
          for (UUID reference : openReferences) {
            bytes.putLong(reference.getMostSignificantBits());
            bytes.putLong(reference.getLeastSignificantBits());
          }
          return requestPayments(
              bank,
              openReferences,
              Wire.FindPaymentsRequest.newBuilder()
                  .setReferences(ByteString.copyFrom(bytes.flip())),
              receipt -> isPayment(receipt) && filter.test(receipt),
              PaymentFinder::getReference);
        });
  }

  private <K> List<CompletableFuture<ReplicaSearch.Answer>> searchReplicas(
      List<K> keys,
      int maximumCallKeyCount,
      @Nullable Comparator<Receipt> listOrder,
      Predicate<Receipt> needsRetentionCheck,
      BiFunction<Integer, List<K>, CompletableFuture<ReplicaSearch.Reply<K>>> call) {
    int faultBound =
        isPinned ? 0 : Thresholds.getFaultBound(runtime.getHistory().getCommittee().getSize());
    ReplicaSearch.Scope scope =
        new ReplicaSearch.Scope(caller, bankLister.get(), faultBound, isCancelled);
    return new ReplicaSearch<>(
            scope,
            new ReplicaSearch.Query<>(maximumCallKeyCount, listOrder, needsRetentionCheck, call))
        .start(keys);
  }

  /** {@code keys} are the ids or the references of {@code request}. */
  private <K> CompletableFuture<ReplicaSearch.Reply<K>> requestPayments(
      int bank,
      List<K> keys,
      Wire.FindPaymentsRequest.Builder request,
      Predicate<Receipt> filter,
      Function<Receipt, K> keyGetter) {
    request
        .setKnownEpoch(runtime.getHistory().getEpoch())
        .setWithPackedResults(true)
        .setAcceptsPartialAnswer(true);
    return caller
        .callReplica(
            bank,
            GatewayServiceGrpc.getFindPaymentsMethod(),
            request.build(),
            true,
            Caller.CALL_TIMEOUT_MILLIS)
        .thenApplyAsync(
            response -> {
              acceptView(bank, response.getView());
              return new ReplicaSearch.Reply<>(
                  response.getView(),
                  response.getBlocksList().stream()
                      .flatMap(block -> verifyReceipts(block).stream())
                      .filter(filter)
                      .sorted(getListOrder())
                      .collect(Collectors.groupingBy(keyGetter)),
                  selectUnansweredKeys(keys, response.getUnansweredIndexesList()),
                  response.getForgottenHeight());
            },
            runtime.getWorkers());
  }

  /** The bank's own payment comes first, and then the newest. */
  private Comparator<Receipt> getListOrder() {
    return Comparator.comparing(this::isOwn)
        .thenComparingLong(receipt -> receipt.blockProof().header().height())
        .reversed();
  }

  private static <K> Set<K> selectUnansweredKeys(List<K> keys, List<Integer> indexes) {
    InvalidDataException.require(
        indexes.stream().allMatch(index -> index > 0 && index < keys.size()),
        "unanswered_indexes has a value that is not in 1..%d",
        keys.size() - 1);
    return indexes.stream().map(keys::get).collect(Collectors.toSet());
  }

  private List<Receipt> verifyReceipts(Wire.BlockReceipts block) {
    BlockProof proof = runtime.getBlocks().verifyBlock(block, runtime.getHistory()).getProof();
    InvalidDataException.require(
        runtime.isInHistory(proof),
        "the block at height %d is certified only in a closed epoch",
        proof.header().height());
    return PackedResults.verifyReceipts(block, proof, unused -> true);
  }

  /**
   * Fails only if the call for the first key does. The keys of other failed calls stay unanswered.
   * The replies have final receipts only, so the view of the first stands for all.
   */
  private CompletableFuture<ReplicaSearch.Reply<EntryKey>> requestOldEntries(
      int bank, List<EntryKey> keys) {
    List<CompletableFuture<ReplicaSearch.Reply<EntryKey>>> calls =
        keys.stream().map(key -> requestOldEntry(bank, key)).toList();
    return joinResults(calls)
        .handle(
            (unused, failure) -> {
              Map<EntryKey, List<Receipt>> receipts = new HashMap<>();
              Set<EntryKey> unansweredKeys = new HashSet<>();
              for (int index = 0; index < keys.size(); index++) {
                if (calls.get(index).isCompletedExceptionally()) {
                  unansweredKeys.add(keys.get(index));
                } else {
                  receipts.putAll(calls.get(index).join().receipts());
                }
              }
              return new ReplicaSearch.Reply<>(
                  calls.getFirst().join().view(),
                  receipts,
                  unansweredKeys,
                  /* forgottenHeight= */ 0);
            });
  }

  private CompletableFuture<ReplicaSearch.Reply<EntryKey>> requestOldEntry(int bank, EntryKey key) {
    return requestSequence(caller, bank, key)
        .thenApplyAsync(
            response -> {
              acceptView(bank, response.getView());
              Receipt receipt = verifyTransfer(runtime, response, key);
              InvalidDataException.require(
                  receipt == null || runtime.isFinalInHistory(receipt.blockProof()),
                  "the receipt of entry %s is not final",
                  key);
              return new ReplicaSearch.Reply<>(
                  response.getView(),
                  receipt == null ? Map.of() : Map.of(key, List.of(receipt)),
                  Set.of(),
                  /* forgottenHeight= */ 0);
            },
            runtime.getWorkers());
  }

  /** Asks for an entry that is known to exist, so the replica need not confirm the read. */
  static CompletableFuture<Wire.GetTransferResponse> requestSequence(
      Caller caller, int bank, EntryKey key) {
    Wire.GetTransferRequest request =
        createTransferRequest(caller.getRuntime(), key).setWithoutConfirmation(true).build();
    return caller.callReplica(
        bank, GatewayServiceGrpc.getGetTransferMethod(), request, true, Caller.CALL_TIMEOUT_MILLIS);
  }

  public static Wire.GetTransferRequest.Builder createTransferRequest(
      RuntimeCore runtime, EntryKey key) {
    Wire.GetTransferRequest.Builder request =
        Wire.GetTransferRequest.newBuilder().setKnownEpoch(runtime.getHistory().getEpoch());
    return key.id().isSequence()
        ? request.setGatewayId(key.owner()).setSequence(key.id().getSequence())
        : request.setId(WireCodec.encodeValue(key.id()));
  }

  /** Returns the receipt if it is in the history, or null. Throws {@link InvalidDataException}. */
  public static @Nullable Receipt verifyTransfer(
      RuntimeCore runtime, Wire.GetTransferResponse response, EntryKey key) {
    if (response.getReceipt().isEmpty()) {
      return null;
    }
    Receipt receipt = WireCodec.decodeValue(response.getReceipt(), Receipt::read);
    receipt.verify(runtime.getHistory());
    InvalidDataException.require(
        receipt.content().getKey().equals(key), "the receipt is for another gateway or id");
    // A closed epoch's certificate alone says nothing about the surviving history.
    return runtime.isInHistory(receipt.blockProof()) ? receipt : null;
  }

  private void acceptView(int bank, Wire.ReplicaView view) {
    caller.acceptView(bank, view);
    QueryRouter.requireSeat(view, isPinned);
  }

  private boolean canBeForgotten(Receipt receipt) {
    return KeyReuse.canBeForgotten(receipt, runtime.getClock().millis());
  }

  private boolean isOwn(Receipt receipt) {
    return Ids.getGatewayBank(receipt.content().gatewayId()) == caller.getBank();
  }

  private static boolean isPayment(Receipt receipt) {
    return receipt.outcome() == Outcome.APPLIED
        && receipt.content().operation() instanceof Operation.Transfer;
  }

  private boolean isReceived(Receipt payment) {
    return Ids.getAccountBank(((Operation.Transfer) payment.content().operation()).creditAccount())
        == caller.getBank();
  }
}
