package org.zinnia.testbed.wan;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.zinnia.io.DeadlineTimer;
import org.zinnia.io.MonotonicClock;

/** Releases items in order, each in the millisecond nearest to its time or after the one before. */
final class DelayLine<ItemT> {
  private record Entry<ItemT>(ItemT item, long releaseMillis) {}

  private final ArrayDeque<Entry<ItemT>> entries = new ArrayDeque<>();
  private final Consumer<ItemT> consumer;
  private final Runnable onReleased;
  private final DeadlineTimer timer;

  /** {@code onReleased} runs after each group of items. */
  DelayLine(EventLoop loop, Consumer<ItemT> consumer, Runnable onReleased) {
    this.consumer = consumer;
    this.onReleased = onReleased;
    timer = new DeadlineTimer(loop, this::releaseItems);
  }

  void addItem(ItemT item, long releaseMicros) {
    entries.add(new Entry<>(item, Math.floorDiv(releaseMicros + 500, 1000)));
    timer.requestRun(entries.element().releaseMillis);
  }

  void discardItems() {
    entries.clear();
  }

  private void releaseItems() {
    long nowMillis = MonotonicClock.getMillis();
    while (!entries.isEmpty() && entries.element().releaseMillis <= nowMillis) {
      consumer.accept(entries.remove().item);
    }
    onReleased.run();
    if (!entries.isEmpty()) {
      timer.requestRun(entries.element().releaseMillis);
    }
  }
}
