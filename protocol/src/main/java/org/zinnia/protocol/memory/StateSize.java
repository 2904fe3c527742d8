package org.zinnia.protocol.memory;

/**
 * The heap that a ledger's state takes.
 *
 * @param balanceBytes one copy of the arrays of balances, which a node can keep outside the heap
 * @param otherBytes the registries, and the tables of pages with their hashes, for all snapshots
 */
public record StateSize(long balanceBytes, long otherBytes) {
  public static final StateSize EMPTY = new StateSize(0, 0);

  public long getTotalBytes() {
    return balanceBytes + otherBytes;
  }
}
