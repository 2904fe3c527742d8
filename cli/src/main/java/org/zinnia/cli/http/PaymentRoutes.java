package org.zinnia.cli.http;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.Inputs;
import org.zinnia.cli.option.WaitOptions;
import org.zinnia.cli.payment.DuplicatePayments;
import org.zinnia.cli.payment.JsonPaymentReader;
import org.zinnia.cli.payment.OrderLookups;
import org.zinnia.cli.payment.Payment;
import org.zinnia.cli.payment.PaymentRun;
import org.zinnia.client.PaymentConflictException;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.receipt.Receipt;
import tools.jackson.core.JsonGenerator;

/**
 * Pays, cancels and finds single payments. Only a result that {@link WaitOptions#isSettled} is 200.
 * Every other valid request is 202 with UNKNOWN, so that no response invites a second payment.
 *
 * @param readExecutor runs blocking reads
 */
record PaymentRoutes(LogAccess log, Executor readExecutor) {
  private static final long POLL_MILLIS = 100;

  /** What a request asks of its response. {@code key} is null in a search by reference. */
  private record Reply(@Nullable String key, WaitOptions waitOptions, boolean hasReceipt) {}

  CompletableFuture<Response> submitPayment(Request request) {
    String key = JsonPaymentReader.parseKey(request.pathParameter());
    Reply reply = new Reply(key, request.getWaitOptions(), request.getFlag("receipt"));
    JsonPaymentReader.Order order = JsonPaymentReader.readOrder(key, request.body());
    Payment payment = order.payment();
    return CompletableFuture.runAsync(
            () -> log.accounts().checkPayments(List.of(payment), log.getBank()),
            log.accounts().isCheckLocal(payment) ? Runnable::run : readExecutor)
        .thenCompose(
            _ ->
                awaitSubmission(
                    request,
                    reply,
                    log.client().submit(key, payment.transfer(), order.createdAt())))
        .exceptionally(failure -> reportUnavailability(reply, failure));
  }

  CompletableFuture<Response> cancelPayment(Request request) {
    String key = JsonPaymentReader.parseKey(request.pathParameter());
    Reply reply = new Reply(key, request.getWaitOptions(), request.getFlag("receipt"));
    Instant createdAt = JsonPaymentReader.readCreationTime(request.body());
    Submission submission = log.client().cancel(key, createdAt);
    return awaitSettlement(request, reply, submission)
        .thenApplyAsync(_ -> reportKeyResult(reply, submission), request.loop());
  }

  CompletableFuture<Response> getPayment(Request request) {
    String key = JsonPaymentReader.parseKey(request.pathParameter());
    Reply reply = new Reply(key, request.getWaitOptions(), true);
    Instant createdAt = JsonPaymentReader.parseCreationTime(request.findParameter("created_at"));
    return CompletableFuture.supplyAsync(
            () ->
                LogAccess.readReplicas(
                    () ->
                        OrderLookups.findOrder(
                            log.paymentQueries(), EntryId.fromKey(key), createdAt)),
            readExecutor)
        .thenCompose(lookup -> followLookup(request, reply, lookup))
        .exceptionally(failure -> reportUnavailability(reply, failure));
  }

