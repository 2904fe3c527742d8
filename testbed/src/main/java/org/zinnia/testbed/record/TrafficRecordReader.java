package org.zinnia.testbed.record;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.zinnia.protocol.codec.InvalidDataException;

/** Reads the files of {@link TrafficRecordWriter}. */
public final class TrafficRecordReader {
  private TrafficRecordReader() {}

  /**
   * Reads the records of one stripe in the order in which they were written. Throws for an
   * incomplete file, because its missing part could hide a violation.
   */
  public static void readStripe(Path file, int stripe, Consumer<TrafficRecord> consumer)
      throws IOException {
    try (VarintInput input =
        new VarintInput(file, StripedFile.openInput(file, stripe), TrafficEncoder.FORMAT)) {
      TrafficDecoder decoder = new TrafficDecoder(input);
      boolean isFinished = stripe != TrafficRecord.GENERAL_STRIPE;
      while (input.hasRemaining()) {
        TrafficRecord record = decoder.readRecord();
        isFinished |= record instanceof TrafficRecord.Finished;
        consumer.accept(record);
      }
      InvalidDataException.require(isFinished, "%s is incomplete: its load did not finish", file);
    }
  }

  /** Reads one stripe after the other. */
  public static void readRecords(Path file, Consumer<TrafficRecord> consumer) throws IOException {
    for (int stripe = 0; stripe < TrafficRecord.STRIPE_COUNT; stripe++) {
      readStripe(file, stripe, consumer);
    }
  }
}
