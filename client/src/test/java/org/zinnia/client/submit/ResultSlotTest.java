package org.zinnia.client.submit;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.zinnia.client.SubmissionResult;

class ResultSlotTest {
  private final ResultSlot slot = new ResultSlot();

  /** Each caller times out only after the next one has begun to wait. */
  @Test
  void releasesTheFuturesOfOverlappingCallersAndCompletesTheOthers() {
    List<CompletableFuture<SubmissionResult>> waiting = new ArrayList<>();
    waiting.add(slot.createFuture());
    CompletableFuture<SubmissionResult> previous = slot.createFuture();
    WeakReference<?> firstTimedOut = new WeakReference<>(previous);
    for (int index = 0; index < 100; index++) {
      CompletableFuture<SubmissionResult> next = slot.createFuture();
      previous.cancel(false);
      previous = next;
      if (index % 10 == 0) {
        waiting.add(slot.createFuture());
      }
    }

    System.gc();
    assertThat(firstTimedOut.get()).isNull();
    assertThat(waiting).noneMatch(CompletableFuture::isDone);
    slot.setResult(SubmissionResult.UNKNOWN);
    assertThat(waiting).allMatch(CompletableFuture::isDone);
  }
}
