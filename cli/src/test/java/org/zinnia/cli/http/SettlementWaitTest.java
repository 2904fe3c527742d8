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
    Request request = createRequest(channel, "300");
    CompletableFuture<Long> end = startWait(request);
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

  @Test
  void waitsForTheFirstReceiptWithATimeoutOfZero() {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    CompletableFuture<Long> end = startWait(createRequest(channel, "0"));

    channel.runPendingTasks();
    assertThat(end).isNotDone();

    futures.getLast().complete(SubmissionResult.UNKNOWN);
    assertThat(end).isDone();
  }

  private CompletableFuture<Long> startWait(Request request) {
    return SettlementWait.startWait(
        request, request.getWaitOptions(), openSubmission, new AccessMonitor(List::of, _ -> null));
  }

  private static Request createRequest(EmbeddedChannel channel, String timeout) {
    return new Request(
        "key",
        Map.of("timeout", timeout),
        "",
        new byte[0],
        new MemoryBudget(0).createReservation(),
        channel.eventLoop(),
        new CompletableFuture<>(),
        () -> false);
  }
}
