package org.zinnia.cli.payment;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.client.AmbiguousTransferException;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.JournalBehindException;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/** Submits the payments of one file and collects their results. */
public final class PaymentRun {
  /**
   * Covers the payments that the journal cannot know, such as those of another gateway. A later
   * call may omit the blocks that an earlier one has searched.
   */
  public interface LogSearch {
    Map<UUID, PaymentResult.Cause> findRefusedUetrs(Set<UUID> uetrs) throws InterruptedException;
  }

  /** A payment, and what is known about it before anything is sent. */
  private static final class Row {
    final Payment payment;

    /** Differs from {@link #payment} if that has the former key. */
    final Payment parsedPayment;

    /** Set if the journal has the key. */
    @Nullable Submission previous;

    /** Set if the transfer must not be sent. */
    PaymentResult.@Nullable Cause refusal;

    /**
     * Whether {@link #previous} has a receipt, and is not sent again if a recovery displaces it.
     */
    boolean isOnlyFollowed;

    /** Whether {@link #refusal} is based on the file or the journal alone, and not on the log. */
    boolean isLocalDuplicate;

    /** Makes {@link #refusal} of a new key hold in other journals. Null again once final. */
    @Nullable Submission cancel;

    /** Set if the log has a transfer that may be this row's. */
    @Nullable IllegalArgumentException ambiguity;

    Row(GatewayClient client, Payment parsedPayment, boolean isAliasUndecided) {
      this.parsedPayment = parsedPayment;
      refusal = isAliasUndecided ? PaymentResult.Cause.UNCHECKED_UETR : null;
      Payment selectedPayment = parsedPayment;
      try {
        selectedPayment = isAliasUndecided ? parsedPayment : parsedPayment.selectKey(client);
        previous = findPreviousSubmission(client, selectedPayment);
      } catch (IllegalArgumentException exception) {
        applyKeyRefusal(client, exception);
      }
      payment = selectedPayment;
    }

    /** Throws unless {@code exception} leaves the other rows of the file valid. */
    void applyKeyRefusal(GatewayClient client, IllegalArgumentException exception) {
      // The log has no key for a payment without a reservation, so it can be this row's own.
      if (!(exception instanceof AmbiguousTransferException)
          && !isPaidUetrRefusal(client, exception)) {
        throw ReferenceCheck.describeUsedId(parsedPayment.id(), exception.getMessage());
      }
      ambiguity = exception;
      refusal = PaymentResult.Cause.UNCHECKED_UETR;
    }

    /** The client refuses an unknown key only if another journal has paid its reference. */
    boolean isPaidUetrRefusal(GatewayClient client, IllegalArgumentException exception) {
      return parsedPayment.hasUetr()
          && !(exception instanceof AmbiguousTransferException)
          && !parsedPayment.hasKnownKey(client);
    }

    UUID getReference() {
      return payment.transfer().reference();
    }

    boolean hasOtherHolder(GatewayClient client) {
      return client.hasOtherHolder(payment.idempotencyKey(), getReference());
    }

    boolean isCancelRequested() {
      return previous != null && previous.isCancelRequested();
    }
  }

  private static final long BASE_HEAP_BYTES = 48 << 20;

  /** A payment with the longest identifiers, its submission and its receipt. */
  private static final long PAYMENT_HEAP_BYTES = 4 << 10;

  /** A tombstone and a duplicate's cancel, which the client keeps after they are final. */
  private static final long TOMBSTONE_HEAP_BYTES = 8 << 10;

  /** Bounds the lookups and cancels that are in flight at once. */
  private static final int DUPLICATE_BATCH_ROW_COUNT = 2048;

  private final List<Submission> submissions = new ArrayList<>();
  private final List<Supplier<PaymentResult>> results = new ArrayList<>();
  private final Consumer<String> progress;

