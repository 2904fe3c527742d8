package org.zinnia.testbed.record;

import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus.Phase;
import org.zinnia.protocol.committee.BankSet;

/** Samples of one process in a committee of four. */
public final class StatusSamples {
  private StatusSamples() {}

  public static StatusSample createSample(
      long timeMicros, ReplicaState state, int epoch, long height) {
    return createSample(timeMicros, state, null, epoch, height);
  }

  public static StatusSample createSample(
      long timeMicros, ReplicaState state, @Nullable Phase recoveryPhase, int epoch, long height) {
    return new StatusSample(
        timeMicros,
        1,
        state,
        recoveryPhase,
        0,
        /* isStale= */ state != ReplicaState.ACTIVE,
        /* isSigning= */ true,
        /* isFinalityDelayed= */ false,
        epoch,
        0,
        height,
        0,
        /* hasSignatureGap= */ false,
        0,
        BankSet.of(0, 1, 2, 3),
        BankSet.EMPTY,
        0,
        0,
        new StatusSample.Usage(1, 1));
  }
}
