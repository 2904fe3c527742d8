package org.zinnia.cli.transfer;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.entry.Outcome;
import picocli.CommandLine.Option;

/** A command that submits one log entry through the caller's journal and waits for its receipt. */
abstract class SubmissionCommand extends ResultCommand {
  @Option(
      names = "--journal",
      paramLabel = "DIR",
      description = "The caller's journal. Default: the key file's name with .journal.")
  @Nullable Path journalDirectory;

  @Option(
      names = "--wait",
      paramLabel = "LEVEL",
      description =
          "Wait until the receipt is SAVED or FINAL. Default: SAVED, and FINAL for a payment file.")
  private SubmissionResult.@Nullable Finality requestedFinality;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the next receipt.")
  private int timeoutSeconds = 30;

  final SubmissionResult.Finality getFinality(SubmissionResult.Finality defaultFinality) {
    return Objects.requireNonNullElse(requestedFinality, defaultFinality);
  }

  final Duration getTimeout() {
    return Duration.ofSeconds(timeoutSeconds);
  }

  /** Returns the exit code, which is 3 unless a receipt of the requested finality arrives. */
  final int awaitResult(
      ClientRuntime runtime,
      GatewayClient client,
      Submission submission,
      SubmissionResult.Kind successKind)
      throws InterruptedException {
    Duration timeout = getTimeout();
    SubmissionResult.Finality finality = getFinality(SubmissionResult.Finality.SAVED);
    SubmissionResult result =
        finality == SubmissionResult.Finality.FINAL
            ? submission.awaitFinal(timeout)
            : submission.awaitSaved(timeout);
    boolean hasTimedOut = result.receipt() == null;
    if (hasTimedOut) {
      result = submission.awaitSaved(Duration.ZERO);
      printProgress(
          "No %s receipt within %d s. %s The entry may still execute. Repeat the command with the same idempotency key, or run 'zinnia transfer cancel %d'."
              .formatted(
                  finality,
                  timeoutSeconds,
                  client.getStatus().lastError(),
                  submission.getSequence()));
    }
    Outcome previous = result.previousOutcome();
    EntryFields entry =
        new EntryFields(
            submission.getSequence(),
            submission.getIdempotencyKey(),
            Objects.toString(result.disposition(), null),
            previous == null ? null : previous.isRejected() ? "REJECTED" : previous.name());
    int exitCode = reportResult(runtime, entry, result.receipt(), successKind);
    return hasTimedOut ? ExitCodes.UNAVAILABLE : exitCode;
  }
}
