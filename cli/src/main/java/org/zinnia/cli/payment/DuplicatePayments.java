package org.zinnia.cli.payment;

import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.QueryClient;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.read.KeyReuse;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/** Completes a DUPLICATE_REPAYMENT that a lookup has found with the payment of its reference. */
public final class DuplicatePayments {
  private DuplicatePayments() {}

  /** Returns the reference to look up, or null unless {@code result} lacks its payment. */
  public static @Nullable UUID findUncomparedReference(SubmissionResult result) {
    return result.getComparison() == SubmissionResult.Comparison.NOT_COMPARED
            && result.receipt() != null
            && result.receipt().content().operation() instanceof Operation.Transfer transfer
        ? transfer.reference()
        : null;
  }

  /**
   * Returns {@code result} with the payment that it lacks, if any. The lookup names the paying
   * bank, so a stale replica's final receipt answers it.
   */
  public static SubmissionResult lookUpPayment(QueryClient queries, SubmissionResult result) {
    UUID reference = findUncomparedReference(result);
    if (reference == null) {
      return result;
    }
    int bank = Objects.requireNonNull(result.receipt()).content().getKey().getBank();
    return attachPayment(
        result, queries.findPaymentsByReference(bank, List.of(reference)).getFirst());
  }

  /** {@code lookup} is that of the reference. */
  static SubmissionResult attachPayment(SubmissionResult result, PaymentLookup lookup) {
    Receipt duplicate = result.receipt();
    Receipt paying = lookup.receipt();
    return duplicate != null
            && paying != null
            && paying.blockProof().isFinal()
            && !KeyReuse.isLaterPayment(paying, duplicate)
            && paying.content().getKey().getBank() == duplicate.content().getKey().getBank()
        ? new SubmissionResult(duplicate, result.disposition(), result.previousOutcome(), paying)
        : result;
  }
}
