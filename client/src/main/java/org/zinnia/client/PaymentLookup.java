package org.zinnia.client;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.receipt.Receipt;

/**
 * The answer to a lookup. Finding nothing proves nothing: only a final cancel or rejection makes it
 * safe to pay another way.
 *
 * @param receipts verified, and saved or final. A key has at most one. Each bank can pay a
 *     reference once; the caller's own payment comes first, and then the newest.
 * @param height the height up to which the answering replicas have searched; unverified
 * @param isTooOld whether the key's entry is withheld, because it can be that of a later order than
 *     the one with the stated creation time. <b>That order may be paid.</b>
 */
public record PaymentLookup(List<Receipt> receipts, long height, boolean isTooOld) {
  public PaymentLookup {
    receipts = List.copyOf(receipts);
  }

  public PaymentLookup(List<Receipt> receipts, long height) {
    this(receipts, height, false);
  }

  /** Returns the first of {@link #receipts}, or null if none was found. */
  public @Nullable Receipt receipt() {
    return receipts.isEmpty() ? null : receipts.getFirst();
  }

  /** Returns the outcome and finality of {@link #receipt}; UNKNOWN if none was found. */
  public SubmissionResult getResult() {
    return new SubmissionResult(receipt(), null, null);
  }
}
