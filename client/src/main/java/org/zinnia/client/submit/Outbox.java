package org.zinnia.client.submit;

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
import org.zinnia.client.submit.SentGroups.SentGroup;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.KeyUnavailableException;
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
 * Displaced payments have a window of their own, because a long fork leaves millions, and new
 * entries must not wait behind them.
 */
final class Outbox {
  private static final long DEFERRED_RETRY_MILLIS = 1_000;

  /** A replica reads each block once for the lookups that wait, so few large rounds cost least. */
  private static final int DISPLACED_ROUND_COUNT = 32;

  private static final int MAXIMUM_DISPLACED_WINDOW_FACTOR = 8;
  private static final int LARGE_DISPLACED_WINDOW_SIZE = 2_048;
  private static final int DISPLACED_WAIT_DIVISOR = 16;

  /** After a refusal of displaced payments, and between their requests during a backlog. */
  private static final long DISPLACED_PAUSE_MILLIS = 1_000;

  /** Each call passes a submission that has left the outbox. */
  interface Handler {
    void onReceipt(TrackedSubmission submission, Delivery delivery);

    void onExpired(TrackedSubmission submission);

    void onFailure(TrackedSubmission submission, RuntimeException failure);
  }

  final SubmissionRate rate = new SubmissionRate();
  final SigningHorizon horizon;

  private final RuntimeCore runtime;
  private final Credentials credentials;
  private final GroupSigner signer;
  private final int groupLimit;
  private final Handler handler;
  private final Map<EntryId, TrackedSubmission> byId = new HashMap<>();
  private final SendQueue cancels = new SendQueue(SendQueue.Kind.CANCELS);
  private final SendQueue entries = new SendQueue(SendQueue.Kind.ENTRIES);
  private final SendQueue displaced = new SendQueue(SendQueue.Kind.DISPLACED);
  private final SendQueue deferred = new SendQueue(SendQueue.Kind.DEFERRED);
  private final List<SendQueue> queues = List.of(cancels, entries, displaced, deferred);
  private long nextRetryMillis;
  private long lastReceiptMillis;
  private long displacedResumeMillis;

  Outbox(RuntimeCore runtime, Credentials credentials, int groupLimit, Handler handler) {
    this.runtime = runtime;
    this.credentials = credentials;
    signer = new GroupSigner(credentials, runtime.getWorkers());
    this.groupLimit = groupLimit;
    this.handler = handler;
    horizon = new SigningHorizon(runtime);
  }

  /** Adds {@code submission}, or moves it to the cancels if it has been cancelled since. */
  void addSubmission(TrackedSubmission submission) {
    if (submission.queue == null) {
      byId.put(submission.getId(), submission);
      // Admin entries need their order, and the entries that a recovery displaced are no new load.
      if (submission.sendCount == 0 && !submission.getId().isSequence()) {
        rate.recordSubmission();
      }
      selectQueue(submission).addSubmission(submission);
    } else if (submission.isCancelRequested() && submission.queue != cancels) {
      submission.sentMillis = TrackedSubmission.NOT_SENT;
      moveSubmission(submission, cancels);
    }
  }

  private SendQueue selectQueue(TrackedSubmission submission) {
    if (submission.getOpenReversal() != null && !submission.getId().isSequence()) {
      return displaced;
    }
    return submission.isCancelRequested() ? cancels : entries;
  }

  void removeSubmission(TrackedSubmission submission) {
    if (submission.queue != null) {
      submission.queue.removeSubmission(submission);
      submission.group = null;
      submission.refusingBanks = BankSet.EMPTY;
      byId.remove(submission.getId());
    }
  }

  /** {@code stream} has ended, or its replica has dropped what was in flight. */
  void requeueStream(SubmitStream stream) {
    stream.groups.requeueAfter(-1);
    nextRetryMillis = 0;
  }

  /** Returns the longest wait on {@code stream}. It includes the attempts that were refused. */
  long getWaitMillis(SubmitStream stream, long nowMillis) {
    long waitMillis = stream.getWaitMillis(nowMillis);
    for (SendQueue queue : queues) {
      TrackedSubmission first = queue.findFirst();
      if (first != null && stream.hasSendTime(first)) {
        waitMillis =
            Math.max(
                waitMillis,
                queue == displaced
                    ? getDisplacedWaitMillis(stream, first.sentMillis, nowMillis)
                    : stream.getWaitMillis(first.sentMillis, nowMillis));
      }
    }
    SentGroup group = stream.groups.findOldestDisplacedGroup();
    return group == null
        ? waitMillis
        : Math.max(waitMillis, getDisplacedWaitMillis(stream, group.sentMillis, nowMillis));
  }

  /**
   * Returns how much of a displaced payment's wait counts against the replica, which reads a whole
   * fork to find such receipts. While other receipts arrive, that is a small part.
   */
  private long getDisplacedWaitMillis(SubmitStream stream, long sentMillis, long nowMillis) {
    long waitMillis = stream.getWaitMillis(sentMillis, nowMillis);
    return Math.max(
        waitMillis / DISPLACED_WAIT_DIVISOR, Math.min(waitMillis, nowMillis - lastReceiptMillis));
  }

