package org.zinnia.client.submit;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.OrderTooOldException;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.read.KeyReuse;
import org.zinnia.client.read.OrderFinder;
import org.zinnia.client.read.PaymentFinder;
import org.zinnia.client.read.ReplicaSearch;
import org.zinnia.client.submit.TrackedSubmission.State;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Finds the receipts that the submit stream does not deliver: those of expired orders, and the
 * linked ones of {@link ReceiptMatcher#needsLink}. Runs on the client's loop.
 */
final class ReceiptLookups {
  interface Handler {
    void onReceipt(TrackedSubmission submission, Delivery delivery);

    void onFailure(TrackedSubmission submission, RuntimeException failure);

    /** The expiry time has fallen below the creation time, as after false clocks. */
    void onUnexpired(TrackedSubmission submission);

    /** {@code linked} is null only if the ledger has forgotten the payment of a final duplicate. */
    void onLinkedReceipt(TrackedSubmission submission, @Nullable Receipt linked);
  }

  private final RuntimeCore runtime;
  private final PaymentFinder finder;
  private final SigningHorizon horizon;
  private final Handler handler;
  private final BatchedLookups<OrderFinder.Result> expiredOrders;
  private final BatchedLookups<OrderFinder.Result> lateOrders;
  private final BatchedLookups<ReplicaSearch.Answer> imports;
  private final BatchedLookups<ReplicaSearch.Answer> savedDuplicates;
  private final BatchedLookups<ReplicaSearch.Answer> finalDuplicates;

  ReceiptLookups(Caller caller, PaymentFinder finder, SigningHorizon horizon, Handler handler) {
    runtime = caller.getRuntime();
    this.finder = finder;
    this.horizon = horizon;
    this.handler = handler;
    ClientLoop loop = caller.getLoop();
    expiredOrders = createOrderLookups(loop, /* isLate= */ false);
    lateOrders = createOrderLookups(loop, /* isLate= */ true);
    imports =
        new BatchedLookups<>(
            loop,
            submission ->
                isLinking(submission) && PaymentFinder.isAppliedImport(getReceipt(submission)),
            batch -> finder.findOldEntries(batch.stream().map(ReceiptLookups::getReceipt).toList()),
            this::acceptOldEntry);
    savedDuplicates = createDuplicateLookups(loop, State.SAVED);
    finalDuplicates = createDuplicateLookups(loop, State.LINKING);
  }

  void findExpiredOrder(TrackedSubmission submission) {
    expiredOrders.addSubmission(submission);
  }

  /** For an order whose replica has answered with a receipt from after the order's expiry. */
  void findLateOrder(TrackedSubmission submission) {
    lateOrders.addSubmission(submission);
  }

  /** The linked receipt is final if {@code submission} is in the state LINKING. */
  void findLinkedReceipt(TrackedSubmission submission) {
    if (!getReceipt(submission).isDuplicateTransfer()) {
      imports.addSubmission(submission);
    } else if (submission.getState() == State.SAVED) {
      savedDuplicates.addSubmission(submission);
    } else {
      finalDuplicates.addSubmission(submission);
    }
  }

  private BatchedLookups<ReplicaSearch.Answer> createDuplicateLookups(
      ClientLoop loop, State state) {
    return new BatchedLookups<>(
        loop,
        submission ->
            submission.getState() == state && getReceipt(submission).isDuplicateTransfer(),
        batch ->
            finder.findPayingReceipts(
                batch.stream().map(ReceiptLookups::getReceipt).toList(),
                /* requiresFinal= */ state == State.LINKING),
        this::acceptPayingReceipt);
  }

  private BatchedLookups<OrderFinder.Result> createOrderLookups(ClientLoop loop, boolean isLate) {
    return new BatchedLookups<>(
        loop,
        submission -> submission.getState() == State.EXPIRED,
        this::findExpiredOrders,
        (submission, result) -> acceptExpiredOrder(submission, result, isLate));
  }

  private List<CompletableFuture<OrderFinder.Result>> findExpiredOrders(
      List<TrackedSubmission> batch) {
    Map<EntryId, Long> creationTimes = new HashMap<>();
    batch.forEach(order -> creationTimes.put(order.getId(), order.getCreatedMillis()));
    return finder.searchOrders(
        batch.stream().map(TrackedSubmission::getId).toList(),
        id -> Objects.requireNonNull(creationTimes.get(id)));
  }

  /** A late order is not sent again, because its replica can go on withholding the horizon. */
  private boolean acceptExpiredOrder(
      TrackedSubmission submission, OrderFinder.Result result, boolean isLate) {
    ReplicaSearch.Answer answer = result.answer();
    Receipt receipt = answer.receipts().isEmpty() ? null : answer.receipts().getFirst();
    if (receipt != null
        && !(result.isTooOld()
            && OldReceiptCheck.canBeOfLaterOrder(submission, receipt, runtime.getHistory()))) {
      handler.onReceipt(submission, Delivery.ofVerifiedReceipt(runtime, receipt, answer.bank()));
    } else if (receipt != null || isLate) {
      handler.onFailure(
          submission,
          new OrderTooOldException(
              "%s is too old to decide, and may be paid: it was created at %s, and the result of its key can be that of a later order; look for it in an account statement"
                  .formatted(submission, submission.getCreatedAt())));
    } else if (!SigningHorizon.isExpired(submission, horizon.getHorizon())) {
      handler.onUnexpired(submission);
    } else {
      handler.onFailure(submission, createTooOldException(submission, answer.height()));
    }
    return submission.getState() != State.EXPIRED;
  }

  private OrderTooOldException createTooOldException(TrackedSubmission submission, long height) {
    Instant expiry = Instant.ofEpochMilli(horizon.getHorizon().expiryMillis());
    return new OrderTooOldException(
        "%s is too old to decide, and may be paid: it was created at %s, the ledger forgets the orders created until %s, and no replica has found it up to height %d; look for it in an account statement"
            .formatted(submission, submission.getCreatedAt(), expiry, height));
  }

  private boolean acceptOldEntry(TrackedSubmission submission, ReplicaSearch.Answer answer) {
    boolean isFound =
        !answer.receipts().isEmpty()
            && answer
                .receipts()
                .getFirst()
                .content()
                .getKey()
                .equals(PaymentFinder.getOldKey(getReceipt(submission)));
    if (isFound) {
      handler.onLinkedReceipt(submission, answer.receipts().getFirst());
    }
    return isFound;
  }

  /**
   * A replica of another branch can lack the payment that a saved duplicate repeats, and no honest
   * one lacks that of a final duplicate before the horizon has moved.
   */
  private boolean acceptPayingReceipt(TrackedSubmission submission, ReplicaSearch.Answer answer) {
    Receipt paying =
        answer.receipts().stream()
            .filter(payment -> !KeyReuse.isLaterPayment(payment, getReceipt(submission)))
            .findFirst()
            .orElse(null);
    boolean isAnswered =
        paying == null
            ? submission.getState() == State.LINKING && horizon.getHorizon().height() > 0
            : runtime.isInHistory(paying.blockProof())
                && PaymentFinder.getReference(paying)
                    .equals(PaymentFinder.getReference(getReceipt(submission)));
    if (isAnswered) {
      handler.onLinkedReceipt(submission, paying);
    }
    return isAnswered;
  }

  private static boolean isLinking(TrackedSubmission submission) {
    return submission.getState() == State.SAVED || submission.getState() == State.LINKING;
  }

  private static Receipt getReceipt(TrackedSubmission submission) {
    return submission.getDelivery().receipt();
  }
}
