package org.zinnia.protocol.evidence;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;

/** The only two kinds of provable misbehavior. */
public enum Offense {
  /** Two block votes in one view for blocks that are not on one chain. */
  EQUIVOCATION,
  /** A commit vote, and a later vote or report whose justify rank is below it. */
  LOCK_VIOLATION;

  /**
   * Returns the offense of signing both statements, as far as they show it by themselves. Votes of
   * one view at different heights also need a {@link Proof.Divergence}.
   */
  public static @Nullable Offense find(Statement first, Statement second) {
    if (first.epoch() != second.epoch() || first.instance() != second.instance()) {
      return null;
    }
    if (isSameView(first, second)) {
      boolean isConflict =
          first.getHeight() == second.getHeight() && !first.blockHash().equals(second.blockHash());
      return isConflict ? EQUIVOCATION : null;
    }
    boolean isLater =
        second.kind() == StatementKind.REPORT
            || (second.kind().isBlockVote() && second.getView() > first.getView());
    boolean isViolation =
        first.kind() == StatementKind.COMMIT
            && isLater
            && second.justifyRank().isBelow(first.rank());
    return isViolation ? LOCK_VIOLATION : null;
  }

  /** Returns whether both are block votes of one epoch, instance and view. */
  public static boolean isSameView(Statement first, Statement second) {
    return first.kind().isBlockVote()
        && second.kind().isBlockVote()
        && first.epoch() == second.epoch()
        && first.instance() == second.instance()
        && first.getView() == second.getView();
  }
}
