package org.zinnia.cli.journal;

import com.google.common.collect.Iterables;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.WaitOptions;
import org.zinnia.cli.payment.ImportMarkers;
import org.zinnia.cli.payment.PaymentRun;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.PaymentConflictException;
import org.zinnia.client.Submission;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/** Sends the entries of an import. Each method returns once they are final, or throws. */
final class ImportSender {
  private static final int CHUNK_SIZE = 32_768;

  private final GatewayClient client;
  private final ImportPlan plan;
  private final WaitOptions wait;
  private final Consumer<String> progress;

  private final Operation cancel;
  private final List<Finding> findings = new ArrayList<>();
  private long earliestMillis = Long.MAX_VALUE;

  /** {@code cancel} is an operation that cancels a key in the bank's present phase. */
  ImportSender(
      GatewayClient client,
      Operation cancel,
      ImportPlan plan,
      WaitOptions wait,
      Consumer<String> progress) {
    this.client = client;
    this.plan = plan;
    this.wait = wait;
    this.progress = progress;
    this.cancel = cancel;
  }

  /** A cancel waits for all imports, so that it can never take the id of a payment. */
  void sendPlan() throws InterruptedException {
    sendEntries(
        "imports",
        plan.getImports().keySet(),
        id -> {
          OldLog.Entry entry = Objects.requireNonNull(plan.getImports().get(id));
          return new Operation.Import(entry.key().owner(), entry.key().id().getSequence());
        });
    sendEntries("cancels", plan.getCancels(), _ -> cancel);
    sendEntries(
        "failed references",
        plan.getFailedReferences().stream()
            .map(reference -> EntryId.fromKey(ImportMarkers.createFailedUetrKey(reference)))
            .toList(),
        _ -> cancel);
  }

  void sendMarker() throws InterruptedException {
    sendEntries("markers", List.of(EntryId.fromKey(ImportMarkers.FINISHED_KEY)), _ -> cancel);
  }

  /** Returns the keys for which the ledger had another result. */
  List<Finding> getFindings() {
    return findings;
  }

  /** Returns the earliest time of a block with one of the entries, also of an earlier run. */
  Instant getEarliestTime() {
    return Instant.ofEpochMilli(earliestMillis);
  }

  private void sendEntries(
      String name, Collection<EntryId> ids, Function<EntryId, Operation> operationGetter)
      throws InterruptedException {
    int finalCount = 0;
    for (List<EntryId> chunk : Iterables.partition(ids, CHUNK_SIZE)) {
      Instant now = Instant.now();
      List<Submission> submissions =
          chunk.stream().map(id -> client.submit(id, operationGetter.apply(id), now)).toList();
      wait.awaitSubmissions(submissions, progress);
      submissions.forEach(this::checkResult);
      finalCount += chunk.size();
      progress.accept("%d of %d %s final".formatted(finalCount, ids.size(), name));
    }
  }

  private void checkResult(Submission submission) {
    Throwable failure = PaymentRun.findFailure(submission);
    if (failure != null && !(failure instanceof PaymentConflictException)) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE, "the import is not finished: " + failure.getMessage());
    }
    Receipt receipt = PaymentRun.getResult(submission).receipt();
    if (receipt == null || !receipt.blockProof().isFinal()) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "the import is not finished: id %s has no final receipt; repeat the command"
              .formatted(submission.getId()));
    }
    earliestMillis = Math.min(earliestMillis, receipt.blockProof().header().timestampMillis());
    Outcome expected =
        submission.getOperation().equals(cancel) ? Outcome.CANCELLED : Outcome.APPLIED;
    if (failure != null || receipt.outcome() != expected) {
      OldLog.Entry entry = plan.getImports().get(submission.getId());
      findings.add(
          plan.createFinding(
              Finding.Kind.ALREADY_USED,
              submission.getId(),
              "%s. %s. Expected: %s"
                  .formatted(
                      PaymentRun.describeEntry(receipt),
                      receipt.outcome() == Outcome.APPLIED || (entry != null && entry.isApplied())
                          ? "It is paid"
                          : "It is not paid",
                      entry == null ? "a cancel" : Finding.describeEntry(entry))));
    }
  }
}
