package org.zinnia.client;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Asks every replica which numbers a gateway has used. The highest number counts only with a
 * receipt, because more replicas than the fault bound could otherwise make a gateway skip to any
 * number. A lower one counts if more replicas claim it than may be faulty. An answer with any other
 * claim needs a receipt for the highest such number, and is excluded without one.
 *
 * <p>An honest answer includes uncommitted blocks, whose numbers have no receipts yet. While the
 * survey lacks a quorum or the highest number's receipt, it therefore verifies the same answers
 * again, until the timeout of the calls that fetch them. New answers would have new uncommitted
 * numbers. Runs on the caller's loop.
 */
final class SequenceSurvey {
  private static final long CALL_TIMEOUT_MILLIS = 5_000;
  private static final long RETRY_INTERVAL_MILLIS = 100;

  /**
   * @param nextSequence the number after the highest used one; for an admin identity, which has no
   *     gap bound, the lowest unused one
   * @param used the numbers that enough replicas claim, and all those of an answer with a receipt
   *     for its highest disputed one; it can include unused numbers
   * @param answers the used numbers according to each replica
   * @param appliedClaimSequence the number of the last applied claim, or 0; it has no proof
   */
  record Result(
      long nextSequence,
      RangeSet<Long> used,
      List<RangeSet<Long>> answers,
      int faultBound,
      long appliedClaimSequence) {
    boolean isUsed(long sequence) {
      return used.contains(sequence);
    }

    /** Returns a number below which every number is used. */
    long getFirstUnused() {
      return selectAgreedValue(
          answers.stream().map(SequenceSurvey::findFirstUnused).toList(), faultBound);
    }
  }

  private record Answer(int bank, int epoch, RangeSet<Long> used, long appliedClaimSequence) {}

  private final Caller caller;
  private final int gatewayId;
  private final long assignedSequence;
  private final int surveyEpoch;
  private final long deadlineMillis;
  private final List<Integer> banks;
  private final List<Answer> answers = new ArrayList<>();
  private final List<Answer> unprovenAnswers = new ArrayList<>();
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private int replyCount;
  private String failure = "";
  private int refusalCount;
  private String refusal = "";
  private boolean isEvaluated;
  private boolean isRetryScheduled;

