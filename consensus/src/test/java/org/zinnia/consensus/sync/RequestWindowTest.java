package org.zinnia.consensus.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RequestWindowTest {
  private static final long MAXIMUM_QUEUEING_MILLIS = 100;

  private final RequestWindow window = new RequestWindow();

  @Test
  void growsOnDistantLinkWithRetransmissions() {
    recordLatencies(300, 600, 600, 300, 650, 600);

    assertThat(window.getSize()).isEqualTo(RequestWindow.MAXIMUM_SIZE);
  }

  @Test
  void shrinksWhileAnswersQueue() {
    recordLatencies(20, 20, 20, 20, 150, 200, 250, 300, 350);

    assertThat(window.getSize()).isEqualTo(RequestWindow.MINIMUM_SIZE);
  }

  private void recordLatencies(long... latenciesMillis) {
    for (long latencyMillis : latenciesMillis) {
      window.recordLatency(latencyMillis, MAXIMUM_QUEUEING_MILLIS);
    }
  }
}
