package org.zinnia.consensus.port;

import org.zinnia.ledger.LedgerSnapshot;
import org.zinnia.protocol.chain.Certificate;

/** The ledger state that {@code checkpoint}, a CONFIRM certificate, certifies. */
public record CertifiedSnapshot(Certificate checkpoint, LedgerSnapshot snapshot) {}
