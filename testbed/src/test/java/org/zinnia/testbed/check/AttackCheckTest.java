package org.zinnia.testbed.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.record.StatusSamples;

class AttackCheckTest {
  @Test
  void expectsTheConflictOfAHiddenCertificateInTheEpochOfItsReveal() {
    Stream<StatusSample> samples =
        Stream.of(createSample(10, 0), createSample(20, 1), createSample(40, 2));

    assertThat(AttackCheck.findRevealEpoch(0, 30, samples)).isOne();
  }

  private static StatusSample createSample(long timeMicros, int epoch) {
    return StatusSamples.createSample(timeMicros, ReplicaState.ACTIVE, epoch, 0);
  }
}
