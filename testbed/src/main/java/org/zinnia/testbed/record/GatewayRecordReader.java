package org.zinnia.testbed.record;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Outcome;

/** Reads the files of {@link GatewayRecordWriter}. */
public final class GatewayRecordReader {
  private static final GatewayRecordWriter.Tag[] TAGS = GatewayRecordWriter.Tag.values();
  private static final Outcome[] OUTCOMES = Outcome.values();
  private static final ReplicaState[] STATES = ReplicaState.values();

  private interface ReadConstructor {
    GatewayRecord.Read createRead(
        long timeMicros,
        long requestMicros,
        int replica,
        int key,
        long value,
        int epoch,
        long height,
        boolean isStale);
  }

  private final VarintInput input;
  private final List<GatewayRecord.CertifiedBlock> blocks = new ArrayList<>();
  private long timeMicros;

  private GatewayRecordReader(VarintInput input) {
    this.input = input;
  }

  /** Throws for a file without its last record, because its missing part could hide a violation. */
  public static void readRecords(Path file, Consumer<GatewayRecord> consumer) throws IOException {
    try (VarintInput input = new VarintInput(file, GatewayRecordWriter.FORMAT)) {
      GatewayRecordReader reader = new GatewayRecordReader(input);
      boolean isFinished = false;
      while (input.hasRemaining()) {
        GatewayRecord record = reader.readRecord();
        isFinished |= record instanceof GatewayRecord.Finished;
        consumer.accept(record);
      }
      InvalidDataException.require(isFinished, "%s is incomplete: its load did not finish", file);
    }
  }

  private GatewayRecord.CertifiedBlock readBlock() throws IOException {
    return blocks.get(blocks.size() - 1 - input.readIndex(blocks.size()));
  }

  private GatewayRecord.Read decodeRead(ReadConstructor constructor) throws IOException {
    return constructor.createRead(
        timeMicros,
        input.readNumber(),
        input.readInt(),
        input.readInt(),
        input.readNumber(),
        input.readInt(),
        input.readNumber(),
        input.readBoolean());
  }

  private GatewayRecord readRecord() throws IOException {
    GatewayRecordWriter.Tag tag = input.readEnum(TAGS);
    timeMicros += input.readNumber();
    return switch (tag) {
      case STARTED ->
          new GatewayRecord.Started(
              timeMicros, input.readNumber(), input.readNumber(), input.readInt(), input.readInt());
      case SENT ->
          new GatewayRecord.Sent(
              timeMicros,
              input.readInt(),
              input.readNumber(),
              input.readInt(),
              input.readInt(),
              input.readNumber());
      case SAVED ->
          new GatewayRecord.Saved(
              timeMicros,
              input.readInt(),
              input.readNumber(),
              readBlock(),
              input.readEnum(OUTCOMES));
      case FINALIZED ->
          new GatewayRecord.Finalized(timeMicros, input.readInt(), input.readNumber());
      case FINALITY_STATUS ->
          new GatewayRecord.FinalityStatus(timeMicros, input.readInt(), input.readBoolean());
      case REFUSED ->
          new GatewayRecord.Refused(
              timeMicros,
              input.readInt(),
              input.readEnum(STATES),
              input.readInt(),
              input.readBoolean());
      case FEED_EVENT ->
          new GatewayRecord.FeedEvent(
              timeMicros,
              input.readInt(),
              input.readInt(),
              input.readNumber(),
              readBlock(),
              input.readBoolean(),
              input.readBoolean());
      case FEED_CURSOR ->
          new GatewayRecord.FeedCursor(
              timeMicros, input.readInt(), input.readNumber(), input.readBoolean());
      case GATEWAY_READ -> decodeRead(GatewayRecord.GatewayRead::new);
      case REVERSED ->
          new GatewayRecord.Reversed(
              timeMicros, input.readInt(), input.readNumber(), input.readValue(BankSet::read));
      case BALANCE_READ -> decodeRead(GatewayRecord.BalanceRead::new);
      case FINISHED -> new GatewayRecord.Finished(timeMicros, input.readNumber(), input.readInt());
      case BLOCK -> {
        blocks.add(
            new GatewayRecord.CertifiedBlock(
                input.readValue(BlockId::read),
                input.readInt(),
                input.readBoolean(),
                input.readBoolean()));
        yield readRecord();
      }
    };
  }
}
