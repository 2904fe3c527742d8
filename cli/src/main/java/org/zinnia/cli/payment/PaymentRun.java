package org.zinnia.cli.payment;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.WaitOptions;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.OrderTooOldException;
import org.zinnia.client.PaymentConflictException;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.QueryClient;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.read.KeyReuse;
import org.zinnia.client.read.LostKeyFinder;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/**
 * The payments of one file, from the lookup of their keys to their results. The ledger pays each
 * key once whatever the lookup says: that only lets a changed row invalidate the whole file.
 */
public final class PaymentRun {
  private static final long BASE_HEAP_BYTES = 48 << 20;

  /** A payment with the longest identifiers, its submission and its receipt. */
  private static final long PAYMENT_HEAP_BYTES = 4 << 10;

  private static final class Row {
    final Payment payment;
    final Instant createdAt;

    /** The log's result before this run. */
    final @Nullable Receipt earlierReceipt;

    /** Whether {@link #earlierReceipt} is final and applied, but may belong to another message. */
    final boolean isAmbiguous;

    /** Whether {@link #earlierReceipt} is the result, so that the row is not sent. */
    final boolean isClosed;

    /** {@link #earlierReceipt}, with the payment of its reference if it is a final duplicate. */
    SubmissionResult earlierResult;

    /** Whether the result is {@link PaymentResult.Failure#AMBIGUOUS_IDENTIFIER}. */
    boolean isExcluded;

    /** Whether the ledger may have forgotten the order, so that the row is not sent. */
    boolean isTooOld;

    /** Null until the row is sent. */
    @Nullable Submission submission;

    Row(Payment payment, Instant createdAt, @Nullable Receipt earlierReceipt, boolean isAmbiguous) {
      this.payment = payment;
      this.createdAt = createdAt;
      this.earlierReceipt = earlierReceipt;
      this.isAmbiguous = isAmbiguous;
      earlierResult = new SubmissionResult(earlierReceipt, null, null);
      isClosed = earlierReceipt != null && earlierReceipt.blockProof().isFinal();
    }

    static Row createTooOld(Payment payment, Instant createdAt) {
      Row row = new Row(payment, createdAt, null, false);
      row.isTooOld = true;
      return row;
    }

    boolean isKeyUnused() {
      return earlierReceipt == null && !isTooOld;
    }

    boolean canHaveEarlierEntry(Instant orderTime) {
      return earlierReceipt != null
          && isClosed
          && earlierReceipt.content().id().equals(EntryId.fromKey(payment.idempotencyKey()))
          && KeyReuse.classifyReceipt(earlierReceipt, orderTime.toEpochMilli())
              == KeyReuse.Use.POSSIBLY_EARLIER;
    }

    long getEarlierHeight() {
      return Objects.requireNonNull(earlierReceipt).blockProof().header().height();
    }

    boolean isEntryOf(PaymentLookup lookup) {
      Receipt receipt = lookup.receipt();
      return receipt != null && receipt.blockProof().header().height() == getEarlierHeight();
    }
  }

  private final List<Row> rows;

  /** The result of {@link ReturnCheck#checkReturns}. */
  private Map<String, Instant> originalTimes = Map.of();

  private PaymentRun(List<Row> rows) {
    this.rows = rows;
  }

