package org.zinnia.client;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/**
 * Finds what aborts, reservations and other journals' entries say about an idempotency key. Changes
 * nothing.
 */
record KeyResolver(ClientJournal journal, int gatewayId) {
  private static final UUID NO_REFERENCE = new UUID(0, 0);

  sealed interface Resolution {}

  /** The receipt for the sequence number of {@code entry} is the key's final result. */
  record Answered(JournalEntry entry) implements Resolution {}

  /**
   * The key or its reference is paid with other values, the reference is another key's, or a
   * transfer is {@link AmbiguousTransferException ambiguous}.
   *
   * @param unclaimedSequence the number of a payment without a reference, if the refusal can end
   *     within the retention; otherwise {@link Submission#NO_SEQUENCE}
   */
  record Refused(IllegalArgumentException exception, long unclaimedSequence) implements Resolution {
    Refused(IllegalArgumentException exception) {
      this(exception, Submission.NO_SEQUENCE);
    }
  }

  /** An equal operation was rejected, and no abort says for which key. It needs one. */
  record Rejected(long sequence) implements Resolution {}

  static boolean hasReference(Operation operation) {
    return operation instanceof Operation.Transfer transfer
        && !transfer.reference().equals(NO_REFERENCE);
  }

  /**
   * Stands for the unknown transfer of a reserved key. {@link #resolveKey} refuses its cancel if
   * another journal pays {@code reference} or the key first.
   */
  static Operation createPlaceholder(UUID reference) {
    return new Operation.Transfer(0, 0, 0, reference);
  }

  static boolean isPlaceholder(Operation operation) {
    return operation instanceof Operation.Transfer transfer
        && transfer.equals(createPlaceholder(transfer.reference()));
  }

  /**
   * Returns whether {@code entry} is an applied transfer that a reservation gives to another key.
   */
  boolean isPaymentOfOtherKey(String key, JournalEntry entry) {
    return entry.importedOutcome() == Outcome.APPLIED
        && entry.content().operation() instanceof Operation.Transfer transfer
        && hasReference(transfer)
        && journal.isReservedForOtherKey(key, transfer.reference(), entry.content().sequence());
  }

  /**
   * Returns other journals' payments with a reference that is reserved for {@code key} or derived
   * from it, unless a reservation gives them to another key.
   */
  List<JournalEntry> listKeyPayments(String key) {
    return streamImportedTransfers(key, NO_REFERENCE)
        .filter(
            entry -> entry.importedOutcome() == Outcome.APPLIED && !isPaymentOfOtherKey(key, entry))
        .toList();
  }

  /** See {@link GatewayClient#findRejectedAttempt}. */
  @Nullable EntryContent findRejectedAttempt(String key, UUID reference) {
    JournalEntry aborted = journal.findAbortedEntry(key, new Operation.Cancel());
    if (aborted == null) {
      return null;
    }
    JournalEntry retained = journal.findFinalEntry(key);
    if (retained != null && !isPlaceholder(retained.content().operation())) {
      return null;
    }
    return streamImportedTransfers(key, reference)
        .map(JournalEntry::content)
        .filter(content -> content.sequence() == aborted.content().sequence())
        .findFirst()
        .orElse(null);
  }

  /** Covers {@code statedReference}, and those reserved for {@code key} or derived from it. */
  private Stream<JournalEntry> streamImportedTransfers(String key, UUID statedReference) {
    return Stream.concat(
            journal.listReservedReferences(key).stream(),
            Stream.of(GatewayClient.deriveReference(gatewayId, key), statedReference))
        .filter(reference -> !reference.equals(NO_REFERENCE))
        .flatMap(
            reference ->
                journal.findImportedEntries(new Operation.Transfer(0, 0, 0, reference)).stream())
        .map(ClientJournal.ImportedEntry::entry);
  }

  /**
   * Returns null unless a reservation forbids sending {@code operation} under {@code key}. It never
   * forbids a cancel. The journal must be complete, because a holder can have failed.
   *
   * @param listOpenReservations returns the unfinished ones with a reference or a key hash
   */
  @Nullable Refused findReservationConflict(
      String key,
      Operation operation,
      Function<UUID, List<Operation.Reservation>> listOpenReservations) {
    if (!(operation instanceof Operation.Transfer transfer)) {
      return null;
    }
    List<UUID> reservedReferences = new ArrayList<>(journal.listReservedReferences(key));
    UUID keyHash =
        journal.createReservation(key, transfer.reference(), /* isOnlyAttempt= */ true).keyHash();
    List<Operation.Reservation> openReservations = listOpenReservations.apply(keyHash);
    // The ledger lets no only attempt replace a holder, even a failed one.
    boolean mayBeHolder =
        !reservedReferences.isEmpty()
            || openReservations.stream()
                .anyMatch(open -> open.attempt() != Operation.Reservation.ONLY_ATTEMPT);
    openReservations.forEach(open -> reservedReferences.add(open.reference()));
    if (!reservedReferences.isEmpty() && !reservedReferences.contains(transfer.reference())) {
      return new Refused(
          new IllegalArgumentException(
              "idempotencyKey \"%s\" has reserved the reference %s, so its transfer with the reference %s was not sent"
                  .formatted(key, reservedReferences.getLast(), transfer.reference())));
    }
    return hasReference(transfer)
            && (journal.isReservedForOtherKey(key, transfer.reference(), Long.MAX_VALUE)
                || (!mayBeHolder && journal.hasOnlyAttemptReservation(transfer.reference()))
                || (reservedReferences.isEmpty()
                    && listOpenReservations.apply(transfer.reference()).stream()
                        .anyMatch(
                            open ->
                                !ClientJournal.isTombstoneKeyHash(
                                    open.keyHash(), open.reference()))))
        ? new Refused(
            new IllegalArgumentException(
                "the reference %s of idempotencyKey \"%s\" is reserved for another key, so its transfer was not sent"
                    .formatted(transfer.reference(), key)))
        : null;
  }

