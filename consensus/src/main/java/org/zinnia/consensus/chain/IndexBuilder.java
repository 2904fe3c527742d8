package org.zinnia.consensus.chain;

import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.Environment;
import org.zinnia.ledger.ReplayPreparation;
import org.zinnia.ledger.api.MissingBlockException;
import org.zinnia.ledger.api.ReplayPlan;

/** Builds the index of one expected replay in background steps, while both branches arrive. */
final class IndexBuilder {
  private static final int STEP_ENTRY_COUNT = 1 << 20;

  private final Environment environment;
  private final ChainStore store;
  private final ReplayPlan plan;
  private final ReplayPreparation index;
  private boolean isBusy;
  private boolean hasFailed;

  /** Any thread may read the source of {@code index}. */
  IndexBuilder(Environment environment, ChainStore store, ReplayPreparation index) {
    this.environment = environment;
    this.store = store;
    this.index = index;
    plan = index.getPlan();
  }

  ReplayPlan getPlan() {
    return plan;
  }

  boolean isFinished() {
    return hasFailed || findCompleteIndex() != null;
  }

  @Nullable ReplayPreparation findCompleteIndex() {
    return !isBusy && !hasFailed && index.isComplete() ? index : null;
  }

  /** Ends the work if it waits for a block that was stored and has been lost. */
  void failIfBlocked() {
    hasFailed |= !isBusy && !index.isComplete() && !index.hasWork(store::hasBlock);
  }

  void runTasks() {
    if (!isBusy && !hasFailed && index.hasWork(store::hasBlock)) {
      isBusy = true;
      environment.runWithPriority(
          this::tryAdvance,
          hasSucceeded -> {
            isBusy = false;
            hasFailed = !hasSucceeded;
          });
    }
  }

  /** Returns false if a stored block is unreadable. */
  private boolean tryAdvance() {
    try {
      index.indexBlocks(STEP_ENTRY_COUNT, store::hasBlock);
      return true;
    } catch (MissingBlockException _) {
      return false;
    }
  }
}
