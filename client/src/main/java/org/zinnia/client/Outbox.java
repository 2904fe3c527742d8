package org.zinnia.client;

import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/** The submissions that need a receipt: turns them into requests, and matches receipts to them. */
final class Outbox {
  private static final long GAP_BOUND = 65_536;
  private static final int LOOKUP_WINDOW = 1024;

  /** Receives each verified receipt once. */
  interface ReceiptHandler {
    void onReceipt(Submission submission, Receipt receipt, TrackedBlock block, int bank);
  }

  final SendQueue entries = new SendQueue();

  /** Displaced submissions. Most are in the new history already, so they are not signed again. */
  final SendQueue lookups = new SendQueue();

  private final ClientRuntime runtime;
  private final Credentials credentials;
  private final ReceiptHandler handler;

  Outbox(ClientRuntime runtime, Credentials credentials, ReceiptHandler handler) {
    this.runtime = runtime;
    this.credentials = credentials;
    this.handler = handler;
  }

  void requeueAll() {
    entries.requeueAll();
    lookups.requeueAll();
  }

  /** Returns null if there is nothing to send within {@code window}. */
  Wire.@Nullable SubmitRequest createRequest(int window, int epoch, long nowMillis) {
    List<Submission> submitted = entries.takeUnsent(window, GAP_BOUND, nowMillis);
    // Large groups of lookups share their block reads at the replica.
    boolean sendsLookups =
        window > 0 && lookups.hasUnsent() && lookups.getInFlightCount() <= LOOKUP_WINDOW / 2;
    if (submitted.isEmpty() && !sendsLookups) {
      return null;
    }
    ByteWriter writer = new ByteWriter(submitted.size() * Entry.LENGTH);
    submitted.forEach(submission -> writer.write(signEntry(submission, epoch)));
    Wire.SubmitRequest.Builder request =
        Wire.SubmitRequest.newBuilder()
            .setKnownEpoch(epoch)
            .setEntries(UnsafeByteOperations.unsafeWrap(writer.toBuffer()));
    if (sendsLookups) {
      lookups
          .takeUnsent(LOOKUP_WINDOW, Long.MAX_VALUE, nowMillis)
          .forEach(submission -> request.addLookupSequences(submission.getSequence()));
    }
    return request.build();
  }

  /**
   * Verifies the receipts, or throws {@link InvalidDataException}. Ignores those that nothing
   * awaits.
   */
  void acceptReceipts(Wire.BlockReceipts receipts, SubmitStream stream, long nowMillis) {
    TrackedBlock block = runtime.getBlocks().verifyBlock(receipts, runtime.getHistory());
    for (Wire.EntryResult result : receipts.getResultsList()) {
      Receipt receipt = WireCodec.decodeResult(result, block.getProof());
      long sequence = receipt.content().sequence();
      SendQueue queue = entries.findSubmission(sequence) != null ? entries : lookups;
      Submission submission = queue.findSubmission(sequence);
      if (submission == null
          || receipt.content().gatewayId() != credentials.gatewayId()
          || !supersedesReceipt(receipt, submission.result.receipt())) {
        continue;
      }
      receipt.verifyInclusion();
      queue.removeSubmission(sequence);
      submission.entry = null;
      stream.lastReceiptMillis = nowMillis;
      if (queue == lookups) {
        stream.lastLookupAnswerMillis = nowMillis;
      } else if (submission.sentMillis != Submission.NOT_SENT) {
        stream.latency.recordSample(nowMillis - submission.sentMillis);
      }
      stream.interruptionCount = 0;
      stream.window.recordReceipt(queue == entries && entries.hasUnsent());
      handler.onReceipt(
          submission, shareContent(receipt, submission.getContent()), block, stream.bank);
    }
  }

  /** Submits a displaced entry that the recovery missed. A false claim only causes a duplicate. */
  void resubmitUnused(long sequence) {
    Submission submission = lookups.removeSubmission(sequence);
    if (submission != null) {
      entries.addSubmission(submission);
    }
  }

  /** Only a checkpoint or a later epoch's certificate shows that a block survived the recovery. */
  static boolean supersedesReceipt(Receipt receipt, @Nullable Receipt displaced) {
    return displaced == null
        || receipt.getEpoch() > displaced.getEpoch()
        || receipt.blockProof().isFinal();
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
    if (entry == null || entry.epoch() != epoch) {
      EntryContent content = submission.getContent();
      if (submission.isCancelRequested) {
        content = new EntryContent(content.gatewayId(), content.sequence(), new Operation.Cancel());
      }
      entry = Entry.sign(runtime.getHistory().getChainId(), epoch, content, credentials.key());
      submission.entry = entry;
    }
    return entry;
  }
}
