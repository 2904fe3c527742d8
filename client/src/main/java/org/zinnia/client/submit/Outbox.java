package org.zinnia.client.submit;

import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.Credentials;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.connection.TrackedBlock;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.PackedResults;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.KeyUnavailableException;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;

/**
 * The submissions that need a receipt: signs them in groups, and matches answers to them.
 *
 * <p>A replica refuses the rest of a round after one refusal, to keep the order of submission. So a
 * request has the cancels first, which a suspended bank can send, and the deferred transfers last.
 */
final class Outbox {
  private static final long DEFERRED_RETRY_MILLIS = 1_000;

  /** Each call passes a submission that has left the outbox. */
  interface Handler {
    void onReceipt(TrackedSubmission submission, Delivery delivery);

    void onExpired(TrackedSubmission submission);

    void onFailure(TrackedSubmission submission, RuntimeException failure);
  }

  final SendWindow window = new SendWindow();
  final SigningHorizon horizon;

  private final RuntimeCore runtime;
  private final Credentials credentials;
  private final int groupLimit;
  private final Handler handler;
  private final Map<EntryId, TrackedSubmission> byId = new HashMap<>();
  private final SendQueue cancels = new SendQueue();
  private final SendQueue entries = new SendQueue();

  /** Transfers that a replica has reported beyond a gateway limit that is not final; unverified. */
  private final SendQueue deferred = new SendQueue();

  private final List<SendQueue> queues = List.of(cancels, entries, deferred);
  private long nextGroupNumber;
  private long nextRetryMillis;

  Outbox(RuntimeCore runtime, Credentials credentials, int groupLimit, Handler handler) {
    this.runtime = runtime;
    this.credentials = credentials;
    this.groupLimit = groupLimit;
    this.handler = handler;
    horizon = new SigningHorizon(runtime);
  }

  /** Adds {@code submission}, or moves it to the cancels if it has been cancelled since. */
  void addSubmission(TrackedSubmission submission) {
    if (submission.queue == null) {
      byId.put(submission.getId(), submission);
      submission.sentMillis = TrackedSubmission.NOT_SENT;
      (submission.isCancelRequested() ? cancels : entries).addSubmission(submission);
    } else if (submission.isCancelRequested() && submission.queue != cancels) {
      submission.sentMillis = TrackedSubmission.NOT_SENT;
      moveSubmission(submission, cancels);
    }
  }

  void removeSubmission(TrackedSubmission submission) {
    if (submission.queue != null) {
      submission.queue.removeSubmission(submission);
      submission.refusingBanks = BankSet.EMPTY;
      byId.remove(submission.getId());
    }
  }

  /** The stream has ended, or its replica has dropped what was in flight. */
  void requeueAll() {
    for (SendQueue queue : queues) {
      queue.requeueAfter(TrackedSubmission.NOT_SENT);
      queue.replaceSendTimes(TrackedSubmission.NOT_SENT);
    }
    nextRetryMillis = 0;
  }

  /** Counts the wait of everything that has been sent from {@code nowMillis}. */
  void restartWaits(long nowMillis) {
    queues.forEach(queue -> queue.replaceSendTimes(nowMillis));
  }

  /** Returns the longest time for which the first submission of a queue has had no receipt. */
  long getWaitMillis(long nowMillis) {
    return Math.max(
        entries.getWaitMillis(nowMillis),
        Math.max(cancels.getWaitMillis(nowMillis), deferred.getWaitMillis(nowMillis)));
  }

  @Nullable TrackedSubmission findOldestSubmission() {
    TrackedSubmission oldest = null;
    for (SendQueue queue : queues) {
      TrackedSubmission first = queue.findFirst();
      oldest = oldest == null || (first != null && first.number < oldest.number) ? first : oldest;
    }
    return oldest;
  }

  int getInFlightCount() {
    return cancels.getInFlightCount() + entries.getInFlightCount() + deferred.getInFlightCount();
  }

  boolean hasUnsent() {
    return cancels.hasUnsent() || entries.hasUnsent();
  }

  boolean isRetryDue(long nowMillis) {
    return deferred.hasUnsent() && nowMillis >= nextRetryMillis;
  }