  @Nullable TrackedSubmission findOldestSubmission() {
    TrackedSubmission oldest = null;
    for (SendQueue queue : queues) {
      TrackedSubmission first = queue.findFirst();
      oldest = oldest == null || (first != null && first.number < oldest.number) ? first : oldest;
    }
    return oldest;
  }

  /** Returns whether the oldest submission has been through a failover. */
  boolean isFailoverPending() {
    TrackedSubmission oldest = findOldestSubmission();
    return oldest != null && oldest.hasMoved;
  }

  int getInFlightCount() {
    return queues.stream().mapToInt(SendQueue::getInFlightCount).sum();
  }

  /** Counts the new entries and cancels. */
  int getUnsentCount() {
    return cancels.getUnsentCount() + entries.getUnsentCount();
  }

  boolean hasUnsent() {
    return getUnsentCount() > 0 || displaced.getUnsentCount() > 0;
  }

  /** Returns the most often that one of the next entries to sign has been sent. */
  int getNextSendCount() {
    int sendCount = 0;
    for (SendQueue queue : List.of(cancels, entries)) {
      TrackedSubmission next = queue.findUnsent();
      sendCount = Math.max(sendCount, next == null ? 0 : next.sendCount);
    }
    return sendCount;
  }

  boolean isRetryDue(long nowMillis) {
    return deferred.getUnsentCount() > 0 && nowMillis >= nextRetryMillis;
  }

  /**
   * Signs what the window of {@code stream} permits, for the newest epoch of {@code history}, and
   * at most {@code maximumCount} entries that are not deferred. Returns null if that is nothing.
   * After a {@link KeyUnavailableException}, the caller must call {@link #requeueStream}.
   */
  Wire.@Nullable SubmitRequest createRequest(
      EpochHistory history, SubmitStream stream, int maximumCount, long nowMillis) {
    Horizon signed = horizon.findHorizon(history);
    if (signed == null && hasUnsent()) {
      stream.awaitResponse(nowMillis);
    }
    if (signed == null || stream.window.isPaused(nowMillis)) {
      return null;
    }
    RequestBuilder request = new RequestBuilder(history, signed, stream, nowMillis);
    for (SendQueue queue : List.of(cancels, entries)) {
      request.addGroups(
          queue,
          Math.min(stream.getFreeCount(queue.kind, nowMillis), maximumCount - request.entryCount));
    }
    if (displaced.getUnsentCount() > 0 && nowMillis >= displacedResumeMillis) {
      int count = Math.min(countFreeDisplaced(stream), maximumCount - request.entryCount);
      request.addGroups(displaced, count);
      if (count > 0 && getUnsentCount() > Group.MAXIMUM_ITEM_COUNT) {
        displacedResumeMillis = nowMillis + DISPLACED_PAUSE_MILLIS;
      }
    }
    if (isRetryDue(nowMillis)) {
      nextRetryMillis = nowMillis + DEFERRED_RETRY_MILLIS;
      request.addGroups(
          deferred, Limits.MAXIMUM_REQUEST_ENTRY_COUNT - stream.groups.getInFlightCount());
    }
    return request.buildRequest();
  }

