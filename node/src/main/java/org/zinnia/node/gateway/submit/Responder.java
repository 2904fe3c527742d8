package org.zinnia.node.gateway.submit;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.hash.MerkleTree;

/** Answers pending entries, each once, with a receipt or a refusal. Intake thread only. */
final class Responder {
  private final ReplicaHost host;
  private final PendingTable pending;
  private final SessionTable sessions;
  final ReasonCounter<Wire.Refusal.Reason> refusals =
      new ReasonCounter<>(Wire.Refusal.Reason.class);
  final ReasonCounter<Wire.RejectionReason> rejections =
      new ReasonCounter<>(Wire.RejectionReason.class);
  private final LatencyMeter latency = new LatencyMeter();
  private final FinalProofSender finalProofs;
  private final List<PendingEntry> uncommittedEntries = new ArrayList<>();

  Responder(
      ReplicaHost host, PendingTable pending, SessionTable sessions, FinalProofSender finalProofs) {
    this.finalProofs = finalProofs;
    this.host = host;
    this.pending = pending;
    this.sessions = sessions;
  }

  LatencyMeter getLatency() {
    return latency;
  }

  void refuseSequence(
      SubmitSession session, long sequence, boolean isLookup, Wire.Refusal.Reason reason) {
    if (!isLookup) {
      session.recordEntryRefusal(reason);
      refusals.incrementCount(reason);
    }
    sessions
        .beginResponse(session)
        .addRefusal(sequence, reason, ReplicaViews.encodeState(host.getStatus().state()));
  }

  void refuseEntry(PendingEntry entry, Wire.Refusal.Reason reason) {
    if (pending.removeEntry(entry)) {
      refuseSequence(entry.session, entry.sequence, entry.isLookup(), reason);
    }
  }

  /**
   * A submitted entry stays pending: an uncommitted block has used its number.
   *
   * @param isUnused false if the receipt may exist, and is only not readable or provable now
   */
  void reportNoReceipt(PendingEntry entry, boolean isUnused) {
    if (!entry.isLookup()) {
      uncommittedEntries.add(entry);
    } else if (!isUnused) {
      refuseEntry(entry, Wire.Refusal.Reason.REASON_EXPIRED);
    } else if (pending.removeEntry(entry)) {
      sessions.beginResponse(entry.session).getResponse().addUnusedSequences(entry.sequence);
    }
  }

  /**
   * Returns and forgets the submitted entries that {@link #reportNoReceipt} left without an answer.
   */
  List<PendingEntry> takeUncommittedEntries() {
    List<PendingEntry> entries = uncommittedEntries.stream().filter(pending::isPending).toList();
    uncommittedEntries.clear();
    return entries;
  }

  void addReceipt(PendingEntry entry, EncodedProof blockProof, Wire.EntryResult.Builder result) {
    if (pending.removeEntry(entry)) {
      if (!entry.isLookup()) {
        pending.recordReceipt();
        if (result.getOutcome() == Wire.Outcome.OUTCOME_REJECTED) {
          rejections.incrementCount(result.getReason());
        }
        long nowMillis = Intake.getTimeMillis();
        latency.recordSample(nowMillis - entry.arrivalMillis, nowMillis);
        result.setConflict(!entry.content.equals(result.getContent()));
      }
      sessions.beginResponse(entry.session).addResult(blockProof, result, entry.isLookup());
      finalProofs.addReceipt(entry.session, blockProof.proof());
    }
  }

  /**
   * An entry that {@code block} has skipped would hold its slot until it expires. A late transfer
   * only loses its slot: a gateway whose clock is behind would back off and resend it after each
   * refusal.
   */
  void refuseSkippedEntries(FullBlock block) {
    byte[] outcomes = block.getOutcomes();
    if (outcomes.length == block.getHeader().resultCount()) {
      return;
    }
    int position = 0;
    for (Batch batch : block.batches()) {
      for (int index = 0; index < batch.getEntryCount(); index++) {
        Outcome outcome = Outcome.fromCode(outcomes[position++]);
        PendingEntry entry =
            outcome.isSkipped() && outcome != Outcome.SKIPPED_SEQUENCE_USED
                ? pending.findEntry(batch.getGatewayId(index), batch.getSequence(index))
                : null;
        // Anyone can put another entry with the same number into a block.
        int offset = index * Entry.LENGTH;
        if (entry != null
            && entry.stage == PendingEntry.Stage.BATCHED
            && Arrays.equals(
                entry.signedEntry,
                0,
                Entry.LENGTH,
                batch.getLegacyEntryBytes(),
                offset,
                offset + Entry.LENGTH)
            && !(outcome == Outcome.SKIPPED_DEADLINE_PASSED && pending.markLate(entry))) {
          if (outcome == Outcome.SKIPPED_DEFERRED
              && batch.getOperation(index) instanceof Operation.Transfer) {
            sessions
                .beginResponse(entry.session)
                .getResponse()
                .addDeferredSequences(entry.sequence);
          }
          refuseEntry(entry, Wire.Refusal.Reason.REASON_EXPIRED);
        }
      }
    }
  }

  /**
   * Adds the receipts of a newly committed block. The block's proof is encoded once for all of
   * them.
   */
  void addBlockReceipts(FullBlock block, @Nullable MerkleTree knownResults, ChainReader reader) {
    record Match(PendingEntry entry, ByteString content, Outcome outcome, int leafIndex) {}
    List<Match> matches = new ArrayList<>();
    block.visitResults(
        (batch, index, outcome, leafIndex) -> {
          PendingEntry entry =
              pending.findEntry(batch.getGatewayId(index), batch.getSequence(index));
          if (entry != null) {
            byte[] content = new byte[EntryContent.LENGTH];
            batch.copyContent(index, content, 0);
            matches.add(
                new Match(entry, UnsafeByteOperations.unsafeWrap(content), outcome, leafIndex));
          }
        });
    BlockProof proof = matches.isEmpty() ? null : reader.findBlockProof(block.getHeader());
    if (proof == null) {
      return;
    }
    EncodedProof blockProof = EncodedProof.of(proof);
    MerkleTree results =
        knownResults != null
            ? knownResults
            : ResultsTree.build(block.batches(), block.getOutcomes());
    for (Match match : matches) {
      addReceipt(
          match.entry,
          blockProof,
          WireCodec.encodeResult(
              match.content, match.outcome, match.leafIndex, results.getPath(match.leafIndex)));
    }
  }
}
