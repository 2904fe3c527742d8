package org.zinnia.simulator.invariant;

import org.jspecify.annotations.Nullable;

/** Ends a run. An error, so that no handler in the code under test catches it. */
public final class InvariantViolation extends AssertionError {
  private static final long serialVersionUID = 1;

  private final Invariant invariant;

  public InvariantViolation(Invariant invariant, String description, @Nullable Throwable cause) {
    super(invariant + ": " + description, cause);
    this.invariant = invariant;
  }

  public Invariant getInvariant() {
    return invariant;
  }
}
