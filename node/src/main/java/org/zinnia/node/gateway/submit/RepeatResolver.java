package org.zinnia.node.gateway.submit;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.consensus.Replica;
import org.zinnia.node.gateway.common.Admission;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.entry.Batch;

/**
 * Answers the pending entries that are in no batch because their ids may be used: with the first
 * receipt of the id, or else with a refusal. Intake thread only.
 */
final class RepeatResolver {
  /**
   * After these refusals, a lookup for each later entry would only add to the replica's trouble.
   */
  private static final Set<Wire.Refusal.Reason> REASONS_WITHOUT_LOOKUP =
      EnumSet.of(
          Wire.Refusal.Reason.REASON_OVERLOADED,
          Wire.Refusal.Reason.REASON_NOT_WRITABLE,
          Wire.Refusal.Reason.REASON_UNKNOWN_KEY,
          Wire.Refusal.Reason.REASON_INVALID_SIGNATURE);

  /** An entry that follows a refused one in its round. */
  private final class WithheldEntry extends ReceiptLookup.Request {
    private final Wire.Refusal.Reason reason;

    WithheldEntry(PendingEntry entry, Wire.Refusal.Reason reason) {
      super(entry);
      this.reason = reason;
    }

    @Override
    void onMiss(ReceiptLookup.Miss miss) {
      responder.refuseWithheldEntry(entry, reason);
    }
  }

  /** An entry whose id an executed block has used. That block may be uncommitted. */
  private final class UsedEntry extends ReceiptLookup.Request {
    private final Batch batch;
    private final int index;
    private ReceiptLookup.@Nullable Miss lastMiss;

    UsedEntry(PendingEntry entry, Batch batch, int index) {
      super(entry);
      this.batch = batch;
      this.index = index;
    }

    @Override
    void onMiss(ReceiptLookup.Miss miss) {
      if (miss == ReceiptLookup.Miss.INDEX_UNAVAILABLE) {
        responder.refuseEntry(entry, Wire.Refusal.Reason.REASON_NOT_WRITABLE);
      } else {
        lastMiss = miss;
        missedEntries.add(this);
      }
    }

    /** A change of view can abandon the block. Runs on the core thread. */
    boolean isUnusedAgain(Replica replica) {
      return !Admission.isUsed(replica.checkAdmission(batch, index));
    }
  }

  private final ReplicaHost host;
  private final PendingTable pending;
  private final Responder responder;
  private final ReceiptLookup lookup;
  private final Executor intakeThread;
  private final List<ReceiptLookup.Request> requests = new ArrayList<>();
  private final List<UsedEntry> missedEntries = new ArrayList<>();

  RepeatResolver(
      ReplicaHost host,
      PendingTable pending,
      Responder responder,
      ReceiptLookup lookup,
      Executor intakeThread) {
    this.host = host;
    this.pending = pending;
    this.responder = responder;
    this.lookup = lookup;
    this.intakeThread = intakeThread;
  }

  /**
   * {@code entry} is batched, and is at {@code index} of {@code batch}, whose signatures are
   * checked.
   */
  void resolveUsedEntry(PendingEntry entry, Batch batch, int index) {
    List<PendingEntry> entries = pending.listRepeats(entry);
    entries.addFirst(entry);
    for (PendingEntry used : entries) {
      pending.markWaiting(used, PendingEntry.Stage.LOOKUP);
      requests.add(new UsedEntry(used, batch, index));
    }
  }

  /** The used ids get their receipts, so that the caller's next round has no mixed group. */
  void resolveWithheldGroup(PendingGroup group, Wire.Refusal.Reason reason) {
    for (PendingEntry entry : group.entries) {
      if (REASONS_WITHOUT_LOOKUP.contains(reason)) {
        responder.refuseWithheldEntry(entry, reason);
      } else if (entry.isPending()) {
        requests.add(new WithheldEntry(entry, reason));
      }
    }
  }

  void flushLookups() {
    if (!requests.isEmpty()) {
      lookup.queueRequests(List.copyOf(requests));
      requests.clear();
    }
  }

  /** Looks for the missing receipts again, and refuses the entries whose ids are no longer used. */
  void retryLookups() {
    List<UsedEntry> retries =
        missedEntries.stream().filter(used -> used.entry.isPending()).toList();
    List<UsedEntry> absent =
        retries.stream().filter(used -> used.lastMiss == ReceiptLookup.Miss.ABSENT).toList();
    missedEntries.clear();
    requests.addAll(retries);
    flushLookups();
    if (!absent.isEmpty()) {
      host.callReplica(
              replica -> absent.stream().filter(used -> used.isUnusedAgain(replica)).toList())
          .thenAcceptAsync(
              unused ->
                  unused.forEach(
                      used ->
                          responder.refuseEntry(used.entry, Wire.Refusal.Reason.REASON_EXPIRED)),
              intakeThread);
    }
  }
}
