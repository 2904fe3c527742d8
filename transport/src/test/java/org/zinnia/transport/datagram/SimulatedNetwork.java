package org.zinnia.transport.datagram;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import org.zinnia.transport.stream.Frames;

/** A seeded event queue in virtual time. */
final class SimulatedNetwork {
  private record Event(long timeMicros, long order, Runnable task) {}

  /** A rate limit with a drop-tail queue. */
  final class Bottleneck {
    long packetCount;
    long droppedCount;

    private final double microsPerByte;
    private final long queueMicros;
    private double idleMicros;

    Bottleneck(double megabits, long queueMillis) {
      microsPerByte = 8 / megabits;
      queueMicros = queueMillis * 1000;
    }

    /** Returns the packet's time in the queue, or -1 if it is dropped. */
    long enqueuePacket(int length) {
      packetCount++;
      if (idleMicros - nowMicros > queueMicros) {
        droppedCount++;
        return -1;
      }
      idleMicros = Math.max(idleMicros, (double) nowMicros) + length * microsPerByte;
      return (long) idleMicros - nowMicros;
    }
  }

  final Random random;
  long nowMicros;

  /** That of the links which are created next. */
  int packetLength = Frames.BASE_PACKET_LENGTH;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMicros).thenComparingLong(Event::order));
  private long eventCount;

  SimulatedNetwork(long seed) {
    random = new Random(seed);
  }

  void schedule(long delayMicros, Runnable task) {
    events.add(new Event(nowMicros + delayMicros, eventCount++, task));
  }

  /** Runs {@code task} periodically, from a random phase. */
  void repeat(long periodMillis, long durationMillis, Runnable task) {
    long periodMicros = periodMillis * 1000;
    for (long offset = random.nextLong(periodMicros);
        offset < durationMillis * 1000;
        offset += periodMicros) {
      schedule(offset, task);
    }
  }

  void runFor(long durationMillis) {
    long endMicros = nowMicros + durationMillis * 1000;
    while (!events.isEmpty() && events.element().timeMicros <= endMicros) {
      Event event = events.remove();
      nowMicros = event.timeMicros;
      event.task.run();
    }
    nowMicros = endMicros;
  }
}
