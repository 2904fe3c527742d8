package org.zinnia.protocol.committee;

import java.util.List;
import org.zinnia.protocol.crypto.PublicKey;

/** Who may sign a kind of certificate, and which sets of signers are enough. */
public interface SignerRule {
  /** Returns the keys that may sign for {@code bank}; none if it has no seat. */
  List<PublicKey> getKeys(int bank);

  boolean isSufficient(BankSet signers);
}
