package org.zinnia.node.gateway.submit;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.history.receipt.ResultLeaf;
import org.zinnia.node.gateway.common.Admission;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.hash.MerkleTree;

/**
 * Answers the pending entries that a newly committed block has executed or skipped. Intake thread
 * only.
 */
final class BlockAnswers {
  private record Match(PendingEntry entry, ResultLeaf leaf) {}

  private final PendingTable pending;
  private final SessionTable sessions;
  private final Responder responder;
  private final RepeatResolver repeats;

  BlockAnswers(
      PendingTable pending, SessionTable sessions, Responder responder, RepeatResolver repeats) {
    this.pending = pending;
    this.sessions = sessions;
    this.responder = responder;
    this.repeats = repeats;
  }

  void answerEntries(FullBlock block, @Nullable MerkleTree knownResults, ChainReader reader) {
    addReceipts(block, knownResults, reader);
    byte[] outcomes = block.getOutcomes();
    if (outcomes.length == block.getHeader().resultCount()) {
      return;
    }
    int position = 0;
    for (Batch batch : block.batches()) {
      for (int index = 0; index < batch.getEntryCount(); index++) {
        Outcome outcome = Outcome.fromCode(outcomes[position++]);
        PendingEntry entry = outcome.isSkipped() ? findBatchedEntry(batch, index) : null;
        if (entry != null) {
          answerSkippedEntry(entry, outcome, batch, index, block.getHeader().timestampMillis());
        }
      }
    }
    repeats.flushLookups();
  }

  /** Every entry with the key gets the receipt. The block's proof is encoded once for all. */
  private void addReceipts(FullBlock block, @Nullable MerkleTree knownResults, ChainReader reader) {
    List<Match> matches = new ArrayList<>();
    block.visitResults(
        (batch, index, outcome, leafIndex) -> {
          for (PendingEntry entry = findFirst(batch, index);
              entry != null;
              entry = pending.getIndex().findNext(entry)) {
            matches.add(new Match(entry, new ResultLeaf(batch, index, outcome, leafIndex)));
          }
        });
    BlockProof proof = matches.isEmpty() ? null : reader.findBlockProof(block.getHeader());
    if (proof == null) {
      return;
    }

    MerkleTree results =
        knownResults != null
            ? knownResults
            : ResultsTree.build(block.batches(), block.getOutcomes());
    ProvenBlock proven = ProvenBlock.of(proof, results);
    matches.forEach(match -> responder.addReceipt(match.entry, proven, match.leaf));
  }

  /**
   * A skipped entry would hold its slot until it expires. A late transfer only loses its slot: a
   * gateway whose clock is behind would back off and resend it after each refusal.
   */
  private void answerSkippedEntry(
      PendingEntry entry, Outcome outcome, Batch batch, int index, long timeMillis) {
    if (Admission.isUsed(outcome)) {
      repeats.resolveUsedEntry(entry, batch, index);
    } else if (outcome != Outcome.SKIPPED_DEADLINE_PASSED || !pending.markLate(entry)) {
      boolean isEarly =
          outcome == Outcome.SKIPPED_WRONG_HORIZON && batch.getHorizon(index).isAheadOf(timeMillis);
      if (isEarly || (outcome == Outcome.SKIPPED_DEFERRED && batch.isTransfer(index))) {
        sessions.beginResponse(entry.group.session).getRefusals().addDeferredEntry(entry);
      }
      responder.refuseEntry(entry, Wire.Refusal.Reason.REASON_EXPIRED);
    }
  }

  /**
   * Anyone can put another entry with the same id into a block, so the batch must be the entry's
   * own.
   */
  private @Nullable PendingEntry findBatchedEntry(Batch batch, int index) {
    PendingEntry entry = findFirst(batch, index);
    while (entry != null
        && !(entry.stage == PendingEntry.Stage.BATCHED
            && batch.getDigest().equals(entry.group.batchDigest)
            && entry.hasOperationOf(batch.getContent(index).encode()))) {
      entry = pending.getIndex().findNext(entry);
    }
    return entry;
  }

  private @Nullable PendingEntry findFirst(Batch batch, int index) {
    return pending
        .getIndex()
        .findFirst(batch.getGatewayId(index), batch.getIdHigh(index), batch.getIdLow(index));
  }
}
