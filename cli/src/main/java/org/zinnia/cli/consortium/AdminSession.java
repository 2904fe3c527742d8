package org.zinnia.cli.consortium;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.WaitOptions;
import org.zinnia.client.AdminSequences;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.GovernanceClient;
import org.zinnia.client.PaymentConflictException;
import org.zinnia.client.QueryClient;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Executes a bank's admin operations and follows them through any recovery. An operation whose
 * number ends up with another entry is signed again under a new one.
 */
final class AdminSession {
  private static final long POLL_MILLIS = 250;
  private static final Duration RELAY_INTERVAL = Duration.ofSeconds(2);

  record Result(EntryContent content, SubmissionResult result) {}

  private final ClientRuntime runtime;
  private final Credentials credentials;
  private final QueryClient queries;
  private final WaitOptions wait;
  private final Consumer<String> progress;
  private final Map<EntryContent, Receipt> relayedReceipts = new HashMap<>();
  private long lastRelayNanos = System.nanoTime();

  AdminSession(
      ClientRuntime runtime, Credentials credentials, WaitOptions wait, Consumer<String> progress) {
    this.runtime = runtime;
    this.credentials = credentials;
    this.wait = wait;
    this.progress = progress;
    queries = new QueryClient(runtime, credentials);
  }

  List<Result> executeOperations(List<? extends Operation> operations) throws InterruptedException {
    long firstSequence = selectFirstSequence(operations);
    operations.forEach(this::requireKnownTarget);
    List<Result> results = new ArrayList<>();
    try (GatewayClient client = GatewayClient.builder(runtime, credentials).open()) {
      List<Submission> submissions = new ArrayList<>();
      for (Operation operation : operations) {
        submissions.add(client.submitAdminEntry(firstSequence + submissions.size(), operation));
      }
      // A rotation's outcome covers its proof, whose receipts the replaced key cannot fetch.
      submissions.removeIf(
          submission -> submission.getContent().operation() instanceof Operation.ProveAdminKey);
      wait.awaitSubmissions(submissions, progress, () -> relayRotation(submissions.getLast()));
      for (int attempt = 1; submissions.stream().anyMatch(AdminSession::hasLostNumber); attempt++) {
        progress.accept("Another entry has used a sequence number; signing again.");
        // A concurrent command stays ahead of every survey. A random number costs an interval.
        long sequence =
            attempt == 1
                ? Math.max(firstSequence + operations.size(), findUnusedSequence())
                : createRandomSequence();
        for (int index = 0; index < submissions.size(); index++) {
          if (hasLostNumber(submissions.get(index))) {
            submissions.set(
                index, client.submitAdminEntry(sequence++, submissions.get(index).getOperation()));
          }
        }
        wait.awaitSubmissions(submissions, progress, () -> relayRotation(submissions.getLast()));
      }
      for (Submission submission : submissions) {
        results.add(new Result(submission.getContent(), findResult(submission)));
      }
      results.forEach(this::reportOutdatedLimits);
      if (!results.stream().allMatch(entry -> wait.isSettled(entry.result))) {
        progress.accept(
            "Not final within %d s, so a recovery could still undo it. Repeat the command%s. %s"
                .formatted(
                    wait.getTimeout().toSeconds(),
                    operations.getFirst() instanceof Operation.LimitGateway
                        ? " until it is applied and final"
                        : "; if this attempt survived, the next is rejected as already done",
                    client.getStatus().lastError()));
        return results;
      }
    }
    if (results.stream().anyMatch(this::precedesEndOfReplay)) {
      verifyResultsAfterReplay(results);
    }
    return results;
  }

  /** The ledger compares only the versions of limits, so its rejection does not mean equal ones. */
  private void reportOutdatedLimits(Result entry) {
    Receipt receipt = entry.result.receipt();
    if (entry.content.operation() instanceof Operation.LimitGateway limit
        && receipt != null
        && receipt.outcome() == Outcome.REJECTED_ALREADY_EXISTS) {
      progress.accept(
          "This command did not set the limits of gateway %s: those of an earlier change are in force, which it did not find. Repeat it, if necessary after the next checkpoint. 'gateway revoke' needs no checkpoint."
              .formatted(Ids.formatGatewayId(limit.gatewayId())));
    }
  }

  /** The survey also shows that the replicas accept the key, and that their reads are current. */
  private long selectFirstSequence(List<? extends Operation> operations) {
    long unusedSequence = findUnusedSequence();
    return operations.stream().anyMatch(AdminSequences::needsRandomSequence) && hasFreeIntervals()
        ? createRandomSequence()
        : unusedSequence;
  }