  /**
   * Throws {@link KeyConflictException} if the log has one of the keys with other values.
   *
   * @param creationTimes by key, for the payments that are newer than {@code createdAt}
   */
  public static PaymentRun lookUpPayments(
      List<Payment> payments,
      Instant createdAt,
      Map<String, Instant> creationTimes,
      int gatewayId,
      PaymentLookups lookups)
      throws InterruptedException {
    List<String> keys = new ArrayList<>(Lists.transform(payments, Payment::idempotencyKey));
    keys.add(ImportMarkers.FINISHED_KEY);
    List<PaymentLookup> results =
        lookups.findOrders(keys, key -> creationTimes.getOrDefault(key, createdAt));
    Map<String, Receipt> receipts = collectReceipts(payments, results, gatewayId, lookups);
    Iterator<PaymentLookup> formerResults =
        lookups
            .findFinalOrders(
                payments.stream().map(Payment::getFormerKey).filter(Objects::nonNull).toList(),
                createdAt)
            .iterator();
    Supplier<Boolean> isUpgradedChain = Suppliers.memoize(() -> isUpgradedChain(lookups.queries()));
    List<Row> rows = new ArrayList<>(payments.size());
    for (Payment payment : payments) {
      Instant orderTime = creationTimes.getOrDefault(payment.idempotencyKey(), createdAt);
      Receipt receipt = receipts.get(payment.idempotencyKey());
      Receipt formerReceipt =
          payment.getFormerKey() == null ? null : formerResults.next().receipt();
      if (results.get(rows.size()).isTooOld()) {
        rows.add(Row.createTooOld(payment, orderTime));
        continue;
      }
      if (formerReceipt != null && !isOfFormerRelease(formerReceipt, isUpgradedChain)) {
        formerReceipt = null;
      }
      boolean isAmbiguous =
          formerReceipt != null && isAmbiguousReturn(payment, createdAt, receipt, formerReceipt);
      if (isAmbiguous
          || (receipt == null
              && formerReceipt != null
              && formerReceipt.outcome() != Outcome.APPLIED)) {
        receipt = formerReceipt;
      }
      if (receipt != null && payment.conflictsWith(receipt.content())) {
        throw new KeyConflictException(
            receipt,
            "the id of \"%s\" was used for a different transfer: %s; nothing was sent"
                .formatted(payment.id(), describeEntry(receipt)));
      }
      rows.add(new Row(payment, orderTime, receipt, isAmbiguous));
    }
    compareDuplicates(rows, lookups);
    return new PaymentRun(rows);
  }

  /**
   * Returns the results of {@code payments} by idempotency key.
   *
   * @param results one for each payment, and then that of {@link ImportMarkers#FINISHED_KEY}
   */
  private static Map<String, Receipt> collectReceipts(
      List<Payment> payments, List<PaymentLookup> results, int gatewayId, PaymentLookups lookups)
      throws InterruptedException {
    Map<String, Receipt> receipts = new HashMap<>();
    Streams.forEachPair(
        payments.stream().map(Payment::idempotencyKey),
        results.stream(),
        (key, result) -> result.receipts().forEach(receipt -> receipts.put(key, receipt)));
    if (results.getLast().receipt() != null) {
      List<Payment> unknown =
          payments.stream()
              .filter(payment -> !receipts.containsKey(payment.idempotencyKey()))
              .toList();
      receipts.putAll(new OldResults(lookups, gatewayId).findResults(unknown));
    }
    return receipts;
  }

  /**
   * A former key is also the present key of a return whose RtrId equals its OrgnlTxId. An order of
   * version 0.2.0 has a sequence number, unless it was cancelled during or after its import.
   */
  private static boolean isOfFormerRelease(Receipt receipt, Supplier<Boolean> isUpgradedChain) {
    return receipt.content().id().isSequence()
        || (!(receipt.content().operation() instanceof Operation.Transfer)
            && isUpgradedChain.get());
  }

  private static boolean isUpgradedChain(QueryClient queries) {
    BlockHeader first = queries.getFinalHeader(1);
    if (first == null) {
      throw new UnavailableException("no replica proves the first block");
    }
    return first.isLegacy();
  }

  /** A submission makes this comparison itself, so it is only for the rows that are not sent. */
  private static void compareDuplicates(List<Row> rows, PaymentLookups lookups)
      throws InterruptedException {
    List<Row> duplicates = new ArrayList<>();
    List<UUID> references = new ArrayList<>();
    for (Row row : rows) {
      UUID reference = DuplicatePayments.findUncomparedReference(row.earlierResult);
      if (row.isClosed && reference != null) {
        duplicates.add(row);
        references.add(reference);
      }
    }
    if (duplicates.isEmpty()) {
      return;
    }
    int bank = Ids.getAccountBank(duplicates.getFirst().payment.transfer().debitAccount());
    Iterator<PaymentLookup> results = lookups.findFinalReferences(bank, references).iterator();
    for (Row row : duplicates) {
      row.earlierResult = DuplicatePayments.attachPayment(row.earlierResult, results.next());
    }
  }

