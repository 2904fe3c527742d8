package org.zinnia.cli.payment;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.zinnia.client.SubmissionResult;
import tools.jackson.databind.node.ObjectNode;

/** The totals that the command prints for a payment file. */
public final class PaymentSummary {
  private PaymentSummary() {}

  public static void putTotals(ObjectNode json, List<Payment> payments) {
    Map<String, BigDecimal> totals = new TreeMap<>();
    for (Payment payment : payments) {
      totals.merge(
          payment.currency().getCurrencyCode(),
          Amounts.convertToDecimal(payment.transfer().amount(), payment.currency()),
          BigDecimal::add);
    }
    ObjectNode totalsJson = json.put("transfer_count", payments.size()).putObject("total");
    totals.forEach((currency, total) -> totalsJson.put(currency, total.toPlainString()));
  }

  public static void putCounts(ObjectNode json, List<PaymentResult> results) {
    for (SubmissionResult.Kind kind : SubmissionResult.Kind.values()) {
      json.put(
          kind.name().toLowerCase(Locale.ROOT) + "_count",
          results.stream().filter(row -> row.getOutcome() == kind).count());
    }
    json.put("final_count", results.stream().filter(PaymentResult::isFinal).count())
        .put("repeated_count", results.stream().filter(PaymentResult::isRepeated).count());
  }
}
