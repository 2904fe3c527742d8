package org.zinnia.client;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Asks every replica which numbers a gateway has used. The highest number counts only with a
 * receipt, because more replicas than the fault bound could otherwise make a gateway skip to any
 * number. A lower one counts if more replicas claim it than may be faulty. Runs on the caller's
 * loop.
 */
final class SequenceSurvey {
  private static final long CALL_TIMEOUT_MILLIS = 5_000;

  /**
   * @param nextSequence the number after the highest used one; for an admin identity, which has no
   *     gap bound, the lowest unused one
   * @param agreedSequence the highest such number that an honest replica claims
   * @param answers the used numbers according to each replica
   */
  record Result(
      long nextSequence, long agreedSequence, List<RangeSet<Long>> answers, int faultBound) {
    /** Above the agreed number, too few replicas are current to confirm each other's claims. */
    boolean isUsed(long sequence) {
      int requiredCount =
          sequence >= agreedSequence && sequence < nextSequence ? 1 : faultBound + 1;
      return answers.stream().filter(used -> used.contains(sequence)).count() >= requiredCount;
    }

    /** Returns a number below which every number is used. */
    long getFirstUnused() {
      return selectAgreedValue(
          answers.stream().map(SequenceSurvey::findFirstUnused).toList(), faultBound);
    }
  }

  private record Answer(int bank, int epoch, RangeSet<Long> used) {}

  private final Caller caller;
  private final int gatewayId;
  private final long assignedSequence;
  private final List<Integer> banks;
  private final List<Answer> answers = new ArrayList<>();
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private int replyCount;
  private String failure = "";
  private int refusalCount;
  private String refusal = "";
  private boolean isEvaluated;

  private SequenceSurvey(Caller caller, int gatewayId, long assignedSequence) {
    this.caller = caller;
    this.gatewayId = gatewayId;
    this.assignedSequence = assignedSequence;
    banks = List.copyOf(getCommittee().getSeats().keySet());
  }

  /**
   * Fails with {@link InvalidDataException} if the replicas refuse the credentials, and with {@link
   * UnavailableException} if too few have a current answer for another reason.
   *
   * @param assignedSequence the caller has assigned the numbers below it, so they need no receipt
   */
  static CompletableFuture<Result> surveyReplicas(
      Caller caller, int gatewayId, long assignedSequence) {
    SequenceSurvey survey = new SequenceSurvey(caller, gatewayId, assignedSequence);
    Wire.GetGatewayRequest request =
        Wire.GetGatewayRequest.newBuilder()
            .setKnownEpoch(survey.getCommittee().getEpoch())
            .setGatewayId(gatewayId)
            .build();
    for (int bank : survey.banks) {
      caller
          .callReplica(
              bank, GatewayServiceGrpc.getGetGatewayMethod(), request, true, CALL_TIMEOUT_MILLIS)
          .thenAccept(response -> survey.addAnswer(bank, response))
          .whenComplete(
              (unused, exception) -> survey.countReply(bank, exception, request.getKnownEpoch()));
    }
    return survey.result;
  }

  /** Also fails without a quorum of answers, where faulty replicas could hide a used number. */
  static CompletableFuture<Result> surveyQuorum(
      Caller caller, int gatewayId, long assignedSequence) {
    return surveyReplicas(caller, gatewayId, assignedSequence)
        .thenApply(
            result -> {
              int quorum = caller.getRuntime().getHistory().getCommittee().getQuorum();
              if (result.answers().size() < quorum) {
                throw new UnavailableException(
                    "%d replicas say which numbers the gateway has used, and %d are required"
                        .formatted(result.answers().size(), quorum));
              }
              return result;
            });
  }

  private void addAnswer(int bank, Wire.GetGatewayResponse response) {
    caller.acceptView(bank, response.getView());
    // A replica without a quorum has its newest committed state, not an older checkpoint.
    Wire.ReplicaState state = response.getView().getState();
    InvalidDataException.require(
        !response.getView().getStale() || state == Wire.ReplicaState.REPLICA_STATE_NO_QUORUM,
        "its reads are stale in %s",
        state);
    answers.add(new Answer(bank, response.getView().getEpoch(), decodeUsed(response)));
  }