  /** Blocks. Each bank can pay a reference once, so the response lists the further payments. */
  Response findReference(Request request) throws InterruptedException {
    String text = request.findParameter("reference");
    if (text == null) {
      throw new InvalidDataException("parameter reference is missing");
    }
    UUID reference =
        Payment.requireReference("reference", Inputs.parseReference("reference", text));
    Reply reply = new Reply(null, request.getWaitOptions(), true);
    long deadlineNanos = System.nanoTime() + reply.waitOptions.getTimeout().toNanos();
    while (true) {
      PaymentLookup lookup;
      try {
        lookup =
            LogAccess.readReplicas(() -> log.paymentQueries().findPaymentByReference(reference));
      } catch (UnavailableException exception) {
        return reportUnavailability(reply, exception);
      }
      if (lookup.receipt() == null) {
        return reportUnknown(reply, UnknownReason.NOT_FOUND, "");
      }
      if (reply.waitOptions.isSettled(lookup.getResult())) {
        return reportDecided(
            reply,
            lookup.getResult(),
            json -> {
              json.writeArrayPropertyStart("other_payments");
              lookup.receipts().stream()
                  .skip(1)
                  .forEach(other -> ResultJson.writeEntry(json, other));
              json.writeEndArray();
            });
      }
      if (System.nanoTime() - deadlineNanos >= 0 || request.isAbandoned().getAsBoolean()) {
        return reportResult(reply, lookup.getResult(), null);
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  private CompletableFuture<Response> followLookup(
      Request request, Reply reply, PaymentLookup lookup) {
    Receipt receipt = lookup.receipt();
    if (receipt == null) {
      UnknownReason reason = lookup.isTooOld() ? UnknownReason.TOO_OLD : UnknownReason.NOT_FOUND;
      return CompletableFuture.completedFuture(reportUnknown(reply, reason, ""));
    }
    if (reply.waitOptions.isSettled(lookup.getResult())) {
      return reportLookupResult(reply, lookup.getResult(), null);
    }
    Submission watch;
    try {
      watch = log.client().watchReceipt(receipt);
    } catch (RejectedExecutionException limit) {
      return CompletableFuture.completedFuture(
          reportUnknown(
              reply, UnknownReason.NOT_FINAL, "the gateway cannot wait for further receipts"));
    }
    return awaitSettlement(request, reply, watch)
        .thenComposeAsync(
            _ ->
                reportLookupResult(
                    reply, PaymentRun.getResult(watch), PaymentRun.findFailure(watch)),
            request.loop());
  }

  /** Unlike a submission's, the result of a lookup lacks the payment of a duplicate's reference. */
  private CompletableFuture<Response> reportLookupResult(
      Reply reply, SubmissionResult result, @Nullable Throwable failure) {
    if (DuplicatePayments.findUncomparedReference(result) == null
        || !reply.waitOptions.isSettled(result)) {
      return CompletableFuture.completedFuture(reportResult(reply, result, failure));
    }
    return CompletableFuture.supplyAsync(
        () -> {
          SubmissionResult compared =
              LogAccess.readReplicas(
                  () -> DuplicatePayments.lookUpPayment(log.paymentQueries(), result));
          return reportResult(reply, compared, failure);
        },
        readExecutor);
  }

  private CompletableFuture<Response> awaitSubmission(
      Request request, Reply reply, Submission submission) {
    long startNanos = System.nanoTime();
    return awaitSettlement(request, reply, submission)
        .thenApplyAsync(
            endNanos -> {
              Throwable failure = PaymentRun.findFailure(submission);
              if (failure instanceof PaymentConflictException conflict) {
                throw ProblemException.ofConflict(
                    "the %s was used with other values, and this request has paid nothing: %s"
                        .formatted(
                            conflict.isReferenceConflict() ? "reference" : "key",
                            PaymentRun.describeEntry(conflict.getReceipt())),
                    conflict.getReceipt());
              }
              return reportResult(reply, submission.getCurrentResult(), failure)
                  .withHeader(
                      "Server-Timing",
                      "log;dur=" + TimeUnit.NANOSECONDS.toMicros(endNanos - startNanos) / 1e3);
            },
            request.loop());
  }

  private CompletableFuture<Long> awaitSettlement(
      Request request, Reply reply, Submission submission) {
    return SettlementWait.startWait(request, reply.waitOptions, submission, log.monitor());
  }

  /** A request that names only a key gets the key's result, whichever operation has used it. */
  private Response reportKeyResult(Reply reply, Submission submission) {
    return reportResult(
        reply, PaymentRun.getResult(submission), PaymentRun.findFailure(submission));
  }

  private Response reportResult(Reply reply, SubmissionResult result, @Nullable Throwable failure) {
    if (reply.waitOptions.isSettled(result)) {
      return reportDecided(reply, result, _ -> {});
    }
    Throwable cause = log.findCause(result, failure);
    return reportUnknown(
        reply, UnknownReason.classifyResult(result, cause), log.describeCause(cause));
  }

  private Response reportDecided(
      Reply reply, SubmissionResult result, Consumer<JsonGenerator> furtherFields) {
    return Response.ofJson(
        200,
        Response.JSON_TYPE,
        json -> {
          ResultJson.writeOptional(json.writeStartObject(), "key", reply.key);
          ResultJson.writeDecidedFields(json, result);
          furtherFields.accept(json);
          if (reply.hasReceipt) {
            Receipt receipt = Objects.requireNonNull(result.receipt());
            json.writeName("receipt")
                .writeTree(
                    Documents.toJson(ReceiptDocument.of(receipt, log.runtime().getHistory())));
          }
          json.writeEndObject();
        });
  }

  /** Rethrows any failure but {@link UnavailableException}. */
  private Response reportUnavailability(Reply reply, Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof UnavailableException) {
      return reportResult(reply, SubmissionResult.UNKNOWN, cause);
    }
    throw ProblemException.classifyFailure(failure);
  }

  private static Response reportUnknown(Reply reply, UnknownReason reason, String cause) {
    return Response.ofJson(
        202,
        Response.JSON_TYPE,
        json -> {
          ResultJson.writeOptional(json.writeStartObject(), "key", reply.key);
          ResultJson.writeUnknownFields(json, reason, cause);
          json.writeEndObject();
        });
  }
}