  private boolean hasFreeIntervals() {
    return queries.getGateway(credentials.gatewayId()).getGatewaysList().stream()
        .allMatch(admin -> admin.getUsedSequencesCount() < AdminSequences.MAXIMUM_INTERVAL_COUNT);
  }

  /** A survey also fails if the newest numbers of a concurrent command do not commit in time. */
  private long findUnusedSequence() {
    try {
      return queries.findNextSequence(credentials.gatewayId());
    } catch (UnavailableException exception) {
      if (!isLogWritable()) {
        throw exception;
      }
      return createRandomSequence();
    }
  }

  private static long createRandomSequence() {
    return AdminSequences.createRandomSequence(new SecureRandom());
  }

  private boolean isLogWritable() {
    Committee committee = runtime.getHistory().getCommittee();
    return new GovernanceClient(runtime)
            .collectStatuses(committee.getSeats()).values().stream()
                .filter(
                    status ->
                        status.getWritable() && status.getView().getEpoch() >= committee.getEpoch())
                .count()
        > Thresholds.getFaultBound(committee.getSize());
  }

  /** The ledger gives no receipt for the revocation of an id that is not registered. */
  private void requireKnownTarget(Operation operation) {
    if (operation instanceof Operation.RevokeGateway(int gatewayId)) {
      InvalidDataException.require(
          queries.findGateway(gatewayId) != null,
          "no replica knows gateway %s; nothing was sent",
          Ids.formatGatewayId(gatewayId));
    }
  }

  private static boolean hasLostNumber(Submission submission) {
    CompletableFuture<SubmissionResult> result = submission.getFinal();
    return switch (result.state()) {
      case SUCCESS -> result.resultNow().getOutcome() == SubmissionResult.Kind.CANCELLED;
      case FAILED -> result.exceptionNow() instanceof PaymentConflictException;
      case RUNNING, CANCELLED -> false;
    };
  }

  /**
   * An executed rotation has invalidated the access token, so only its own signature can fetch a
   * lost receipt. Returns whether that has settled it.
   */
  private boolean relayRotation(Submission submission) {
    EntryContent content = submission.getContent();
    if (!(content.operation() instanceof Operation.RotateAdminKey)
        || submission.getSaved().isDone()
        || System.nanoTime() - lastRelayNanos < RELAY_INTERVAL.toNanos()) {
      return false;
    }
    EpochHistory history = runtime.getHistory();
    Entry entry = Entry.sign(history.getChainId(), history.getEpoch(), content, credentials.key());
    try {
      relayedReceipts.clear();
      relayedReceipts.putAll(
          new GovernanceClient(runtime)
              .submitAdminEntries(List.of(entry), RELAY_INTERVAL, _ -> {}));
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
    lastRelayNanos = System.nanoTime();
    return wait.isSettled(findResult(submission));
  }

  private SubmissionResult findResult(Submission submission) {
    return submission.getSaved().isDone()
        ? submission.getCurrentResult()
        : new SubmissionResult(relayedReceipts.get(submission.getContent()), null, null);
  }

  /** No new entry executes before a replay has ended. */
  private boolean precedesEndOfReplay(Result entry) {
    BlockHeader header = Objects.requireNonNull(entry.result.receipt()).blockProof().header();
    return header.hasFlag(BlockHeader.REPLAY) || header.epoch() < runtime.getHistory().getEpoch();
  }

  private void verifyResultsAfterReplay(List<Result> results) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + wait.getTimeout().toNanos();
    String failure = "a recovery's replay has not ended, and can still change the effect";
    while (System.nanoTime() - deadlineNanos < 0) {
      try {
        if (isLogWritable()) {
          results.forEach(this::requireUnrevokedGateway);
          return;
        }
      } catch (UnavailableException exception) {
        failure = "the effect of a recovery's replay is unknown: " + exception.getMessage();
      }
      Thread.sleep(POLL_MILLIS);
    }
    throw new CommandException(ExitCodes.UNAVAILABLE, failure + "; repeat the command");
  }

  /** A replay revokes a gateway that a replaced admin key has registered or limited. */
  private void requireUnrevokedGateway(Result entry) {
    Integer gatewayId =
        switch (entry.content.operation()) {
          case Operation.RegisterGateway registration -> registration.gatewayId();
          case Operation.LimitGateway limit -> limit.gatewayId();
          default -> null;
        };
    if (entry.result.getOutcome() == SubmissionResult.Kind.APPLIED && gatewayId != null) {
      InvalidDataException.require(
          !queries.isGatewayRevoked(gatewayId),
          "gateway %s is revoked after the recovery; register another id",
          Ids.formatGatewayId(gatewayId));
    }
  }
}
