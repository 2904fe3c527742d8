package org.zinnia.simulator.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.GatewayListener;
import org.zinnia.client.OrderTooOldException;
import org.zinnia.client.PaymentConflictException;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionRefusedException;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.Trace;

/** One process of a {@link Payer}. It starts without state, and follows each call to its end. */
final class PayerHost implements AutoCloseable {
  /** A call that a host makes for one key. */
  enum Kind {
    SUBMIT,
    CANCEL,
    /** Submits another amount under a key that has a final result. */
    CHANGE,
    /** Follows a stored saved receipt. */
    WATCH
  }

  private record Call(Kind kind, PaymentOrder order, String key, Submission submission) {}

  private final Cluster cluster;
  private final String name;
  private final int gatewayId;
  private final Consumer<String> wrongAnswers;
  private final ClientProcess process;
  private final GatewayClient client;
  private final List<Call> calls = new ArrayList<>();
  private int sideIndex;
  private boolean isRefused;

  PayerHost(GatewayNetwork network, int index, int gatewayId, Consumer<String> wrongAnswers) {
    cluster = network.getCluster();
    name = "payer" + index;
    this.gatewayId = gatewayId;
    this.wrongAnswers = wrongAnswers;
    RandomGenerator random = network.getRandom();
    sideIndex = random.nextInt(2);
    process = new ClientProcess(network, () -> sideIndex);
    GatewayListener listener =
        new GatewayListener() {
          @Override
          public void onReversal(Submission submission, ReversalProof proof) {
            recordAction(Payer.Action.RECEIVE_REVERSAL, submission.getIdempotencyKey());
          }
        };
    client =
        GatewayClient.builder(process.getRuntime(), ClientProcess.createCredentials(gatewayId))
            .setGroupLimit(random.nextBoolean() ? Group.MAXIMUM_ITEM_COUNT : 1 << random.nextInt(4))
            .setListener(listener)
            .open();
  }

  int getGatewayId() {
    return gatewayId;
  }

  ClientProcess getProcess() {
    return process;
  }

  /** Returns whether the replicas have refused its gateway as read-only. */
  boolean isRefused() {
    return isRefused;
  }

  /** Only two records that close one epoch differently may stop a client. */
  boolean hasEpochConflict() {
    return process.getRuntime().findEpochConflict() != null;
  }

  boolean isFollowing(String key) {
    return calls.stream()
        .anyMatch(
            call -> call.key.equals(key) && (call.kind == Kind.SUBMIT || call.kind == Kind.CANCEL));
  }

  /** Describes the calls without a result. */
  List<String> listOpenCalls() {
    return calls.stream()
        .map(call -> "%s %s at %s with %s".formatted(call.kind, call.key, this, client.getStatus()))
        .toList();
  }

  void switchSide() {
    sideIndex = 1 - sideIndex;
  }

  void startCall(Kind kind, PaymentOrder order, String key) {
    if (hasEpochConflict()) {
      return;
    }
    cluster
        .getTrace()
        .record(Trace.Level.COMMITS, this, () -> kind + " " + key + " " + EntryId.fromKey(key));
    Operation.Transfer transfer = order.getTransfer();
    Submission submission =
        switch (kind) {
          case SUBMIT -> client.submit(key, transfer, order.getCreatedAt());
          case CANCEL -> client.cancel(key, order.getCreatedAt());
          case CHANGE ->
              client.submit(
                  key,
                  new Operation.Transfer(
                      transfer.debitAccount(),
                      transfer.creditAccount(),
                      transfer.amount() + 1,
                      transfer.reference()),
                  order.getCreatedAt());
          case WATCH -> client.watchReceipt(Objects.requireNonNull(order.getSavedReceipt()));
        };
    calls.add(new Call(kind, order, key, submission));
  }

  /** Writes the results that have arrived to their orders. */
  void pollCalls() {
    if (!hasEpochConflict()) {
      calls.removeIf(this::pollCall);
    }
  }

  void recordAction(Payer.Action action, @Nullable Object subject) {
    cluster.getCoverage().countEvent("PAYER_" + action);
    cluster.getTrace().record(Trace.Level.COMMITS, this, () -> action + " " + subject);
  }

  @Override
  public void close() {
    process.terminate();
    client.close();
  }

