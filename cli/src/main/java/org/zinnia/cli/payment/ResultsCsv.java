package org.zinnia.cli.payment;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.zinnia.client.SubmissionResult;
import org.zinnia.node.report.CsvWriter;
import org.zinnia.protocol.receipt.Receipt;
import tools.jackson.dataformat.csv.CsvMapper;

/** The results of a payment file as CSV in UTF-8, in the order of the file. */
public final class ResultsCsv {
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
          "sequence",
          "height",
          "repeated");

  private ResultsCsv() {}

  public static byte[] formatResults(List<PaymentResult> results) {
    return new CsvMapper()
        .writeValueAsBytes(
            Stream.concat(Stream.of(COLUMNS), results.stream().map(ResultsCsv::formatRow))
                .toList());
  }

  private static List<String> formatRow(PaymentResult row) {
    Payment payment = row.payment();
    PaymentResult.Submitted submitted = row instanceof PaymentResult.Submitted sent ? sent : null;
    SubmissionResult result = submitted == null ? SubmissionResult.UNKNOWN : submitted.result();
    Receipt receipt = result.receipt();
    return List.of(
        CsvWriter.escapeFormula(payment.id()),
        row.getStatus().name(),
        row.getOutcome().name(),
        Objects.toString(row.getReason(), ""),
        Objects.toString(result.getFinality(), ""),
        Objects.toString(result.disposition(), ""),
        Amounts.convertToDecimal(payment.transfer().amount(), payment.currency()).toPlainString(),
        payment.currency().getCurrencyCode(),
        payment.transfer().reference().toString(),
        submitted == null || submitted.sequence() < 0 ? "" : Long.toString(submitted.sequence()),
        receipt == null ? "" : Long.toString(receipt.blockProof().header().height()),
        Boolean.toString(row.isRepeated()));
  }
}
