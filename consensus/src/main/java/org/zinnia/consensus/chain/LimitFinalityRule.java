package org.zinnia.consensus.chain;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.ledger.api.LimitFinality;
import org.zinnia.protocol.chain.BlockId;

/**
 * Compares a proposal's {@link LimitFinality} with what this replica knows. That knowledge is no
 * evidence, so a block that disagrees waits and is not invalid.
 */
final class LimitFinalityRule {
  /** A correct leader has learned of a CONFIRM certificate long before this, through gossip. */
  private static final long DEFERRAL_TIMEOUT_MILLIS = 10_000;

  /** Takes the verdicts from a proposal's outcomes, and records the final height that they need. */
  final class ProposedFinality implements LimitFinality {
    private final BlockId id;
    private final LimitFinality verdicts;
    private long requiredHeight;

    private ProposedFinality(BlockId id, byte[] outcomes) {
      this.id = id;
      verdicts = LimitFinality.fromOutcomes(outcomes);
    }

    @Override
    public boolean isFinal(int position, long limitHeight) {
      boolean isFinal = verdicts.isFinal(position, limitHeight);
      if (isFinal) {
        requiredHeight = Math.max(requiredHeight, limitHeight);
      } else if (limitHeight <= overdueHeight) {
        // A leader could otherwise withhold a receipt for as long as it leads.
        requiredHeight = Long.MAX_VALUE;
      }
      return isFinal;
    }
  }

  private final ReplicaContext context;
  private final LongSupplier finalHeight;
  private final long startHeight;
  private final IntervalTimer sampleTimer = new IntervalTimer(DEFERRAL_TIMEOUT_MILLIS);
  private long sampledHeight;

  /** This height has been final for at least {@link #DEFERRAL_TIMEOUT_MILLIS}. */
  private long overdueHeight;

  private @Nullable ProposedFinality lastProposal;

  /** {@code finalHeight} is that of a block of the committed chain. */
  LimitFinalityRule(ReplicaContext context, LongSupplier finalHeight, long startHeight) {
    this.context = context;
    this.finalHeight = finalHeight;
    this.startHeight = startHeight;
    sampledHeight = startHeight;
    overdueHeight = startHeight;
  }

  LimitFinality createLeaderFinality() {
    long height = getFinalHeight();
    return (_, limitHeight) -> limitHeight <= height;
  }

  /** Execute the proposal with the result, and then call {@link #isWaiting}. */
  LimitFinality beginProposal(BlockId id, byte[] outcomes) {
    if (sampleTimer.tryRestart(context.getTimeMillis())) {
      overdueHeight = sampledHeight;
      sampledHeight = getFinalHeight();
    }
    lastProposal = new ProposedFinality(id, outcomes);
    return lastProposal;
  }

  /** Returns whether {@code id} is the last executed proposal and must not get a vote yet. */
  boolean isWaiting(BlockId id) {
    return lastProposal != null
        && lastProposal.id.equals(id)
        && lastProposal.requiredHeight > getFinalHeight();
  }

  private long getFinalHeight() {
    return Math.max(startHeight, finalHeight.getAsLong());
  }
}
