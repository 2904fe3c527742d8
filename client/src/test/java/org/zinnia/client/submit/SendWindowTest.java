package org.zinnia.client.submit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SendWindowTest {
  private static final int BASE_LATENCY_MILLIS = 400;

  private final SendWindow window = new SendWindow();

  /** The replica answers at a fixed rate, so what exceeds that waits in its queue. */
  @ParameterizedTest
  @ValueSource(ints = {5_000, 20_000, 80_000})
  void fillsTheCapacityOfAReplicaWithAShortQueue(int entriesPerSecond) {
    for (int roundTrip = 0; roundTrip < 100; roundTrip++) {
      long latencyMillis =
          Math.max(BASE_LATENCY_MILLIS, 1_000L * window.getSize() / entriesPerSecond);
      recordRoundTrip(latencyMillis);
      if (roundTrip > 30) {
        assertThat(1_000L * window.getSize() / entriesPerSecond).isBetween(400L, 750L);
      }
    }
  }

  @Test
  void growsAgainIfALongerLatencyIsNotItsOwnQueue() {
    for (int roundTrip = 0; roundTrip < 10; roundTrip++) {
      recordRoundTrip(BASE_LATENCY_MILLIS);
    }
    int size = window.getSize();

    for (int roundTrip = 0; roundTrip < 20; roundTrip++) {
      recordRoundTrip(2 * BASE_LATENCY_MILLIS);
    }

    assertThat(window.getSize()).isGreaterThan(size);
  }

  @Test
  void keepsTheResultOfARefusalForABusyClient() {
    window.raiseForBusyClient(/* share= */ 1);
    window.recordRefusal(/* isCongestion= */ true, 200, 0, new SplittableRandom(1));

    window.raiseForBusyClient(/* share= */ 1);

    assertThat(window.getSize()).isEqualTo(512);
    assertThat(window.isPaused(199)).isTrue();
  }

  @Test
  void shrinksByTheQueuedEntriesBeyondAQuarterAndIsNotRaisedAgain() {
    window.raiseForBusyClient(/* share= */ 1);
    window.recordResponse(/* queuedCount= */ 400, /* inFlightCount= */ 800, /* nowMillis= */ 0);

    recordRoundTrip(BASE_LATENCY_MILLIS);
    window.raiseForBusyClient(/* share= */ 1);

    assertThat(window.getSize()).isEqualTo(600);
  }

  @Test
  void growsSlowlyForOnlyTwoSecondsAfterARefusal() {
    window.recordRefusal(/* isCongestion= */ true, 200, 0, new SplittableRandom(1));

    window.recordResponse(/* queuedCount= */ 0, window.getSize(), /* nowMillis= */ 2_000);
    recordRoundTrip(BASE_LATENCY_MILLIS);
    assertThat(window.getSize()).isEqualTo(40);

    window.recordResponse(/* queuedCount= */ 0, window.getSize(), /* nowMillis= */ 2_400);
    recordRoundTrip(BASE_LATENCY_MILLIS);
    assertThat(window.getSize()).isEqualTo(80);
  }

  private void recordRoundTrip(long latencyMillis) {
    for (int count = window.getSize(); count > 0; count--) {
      window.recordReceipt(/* isLimiting= */ true, latencyMillis);
    }
  }
}
