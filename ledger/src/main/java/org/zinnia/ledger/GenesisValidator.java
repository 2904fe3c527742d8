package org.zinnia.ledger;

import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.SignatureVerifier;

public final class GenesisValidator {
  private GenesisValidator() {}
  public static void validate(Genesis genesis, SignatureVerifier verifier) { throw new UnsupportedOperationException(); }
}