  /** Returns 0 until enough of the window is free for a large group. */
  private int countFreeDisplaced(SubmitStream stream) {
    int windowSize = stream.window.getSize();
    int size =
        Math.min(
            Limits.MAXIMUM_REQUEST_ENTRY_COUNT,
            Math.clamp(
                displaced.getUnsentCount() / DISPLACED_ROUND_COUNT,
                windowSize,
                Math.clamp(
                    LARGE_DISPLACED_WINDOW_SIZE,
                    windowSize,
                    MAXIMUM_DISPLACED_WINDOW_FACTOR * windowSize)));
    int freeCount = size - stream.groups.getInFlightCount(SendQueue.Kind.DISPLACED);
    return freeCount < Math.min(size / 2, Group.MAXIMUM_ITEM_COUNT) ? 0 : freeCount;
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
      recordReceipt(submission, stream, block.getId().height(), nowMillis);
      handler.onReceipt(
          submission, new Delivery(shareContent(receipt, submission), block, stream.bank));
    }
  }

  private void recordReceipt(
      TrackedSubmission submission, SubmitStream stream, long height, long nowMillis) {
    lastReceiptMillis = nowMillis;
    stream.lastReceiptMillis = nowMillis;
    stream.receiptCount++;
    stream.excessRefusalCount = Math.max(0, stream.excessRefusalCount - 1);
    SentGroup group = submission.group;
    boolean isLatencySample = stream.hasSendTime(submission) && submission.queue != displaced;
    removeSubmission(submission);
    if (group != null && isLatencySample) {
      stream.receiptHeight = Math.max(stream.receiptHeight, height);
      if (group.getInFlightCount() == 0 || !stream.latency.hasSample()) {
        stream.latency.recordSample(stream.getWaitMillis(submission.sentMillis, nowMillis));
      }
      growWindow(stream, getUnsentCount() > 0);
    }
  }

  /** A few submissions also wait while a group forms. */
  private void growWindow(SubmitStream stream, boolean hasUnsent) {
    boolean isLimiting =
        hasUnsent && (!rate.isBusy() || getUnsentCount() > Group.MAXIMUM_ITEM_COUNT);
    stream.window.recordReceipt(isLimiting, stream.latency.getMeanMillis());
  }

  /**
   * Requeues the refused entries. Returns true if the refusal is of the current round. On an
   * ordered stream that ends the round, whose later groups the replica refuses too. On another, a
   * refusal of displaced payments pauses only those, and returns false.
   */
  boolean acceptRefusal(
      Wire.Refusal refusal, List<EntryId> ids, SubmitStream stream, long nowMillis) {
    int round = refusal.getRound() == 0 ? stream.round : refusal.getRound();
    long firstGroupNumber = Long.MAX_VALUE;
    for (EntryId id : ids) {
      TrackedSubmission submission = byId.get(id);
      SentGroup group = submission != null && submission.isInFlight ? submission.group : null;
      // Otherwise it has been sent again already.
      if (submission != null
          && group != null
          && group.isPartOf(stream.groups)
          && group.round <= round) {
        if (submission.queue != displaced || stream.isOrdered()) {
          firstGroupNumber = Math.min(firstGroupNumber, group.number);
          stream.excessRefusalCount +=
              refusal.getReason() == Wire.Refusal.Reason.REASON_OVERLOADED ? 0 : 1;
        } else if (refusal.getReason() != Wire.Refusal.Reason.REASON_MIXED_GROUP) {
          displacedResumeMillis = nowMillis + DISPLACED_PAUSE_MILLIS;
        }
        Objects.requireNonNull(submission.queue).markUnsent(submission);
        if (submission.queue == deferred
            && refusal.getReason() == Wire.Refusal.Reason.REASON_MIXED_GROUP) {
          // Its limit permits it now, and only the others of its group were deferred.
          moveSubmission(submission, entries);
        } else if (submission.queue == displaced
            && submission.isCancelRequested()
            && refusal.getReason() == Wire.Refusal.Reason.REASON_BANK_SUSPENDED) {
          moveSubmission(submission, cancels);
        }
      }
    }
    if (firstGroupNumber == Long.MAX_VALUE || round < stream.round) {
      return false;
    }
    if (stream.isOrdered()) {
      stream.groups.requeueAfter(firstGroupNumber);
      stream.round++;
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
  void deferSubmissions(List<EntryId> ids, SubmitStream stream) {
    for (EntryId id : ids) {
      TrackedSubmission submission = byId.get(id);
      if (submission != null && submission.queue != cancels && stream.hasSendTime(submission)) {
        growWindow(stream, submission.queue == entries && entries.getUnsentCount() > 0);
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
    private final SubmitStream stream;
    private final long nowMillis;
    private final List<List<Group.Item>> groups = new ArrayList<>();
    private int entryCount;

    RequestBuilder(EpochHistory history, Horizon signed, SubmitStream stream, long nowMillis) {
      this.history = history;
      this.signed = signed;
      this.stream = stream;
      this.nowMillis = nowMillis;
    }

    /** Takes the first unsent submissions of {@code queue}, at most {@code maximumCount}. */
    void addGroups(SendQueue queue, int maximumCount) {
      int endCount = Math.min(entryCount + maximumCount, Limits.MAXIMUM_REQUEST_ENTRY_COUNT);
      SentGroup group = null;
      SentGroup previousGroup = null;
      boolean hasRepeats = false;
      for (TrackedSubmission next = queue.findUnsent();
          next != null && entryCount < endCount;
          next = queue.findUnsent()) {
        if (SigningHorizon.isExpired(next, signed)) {
          removeSubmission(next);
          handler.onExpired(next);
          continue;
        }
        // A replica refuses new ids in a group with used ones. The ids of an earlier group are
        // usually all used, or none.
        if (group == null
            || groups.getLast().size() == groupLimit
            || next.getId().isSequence()
            || (next.sendCount > 0) != hasRepeats
            || next.group != previousGroup) {
          groups.add(new ArrayList<>(1));
          group = stream.groups.startGroup(queue.kind, stream.round, nowMillis);
        }
        hasRepeats = next.sendCount > 0;
        previousGroup = next.group;
        groups.getLast().add(new Group.Item(next.getId(), next.getOutgoingOperation()));
        if (!stream.hasSendTime(next)) {
          next.hasMoved = next.group != null;
          next.sentMillis = nowMillis;
        }
        next.sendCount++;
        queue.markInFlight(next, group);
        entryCount++;
      }
    }

    Wire.@Nullable SubmitRequest buildRequest() {
      if (groups.isEmpty()) {
        return null;
      }
      return Wire.SubmitRequest.newBuilder()
          .setKnownEpoch(history.getEpoch())
          .setRound(stream.isOrdered() ? stream.round : 0)
          .setGroups(signer.signGroups(history, signed, groups))
          .build();
    }
  }
}
