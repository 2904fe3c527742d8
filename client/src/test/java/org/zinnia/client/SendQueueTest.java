package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;

class SendQueueTest {
  @Test
  void stopsAtTheGapBoundUntilTheLowestNumberIsAnswered() {
    var queue = new SendQueue();
    for (long sequence = 0; sequence < 6; sequence++) {
      queue.addSubmission(
          new Submission(null, new EntryContent(1, sequence, new Operation.Cancel()), false));
    }

    assertThat(queue.takeUnsent(100, 4, 0))
        .extracting(Submission::getSequence)
        .containsExactly(0L, 1L, 2L, 3L);
    queue.removeSubmission(1);
    assertThat(queue.takeUnsent(100, 4, 0)).isEmpty();
    queue.removeSubmission(0);
    assertThat(queue.takeUnsent(100, 4, 0))
        .extracting(Submission::getSequence)
        .containsExactly(4L, 5L);
  }

  @Test
  void agreesWithSortedSetsOnRandomOperations() {
    var random = new SplittableRandom(1);
    var queue = new SendQueue();
    var waiting = new TreeMap<Long, Submission>();
    var unsent = new TreeSet<Long>();
    for (int step = 0; step < 100_000; step++) {
      long sequence = step / 20L + random.nextInt(60) - (random.nextInt(50) == 0 ? step / 40 : 0);
      switch (random.nextInt(6)) {
        case 0, 1 -> {
          queue.addSubmission(
              waiting.computeIfAbsent(
                  sequence,
                  _ ->
                      new Submission(
                          null, new EntryContent(1, sequence, new Operation.Cancel()), false)));
          unsent.add(sequence);
        }
        case 2, 3 -> {
          long removed = waiting.isEmpty() || random.nextBoolean() ? sequence : waiting.firstKey();
          assertThat(queue.removeSubmission(removed)).isSameAs(waiting.remove(removed));
          unsent.remove(removed);
        }
        case 4 -> {
          queue.requeueRefused(sequence);
          if (waiting.containsKey(sequence)) {
            unsent.add(sequence);
          }
        }
        default -> {
          int count = random.nextInt(8);
          var expected =
              unsent.stream()
                  .filter(number -> number - waiting.firstKey() < 40)
                  .limit(count)
                  .toList();
          assertThat(queue.takeUnsent(waiting.size() - unsent.size() + count, 40, step))
              .map(Submission::getSequence)
              .isEqualTo(expected);
          expected.forEach(unsent::remove);
        }
      }
      if (step % 1_000 == 0) {
        queue.requeueAll();
        unsent.addAll(waiting.keySet());
      }
      assertThat(queue.getInFlightCount()).isEqualTo(waiting.size() - unsent.size());
    }
  }
}
