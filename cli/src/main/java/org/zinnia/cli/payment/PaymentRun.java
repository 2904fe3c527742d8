package org.zinnia.cli.payment;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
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
  /** Covers the payments that the journal cannot know, such as those of another gateway. */
  public interface LogSearch {
    Map<UUID, PaymentResult.Cause> findRefusedUetrs(Set<UUID> uetrs) throws InterruptedException;
  }

  private static final long BASE_HEAP_BYTES = 48 << 20;

  /** A payment with the longest identifiers, its submission and its receipt. */
  private static final long PAYMENT_HEAP_BYTES = 4 << 10;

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
    List<@Nullable Submission> previousSubmissions = findPreviousSubmissions(client, payments);
    Map<UUID, PaymentResult.Cause> refusedUetrs =
        findRefusedUetrs(
            client,
            payments,
            previousSubmissions,
            logSearch,
            isJournalComplete ? timeout : Duration.ZERO);
    reservations
        .reserveReferences(createReservations(client, payments, previousSubmissions, refusedUetrs))
        .forEach(
            (uetr, refusal) ->
                refusedUetrs.put(
                    uetr,
                    refusal == Reservations.Refusal.RESERVED
                        ? PaymentResult.Cause.RESERVED_UETR
                        : PaymentResult.Cause.UNCHECKED_UETR));
    if (refusedUetrs.containsValue(PaymentResult.Cause.DUPLICATE_UETR)) {
      // The lookups may have completed the journal.
      previousSubmissions = findPreviousSubmissions(client, payments);
    }
    Set<EntryContent> previousContents = new HashSet<>();
    for (int index = 0; index < payments.size(); index++) {
      Payment payment = payments.get(index);
      Submission previous = previousSubmissions.get(index);
      // Also after a rejection: otherwise a second run of a file could pay what the first refused.
      PaymentResult.Cause refusal =
          payment.hasUetr()
              ? refusedUetrs.put(payment.transfer().reference(), PaymentResult.Cause.DUPLICATE_UETR)
              : null;
      if (previous == null && refusal != null) {
        results.add(() -> new PaymentResult.Unsent(payment, refusal));
      } else if (previous == null
          ? client.isPaidUnderOtherKey(payment.idempotencyKey(), payment.transfer())
          : previous.getSequence() != Submission.NO_SEQUENCE
              && !previousContents.add(previous.getContent())) {
        // A journal that was completed from the log gives one payment to every id with its values.
        results.add(() -> new PaymentResult.Unsent(payment, PaymentResult.Cause.DUPLICATE_UETR));
      } else {
        // Submitting an unfinished key again makes the client send it.
        Submission submission =
            previous != null && previous.getFinal().isDone()
                ? previous
                : client.submit(payment.idempotencyKey(), payment.transfer());
        submissions.add(submission);
        results.add(() -> createResult(payment, submission, previous != null));
      }
    }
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

  private static List<@Nullable Submission> findPreviousSubmissions(
      GatewayClient client, List<Payment> payments) {
    List<@Nullable Submission> submissions = new ArrayList<>();
    for (Payment payment : payments) {
      try {
        submissions.add(
            client.isPaidUnderOtherKey(payment.idempotencyKey(), payment.transfer())
                ? null
                : client.findSubmission(payment.idempotencyKey(), payment.transfer()));
      } catch (IllegalArgumentException exception) {
        throw new InvalidDataException(
            "the id \"%s\" was used for a different transfer, so no transfer was sent: %s"
                .formatted(payment.id(), exception.getMessage()));
      }
    }
    return submissions;
  }

  /** Returns those UETRs of the new payments that the bank has, or may have, sent before. */
  private static Map<UUID, PaymentResult.Cause> findRefusedUetrs(
      GatewayClient client,
      List<Payment> payments,
      List<@Nullable Submission> previousSubmissions,
      LogSearch logSearch,
      Duration timeout)
      throws InterruptedException {
    Map<UUID, Future<@Nullable Submission>> lookups = new HashMap<>();
    for (int index = 0; index < payments.size(); index++) {
      Payment payment = payments.get(index);
      if (previousSubmissions.get(index) == null && payment.hasUetr()) {
        lookups.computeIfAbsent(payment.transfer().reference(), client::findSubmissionByReference);
      }
    }
    Map<UUID, PaymentResult.Cause> causes = new HashMap<>();
    long timeoutNanos = timeout.toNanos();
    for (Map.Entry<UUID, Future<@Nullable Submission>> lookup : lookups.entrySet()) {
      try {
        if (lookup.getValue().get(timeoutNanos, TimeUnit.NANOSECONDS) != null) {
          causes.put(lookup.getKey(), PaymentResult.Cause.DUPLICATE_UETR);
        }
      } catch (ExecutionException | TimeoutException exception) {
        causes.put(lookup.getKey(), PaymentResult.Cause.UNCHECKED_UETR);
        timeoutNanos = 0;
      }
    }
    Set<UUID> unknownUetrs = Set.copyOf(Sets.difference(lookups.keySet(), causes.keySet()));
    if (!unknownUetrs.isEmpty()) {
      causes.putAll(logSearch.findRefusedUetrs(unknownUetrs));
    }
    return causes;
  }

  /** Returns a reservation for the first transaction of each new UETR that is not refused. */
  private static List<Operation.Reservation> createReservations(
      GatewayClient client,
      List<Payment> payments,
      List<@Nullable Submission> previousSubmissions,
      Map<UUID, PaymentResult.Cause> refusedUetrs) {
    List<Operation.Reservation> reservations = new ArrayList<>();
    Set<UUID> uetrs = new HashSet<>();
    for (int index = 0; index < payments.size(); index++) {
      Payment payment = payments.get(index);
      UUID uetr = payment.transfer().reference();
      if (payment.hasUetr()
          && uetrs.add(uetr)
          && previousSubmissions.get(index) == null
          && !refusedUetrs.containsKey(uetr)) {
        reservations.add(
            client.createReservation(payment.idempotencyKey(), uetr, /* isOnlyAttempt= */ true));
      }
    }
    return reservations;
  }

  private PaymentResult createResult(Payment payment, Submission submission, boolean isRepeated) {
    if (submission.getFinal().state() == Future.State.FAILED
        && !(submission.getFinal().exceptionNow() instanceof UnavailableException)) {
      progress.accept(
          "transfer \""
              + payment.id()
              + "\": "
              + submission.getFinal().exceptionNow().getMessage());
    }
    SubmissionResult result = submission.getCurrentResult();
    Receipt receipt = result.receipt();
    return new PaymentResult.Submitted(
        payment,
        receipt == null ? submission.getSequence() : receipt.content().sequence(),
        isRepeated,
        result);
  }
}
