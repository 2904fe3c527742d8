package org.zinnia.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class SubmissionRetryTest {
  private int attemptCount;

  @Test
  void retriesUntilTheClientHasCapacity() throws InterruptedException {
    assertThat(SubmissionRetry.submitUntilAccepted(this::rejectTwoAttempts, () -> false))
        .isEqualTo(3);
  }

  @Test
  void rethrowsTheRejectionOfAStoppedClient() {
    assertThatThrownBy(
            () -> SubmissionRetry.submitUntilAccepted(this::rejectTwoAttempts, () -> true))
        .isInstanceOf(RejectedExecutionException.class);
  }

  @Test
  void endsWhenTheSenderIsInterrupted() {
    Thread.currentThread().interrupt();
    assertThatThrownBy(
            () -> SubmissionRetry.submitUntilAccepted(this::rejectTwoAttempts, () -> false))
        .isInstanceOf(InterruptedException.class);
  }

  private int rejectTwoAttempts() {
    if (++attemptCount <= 2) {
      throw new RejectedExecutionException("attemptCount=" + attemptCount);
    }
    return attemptCount;
  }
}
