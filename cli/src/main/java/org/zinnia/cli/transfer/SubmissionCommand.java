package org.zinnia.cli.transfer;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.payment.Reservations;
import org.zinnia.cli.payment.UndecidedReturns;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.JournalBehindException;
import org.zinnia.client.QueryClient;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import picocli.CommandLine.Mixin;

/** A command that submits log entries through the caller's journal and waits for their receipts. */
abstract class SubmissionCommand extends ResultCommand {
  @Mixin JournalOptions journal;

  /** Those of {@link PendingSequenceFile}, from {@link #openClient} on. */
  private RangeSet<Long> pendingSequences = ImmutableRangeSet.of();

  /**
   * Opens a client that can reach a replica.
   *
   * @param refusalExitCode for refused credentials, which say nothing of an earlier attempt
   */
  final GatewayClient openClient(ClientRuntime runtime, int refusalExitCode)
      throws IOException, InterruptedException {
    GatewayClient client = journal.openClient(runtime, caller);
    try {
      pendingSequences =
          PendingSequenceFile.addSequences(
              journal.getDirectory(caller).resolve("pending-sequences"),
              client.listSubmissionsHeldAtOpen());
      if (!client.awaitJournalCheck(Duration.ZERO)) {
        new QueryClient(runtime, null).getStatus();
      }
      return client;
    } catch (InvalidDataException exception) {
      client.close();
      throw describeRefusal(refusalExitCode, exception);
    } catch (RuntimeException | IOException | InterruptedException exception) {
      client.close();
      throw exception;
    }
  }

  final UndecidedReturns createUndecidedReturns(GatewayClient client) {
    return new UndecidedReturns(journal.getDirectory(caller).resolve("return-keys"), client, wait);
  }

  /** Waits for {@code submission}, prints its outcome and returns the exit code. */
  final int awaitResult(
      ClientRuntime runtime,
      GatewayClient client,
      Submission submission,
      SubmissionResult.Kind successKind)
      throws InterruptedException {
    awaitSubmissions(client, List.of(submission));
    // Throws if another entry has used the number, or has paid the reference with other values.
    submission.awaitFinal(Duration.ZERO);
    SubmissionResult result = submission.getCurrentResult();
    String unrelatedResult = describeUnrelatedResult(submission, result);
    if (unrelatedResult != null) {
      throw new CommandException(ExitCodes.UNAVAILABLE, unrelatedResult);
    }
    if (successKind == SubmissionResult.Kind.CANCELLED) {
      checkReturnHolder(client, submission);
    }
    int exitCode = reportResult(runtime, createFields(submission, result), result, successKind);
    if (exitCode == ExitCodes.UNAVAILABLE) {
      String lastError = client.getStatus().lastError();
      printProgress(
          result.receipt() == null
              ? "No receipt within %d s%s. The entry may still execute. Repeat the command with the same idempotency key, or run 'zinnia transfer cancel --idempotency-key KEY'."
                  .formatted(
                      wait.getTimeout().toSeconds(),
                      lastError.isEmpty() ? "" : " (" + lastError + ")")
              : NOT_FINAL_ADVICE);
    }
    return exitCode;
  }

  /** The client sends nothing before its journal check ends, so that counts as progress too. */
  final void awaitSubmissions(GatewayClient client, List<Submission> submissions)
      throws InterruptedException {
    if (!submissions.isEmpty() && awaitJournalCheck(client)) {
      wait.awaitSubmissions(submissions, this::printProgress);
    }
  }

  /** Returns false if the journal check has made no progress for the timeout. */
  private boolean awaitJournalCheck(GatewayClient client) throws InterruptedException {
    try {
      return client.awaitJournalCheck(wait.getTimeout());
    } catch (JournalBehindException | InvalidDataException exception) {
      // The submission's failure or the client's last error reports it.
      return true;
    }
  }

  /** Throws if a cancel of {@code submission} does not prevent the payment of its return. */
  static void checkReturnHolder(GatewayClient client, Submission submission) {
    if (Reservations.isReturnHeldByOtherKey(client, submission)) {
      throw new CommandException(ExitCodes.UNAVAILABLE, describeHeldReturn(submission));
    }
  }

  static String describeHeldReturn(Submission submission) {
    return "the UETR of the return \"%s\" is reserved for another key, under which the same return can be paid; do not pay again, cancel it in the journal that reserved the UETR, with --all if it is not pending there, and repeat this command"
        .formatted(submission.getIdempotencyKey());
  }

  /** Returns a message if {@code result} says nothing about the order that the user has named. */
  final @Nullable String describeUnrelatedResult(Submission submission, SubmissionResult result) {
    long sequence = submission.getContent().sequence();
    if (Reservations.hasReservation(submission, result)) {
      return "sequence number %d has a reservation and no transfer, so it was not cancelled; do not pay again, and cancel with --idempotency-key"
          .formatted(sequence);
    }
    Receipt receipt = result.receipt();
    if (submission.getIdempotencyKey() == null
        && !pendingSequences.contains(sequence)
        && receipt != null
        && receipt.content().operation() instanceof Operation.Cancel cancel
        && cancel.keyHash() != null) {
      return "sequence number %d has the cancel of an order that was not pending in this journal, and another order with that number may be paid; do not pay again, and cancel with --idempotency-key"
          .formatted(sequence);
    }
    return null;
  }

  final EntryFields createFields(Submission submission, SubmissionResult result) {
    Receipt receipt = result.receipt();
    Outcome previous = result.previousOutcome();
    return new EntryFields(
        caller.getGatewayId(),
        receipt == null ? submission.getSequence() : receipt.content().sequence(),
        submission.getIdempotencyKey(),
        Objects.toString(result.disposition(), null),
        previous == null ? null : previous.isRejected() ? "REJECTED" : previous.name());
  }
}
