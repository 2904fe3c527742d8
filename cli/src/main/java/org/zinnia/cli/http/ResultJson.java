package org.zinnia.cli.http;

import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.payment.Payment;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;
import tools.jackson.core.JsonGenerator;

/** Writes the schemas Entry and Result of openapi.json. */
final class ResultJson {
  private ResultJson() {}

  static void writeEntry(JsonGenerator json, Receipt receipt) {
    writeEntryFields(json.writeStartObject(), receipt);
    json.writeEndObject();
  }

  static void writeEntryFields(JsonGenerator json, Receipt receipt) {
    SubmissionResult result = new SubmissionResult(receipt, null, null);
    BlockHeader header = receipt.blockProof().header();
    json.writeStringProperty("outcome", result.getOutcome().name())
        .writeStringProperty("finality", Objects.requireNonNull(result.getFinality()).name());
    writeOptional(json, "reason", result.getReason());
    if (receipt.content().operation() instanceof Operation.Transfer transfer) {
      json.writeStringProperty("debit_account", Ids.formatAccountId(transfer.debitAccount()))
          .writeStringProperty("credit_account", Ids.formatAccountId(transfer.creditAccount()))
          .writeStringProperty("amount", Long.toString(transfer.amount()));
      if (!transfer.reference().equals(Payment.NO_REFERENCE)) {
        json.writeStringProperty("reference", transfer.reference().toString());
      }
      if (transfer.notAfterMillis() != null) {
        json.writeStringProperty(
            "not_after", Instant.ofEpochMilli(transfer.notAfterMillis()).toString());
      }
    }
    json.writeStringProperty("payment_id", receipt.content().id().toString())
        .writeStringProperty("gateway", Ids.formatGatewayId(receipt.content().gatewayId()))
        .writeNumberProperty("height", header.height())
        .writeStringProperty("time", Instant.ofEpochMilli(header.timestampMillis()).toString());
  }

  /** {@code result} must have a receipt. */
  static void writeDecidedFields(JsonGenerator json, SubmissionResult result) {
    writeEntryFields(json, Objects.requireNonNull(result.receipt()));
    writeOptional(json, "disposition", result.disposition());
    writeOptional(json, "comparison", result.getComparison());
    if (result.payingReceipt() != null) {
      writeEntry(json.writeName("paid_by"), result.payingReceipt());
    }
  }

  static void writeUnknownFields(JsonGenerator json, UnknownReason reason, String cause) {
    json.writeStringProperty("outcome", SubmissionResult.Kind.UNKNOWN.name())
        .writeNullProperty("finality")
        .writeStringProperty("reason", reason.name())
        .writeStringProperty(
            "detail", cause.isEmpty() ? reason.advice : reason.advice + " Cause: " + cause);
  }

  static void writeOptional(JsonGenerator json, String name, @Nullable Object value) {
    if (value != null) {
      json.writeStringProperty(name, value.toString());
    }
  }
}
