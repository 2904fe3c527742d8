package org.zinnia.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.receipt.Receipt;

/** The submissions that need a receipt: turns them into requests, and matches receipts to them. */
final class Outbox {
  static final long GAP_BOUND = 65_536;
  private static final int LOOKUP_WINDOW = 1024;
  private static final long FULL_REQUEST_INTERVAL_MILLIS = 2_000;

  /** Receives what the replicas' answers mean for the submissions. */
  interface Handler {
    /** Called once for each verified receipt. */
    void onReceipt(Submission submission, Receipt receipt, TrackedBlock block, int bank);

    /** A replica claims that a number that was looked up is unused. */
    void onUnused(Submission submission);

    /** Blocks of saved receipts may have become final. */
    void onFinalProofs();

    void onSequenceGap(long sequence);

    /** A replica has refused the epoch field of an entry. */
    void onWrongEpoch();

    void onEpochChanged();
  }

  final SendQueue entries = new SendQueue();
  final SendWindow window = new SendWindow();

  /** Submissions whose numbers are probably used already, so they are not signed again. */
  final SendQueue lookups = new SendQueue();

  /**
   * Whether the next request also has the cancels and aborts beyond the window, which a suspension
   * or a limit that is not final keeps full of refused transfers. Set by such a refusal, and by a
   * new claim, which another host can replace before the first retry.
   */
  boolean prefersCancels;

  /** Whether REASON_EXPIRED has ended the last round, and no entry has been sent since. */
  boolean isRoundExpired;

  private long nextFullRequestMillis;
  private long highestDeferredSequence = Submission.NO_SEQUENCE;

  /** The highest number that was deferred again in the current pass over the deferred transfers. */
  private long retriedSequence = Submission.NO_SEQUENCE;

  /** Fixed at the start of a pass, so that new transfers do not prolong it. */
  private long retryPassEndSequence = Submission.NO_SEQUENCE;

  /** The token of the last claim of this process that was applied. */
  int token = Claims.NO_TOKEN;

  /** See {@link ClaimTracker#isActive}. */
  boolean isClaimActive;

  private final ClientRuntime runtime;
  private final Credentials credentials;
  final Handler handler;

  Outbox(ClientRuntime runtime, Credentials credentials, Handler handler) {
    this.runtime = runtime;
    this.credentials = credentials;
    this.handler = handler;
  }

  boolean isQueued(Submission submission) {
    long sequence = submission.getContent().sequence();
    return entries.findSubmission(sequence) != null || lookups.findSubmission(sequence) != null;
  }

  void requeueAll() {
    entries.requeueAll();
    lookups.requeueAll();
  }

  /**
   * Returns null if there is nothing to send within the windows.
   *
   * @param defersLookups whether to send only entries
   */
  Wire.@Nullable SubmitRequest createRequest(
      SubmitStream stream, int epoch, boolean defersLookups, long nowMillis) {
    List<Submission> submitted =
        entries.takeUnsent(window.getSize(nowMillis), GAP_BOUND, nowMillis);
    if (prefersCancels && !submitted.isEmpty()) {
      prefersCancels = false;
      submitted.addAll(
          entries.takeUnsentMatches(
              submission ->
                  submission.isCancelRequested || submission.isReleased || submission.isAbort(),
              Limits.MAXIMUM_REQUEST_ENTRY_COUNT - submitted.size(),
              GAP_BOUND,
              nowMillis));
    }
    if (isRoundExpired && !submitted.isEmpty()) {
      isRoundExpired = false;
      fillRequestIfDue(submitted, nowMillis);
    }
    // Large groups of lookups share their block reads at the replica.
    boolean sendsLookups =
        stream.isWritable
            && !defersLookups
            && nowMillis >= stream.nextLookupMillis
            && lookups.hasUnsent()
            && lookups.getInFlightCount() <= LOOKUP_WINDOW / 2;
    if (submitted.isEmpty() && !sendsLookups) {
      return null;
    }
    ByteWriter writer = new ByteWriter(submitted.size() * Entry.LENGTH);
    submitted.forEach(submission -> writer.write(signEntry(submission, epoch)));
    Wire.SubmitRequest.Builder request =
        Wire.SubmitRequest.newBuilder()
            .setKnownEpoch(epoch)
            .setRound(stream.round)
            .setEntries(UnsafeByteOperations.unsafeWrap(writer.toBuffer()));
    if (sendsLookups) {
      lookups
          .takeUnsent(LOOKUP_WINDOW, Long.MAX_VALUE, nowMillis)
          .forEach(submission -> request.addLookupSequences(submission.getContent().sequence()));
    }
    return request.build();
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
    for (Wire.EntryResult result : receipts.getResultsList()) {
      Receipt receipt = WireCodec.decodeResult(result, block.getProof());
      long sequence = receipt.content().sequence();
      SendQueue queue = entries.findSubmission(sequence) != null ? entries : lookups;
      Submission submission = queue.findSubmission(sequence);
      if (submission == null || receipt.content().gatewayId() != credentials.gatewayId()) {
        continue;
      }
      receipt.verifyInclusion();
      // An interruption restarts the waits, so other receipts must not excuse an omitted one.
      if (queue.isLowest(sequence)) {
        stream.interruptionCount = 0;
      }
      queue.removeSubmission(sequence);
      submission.entry = null;
      stream.lastReceiptMillis = nowMillis;
      if (queue == lookups) {
        stream.lookupSilenceStartMillis = nowMillis;
      } else if (submission.sentMillis != Submission.NOT_SENT) {
        stream.receiptHeight = block.getId().height();
        stream.latency.recordSample(nowMillis - submission.sentMillis);
      }
      window.recordReceipt(queue == entries && entries.hasUnsent());
      handler.onReceipt(
          submission, shareContent(receipt, submission.getContent()), block, stream.bank);
    }
  }

