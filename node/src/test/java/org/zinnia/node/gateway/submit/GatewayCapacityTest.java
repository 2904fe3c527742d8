package org.zinnia.node.gateway.submit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayCapacityTest {
  private static final int[] KEY_COUNTS = IntStream.range(0, 31).map(_ -> 100).toArray();

  private final GatewayCapacity capacity = new GatewayCapacity(0);

  @Test
  void derivesTheCapacityFromTheMedianBank() {
    assertThat(capacity.computeCapacity(new int[] {130, 9_000, 1, 130, 9_000, 130, 0}, 7))
        .isEqualTo(260);
    assertThat(capacity.computeCapacity(new int[] {2, 2, 2, 2}, 4)).isEqualTo(64);
  }

  @ParameterizedTest
  @CsvSource({"31, 140", "21, 170", "17, 200"})
  void limitsABusyUplinkToLittleMoreThanAnEqualShare(int reachableSeatCount, int expectedCount) {
    capacity.recordUplink(40_000_000, false, true, 1_000);

    assertThat(capacity.computeCapacity(KEY_COUNTS, reachableSeatCount)).isEqualTo(expectedCount);
  }

  @Test
  void staysBusyForThirtySecondsUnlessAnOutageBegins() {
    capacity.recordUplink(30_000_000, false, true, 1_000);
    assertThat(capacity.isUplinkBusy()).isFalse();
    capacity.recordUplink(30_000_000, true, true, 2_000);
    capacity.recordUplink(30_000_000, false, true, 31_000);
    assertThat(capacity.isUplinkBusy()).isTrue();
    capacity.recordUplink(30_000_000, false, true, 32_000);
    assertThat(capacity.isUplinkBusy()).isFalse();

    capacity.recordUplink(70_000_000, false, true, 33_000);
    capacity.recordUplink(110_000_000, false, false, 34_000);
    assertThat(capacity.isUplinkBusy()).isFalse();
  }
}
