package org.zinnia.promises.client;

import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Event.Verdict;
import org.zinnia.promises.record.Execution;
import org.zinnia.promises.record.Transfer;
import org.zinnia.protocol.entry.EntryId;
import tools.jackson.databind.JsonNode;

/** Reads the responses of the HTTP gateway. */
final class HttpResults {
  private HttpResults() {}

  /** Returns a failure for a response that the OpenAPI document does not allow. */
  static Event parseResult(Event.Request request, int status, JsonNode body, boolean acceptsSaved) {
    String outcome = body.path("outcome").asString("");
    if (status == 409 || outcome.equals("CONFLICT")) {
      return new Event.Result(
          request.id(), Verdict.CONFLICT, null, parseOptionalEntry(body.get("existing")), "");
    }
    if (status == 503 || (status == 202 && outcome.equals("UNKNOWN"))) {
      Verdict verdict =
          switch (body.path("reason").asString("")) {
            case "NOT_FOUND" -> Verdict.NOT_FOUND;
            case "TOO_OLD" -> Verdict.TOO_OLD;
            default -> Verdict.UNKNOWN;
          };
      return new Event.Result(request.id(), verdict, body.toString());
    }
    if ((status == 200 || status == 202) && body.has("payment_id")) {
      Execution execution = parseEntry(body);
      if (execution.isFinal() || (acceptsSaved && execution.isApplied())) {
        return new Event.Result(
            request.id(), Verdict.EXECUTED, execution, parseOptionalEntry(body.get("paid_by")), "");
      }
    }
    return new Event.Failure(request + " has the status " + status + " and the body " + body);
  }

  static Event.Batch parseBatch(long requestId, JsonNode body) {
    List<Execution> transfers = new ArrayList<>();
    List<Event.Reversal> reversals = new ArrayList<>();
    Long withdrawnHeight = null;
    for (JsonNode event : body.required("events")) {
      switch (event.required("type").asString()) {
        case "transfer" -> transfers.add(parseEntry(event));
        case "reversal" -> {
          // The gateway can join several batches, so a reversal can follow its own transfer.
          Execution displaced = parseEntry(event);
          transfers.removeIf(displaced::isSameAs);
          reversals.add(
              new Event.Reversal(displaced, parseOptionalEntry(event.get("current")), null));
        }
        default -> withdrawnHeight = event.required("height").asLong();
      }
    }
    return new Event.Batch(
        requestId,
        transfers,
        reversals,
        body.required("may_repeat").asBoolean(),
        withdrawnHeight,
        body.path("complete_height").asLong(0),
        body.required("cursor").asString());
  }

  private static @Nullable Execution parseOptionalEntry(@Nullable JsonNode entry) {
    return entry == null || entry.isNull() ? null : parseEntry(entry);
  }

  /** An event's id ends with the hash of its block. An admin entry has a decimal payment id. */
  private static Execution parseEntry(JsonNode entry) {
    String outcome = entry.required("outcome").asString();
    String eventId = entry.path("id").asString("");
    String gateway = entry.required("gateway").asString();
    String paymentId = entry.required("payment_id").asString();
    boolean isAdmin = Transfer.parseIndex(gateway) == 0;
    return new Execution(
        Transfer.parseBank(gateway)
            + "/"
            + (isAdmin ? EntryId.ofSequence(Long.parseLong(paymentId)).toHex() : paymentId),
        entry.hasNonNull("amount")
            ? new Transfer(
                entry.required("debit_account").asString(),
                entry.required("credit_account").asString(),
                entry.required("amount").asLong(),
                entry.required("reference").asString(),
                entry.hasNonNull("not_after") ? parseMillis(entry.get("not_after")) : null)
            : null,
        outcome.equals("REJECTED") ? entry.required("reason").asString() : outcome,
        Execution.UNKNOWN_EPOCH,
        entry.required("height").asLong(),
        eventId.isEmpty()
            ? null
            : new Execution.Block(
                eventId
                    .substring(eventId.lastIndexOf('/') + 1)
                    .substring(0, Execution.Block.HASH_LENGTH),
                parseMillis(entry.required("time")),
                false,
                0),
        entry.required("finality").asString().equals("FINAL"),
        null);
  }

  private static long parseMillis(JsonNode time) {
    return OffsetDateTime.parse(time.asString()).toInstant().toEpochMilli();
  }
}
