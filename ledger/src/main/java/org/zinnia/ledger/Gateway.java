package org.zinnia.ledger;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;

/** The mutable state of a gateway or of a bank's admin identity. */
final class Gateway {
  private final Bank bank;
  private final int gatewayId;
  private final long registrationHeight;
  private final SequenceSet usedSequences;
  private PublicKey key;
  private boolean isRevoked;

  Gateway(Bank bank, GatewayRecord record) {
    GatewayState state = record.state();
    this.bank = bank;
    gatewayId = state.gatewayId();
    registrationHeight = record.registrationHeight();
    usedSequences = new SequenceSet(state.usedIntervals());
    key = state.key();
    isRevoked = state.isRevoked();
  }

  Bank getBank() {
    return bank;
  }

  int getId() {
    return gatewayId;
  }

  boolean isAdmin() {
    return Ids.getGatewayIndex(gatewayId) == 0;
  }

  long getRegistrationHeight() {
    return registrationHeight;
  }

  PublicKey getKey() {
    return key;
  }

  void setKey(PublicKey newKey) {
    key = newKey;
  }

  boolean isRevoked() {
    return isRevoked;
  }

  void setRevoked(boolean value) {
    isRevoked = value;
  }

  boolean isUsed(long sequence) {
    return usedSequences.contains(sequence);
  }

  int getDetachedIntervalCount() {
    return usedSequences.getDetachedIntervalCount();
  }

  /** Returns why {@code sequence} cannot be consumed outside a replay, or null if it can. */
  @Nullable Outcome checkSequence(long sequence) {
    if (sequence < 0 || sequence == Long.MAX_VALUE) {
      return Outcome.SKIPPED_SEQUENCE_GAP;
    }
    long gap = sequence - usedSequences.getFirstUnused();
    if (gap == 0) {
      return null;
    }
    if (isUsed(sequence)) {
      return Outcome.SKIPPED_SEQUENCE_USED;
    }
    boolean isBeyondBound = !isAdmin() && gap > LedgerLimits.SEQUENCE_GAP_BOUND;
    boolean exceedsIntervalLimit =
        isAtIntervalLimit() && !isUsed(sequence - 1) && !isUsed(sequence + 1);
    return isBeyondBound || exceedsIntervalLimit ? Outcome.SKIPPED_SEQUENCE_GAP : null;
  }

  void consumeSequence(long sequence) {
    int oldCount = getDetachedIntervalCount();
    usedSequences.add(sequence);
    bank.addToIntervalCount(getDetachedIntervalCount() - oldCount);
  }

  void releaseSequence(long sequence) {
    int oldCount = getDetachedIntervalCount();
    usedSequences.remove(sequence);
    bank.addToIntervalCount(getDetachedIntervalCount() - oldCount);
  }

  GatewayRecord toRecord() {
    return new GatewayRecord(
        new GatewayState(gatewayId, key, isRevoked, usedSequences.listIntervals()),
        registrationHeight);
  }

  /** The admin has its own limit, so that a bank's gateways cannot obstruct their revocation. */
  private boolean isAtIntervalLimit() {
    return isAdmin()
        ? getDetachedIntervalCount() >= LedgerLimits.MAXIMUM_ADMIN_INTERVALS
        : bank.getIntervalCount() >= LedgerLimits.MAXIMUM_INTERVALS_PER_BANK;
  }
}
