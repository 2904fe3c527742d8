package org.zinnia.consensus.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.IndexUnavailableException;
import org.zinnia.ledger.api.MissingBlockException;

/**
 * Derives replay blocks on another thread, so that the core can vote and commit meanwhile. It owns
 * the ledger until {@link #stopDeriving} returns.
 */
final class ReplayWorker {
  // What the core reads of the ledger meanwhile, as of the start.
  final int epoch;
  final long upgradeHeight;
  final long forgottenHeight;
  final long remainingBlockCount;

  private final Ledger ledger;
  private final Consumer<Runnable> shareWork;
  private final Queue<DerivedBlock> blocks = new ConcurrentLinkedQueue<>();
  private volatile boolean isStopped;

  /** {@link #canDeriveBlock} holds for {@code ledger}. */
  ReplayWorker(Ledger ledger, Consumer<Runnable> shareWork) {
    this.ledger = ledger;
    this.shareWork = shareWork;
    epoch = ledger.getEpoch();
    upgradeHeight = ledger.getUpgradeHeight();
    forgottenHeight = ledger.getForgottenHeight();
    remainingBlockCount = ledger.getReplayBlocksRemaining();
  }

  /** A replay of versions 1 to 3 reads the committed chain through the core's fetcher. */
  static boolean canDeriveBlock(Ledger ledger) {
    return ledger.isReplaying()
        && ledger.isReplayPrepared()
        && ledger.canDecideIds()
        && !ledger.getReplayRules().isLegacy();
  }

  /**
   * Any thread. Returns early if a block needs a lookup or a fetch, which the core starts.
   *
   * @param firstLookups those of the first block
   */
  void deriveBlocks(List<@Nullable BatchLookup> firstLookups, int blockLimit) {
    boolean hasSucceeded = tryDeriveBlock(firstLookups);
    for (int count = 1; count < blockLimit && hasSucceeded; count++) {
      hasSucceeded = tryDeriveBlock(null);
    }
  }

  /** Returns the new blocks except the last, so that one remains even if the replay has ended. */
  List<DerivedBlock> pollBlocks() {
    List<DerivedBlock> polled = new ArrayList<>();
    for (int count = blocks.size(); count > 1; count--) {
      polled.add(blocks.remove());
    }
    return polled;
  }

  /**
   * Waits for at most one block. Returns those that were not polled, or none if it derived none.
   */
  List<DerivedBlock> stopDeriving() {
    isStopped = true;
    synchronized (this) {
      return List.copyOf(blocks);
    }
  }

  private synchronized boolean tryDeriveBlock(@Nullable List<@Nullable BatchLookup> givenLookups) {
    if (isStopped || !canDeriveBlock(ledger)) {
      return false;
    }
    try {
      List<@Nullable BatchLookup> lookups =
          givenLookups != null ? givenLookups : ledger.createReplayLookups();
      return lookups.stream().allMatch(ledger::isLookupUsable)
          && blocks.add(DerivedBlock.execute(ledger, lookups, shareWork));
    } catch (MissingBlockException | IndexUnavailableException _) {
      return false;
    }
  }
}
