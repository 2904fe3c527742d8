package org.zinnia.ledger.api;

import org.zinnia.protocol.entry.Outcome;

/**
 * Decides whether a gateway's limits are final. Until they are, a transfer that exceeds them is
 * deferred, because both can be copies from a branch that saved the transfer first. Finality is no
 * part of the state, so the leader decides it and the block's outcomes record the result.
 */
@FunctionalInterface
public interface LimitFinality {
  LimitFinality ALL_FINAL = (_, _) -> true;

  /**
   * Returns whether the limits are final for this transfer.
   *
   * @param position the index of the transfer within the whole block
   * @param limitHeight the height of the block that set the limits or registered the gateway
   */
  boolean isFinal(int position, long limitHeight);

  static LimitFinality fromOutcomes(byte[] outcomes) {
    byte deferredCode = Outcome.SKIPPED_DEFERRED.getCode();
    return (position, _) -> outcomes[position] != deferredCode;
  }
}
