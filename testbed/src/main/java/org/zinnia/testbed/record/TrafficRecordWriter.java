package org.zinnia.testbed.record;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;

/** Writes one load shard's records, each into its {@link TrafficRecord#getStripe}. Thread-safe. */
public final class TrafficRecordWriter implements Closeable {
  private final StripedFile file;
  private final TrafficEncoder[] encoders = new TrafficEncoder[TrafficRecord.STRIPE_COUNT];

  public TrafficRecordWriter(Path path) throws IOException {
    file = new StripedFile(path);
    for (int stripe = 0; stripe < encoders.length; stripe++) {
      encoders[stripe] = new TrafficEncoder(file.openOutput(stripe));
    }
  }

  /** Ignores a record that arrives after {@link #close}. */
  public void writeRecord(TrafficRecord record) {
    encoders[record.getStripe()].writeRecord(record);
  }

  @Override
  public void close() throws IOException {
    try (file) {
      for (TrafficEncoder encoder : encoders) {
        encoder.close();
      }
    }
  }
}
