package org.zinnia.protocol.entry;

/**
 * What executes once in the log: a payment id of a bank, or a sequence number of a gateway.
 *
 * @param owner the bank's id for a payment id, and the gateway's id for a sequence number
 */
public record EntryKey(int owner, EntryId id) implements Comparable<EntryKey> {
  /** Returns the key of the entry that {@code gatewayId} sends with {@code id}. */
  public static EntryKey of(int gatewayId, EntryId id) {
    return new EntryKey(id.isSequence() ? gatewayId : Ids.getGatewayBank(gatewayId), id);
  }

  public int getBank() {
    return id.isSequence() ? Ids.getGatewayBank(owner) : owner;
  }

  /** A hash table uses this order if a sender chooses ids with equal hash codes. */
  @Override
  public int compareTo(EntryKey other) {
    return owner != other.owner ? Integer.compare(owner, other.owner) : id.compareTo(other.id);
  }

  /** Returns {@code BANK/ID}, or {@code BANK:INDEX/SEQUENCE}. */
  @Override
  public String toString() {
    return (id.isSequence() ? Ids.formatGatewayId(owner) : Integer.toString(owner)) + "/" + id;
  }
}
