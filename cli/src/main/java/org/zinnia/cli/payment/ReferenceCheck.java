package org.zinnia.cli.payment;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Operation;

/**
 * Keeps a reference that the user states to one payment of the gateway. A transfer in the log has
 * no idempotency key, so a reservation before it tells other journals which key it has.
 */
public record ReferenceCheck(GatewayClient client, Reservations reservations, Duration timeout) {
  private record Lookup(Operation.Transfer transfer, Future<@Nullable Submission> holder) {}

  /**
   * Throws if a new idempotency key has the reference of another transfer, unless that has failed
   * finally. Otherwise reserves the references of the new keys. Sends no transfer.
   */
  public void checkTransfers(Map<String, Operation.Transfer> transfersByKey)
      throws InterruptedException {
    Map<UUID, String> keysByReference = new LinkedHashMap<>();
    Map<String, Lookup> lookups = new LinkedHashMap<>();
    transfersByKey.forEach(
        (key, transfer) -> {
          UUID reference = transfer.reference();
          if (client.findSubmission(key) == null) {
            lookups.put(key, new Lookup(transfer, client.findSubmissionByReference(reference)));
          }
          String otherKey = keysByReference.put(reference, key);
          InvalidDataException.require(
              otherKey == null || !(lookups.containsKey(key) || lookups.containsKey(otherKey)),
              "the ids \"%s\" and \"%s\" have the same reference %s, so this run sent no transfer; give each payment that was never submitted its own",
              String.valueOf(otherKey),
              key,
              reference);
        });
    if (!lookups.isEmpty() && !client.awaitJournalCheck(timeout)) {
      throw createUnavailableException("the journal cannot be compared with the log");
    }
    for (Map.Entry<String, Lookup> lookup : lookups.entrySet()) {
      checkNewKey(lookup.getKey(), lookup.getValue());
    }
    // checkNewKey has bound the keys that another journal has paid.
    keysByReference
        .values()
        .removeIf(key -> !lookups.containsKey(key) || client.findSubmission(key) != null);
    reserveReferences(keysByReference);
  }

  private void reserveReferences(Map<UUID, String> keysByReference) throws InterruptedException {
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
            InvalidDataException.require(
                refusals.get(reference) != Reservations.Refusal.RESERVED,
                "the reference %s of \"%s\" is reserved for another id, so no transfer was sent; repeat that id, or give each payment its own reference",
                reference,
                key));
    if (!refusals.isEmpty()) {
      throw createUnavailableException(
          "%d references have no settled reservation".formatted(refusals.size()));
    }
  }

  private void checkNewKey(String key, Lookup lookup) throws InterruptedException {
    UUID reference = lookup.transfer.reference();
    try {
      Submission holder = lookup.holder.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      // The last call binds the key to an equal transfer of another journal.
      if (holder != null
          && (client.isPaidUnderOtherKey(key, lookup.transfer)
              || client.findSubmission(key, lookup.transfer) == null)) {
        SubmissionResult result = holder.getFinal().get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        InvalidDataException.require(
            result.getOutcome() != SubmissionResult.Kind.APPLIED,
            "the reference %s of \"%s\" was paid under another id, with sequence number %d, so no transfer was sent; give each payment its own",
            reference,
            key,
            holder.getSequence());
      }
    } catch (ExecutionException | TimeoutException exception) {
      throw createUnavailableException(
          "it is unknown whether another transfer pays the reference %s of \"%s\""
              .formatted(reference, key));
    }
  }

  private CommandException createUnavailableException(String cause) {
    String lastError = client.getStatus().lastError();
    return new CommandException(
        ExitCodes.UNAVAILABLE,
        "%s%s, so this run sent no transfer; repeat it with the same ids"
            .formatted(cause, lastError.isEmpty() ? "" : " (" + lastError + ")"));
  }
}