  /**
   * Returns of several messages share a former key, which lacks MsgId. Its payment may be that of
   * this one unless it has other values or precedes the message.
   */
  private static boolean isAmbiguousReturn(
      Payment payment, Instant createdAt, @Nullable Receipt receipt, Receipt formerReceipt) {
    if (formerReceipt.outcome() != Outcome.APPLIED
        || payment.conflictsWith(formerReceipt.content())) {
      return false;
    }
    if (payment.idempotencyKey().equals(payment.getFormerKey())) {
      return true;
    }
    return (receipt == null || receipt.outcome() != Outcome.APPLIED)
        && LostKeyFinder.canBePaymentOfOrder(formerReceipt, createdAt.toEpochMilli());
  }

  /** Returns one message for each result with {@link PaymentResult.Failure#AMBIGUOUS_RETURN}. */
  public List<String> describeAmbiguousReturns() {
    List<String> messages = new ArrayList<>();
    for (Row row : rows) {
      if (row.isAmbiguous && row.earlierReceipt != null) {
        messages.add(
            "Return \"%s\" is PDNG in every run: an equal return was paid in block %d under a key of version 0.2.0, which lacks MsgId, so the log cannot tell whether this message or another one ordered it (%s). Do not pay it again. 'zinnia transfer get --idempotency-key %s' fetches that receipt."
                .formatted(
                    row.payment.id(),
                    row.earlierReceipt.blockProof().header().height(),
                    describeEntry(row.earlierReceipt),
                    row.payment.getFormerKey()));
      }
    }
    return messages;
  }

  /** Names the gateway, because a stolen key can use up the ids of its bank. */
  public static String describeEntry(Receipt receipt) {
    String values =
        receipt.content().operation() instanceof Operation.Transfer transfer
            ? "%d minor units from %s to %s%s%s"
                .formatted(
                    transfer.amount(),
                    Ids.formatAccountId(transfer.debitAccount()),
                    Ids.formatAccountId(transfer.creditAccount()),
                    transfer.reference().equals(Payment.NO_REFERENCE)
                        ? " without a reference"
                        : " with the reference " + transfer.reference(),
                    transfer.notAfterMillis() == null
                        ? ""
                        : " until " + Instant.ofEpochMilli(transfer.notAfterMillis()))
            : receipt.content().operation().toString();
    return "gateway %s sent %s, which is %s"
        .formatted(Ids.formatGatewayId(receipt.content().gatewayId()), values, receipt.outcome());
  }

