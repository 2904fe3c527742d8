package org.zinnia.cli.payment;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.client.AmbiguousTransferException;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;

/**
 * Keeps a reference that the user states to one payment of the gateway. A transfer in the log has
 * no idempotency key, so a reservation before it tells other journals which key it has.
 */
public record ReferenceCheck(GatewayClient client, Reservations reservations, Duration timeout) {
  private record Lookup(
      String key,
      UUID reference,
      Future<@Nullable Submission> previous,
      Future<@Nullable Submission> holder) {}

  /**
   * Throws if a key that has only a reservation has another reference now. Other journals look for
   * its payment under the reserved one. Also applies {@link #checkRejectedAttempt}.
   */
  public void checkReservedKeys(Map<String, Operation.Transfer> transfersByKey) {
    Map<String, UUID> reservedReferences = client.findReservedReferences(transfersByKey.keySet());
    transfersByKey.forEach(
        (key, transfer) -> {
          checkRejectedAttempt(client, key, key, transfer);
          UUID reserved = reservedReferences.getOrDefault(key, transfer.reference());
          InvalidDataException.require(
              reserved.equals(transfer.reference()) || client.findSubmission(key) != null,
              "the id \"%s\" has reserved the reference %s, so no transfer was sent; repeat it with that reference, or use a new id once 'zinnia transfer cancel --idempotency-key' has cancelled it",
              key,
              reserved);
        });
  }

  /**
   * Throws if another journal's rejected transfer for {@code key} differs from {@code transfer}. It
   * must precede the key's lookup, which stores the values of {@code transfer} with that rejection.
   */
  static void checkRejectedAttempt(
      GatewayClient client, String id, String key, Operation.Transfer transfer) {
    EntryContent rejected = client.findRejectedAttempt(key, transfer.reference());
    if (rejected != null && !rejected.operation().equals(transfer)) {
      throw describeUsedId(id, "it was rejected with sequence number " + rejected.sequence());
    }
  }

  static InvalidDataException describeUsedId(String id, @Nullable String cause) {
    return new InvalidDataException(
        "the id \"%s\" was used for a different transfer, so no transfer was sent: %s"
            .formatted(id, cause));
  }

  /**
   * Throws if a new idempotency key has the reference of another transfer or reservation, unless
   * that key has failed finally. Sends nothing, so a refused file blocks no reference.
   *
   * @return the new keys, for {@link #reserveReferences}
   */
  public Map<UUID, String> checkTransfers(Map<String, Operation.Transfer> transfersByKey)
      throws InterruptedException {
    Map<UUID, String> keysByReference = new HashMap<>();
    Map<String, Operation.Transfer> newTransfers = new LinkedHashMap<>();
    transfersByKey.forEach(
        (key, transfer) -> {
          UUID reference = transfer.reference();
          if (client.findSubmission(key) == null) {
            newTransfers.put(key, transfer);
          }
          String otherKey = keysByReference.put(reference, key);
          InvalidDataException.require(
              otherKey == null
                  || !(newTransfers.containsKey(key) || newTransfers.containsKey(otherKey)),
              "the ids \"%s\" and \"%s\" have the same reference %s, so this run sent no transfer; give each payment that was never submitted its own",
              String.valueOf(otherKey),
              key,
              reference);
        });
    if (!newTransfers.isEmpty() && !client.awaitJournalCheck(timeout)) {
      throw createUnavailableException("the journal cannot be compared with the log");
    }
    checkReservedKeys(newTransfers);
    checkPendingKeys(transfersByKey);
    ReferenceHistory history = new ReferenceHistory(client);
    List<Lookup> lookups = new ArrayList<>();
    newTransfers.forEach(
        (key, transfer) ->
            lookups.add(
                new Lookup(
                    key,
                    transfer.reference(),
                    client.findSubmissionByKey(key, transfer),
                    client.findFinalSubmission(transfer.reference(), Long.MAX_VALUE))));
    ListMultimap<UUID, Submission> openReservations =
        Multimaps.index(
            Reservations.listOpenReservations(client),
            submission -> Reservations.getReservation(submission).reference());
    Map<UUID, String> newKeys = new LinkedHashMap<>();
    for (Lookup lookup : lookups) {
      if (checkNewKey(
          lookup,
          history.listOpenTransfers(lookup.reference),
          openReservations.get(lookup.reference))) {
        newKeys.put(lookup.reference, lookup.key);
      }
    }
    return newKeys;
  }

