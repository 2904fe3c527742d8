package org.zinnia.testbed.record;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Writes about 33 bytes for a transfer with its receipt. Thread-safe. */
public final class TrafficRecordWriter implements Closeable {
  static final String FORMAT = "zinnia-gateway-records-9";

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
    FEED_EVENT,
    FEED_CURSOR,
    GATEWAY_READ,
    FINALIZED,
    FINALITY_STATUS,
    REPEATED,
    REPEAT_RESULT,
    FAILED,
    LOOKUP
  }

  private final VarintOutput output;
  private final Map<TrafficRecord.CertifiedBlock, Integer> blockIndexes = new HashMap<>();
  private long previousMicros;
  private boolean isClosed;

  public TrafficRecordWriter(Path file) throws IOException {
    output = new VarintOutput(file, FORMAT);
  }

  /** Ignores a record that arrives after {@link #close}. */
  public synchronized void writeRecord(TrafficRecord record) {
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
          writeTag(Tag.SENT, record)
              .writeNumber(sent.gateway())
              .writeNumber(sent.orderNumber())
              .writeNumber(sent.debitAccount())
              .writeNumber(sent.creditAccount())
              .writeNumber(sent.amount())
              .writeBoolean(sent.isBulk());
      case TrafficRecord.Saved saved -> {
        int blockIndex = defineBlock(saved.block(), record);
        writeTag(Tag.SAVED, record)
            .writeNumber(saved.gateway())
            .writeNumber(saved.orderNumber())
            .writeNumber(blockIndexes.size() - 1 - blockIndex)
            .writeNumber(saved.outcome().ordinal());
      }
      case TrafficRecord.Finalized finalized ->
          writeTag(Tag.FINALIZED, record)
              .writeNumber(finalized.gateway())
              .writeNumber(finalized.latencyMicros());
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
      case TrafficRecord.FeedEvent event -> {
        int blockIndex = defineBlock(event.block(), record);
        writeTag(Tag.FEED_EVENT, record)
            .writeNumber(event.bank())
            .writeNumber(event.gateway())
            .writeNumber(event.orderNumber())
            .writeNumber(blockIndexes.size() - 1 - blockIndex)
            .writeBoolean(event.isReversal())
            .writeBoolean(event.isFinalFeed())
            .writeBoolean(event.isFromOwnReceipt());
      }
      case TrafficRecord.FeedCursor cursor ->
          writeTag(Tag.FEED_CURSOR, record)
              .writeNumber(cursor.bank())
              .writeNumber(cursor.height())
              .writeBoolean(cursor.isFinalFeed());
      case TrafficRecord.Reversed reversed ->
          writeTag(Tag.REVERSED, record)
              .writeNumber(reversed.gateway())
              .writeNumber(reversed.orderNumber())
              .writeNumber(reversed.epoch())
              .writeValue(reversed.culprits());
      case TrafficRecord.BalanceRead read ->
          writeRead(Tag.BALANCE_READ, read).writeNumber(read.account()).writeNumber(read.balance());
      case TrafficRecord.GatewayRead read ->
          writeRead(Tag.GATEWAY_READ, read)
              .writeNumber(read.gateway())
              .writeBoolean(read.isRegistered());
      case TrafficRecord.Repeated repeated ->
          writeTag(Tag.REPEATED, record)
              .writeNumber(repeated.gateway())
              .writeNumber(repeated.orderNumber())
              .writeBoolean(repeated.isCancel());
      case TrafficRecord.RepeatResult result -> {
        int blockIndex = defineBlock(result.block(), record);
        writeTag(Tag.REPEAT_RESULT, record)
            .writeNumber(result.gateway())
            .writeNumber(result.orderNumber())
            .writeNumber(blockIndexes.size() - 1 - blockIndex)
            .writeNumber(result.outcome().ordinal());
      }
      case TrafficRecord.Failed failed ->
          writeTag(Tag.FAILED, record)
              .writeNumber(failed.gateway())
              .writeNumber(failed.orderNumber())
              .writeValue(writer -> writer.writeString(failed.message()));
      case TrafficRecord.Lookup lookup ->
          writeTag(Tag.LOOKUP, record)
              .writeNumber(lookup.gateway())
              .writeNumber(lookup.orderNumber())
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

  private VarintOutput writeRead(Tag tag, TrafficRecord.Read read) {
    return writeTag(tag, read)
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
    output.writeNumber(tag.ordinal()).writeNumber(record.timeMicros() - previousMicros);
    previousMicros = record.timeMicros();
    return output;
  }
}
