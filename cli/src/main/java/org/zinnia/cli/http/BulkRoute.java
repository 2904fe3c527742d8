package org.zinnia.cli.http;

import com.google.common.io.ByteSource;
import java.io.BufferedWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.option.WaitOptions;
import org.zinnia.cli.payment.BankDirectory;
import org.zinnia.cli.payment.CsvPaymentReader;
import org.zinnia.cli.payment.JsonPaymentReader;
import org.zinnia.cli.payment.KeyConflictException;
import org.zinnia.cli.payment.PacsMessage;
import org.zinnia.cli.payment.PacsReader;
import org.zinnia.cli.payment.Payment;
import org.zinnia.cli.payment.PaymentLookups;
import org.zinnia.cli.payment.PaymentResult;
import org.zinnia.cli.payment.PaymentRun;
import org.zinnia.cli.payment.ResultsCsv;
import org.zinnia.cli.payment.StatusReport;
import org.zinnia.client.Submission;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.receipt.Receipt;
import tools.jackson.core.JsonGenerator;

/**
 * Pays a JSON array, a CSV file or an ISO 20022 message with the checks of 'transfer submit', and
 * answers in the same format.
 */
record BulkRoute(LogAccess log, @Nullable Path settlementAccountsFile) {
  static final int MAXIMUM_BODY_LENGTH = 64 << 20;

  private static final String BODY_NAME = "the body";
  private static final String CSV_TYPE = "text/csv";
  private static final String XML_TYPE = "application/xml";

  /** A CSV row of 25 bytes becomes a payment of 400. */
  private static final int PARSED_BYTES_PER_BYTE = 16;

  /** A payment's lookup, result and row in the response. Its submission is counted separately. */
  private static final int PAYMENT_BYTES = 2 << 10;

  /**
   * The payments of a request.
   *
   * @param creationTimes by key, for the payments of a JSON array
   * @param createdAt for all others; in an array, the earliest
   */
  private record Content(
      String mediaType,
      List<Payment> payments,
      Map<String, Instant> creationTimes,
      Instant createdAt,
      @Nullable PacsMessage message) {}

  /** Blocks. */
  Response submitPayments(Request request) throws IOException, InterruptedException {
    WaitOptions wait = request.getWaitOptions();
    long parsedBytes = (long) PARSED_BYTES_PER_BYTE * request.body().length;
    request.memory().requireBytes(parsedBytes);
    Content content = readContent(request);
    int count = content.payments.size();
    request.memory().requireBytes((long) PAYMENT_BYTES * count + request.body().length);
    if (count > log.maximumOpenCount()) {
      throw new ProblemException(
          413,
          "the body has %d payments, and the gateway's limit is %d; split it"
              .formatted(count, log.maximumOpenCount()));
    }
    PaymentRun run;
    try {
      run = compareWithLog(content, request, wait);
    } catch (UnavailableException exception) {
      return reportResults(
          content,
          content.payments.stream().map(PaymentResult::createUnknown).toList(),
          Map.of(),
          wait,
          _ -> exception);
    }
    // A repeat of saved payments needs no capacity.
    log.requireCapacity(
        run.listResults().stream().filter(row -> row.result().receipt() == null).count());
    Map<String, Submission> submissions = new HashMap<>();
    Throwable failure = sendPayments(run, content, request, submissions);
    // Conflicts are read last, so that they cover each result that has one.
    List<PaymentResult> results = run.listResults();
    return reportResults(
        content,
        results,
        run.findConflicts(),
        wait,
        row -> {
          Submission submission = submissions.get(row.payment().idempotencyKey());
          return log.findCause(
              row.result(), submission == null ? failure : PaymentRun.findFailure(submission));
        });
  }

  /**
   * Adds each submission by its key, and waits. Returns why some payments were not sent, or null.
   */
  private @Nullable Throwable sendPayments(
      PaymentRun run, Content content, Request request, Map<String, Submission> submissions)
      throws InterruptedException {
    WaitOptions wait = request.getWaitOptions();
    try {
      List<Submission> sent =
          run.settlePayments(
              payment -> {
                String key = payment.idempotencyKey();
                Instant createdAt = content.creationTimes.getOrDefault(key, content.createdAt);
                Submission submission = run.submitPayment(log.client(), payment, createdAt);
                submissions.put(key, submission);
                return submission;
              },
              wait,
              _ -> {},
              request.disconnection()::isDone);
      // Otherwise no repeat would last until a row fails, as with TOO_OLD.
      if (wait.getTimeout().toSeconds() < SettlementWait.FIRST_RECEIPT_SECONDS) {
        new WaitOptions(wait.getFinality(), SettlementWait.FIRST_RECEIPT_SECONDS)
            .awaitSubmissions(
                sent,
                _ -> {},
                () ->
                    request.disconnection().isDone()
                        || sent.stream().allMatch(Submission::isSavedResultDone));
      }
      return null;
    } catch (RejectedExecutionException exception) {
      return exception;
    }
  }