  /** Throws unless each reference is reserved for its key afterwards. Sends no transfer. */
  public void reserveReferences(Map<UUID, String> keysByReference) throws InterruptedException {
    Map<UUID, Reservations.Refusal> refusals =
        reservations.reserveReferences(
            keysByReference.entrySet().stream()
                .map(
                    entry ->
                        client.createReservation(
                            entry.getValue(), entry.getKey(), /* isOnlyAttempt= */ false))
                .toList());
    keysByReference.forEach(
        (reference, key) ->
            requireUnreserved(
                refusals.get(reference) != Reservations.Refusal.RESERVED, reference, key));
    if (!refusals.isEmpty()) {
      throw createUnavailableException(
          "%d references have no settled reservation".formatted(refusals.size()));
    }
  }

  /**
   * A pending key has no reservation if it is of version 0.2.0, or a recovery has displaced that.
   */
  private void checkPendingKeys(Map<String, Operation.Transfer> transfersByKey) {
    for (Submission submission : client.listSubmissionsHeldAtOpen()) {
      String key = submission.getIdempotencyKey();
      Operation.Transfer transfer = key == null ? null : transfersByKey.get(key);
      if (key != null
          && transfer != null
          && !submission.isFinalResultDone()
          && !submission.isCancelRequested()
          && submission.getCurrentResult().receipt() == null
          && client.isHeldByOtherKey(key, transfer.reference())) {
        throw new CommandException(
            ExitCodes.UNAVAILABLE,
            "the reference %s of the pending id \"%s\" is reserved for another id, so this run sent no transfer; cancel one of the two ids"
                .formatted(transfer.reference(), key));
      }
    }
  }

  /** Returns false if another journal's entry answers the key, or may be its transfer. */
  private boolean checkNewKey(
      Lookup lookup, List<Submission> openTransfers, List<Submission> openReservations)
      throws InterruptedException {
    String key = lookup.key;
    UUID reference = lookup.reference;
    try {
      if (lookup.previous.get(timeout.toNanos(), TimeUnit.NANOSECONDS) != null) {
        return false;
      }
      Submission holder = lookup.holder.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      while (holder != null) {
        long sequence = holder.getContent().sequence();
        requireUnpaid(holder, lookup);
        holder =
            client
                .findFinalSubmission(reference, sequence)
                .get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      }
      for (Submission open : openTransfers) {
        requireUnpaid(open, lookup);
      }
      for (Submission open : openReservations) {
        UUID keyHash = Reservations.getReservation(open).keyHash();
        if (!keyHash.equals(
            client.createReservation(key, reference, /* isOnlyAttempt= */ false).keyHash())) {
          open.getFinal().get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        }
      }
    } catch (ExecutionException | TimeoutException exception) {
      if (exception.getCause() instanceof AmbiguousTransferException) {
        // The client refuses the key again. The nil UUID must still make the file invalid.
        return reference.equals(Reservations.NIL_UUID);
      }
      if (exception.getCause() instanceof IllegalArgumentException refusal) {
        throw refusal;
      }
      throw createUnavailableException(
          "it is unknown whether another transfer pays the reference %s of \"%s\""
              .formatted(reference, key));
    }
    requireUnreserved(!client.isHeldByOtherKey(key, reference), reference, key);
    return true;
  }

  private void requireUnpaid(Submission holder, Lookup lookup)
      throws ExecutionException, InterruptedException, TimeoutException {
    SubmissionResult result = holder.getFinal().get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    InvalidDataException.require(
        result.getOutcome() != SubmissionResult.Kind.APPLIED,
        "the reference %s of \"%s\" was paid under another id, with sequence number %d, so no transfer was sent; give each payment its own",
        lookup.reference,
        lookup.key,
        holder.getSequence());
  }

  private static void requireUnreserved(boolean isUnreserved, UUID reference, String key) {
    InvalidDataException.require(
        isUnreserved,
        "the reference %s of \"%s\" is reserved for another id, so no transfer was sent; repeat or cancel that id, or give each payment its own reference",
        reference,
        key);
  }

  private CommandException createUnavailableException(String cause) {
    String lastError = client.getStatus().lastError();
    return new CommandException(
        ExitCodes.UNAVAILABLE,
        "%s%s, so this run sent no transfer; repeat it with the same ids"
            .formatted(cause, lastError.isEmpty() ? "" : " (" + lastError + ")"));
  }
}
