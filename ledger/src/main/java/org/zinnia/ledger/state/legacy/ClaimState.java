package org.zinnia.ledger.state.legacy;

import org.zinnia.protocol.entry.Claims;

/**
 * What the ledger retains of one gateway's claims.
 *
 * @param nextSequence the number of the next claim
 * @param token of the last applied claim
 * @param appliedSequence the number of that claim, or 0
 * @param appliedHeight the height of its block, or 0
 */
public record ClaimState(long nextSequence, int token, long appliedSequence, long appliedHeight) {
  public static final ClaimState NONE =
      new ClaimState(Claims.FIRST_SEQUENCE, Claims.NO_TOKEN, 0, 0);

  public boolean isUsed(long sequence) {
    return sequence >= Claims.FIRST_SEQUENCE && sequence < nextSequence;
  }

  public ClaimState withNextSequence(long sequence) {
    return new ClaimState(sequence, token, appliedSequence, appliedHeight);
  }
}
