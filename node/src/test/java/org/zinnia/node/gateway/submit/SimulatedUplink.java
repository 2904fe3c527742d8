package org.zinnia.node.gateway.submit;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** Runs the ticks of a {@link LookupPacer} in simulated time. */
final class SimulatedUplink implements LookupPacer.Environment {
  static final int LOCAL_BANK = 3;

  BooleanSupplier isFull = () -> false;

  private final Queue<Runnable> ticks = new ArrayDeque<>();
  private long nowMillis;

  void runFor(long durationMillis) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += LookupPacer.TICK_MILLIS;
      for (int count = ticks.size(); count > 0; count--) {
        ticks.remove().run();
      }
    }
  }

  @Override
  public long getTimeMillis() {
    return nowMillis;
  }

  @Override
  public boolean isUplinkFull() {
    return isFull.getAsBoolean();
  }

  @Override
  public boolean isLocalBank(int bank) {
    return bank == LOCAL_BANK;
  }

  @Override
  public void scheduleTick(Runnable task) {
    ticks.add(task);
  }
}
