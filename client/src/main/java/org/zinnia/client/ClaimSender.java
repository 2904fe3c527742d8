package org.zinnia.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Sends one claim without a journal. It applies only if no claim has applied and no higher number
 * has been used since a survey. Runs on the caller's loop.
 */
final class ClaimSender implements Outbox.Handler {
  private static final long TICK_MILLIS = 250;
  private static final long RECEIPT_TIMEOUT_MILLIS = 3_000;

  /** Long enough for several failovers. A claim after one of another branch gets no receipt. */
  private static final long ATTEMPT_TIMEOUT_MILLIS = 30_000;

  private final Caller caller;
  private final ClientLoop loop;
  private final int gatewayId;
  private final int token;
  private final SequenceSurvey.Result survey;
  private final Outbox outbox;
  private final EntrySender sender;
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private Operation.@Nullable Claim claim;

  ClaimSender(Caller caller, Credentials credentials, int token, SequenceSurvey.Result survey) {
    this.caller = caller;
    this.token = token;
    this.survey = survey;
    loop = caller.getLoop();
    gatewayId = credentials.gatewayId();
    outbox = new Outbox(caller.getRuntime(), credentials, this);
    sender =
        new EntrySender(
            caller,
            outbox,
            GatewayListener.NONE,
            shuffleBanks(caller, gatewayId, token),
            1,
            RECEIPT_TIMEOUT_MILLIS);
  }

  /**
   * Returns a failover order that differs for each {@code token}, so that the same faulty replicas
   * do not use up the timeout of every {@link SenderFence}.
   */
  static List<Integer> shuffleBanks(Caller caller, int gatewayId, int token) {
    return ReplicaSelector.completeOrder(
        List.of(), ReplicaSelector.countBanks(caller.getRuntime().getHistory(), gatewayId), token);
  }

  /** Asks all replicas at once, so a silent one causes no delay. Only on the caller's loop. */
  static void requestReceipts(
      Caller caller, int gatewayId, long sequence, Consumer<Receipt> onReceipt) {
    for (int bank : caller.getRuntime().getHistory().getCommittee().getSeats().keySet()) {
      SequenceSurvey.fetchReceipt(caller, bank, gatewayId, sequence).thenAccept(onReceipt);
    }
  }

  /**
   * Completes with the number of the claim once a saved receipt shows it applied, and with 0 after
   * a rejection or a timeout. Cancelling the result stops the attempt. Any thread.
   */
  CompletableFuture<Long> startAttempt() {
    loop.execute(
        () -> {
          sender.start();
          if (survey.appliedClaimSequence() < Claims.FIRST_SEQUENCE) {
            sendClaim(Claims.FIRST_SEQUENCE, Claims.NO_TOKEN);
          }
          runTasks(loop.getNowMillis() + ATTEMPT_TIMEOUT_MILLIS);
        });
    return result;
  }

  @Override
  public void onReceipt(Submission request, Receipt receipt, TrackedBlock block, int bank) {
    long sequence = receipt.content().sequence();
    Operation executed = receipt.content().operation();
    boolean isApplied = receipt.outcome() == Outcome.APPLIED;
    if (claim != null && !isApplied && !executed.equals(claim)) {
      // A survey does not count the rejected claims after the applied one.
      sendClaim(sequence + 1, claim.previousToken());
    } else {
      sender.close();
      result.complete(isApplied && executed.equals(claim) ? sequence : 0);
    }
  }

  @Override
  public void onUnused(Submission request) {}

  @Override
  public void onFinalProofs() {}

  @Override
  public void onSequenceGap(long sequence) {}

  @Override
  public void onWrongEpoch() {}

  @Override
  public void onEpochChanged() {}

  private void acceptPreviousReceipt(Receipt receipt) {
    if (claim != null || result.isDone()) {
      return;
    }
    if (receipt.outcome() == Outcome.APPLIED
        && receipt.content().operation() instanceof Operation.Claim previous) {
      sendClaim(receipt.content().sequence() + 1, previous.token());
    } else {
      result.complete(0L);
    }
  }

  private void sendClaim(long sequence, int previousToken) {
    claim = new Operation.Claim(previousToken, token, survey.nextSequence());
    outbox.entries.addSubmission(
        new Submission(null, new EntryContent(gatewayId, sequence, claim), false));
    sender.scheduleFlush();
  }

  private void runTasks(long deadlineMillis) {
    long nowMillis = loop.getNowMillis();
    if (result.isDone() || nowMillis >= deadlineMillis) {
      sender.close();
      result.complete(0L);
    } else {
      if (claim == null) {
        requestReceipts(
            caller, gatewayId, survey.appliedClaimSequence(), this::acceptPreviousReceipt);
      }
      sender.runTasks(nowMillis);
      loop.scheduleAt(nowMillis + TICK_MILLIS, () -> runTasks(deadlineMillis));
    }
  }
}
