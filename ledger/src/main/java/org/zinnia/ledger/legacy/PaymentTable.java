package org.zinnia.ledger.legacy;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.UUID;
import org.zinnia.protocol.entry.Batch;

/**
 * Transfers as rows of gateway, sequence number and reference, in about 50 bytes each. A payment is
 * a gateway and a reference, and its number is the first row that has both.
 */
final class PaymentTable {
  static final int ABSENT = -1;

  private final IntArrayList gatewayIds = new IntArrayList();
  private final LongArrayList sequences = new LongArrayList();
  private final LongArrayList referenceHighs = new LongArrayList();
  private final LongArrayList referenceLows = new LongArrayList();
  private final long seed;

  /** The seeded ids of the gateways with a row. It stays in the cache, unlike the slots. */
  private final IntOpenHashSet gatewayKeys = new IntOpenHashSet();

  /** Open addressing with linear probing. A slot holds a row plus one, or 0 if it is empty. */
  private int[] sequenceSlots = new int[1];

  private int[] paymentSlots = new int[1];

  /** Senders must not have known {@code seed}, or they could force collisions. */
  PaymentTable(long seed) {
    this.seed = seed;
  }

  /** The entry must be a transfer whose number is not in the table. */
  void addTransfer(Batch batch, int index) {
    UUID reference = batch.getReference(index);
    gatewayIds.add(batch.getGatewayId(index));
    gatewayKeys.add(createGatewayKey(batch.getGatewayId(index)));
    sequences.add(batch.getSequence(index));
    referenceHighs.add(reference.getMostSignificantBits());
    referenceLows.add(reference.getLeastSignificantBits());
  }

  /** Call this after the last {@link #addTransfer} and before the first search. */
  void buildIndexes() {
    gatewayIds.trim();
    sequences.trim();
    referenceHighs.trim();
    referenceLows.trim();
    sequenceSlots = new int[HashCommon.arraySize(gatewayIds.size() + 1, 0.5f)];
    paymentSlots = new int[sequenceSlots.length];
    for (int row = gatewayIds.size() - 1; row >= 0; row--) {
      sequenceSlots[findSequenceSlot(gatewayIds.getInt(row), sequences.getLong(row))] = row + 1;
      paymentSlots[findPaymentSlot(row)] = row + 1;
    }
  }

  /** Returns the payment of the transfer under this sequence number, or {@link #ABSENT}. */
  int findPayment(int gatewayId, long sequence) {
    int row = sequenceSlots[findSequenceSlot(gatewayId, sequence)] - 1;
    return row == ABSENT ? ABSENT : paymentSlots[findPaymentSlot(row)] - 1;
  }

  /** Returns the payment, or {@link #ABSENT}. */
  int findPayment(int gatewayId, UUID reference) {
    if (!gatewayKeys.contains(createGatewayKey(gatewayId))) {
      return ABSENT;
    }
    long high = reference.getMostSignificantBits();
    return paymentSlots[findPaymentSlot(gatewayId, high, reference.getLeastSignificantBits())] - 1;
  }

  private int findSequenceSlot(int gatewayId, long sequence) {
    int mask = sequenceSlots.length - 1;
    int slot = computeHash(gatewayId, sequence, 0) & mask;
    for (int row = sequenceSlots[slot] - 1; row != ABSENT; row = sequenceSlots[slot] - 1) {
      if (sequences.getLong(row) == sequence && gatewayIds.getInt(row) == gatewayId) {
        break;
      }
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private int findPaymentSlot(int row) {
    return findPaymentSlot(
        gatewayIds.getInt(row), referenceHighs.getLong(row), referenceLows.getLong(row));
  }

  private int findPaymentSlot(int gatewayId, long high, long low) {
    int mask = paymentSlots.length - 1;
    int slot = computeHash(gatewayId, high, low) & mask;
    for (int row = paymentSlots[slot] - 1; row != ABSENT; row = paymentSlots[slot] - 1) {
      if (referenceLows.getLong(row) == low
          && referenceHighs.getLong(row) == high
          && gatewayIds.getInt(row) == gatewayId) {
        break;
      }
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private int createGatewayKey(int gatewayId) {
    return HashCommon.murmurHash3(gatewayId + (int) seed);
  }

  private int computeHash(int gatewayId, long first, long second) {
    long hash = HashCommon.murmurHash3(seed + gatewayId);
    return (int) HashCommon.murmurHash3(HashCommon.murmurHash3(hash + first) + second);
  }
}
