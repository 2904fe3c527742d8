package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;

class SendQueueTest {
  @Test
  void stopsAtTheGapBoundUntilTheLowestNumberIsAnswered() {
    var queue = new SendQueue();
    for (long sequence = 0; sequence < 6; sequence++) {
      queue.addSubmission(
          new Submission(null, new EntryContent(1, sequence, new Operation.Cancel())));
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
}
