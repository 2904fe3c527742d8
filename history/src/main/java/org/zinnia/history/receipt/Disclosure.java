package org.zinnia.history.receipt;

import java.util.function.IntPredicate;
import org.zinnia.protocol.entry.Abort;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** What a bank may learn about the entries of others. */
public final class Disclosure {
  private Disclosure() {}

  /**
   * Returns {@code proof} without its current receipt if that is for other content, which the
   * caller's bank did not send and which did not credit it. A cancel has no payment to hide. The
   * disposition stays the same.
   */
  public static ReversalProof restrictReversal(ReversalProof proof, IntPredicate isCallerBank) {
    Receipt current = proof.current();
    boolean isVisible =
        current == null
            || current.content().operation() instanceof Operation.Cancel
            || Abort.isGap(current.content())
            || current.content().isSamePayment(proof.displacedReceipt().content())
            || isCallerBank.test(Ids.getGatewayBank(current.content().gatewayId()))
            || (current.outcome() == Outcome.APPLIED
                && current.content().operation() instanceof Operation.Transfer transfer
                && isCallerBank.test(Ids.getAccountBank(transfer.creditAccount())));
    return isVisible
        ? proof
        : new ReversalProof(proof.displacedReceipt(), proof.displacement(), proof.proofs(), null);
  }
}
