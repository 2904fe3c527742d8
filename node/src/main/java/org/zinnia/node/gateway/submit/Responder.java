package org.zinnia.node.gateway.submit;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.history.receipt.ResultLeaf;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Outcome;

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
  private final Set<Integer> refusedGateways = new LinkedHashSet<>();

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

  /** Refuses a group that is not in the table. */
  void refuseNewGroup(PendingGroup group, Wire.Refusal.Reason reason) {
    recordRefusal(group, reason);
    addRefusals(Arrays.asList(group.entries), reason, group.round);
  }

  /** Also ends the stream's current round, whose later entries would overtake {@code entry}. */
  void refuseEntry(PendingEntry entry, Wire.Refusal.Reason reason) {
    if (entry.isPending()) {
      recordRefusal(entry.group, reason);
      removeRefusedEntry(entry, reason, entry.group.session.getRound());
    }
  }

  /**
   * Refuses an entry that follows a refused one. The caller may be in a later round, which
   * continues.
   */
  void refuseWithheldEntry(PendingEntry entry, Wire.Refusal.Reason reason) {
    if (entry.isPending()) {
      removeRefusedEntry(entry, reason, entry.group.round);
    }
  }

  /** Returns and forgets the gateways of which a round has ended. */
  List<Integer> takeRefusedGateways() {
    List<Integer> gatewayIds = List.copyOf(refusedGateways);
    refusedGateways.clear();
    return gatewayIds;
  }

  void addReceipt(PendingEntry entry, ProvenBlock block, ResultLeaf leaf) {
    PendingEntry.Stage stage = entry.stage;
    if (!pending.removeEntry(entry)) {
      return;
    }
    if (stage == PendingEntry.Stage.BATCHED) {
      recordReceipt(entry, leaf.outcome());
    }
    SubmitSession session = sessions.beginResponse(entry.group.session);
    ReceiptQueue receipts = session.getReceipts(stage == PendingEntry.Stage.LOOKUP);
    if (!receipts.hasOpenBlock(block)) {
      finalProofs.addReceipt(session, block.proof());
    }
    byte[] content = leaf.copyContent();
    if (session.isWithPackedResults()) {
      receipts.addPackedResult(block, leaf, content);
    } else {
      receipts.addResult(
          block,
          WireCodec.encodeResult(
                  UnsafeByteOperations.unsafeWrap(content),
                  leaf.outcome(),
                  leaf.leafIndex(),
                  block.results().getPath(leaf.leafIndex()))
              .setConflict(!entry.hasOperationOf(content)));
    }
  }

  void addLookupReceipts(
      SubmitSession session, List<BlockProof> proofs, List<Wire.BlockReceipts> blocks) {
    proofs.forEach(proof -> finalProofs.addReceipt(session, proof));
    blocks.forEach(sessions.beginResponse(session).getReceipts(/* isLookup= */ true)::addBlock);
  }

  /** Lookups are in no round, so this ends none. */
  void refuseLookups(SubmitSession session, ByteString ids, Wire.Refusal.Reason reason) {
    refusals.addCount(reason, ids.size() / EntryId.LENGTH);
    sessions.beginResponse(session).getRefusals().addLookups(ids, reason, host.getStatus().state());
  }

  private void recordReceipt(PendingEntry entry, Outcome outcome) {
    pending.recordReceipt();
    if (outcome.isRejected()) {
      rejections.addCount(WireCodec.encodeReason(outcome), 1);
    }
    // The entries of a group arrive together, and are in one block.
    if (entry.index == 0) {
      long nowMillis = Intake.getTimeMillis();
      latency.recordSample(nowMillis - entry.group.arrivalMillis, nowMillis);
    }
  }

  private void recordRefusal(PendingGroup group, Wire.Refusal.Reason reason) {
    group.round.recordRefusal(group.position, reason);
    group.session.endRound(group.position, reason);
    refusedGateways.add(group.session.getPrincipal().gatewayId());
  }

  private void removeRefusedEntry(PendingEntry entry, Wire.Refusal.Reason reason, Round round) {
    List<PendingEntry> repeats = pending.listRepeats(entry);
    pending.removeEntry(entry);
    addRefusals(List.of(entry), reason, round);
    repeats.forEach(repeat -> refuseRepeat(repeat, reason));
  }

  /** Most reasons concern only the group of the original entry, or its gateway. */
  private void refuseRepeat(PendingEntry repeat, Wire.Refusal.Reason originalReason) {
    refuseEntry(
        repeat,
        originalReason == Wire.Refusal.Reason.REASON_NOT_WRITABLE
            ? originalReason
            : Wire.Refusal.Reason.REASON_EXPIRED);
  }

  /** {@code entries} are of one group. */
  private void addRefusals(List<PendingEntry> entries, Wire.Refusal.Reason reason, Round round) {
    refusals.addCount(reason, entries.size());
    sessions
        .beginResponse(entries.getFirst().group.session)
        .getRefusals()
        .addEntries(entries, reason, round.number, host.getStatus().state());
  }
}
