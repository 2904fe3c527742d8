package org.zinnia.client.submit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.Credentials;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.connection.TrackedBlock;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.PackedResults;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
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
 *
 * <p>A displaced payment has usually executed again, so it is first looked up by its id. Lookups
 * have no window and no round, because a long fork leaves millions.
 *
 * <p>During a suspension, the first transfers are refused again and again, and the others keep
 * their order behind them. Those are looked up too, because some can be repeats of paid orders.
 */
final class Outbox {
  private static final long DEFERRED_RETRY_MILLIS = 1_000;

  private static final long LOOKUP_RETRY_MILLIS = 1_000;

  private static final long SUSPENSION_RETRY_MILLIS = 1_000;

  private static final long BACKLOG_AGE_MILLIS = 1_000;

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
  private final List<SendQueue> signingQueues = List.of(cancels, entries, deferred);
  private long nextRetryMillis;
  private long nextLookupMillis;
  private long nextSuspensionLookupMillis;

  Outbox(RuntimeCore runtime, Credentials credentials, int groupLimit, Handler handler) {
    this.runtime = runtime;
    this.credentials = credentials;
    signer = new GroupSigner(credentials, runtime.getWorkers());
    this.groupLimit = groupLimit;
    this.handler = handler;
    horizon = new SigningHorizon(runtime);
  }

  /** Adds {@code submission}, or moves it to the cancels if it has been cancelled since. */
  void addSubmission(TrackedSubmission submission, long nowMillis) {
    if (submission.queue == null) {
      submission.queuedMillis = nowMillis;
      byId.put(submission.getId(), submission);
      // Admin entries need their order, and the entries that a recovery displaced are no new load.
      if (submission.sendCount == 0 && !submission.getId().isSequence()) {
        rate.recordSubmission();
      }
      selectQueue(submission).addSubmission(submission);
    } else if (submission.isCancelRequested()
        && submission.queue != cancels
        && submission.queue != displaced) {
      submission.sentMillis = TrackedSubmission.NOT_SENT;
      moveSubmission(submission, cancels);
    }
  }

  private SendQueue selectQueue(TrackedSubmission submission) {
    return isDisplacedPayment(submission) ? displaced : selectSigningQueue(submission);
  }

  private SendQueue selectSigningQueue(TrackedSubmission submission) {
    return submission.isCancelRequested() ? cancels : entries;
  }

  private static boolean isDisplacedPayment(TrackedSubmission submission) {
    return submission.getOpenReversal() != null && !submission.getId().isSequence();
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
    stream.groups.requeueAll();
    nextRetryMillis = 0;
  }

  /** Returns the longest wait on {@code stream}. It includes the attempts that were refused. */
  long getWaitMillis(SubmitStream stream, long nowMillis) {
    long waitMillis = stream.getWaitMillis(nowMillis);
    for (SendQueue queue : signingQueues) {
      waitMillis = Math.max(waitMillis, getFirstWaitMillis(queue, stream, nowMillis));
    }
    return waitMillis;
  }

  /** The same for the lookups, which {@link #getWaitMillis} omits. */
  long getLookupWaitMillis(SubmitStream stream, long nowMillis) {
    SentGroup group = stream.groups.findOldestDisplacedGroup();
    return Math.max(
        getFirstWaitMillis(displaced, stream, nowMillis),
        group == null ? 0 : stream.getWaitMillis(group.sentMillis, nowMillis));
  }

  private static long getFirstWaitMillis(SendQueue queue, SubmitStream stream, long nowMillis) {
    TrackedSubmission first = queue.findFirst();
    return first != null && stream.hasSendTime(first)
        ? stream.getWaitMillis(first.sentMillis, nowMillis)
        : 0;
  }

  /** Returns how long the oldest entry has been in the outbox, or 0 without a backlog. */
  long getBacklogAgeMillis(long nowMillis) {
    TrackedSubmission first = entries.findFirst();
    return first == null || !hasBacklog(nowMillis) ? 0 : nowMillis - first.queuedMillis;
  }

