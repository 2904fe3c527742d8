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

/** Reads the files of {@link TrafficRecordWriter}. */
public final class TrafficRecordReader {
  private static final TrafficRecordWriter.Tag[] TAGS = TrafficRecordWriter.Tag.values();
  private static final Outcome[] OUTCOMES = Outcome.values();
  private static final ReplicaState[] STATES = ReplicaState.values();

  private final VarintInput input;
  private final List<TrafficRecord.CertifiedBlock> blocks = new ArrayList<>();
  private long timeMicros;

  private TrafficRecordReader(VarintInput input) {
    this.input = input;
  }

  /** Throws for a file without its last record, because its missing part could hide a violation. */
  public static void readRecords(Path file, Consumer<TrafficRecord> consumer) throws IOException {
    try (VarintInput input = new VarintInput(file, TrafficRecordWriter.FORMAT)) {
      TrafficRecordReader reader = new TrafficRecordReader(input);
      boolean isFinished = false;
      while (input.hasRemaining()) {
        TrafficRecord record = reader.readRecord();
        isFinished |= record instanceof TrafficRecord.Finished;
        consumer.accept(record);
      }
      InvalidDataException.require(isFinished, "%s is incomplete: its load did not finish", file);
    }
  }

  private TrafficRecord.CertifiedBlock readBlock() throws IOException {
    return blocks.get(blocks.size() - 1 - input.readIndex(blocks.size()));
  }

  private TrafficRecord.ReadView readView() throws IOException {
    return new TrafficRecord.ReadView(
        input.readInt(), input.readNumber(), input.readBoolean(), input.readNumber());
  }

  private TrafficRecord readRecord() throws IOException {
    TrafficRecordWriter.Tag tag = input.readEnum(TAGS);
    timeMicros += input.readNumber();
    return switch (tag) {
      case STARTED ->
          new TrafficRecord.Started(
              timeMicros, input.readNumber(), input.readNumber(), input.readInt(), input.readInt());
      case SENT ->
          new TrafficRecord.Sent(
              timeMicros,
              input.readInt(),
              input.readNumber(),
              input.readInt(),
              input.readInt(),
              input.readNumber(),
              input.readBoolean());
      case SAVED ->
          new TrafficRecord.Saved(
              timeMicros,
              input.readInt(),
              input.readNumber(),
              readBlock(),
              input.readEnum(OUTCOMES));
      case FINALIZED ->
          new TrafficRecord.Finalized(timeMicros, input.readInt(), input.readNumber());
      case FINALITY_STATUS ->
          new TrafficRecord.FinalityStatus(timeMicros, input.readInt(), input.readBoolean());
      case REFUSED ->
          new TrafficRecord.Refused(
              timeMicros,
              input.readInt(),
              input.readEnum(STATES),
              input.readInt(),
              input.readBoolean());
      case FEED_EVENT ->
          new TrafficRecord.FeedEvent(
              timeMicros,
              input.readInt(),
              input.readInt(),
              input.readNumber(),
              readBlock(),
              input.readBoolean(),
              input.readBoolean(),
              input.readBoolean());
      case FEED_CURSOR ->
          new TrafficRecord.FeedCursor(
              timeMicros, input.readInt(), input.readNumber(), input.readBoolean());
      case GATEWAY_READ ->
          new TrafficRecord.GatewayRead(
              timeMicros,
              input.readNumber(),
              input.readInt(),
              readView(),
              input.readInt(),
              input.readBoolean());
      case REPEATED ->
          new TrafficRecord.Repeated(
              timeMicros, input.readInt(), input.readNumber(), input.readBoolean());
      case REPEAT_RESULT ->
          new TrafficRecord.RepeatResult(
              timeMicros,
              input.readInt(),
              input.readNumber(),
              readBlock(),
              input.readEnum(OUTCOMES));
      case FAILED ->
          new TrafficRecord.Failed(
              timeMicros,
              input.readInt(),
              input.readNumber(),
              input.readValue(reader -> reader.readString("message", Integer.MAX_VALUE)));
      case LOOKUP ->
          new TrafficRecord.Lookup(
              timeMicros,
              input.readInt(),
              input.readNumber(),
              input.readNumber(),
              input.readBoolean());
      case REVERSED ->
          new TrafficRecord.Reversed(
              timeMicros,
              input.readInt(),
              input.readNumber(),
              input.readInt(),
              input.readValue(BankSet::read));
      case BALANCE_READ ->
          new TrafficRecord.BalanceRead(
              timeMicros,
              input.readNumber(),
              input.readInt(),
              readView(),
              input.readInt(),
              input.readNumber());
      case FINISHED -> new TrafficRecord.Finished(timeMicros, input.readNumber(), input.readInt());
      case BLOCK -> {
        blocks.add(
            new TrafficRecord.CertifiedBlock(
                input.readValue(BlockId::read),
                input.readInt(),
                input.readBoolean(),
                input.readBoolean()));
        yield readRecord();
      }
    };
  }
}
