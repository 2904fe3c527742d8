package org.zinnia.consensus.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TotalWindowTest {
  private final TotalWindow window = new TotalWindow(40);

  @Test
  void growsAlthoughAThirdOfTheAnswersAreSlow() {
    for (int count = 0; count < 90; count++) {
      window.recordRequest(count % 3 == 0);
    }

    assertThat(window.getSize()).isEqualTo(40);
  }

  @Test
  void shrinksToItsMinimumWhileMostAnswersAreSlow() {
    for (int count = 0; count < 90; count++) {
      window.recordRequest(count % 3 != 0);
    }

    assertThat(window.getSize()).isEqualTo(8);
  }
}
