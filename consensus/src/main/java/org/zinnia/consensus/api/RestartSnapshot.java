package org.zinnia.consensus.api;

import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.BlockId;

/**
 * The ledger state that this replica computed after block {@code id}. No certificate covers it, so
 * it only shortens a restart: it is never served, and a recovery can displace its block.
 */
public record RestartSnapshot(BlockId id, LedgerSnapshot snapshot) {}
