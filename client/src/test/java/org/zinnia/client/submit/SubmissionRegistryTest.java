package org.zinnia.client.submit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Operation;

class SubmissionRegistryTest {
  private static final int SUBMISSION_LIMIT = 16;

  private final SubmissionRegistry registry =
      new SubmissionRegistry(1, SUBMISSION_LIMIT, 0, () -> {});

  @Test
  void acceptsRepeatsAndABoundedNumberOfCancelsAtTheLimit() {
    TrackedSubmission first = registerOrder("order-0", false);
    for (int index = 1; index < SUBMISSION_LIMIT; index++) {
      registerOrder("order-" + index, false);
    }

    assertThatThrownBy(() -> registerOrder("new", false))
        .isInstanceOf(RejectedExecutionException.class);
    assertThat(registerOrder("other-0", true).isCancelRequested()).isTrue();
    assertThat(registerOrder("other-1", true).isCancelRequested()).isTrue();
    assertThatThrownBy(() -> registerOrder("other-2", true))
        .isInstanceOf(RejectedExecutionException.class);
    assertThat(registerOrder("order-0", false)).isSameAs(first);
    assertThat(registerOrder("order-0", true)).isSameAs(first);
    assertThat(first.isCancelRequested()).isTrue();
  }

  private TrackedSubmission registerOrder(String key, boolean isCancel) {
    Operation operation =
        isCancel ? new Operation.Cancel() : new Operation.Transfer(0, 1, 1, new UUID(0, 0));
    return registry.registerRequest(
        new SubmissionRequest(key, EntryId.fromKey(key), operation, Instant.EPOCH, isCancel));
  }
}
