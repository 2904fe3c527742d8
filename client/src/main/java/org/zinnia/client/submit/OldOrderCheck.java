package org.zinnia.client.submit;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.read.LostKeyFinder;
import org.zinnia.client.submit.TrackedSubmission.State;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.ClosedEpochExpiry;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Holds an old order before its first send, if the ledger might not recognize its repeat. It can
 * have expired in an epoch that a compact history omits, or be paid under a key that no import has
 * bound. Later orders wait behind it, to keep their order, unless the client's replica could
 * execute them and the search keeps failing. Runs on the client's loop.
 */
final class OldOrderCheck {
  private static final int BATCH_SIZE = 1_024;
  private static final long RETRY_MILLIS = 500;

  /** How long failed searches delay later orders while the client's replica is current. */
  private static final long ORDERING_TIMEOUT_MILLIS = 5_000;

  /** Each call passes a submission in the state WAITING. */
  interface Handler {
    void onChecked(TrackedSubmission submission);

    void onOldPayment(TrackedSubmission submission, Delivery delivery);
  }

  private final RuntimeCore runtime;
  private final ClientLoop loop;
  private final LostKeyFinder lostKeys;
  private final SigningHorizon horizon;
  private final Handler handler;
  private final SequencedSet<TrackedSubmission> held = new LinkedHashSet<>();
  private boolean isRunning;
  private String lastError = "";

  /** Since when each search has failed although the client's replica was current. */
  private long failureStartMillis = Long.MAX_VALUE;

  /** Whether an order that needs no check is sent before the held ones. */
  private boolean isReordering;

  OldOrderCheck(Caller caller, LostKeyFinder lostKeys, SigningHorizon horizon, Handler handler) {
    runtime = caller.getRuntime();
    loop = caller.getLoop();
    this.lostKeys = lostKeys;
    this.horizon = horizon;
    this.handler = handler;
  }

  /** Returns why the first held order waits, or an empty string. */
  String getLastError() {
    return lastError;
  }

  /** Passes {@code submission} to the handler, usually at once. */
  void checkSubmission(TrackedSubmission submission) {
    if (submission.sendCount > 0
        || submission.getId().isSequence()
        || ((held.isEmpty() || isReordering) && !needsCheck(submission))) {
      handler.onChecked(submission);
      return;
    }
    held.add(submission);
    if (!isRunning) {
      isRunning = true;
      loop.execute(this::startBatch);
    }
  }

  private void startBatch() {
    while (!held.isEmpty() && !needsCheck(held.getFirst())) {
      releaseSubmission(held.getFirst(), null);
    }
    isRunning = !held.isEmpty();
    if (!isRunning) {
      clearFailure();
      return;
    }
    List<TrackedSubmission> batch =
        held.stream().takeWhile(next -> !needsOmittedRecords(next)).limit(BATCH_SIZE).toList();
    if (batch.isEmpty()) {
      lastError = held.getFirst() + " waits for the epoch records that the trust anchor omits";
      runtime.getEpochs().requestOmittedRecords().thenRunAsync(this::startBatch, loop);
      return;
    }
    Map<String, Long> creationTimes = new HashMap<>();
    for (TrackedSubmission submission : batch) {
      if (canHaveLostKey(submission)) {
        creationTimes.put(
            Objects.requireNonNull(submission.getIdempotencyKey()), submission.getCreatedMillis());
      }
    }
    lostKeys
        .findPayments(creationTimes)
        .whenCompleteAsync(
            (payments, failure) -> {
              if (failure == null) {
                clearFailure();
                batch.forEach(
                    next -> releaseSubmission(next, payments.get(next.getIdempotencyKey())));
                startBatch();
              } else {
                lastError =
                    "%s can be from before release 0.4.0, and its lookup failed: %s"
                        .formatted(batch.getFirst(), Caller.describeFailure(failure));
                lostKeys.checkReplicaIsCurrent().thenAcceptAsync(this::retryBatch, loop);
              }
            },
            loop);
  }

  /** A search needs f + 1 replicas, and a payment only one. An outage reorders nothing. */
  private void retryBatch(boolean isReplicaCurrent) {
    long nowMillis = loop.getNowMillis();
    failureStartMillis =
        isReplicaCurrent ? Math.min(failureStartMillis, nowMillis) : Long.MAX_VALUE;
    isReordering |= nowMillis - ORDERING_TIMEOUT_MILLIS >= failureStartMillis;
    if (isReordering) {
      List<TrackedSubmission> ready = held.stream().filter(next -> !needsCheck(next)).toList();
      ready.forEach(next -> releaseSubmission(next, null));
    }
    loop.scheduleAt(nowMillis + RETRY_MILLIS, this::startBatch);
  }

  private void clearFailure() {
    failureStartMillis = Long.MAX_VALUE;
    isReordering = false;
    lastError = "";
  }

  private void releaseSubmission(TrackedSubmission submission, @Nullable Receipt payment) {
    held.remove(submission);
    if (submission.getState() != State.WAITING) {
      return;
    }
    if (payment == null) {
      handler.onChecked(submission);
    } else {
      handler.onOldPayment(submission, Delivery.ofVerifiedReceipt(runtime, payment, -1));
    }
  }

  /** The submissions of a closed client are not in the state WAITING. */
  private boolean needsCheck(TrackedSubmission submission) {
    return submission.getState() == State.WAITING
        && (needsOmittedRecords(submission) || canHaveLostKey(submission));
  }

  /** No omitted epoch has an expiry time unless the horizon had moved before the anchor's. */
  private boolean needsOmittedRecords(TrackedSubmission submission) {
    EpochHistory history = runtime.getHistory();
    return !history.hasAllRecords()
        && ClosedEpochExpiry.hasPassed(submission.getCreatedMillis(), runtime.getClock().millis())
        && history.getStartHeader(history.getFirstEpoch()).getHorizon().height() > 0;
  }

  /** The horizon's first move expires every order from before the upgrade. */
  private boolean canHaveLostKey(TrackedSubmission submission) {
    Operation operation = submission.getOperation();
    return submission.getIdempotencyKey() != null
        && (operation instanceof Operation.Cancel
            || (operation instanceof Operation.Transfer transfer
                && transfer.reference().equals(ReceiptMatcher.NO_REFERENCE)))
        && lostKeys.canPrecedeUpgrade(submission.getCreatedMillis())
        && horizon.getHorizon().height() == 0;
  }
}
