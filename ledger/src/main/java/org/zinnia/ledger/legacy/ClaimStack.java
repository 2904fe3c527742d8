package org.zinnia.ledger.legacy;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.Operation;

/**
 * The applied claims of one gateway that still own a sequence number, by ascending {@code
 * firstSequence}. It is immutable, so branches share their common claims. Skew-binary jump pointers
 * make a search logarithmic, because a sender chooses the number of its claims.
 */
final class ClaimStack {
  static final ClaimStack EMPTY = new ClaimStack();

  private final Operation.@Nullable Claim top;
  private final int depth;
  private final ClaimStack parent;
  private final ClaimStack jump;

  private ClaimStack() {
    top = null;
    depth = 0;
    parent = this;
    jump = this;
  }

  private ClaimStack(Operation.Claim top, ClaimStack parent) {
    this.top = top;
    this.parent = parent;
    depth = parent.depth + 1;
    ClaimStack ancestor = parent.jump;
    jump =
        parent.depth - ancestor.depth == ancestor.depth - ancestor.jump.depth
            ? ancestor.jump
            : parent;
  }

  ClaimStack pushClaim(Operation.Claim claim) {
    return new ClaimStack(claim, dropClaimsAbove(claim.firstSequence() - 1));
  }

  /**
   * Returns the newest claim whose {@code firstSequence} is not above {@code sequence}, or null.
   */
  Operation.@Nullable Claim findOwner(long sequence) {
    return dropClaimsAbove(sequence).top;
  }

  private ClaimStack dropClaimsAbove(long sequence) {
    ClaimStack stack = this;
    while (stack.startsAbove(sequence)) {
      stack = stack.jump.startsAbove(sequence) ? stack.jump : stack.parent;
    }
    return stack;
  }

  private boolean startsAbove(long sequence) {
    return top != null && top.firstSequence() > sequence;
  }
}
