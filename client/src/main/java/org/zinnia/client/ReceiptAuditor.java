package org.zinnia.client;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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
  private static final long ROUND_MILLIS = 1_000;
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
    void onFinal(Submission submission, TrackedBlock block, BlockProof finalProof);

    void onDisplaced(Submission submission, TrackedBlock.Displacement displacement);
  }

  /** A block to ask about; {@code receipt} stands for all of its submissions. */
  private record Claim(TrackedBlock block, Receipt receipt) {
    boolean hasCommitCertificate() {
      return !receipt.blockProof().isFinal();
    }
  }

  private final Caller caller;
  private final Handler handler;
  private final List<Integer> order;

  /** In the order of their receipts. */
  private final List<Submission> submissions = new ArrayList<>();

  /**
   * The block of each submission. Blocks are shared and so in the CPU cache; submissions are not.
   */
  private final List<TrackedBlock> blocks = new ArrayList<>();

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

  static long getRound(long nowMillis) {
    return nowMillis / ROUND_MILLIS;
  }

  void trackReceipt(Submission submission, TrackedBlock block) {
    submissions.add(submission);
    blocks.add(block);
    unaccountedCount += block.getCertificateEpoch() < accountedEpoch ? 1 : 0;
  }

  void close() {
    isClosed = true;
  }

  List<Submission> listSubmissions() {
    return List.copyOf(submissions);
  }

  int getSubmissionCount() {
    return submissions.size();
  }

  /** Returns whether the oldest saved receipt has waited too long, whatever a replica reports. */
  boolean isFinalityDelayed(long nowMillis) {
    return !blocks.isEmpty()
        && nowMillis - blocks.getFirst().getVerifiedMillis() > FINALITY_DELAY_MILLIS;
  }

  /** Returns how many tracked receipts were certified in an epoch before {@code epoch}. */
  int countUnaccounted(int epoch) {
    if (epoch != accountedEpoch) {
      accountedEpoch = epoch;
      unaccountedCount =
          (int) blocks.stream().filter(block -> block.getCertificateEpoch() < epoch).count();
    }
    return unaccountedCount;
  }

  void runTasks(long nowMillis, int submitBank) {
    if (nowMillis < nextRoundMillis || blocks.isEmpty()) {
      return;
    }
    nextRoundMillis = nowMillis + ROUND_MILLIS;
    applyResolutions();
    if (!blocks.isEmpty() && !isQueryOutstanding) {
      int bank = selectBank(submitBank, nowMillis);
      if (nowMillis >= nextPresentationMillis
          && caller.getRuntime().claimPresentation(getRound(nowMillis))) {
        nextPresentationMillis = nowMillis + PRESENTATION_INTERVAL_MILLIS;
        presentReceipt(bank, getReceipt(submissions.getLast()));
      }
      queryBlocks(bank, nowMillis);
    }
  }

  /** Reports the receipts whose blocks have become final or displaced. */
  void applyResolutions() {
    List<Submission> resolved = new ArrayList<>();
    List<TrackedBlock> resolvedBlocks = new ArrayList<>();
    int keptCount = 0;
    for (int index = 0; index < blocks.size(); index++) {
      TrackedBlock block = blocks.get(index);
      if (block.isResolved(caller.getRuntime())) {
        resolved.add(submissions.get(index));
        resolvedBlocks.add(block);
      } else if (keptCount++ < index) {
        submissions.set(keptCount - 1, submissions.get(index));
        blocks.set(keptCount - 1, block);
      }
    }
    submissions.subList(keptCount, submissions.size()).clear();
    blocks.subList(keptCount, blocks.size()).clear();
    Claim highestDisplaced = null;
    for (int index = 0; index < resolved.size(); index++) {
      Submission submission = resolved.get(index);
      TrackedBlock block = resolvedBlocks.get(index);
      unaccountedCount -= block.getCertificateEpoch() < accountedEpoch ? 1 : 0;
      TrackedBlock.Displacement displacement = block.getDisplacement();
      BlockProof finalProof = block.findFinalProof(caller.getRuntime());
      if (displacement != null) {
        highestDisplaced = selectHigher(highestDisplaced, new Claim(block, getReceipt(submission)));
        handler.onDisplaced(submission, displacement);
      } else if (finalProof != null) {
        handler.onFinal(submission, block, finalProof);
      } else {
        // Another thread has just learned that the proof's epoch is closed.
        trackReceipt(submission, block);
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
    boolean asksEverySeat = prefersNear && blocks.getFirst().hasUnprovenDisplacement();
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
    List<Claim> claimed = new ArrayList<>();
    long round = getRound(nowMillis);
    Wire.ResolveBlocksRequest.Builder request =
        Wire.ResolveBlocksRequest.newBuilder()
            .setKnownEpoch(getHistory().getEpoch())
            .setWithWinnerPaths(true);
    for (int index = 0;
        index < blocks.size() && claimed.size() < Limits.MAXIMUM_RESOLVE_COUNT;
        index++) {
      TrackedBlock block = blocks.get(index);
      if (block.claimQuery(round)) {
        claimed.add(new Claim(block, getReceipt(submissions.get(index))));
        request.addBlocks(
            Wire.ResolveBlocksRequest.Block.newBuilder()
                .setBlockId(WireCodec.encodeValue(block.getId()))
                .setCertificateEpoch(block.getCertificateEpoch()));
      }
    }
    if (claimed.isEmpty()) {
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
            response -> verifyResolutions(bank, claimed, response, nowMillis),
            caller.getRuntime().getWorkers())
        .whenCompleteAsync(
            (conflicting, failure) -> finishQuery(bank, claimed, conflicting, failure),
            caller.getLoop());
  }

  /**
   * Runs on a worker. Returns the lowest and the highest block that the replica reports as
   * conflicting. The highest can outrank the replica's chain, and is then evidence only with its
   * branch, which may be lost. Commit certificates come first, because they prove the culprits.
   */
  private List<Claim> verifyResolutions(
      int bank, List<Claim> claimed, Wire.ResolveBlocksResponse response, long requestMillis) {
    caller.acceptView(bank, response.getView());
    InvalidDataException.require(
        response.getResolutionsCount() == claimed.size(),
        "%d resolutions for %d blocks",
        response.getResolutionsCount(),
        claimed.size());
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
    NavigableMap<Long, Claim> conflicting = new TreeMap<>();
    for (int index = 0; index < claimed.size(); index++) {
      Claim claim = claimed.get(index);
      Wire.BlockResolution resolution = response.getResolutions(index);
      Wire.BlockResolution.Status status = resolution.getStatus();
      if (status == Wire.BlockResolution.Status.STATUS_FINAL && checkpoint != null) {
        claim.block.acceptFinalPath(checkpoint, WireCodec.decodePath(resolution.getHistoryPath()));
      } else if (status == Wire.BlockResolution.Status.STATUS_DISPLACED
          && claim.block.getDisplacement() == null) {
        claim.block.acceptDisplacement(
            claim.receipt, decodeDisplacement(resolution, proofs), getHistory());
      } else if (status == Wire.BlockResolution.Status.STATUS_CONFLICTING) {
        conflicting.put(claim.block.getId().height(), claim);
        if (resolution.getLacksCulprits() && claim.block.getDisplacement() == null) {
          claim.block.acceptUnprovenDisplacement(
              claim.receipt,
              decodeDisplacement(resolution, proofs),
              getHistory(),
              bank,
              requestMillis);
        }
      }
    }
    if (conflicting.values().stream().anyMatch(Claim::hasCommitCertificate)) {
      conflicting.values().removeIf(claim -> !claim.hasCommitCertificate());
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
      List<Claim> claimed,
      @Nullable List<Claim> conflicting,
      @Nullable Throwable failure) {
    if (isClosed) {
      return;
    }
    isQueryOutstanding = false;
    nextRoundMillis = failure == null ? nextRoundMillis : 0;
    if (conflicting != null) {
      conflicting.forEach(claim -> presentReceipt(bank, claim.receipt));
    }
    long overdueMillis = caller.getLoop().getNowMillis() - OVERDUE_MILLIS;
    boolean isOverdue =
        claimed.stream()
            .anyMatch(
                claim ->
                    claim.block.getVerifiedMillis() < overdueMillis
                        && !claim.block.isResolved(caller.getRuntime()));
    if (failure != null) {
      LOGGER.debug("replica {} did not resolve blocks: {}", bank, Caller.describeFailure(failure));
    }
    if (failure != null || isOverdue) {
      nextRotationMillis = 0;
    }
    applyResolutions();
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

  private static Receipt getReceipt(Submission submission) {
    return Objects.requireNonNull(submission.result.receipt());
  }

  /** A commit certificate ranks above every checkpoint certificate. */
  private static Claim selectHigher(@Nullable Claim first, Claim second) {
    if (first != null && first.hasCommitCertificate() != second.hasCommitCertificate()) {
      return first.hasCommitCertificate() ? first : second;
    }
    return first != null && first.block.getId().height() > second.block.getId().height()
        ? first
        : second;
  }
}
