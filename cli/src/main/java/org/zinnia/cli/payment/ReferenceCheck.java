package org.zinnia.cli.payment;

import java.time.Duration;
import java.util.HashMap;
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
 * Keeps a reference that the user states to one payment. The log has no idempotency keys, so a
 * journal that is completed from it cannot tell two payments with one reference apart.
 */
public record ReferenceCheck(GatewayClient client, Duration timeout) {
  private record Lookup(Operation.Transfer transfer, Future<@Nullable Submission> holder) {}

  /**
   * Throws if a new idempotency key has the reference of another transfer, unless that has failed
   * finally. Sends nothing.
   */
  public void checkTransfers(Map<String, Operation.Transfer> transfersByKey)
      throws InterruptedException {
    Map<UUID, String> keysByReference = new HashMap<>();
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
