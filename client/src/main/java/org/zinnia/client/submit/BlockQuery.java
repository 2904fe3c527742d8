package org.zinnia.client.submit;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.TrackedBlock;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** One ResolveBlocks call. It stores each verified answer in its {@link TrackedBlock}. */
final class BlockQuery {
  static final long CALL_TIMEOUT_MILLIS = 4_000;

  /** A block to ask about; {@code receipt} stands for all of its submissions. */
  record Question(TrackedBlock block, Receipt receipt) {
    boolean hasCommitCertificate() {
      return !receipt.blockProof().isFinal();
    }
  }

  final int bank;
  final List<Question> questions = new ArrayList<>();

  private final Caller caller;
  private final long requestMillis;
  private final long round;

  /** The answers for a closed epoch are large, so no other client repeats them during the call. */
  private final long closedEpochEndRound;

  BlockQuery(Caller caller, int bank, long requestMillis) {
    this.caller = caller;
    this.bank = bank;
    this.requestMillis = requestMillis;
    round = TrackedBlock.getQueryRound(requestMillis);
    closedEpochEndRound = TrackedBlock.getQueryRound(requestMillis + CALL_TIMEOUT_MILLIS);
  }

  /**
   * Takes the first unresolved blocks that no other client of the runtime is asking about. Blocks
   * of the open epoch become final in order, so only the first of those are candidates.
   */
  void claimBlocks(Collection<TrackedBlock> blocks, Function<TrackedBlock, Receipt> getReceipt) {
    int epoch = getHistory().getEpoch();
    int openEpochCount = 0;
    for (TrackedBlock block : blocks) {
      if (Math.max(questions.size(), openEpochCount) == Limits.MAXIMUM_RESOLVE_COUNT) {
        return;
      }
      boolean isOpen = block.getCertificateEpoch() >= epoch;
      openEpochCount += isOpen ? 1 : 0;
      if (!block.isResolved(caller.getRuntime())
          && block.claimQuery(round, isOpen ? round : closedEpochEndRound)) {
        questions.add(new Question(block, getReceipt.apply(block)));
      }
    }
  }

  /** Call this when the future of {@link #sendRequest} is complete. */
  void releaseBlocks() {
    questions.forEach(question -> question.block.releaseQuery(round, closedEpochEndRound));
  }

  /** Returns whether the request was full, and each of its blocks is resolved now. */
  boolean hasResolvedFullRequest() {
    return questions.size() == Limits.MAXIMUM_RESOLVE_COUNT
        && questions.stream().allMatch(question -> question.block.isResolved(caller.getRuntime()));
  }

  /**
   * Returns the lowest and the highest block that the replica reports as conflicting. The highest
   * can outrank the replica's chain, and is then evidence only with its branch, which may be lost.
   * Commit certificates come first, because they prove the culprits.
   */
  CompletableFuture<List<Question>> sendRequest() {
    Wire.ResolveBlocksRequest.Builder request =
        Wire.ResolveBlocksRequest.newBuilder().setKnownEpoch(getHistory().getEpoch());
    for (Question question : questions) {
      request.addBlocks(
          Wire.ResolveBlocksRequest.Block.newBuilder()
              .setBlockId(WireCodec.encodeValue(question.block.getId()))
              .setCertificateEpoch(question.block.getCertificateEpoch()));
    }
    return caller
        .callReplica(
            bank,
            GatewayServiceGrpc.getResolveBlocksMethod(),
            request.build(),
            false,
            CALL_TIMEOUT_MILLIS)
        .thenApplyAsync(this::verifyResolutions, caller.getRuntime().getWorkers());
  }

  /** Runs on a worker. */
  private List<Question> verifyResolutions(Wire.ResolveBlocksResponse response) {
    caller.acceptView(bank, response.getView());
    InvalidDataException.require(
        response.getResolutionsCount() == questions.size(),
        "%d resolutions for %d blocks",
        response.getResolutionsCount(),
        questions.size());
    BlockProof checkpoint = verifyCheckpoint(response);
    List<Proof> proofs = WireCodec.decodeProofs(response.getProofsList());
    // The proofs are verified once for each epoch, with the bound on the culprits or without.
    Set<Integer> provenEpochs = new HashSet<>();
    Set<Integer> unprovenEpochs = new HashSet<>();
    NavigableMap<Long, Question> conflicting = new TreeMap<>();
    for (int index = 0; index < questions.size(); index++) {
      TrackedBlock block = questions.get(index).block;
      int epoch = block.getCertificateEpoch();
      Wire.BlockResolution resolution = response.getResolutions(index);
      Wire.BlockResolution.Status status = resolution.getStatus();
      if (status == Wire.BlockResolution.Status.STATUS_FINAL && checkpoint != null) {
        block.acceptFinalPath(checkpoint, WireCodec.decodePath(resolution.getHistoryPath()));
      } else if (status == Wire.BlockResolution.Status.STATUS_DISPLACED
          && block.getDisplacement() == null) {
        if (provenEpochs.add(epoch)) {
          ReversalProof.verifyCauses(proofs, getHistory(), epoch);
        }
        block.acceptDisplacement(decodeDisplacement(resolution, proofs), getHistory());
      } else if (status == Wire.BlockResolution.Status.STATUS_CONFLICTING) {
        conflicting.put(block.getId().height(), questions.get(index));
        if (resolution.getLacksCulprits() && block.getDisplacement() == null) {
          if (unprovenEpochs.add(epoch)) {
            ReversalProof.verifyCulprits(proofs, getHistory(), epoch);
          }
          block.acceptUnprovenDisplacement(
              decodeDisplacement(resolution, proofs), getHistory(), bank, requestMillis);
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

  /** Returns null unless {@code response} has a checkpoint of the newest epoch. */
  private @Nullable BlockProof verifyCheckpoint(Wire.ResolveBlocksResponse response) {
    if (response.getCheckpoint().isEmpty()) {
      return null;
    }
    BlockProof checkpoint = WireCodec.decodeValue(response.getCheckpoint(), BlockProof::read);
    InvalidDataException.require(
        checkpoint.isFinal(), "the checkpoint has no checkpoint certificate");
    getHistory().verifyBlockProof(checkpoint);
    // The answer can be older than the newest epoch record, so its replica is not at fault.
    return checkpoint.certificate().statement().epoch() == getHistory().getEpoch()
        ? checkpoint
        : null;
  }

  private static TrackedBlock.Displacement decodeDisplacement(
      Wire.BlockResolution resolution, List<Proof> proofs) {
    return new TrackedBlock.Displacement(
        WireCodec.decodeDisplacement(resolution.getDisplacement()), proofs);
  }

  private EpochHistory getHistory() {
    return caller.getRuntime().getHistory();
  }
}