  void acceptFinalProofs(List<ByteString> proofs) {
    if (!proofs.isEmpty()) {
      proofs.forEach(proof -> runtime.getBlocks().acceptFinalProof(proof, runtime.getHistory()));
      handler.onFinalProofs();
    }
  }

  /** A false claim only causes a duplicate, or a timeout if the number is known to be used. */
  void acceptUnused(long sequence) {
    Submission submission = lookups.findSubmission(sequence);
    if (submission != null && !submission.isKnownUsed) {
      lookups.removeSubmission(sequence);
      handler.onUnused(submission);
    }
  }

  /** A false claim can only let later entries overtake that one, as a faulty replica can anyway. */
  void acceptDeferred(long sequence) {
    Submission submission = entries.findSubmission(sequence);
    if (submission != null && submission.sentMillis != Submission.NOT_SENT) {
      if (submission.isDeferredByLimit) {
        retriedSequence = Math.max(retriedSequence, sequence);
      }
      submission.isDeferredByLimit = true;
      highestDeferredSequence = Math.max(highestDeferredSequence, sequence);
    }
  }

  /**
   * Deferred transfers can fill the window until their limit is final, so a periodic request
   * ignores the window. Only transfers that are reported as deferred give way to later entries: a
   * replica gives the same reason to the rest of the round, whose order must be kept.
   */
  private void fillRequestIfDue(List<Submission> submitted, long nowMillis) {
    if (nowMillis >= nextFullRequestMillis) {
      nextFullRequestMillis = nowMillis + FULL_REQUEST_INTERVAL_MILLIS;
      submitted.addAll(
          entries.takeUnsentMatches(
              submission -> !submission.isDeferredByLimit,
              Limits.MAXIMUM_REQUEST_ENTRY_COUNT - entries.getInFlightCount(),
              GAP_BOUND,
              nowMillis));
      submitted.sort(Comparator.comparingLong(submission -> submission.getContent().sequence()));
      // A report can be false. These come last, because a full queue refuses the end of a request.
      submitted.addAll(continueRetryPass(nowMillis));
      submitted.addAll(
          entries.takeUnsent(Limits.MAXIMUM_REQUEST_ENTRY_COUNT, GAP_BOUND, nowMillis));
    }
  }

  /**
   * Takes the deferred transfers that the earlier requests of this pass had no capacity for. If
   * there are none, the next pass starts at the lowest number.
   */
  private List<Submission> continueRetryPass(long nowMillis) {
    List<Submission> remaining =
        entries.takeUnsentMatches(
            submission ->
                submission.getContent().sequence() > retriedSequence
                    && submission.getContent().sequence() <= retryPassEndSequence,
            Limits.MAXIMUM_REQUEST_ENTRY_COUNT - entries.getInFlightCount(),
            GAP_BOUND,
            nowMillis);
    if (remaining.isEmpty() && entries.getInFlightCount() < Limits.MAXIMUM_REQUEST_ENTRY_COUNT) {
      retriedSequence = Submission.NO_SEQUENCE;
      retryPassEndSequence = highestDeferredSequence;
    }
    return remaining;
  }

  /** A receipt stays in memory until it is final, and each of its objects costs collection time. */
  private static Receipt shareContent(Receipt receipt, EntryContent content) {
    return receipt.content().equals(content)
        ? new Receipt(
            content,
            receipt.outcome(),
            receipt.leafIndex(),
            receipt.resultsPath(),
            receipt.blockProof())
        : receipt;
  }

  private Entry signEntry(Submission submission, int epoch) {
    Entry entry = submission.entry;
    boolean usesToken =
        submission.getContent().sequence() < Claims.FIRST_SEQUENCE
            && (isClaimActive || submission.needsClaim());
    int epochField = Claims.computeEpochField(epoch, usesToken ? token : Claims.NO_TOKEN);
    if (entry == null || entry.epoch() != epochField) {
      EntryContent content = submission.getOutgoingContent();
      entry = Entry.sign(runtime.getHistory().getChainId(), epochField, content, credentials.key());
      submission.entry = entry;
    }
    return entry;
  }
}
