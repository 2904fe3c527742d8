package org.zinnia.ledger;

import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.ledger.api.MissingBlockException;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.legacy.LegacyReplayIndex;
import org.zinnia.ledger.payments.KeyReservation;
import org.zinnia.ledger.replay.DisplacedBlocks;
import org.zinnia.ledger.replay.DisplacedLookups;
import org.zinnia.ledger.replay.ReplayIndex;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;

/**
 * Does the reading of {@link Ledger#prepareReplay} without a ledger, so that it can run while the
 * branches arrive. Before version 4, it reads the winner too if a displaced entry was rejected.
 */
public final class ReplayPreparation {
  private final ReplayIndex index;
  private final BlockSource source;
  private @Nullable KeyReservation reservation;

  /**
   * Takes the displaced headers from {@code headers}, and throws {@link MissingBlockException} if
   * one is missing. Later steps read only {@code source}.
   */
  public ReplayPreparation(
      ReplayPlan plan, Function<BlockId, @Nullable BlockHeader> headers, BlockSource source) {
    this.source = source;
    index = createIndex(new DisplacedBlocks(plan, headers, source), null);
  }

  /**
   * Makes the steps also look the displaced entries up in {@code paymentIndex}. Call this before
   * the first step. The ledger can use the answers if its table has the blocks above {@code
   * coveredHeight}, and it has forgotten at least those up to {@code forgottenHeight}.
   */
  public void enableLookups(PaymentIndex paymentIndex, long forgottenHeight, long coveredHeight) {
    if (coveredHeight > forgottenHeight) {
      index.setLookups(new DisplacedLookups(paymentIndex, forgottenHeight + 1, coveredHeight));
    }
  }

  /** Makes the first step allocate one segment for the replay's keys, if the limits allow that. */
  public void reserveKeys(KeyTableLimits limits) {
    reservation = KeyReservation.forEntries(index.getBlocks().getResultCount(), limits);
  }

  public ReplayPlan getPlan() {
    return index.getBlocks().getPlan();
  }

  public boolean isComplete() {
    return index.isComplete();
  }

  /** Returns whether there is work whose next block is stored. */
  public boolean hasWork(Predicate<BlockId> isStored) {
    return index.hasWork(isStored);
  }

  /** Does that work for about {@code entryCount} entries. */
  public void indexBlocks(long entryCount, Predicate<BlockId> isStored) {
    if (reservation != null) {
      reservation.allocateMemory();
    }
    index.indexBlocks(entryCount, isStored);
  }

  @Nullable KeyReservation takeReservation() {
    KeyReservation taken = reservation;
    reservation = null;
    return taken;
  }

  ReplayIndex getIndex() {
    return index;
  }

  BlockSource getSource() {
    return source;
  }

  static ReplayIndex createIndex(DisplacedBlocks blocks, @Nullable LedgerState winnerState) {
    return blocks.getRules().isLegacy()
        ? new LegacyReplayIndex(blocks, winnerState)
        : new ReplayIndex(blocks);
  }
}
