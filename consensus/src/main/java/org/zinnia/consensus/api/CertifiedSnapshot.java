package org.zinnia.consensus.api;

import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.Certificate;

/** The ledger state that {@code checkpoint}, a CONFIRM certificate, certifies. */
public record CertifiedSnapshot(Certificate checkpoint, LedgerSnapshot snapshot) {}