  private SequenceSurvey(Caller caller, int gatewayId, long assignedSequence) {
    this.caller = caller;
    this.gatewayId = gatewayId;
    this.assignedSequence = assignedSequence;
    surveyEpoch = getCommittee().getEpoch();
    deadlineMillis = caller.getLoop().getNowMillis() + CALL_TIMEOUT_MILLIS;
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
            .setKnownEpoch(survey.surveyEpoch)
            .setGatewayId(gatewayId)
            .setWithoutConfirmation(true)
            .build();
    for (int bank : survey.banks) {
      caller
          .callReplica(
              bank, GatewayServiceGrpc.getGetGatewayMethod(), request, true, CALL_TIMEOUT_MILLIS)
          .thenAccept(response -> survey.addAnswer(bank, response))
          .whenComplete((unused, exception) -> survey.countReply(bank, exception));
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

  /** The replicas also refuse a token that the key's device could not sign, which is temporary. */
  static boolean isKeyRefused(Caller caller, Throwable surveyFailure) {
    return surveyFailure instanceof InvalidDataException && caller.getKeyError() == null;
  }

  private void addAnswer(int bank, Wire.GetGatewayResponse response) {
    caller.acceptView(bank, response.getView());
    // A replica without a quorum has its newest committed state, not an older checkpoint.
    Wire.ReplicaState state = response.getView().getState();
    InvalidDataException.require(
        !response.getView().getStale() || state == Wire.ReplicaState.REPLICA_STATE_NO_QUORUM,
        "its reads are stale in %s",
        state);
    long appliedClaimSequence =
        response.getGatewaysCount() == 0 ? 0 : response.getGateways(0).getAppliedClaimSequence();
    RangeSet<Long> used = decodeUsed(response);
    // An Operation.Claim has a receipt, which proveUse would accept.
    InvalidDataException.require(
        used.isEmpty() || !Claims.isClaimSequence(gatewayId, used.span().upperEndpoint() - 1),
        "its used_sequences include a number from %d on, which is reserved for claims",
        Claims.FIRST_SEQUENCE);
    answers.add(new Answer(bank, response.getView().getEpoch(), used, appliedClaimSequence));
  }

  private void countReply(int bank, @Nullable Throwable exception) {
    replyCount++;
    if (exception != null && FanOut.isRefusal(exception)) {
      refusalCount++;
      refusal = "replica " + bank + ": " + Status.fromThrowable(exception).getDescription();
    } else if (exception != null) {
      failure = "; replica " + bank + ": " + Caller.describeFailure(exception);
    }
    evaluateAnswers();
  }

  /** A quorum has an honest member even if the faulty replicas of a past fork answer first. */
  private void evaluateAnswers() {
    Committee committee = getCommittee();
    answers.removeIf(
        answer ->
            answer.epoch != committee.getEpoch() || !committee.getBanks().contains(answer.bank));
    if (isEvaluated) {
      return;
    }
    if (answers.size() < committee.getQuorum()
        && ((!unprovenAnswers.isEmpty() && scheduleRetry()) || replyCount < banks.size())) {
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
      verifyClaims(List.copyOf(answers), faultBound);
    }
  }

  /** Schedules another evaluation of all answers. Returns false from {@code deadlineMillis} on. */
  private boolean scheduleRetry() {
    long nowMillis = caller.getLoop().getNowMillis();
    if (nowMillis >= deadlineMillis) {
      return false;
    }
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      caller.getLoop().scheduleAt(nowMillis + RETRY_INTERVAL_MILLIS, this::retryEvaluation);
    }
    return true;
  }

  private void retryEvaluation() {
    isRetryScheduled = false;
    if (!isEvaluated) {
      answers.addAll(unprovenAnswers);
      unprovenAnswers.clear();
      evaluateAnswers();
    }
  }

  /** An unproven claim can be true, so its answer must not complete a quorum that denies it. */
  private void verifyClaims(List<Answer> current, int faultBound) {
    long agreed =
        selectAgreedValue(current.stream().map(this::findNextSequence).toList(), faultBound);
    RangeSet<Long> used = findAgreedNumbers(current, faultBound);
    Map<Answer, CompletableFuture<Boolean>> proofs = new LinkedHashMap<>();
    for (Answer answer : current) {
      RangeSet<Long> disputed = TreeRangeSet.create(listClaims(answer));
      disputed.removeAll(used);
      if (findNextSequence(answer) > agreed) {
        proofs.put(answer, proveUse(answer, findNextSequence(answer) - 1));
      } else if (!disputed.isEmpty()) {
        proofs.put(answer, proveUse(answer, disputed.span().upperEndpoint() - 1));
      }
    }
    CompletableFuture.allOf(proofs.values().toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () -> {
              List<Answer> unproven =
                  proofs.entrySet().stream()
                      .filter(proof -> !proof.getValue().join())
                      .map(Map.Entry::getKey)
                      .toList();
              if (unproven.isEmpty()) {
                proofs.keySet().forEach(answer -> used.addAll(listClaims(answer)));
                completeSurvey(current, agreed, used, faultBound);
              } else {
                answers.removeAll(unproven);
                unprovenAnswers.addAll(unproven);
                failure = "; replica " + unproven.getFirst().bank + " has no receipt for its claim";
                isEvaluated = false;
                evaluateAnswers();
              }
            });
  }

  /** Every answer above {@code agreed} is proven. */
  private void completeSurvey(
      List<Answer> current, long agreed, RangeSet<Long> used, int faultBound) {
    long claimed = current.stream().mapToLong(this::findNextSequence).max().orElseThrow();
    CompletableFuture<Boolean> isProven =
        CompletableFuture.completedFuture(claimed > agreed || agreed <= assignedSequence);
    for (Answer answer : current) {
      if (findNextSequence(answer) == agreed) {
        isProven =
            isProven.thenCompose(
                hasProof ->
                    hasProof
                        ? CompletableFuture.completedFuture(true)
                        : proveUse(answer, agreed - 1));
      }
    }
    isProven.thenAccept(
        hasProof -> {
          if (!hasProof && scheduleRetry()) {
            isEvaluated = false;
          } else if (!hasProof) {
            result.completeExceptionally(
                new UnavailableException(
                    "replicas say that gateway %s has used sequence number %d, and none has its receipt"
                        .formatted(Ids.formatGatewayId(gatewayId), agreed - 1)));
          } else {
            result.complete(
                new Result(
                    claimed,
                    used,
                    current.stream().map(Answer::used).toList(),
                    faultBound,
                    selectAgreedValue(
                        current.stream().map(Answer::appliedClaimSequence).toList(), faultBound)));
          }
        });
  }

  /** Returns whether the replica of {@code answer} has a receipt for {@code sequence}. */
  private CompletableFuture<Boolean> proveUse(Answer answer, long sequence) {
    return fetchReceipt(caller, answer.bank, gatewayId, sequence)
        .handle((unused, exception) -> exception == null);
  }

  /** Fails unless the replica of {@code bank} has a receipt that is in the history. */
  static CompletableFuture<Receipt> fetchReceipt(
      Caller caller, int bank, int gatewayId, long sequence) {
    Wire.GetTransferRequest request =
        Wire.GetTransferRequest.newBuilder()
            .setKnownEpoch(caller.getRuntime().getHistory().getEpoch())
            .setGatewayId(gatewayId)
            .setSequence(sequence)
            .setWithWinnerPaths(true)
            .setWithoutConfirmation(true)
            .build();
    return caller
        .callReplica(
            bank, GatewayServiceGrpc.getGetTransferMethod(), request, true, CALL_TIMEOUT_MILLIS)
        .thenApply(
            response -> {
              Receipt receipt = WireCodec.decodeValue(response.getReceipt(), Receipt::read);
              receipt.verify(caller.getRuntime().getHistory());
              InvalidDataException.require(
                  receipt.content().gatewayId() == gatewayId
                      && receipt.content().sequence() == sequence
                      && caller.getRuntime().isInHistory(receipt.blockProof()),
                  "the receipt is not that of sequence number %d in the history",
                  sequence);
              return receipt;
            });
  }

  private RangeSet<Long> listClaims(Answer answer) {
    return answer.used.subRangeSet(Range.lessThan(findNextSequence(answer)));
  }

  /** Returns the numbers that more than {@code faultBound} answers claim. */
  private static RangeSet<Long> findAgreedNumbers(List<Answer> current, int faultBound) {
    NavigableMap<Long, Integer> countChanges = new TreeMap<>();
    for (Answer answer : current) {
      for (Range<Long> range : answer.used.asRanges()) {
        countChanges.merge(range.lowerEndpoint(), 1, Integer::sum);
        countChanges.merge(range.upperEndpoint(), -1, Integer::sum);
      }
    }
    RangeSet<Long> agreed = TreeRangeSet.create();
    int claimCount = 0;
    long start = 0;
    for (Map.Entry<Long, Integer> change : countChanges.entrySet()) {
      if (claimCount > faultBound) {
        agreed.add(Range.closedOpen(start, change.getKey()));
      }
      claimCount += change.getValue();
      start = change.getKey();
    }
    return agreed;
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
