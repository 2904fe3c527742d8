package org.zinnia.protocol.memory;

/**
 * The heap that a ledger's state takes.
 *
 * @param balanceBytes one copy of the arrays of balances, which {@link StateMemory} can keep
 *     outside the heap
 * @param otherBytes the registries, and the tables of pages with their hashes, for all snapshots
 * @param signatureTableBytes the precomputed tables of the gateways' keys
 */
public record StateSize(long balanceBytes, long otherBytes, long signatureTableBytes) {
  public static final StateSize EMPTY = new StateSize(0, 0);

  public StateSize(long balanceBytes, long otherBytes) {
    this(balanceBytes, otherBytes, 0);
  }

  public StateSize withSignatureTableBytes(long byteCount) {
    return new StateSize(balanceBytes, otherBytes, byteCount);
  }

  public long getLedgerBytes() {
    return balanceBytes + otherBytes;
  }
}