  private Content readContent(Request request) throws IOException {
    Instant createdAt = JsonPaymentReader.parseCreationTime(request.findParameter("created_at"));
    boolean hasDecimalComma = request.getFlag("decimal_comma");
    ByteSource body = ByteSource.wrap(request.body());
    return switch (request.mediaType()) {
      case Response.JSON_TYPE -> {
        JsonPaymentReader.Orders orders = JsonPaymentReader.readOrders(request.body(), createdAt);
        yield new Content(
            Response.JSON_TYPE,
            orders.payments(),
            orders.creationTimes(),
            Collections.min(orders.creationTimes().values()),
            null);
      }
      case CSV_TYPE -> {
        Instant fileTime = JsonPaymentReader.requireCreationTime("parameter", createdAt);
        CsvPaymentReader reader =
            new CsvPaymentReader(listBanks(), log.getBank(), null, hasDecimalComma);
        List<Payment> payments = reader.readPayments(BODY_NAME, body);
        payments.forEach(
            payment -> Payment.checkDeadline(payment.id(), payment.transfer(), fileTime));
        yield new Content(CSV_TYPE, payments, Map.of(), fileTime, null);
      }
      case XML_TYPE, "text/xml" -> {
        BankDirectory banks = listBanks();
        if (settlementAccountsFile != null) {
          banks.readSettlementAccounts(settlementAccountsFile, null);
        }
        PacsMessage message = new PacsReader(banks).readMessage(BODY_NAME, body);
        InvalidDataException.require(
            createdAt == null || !message.creationTime().isExact(),
            "created_at is not for this message, whose creation time is its CreDtTm");
        yield new Content(
            XML_TYPE,
            message.payments(),
            Map.of(),
            message.creationTime().selectTime(createdAt),
            message);
      }
      default ->
          throw new ProblemException(
              415,
              "Content-Type is \"%s\"; expected %s, %s or %s"
                  .formatted(request.mediaType(), Response.JSON_TYPE, CSV_TYPE, XML_TYPE));
    };
  }

  /** A new member that this process does not know would be taken for the clearing house. */
  private BankDirectory listBanks() {
    return new BankDirectory(LogAccess.readReplicas(log.paymentQueries()::listEpochs).getMembers());
  }

  private PaymentRun compareWithLog(Content content, Request request, WaitOptions wait)
      throws InterruptedException {
    boolean hasStatedTime = request.findParameter("created_at") != null;
    log.accounts().checkPayments(content.payments, log.getBank());
    PaymentLookups lookups =
        new PaymentLookups(log.paymentQueries(), wait.getTimeout(), _ -> {}, request.isAbandoned());
    PaymentRun run;
    try {
      run =
          PaymentRun.lookUpPayments(
              content.payments, content.createdAt, content.creationTimes, log.gatewayId(), lookups);
    } catch (KeyConflictException conflict) {
      String detail = String.valueOf(conflict.getMessage());
      throw conflict.getReceipt().blockProof().isFinal()
          ? ProblemException.ofConflict(detail, conflict.getReceipt())
          : new UnavailableException(detail + ", and that receipt is not final");
    } catch (InvalidDataException refusal) {
      throw LogAccess.convertRefusal(refusal);
    }
    if (content.message != null) {
      run.checkSettlementDate(content.message.creationTime());
      if (!hasStatedTime) {
        run.checkMessageTime(content.message.creationTime(), lookups, "the parameter created_at");
      }
    }
    run.checkNewOrders(lookups, log.accounts());
    return run;
  }

  /** {@code failures} returns why a row was not sent or has failed, or null. */
  private Response reportResults(
      Content content,
      List<PaymentResult> results,
      Map<String, Receipt> conflicts,
      WaitOptions wait,
      Function<PaymentResult, @Nullable Throwable> failures)
      throws IOException {
    int statusCode =
        results.stream().allMatch(row -> row.isFinal() || wait.isSettled(row.result())) ? 200 : 202;
    if (content.mediaType.equals(Response.JSON_TYPE)) {
      return Response.ofJson(
          statusCode,
          Response.JSON_TYPE,
          json -> {
            json.writeStartArray();
            results.forEach(
                row ->
                    writeRow(
                        json,
                        row,
                        conflicts.get(row.payment().idempotencyKey()),
                        wait,
                        failures.apply(row)));
            json.writeEndArray();
          });
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (Writer writer =
        new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8))) {
      if (content.message == null) {
        ResultsCsv.writeResults(writer, results);
      } else {
        StatusReport.writeResults(writer, content.message, results);
      }
    }
    return new Response(statusCode, content.mediaType + "; charset=utf-8", output.toByteArray());
  }

  /** {@code conflict} is the operation that has the row's key or reference with other values. */
  private void writeRow(
      JsonGenerator json,
      PaymentResult row,
      @Nullable Receipt conflict,
      WaitOptions wait,
      @Nullable Throwable failure) {
    json.writeStartObject().writeStringProperty("key", row.payment().idempotencyKey());
    if (conflict != null) {
      // REJECTED would invite another payment, although the order can be paid with other values.
      json.writeStringProperty("outcome", "CONFLICT").writeStringProperty("finality", "FINAL");
      ResultJson.writeEntry(json.writeName("existing"), conflict);
    } else if (wait.isSettled(row.result())) {
      ResultJson.writeDecidedFields(json, row.result());
    } else if (row.failure() == PaymentResult.Failure.TOO_OLD) {
      ResultJson.writeUnknownFields(json, UnknownReason.TOO_OLD, "");
    } else {
      ResultJson.writeUnknownFields(
          json, UnknownReason.classifyResult(row.result(), failure), log.describeCause(failure));
    }
    json.writeEndObject();
  }
}
