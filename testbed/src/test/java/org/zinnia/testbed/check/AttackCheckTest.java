package org.zinnia.testbed.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.record.StatusSample;

class AttackCheckTest {
  @Test
  void expectsTheConflictOfAHiddenCertificateInTheEpochOfItsReveal() {
    Stream<StatusSample> samples =
        Stream.of(createSample(10, 0), createSample(20, 1), createSample(40, 2));

    assertThat(AttackCheck.findRevealEpoch(0, 30, samples)).isOne();
  }

  private static StatusSample createSample(long timeMicros, int epoch) {
    return new StatusSample(
        timeMicros,
        1,
        ReplicaState.ACTIVE,
        0,
        /* isStale= */ false,
        /* isSigning= */ true,
        /* isFinalityDelayed= */ false,
        epoch,
        0,
        0,
        0,
        /* hasSignatureGap= */ false,
        0,
        BankSet.of(0, 1, 2, 3),
        BankSet.EMPTY,
        0,
        0,
        new StatusSample.Usage(0, 0));
  }
}