  /**
   * Returns null if {@code operation} needs a new number.
   *
   * @param isAssigned whether a sequence number's rejection cannot become the result of {@code key}
   */
  @Nullable Resolution resolveKey(String key, Operation operation, LongPredicate isAssigned) {
    JournalEntry aborted = journal.findAbortedEntry(key, operation);
    if (aborted != null) {
      return new Answered(aborted);
    }
    List<ClientJournal.ImportedEntry> matches = journal.findImportedEntries(operation);
    // Format 2 bound a key before the import had ended, and before it closed the open entry.
    JournalEntry bound = matches.isEmpty() ? null : journal.findFinalEntry(key);
    Resolution resolution = null;
    for (ClientJournal.ImportedEntry match : matches) {
      JournalEntry entry = match.entry();
      long sequence = entry.content().sequence();
      boolean isEqual = entry.content().operation().equals(operation);
      boolean isFree =
          !match.isClaimed() || (bound != null && bound.content().equals(entry.content()));
      boolean hasUnknownKey =
          entry.hasFlag(JournalEntry.UNKNOWN_SENDER_FLAG)
              && operation instanceof Operation.Transfer transfer
              && !transfer.reference().equals(GatewayClient.deriveReference(gatewayId, key));
      if (entry.importedOutcome() != Outcome.APPLIED) {
        if (resolution == null
            && isEqual
            && isFree
            && !journal.isAborted(sequence)
            && !isAssigned.test(sequence)) {
          resolution =
              hasUnknownKey ? refuseUnknownKey(key, "rejected", sequence) : new Rejected(sequence);
        }
      } else if (hasUnknownKey && (isEqual || hasReference(operation))) {
        return refuseUnknownKey(key, "paid", sequence);
      } else if (isFree || hasReference(operation)) {
        if (isEqual && !isPaymentOfOtherKey(key, entry)) {
          return new Answered(entry.withIdempotencyKey(key));
        }
        if (!(resolution instanceof Refused)) {
          resolution =
              !isEqual && !hasReference(operation)
                  ? refuseMissingReference(key, operation, entry)
                  : new Refused(
                      new IllegalArgumentException(
                          "the reference of idempotencyKey \"%s\" was %s, with sequence number %d, by another journal"
                              .formatted(
                                  key,
                                  isEqual
                                      ? "paid under another key"
                                      : "used for a different operation",
                                  sequence)));
        }
      }
    }
    if (!(resolution instanceof Refused) && operation instanceof Operation.Transfer transfer) {
      for (JournalEntry entry : listKeyPayments(key)) {
        if (entry.content().operation() instanceof Operation.Transfer payment
            && !payment.reference().equals(transfer.reference())) {
          return new Refused(
              new IllegalArgumentException(
                  "idempotencyKey \"%s\" was paid with the reference %s, with sequence number %d, by another journal"
                      .formatted(key, payment.reference(), entry.content().sequence())));
        }
      }
    }
    return resolution == null && bound != null && bound.importedOutcome() != null
        ? new Rejected(bound.content().sequence())
        : resolution;
  }

  /** Only the derived reference stops another journal that has {@code key} pending. */
  private Refused refuseMissingReference(String key, Operation operation, JournalEntry payment) {
    long sequence = payment.content().sequence();
    // No key can claim such a payment, and setFirstSequence does not acknowledge it.
    boolean isPermanent =
        payment.hasFlag(JournalEntry.UNKNOWN_SENDER_FLAG)
            && operation instanceof Operation.Transfer transfer
            && payment.content().operation() instanceof Operation.Transfer paid
            && ClientJournal.getTransferIdentity(transfer)
                .equals(ClientJournal.getTransferIdentity(paid));
    return new Refused(
        new AmbiguousTransferException(
            "idempotencyKey \"%s\" was not sent: it has no reference, like the transfer that another journal paid with sequence number %d; if that or a later such transfer is this order, do not submit it again, and otherwise repeat the key with the reference %s"
                .formatted(key, sequence, GatewayClient.deriveReference(gatewayId, key))),
        isPermanent ? Submission.NO_SEQUENCE : sequence);
  }

  private static Refused refuseUnknownKey(String key, String result, long sequence) {
    return new Refused(
        new AmbiguousTransferException(
            "the reference of idempotencyKey \"%s\" was %s with sequence number %d, before the journal's upgrade, under an unknown key; if that transfer is this order, do not submit it again, and otherwise use a new reference"
                .formatted(key, result, sequence)));
  }
}
