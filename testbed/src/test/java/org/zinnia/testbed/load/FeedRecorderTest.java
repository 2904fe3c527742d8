package org.zinnia.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.EventFeed;
import org.zinnia.client.grpc.Wire;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.record.TrafficRecordReader;
import org.zinnia.testbed.scenario.ClusterShape;

class FeedRecorderTest {
  @Test
  void recordsTheCompleteHeightWhileTheCursorIsOnADisplacedBranch(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("a.records");
    var cursor = Wire.EventCursor.newBuilder().setHeight(12_000).setFinalHeight(400).build();
    try (var recorder =
        new GatewayRecorder(
            new ClusterShape(4, 4, 8, 1_000, 0),
            () -> {
              throw new AssertionError("a batch without events needs no history");
            },
            file,
            new ReceiptSamples(Shard.ALL),
            new TrafficRecord.Started(0, 0, 1, 0, 1))) {
      new FeedRecorder(new TrafficRecord.Feed(0, false), false, recorder)
          .recordBatch(
              new EventFeed.Batch(
                  List.of(), List.of(), cursor, true, 1, 400, 3_740, false, false, "it lags",
                  false));
      recorder.writeRecord(new TrafficRecord.Finished(1, 0, 0));
    }

    List<TrafficRecord> records = new ArrayList<>();
    TrafficRecordReader.readRecords(file, records::add);

    assertThat(records)
        .filteredOn(TrafficRecord.FeedCursor.class::isInstance)
        .extracting(record -> ((TrafficRecord.FeedCursor) record).height())
        .containsExactly(400L);
  }
}
