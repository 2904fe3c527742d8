package org.zinnia.ledger.state;

import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.GatewayState;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.state.legacy.ClaimState;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;

/** The mutable state of a gateway or of a bank's admin identity. */
public final class Gateway {
  private final Bank bank;
  private final int gatewayId;
  private final long registrationHeight;
  private final SequenceSet usedSequences;
  private final Allowance allowance = new Allowance(GatewayLimits.UNRESTRICTED);
  private PublicKey key;
  private boolean isRevoked;
  private ClaimState claims;

  /** It is not replicated state, and is 0 for a revocation that precedes the loaded snapshot. */
  private long revocationHeight;

  Gateway(Bank bank, GatewayRecord record) {
    GatewayState state = record.state();
    this.bank = bank;
    gatewayId = state.gatewayId();
    registrationHeight = record.registrationHeight();
    usedSequences = new SequenceSet(state.usedIntervals());
    key = state.key();
    isRevoked = state.isRevoked();
    claims = record.claims();
  }

  public Bank getBank() {
    return bank;
  }

  public Allowance getAllowance() {
    return allowance;
  }

  public int getId() {
    return gatewayId;
  }

  public boolean isAdmin() {
    return Ids.getGatewayIndex(gatewayId) == 0;
  }

  public boolean isReadOnly() {
    return allowance.getLimits().role() == GatewayLimits.Role.READ_ONLY;
  }

  public long getRegistrationHeight() {
    return registrationHeight;
  }

  public PublicKey getKey() {
    return key;
  }

  /** Returns the height of the block that installed {@link #getKey}. */
  public long getKeyHeight() {
    return isAdmin() ? bank.getAdminKeyHeight() : registrationHeight;
  }

  /** Returns the height of the block that gave the gateway its present limits. */
  public long getLimitHeight() {
    return Math.max(registrationHeight, allowance.getHeight());
  }

  public void setKey(PublicKey newKey) {
    key = newKey;
  }

  public boolean isRevoked() {
    return isRevoked;
  }

  /** Revokes the gateway in the block at {@code height}. */
  public void setRevoked(long height) {
    isRevoked = true;
    revocationHeight = height;
  }

  public void clearRevocation() {
    isRevoked = false;
  }

  public boolean isUsed(long sequence) {
    return usedSequences.contains(sequence) || claims.isUsed(sequence);
  }

  /** Returns whether an entry that is no claim has used the number. */
  public boolean hasUsedOrdinarySequence(long sequence) {
    return usedSequences.contains(sequence);
  }

  public long getFirstUnusedSequence() {
    return usedSequences.getFirstUnused();
  }

  public ClaimState getClaims() {
    return claims;
  }

  /**
   * Returns whether an ordinary number from {@code start} on is used and not in {@code ignored}.
   */
  public boolean hasUsedSequenceFrom(long start, @Nullable SequenceSet ignored) {
    return start < usedSequences.getNextSequence()
        && (ignored == null || !usedSequences.isSubsetFrom(start, ignored));
  }

  public void setClaims(ClaimState newClaims, UndoLog undoLog) {
    ClaimState previous = claims;
    undoLog.addAction(() -> claims = previous);
    claims = newClaims;
  }

  int getDetachedIntervalCount() {
    return usedSequences.getDetachedIntervalCount();
  }

  /** Returns why {@code sequence} cannot be consumed outside a replay, or null if it can. */
  public @Nullable Outcome checkSequence(long sequence) {
    if (!SequenceSet.isInRange(sequence)) {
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

  public void consumeClaimSequence() {
    claims = claims.withNextSequence(claims.nextSequence() + 1);
  }

  public void consumeSequence(long sequence) {
    int oldCount = getDetachedIntervalCount();
    usedSequences.add(sequence);
    bank.addToIntervalCount(getDetachedIntervalCount() - oldCount);
  }

  public void releaseSequence(long sequence) {
    if (claims.isUsed(sequence)) {
      claims = claims.withNextSequence(sequence);
      return;
    }
    int oldCount = getDetachedIntervalCount();
    usedSequences.remove(sequence);
    bank.addToIntervalCount(getDetachedIntervalCount() - oldCount);
  }

  public GatewayRecord toRecord() {
    return new GatewayRecord(
        new GatewayState(
            gatewayId, key, isRevoked, usedSequences.listIntervals(), claims.nextSequence()),
        registrationHeight,
        claims);
  }

  /** Returns the key and revocation after the block at {@code height}, with the present numbers. */
  public GatewayState getState(long height) {
    return new GatewayState(
        gatewayId,
        isAdmin() ? bank.getAdminKey(height) : key,
        isRevoked && revocationHeight <= height,
        usedSequences.listIntervals(),
        claims.nextSequence());
  }

  /** The admin has its own limit, so that a bank's gateways cannot obstruct their revocation. */
  private boolean isAtIntervalLimit() {
    return isAdmin()
        ? getDetachedIntervalCount() >= bank.scaleLimit(LedgerLimits.MAXIMUM_ADMIN_INTERVALS)
        : bank.getIntervalCount() >= bank.scaleLimit(LedgerLimits.MAXIMUM_INTERVALS_PER_BANK);
  }
}
