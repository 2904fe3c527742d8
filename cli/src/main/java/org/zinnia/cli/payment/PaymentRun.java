package org.zinnia.cli.payment;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.SequenceConflictException;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.receipt.Receipt;

/** Submits the payments of one file and collects their results. */
public final class PaymentRun {

  /** {@code submission} is null if another transaction has the UETR of {@code payment}. */
  private record Item(Payment payment, @Nullable Submission submission, boolean isRepeated) {}

  private final List<Item> items = new ArrayList<>();
  private final Consumer<String> progress;

  /** Submits nothing new if the journal has one of the idempotency keys for another transfer. */
  public PaymentRun(GatewayClient client, List<Payment> payments, Consumer<String> progress) {
    this.progress = progress;
    List<@Nullable Submission> previousSubmissions = new ArrayList<>();
    for (Payment payment : payments) {
      try {
        previousSubmissions.add(
            client.findSubmission(payment.idempotencyKey(), payment.transfer()));
      } catch (IllegalArgumentException exception) {
        throw new InvalidDataException(
            "the id \"%s\" was used for a different transfer, so no transfer was sent: %s"
                .formatted(payment.id(), exception.getMessage()));
      }
    }
    Set<UUID> uetrs = new HashSet<>();
    Set<Long> previousSequences = new HashSet<>();
    for (int index = 0; index < payments.size(); index++) {
      Payment payment = payments.get(index);
      Submission previous = previousSubmissions.get(index);
      // A journal that was completed from the log gives one payment to every id with its values.
      if (previous != null && !previousSequences.add(previous.getSequence())) {
        items.add(new Item(payment, null, false));
        continue;
      }
      UUID reference = payment.transfer().reference();
      boolean isFirstInFile = !payment.hasUetr() || uetrs.add(reference);
      // Also after a rejection: otherwise a second run of a file could pay what the first refused.
      if (previous == null
          && payment.hasUetr()
          && (!isFirstInFile || client.findSubmissionByReference(reference) != null)) {
        items.add(new Item(payment, null, false));
        continue;
      }
      // Submitting an unfinished key again makes the client send it.
      Submission submission =
          previous != null && previous.getFinal().isDone()
              ? previous
              : client.submit(payment.idempotencyKey(), payment.transfer());
      items.add(new Item(payment, submission, previous != null));
    }
  }

  public List<Submission> listSubmissions() {
    return items.stream().map(Item::submission).filter(Objects::nonNull).toList();
  }

  /** Returns the outcomes as of now. One that a recovery has put in doubt is unknown. */
  public List<PaymentResult> listResults() {
    return items.stream().map(this::createResult).toList();
  }

  private PaymentResult createResult(Item item) {
    Submission submission = item.submission;
    if (submission == null) {
      return new PaymentResult(
          item.payment, PaymentResult.NOT_SENT, false, SubmissionResult.UNKNOWN);
    }
    if (submission.getFinal().state() == Future.State.FAILED
        && submission.getFinal().exceptionNow() instanceof SequenceConflictException conflict) {
      progress.accept("transfer \"" + item.payment.id() + "\": " + conflict.getMessage());
    }
    SubmissionResult result = submission.getCurrentResult();
    Receipt receipt = result.receipt();
    return new PaymentResult(
        item.payment,
        receipt == null ? submission.getSequence() : receipt.content().sequence(),
        item.isRepeated,
        result);
  }
}