  /**
   * Submits nothing new if the journal has one of the idempotency keys for another transfer.
   *
   * @param timeout for the comparison of the journal with the log
   */
  public PaymentRun(
      GatewayClient client,
      List<Payment> payments,
      LogSearch logSearch,
      Reservations reservations,
      Duration timeout,
      Consumer<String> progress)
      throws InterruptedException {
    this.progress = progress;
    boolean isJournalComplete = awaitJournalCheck(client, timeout);
    Duration lookupTimeout = isJournalComplete ? timeout : Duration.ZERO;
    List<Row> rows = createRows(client, payments, lookupTimeout);
    List<Row> unpaidRows = selectUnpaidUetrRows(client, rows);
    if (!isJournalComplete) {
      // Their keys were selected from an incomplete journal, even if it is complete by now.
      unpaidRows.stream()
          .filter(row -> row.previous == null)
          .forEach(row -> row.refusal = PaymentResult.Cause.UNCHECKED_UETR);
    }
    checkUetrs(client, unpaidRows, logSearch, lookupTimeout);
    reserveUetrs(client, rows, unpaidRows, reservations);
    checkReservedUetrs(client, unpaidRows, logSearch, lookupTimeout);
    restoreDuplicateRefusals(client, unpaidRows, lookupTimeout);
    Set<EntryContent> previousContents = new HashSet<>();
    for (Row row : rows) {
      Payment payment = row.payment;
      Submission previous = row.previous;
      PaymentResult.Cause refusal = row.refusal;
      if (row.ambiguity != null) {
        reportFailure(payment, row.ambiguity);
      }
      if (previous == null && refusal != null) {
        results.add(() -> createRefusalResult(row));
      } else if (previous == null
          ? client.isPaidUnderOtherKey(payment.idempotencyKey(), payment.transfer())
          : previous.getSequence() != Submission.NO_SEQUENCE
              && !previousContents.add(previous.getContent())) {
        // A journal that was completed from the log gives one payment to every id with its values.
        results.add(() -> new PaymentResult.Unsent(payment, PaymentResult.Cause.DUPLICATE_UETR));
      } else if (previous != null
          && refusal == PaymentResult.Cause.UNCHECKED_UETR
          && !previous.isCancelRequested()) {
        results.add(() -> createResult(row, previous));
      } else {
        Submission submission = submitRow(client, row);
        submissions.add(submission);
        results.add(() -> createResult(row, submission));
      }
    }
    confirmDuplicates(client, rows, reservations, lookupTimeout);
  }

  /** Throws if the journal has one of the idempotency keys for another transfer. Sends nothing. */
  public static void checkKeys(GatewayClient client, List<Payment> payments) {
    payments.forEach(payment -> new Row(client, payment, /* isAliasUndecided= */ false));
  }

