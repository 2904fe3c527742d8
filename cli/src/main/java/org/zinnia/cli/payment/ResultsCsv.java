package org.zinnia.cli.payment;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.zinnia.client.SubmissionResult;
import org.zinnia.node.report.CsvWriter;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.SequenceWriter;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.dataformat.csv.CsvMapper;

/** The results of a payment file as CSV, in the order of the file. */
public final class ResultsCsv {
  private static final int CHUNK_ROW_COUNT = 8_192;
  private static final List<String> COLUMNS =
      List.of(
          "id",
          "status",
          "outcome",
          "reason",
          "finality",
          "disposition",
          "amount",
          "currency",
          "reference",
          "payment_id",
          "height",
          "repeated",
          "idempotency_key",
          "comparison");

  private ResultsCsv() {}

  /** Closes {@code output}. */
  public static void writeResults(Writer output, List<PaymentResult> results) throws IOException {
    try (SequenceWriter rows =
        new CsvMapper()
            .writer()
            .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .writeValues(output)) {
      rows.write(COLUMNS);
      for (List<PaymentResult> chunk : Lists.partition(results, CHUNK_ROW_COUNT)) {
        chunk.parallelStream().map(ResultsCsv::formatRow).toList().forEach(rows::write);
      }
    } catch (JacksonException exception) {
      throw new IOException(exception.getOriginalMessage(), exception);
    }
  }

  private static List<String> formatRow(PaymentResult row) {
    Payment payment = row.payment();
    SubmissionResult result = row.result();
    Receipt receipt = result.receipt();
    // An imported transfer has the reference that its gateway derived.
    UUID reference =
        receipt != null && receipt.content().operation() instanceof Operation.Transfer executed
            ? executed.reference()
            : payment.transfer().reference();
    return List.of(
        CsvWriter.escapeFormula(payment.id()),
        row.getStatus().name(),
        row.getOutcome().name(),
        Objects.toString(row.getReason(), ""),
        Objects.toString(result.getFinality(), ""),
        Objects.toString(result.disposition(), ""),
        Amounts.convertToDecimal(payment.transfer().amount(), payment.currency()).toPlainString(),
        payment.currency().getCurrencyCode(),
        reference.equals(Payment.NO_REFERENCE) ? "" : reference.toString(),
        EntryId.fromKey(payment.idempotencyKey()).toHex(),
        receipt == null ? "" : Long.toString(receipt.blockProof().header().height()),
        Boolean.toString(row.isRepeated()),
        CsvWriter.escapeFormula(payment.idempotencyKey()),
        Objects.toString(result.getComparison(), ""));
  }
}