  /** Returns whether the next entry has waited for the windows longer than a receipt takes. */
  boolean hasBacklog(long nowMillis) {
    TrackedSubmission next = entries.findNeverSent();
    return next != null && nowMillis - next.queuedMillis > BACKLOG_AGE_MILLIS;
  }

  boolean hasLookups() {
    return displaced.findFirst() != null;
  }

  @Nullable TrackedSubmission findOldestSubmission() {
    TrackedSubmission oldest = displaced.findFirst();
    for (SendQueue queue : signingQueues) {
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

  /** Ignores the lookups. */
  int getInFlightCount() {
    return signingQueues.stream().mapToInt(SendQueue::getInFlightCount).sum();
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
    if (stream.isWritable && nowMillis >= nextLookupMillis) {
      request.addLookups();
    }
    if (stream.isWritable
        && nowMillis < stream.suspendedUntilMillis
        && nowMillis >= nextSuspensionLookupMillis) {
      nextSuspensionLookupMillis = nowMillis + SUSPENSION_RETRY_MILLIS;
      request.addSuspendedLookups();
    }
    if (isRetryDue(nowMillis)) {
      nextRetryMillis = nowMillis + DEFERRED_RETRY_MILLIS;
      request.addGroups(
          deferred, Limits.MAXIMUM_REQUEST_ENTRY_COUNT - stream.groups.getSignedInFlightCount());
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
      recordReceipt(submission, stream, block.getId().height(), nowMillis);
      handler.onReceipt(
          submission, new Delivery(shareContent(receipt, submission), block, stream.bank));
    }
  }

  private void recordReceipt(
      TrackedSubmission submission, SubmitStream stream, long height, long nowMillis) {
    stream.lastReceiptMillis = nowMillis;
    stream.receiptCount++;
    if (submission.queue == displaced) {
      stream.lastSuccessorMillis = nowMillis;
    }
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
   * ordered stream that ends the round, whose later groups the replica refuses too. A refusal of
   * lookups pauses only those.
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
        if (submission.queue == displaced) {
          nextLookupMillis = nowMillis + LOOKUP_RETRY_MILLIS;
        } else {
          firstGroupNumber = Math.min(firstGroupNumber, group.number);
          stream.excessRefusalCount +=
              refusal.getReason() == Wire.Refusal.Reason.REASON_OVERLOADED ? 0 : 1;
        }
        Objects.requireNonNull(submission.queue).markUnsent(submission);
        if (submission.queue == deferred
            && refusal.getReason() == Wire.Refusal.Reason.REASON_MIXED_GROUP) {
          // Its limit permits it now, and only the others of its group were deferred.
          moveSubmission(submission, entries);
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

  /** A suspended bank can still cancel, so only the other entries pause, and the window stays. */
  void pauseForSuspension(SubmitStream stream, long nowMillis) {
    if (nowMillis >= stream.suspendedUntilMillis) {
      stream.suspendedUntilMillis = nowMillis + SUSPENSION_RETRY_MILLIS;
    }
  }

  /**
   * Counts {@code bank} against every submission that the refusal applies to, and fails those that
   * more replicas have refused than may be faulty. Returns the banks that need not be asked again.
   */
  BankSet acceptPermanentRefusal(Wire.Refusal.Reason reason, List<EntryId> ids, int bank) {
    TrackedSubmission refused =
        ids.stream()
            .map(byId::get)
            .filter(found -> found != null && found.queue != displaced)
            .findFirst()
            .orElse(null);
    if (refused == null) {
      return BankSet.EMPTY;
    }
    Committee committee = runtime.getHistory().getCommittee();
    for (TrackedSubmission submission :
        signingQueues.stream()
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
      if (submission != null
          && submission.queue != cancels
          && submission.queue != displaced
          && stream.hasSendTime(submission)) {
        growWindow(stream, submission.queue == entries && entries.getUnsentCount() > 0);
        moveSubmission(submission, deferred);
      }
    }
  }

  /** The replica has found no receipts for these lookups, so their entries are sent. */
  void acceptMissingIds(List<EntryId> ids, SubmitStream stream) {
    for (EntryId id : ids) {
      TrackedSubmission submission = byId.get(id);
      if (submission != null && submission.queue == displaced && stream.hasSendTime(submission)) {
        submission.sentMillis = TrackedSubmission.NOT_SENT;
        moveSubmission(submission, selectSigningQueue(submission));
        // The ids of a lookup say nothing about which of them may share a group.
        submission.group = null;
        stream.hasMissingIds = true;
      }
    }
  }

  /**
   * The client leaves {@code stream}. If its replica has denied receipts, the next one would have
   * to read a block for each entry, ahead of the new ones.
   */
  void repeatLookups(SubmitStream stream) {
    if (stream.hasMissingIds) {
      stream.hasMissingIds = false;
      Stream.concat(cancels.streamSubmissions(), entries.streamSubmissions())
          .filter(Outbox::isDisplacedPayment)
          .toList()
          .forEach(submission -> moveSubmission(submission, displaced));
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
    private final List<GroupSigner.UnsignedGroup> groups = new ArrayList<>();
    private final List<EntryId> lookupIds = new ArrayList<>();
    private int entryCount;
    private long waitMillis;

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
        Horizon groupHorizon = SigningHorizon.selectGroupHorizon(next, signed);
        // A replica refuses new ids in a group with used ones. The ids of an earlier group are
        // usually all used, or none.
        if (group == null
            || groups.getLast().items().size() == groupLimit
            || !groups.getLast().horizon().equals(groupHorizon)
            || next.getId().isSequence()
            || (next.sendCount > 0) != hasRepeats
            || next.group != previousGroup) {
          groups.add(new GroupSigner.UnsignedGroup(groupHorizon, new ArrayList<>(1)));
          group = stream.groups.startGroup(queue.kind, stream.round, nowMillis);
        }
        hasRepeats = next.sendCount > 0;
        previousGroup = next.group;
        groups.getLast().items().add(new Group.Item(next.getId(), next.getOutgoingOperation()));
        waitMillis = Math.max(waitMillis, nowMillis - next.queuedMillis);
        next.sendCount++;
        markInFlight(next, queue, group);
        entryCount++;
      }
    }

    void addLookups() {
      SentGroup group = null;
      for (TrackedSubmission next = displaced.findUnsent();
          next != null && lookupIds.size() < Limits.MAXIMUM_REQUEST_ENTRY_COUNT;
          next = displaced.findUnsent()) {
        group =
            group != null
                ? group
                : stream.groups.startGroup(displaced.kind, stream.round, nowMillis);
        lookupIds.add(next.getId());
        markInFlight(next, displaced, group);
      }
    }

    /** The submissions stay unsent, so only a receipt has an effect. */
    void addSuspendedLookups() {
      entries
          .scanUnsent(Limits.MAXIMUM_REQUEST_ENTRY_COUNT - lookupIds.size())
          .forEach(submission -> lookupIds.add(submission.getId()));
    }

    private void markInFlight(TrackedSubmission submission, SendQueue queue, SentGroup group) {
      if (!stream.hasSendTime(submission)) {
        submission.hasMoved = submission.group != null;
        submission.sentMillis = nowMillis;
      }
      queue.markInFlight(submission, group);
    }

    Wire.@Nullable SubmitRequest buildRequest() {
      if (groups.isEmpty() && lookupIds.isEmpty()) {
        return null;
      }
      return Wire.SubmitRequest.newBuilder()
          .setKnownEpoch(history.getEpoch())
          .setRound(stream.isOrdered() ? stream.round : 0)
          .setGroups(signer.signGroups(history, groups))
          .setHasBacklog(getUnsentCount() > Group.MAXIMUM_ITEM_COUNT)
          .setWaitMillis(Math.clamp(waitMillis, 0, Integer.MAX_VALUE))
          .setLookupIds(WireCodec.encodeIds(lookupIds))
          .build();
    }
  }
}