  /** Detects a heap that would run out before the results are written, while nothing is paid. */
  public static void checkHeapSize(int paymentCount) {
    long requiredBytes = computeHeapBytes(paymentCount);
    long heapBytes = Runtime.getRuntime().maxMemory();
    if (heapBytes < requiredBytes) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "%d transfers need a heap of %d MiB, and it has %d MiB, so this run sent no transfer; raise -Xmx in ZINNIA_JAVA_OPTS"
              .formatted(paymentCount, requiredBytes >> 20, heapBytes >> 20));
    }
  }

  private static long computeHeapBytes(int paymentCount) {
    return BASE_HEAP_BYTES + paymentCount * PAYMENT_HEAP_BYTES;
  }

  public List<Submission> listSubmissions() {
    return submissions;
  }

  /** Returns the outcomes as of now. One that a recovery has put in doubt is unknown. */
  public List<PaymentResult> listResults() {
    return results.stream().map(Supplier::get).toList();
  }

  /** A refusal says nothing about the file, which an earlier run may have paid. */
  private static boolean awaitJournalCheck(GatewayClient client, Duration timeout)
      throws InterruptedException {
    try {
      return client.awaitJournalCheck(timeout);
    } catch (JournalBehindException | InvalidDataException exception) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE, exception.getMessage() + "; this run sent no transfer");
    }
  }

  /** Waits for other transactions' open aliases, because only a final one selects a key. */
  private static List<Row> createRows(
      GatewayClient client, List<Payment> payments, Duration timeout) throws InterruptedException {
    ListMultimap<UUID, Submission> openReservations =
        Multimaps.index(
            Reservations.listOpenReservations(client),
            open -> Reservations.getReservation(open).reference());
    long timeoutNanos = timeout.toNanos();
    List<Row> rows = new ArrayList<>();
    for (Payment payment : payments) {
      boolean isAliasUndecided = false;
      if (payment.formerKey() != null) {
        Operation.Reservation alias = payment.createAliasReservation(client);
        try {
          for (Submission open : openReservations.get(alias.reference())) {
            if (!Reservations.getReservation(open).keyHash().equals(alias.keyHash())) {
              open.getFinal().get(timeoutNanos, TimeUnit.NANOSECONDS);
            }
          }
        } catch (ExecutionException | TimeoutException exception) {
          isAliasUndecided = true;
          timeoutNanos = 0;
        }
      }
      rows.add(new Row(client, payment, isAliasUndecided));
    }
    return rows;
  }

  private static @Nullable Submission findPreviousSubmission(
      GatewayClient client, Payment payment) {
    ReferenceCheck.checkRejectedAttempt(
        client, payment.id(), payment.idempotencyKey(), payment.transfer());
    return client.isPaidUnderOtherKey(payment.idempotencyKey(), payment.transfer())
        ? null
        : client.findSubmission(payment.idempotencyKey(), payment.transfer());
  }

  /**
   * Returns the rows with a UETR that this run could send, or that are cancelled. A key in the
   * journal proves no reservation: version 0.2.0 made none, and a recovery can displace one.
   */
  private static List<Row> selectUnpaidUetrRows(GatewayClient client, List<Row> rows) {
    Set<Submission> unfinished = new HashSet<>(client.listSubmissionsHeldAtOpen());
    unfinished.removeIf(Submission::isFinalResultDone);
    List<Row> unpaidRows = new ArrayList<>();
    for (Row row : rows) {
      Submission previous = row.previous;
      if (!row.payment.hasUetr() || row.refusal != null) {
        continue;
      }
      if (previous == null
          || previous.isCancelRequested()
          || (unfinished.contains(previous) && previous.getCurrentResult().receipt() == null)) {
        unpaidRows.add(row);
      } else {
        row.isOnlyFollowed = unfinished.contains(previous);
      }
    }
    return unpaidRows;
  }

  /** Refuses the {@code rows} whose UETR the bank has, or may have, sent before. */
  private static void checkUetrs(
      GatewayClient client, List<Row> rows, LogSearch logSearch, Duration timeout)
      throws InterruptedException {
    awaitLookups(
        client,
        rows.stream().filter(row -> row.previous == null).toList(),
        row -> client.findSubmissionByReference(row.getReference()),
        timeout,
        (row, _) -> row.refusal = PaymentResult.Cause.DUPLICATE_UETR);
    List<Row> journalRows = selectNewDuplicateRows(rows);
    List<Row> unknownRows = rows.stream().filter(row -> row.refusal == null).toList();
    if (!unknownRows.isEmpty()) {
      Map<UUID, PaymentResult.Cause> causes =
          logSearch.findRefusedUetrs(
              unknownRows.stream().map(Row::getReference).collect(Collectors.toSet()));
      unknownRows.forEach(row -> row.refusal = causes.get(row.getReference()));
    }
    List<Row> duplicateRows = selectNewDuplicateRows(rows);
    if (!duplicateRows.isEmpty()) {
      // The payment can be the row's own, from another host since the journal was completed.
      client.restartJournalCheck();
      awaitLookups(
          client,
          duplicateRows,
          row -> client.findSubmissionByKey(row.payment.idempotencyKey(), row.payment.transfer()),
          timeout,
          (row, submission) -> row.previous = submission);
    }
    selectNewDuplicateRows(journalRows).forEach(row -> row.isLocalDuplicate = true);
  }

  /** Only a final reservation shows that every earlier block is final, and so can be searched. */
  private void checkReservedUetrs(
      GatewayClient client, List<Row> rows, LogSearch logSearch, Duration timeout)
      throws InterruptedException {
    List<Row> reservedRows =
        rows.stream().filter(row -> row.refusal == null && !row.isCancelRequested()).toList();
    checkUetrs(client, reservedRows, logSearch, timeout);
    for (Row row : selectNewDuplicateRows(reservedRows)) {
      // The payment can precede the start of the next run's search, which would revoke AM05.
      row.refusal = PaymentResult.Cause.UNCHECKED_UETR;
      row.isLocalDuplicate = false;
      progress.accept(
          "transfer \"%s\" was not sent: UETR %s has just been used by another transfer"
              .formatted(row.payment.id(), row.getReference()));
    }
  }

  private static List<Row> selectNewDuplicateRows(List<Row> rows) {
    return rows.stream()
        .filter(row -> row.previous == null && row.refusal == PaymentResult.Cause.DUPLICATE_UETR)
        .toList();
  }

  /**
   * Keeps the refusal of a {@link Row#isLocalDuplicate} only if the final log makes it hold for
   * every journal and gateway. It can depend on the file's own transfers, so those are sent first.
   */
  private void confirmDuplicates(
      GatewayClient client, List<Row> rows, Reservations reservations, Duration timeout)
      throws InterruptedException {
    List<Row> unreservedRows = selectUnreservedDuplicates(client, rows);
    if (!unreservedRows.isEmpty()) {
      reservations.waitOptions().awaitSubmissions(submissions, progress);
      List<Row> payableRows =
          selectPayableDuplicates(
              client,
              unreservedRows,
              collectReferences(rows, PaymentResult.Cause.UNCHECKED_UETR),
              timeout);
      cancelDuplicates(client, payableRows, reservations);
    }
  }

  /** Gives each of {@code rows} a tombstone and a cancel, or marks it as unchecked. */
  private void cancelDuplicates(GatewayClient client, List<Row> rows, Reservations reservations)
      throws InterruptedException {
    UetrTombstones tombstones = new UetrTombstones(reservations);
    long requiredBytes = computeHeapBytes(results.size()) + rows.size() * TOMBSTONE_HEAP_BYTES;
    boolean canReserve = Runtime.getRuntime().maxMemory() >= requiredBytes;
    if (!canReserve) {
      progress.accept(
          "%d transfers with the UETR of a failed transfer were not sent: their rejection needs a heap of %d MiB; raise -Xmx in ZINNIA_JAVA_OPTS"
              .formatted(rows.size(), Math.ceilDiv(requiredBytes, 1 << 20)));
    }
    for (List<Row> batch : Lists.partition(rows, DUPLICATE_BATCH_ROW_COUNT)) {
      Set<UUID> uetrs = collectReferences(batch, PaymentResult.Cause.DUPLICATE_UETR);
      Set<UUID> reservedUetrs = canReserve ? tombstones.reserveUetrs(uetrs) : Set.of();
      canReserve = !reservedUetrs.isEmpty();
      for (Row row : batch) {
        if (reservedUetrs.contains(row.getReference())) {
          cancelDuplicate(client, row);
        } else {
          row.refusal = PaymentResult.Cause.UNCHECKED_UETR;
        }
      }
      List<Submission> cancels = new ArrayList<>();
      for (Row row : batch) {
        if (row.cancel != null) {
          cancels.add(row.cancel);
        }
      }
      reservations.waitOptions().awaitSubmissions(cancels, progress);
      for (Row row : batch) {
        if (row.cancel != null && isFinallyCancelled(row.cancel.getCurrentResult())) {
          row.cancel = null;
        } else if (row.cancel != null) {
          submissions.add(row.cancel);
        }
      }
    }
  }

  private static boolean isFinallyCancelled(SubmissionResult result) {
    return result.getOutcome() == SubmissionResult.Kind.CANCELLED
        && result.getFinality() == SubmissionResult.Finality.FINAL;
  }

  /** The row's own key can be the holder, and the ledger can drop a reservation. */
  private void cancelDuplicate(GatewayClient client, Row row) {
    try {
      row.cancel = client.cancelKey(row.payment.idempotencyKey(), row.payment.transfer());
    } catch (IllegalArgumentException exception) {
      // The file's transfers are sent, so a refusal must not prevent their report.
      if (!row.isPaidUetrRefusal(client, exception)) {
        row.refusal = PaymentResult.Cause.UNCHECKED_UETR;
        reportFailure(row.payment, exception);
      }
    }
  }

  private static Set<UUID> collectReferences(List<Row> rows, PaymentResult.Cause refusal) {
    return rows.stream()
        .filter(row -> row.refusal == refusal)
        .map(Row::getReference)
        .collect(Collectors.toSet());
  }

  /** Returns the local duplicates whose own reservation the ledger might still apply. */
  private static List<Row> selectUnreservedDuplicates(GatewayClient client, List<Row> rows) {
    List<Row> duplicateRows =
        rows.stream()
            .filter(
                row ->
                    row.isLocalDuplicate
                        && !row.getReference().equals(Reservations.NIL_UUID)
                        && !row.hasOtherHolder(client))
            .toList();
    if (duplicateRows.isEmpty()) {
      return duplicateRows;
    }
    // Another row's reservation can have lost to the duplicate's own key.
    Set<UUID> refusedUetrs = collectReferences(rows, PaymentResult.Cause.RESERVED_UETR);
    Map<String, UUID> reservedReferences =
        client.findReservedReferences(
            duplicateRows.stream().map(row -> row.payment.idempotencyKey()).toList());
    return duplicateRows.stream()
        .filter(
            row ->
                !refusedUetrs.contains(row.getReference())
                    || reservedReferences.containsKey(row.payment.idempotencyKey()))
        .toList();
  }

  /**
   * Returns the {@code rows} whose UETR has neither another holder nor a payment once its transfers
   * are final. Marks a row as unchecked if that is unknown.
   *
   * @param uncheckedUetrs those of the rows that this run leaves pending and unsent
   */
  private List<Row> selectPayableDuplicates(
      GatewayClient client, List<Row> rows, Set<UUID> uncheckedUetrs, Duration timeout)
      throws InterruptedException {
    ReferenceHistory history = new ReferenceHistory(client);
    List<Row> sortedRows = new ArrayList<>(rows);
    // A held transfer exhausts the timeout, so the rows that depend on none come first.
    sortedRows.sort(
        Comparator.comparingInt(row -> history.listOpenTransfers(row.getReference()).size()));
    List<Row> payableRows = new ArrayList<>();
    Duration rowTimeout = timeout;
    for (List<Row> batch : Lists.partition(sortedRows, DUPLICATE_BATCH_ROW_COUNT)) {
      Map<Row, Future<List<Submission>>> lookups = new LinkedHashMap<>();
      batch.forEach(
          row -> lookups.put(row, history.findFinalTransfers(row.getReference(), Long.MAX_VALUE)));
      for (Map.Entry<Row, Future<List<Submission>>> lookup : lookups.entrySet()) {
        Row row = lookup.getKey();
        try {
          List<Submission> finalTransfers =
              lookup.getValue().get(rowTimeout.toNanos(), TimeUnit.NANOSECONDS);
          if (uncheckedUetrs.contains(row.getReference())) {
            markUnconfirmed(row);
          } else if (!history.hasPayment(row.getReference(), finalTransfers, rowTimeout)
              && !row.hasOtherHolder(client)) {
            payableRows.add(row);
          }
        } catch (ExecutionException | TimeoutException exception) {
          markUnconfirmed(row);
          rowTimeout = Duration.ZERO;
        }
      }
    }
    return payableRows;
  }

  private void markUnconfirmed(Row row) {
    row.refusal = PaymentResult.Cause.UNCHECKED_UETR;
    progress.accept(
        "transfer \"%s\" was not sent: the final result of another transfer with the reference %s is unknown; repeat or cancel that one if 'zinnia transfer pending' lists it"
            .formatted(row.payment.id(), row.getReference()));
  }

  /** Gives the rows that an earlier run refused with {@link Row#cancel} the same reason. */
  private static void restoreDuplicateRefusals(
      GatewayClient client, List<Row> rows, Duration timeout) throws InterruptedException {
    List<Row> cancelledRows =
        rows.stream().filter(row -> row.refusal == null && row.isCancelRequested()).toList();
    Map<String, UUID> reservedReferences =
        client.findReservedReferences(
            cancelledRows.stream().map(row -> row.payment.idempotencyKey()).toList());
    awaitLookups(
        client,
        cancelledRows.stream()
            .filter(row -> !reservedReferences.containsKey(row.payment.idempotencyKey()))
            .toList(),
        row ->
            client.findFinalSubmission(
                row.getReference(), Objects.requireNonNull(row.previous).getContent().sequence()),
        timeout,
        (row, _) -> row.refusal = PaymentResult.Cause.DUPLICATE_UETR);
  }

  /** Calls {@code onFound} for each result other than null, and refuses each row without one. */
  private static void awaitLookups(
      GatewayClient client,
      List<Row> rows,
      Function<Row, Future<@Nullable Submission>> startLookup,
      Duration timeout,
      BiConsumer<Row, Submission> onFound)
      throws InterruptedException {
    List<Future<@Nullable Submission>> lookups = rows.stream().map(startLookup).toList();
    long timeoutNanos = timeout.toNanos();
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index);
      try {
        Submission submission = lookups.get(index).get(timeoutNanos, TimeUnit.NANOSECONDS);
        if (submission != null) {
          onFound.accept(row, submission);
        }
      } catch (ExecutionException | TimeoutException exception) {
        if (exception.getCause() instanceof IllegalArgumentException refusal) {
          row.applyKeyRefusal(client, refusal);
        } else {
          row.refusal = PaymentResult.Cause.UNCHECKED_UETR;
          timeoutNanos = 0;
        }
      }
    }
  }

  /** Reserves each UETR of {@code unpaidRows} for its first row, or refuses that. */
  private static void reserveUetrs(
      GatewayClient client, List<Row> rows, List<Row> unpaidRows, Reservations reservations)
      throws InterruptedException {
    // Also after a rejection: otherwise a second run of a file could pay what the first refused.
    Set<UUID> uetrs = new HashSet<>();
    Set<Row> repeatedUetrRows = new HashSet<>();
    for (Row row : rows) {
      if (row.payment.hasUetr() && !uetrs.add(row.getReference())) {
        repeatedUetrRows.add(row);
        if (row.previous == null && row.refusal == null) {
          row.refusal = PaymentResult.Cause.DUPLICATE_UETR;
          row.isLocalDuplicate = true;
        }
      }
    }
    Map<UUID, Row> rowsByUetr = new LinkedHashMap<>();
    for (Row row : unpaidRows) {
      if (row.isCancelRequested()) {
        if (row.refusal != PaymentResult.Cause.DUPLICATE_UETR
            && (client.isReservationRefused(row.payment.idempotencyKey(), row.getReference())
                || Reservations.isReturnHeldByOtherKey(
                    client, Objects.requireNonNull(row.previous)))) {
          row.refusal = PaymentResult.Cause.RESERVED_UETR;
        } else if (row.refusal == null && repeatedUetrRows.contains(row)) {
          // An earlier run has cancelled a duplicate, even if its own key is the holder.
          row.refusal = PaymentResult.Cause.DUPLICATE_UETR;
        }
      } else if (row.refusal == null && rowsByUetr.putIfAbsent(row.getReference(), row) != null) {
        row.refusal = PaymentResult.Cause.DUPLICATE_UETR;
      }
    }
    List<Operation.Reservation> operations = new ArrayList<>();
    Map<UUID, Row> rowsByAlias = new LinkedHashMap<>();
    for (Row row : rowsByUetr.values()) {
      if (!row.payment.equals(row.parsedPayment)) {
        Operation.Reservation alias = row.parsedPayment.createAliasReservation(client);
        operations.add(alias);
        rowsByAlias.put(alias.reference(), row);
      }
      operations.add(
          client.createReservation(
              row.payment.idempotencyKey(), row.getReference(), /* isOnlyAttempt= */ true));
    }
    reservations
        .reserveReferences(operations)
        .forEach(
            (reference, refusal) -> {
              Row row =
                  Objects.requireNonNull(
                      rowsByUetr.getOrDefault(reference, rowsByAlias.get(reference)));
              // A refused alias must not cancel the former key, which another transaction
              // continues.
              if (refusal == Reservations.Refusal.RESERVED && rowsByUetr.containsKey(reference)) {
                row.refusal = PaymentResult.Cause.RESERVED_UETR;
              } else if (row.refusal == null) {
                row.refusal = PaymentResult.Cause.UNCHECKED_UETR;
              }
            });
  }

  private static Submission submitRow(GatewayClient client, Row row) {
    Submission previous = row.previous;
    if (previous != null && (previous.isFinalResultDone() || row.isOnlyFollowed)) {
      return previous;
    }
    if (row.payment.isFormerKeyAborted(client)) {
      // The return has failed finally under its former key, so its new key must not pay it.
      return previous == null
          ? client.cancelReservedKey(row.payment.idempotencyKey())
          : client.cancel(previous);
    }
    // An earlier process may have sent a refused key, so only a cancel decides its outcome.
    // Submitting an unfinished key again makes the client send it.
    return previous != null && row.refusal != null
        ? client.cancel(previous)
        : client.submit(row.payment.idempotencyKey(), row.payment.transfer());
  }

  private void reportFailure(Payment payment, Throwable failure) {
    progress.accept("transfer \"" + payment.id() + "\": " + failure.getMessage());
  }

  private PaymentResult createRefusalResult(Row row) {
    return row.cancel == null
        ? new PaymentResult.Unsent(row.payment, Objects.requireNonNull(row.refusal))
        : createResult(row, row.cancel);
  }

  private PaymentResult createResult(Row row, Submission submission) {
    Payment payment = row.payment;
    if (submission.getFinal().state() == Future.State.FAILED
        && !(submission.getFinal().exceptionNow() instanceof UnavailableException)) {
      reportFailure(payment, submission.getFinal().exceptionNow());
    }
    SubmissionResult result = submission.getCurrentResult();
    // DS02 would invite another attempt under a new UETR.
    if (row.refusal != null
        && row.refusal != PaymentResult.Cause.UNCHECKED_UETR
        && isFinallyCancelled(result)) {
      return new PaymentResult.Unsent(payment, row.refusal);
    }
    Receipt receipt = result.receipt();
    return new PaymentResult.Submitted(
        payment,
        receipt == null ? submission.getSequence() : receipt.content().sequence(),
        row.previous != null,
        result);
  }
}
