package org.zinnia.testbed.record;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Writes the records of one stripe. Thread-safe. */
final class TrafficEncoder implements Closeable {
  static final String FORMAT = "zinnia-gateway-records-10";

  /** Ordinals are part of the format. {@code BLOCK} defines the next block index. */
  enum Tag {
    STARTED,
    SENT,
    SAVED,
    REFUSED,
    REVERSED,
    BALANCE_READ,
    FINISHED,
    BLOCK,
    FEED_CHANGE,
    FEED_CURSOR,
    FEED_REVERSAL,
    FINALIZED,
    FINALITY_STATUS,
    REPEATED,
    REPEAT_RESULT,
    FAILED,
    LOOKUP
  }

  private final VarintOutput output;
  private final Map<TrafficRecord.CertifiedBlock, Integer> blockIndexes = new HashMap<>();
  private final long[] previousMicrosByTag = new long[Tag.values().length];
  private final OrderNumbers[] orderNumbersByTag = createOrderNumbers();
  private boolean isClosed;

  TrafficEncoder(OutputStream target) {
    output = new VarintOutput(target, FORMAT);
  }

  static OrderNumbers[] createOrderNumbers() {
    return Stream.of(Tag.values()).map(_ -> new OrderNumbers()).toArray(OrderNumbers[]::new);
  }

  /** Ignores a record that arrives after {@link #close}. */
  synchronized void writeRecord(TrafficRecord record) {
    if (isClosed) {
      return;
    }
    switch (record) {
      case TrafficRecord.Started started ->
          writeTag(Tag.STARTED, record)
              .writeNumber(started.warmupEndMicros())
              .writeNumber(started.loadEndMicros())
              .writeNumber(started.shardIndex())
              .writeNumber(started.shardCount());
      case TrafficRecord.Sent sent ->
          writeOrder(Tag.SENT, sent)
              .writeNumber(sent.debitAccount())
              .writeNumber(sent.creditAccount())
              .writeNumber(sent.amount())
              .writeBoolean(sent.isBulk());
      case TrafficRecord.Saved saved -> {
        int blockIndex = defineBlock(saved.block(), record);
        writeOrder(Tag.SAVED, saved)
            .writeNumber(blockIndexes.size() - 1 - blockIndex)
            .writeNumber(saved.outcome().ordinal());
      }
      case TrafficRecord.Finalized finalized -> writeOrder(Tag.FINALIZED, finalized);
      case TrafficRecord.FinalityStatus status ->
          writeTag(Tag.FINALITY_STATUS, record)
              .writeNumber(status.gateway())
              .writeBoolean(status.isDelayed());
      case TrafficRecord.Refused refused ->
          writeTag(Tag.REFUSED, record)
              .writeNumber(refused.replica())
              .writeNumber(refused.state().ordinal())
              .writeNumber(refused.transferCount())
              .writeBoolean(refused.isRetryable());
      case TrafficRecord.FeedChange change -> {
        int blockIndex = defineBlock(change.block(), record);
        writeFeed(Tag.FEED_CHANGE, record, change.feed())
            .writeNumber(blockIndexes.size() - 1 - blockIndex)
            .writeBoolean(change.isReversal())
            .writeNumber(change.eventCount())
            .writeNumber(change.digest());
      }
      case TrafficRecord.FeedReversal reversal -> {
        int blockIndex = defineBlock(reversal.block(), record);
        writeFeed(Tag.FEED_REVERSAL, record, reversal.feed())
            .writeNumber(reversal.gateway())
            .writeNumber(reversal.orderNumber())
            .writeNumber(blockIndexes.size() - 1 - blockIndex)
            .writeBoolean(reversal.isFromOwnReceipt());
      }
      case TrafficRecord.FeedCursor cursor ->
          writeFeed(Tag.FEED_CURSOR, record, cursor.feed()).writeNumber(cursor.height());
      case TrafficRecord.Reversed reversed ->
          writeTag(Tag.REVERSED, record)
              .writeNumber(reversed.gateway())
              .writeNumber(reversed.orderNumber())
              .writeNumber(reversed.epoch())
              .writeValue(reversed.culprits());
      case TrafficRecord.BalanceRead read ->
          writeRead(read).writeNumber(read.account()).writeNumber(read.balance());
      case TrafficRecord.Repeated repeated ->
          writeOrder(Tag.REPEATED, repeated).writeBoolean(repeated.isCancel());
      case TrafficRecord.RepeatResult result -> {
        int blockIndex = defineBlock(result.block(), record);
        writeOrder(Tag.REPEAT_RESULT, result)
            .writeNumber(blockIndexes.size() - 1 - blockIndex)
            .writeNumber(result.outcome().ordinal());
      }
      case TrafficRecord.Failed failed ->
          writeOrder(Tag.FAILED, failed).writeValue(writer -> writer.writeString(failed.message()));
      case TrafficRecord.Lookup lookup ->
          writeOrder(Tag.LOOKUP, lookup)
              .writeNumber(lookup.height())
              .writeBoolean(lookup.isFound());
      case TrafficRecord.Finished finished ->
          writeTag(Tag.FINISHED, record)
              .writeNumber(finished.cpuMicros())
              .writeNumber(finished.unaccountedCount());
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (!isClosed) {
      isClosed = true;
      output.close();
    }
  }

  private VarintOutput writeOrder(Tag tag, TrafficRecord.OrderRecord order) {
    return writeTag(tag, order)
        .writeNumber(order.gateway())
        .writeNumber(
            orderNumbersByTag[tag.ordinal()].encodeNumber(order.gateway(), order.orderNumber()));
  }

  private VarintOutput writeFeed(Tag tag, TrafficRecord record, TrafficRecord.Feed feed) {
    return writeTag(tag, record).writeNumber(feed.bank()).writeBoolean(feed.isFinal());
  }

  private VarintOutput writeRead(TrafficRecord.BalanceRead read) {
    return writeTag(Tag.BALANCE_READ, read)
        .writeNumber(read.requestMicros())
        .writeNumber(read.replica())
        .writeNumber(read.view().epoch())
        .writeNumber(read.view().height())
        .writeBoolean(read.view().isStale())
        .writeNumber(read.view().checkpointHeight());
  }

  private int defineBlock(TrafficRecord.CertifiedBlock block, TrafficRecord record) {
    Integer index = blockIndexes.get(block);
    if (index != null) {
      return index;
    }
    writeTag(Tag.BLOCK, record)
        .writeValue(block.id())
        .writeNumber(block.epoch())
        .writeBoolean(block.isReplay())
        .writeBoolean(block.isFinal());
    blockIndexes.put(block, blockIndexes.size());
    return blockIndexes.size() - 1;
  }

  private VarintOutput writeTag(Tag tag, TrafficRecord record) {
    output
        .writeNumber(tag.ordinal())
        .writeNumber(record.timeMicros() - previousMicrosByTag[tag.ordinal()]);
    previousMicrosByTag[tag.ordinal()] = record.timeMicros();
    return output;
  }
}