  /** Detects a heap that would run out before the results are written, while nothing is paid. */
  public static void checkHeapSize(int paymentCount) {
    long requiredBytes = BASE_HEAP_BYTES + paymentCount * PAYMENT_HEAP_BYTES;
    long heapBytes = Runtime.getRuntime().maxMemory();
    if (heapBytes < requiredBytes) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "%d transfers need a heap of %d MiB, and it has %d MiB, so this run sent no transfer; raise -Xmx in ZINNIA_JAVA_OPTS"
              .formatted(paymentCount, requiredBytes >> 20, heapBytes >> 20));
    }
  }

  /**
   * Sends nothing before the local settlement date, but reports what a host further east has sent.
   * Throws {@link UnavailableException} if that is only a part of the message.
   */
  public void checkSettlementDate(MessageTime time) {
    long knownCount = rows.stream().filter(row -> !row.isKeyUnused()).count();
    if (knownCount == 0) {
      time.checkLocalSettlementDate();
    } else if (knownCount < rows.size() && !time.hasSettlementDateBegun()) {
      throw new UnavailableException(
          "the log has %d of the %d transactions, and this host sends the others only from its local date %s on"
              .formatted(knownCount, rows.size(), time.settlementDate()));
    }
  }

  /**
   * Throws if a message without a stated creation time would be too old only in some time zones.
   * Otherwise a row is too old if the time zone decides whether its entry is that of an earlier
   * order.
   *
   * @param optionName the way to state that time
   */
  public void checkMessageTime(MessageTime time, PaymentLookups lookups, String optionName)
      throws InterruptedException {
    if (time.isExact()
        || (!withholdForgottenEntries(time.latest(), lookups)
            && rows.stream().noneMatch(Row::isKeyUnused))) {
      return;
    }
    Horizon horizon = LedgerHorizon.fetchHorizon(lookups.queries());
    Instant expiry = Instant.ofEpochMilli(horizon.expiryMillis());
    InvalidDataException.require(
        horizon.height() == 0 || !time.isUndecided(expiry),
        "the message's CreDtTm or IntrBkSttlmDt has no time zone, so it dates the orders between %s and %s, and the ledger forgets those created until %s. Nothing was sent now, but an earlier attempt may be paid. Add %s with a time at or before the message's first submission, and keep that time in every repeat",
        time.earliest(),
        time.latest(),
        expiry,
        optionName);
  }

  /**
   * Marks the rows as too old whose entry an order of {@code latestTime} would not get, because the
   * ledger has forgotten it. Returns whether there are any.
   */
  private boolean withholdForgottenEntries(Instant latestTime, PaymentLookups lookups)
      throws InterruptedException {
    List<Integer> indexes =
        IntStream.range(0, rows.size())
            .filter(index -> rows.get(index).canHaveEarlierEntry(latestTime))
            .boxed()
            .sorted(Comparator.comparingLong(index -> rows.get(index).getEarlierHeight()))
            .toList();
    List<String> keys = Lists.transform(indexes, index -> rows.get(index).payment.idempotencyKey());
    // The ledger forgets in the order of heights, so the first entry stands for all.
    if (indexes.isEmpty()
        || rows.get(indexes.getFirst())
            .isEntryOf(lookups.findRetainedEntries(keys.subList(0, 1)).getFirst())) {
      return false;
    }
    Iterator<PaymentLookup> retained = lookups.findRetainedEntries(keys).iterator();
    for (int index : indexes) {
      Row row = rows.get(index);
      if (!row.isEntryOf(retained.next())) {
        rows.set(index, Row.createTooOld(row.payment, row.createdAt));
      }
    }
    return true;
  }

  /**
   * Throws if an unused key can be the wrongly decoded form of a used one, or the log does not
   * justify a return whose key it lacks. An expired order may be paid, so it is too old instead.
   */
  public void checkNewOrders(PaymentLookups lookups, AccountCheck accounts)
      throws InterruptedException {
    Map<Instant, Boolean> expiredTimes = new HashMap<>();
    List<Payment> newPayments = new ArrayList<>();
    for (Row row : rows) {
      Payment payment = row.payment;
      if (row.isKeyUnused()
          && (payment.returnDetails() != null || payment.encodingDependentId() != null)) {
        row.isTooOld =
            expiredTimes.computeIfAbsent(
                row.createdAt, time -> LedgerHorizon.isExpired(lookups.queries(), time));
        if (!row.isTooOld) {
          newPayments.add(payment);
        }
      }
    }
    newPayments.forEach(EncodingDependentId::checkUnusedKey);
    originalTimes = new ReturnCheck(lookups, accounts).checkReturns(newPayments);
  }

  /**
   * Excludes the unused keys that depend on the encoding from a cancel, which would succeed even if
   * the order is paid under another spelling. Returns one message for each.
   */
  public List<String> excludeAmbiguousIdentifiers() {
    List<String> messages = new ArrayList<>();
    for (Row row : rows) {
      EncodingDependentId identifier = row.payment.encodingDependentId();
      if (row.isKeyUnused() && identifier != null) {
        row.isExcluded = true;
        messages.add(
            "Transfer \"%s\" is not cancelled, and is PDNG in every run. %s"
                .formatted(
                    row.payment.id(), identifier.describeAmbiguity(row.payment.idempotencyKey())));
      }
    }
    return messages;
  }

  /** Call {@link #checkNewOrders} first, because a return is as old as its original. */
  public Submission submitPayment(GatewayClient client, Payment payment, Instant createdAt) {
    return client.submit(
        payment.idempotencyKey(),
        payment.transfer(),
        Comparators.min(
            createdAt, originalTimes.getOrDefault(payment.idempotencyKey(), createdAt)));
  }

  /**
   * Passes the payments without a final result to {@code sender}, which submits or cancels them,
   * and waits. Returns the submissions, which lack the last payments after a timeout.
   */
  public List<Submission> settlePayments(
      Function<Payment, Submission> sender, WaitOptions wait, Consumer<String> progress)
      throws InterruptedException {
    return settlePayments(sender, wait, progress, () -> false);
  }

  /** Also returns once {@code isAbandoned}, which is polled, is true. */
  public List<Submission> settlePayments(
      Function<Payment, Submission> sender,
      WaitOptions wait,
      Consumer<String> progress,
      BooleanSupplier isAbandoned)
      throws InterruptedException {
    List<Row> openRows =
        rows.stream().filter(row -> !row.isClosed && !row.isExcluded && !row.isTooOld).toList();
    Iterator<Submission> source =
        Iterators.transform(
            openRows.iterator(),
            row -> {
              Submission submission = sender.apply(row.payment);
              row.submission = submission;
              return submission;
            });
    wait.awaitSubmissions(source, openRows.size(), progress, isAbandoned);
    return openRows.stream().map(row -> row.submission).filter(Objects::nonNull).toList();
  }

  /** Returns the outcomes as of now. One that a recovery has put in doubt is unknown. */
  public List<PaymentResult> listResults() {
    return rows.stream().map(PaymentRun::createResult).toList();
  }

  /**
   * Returns, by idempotency key, the operations that have a key or a reference with other values.
   */
  public Map<String, Receipt> findConflicts() {
    Map<String, Receipt> conflicts = new HashMap<>();
    for (Row row : rows) {
      if (row.submission != null
          && findFailure(row.submission) instanceof PaymentConflictException conflict) {
        conflicts.put(row.payment.idempotencyKey(), conflict.getReceipt());
      } else if (row.earlierResult.getComparison() == SubmissionResult.Comparison.OTHER_VALUES) {
        conflicts.put(
            row.payment.idempotencyKey(),
            Objects.requireNonNull(row.earlierResult.payingReceipt()));
      }
    }
    return conflicts;
  }

  /** Returns null unless {@code submission} has ended without a result. */
  public static @Nullable Throwable findFailure(Submission submission) {
    // An open submission would hold the future until it is final.
    if (!submission.isFinalResultDone()) {
      return null;
    }
    Future<SubmissionResult> result = submission.getFinal();
    return result.state() == Future.State.FAILED ? result.exceptionNow() : null;
  }

  /** Returns the result of the submission's id, which can be that of another operation. */
  public static SubmissionResult getResult(Submission submission) {
    if (findFailure(submission) instanceof PaymentConflictException conflict) {
      return conflict.isReferenceConflict()
          ? new SubmissionResult(conflict.getRejection(), null, null, conflict.getReceipt())
          : new SubmissionResult(conflict.getReceipt(), null, null);
    }
    return submission.getCurrentResult();
  }

  private static PaymentResult createResult(Row row) {
    if (row.isAmbiguous) {
      return new PaymentResult(
          row.payment, false, SubmissionResult.UNKNOWN, PaymentResult.Failure.AMBIGUOUS_RETURN);
    }
    if (row.isExcluded) {
      return new PaymentResult(
          row.payment, false, SubmissionResult.UNKNOWN, PaymentResult.Failure.AMBIGUOUS_IDENTIFIER);
    }
    Submission submission = row.submission;
    SubmissionResult result = submission == null ? row.earlierResult : getResult(submission);
    Throwable exception = submission == null ? null : findFailure(submission);
    PaymentResult.Failure failure =
        row.isTooOld || exception instanceof OrderTooOldException
            ? PaymentResult.Failure.TOO_OLD
            : null;
    if (result.receipt() != null && row.payment.conflictsWith(result.receipt().content())) {
      failure = result.receipt().blockProof().isFinal() ? PaymentResult.Failure.KEY_CONFLICT : null;
      result = SubmissionResult.UNKNOWN;
    }
    return new PaymentResult(row.payment, row.earlierReceipt != null, result, failure);
  }
}
