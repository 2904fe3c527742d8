package org.zinnia.ledger.signature;

import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;

/** Decides whether an entry of one block is signed by a key. */
@FunctionalInterface
public interface SignatureVerdicts {
  /** {@code position} is the entry's index within the whole block. */
  boolean isSigned(Batch batch, int index, int position, PublicKey key);

  /** An entry that reaches the signature check has this one outcome if the check fails. */
  static SignatureVerdicts fromOutcomes(byte[] certifiedOutcomes) {
    byte invalidCode = Outcome.SKIPPED_INVALID_SIGNATURE.getCode();
    return (_, _, position, _) -> certifiedOutcomes[position] != invalidCode;
  }
}
