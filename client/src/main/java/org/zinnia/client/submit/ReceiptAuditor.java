package org.zinnia.client.submit;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.TrackedBlock;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Follows saved receipts until each is final or displaced. It asks a replica of another bank, so
 * that every question is also a cross-check, and it changes that replica when it gets no answers.
 */
final class ReceiptAuditor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReceiptAuditor.class);
  private static final long PRESENTATION_INTERVAL_MILLIS = 5_000;
  private static final long ROTATION_INTERVAL_MILLIS = 60_000;
  private static final long CALL_TIMEOUT_MILLIS = 4_000;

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

  /** A block to ask about; {@code receipt} stands for all of its submissions. */
  private record Question(TrackedBlock block, Receipt receipt) {
    boolean hasCommitCertificate() {
      return !receipt.blockProof().isFinal();
    }
  }

  private final Caller caller;
  private final Handler handler;
  private final List<Integer> order;

  /** In the order of their first receipts. */
  private final SequencedMap<TrackedBlock, List<TrackedSubmission>> blocks = new LinkedHashMap<>();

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
    applyResolutions(blocks.keySet());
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
    if (isTracking(block)) {
      applyResolutions(List.of(block));
    }
  }

  /** A fork leaves thousands of blocks, so all are checked only for a round of questions. */
  private void applyResolutions(Collection<TrackedBlock> candidates) {
    List<TrackedBlock> resolved =
        candidates.stream().filter(block -> block.isResolved(caller.getRuntime())).toList();
    Question highestDisplaced = null;
    for (TrackedBlock block : resolved) {
      TrackedBlock.Displacement displacement = block.getDisplacement();
      if (displacement != null) {
        highestDisplaced = selectHigher(highestDisplaced, new Question(block, getReceipt(block)));
      }
      List<TrackedSubmission> submissions = Objects.requireNonNull(blocks.remove(block));
      submissionCount -= submissions.size();
      unaccountedCount -= block.getCertificateEpoch() < accountedEpoch ? submissions.size() : 0;
      for (TrackedSubmission submission : submissions) {
        if (isClosed) {
          return;
        } else if (displacement != null) {
          handler.onDisplaced(submission, displacement);
        } else {
          handler.onFinal(submission);
        }
      }
    }
    // The payee's replica publishes reversals only under a commit certificate that it knows.
    if (highestDisplaced != null && highestDisplaced.block.claimBroadcast()) {
      for (int bank : getHistory().getCommittee().getBanks().toArray()) {
        presentReceipt(bank, highestDisplaced.receipt);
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
    List<Question> questions = new ArrayList<>();
    long round = TrackedBlock.getQueryRound(nowMillis);
    Wire.ResolveBlocksRequest.Builder request =
        Wire.ResolveBlocksRequest.newBuilder().setKnownEpoch(getHistory().getEpoch());
    for (TrackedBlock block : blocks.keySet()) {
      if (questions.size() < Limits.MAXIMUM_RESOLVE_COUNT && block.claimQuery(round)) {
        questions.add(new Question(block, getReceipt(block)));
        request.addBlocks(
            Wire.ResolveBlocksRequest.Block.newBuilder()
                .setBlockId(WireCodec.encodeValue(block.getId()))
                .setCertificateEpoch(block.getCertificateEpoch()));
      }
    }
    if (questions.isEmpty()) {
      return;
    }
    isQueryOutstanding = true;
    caller
        .callReplica(
            bank,
            GatewayServiceGrpc.getResolveBlocksMethod(),
            request.build(),
            false,
            CALL_TIMEOUT_MILLIS)
        .thenApplyAsync(
            response -> verifyResolutions(bank, questions, response, nowMillis),
            caller.getRuntime().getWorkers())
        .whenCompleteAsync(
            (conflicting, failure) -> finishQuery(bank, questions, conflicting, failure),
            caller.getLoop());
  }

  /**
   * Runs on a worker. Returns the lowest and the highest block that the replica reports as
   * conflicting. The highest can outrank the replica's chain, and is then evidence only with its
   * branch, which may be lost. Commit certificates come first, because they prove the culprits.
   */
  private List<Question> verifyResolutions(
      int bank, List<Question> questions, Wire.ResolveBlocksResponse response, long requestMillis) {
    caller.acceptView(bank, response.getView());
    InvalidDataException.require(
        response.getResolutionsCount() == questions.size(),
        "%d resolutions for %d blocks",
        response.getResolutionsCount(),
        questions.size());
    BlockProof checkpoint = null;
    if (!response.getCheckpoint().isEmpty()) {
      checkpoint = WireCodec.decodeValue(response.getCheckpoint(), BlockProof::read);
      InvalidDataException.require(
          checkpoint.isFinal(), "the checkpoint has no checkpoint certificate");
      getHistory().verifyBlockProof(checkpoint);
      // The answer can be older than the newest epoch record, so its replica is not at fault.
      checkpoint =
          checkpoint.certificate().statement().epoch() == getHistory().getEpoch()
              ? checkpoint
              : null;
    }
    List<Proof> proofs = WireCodec.decodeProofs(response.getProofsList());
    NavigableMap<Long, Question> conflicting = new TreeMap<>();
    for (int index = 0; index < questions.size(); index++) {
      Question question = questions.get(index);
      Wire.BlockResolution resolution = response.getResolutions(index);
      Wire.BlockResolution.Status status = resolution.getStatus();
      if (status == Wire.BlockResolution.Status.STATUS_FINAL && checkpoint != null) {
        question.block.acceptFinalPath(
            checkpoint, WireCodec.decodePath(resolution.getHistoryPath()));
      } else if (status == Wire.BlockResolution.Status.STATUS_DISPLACED
          && question.block.getDisplacement() == null) {
        question.block.acceptDisplacement(
            question.receipt, decodeDisplacement(resolution, proofs), getHistory());
      } else if (status == Wire.BlockResolution.Status.STATUS_CONFLICTING) {
        conflicting.put(question.block.getId().height(), question);
        if (resolution.getLacksCulprits() && question.block.getDisplacement() == null) {
          question.block.acceptUnprovenDisplacement(
              question.receipt,
              decodeDisplacement(resolution, proofs),
              getHistory(),
              bank,
              requestMillis);
        }
      }
    }
    if (conflicting.values().stream().anyMatch(Question::hasCommitCertificate)) {
      conflicting.values().removeIf(question -> !question.hasCommitCertificate());
    }
    return conflicting.size() <= 2
        ? List.copyOf(conflicting.values())
        : List.of(conflicting.firstEntry().getValue(), conflicting.lastEntry().getValue());
  }

  private static TrackedBlock.Displacement decodeDisplacement(
      Wire.BlockResolution resolution, List<Proof> proofs) {
    return new TrackedBlock.Displacement(
        WireCodec.decodeDisplacement(resolution.getDisplacement()), proofs);
  }

  private void finishQuery(
      int bank,
      List<Question> questions,
      @Nullable List<Question> conflicting,
      @Nullable Throwable failure) {
    if (isClosed) {
      return;
    }
    isQueryOutstanding = false;
    nextRoundMillis = failure == null ? nextRoundMillis : 0;
    if (conflicting != null) {
      conflicting.forEach(question -> presentReceipt(bank, question.receipt));
    }
    long overdueMillis = caller.getLoop().getNowMillis() - OVERDUE_MILLIS;
    boolean isOverdue =
        questions.stream()
            .anyMatch(
                question ->
                    question.block.getVerifiedMillis() < overdueMillis
                        && !question.block.isResolved(caller.getRuntime()));
    if (failure != null) {
      LOGGER.debug("replica {} did not resolve blocks: {}", bank, Caller.describeFailure(failure));
    }
    if (failure != null || isOverdue) {
      nextRotationMillis = 0;
    }
    applyResolutions(blocks.keySet());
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
            bank, GatewayServiceGrpc.getSubmitReceiptMethod(), request, false, CALL_TIMEOUT_MILLIS)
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
    return first != null && first.block.getId().height() > second.block.getId().height()
        ? first
        : second;
  }
}