  /** A quorum has an honest member even if the faulty replicas of a past fork answer first. */
  private void countReply(int bank, @Nullable Throwable exception, int surveyEpoch) {
    replyCount++;
    if (exception != null && FanOut.isRefusal(exception)) {
      refusalCount++;
      refusal = "replica " + bank + ": " + Status.fromThrowable(exception).getDescription();
    } else if (exception != null) {
      failure = "; replica " + bank + ": " + Caller.describeFailure(exception);
    }
    Committee committee = getCommittee();
    answers.removeIf(
        answer ->
            answer.epoch != committee.getEpoch() || !committee.getBanks().contains(answer.bank));
    if (isEvaluated || (answers.size() < committee.getQuorum() && replyCount < banks.size())) {
      return;
    }
    isEvaluated = true;
    int faultBound = Thresholds.getFaultBound(committee.getSize());
    if (answers.size() < committee.getQuorum() && committee.getEpoch() > surveyEpoch) {
      surveyReplicas(caller, gatewayId, assignedSequence)
          .thenAccept(result::complete)
          .whenComplete(
              (unused, cause) ->
                  Optional.ofNullable(cause)
                      .map(Throwable::getCause)
                      .ifPresent(result::completeExceptionally));
    } else if (answers.size() <= faultBound && refusalCount > faultBound) {
      result.completeExceptionally(new InvalidDataException(refusal));
    } else if (answers.size() <= faultBound) {
      result.completeExceptionally(
          new UnavailableException(
              "%d replicas say which numbers gateway %s has used, and %d are required%s"
                  .formatted(
                      answers.size(), Ids.formatGatewayId(gatewayId), faultBound + 1, failure)));
    } else {
      evaluateAnswers(List.copyOf(answers), faultBound);
    }
  }

  private void evaluateAnswers(List<Answer> current, int faultBound) {
    long agreed =
        selectAgreedValue(current.stream().map(this::findNextSequence).toList(), faultBound);
    CompletableFuture<Long> highest =
        CompletableFuture.completedFuture(agreed <= assignedSequence ? agreed : 0);
    for (Answer answer : current) {
      if (findNextSequence(answer) > agreed) {
        highest = highest.thenCombine(proveNextSequence(answer), Math::max);
      }
    }
    for (Answer answer : current) {
      if (findNextSequence(answer) == agreed) {
        highest =
            highest.thenCompose(
                next ->
                    next < agreed
                        ? proveNextSequence(answer)
                        : CompletableFuture.completedFuture(next));
      }
    }
    highest.thenAccept(
        next -> {
          if (next < agreed) {
            result.completeExceptionally(
                new UnavailableException(
                    "replicas say that gateway %s has used sequence number %d, and none has its receipt"
                        .formatted(Ids.formatGatewayId(gatewayId), agreed - 1)));
          } else {
            result.complete(
                new Result(next, agreed, current.stream().map(Answer::used).toList(), faultBound));
          }
        });
  }

  /** Completes with 0 unless the replica has a receipt for the last number that it claims. */
  private CompletableFuture<Long> proveNextSequence(Answer answer) {
    long sequence = findNextSequence(answer) - 1;
    Wire.GetTransferRequest request =
        Wire.GetTransferRequest.newBuilder()
            .setKnownEpoch(answer.epoch)
            .setGatewayId(gatewayId)
            .setSequence(sequence)
            .setWithWinnerPaths(true)
            .build();
    return caller
        .callReplica(
            answer.bank,
            GatewayServiceGrpc.getGetTransferMethod(),
            request,
            true,
            CALL_TIMEOUT_MILLIS)
        .thenApply(
            response -> {
              Receipt receipt = WireCodec.decodeValue(response.getReceipt(), Receipt::read);
              receipt.verify(caller.getRuntime().getHistory());
              boolean isProven =
                  receipt.content().gatewayId() == gatewayId
                      && receipt.content().sequence() == sequence
                      && caller.getRuntime().isInHistory(receipt.blockProof());
              return isProven ? sequence + 1 : 0;
            })
        .exceptionally(unused -> 0L);
  }

  private long findNextSequence(Answer answer) {
    return findNextSequence(gatewayId, answer.used);
  }

  static long findNextSequence(int gatewayId, RangeSet<Long> used) {
    return Ids.getGatewayIndex(gatewayId) == 0 || used.isEmpty()
        ? findFirstUnused(used)
        : used.span().upperEndpoint();
  }

  static RangeSet<Long> decodeUsed(Wire.GetGatewayResponse response) {
    RangeSet<Long> used = TreeRangeSet.create();
    response.getGatewaysList().stream()
        .flatMap(gateway -> gateway.getUsedSequencesList().stream())
        .forEach(interval -> used.add(Range.closedOpen(interval.getStart(), interval.getEnd())));
    return used;
  }

  private static long findFirstUnused(RangeSet<Long> used) {
    Range<Long> prefix = used.rangeContaining(0L);
    return prefix == null ? 0 : prefix.upperEndpoint();
  }

  /** Returns the highest value that some honest replica reaches. */
  private static long selectAgreedValue(List<Long> values, int faultBound) {
    return Math.max(0, values.stream().sorted(Comparator.reverseOrder()).toList().get(faultBound));
  }

  private Committee getCommittee() {
    return caller.getRuntime().getHistory().getCommittee();
  }
}