  /** Returns whether the call has ended. */
  private boolean pollCall(Call call) {
    CompletableFuture<SubmissionResult> result = call.submission.getFinal();
    if (!result.isDone()) {
      Optional.ofNullable(call.submission.getCurrentResult().receipt())
          .ifPresent(receipt -> acceptSavedReceipt(call, receipt));
      return false;
    }
    if (result.state() == Future.State.SUCCESS) {
      acceptResult(call, result.resultNow());
    } else {
      acceptFailure(call, result.exceptionNow());
    }
    return true;
  }

  private void acceptSavedReceipt(Call call, Receipt receipt) {
    if (receipt.blockProof().isFinal() || call.kind == Kind.WATCH) {
      return;
    }
    call.order.setSavedReceipt(receipt);
    if (process.getRuntime().getHistory().classifyBlockProof(receipt.blockProof())
            == BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH
        && receipt.getEpoch() < client.getStatus().epoch()) {
      reportWrongAnswer(call, "has a saved receipt of closed epoch " + receipt.getEpoch());
    }
  }

  private void acceptResult(Call call, SubmissionResult result) {
    Receipt receipt = result.receipt();
    if (receipt == null) {
      if (call.kind != Kind.WATCH || result.disposition() != Disposition.REVERTED) {
        reportWrongAnswer(call, "has a final result without a receipt");
      }
      return;
    }
    cluster
        .getTrace()
        .record(Trace.Level.COMMITS, this, () -> call.key + " is final: " + receipt.outcome());
    if (call.kind == Kind.CHANGE && !(receipt.content().operation() instanceof Operation.Cancel)) {
      reportWrongAnswer(call, "is no conflict");
    }
    if (receipt.outcome() == Outcome.REJECTED_DUPLICATE_REPAYMENT
        && call.kind == Kind.SUBMIT
        && result.payingReceipt() == null
        && !isExpired(call.order)
        && isAbsenceReliable()) {
      reportWrongAnswer(call, "is a duplicate without the receipt that paid it");
    }
    if (result.payingReceipt() != null) {
      recordAction(Payer.Action.RECEIVE_DUPLICATE, call.key);
    }
    if (receipt.content().gatewayId() != gatewayId) {
      recordAction(Payer.Action.RECEIVE_FOREIGN_RECEIPT, call.key);
    }
    call.order.addAnswer(new PaymentOrder.Answer(call.key, receipt, result.payingReceipt()));
  }

  private void acceptFailure(Call call, Throwable failure) {
    switch (failure) {
      case PaymentConflictException conflict
          when isChanged(call) || isReplaced(call, conflict.getReceipt()) -> {
        recordAction(Payer.Action.RECEIVE_CONFLICT, call.key);
        call.order.addAnswer(new PaymentOrder.Answer(call.key, conflict.getReceipt(), null));
      }
      case OrderTooOldException _ when isExpired(call.order) -> {
        recordAction(Payer.Action.RECEIVE_TOO_OLD, call.key);
        call.order.markTooOld();
      }
      case SubmissionRefusedException _ -> {
        recordAction(Payer.Action.RECEIVE_REFUSAL, call.key);
        isRefused = true;
      }
      default -> reportWrongAnswer(call, "failed with " + failure);
    }
  }

  /** A cancel of a key gives its open submission, which can be a changed one. */
  private static boolean isChanged(Call call) {
    return call.submission.getOperation() instanceof Operation.Transfer transfer
        && !transfer.equals(call.order.getTransfer());
  }

  /**
   * Once the horizon has moved, more replicas than the fault bound can feign a forgotten payment.
   */
  private boolean isAbsenceReliable() {
    return cluster.getHighestHorizon().height() == 0
        || cluster.getOptions().malicious().size()
            <= Thresholds.getFaultBound(cluster.getOptions().replicaCount());
  }

  /** A recovery can give a watched receipt's id to another operation. The audit checks which. */
  private static boolean isReplaced(Call call, Receipt current) {
    return call.kind == Kind.WATCH
        && !current.content().operation().equals(call.submission.getOperation());
  }

  /** Returns whether the ledger may have forgotten the order. */
  private boolean isExpired(PaymentOrder order) {
    return order.getCreatedAt().toEpochMilli() <= cluster.getHighestHorizon().expiryMillis();
  }

  private void reportWrongAnswer(Call call, String description) {
    wrongAnswers.accept(
        "at %d ms, %s %s at %s %s"
            .formatted(process.getNowMillis(), call.kind, call.key, this, description));
  }

  @Override
  public String toString() {
    return name;
  }
}