  /**
   * Signs what the window permits, for the newest epoch of {@code history}. Returns null if that is
   * nothing. After a {@link KeyUnavailableException}, the caller must call {@link #requeueAll}.
   */
  Wire.@Nullable SubmitRequest createRequest(EpochHistory history, int round, long nowMillis) {
    Horizon signed = horizon.findHorizon(history);
    if (signed == null) {
      queues.forEach(queue -> queue.startWait(nowMillis));
      return null;
    }
    RequestBuilder request = new RequestBuilder(history, signed, round, nowMillis);
    int windowSize = window.getSize(nowMillis);
    request.addGroups(cancels, windowSize - cancels.getInFlightCount());
    request.addGroups(
        entries,
        Math.min(
            windowSize - entries.getInFlightCount(),
            Limits.MAXIMUM_GATEWAY_PENDING_COUNT - getInFlightCount()));
    if (windowSize > 0 && isRetryDue(nowMillis)) {
      nextRetryMillis = nowMillis + DEFERRED_RETRY_MILLIS;
      request.addGroups(deferred, Limits.MAXIMUM_REQUEST_ENTRY_COUNT - getInFlightCount());
    }
    return request.buildRequest();
  }

  /**
   * Verifies the receipts, or throws {@link InvalidDataException}. Ignores those that nothing
   * awaits, and those that only a closed epoch certifies: they may have been in flight when it
   * closed.
   */
  void acceptReceipts(Wire.BlockReceipts receipts, SubmitStream stream, long nowMillis) {
    TrackedBlock block = runtime.getBlocks().verifyBlock(receipts, runtime.getHistory());
    if (!runtime.isInHistory(block.getProof())) {
      return;
    }
    for (Receipt receipt :
        PackedResults.verifyReceipts(receipts, block.getProof(), this::isAwaited)) {
      // A replica can send a result twice.
      TrackedSubmission submission = byId.get(receipt.content().id());
      if (submission == null) {
        continue;
      }
      stream.lastReceiptMillis = nowMillis;
      if (submission.sentMillis != TrackedSubmission.NOT_SENT) {
        stream.receiptHeight = Math.max(stream.receiptHeight, block.getId().height());
        stream.latency.recordSample(nowMillis - submission.sentMillis);
      }
      removeSubmission(submission);
      window.recordReceipt(hasUnsent());
      handler.onReceipt(
          submission, new Delivery(shareContent(receipt, submission), block, stream.bank));
    }
  }

  /**
   * Requeues the refused entries. Returns true if that ends {@code currentRound}, whose later
   * groups the replica refuses too.
   */
  boolean acceptRefusal(Wire.Refusal refusal, List<EntryId> ids, int currentRound) {
    int round = refusal.getRound() == 0 ? currentRound : refusal.getRound();
    long firstGroupNumber = Long.MAX_VALUE;
    for (EntryId id : ids) {
      TrackedSubmission submission = byId.get(id);
      // Otherwise it has been sent again already.
      if (submission != null && SendQueue.isInFlight(submission) && submission.sentRound <= round) {
        firstGroupNumber = Math.min(firstGroupNumber, submission.groupNumber);
        Objects.requireNonNull(submission.queue).markUnsent(submission);
        if (submission.queue == deferred
            && refusal.getReason() == Wire.Refusal.Reason.REASON_MIXED_GROUP) {
          // Its limit permits it now, and only the others of its group were deferred.
          moveSubmission(submission, entries);
        }
      }
    }
    if (firstGroupNumber == Long.MAX_VALUE || round < currentRound) {
      return false;
    }
    for (SendQueue queue : queues) {
      queue.requeueAfter(firstGroupNumber);
    }
    return true;
  }

  /**
   * Counts {@code bank} against every submission that the refusal applies to, and fails those that
   * more replicas have refused than may be faulty. Returns the banks that need not be asked again.
   */
  BankSet acceptPermanentRefusal(Wire.Refusal.Reason reason, List<EntryId> ids, int bank) {
    TrackedSubmission refused =
        ids.stream().map(byId::get).filter(Objects::nonNull).findFirst().orElse(null);
    if (refused == null) {
      return BankSet.EMPTY;
    }
    Committee committee = runtime.getHistory().getCommittee();
    for (TrackedSubmission submission :
        queues.stream()
            .flatMap(SendQueue::streamSubmissions)
            .filter(other -> PermanentRefusals.appliesToBoth(reason, refused, other))
            .toList()) {
      submission.refusingBanks = submission.refusingBanks.add(bank).intersect(committee.getBanks());
      if (submission.refusingBanks.size() > Thresholds.getFaultBound(committee.getSize())) {
        removeSubmission(submission);
        handler.onFailure(submission, PermanentRefusals.createException(reason, submission));
      }
    }
    return refused.refusingBanks;
  }

