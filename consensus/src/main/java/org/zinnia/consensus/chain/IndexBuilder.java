package org.zinnia.consensus.chain;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Environment;
import org.zinnia.ledger.ReplayPreparation;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.MissingBlockException;
import org.zinnia.ledger.api.ReplayPlan;

/** Builds the index of one expected replay in background steps, beside the winner's execution. */
final class IndexBuilder {
  private static final int STEP_ENTRY_COUNT = 1 << 20;

  private final Environment environment;
  private final ReplayPlan plan;
  private final BlockSource source;
  private @Nullable ReplayPreparation index;
  private boolean isBusy;
  private boolean hasFailed;

  /** {@code source} has the displaced blocks, and any thread may read it. */
  IndexBuilder(Environment environment, ReplayPlan plan, BlockSource source) {
    this.environment = environment;
    this.plan = plan;
    this.source = source;
  }

  ReplayPlan getPlan() {
    return plan;
  }

  boolean isFinished() {
    return hasFailed || findCompleteIndex() != null;
  }

  @Nullable ReplayPreparation findCompleteIndex() {
    return !isBusy && index != null && index.isComplete() ? index : null;
  }

  /** The winner's blocks are stored up to {@code height}. */
  void runTasks(long height) {
    ReplayPreparation current = index;
    if (!isBusy && !hasFailed && (current == null || current.hasWorkUpTo(height))) {
      isBusy = true;
      environment.runInBackground(
          () -> tryAdvance(current, height),
          advanced -> {
            isBusy = false;
            hasFailed = advanced.isEmpty();
            index = advanced.orElse(null);
          });
    }
  }

  /** The result is empty if a stored block is unreadable. */
  private Optional<ReplayPreparation> tryAdvance(@Nullable ReplayPreparation current, long height) {
    try {
      ReplayPreparation next = current == null ? new ReplayPreparation(plan, source) : current;
      next.indexBlocks(STEP_ENTRY_COUNT, height);
      return Optional.of(next);
    } catch (MissingBlockException _) {
      return Optional.empty();
    }
  }
}
