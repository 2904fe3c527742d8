package org.zinnia.cli.payment;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.SequenceConflictException;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.codec.InvalidDataException;

/** Submits the payments of one file and collects their results. */
public final class PaymentRun {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

  private record Item(Payment payment, Submission submission, boolean isRepeated) {}

  private final List<Item> items = new ArrayList<>();
  private final Consumer<String> progress;

  /** Submits nothing new if the journal has one of the idempotency keys for another transfer. */
  public PaymentRun(GatewayClient client, List<Payment> payments, Consumer<String> progress) {
    this.progress = progress;
    List<@Nullable Submission> previousSubmissions = new ArrayList<>();
    for (Payment payment : payments) {
      Submission previous = client.findSubmission(payment.idempotencyKey());
      if (previous != null && !previous.getContent().operation().equals(payment.transfer())) {
        throw new InvalidDataException(
            "the id \"%s\" was used for a different transfer, with sequence number %d; no new transfer was sent"
                .formatted(payment.id(), previous.getSequence()));
      }
      previousSubmissions.add(previous);
    }
    for (int index = 0; index < payments.size(); index++) {
      Payment payment = payments.get(index);
      Submission previous = previousSubmissions.get(index);
      items.add(
          new Item(
              payment,
              previous == null
                  ? client.submit(payment.idempotencyKey(), payment.transfer())
                  : previous,
              previous != null));
    }
  }

  /** Waits until every receipt has {@code finality}, or until none arrives for {@code timeout}. */
  public List<PaymentResult> awaitResults(SubmissionResult.Finality finality, Duration timeout)
      throws InterruptedException {
    CountDownLatch unsaved = countCompletions(Submission::getSaved);
    CountDownLatch nonFinal = countCompletions(Submission::getFinal);
    CountDownLatch awaited = finality == SubmissionResult.Finality.FINAL ? nonFinal : unsaved;
    Duration interval = timeout.compareTo(PROGRESS_INTERVAL) < 0 ? timeout : PROGRESS_INTERVAL;
    Duration idleTime = Duration.ZERO;
    long previousCount = 2L * items.size();
    while (!awaited.await(interval.toMillis(), TimeUnit.MILLISECONDS)) {
      long remainingCount = unsaved.getCount() + nonFinal.getCount();
      idleTime = remainingCount < previousCount ? Duration.ZERO : idleTime.plus(interval);
      previousCount = remainingCount;
      progress.accept(
          "%d of %d saved, %d final"
              .formatted(
                  items.size() - unsaved.getCount(),
                  items.size(),
                  items.size() - nonFinal.getCount()));
      if (idleTime.compareTo(timeout) >= 0) {
        break;
      }
    }
    return items.stream().map(this::createResult).toList();
  }

  private CountDownLatch countCompletions(
      Function<Submission, CompletableFuture<SubmissionResult>> futureGetter) {
    CountDownLatch latch = new CountDownLatch(items.size());
    items.forEach(
        item -> futureGetter.apply(item.submission).whenComplete((_, _) -> latch.countDown()));
    return latch;
  }

  private PaymentResult createResult(Item item) {
    Submission submission = item.submission;
    SubmissionResult result = SubmissionResult.UNKNOWN;
    if (submission.getFinal().state() == Future.State.SUCCESS) {
      result = submission.getFinal().resultNow();
    } else if (submission.getFinal().state() == Future.State.FAILED
        && submission.getFinal().exceptionNow() instanceof SequenceConflictException conflict) {
      progress.accept("transfer \"" + item.payment.id() + "\": " + conflict.getMessage());
    } else if (submission.getSaved().state() == Future.State.SUCCESS) {
      result = submission.getSaved().resultNow();
    }
    return new PaymentResult(item.payment, submission.getSequence(), item.isRepeated, result);
  }
}
