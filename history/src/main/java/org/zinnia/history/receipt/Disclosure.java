package org.zinnia.history.receipt;

import java.util.function.IntPredicate;
import org.zinnia.protocol.entry.Abort;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** What a bank may learn about the entries of others. */
public final class Disclosure {
  private Disclosure() {}

  /** Returns {@code proof} without a current receipt that is not visible. Its disposition stays. */
  public static ReversalProof restrictReversal(ReversalProof proof, IntPredicate isCallerBank) {
    Receipt current = proof.current();
    return current == null
            || isVisible(
                proof.displacedReceipt().content(),
                current.content(),
                current.outcome(),
                isCallerBank)
        ? proof
        : new ReversalProof(proof.displacedReceipt(), proof.displacement(), proof.proofs(), null);
  }

  /**
   * Returns false if {@code current} is another payment than {@code displaced}, which the caller's
   * bank did not send and which did not credit it. A cancel has no payment to hide.
   */
  public static boolean isVisible(
      EntryContent displaced, EntryContent current, Outcome outcome, IntPredicate isCallerBank) {
    return current.operation() instanceof Operation.Cancel
        || Abort.isGap(current)
        || current.isSamePayment(displaced)
        || isCallerBank.test(Ids.getGatewayBank(current.gatewayId()))
        || (outcome == Outcome.APPLIED
            && current.operation() instanceof Operation.Transfer transfer
            && isCallerBank.test(Ids.getAccountBank(transfer.creditAccount())));
  }
}
