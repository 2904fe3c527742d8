package org.zinnia.cli.payment;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.zinnia.cli.option.WaitOptions;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.SequenceConflictException;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/** Reserves references in the log, whose order decides between concurrent senders. */
public record Reservations(
    GatewayClient client, WaitOptions waitOptions, Consumer<String> progress) {
  /** A journal reads it as no reference, so its reservation would not tell two ids apart. */
  public static final UUID NIL_UUID = new UUID(0, 0);

  static final String RETURN_KEY_PREFIX = "pacs.004:";

  enum Refusal {
    /** Another gateway or idempotency key has the reference, and that is final. */
    RESERVED,
    /** The reservation has no settled outcome, or the gateway may make none. */
    UNKNOWN
  }

  /** Returns {@code submissions} without the reservations. */
  public static List<Submission> selectOrders(List<Submission> submissions) {
    return submissions.stream().filter(Reservations::isOrder).toList();
  }

  /** Returns whether the number of {@code submission} has a reservation in place of an order. */
  public static boolean hasReservation(Submission submission, SubmissionResult result) {
    Receipt receipt = result.receipt();
    return !isOrder(submission)
        || (receipt != null && receipt.content().operation() instanceof Operation.Reservation);
  }

  /**
   * Returns whether {@code submission} is a pending or cancelled return whose reference is reserved
   * for another key. That can be the new key of the same return: see {@link Payment#formerKey}.
   */
  public static boolean isReturnHeldByOtherKey(GatewayClient client, Submission submission) {
    String key = submission.getIdempotencyKey();
    Receipt receipt = submission.getCurrentResult().receipt();
    return key != null
        && key.startsWith(RETURN_KEY_PREFIX)
        && (receipt == null || receipt.outcome() == Outcome.CANCELLED)
        && submission.getFinal().state() != Future.State.FAILED
        && submission.getContent().operation() instanceof Operation.Transfer transfer
        && client.isHeldByOtherKey(key, transfer.reference());
  }

  /** Returns the unfinished reservations, which can be of an earlier run. */
  public static List<Submission> listOpenReservations(GatewayClient client) {
    return client.listOpenSubmissions().stream()
        .filter(submission -> !isOrder(submission))
        .toList();
  }

  private static boolean isOrder(Submission submission) {
    return !(submission.getContent().operation() instanceof Operation.Reservation);
  }

  /** Returns the references that must not be paid. Those of {@code reservations} are distinct. */
  Map<UUID, Refusal> reserveReferences(List<Operation.Reservation> reservations)
      throws InterruptedException {
    InvalidDataException.require(
        reservations.stream().noneMatch(reservation -> reservation.reference().equals(NIL_UUID)),
        "the nil UUID %s is no valid reference or UETR, so this run sent no transfer; replace or omit it in each payment that was never submitted, and cancel a pending one",
        NIL_UUID);
    Map<UUID, Refusal> refusals = new HashMap<>();
    Map<Outcome, Integer> rejectionCounts = new LinkedHashMap<>();
    for (List<Operation.Reservation> remaining = reservations; !remaining.isEmpty(); ) {
      List<Submission> submissions = submitReservations(remaining);
      waitOptions.awaitSubmissions(submissions, text -> progress.accept("Reservations: " + text));
      remaining =
          submissions.stream()
              .filter(Reservations::hasLostSequence)
              .map(Reservations::getReservation)
              .toList();
      for (Submission submission : submissions) {
        SubmissionResult result = submission.getCurrentResult();
        Receipt receipt = result.receipt();
        Operation.Reservation reservation = getReservation(submission);
        if (receipt == null
            || !receipt.content().operation().equals(reservation)
            || !waitOptions.isSettled(result)) {
          refusals.put(reservation.reference(), Refusal.UNKNOWN);
        } else if (receipt.outcome() == Outcome.APPLIED) {
          refusals.remove(reservation.reference());
        } else {
          rejectionCounts.merge(receipt.outcome(), 1, Integer::sum);
          refusals.put(
              reservation.reference(),
              receipt.outcome() == Outcome.REJECTED_ALREADY_EXISTS
                  ? Refusal.RESERVED
                  : Refusal.UNKNOWN);
        }
      }
    }
    rejectionCounts.forEach(
        (outcome, count) ->
            progress.accept(
                outcome == Outcome.REJECTED_ALREADY_EXISTS
                    ? "%d references are reserved for another gateway or id, which may not have paid them; see 'zinnia transfer find'."
                        .formatted(count)
                    : "The reservations of %d references ended as %s.".formatted(count, outcome)));
    return refusals;
  }

  /** Reuses the unfinished reservations of an earlier run. */
  private List<Submission> submitReservations(List<Operation.Reservation> reservations) {
    Map<Operation, Submission> openSubmissions = new HashMap<>();
    listOpenReservations(client)
        .forEach(submission -> openSubmissions.put(getReservation(submission), submission));
    return reservations.stream()
        .map(reservation -> openSubmissions.computeIfAbsent(reservation, client::submit))
        .toList();
  }

  /** Another host of the gateway has taken over. A reservation can be repeated without harm. */
  private static boolean hasLostSequence(Submission submission) {
    return submission.getFinal().state() == Future.State.FAILED
        && submission.getFinal().exceptionNow() instanceof SequenceConflictException;
  }

  static Operation.Reservation getReservation(Submission submission) {
    return (Operation.Reservation) submission.getContent().operation();
  }
}
