package org.zinnia.client.read;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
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
 * PaymentLookup} are thread-safe, and the others run on the caller's loop.
 */
public final class PaymentFinder {
  /** Each old entry takes a call of its own, and a connection has 128. */
  public static final int IMPORT_BATCH_SIZE = 64;

  private final Caller caller;
  private final RuntimeCore runtime;
  private final Supplier<List<Integer>> bankLister;
  private final boolean isPinned;

  /**
   * @param bankLister returns the banks to ask, best first
   * @param isPinned whether the application has chosen the one bank, and so trusts its replica
   */
  public PaymentFinder(Caller caller, Supplier<List<Integer>> bankLister, boolean isPinned) {
    this.caller = caller;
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
   * @param includesForgotten whether replicas also search what remains of their older index
   */
  public CompletableFuture<List<PaymentLookup>> findPayments(
      List<EntryId> ids, boolean includesForgotten) {
    requirePaymentIds(ids);
    return findInBatches(
            ids, Limits.MAXIMUM_REQUEST_ENTRY_COUNT, batch -> findIds(batch, includesForgotten))
        .thenCompose(this::replaceImports);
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
            Limits.MAXIMUM_REQUEST_ENTRY_COUNT,
            batch ->
                searchIds(
                    batch,
                    Wire.FindPaymentsRequest.newBuilder().setPayingBank(payingBank).build(),
                    filter))
        .thenApply(PaymentFinder::createLookups);
  }

  /** Returns the transfers with each reference that the bank has paid or received. */
  public CompletableFuture<List<PaymentLookup>> findPaymentsByReference(List<UUID> references) {
    if (references.contains(new UUID(0, 0))) {
      throw new IllegalArgumentException("a reference is the nil UUID, which means none");
    }
    return findInBatches(
            references,
            Limits.MAXIMUM_REQUEST_ENTRY_COUNT,
            batch -> findReferences(batch, receipt -> isOwn(receipt) || isReceived(receipt)))
        .thenApply(PaymentFinder::createLookups);
  }

  /** Finds the entry that has used each id; at most as many as one request holds. */
  public CompletableFuture<List<ReplicaSearch.Answer>> findIds(
      List<EntryId> ids, boolean includesForgotten) {
    return searchIds(
        ids,
        Wire.FindPaymentsRequest.newBuilder().setWithForgotten(includesForgotten).build(),
        this::isOwn);
  }

  /** Finds the bank's own payment of each reference; at most as many as one request holds. */
  public CompletableFuture<List<ReplicaSearch.Answer>> findPayingReceipts(
      List<UUID> references, boolean requiresFinal) {
    return findReferences(
        references,
        receipt -> {
          InvalidDataException.require(
              !requiresFinal || !isOwn(receipt) || runtime.isFinalInHistory(receipt.blockProof()),
              "the payment of reference %s is not final",
              getReference(receipt));
          return isOwn(receipt);
        });
  }

  /** Finds the final receipt that each import names; at most {@link #IMPORT_BATCH_SIZE}. */
  public CompletableFuture<List<ReplicaSearch.Answer>> findOldEntries(List<Receipt> imports) {
    return findSequences(imports.stream().map(PaymentFinder::getOldKey).toList());
  }

  /** Returns the final receipt of each of {@code keys}, which have sequence numbers. */
  public CompletableFuture<List<PaymentLookup>> findFinalEntries(List<EntryKey> keys) {
    return findInBatches(keys, IMPORT_BATCH_SIZE, this::findSequences)
        .thenApply(PaymentFinder::createLookups);
  }

  private CompletableFuture<List<ReplicaSearch.Answer>> findSequences(List<EntryKey> oldKeys) {
    List<CompletableFuture<List<ReplicaSearch.Answer>>> searches =
        oldKeys.stream()
            .map(
                key ->
                    searchReplicas(
                        List.of(key), (bank, keys) -> requestOldEntry(bank, keys.getFirst())))
            .toList();
    return CompletableFuture.allOf(searches.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> searches.stream().map(search -> search.join().getFirst()).toList());
  }

  private CompletableFuture<List<PaymentLookup>> replaceImports(
      List<ReplicaSearch.Answer> answers) {
    List<Receipt> imports =
        answers.stream()
            .flatMap(answer -> answer.receipts().stream().limit(1))
            .filter(PaymentFinder::isAppliedImport)
            .toList();
    return findInBatches(imports, IMPORT_BATCH_SIZE, this::findOldEntries)
        .thenApply(
            oldEntries -> {
              Iterator<ReplicaSearch.Answer> remaining = oldEntries.iterator();
              return answers.stream().map(answer -> createLookup(answer, remaining)).toList();
            });
  }

