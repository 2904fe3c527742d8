package org.zinnia.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.zinnia.cli.payment.PaymentRun;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;

/** An open submission holds each incomplete future, and an event loop each timer. */
class SettlementWaitTest {
  private final List<CompletableFuture<SubmissionResult>> futures = new ArrayList<>();
  private final Submission openSubmission =
      Reflection.newProxy(
          Submission.class,
          (_, method, _) -> {
            if (method.getReturnType() == boolean.class) {
              return false;
            }
            futures.add(new CompletableFuture<>());
            return futures.getLast();
          });

  @Test
  void leavesNoFutureOrTimerAfterADisconnect() {
    EmbeddedChannel channel = new EmbeddedChannel();
    Request request =
        new Request(
            "key",
            Map.of("timeout", "300"),
            "",
            null,
            new byte[0],
            new MemoryBudget(0).createReservation(),
            channel.eventLoop(),
            new CompletableFuture<>(),
            () -> false);
    CompletableFuture<Long> end =
        SettlementWait.startWait(
            request,
            request.getWaitOptions(),
            openSubmission,
            new AccessMonitor(List::of, _ -> null));
    assertThat(end).isNotDone();

    request.disconnection().complete(null);

    assertThat(end).isDone();
    assertThat(futures).isNotEmpty().allMatch(CompletableFuture::isDone);
    assertThat(channel.runScheduledPendingTasks())
        .as("nanoseconds until the next timer")
        .isEqualTo(-1);
  }

  @Test
  void leavesNoFutureWhenItLooksForAFailure() {
    assertThat(PaymentRun.findFailure(openSubmission)).isNull();

    assertThat(futures).allMatch(CompletableFuture::isDone);
  }
}
