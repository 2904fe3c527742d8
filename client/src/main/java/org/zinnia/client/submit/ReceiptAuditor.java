package org.zinnia.client.submit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.connection.BlockCache;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.TrackedBlock;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.client.submit.BlockQuery.Question;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Follows saved receipts until each is final or displaced. It asks a replica of another bank, so
 * that every question is also a cross-check, and it changes that replica when it gets no answers.
 */
final class ReceiptAuditor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReceiptAuditor.class);
  private static final long PRESENTATION_INTERVAL_MILLIS = 5_000;
  private static final long ROTATION_INTERVAL_MILLIS = 60_000;

  /**
   * The receipts that one task reports, rounded up to whole blocks. After a fork, the clients of a
   * loop have millions, and new receipts would wait for seconds.
   */
  private static final int TASK_SUBMISSION_COUNT = 1_024;

  /**
   * Longer than a checkpoint interval: a replica that has no answer by then may be withholding it.
   */
  private static final long OVERDUE_MILLIS = 8_000;

  /** A receipt is normally final a few hundred milliseconds after it is saved. */
  private static final long FINALITY_DELAY_MILLIS = 1_500;

  interface Handler {
    void onFinal(TrackedSubmission submission);

    void onDisplaced(TrackedSubmission submission, TrackedBlock.Displacement displacement);
  }

  private final Caller caller;
  private final Handler handler;
  private final List<Integer> order;

  /** In the order of their first receipts. */
  private final SequencedMap<TrackedBlock, List<TrackedSubmission>> blocks = new LinkedHashMap<>();

  /** Those of {@link #blocks} whose receipts a scheduled task will report. */
  private final Queue<TrackedBlock> resolvedBlocks = new ArrayDeque<>(0);

  /** The {@link BlockCache#getResolutionCount} at which no other block was resolved, or -1. */
  private long checkedResolutionCount = -1;

  private @Nullable Question highestDisplaced;
  private int submissionCount;
  private int cursor;

  private int unaccountedCount;
  private int accountedEpoch;
  private boolean isAskingNear;
  private boolean isQueryOutstanding;
  private boolean isClosed;
  private long nextRoundMillis;
  private long nextPresentationMillis;
  private long nextRotationMillis;

  /**
   * {@code order} has each bank once; the first is the home, which is asked only if it is alone.
   */
  ReceiptAuditor(Caller caller, Handler handler, List<Integer> order) {
    this.caller = caller;
    this.handler = handler;
    this.order = order;
  }

  boolean isTracking(TrackedBlock block) {
    return blocks.containsKey(block);
  }

  void trackSubmission(TrackedSubmission submission) {
    TrackedBlock block = submission.getDelivery().block();
    blocks.computeIfAbsent(block, unused -> new ArrayList<>()).add(submission);
    submissionCount++;
    checkedResolutionCount = block.isResolved(caller.getRuntime()) ? -1 : checkedResolutionCount;
    unaccountedCount += block.getCertificateEpoch() < accountedEpoch ? 1 : 0;
  }

  void close() {
    isClosed = true;
  }

  int getSubmissionCount() {
    return submissionCount;
  }

  /** Returns whether the oldest saved receipt has waited too long, whatever a replica reports. */
  boolean isFinalityDelayed(long nowMillis) {
    return !blocks.isEmpty()
        && nowMillis - blocks.firstEntry().getKey().getVerifiedMillis() > FINALITY_DELAY_MILLIS;
  }

  /** Returns how many tracked receipts were certified in an epoch before {@code epoch}. */
  int countUnaccounted(int epoch) {
    if (epoch != accountedEpoch) {
      accountedEpoch = epoch;
      unaccountedCount =
          blocks.entrySet().stream()
              .filter(entry -> entry.getKey().getCertificateEpoch() < epoch)
              .mapToInt(entry -> entry.getValue().size())
              .sum();
    }
    return unaccountedCount;
  }

  void runTasks(long nowMillis, int submitBank) {
    if (nowMillis < nextRoundMillis || blocks.isEmpty()) {
      return;
    }
    nextRoundMillis = nowMillis + TrackedBlock.QUERY_ROUND_MILLIS;
    applyResolutions();
    if (!blocks.isEmpty() && !isQueryOutstanding) {
      int bank = selectBank(submitBank, nowMillis);
      if (nowMillis >= nextPresentationMillis
          && caller.getRuntime().claimPresentation(TrackedBlock.getQueryRound(nowMillis))) {
        nextPresentationMillis = nowMillis + PRESENTATION_INTERVAL_MILLIS;
        presentReceipt(bank, getReceipt(blocks.lastEntry().getKey()));
      }
      queryBlocks(bank, nowMillis);
    }
  }

  /** Reports the receipts of {@code block} if it has become final or displaced. */
  void applyResolution(TrackedBlock block) {
    reportBlock(block);
    broadcastDisplacement();
  }

  /** A fork leaves thousands of blocks, so all are checked only if one can have been resolved. */
  private void applyResolutions() {
    long resolutionCount = caller.getRuntime().getBlocks().getResolutionCount();
    if (resolutionCount != checkedResolutionCount && resolvedBlocks.isEmpty()) {
      checkedResolutionCount = resolutionCount;
      blocks.keySet().stream()
          .filter(block -> block.isResolved(caller.getRuntime()))
          .forEach(resolvedBlocks::add);
      if (!resolvedBlocks.isEmpty()) {
        caller.getLoop().executeInBackground(this::reportResolvedBlocks);
      }
    }
  }

  private void reportResolvedBlocks() {
    for (int count = 0; count < TASK_SUBMISSION_COUNT && !resolvedBlocks.isEmpty(); ) {
      count += reportBlock(resolvedBlocks.remove());
    }
    if (resolvedBlocks.isEmpty()) {
      broadcastDisplacement();
    } else {
      caller.getLoop().executeInBackground(this::reportResolvedBlocks);
    }
  }

  /** Does nothing unless {@code block} is tracked and resolved. Returns the number of receipts. */
  private int reportBlock(TrackedBlock block) {
    if (isClosed || !isTracking(block) || !block.isResolved(caller.getRuntime())) {
      return 0;
    }
    TrackedBlock.Displacement displacement = block.getDisplacement();
    if (displacement != null) {
      highestDisplaced = selectHigher(highestDisplaced, new Question(block, getReceipt(block)));
    }
    List<TrackedSubmission> submissions = Objects.requireNonNull(blocks.remove(block));
    submissionCount -= submissions.size();
    unaccountedCount -= block.getCertificateEpoch() < accountedEpoch ? submissions.size() : 0;
    for (TrackedSubmission submission : submissions) {
      if (isClosed) {
        break;
      } else if (displacement != null) {
        handler.onDisplaced(submission, displacement);
      } else {
        handler.onFinal(submission);
      }
    }
    return submissions.size();
  }

  /** The payee's replica publishes reversals only under a commit certificate that it knows. */
  private void broadcastDisplacement() {
    Question highest = highestDisplaced;
    if (highest != null && resolvedBlocks.isEmpty() && !isClosed) {
      highestDisplaced = null;
      if (highest.block().claimBroadcast()) {
        for (int bank : getHistory().getCommittee().getBanks().toArray()) {
          presentReceipt(bank, highest.receipt());
        }
      }
    }
  }

  private int selectBank(int submitBank, long nowMillis) {
    if (nowMillis >= nextRotationMillis) {
      nextRotationMillis = nowMillis + ROTATION_INTERVAL_MILLIS;
      cursor++;
    }
    BankSet seats = getHistory().getCommittee().getBanks();
    // A fork's blocks need large answers, which a far link does not carry within the timeout.
    boolean prefersNear = countUnaccounted(getHistory().getEpoch()) > 0;
    cursor = prefersNear && !isAskingNear ? 0 : cursor;
    isAskingNear = prefersNear;
    List<Integer> banks =
        prefersNear ? caller.getRuntime().getDistances().sortByDistance(caller, order) : order;
    boolean asksEverySeat = prefersNear && blocks.firstEntry().getKey().hasUnprovenDisplacement();
    for (int attempt = 0; attempt < banks.size(); attempt++, cursor++) {
      int bank = banks.get(Math.floorMod(cursor, banks.size()));
      if (seats.contains(bank)
          && (asksEverySeat || (bank != order.getFirst() && bank != submitBank))
          && !caller.isLinkCut(bank)) {
        return bank;
      }
    }
    return submitBank >= 0 ? submitBank : seats.toArray()[0];
  }

  private void queryBlocks(int bank, long nowMillis) {
    BlockQuery query = new BlockQuery(caller, bank, nowMillis);
    query.claimBlocks(blocks.keySet(), this::getReceipt);
    if (!query.questions.isEmpty()) {
      isQueryOutstanding = true;
      query
          .sendRequest()
          .whenCompleteAsync(
              (conflicting, failure) -> finishQuery(query, conflicting, failure), caller.getLoop());
    }
  }

  private void finishQuery(
      BlockQuery query, @Nullable List<Question> conflicting, @Nullable Throwable failure) {
    query.releaseBlocks();
    if (isClosed) {
      return;
    }
    int bank = query.bank;
    isQueryOutstanding = false;
    nextRoundMillis = failure != null || query.hasResolvedFullRequest() ? 0 : nextRoundMillis;
    if (conflicting != null) {
      conflicting.forEach(question -> presentReceipt(bank, question.receipt()));
    }
    long overdueMillis = caller.getLoop().getNowMillis() - OVERDUE_MILLIS;
    boolean isOverdue =
        query.questions.stream()
            .anyMatch(
                question ->
                    question.block().getVerifiedMillis() < overdueMillis
                        && !question.block().isResolved(caller.getRuntime()));
    if (failure != null) {
      LOGGER.debug("replica {} did not resolve blocks: {}", bank, Caller.describeFailure(failure));
    }
    if (failure != null || isOverdue) {
      nextRotationMillis = 0;
    }
    applyResolutions();
  }

  /** Presents {@code receipt} to the replica that is asked about the blocks. */
  void presentElsewhere(Receipt receipt, int submitBank, long nowMillis) {
    presentReceipt(selectBank(submitBank, nowMillis), receipt);
  }

  void presentReceipt(int bank, Receipt receipt) {
    Wire.SubmitReceiptRequest request =
        Wire.SubmitReceiptRequest.newBuilder()
            .setKnownEpoch(getHistory().getEpoch())
            .setReceipt(WireCodec.encodeValue(receipt))
            .setEvidenceOnly(true)
            .build();
    // A lost presentation needs no retry: the block stays unresolved and is asked about again.
    caller
        .callReplica(
            bank,
            GatewayServiceGrpc.getSubmitReceiptMethod(),
            request,
            false,
            BlockQuery.CALL_TIMEOUT_MILLIS)
        .thenAccept(response -> caller.acceptView(bank, response.getView()));
  }

  private EpochHistory getHistory() {
    return caller.getRuntime().getHistory();
  }

  private Receipt getReceipt(TrackedBlock block) {
    return Objects.requireNonNull(blocks.get(block)).getLast().getDelivery().receipt();
  }

  /** A commit certificate ranks above every checkpoint certificate. */
  private static Question selectHigher(@Nullable Question first, Question second) {
    if (first != null && first.hasCommitCertificate() != second.hasCommitCertificate()) {
      return first.hasCommitCertificate() ? first : second;
    }
    return first != null && first.block().getId().height() > second.block().getId().height()
        ? first
        : second;
  }
}
