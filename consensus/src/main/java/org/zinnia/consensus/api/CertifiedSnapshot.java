package org.zinnia.consensus.api;

import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.Certificate;

/** The ledger state that {@code checkpoint}, a CONFIRM certificate, certifies. */
public record CertifiedSnapshot(Certificate checkpoint, LedgerSnapshot snapshot) {
  /** Computes the state root unless the snapshot has done so before. */
  public boolean hasCertifiedRoot() {
    return snapshot.getStateRoot().equals(checkpoint.statement().dataDigest());
  }
}
