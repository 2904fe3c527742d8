package org.zinnia.testbed.record;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Outcome;

/** Reads the records of one {@link TrafficEncoder}. */
final class TrafficDecoder {
  private static final TrafficEncoder.Tag[] TAGS = TrafficEncoder.Tag.values();
  private static final Outcome[] OUTCOMES = Outcome.values();
  private static final ReplicaState[] STATES = ReplicaState.values();

  private final VarintInput input;
  private final List<TrafficRecord.CertifiedBlock> blocks = new ArrayList<>();
  private final long[] previousMicrosByTag = new long[TAGS.length];
  private final OrderNumbers[] orderNumbersByTag = TrafficEncoder.createOrderNumbers();

  TrafficDecoder(VarintInput input) {
    this.input = input;
  }

  private TrafficRecord.Feed readFeed() throws IOException {
    return new TrafficRecord.Feed(input.readInt(), input.readBoolean());
  }

  private TrafficRecord.CertifiedBlock readBlock() throws IOException {
    return blocks.get(blocks.size() - 1 - input.readIndex(blocks.size()));
  }

  private TrafficRecord.ReadView readView() throws IOException {
    return new TrafficRecord.ReadView(
        input.readInt(), input.readNumber(), input.readBoolean(), input.readNumber());
  }

  TrafficRecord readRecord() throws IOException {
    TrafficEncoder.Tag tag = input.readEnum(TAGS);
    long timeMicros = previousMicrosByTag[tag.ordinal()] + input.readNumber();
    previousMicrosByTag[tag.ordinal()] = timeMicros;
    return switch (tag) {
      case STARTED ->
          new TrafficRecord.Started(
              timeMicros, input.readNumber(), input.readNumber(), input.readInt(), input.readInt());
      case SENT, SAVED, FINALIZED, REPEATED, REPEAT_RESULT, FAILED, LOOKUP ->
          readOrderRecord(tag, timeMicros);
      case FINALITY_STATUS ->
          new TrafficRecord.FinalityStatus(timeMicros, input.readInt(), input.readBoolean());
      case REFUSED ->
          new TrafficRecord.Refused(
              timeMicros,
              input.readInt(),
              input.readEnum(STATES),
              input.readInt(),
              input.readBoolean());
      case FEED_CHANGE ->
          new TrafficRecord.FeedChange(
              timeMicros,
              readFeed(),
              readBlock(),
              input.readBoolean(),
              input.readInt(),
              input.readNumber());
      case FEED_REVERSAL ->
          new TrafficRecord.FeedReversal(
              timeMicros,
              readFeed(),
              input.readInt(),
              input.readNumber(),
              readBlock(),
              input.readBoolean());
      case FEED_CURSOR -> new TrafficRecord.FeedCursor(timeMicros, readFeed(), input.readNumber());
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

  private TrafficRecord readOrderRecord(TrafficEncoder.Tag tag, long timeMicros)
      throws IOException {
    int gateway = input.readInt();
    long number = orderNumbersByTag[tag.ordinal()].decodeNumber(gateway, input.readNumber());
    return switch (tag) {
      case SENT ->
          new TrafficRecord.Sent(
              timeMicros,
              gateway,
              number,
              input.readInt(),
              input.readInt(),
              input.readNumber(),
              input.readBoolean());
      case SAVED ->
          new TrafficRecord.Saved(
              timeMicros, gateway, number, readBlock(), input.readEnum(OUTCOMES));
      case FINALIZED -> new TrafficRecord.Finalized(timeMicros, gateway, number);
      case REPEATED -> new TrafficRecord.Repeated(timeMicros, gateway, number, input.readBoolean());
      case REPEAT_RESULT ->
          new TrafficRecord.RepeatResult(
              timeMicros, gateway, number, readBlock(), input.readEnum(OUTCOMES));
      case FAILED ->
          new TrafficRecord.Failed(
              timeMicros,
              gateway,
              number,
              input.readValue(reader -> reader.readString("message", Integer.MAX_VALUE)));
      case LOOKUP ->
          new TrafficRecord.Lookup(
              timeMicros, gateway, number, input.readNumber(), input.readBoolean());
      default -> throw new IllegalArgumentException("tag=" + tag + " is not that of an order");
    };
  }
}