  private static PaymentLookup createLookup(
      ReplicaSearch.Answer answer, Iterator<ReplicaSearch.Answer> oldEntries) {
    List<Receipt> receipts = answer.receipts().stream().limit(1).toList();
    if (receipts.isEmpty() || !isAppliedImport(receipts.getFirst())) {
      return new PaymentLookup(receipts, answer.height());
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
  private <T> CompletableFuture<List<ReplicaSearch.Answer>> findInBatches(
      List<T> keys,
      int batchSize,
      Function<List<T>, CompletableFuture<List<ReplicaSearch.Answer>>> batchFinder) {
    List<ReplicaSearch.Answer> answers = new ArrayList<>(keys.size());
    CompletableFuture<?> previous = CompletableFuture.completedFuture(answers);
    for (List<T> batch : Lists.partition(keys, batchSize)) {
      previous =
          previous.thenComposeAsync(
              unused -> batchFinder.apply(batch).thenAccept(answers::addAll), caller.getLoop());
    }
    return previous.thenApply(unused -> answers);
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

  private CompletableFuture<List<ReplicaSearch.Answer>> searchIds(
      List<EntryId> ids, Wire.FindPaymentsRequest options, Predicate<Receipt> filter) {
    return searchReplicas(
        ids,
        (bank, openIds) ->
            requestPayments(
                bank,
                options.toBuilder().setIds(WireCodec.encodeIds(openIds)),
                filter,
                receipt -> receipt.content().id()));
  }

  private CompletableFuture<List<ReplicaSearch.Answer>> findReferences(
      List<UUID> references, Predicate<Receipt> filter) {
    return searchReplicas(
        references,
        (bank, openReferences) -> {
          ByteBuffer bytes = ByteBuffer.allocate(openReferences.size() * 2 * Long.BYTES);
          for (UUID reference : openReferences) {
            bytes.putLong(reference.getMostSignificantBits());
            bytes.putLong(reference.getLeastSignificantBits());
          }
          return requestPayments(
              bank,
              Wire.FindPaymentsRequest.newBuilder()
                  .setReferences(ByteString.copyFrom(bytes.flip())),
              receipt -> isPayment(receipt) && filter.test(receipt),
              PaymentFinder::getReference);
        });
  }

  private <K> CompletableFuture<List<ReplicaSearch.Answer>> searchReplicas(
      List<K> keys, BiFunction<Integer, List<K>, CompletableFuture<ReplicaSearch.Reply<K>>> call) {
    int faultBound =
        isPinned ? 0 : Thresholds.getFaultBound(runtime.getHistory().getCommittee().getSize());
    return new ReplicaSearch<>(caller, bankLister.get(), faultBound, keys, call).start();
  }

  private <K> CompletableFuture<ReplicaSearch.Reply<K>> requestPayments(
      int bank,
      Wire.FindPaymentsRequest.Builder request,
      Predicate<Receipt> filter,
      Function<Receipt, K> keyGetter) {
    request.setKnownEpoch(runtime.getHistory().getEpoch()).setWithPackedResults(true);
    Comparator<Receipt> order =
        Comparator.comparing(this::isOwn)
            .thenComparingLong(receipt -> receipt.blockProof().header().height())
            .reversed();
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
                      .sorted(order)
                      .collect(Collectors.groupingBy(keyGetter)));
            },
            runtime.getWorkers());
  }

  private List<Receipt> verifyReceipts(Wire.BlockReceipts block) {
    BlockProof proof = runtime.getBlocks().verifyBlock(block, runtime.getHistory()).getProof();
    InvalidDataException.require(
        runtime.isInHistory(proof),
        "the block at height %d is certified only in a closed epoch",
        proof.header().height());
    return PackedResults.verifyReceipts(block, proof, unused -> true);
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
                  response.getView(), receipt == null ? Map.of() : Map.of(key, List.of(receipt)));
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
    // Its state can be of a displaced branch.
    if (!isPinned && view.getState() == Wire.ReplicaState.REPLICA_STATE_EXCLUDED) {
      throw new UnavailableException("the replica is EXCLUDED");
    }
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
