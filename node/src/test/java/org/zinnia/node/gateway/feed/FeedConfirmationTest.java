package org.zinnia.node.gateway.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.zinnia.node.host.ReplicaHost;

class FeedConfirmationTest {
  private final List<CompletableFuture<Boolean>> attempts = new ArrayList<>();
  private final FeedConfirmation confirmation =
      new FeedConfirmation(
          Reflection.newProxy(
              ReplicaHost.class,
              (_, _, _) -> {
                attempts.add(new CompletableFuture<>());
                return attempts.getLast();
              }));

  @Test
  void repeatsAnAttemptThatADiscardedReplicaNeverCompletes() {
    long timeoutMillis = ReplicaHost.CONFIRMATION_TIMEOUT_MILLIS;
    confirmation.startAttempt(0);
    assertThat(confirmation.pollState(timeoutMillis - 1)).isEqualTo(FeedConfirmation.State.PENDING);

    assertThat(confirmation.pollState(timeoutMillis)).isEqualTo(FeedConfirmation.State.FAILED);
    confirmation.startAttempt(timeoutMillis);
    attempts.get(1).complete(true);

    assertThat(confirmation.pollState(3 * timeoutMillis))
        .isEqualTo(FeedConfirmation.State.CONFIRMED);
  }
}