  /** A false claim can only let later entries overtake these, as a faulty replica can anyway. */
  void deferSubmissions(List<EntryId> ids) {
    for (EntryId id : ids) {
      TrackedSubmission submission = byId.get(id);
      if (submission != null
          && submission.queue != cancels
          && submission.sentMillis != TrackedSubmission.NOT_SENT) {
        window.recordReceipt(submission.queue == entries && entries.hasUnsent());
        moveSubmission(submission, deferred);
      }
    }
  }

  private boolean isAwaited(EntryContent content) {
    return byId.containsKey(content.id())
        && content.getKey().equals(EntryKey.of(credentials.gatewayId(), content.id()));
  }

  private static void moveSubmission(TrackedSubmission submission, SendQueue target) {
    Objects.requireNonNull(submission.queue).removeSubmission(submission);
    target.addSubmission(submission);
  }

  /** A receipt stays in memory until it is final, and each of its objects costs collection time. */
  private static Receipt shareContent(Receipt receipt, TrackedSubmission submission) {
    EntryContent content = submission.getContent();
    return receipt.content().equals(content)
        ? new Receipt(
            content,
            receipt.outcome(),
            receipt.leafIndex(),
            receipt.resultsPath(),
            receipt.blockProof())
        : receipt;
  }

  /** The groups of one request. */
  private final class RequestBuilder {
    private final EpochHistory history;
    private final Horizon signed;
    private final int round;
    private final long nowMillis;
    private final List<Group> groups = new ArrayList<>();
    private final List<Group.Item> items = new ArrayList<>();
    private int entryCount;

    RequestBuilder(EpochHistory history, Horizon signed, int round, long nowMillis) {
      this.history = history;
      this.signed = signed;
      this.round = round;
      this.nowMillis = nowMillis;
    }

    /** Takes the first unsent submissions of {@code queue}, at most {@code maximumCount}. */
    void addGroups(SendQueue queue, int maximumCount) {
      int endCount = Math.min(entryCount + maximumCount, Limits.MAXIMUM_REQUEST_ENTRY_COUNT);
      boolean hasRepeats = false;
      for (TrackedSubmission next = queue.findUnsent();
          next != null && entryCount < endCount;
          next = queue.findUnsent()) {
        if (SigningHorizon.isExpired(next, signed)) {
          removeSubmission(next);
          handler.onExpired(next);
          continue;
        }
        // An id that was sent before may be used, and a replica refuses new ids in its group.
        boolean isRepeat = next.sentRound > 0;
        if (items.size() == groupLimit || next.getId().isSequence() || isRepeat != hasRepeats) {
          signGroup();
        }
        hasRepeats = isRepeat;
        items.add(new Group.Item(next.getId(), next.getOutgoingOperation()));
        queue.markInFlight(next, nextGroupNumber, round, nowMillis);
        entryCount++;
      }
      signGroup();
    }

    Wire.@Nullable SubmitRequest buildRequest() {
      if (groups.isEmpty()) {
        return null;
      }
      ByteWriter writer =
          new ByteWriter(
              groups.size() * (Group.HEADER_LENGTH + Signature.LENGTH)
                  + entryCount * Group.Item.LENGTH);
      groups.forEach(writer::write);
      return Wire.SubmitRequest.newBuilder()
          .setKnownEpoch(history.getEpoch())
          .setRound(round)
          .setGroups(UnsafeByteOperations.unsafeWrap(writer.toBuffer()))
          .build();
    }

    private void signGroup() {
      if (!items.isEmpty()) {
        nextGroupNumber++;
        groups.add(
            Group.sign(
                history.getChainId(),
                history.getEpoch(),
                credentials.gatewayId(),
                items.getFirst().id().isSequence() ? Horizon.ZERO : signed,
                items,
                credentials.key()));
        items.clear();
      }
    }
  }
}
