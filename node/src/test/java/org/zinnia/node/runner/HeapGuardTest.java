package org.zinnia.node.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.memory.HeapBudget;
import org.zinnia.protocol.memory.StateSize;

class HeapGuardTest {
  private static final HeapBudget SMALL_STATE = new HeapBudget(256 << 20, StateSize.EMPTY);
  private static final HeapBudget LARGE_STATE =
      new HeapBudget(256 << 20, new StateSize(0, 500 << 20));

  private final List<Boolean> pauseChanges = new ArrayList<>();
  private final FakeReserve reserve = new FakeReserve();
  private final HeapGuard guard = new HeapGuard(reserve, pauseChanges::add);
  private long nowMillis;

  @Test
  void keepsNoReserveInALargeHeap() {
    runChecks(new HeapBudget(24L << 30, new StateSize(2_600_000_000L, 400_000_000)), 1_000);

    assertThat(reserve.isFilled).isFalse();
    assertThat(pauseChanges).isEmpty();
  }

  @Test
  void staysPausedWhileTheStateLeavesNoRoom() {
    exhaustHeap(LARGE_STATE);
    runChecks(LARGE_STATE, 3_600_000);
    assertThat(pauseChanges).containsExactly(true);

    reserve.hasRoom = true;
    runChecks(LARGE_STATE, HeapGuard.RETRY_DELAY_MILLIS);

    assertThat(pauseChanges).containsExactly(true, false);
  }

  @Test
  void resumesWithoutAReserveIfTheStateIsNotTheCause() {
    exhaustHeap(SMALL_STATE);
    runChecks(SMALL_STATE, HeapGuard.MAXIMUM_PAUSE_MILLIS + HeapGuard.RETRY_DELAY_MILLIS);
    assertThat(pauseChanges).containsExactly(true, false);

    reserve.hasRoom = true;
    runChecks(SMALL_STATE, HeapGuard.UNGUARDED_MILLIS);

    assertThat(reserve.isFilled).isTrue();
    assertThat(pauseChanges).containsExactly(true, false);
  }

  private void exhaustHeap(HeapBudget budget) {
    runChecks(budget, 1_000);
    assertThat(pauseChanges).isEmpty();
    reserve.hasRoom = false;
    reserve.isFilled = false;
  }

  private void runChecks(HeapBudget budget, long durationMillis) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += 500) {
      guard.checkReserve(budget, 0, nowMillis);
    }
  }

  private static final class FakeReserve implements HeapGuard.Reserve {
    boolean hasRoom = true;
    boolean isFilled;

    @Override
    public boolean isFilled() {
      return isFilled;
    }

    @Override
    public boolean tryFill() {
      isFilled = hasRoom;
      return isFilled;
    }
  }
}
