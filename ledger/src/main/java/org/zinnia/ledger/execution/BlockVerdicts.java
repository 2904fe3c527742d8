package org.zinnia.ledger.execution;

import org.zinnia.ledger.api.LimitFinality;
import org.zinnia.ledger.payments.PaymentVerdicts;
import org.zinnia.ledger.signature.SignatureVerdicts;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;

/**
 * What the execution of one block takes from outside the replicated state, or from fields that a
 * content-only block lacks.
 */
public record BlockVerdicts(
    SignatureVerdicts signatures,
    LimitFinality finality,
    PaymentVerdicts payments,
    HorizonVerdicts horizons) {
  /** Decides whether the group of an entry names a valid horizon. */
  @FunctionalInterface
  public interface HorizonVerdicts {
    boolean isValid(Batch batch, int index, int position);
  }

  /** Takes all but {@code payments} from the outcomes. */
  public static BlockVerdicts fromOutcomes(byte[] certifiedOutcomes, PaymentVerdicts payments) {
    byte wrongHorizonCode = Outcome.SKIPPED_WRONG_HORIZON.getCode();
    return new BlockVerdicts(
        SignatureVerdicts.fromOutcomes(certifiedOutcomes),
        LimitFinality.fromOutcomes(certifiedOutcomes),
        payments,
        (_, _, position) -> certifiedOutcomes[position] != wrongHorizonCode);
  }
}
