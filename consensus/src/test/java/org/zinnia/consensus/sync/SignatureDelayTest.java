package org.zinnia.consensus.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A recovery starts at 100 s, after the replica has fetched a gigabyte for other reasons. */
class SignatureDelayTest {
  private static final long START_MILLIS = 100_000;
  private static final long START_BYTES = 1 << 30;

  private final SignatureDelay delay = new SignatureDelay(0);

  @ParameterizedTest
  @CsvSource({"4000, 12000", "20000, 60000", "600000, 60000"})
  void lastsThreeTimesTheRecoveryAndAtMostAMinute(long recoveryMillis, long expectedMillis) {
    long endMillis = runRecovery(recoveryMillis, 50 << 20) + expectedMillis;

    assertThat(delay.hasEnded(endMillis)).isFalse();
    assertThat(delay.hasEnded(endMillis + 1)).isTrue();
  }

  @Test
  void endsAtOnceAfterARecoveryWithLittleContent() {
    assertThat(delay.hasEnded(runRecovery(20_000, 1 << 20))).isTrue();
  }

  /** Returns the time at which the recovery ends. */
  private long runRecovery(long durationMillis, long contentBytes) {
    long endMillis = START_MILLIS + durationMillis;
    delay.recordState(false, START_BYTES, START_MILLIS);
    delay.recordState(true, START_BYTES + contentBytes, endMillis);
    delay.recordState(false, START_BYTES + contentBytes, endMillis + 1);
    return endMillis;
  }
}
