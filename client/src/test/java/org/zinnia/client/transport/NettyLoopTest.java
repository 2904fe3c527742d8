package org.zinnia.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.client.ClientEnvironment;
import org.zinnia.client.ClientLoop;

@Timeout(60)
class NettyLoopTest {
  private final ClientEnvironment environment = ClientEnvironment.create(1);
  private final ClientLoop loop = environment.loops().getFirst();
  private final CompletableFuture<Void> done = new CompletableFuture<>();

  @AfterEach
  void closeLoop() {
    environment.shutdown().run();
  }

  @Test
  void runsBackgroundTasksInOrderAfterOtherTasksAndAfterAFailure() {
    List<String> names = new ArrayList<>();

    loop.execute(
        () -> {
          loop.executeInBackground(() -> names.add("first"));
          loop.executeInBackground(
              () -> {
                throw new IllegalStateException("expected by the test");
              });
          loop.executeInBackground(() -> names.add("second"));
          loop.executeInBackground(() -> done.complete(null));
          loop.execute(() -> names.add("foreground"));
        });

    done.join();
    assertThat(names).containsExactly("foreground", "first", "second");
  }

  @Test
  void runsATimerBetweenEndlessBackgroundTasks() {
    var hasEnded = new CompletableFuture<Void>();

    loop.execute(
        () -> {
          repeatUntilDone(hasEnded);
          loop.scheduleAt(loop.getNowMillis() + 20, () -> done.complete(null));
        });

    hasEnded.join();
  }

  private void repeatUntilDone(CompletableFuture<Void> hasEnded) {
    if (done.isDone()) {
      hasEnded.complete(null);
    } else {
      loop.executeInBackground(() -> repeatUntilDone(hasEnded));
    }
  }
}
