package org.zinnia.testbed.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;

class GatewayRecordTest {
  @Test
  void readsWhatItWroteAndRejectsEveryTruncation(@TempDir Path directory) throws IOException {
    var first =
        new TrafficRecord.CertifiedBlock(new BlockId(7, new Digest(1, 2, 3, 4)), 0, false, false);
    var second = new TrafficRecord.CertifiedBlock(new BlockId(7, Digest.ZERO), 1, true, true);
    var feed = new TrafficRecord.Feed(30, true);
    List<TrafficRecord> records =
        List.of(
            new TrafficRecord.Started(1L << 50, 5, 6, 7, 8),
            new TrafficRecord.Sent(900, 3999, 1L << 40, 0, 9_999_999, Long.MAX_VALUE, true),
            new TrafficRecord.Saved(1000, 1, 2, first, Outcome.APPLIED),
            new TrafficRecord.Saved(999, 1, 3, second, Outcome.REJECTED_INSUFFICIENT_FUNDS),
            new TrafficRecord.Saved(1001, 1, 4, first, Outcome.APPLIED),
            new TrafficRecord.Refused(1002, 30, ReplicaState.CONFLICT, 12, true),
            new TrafficRecord.FeedCursor(1002, feed, 77),
            new TrafficRecord.FeedChange(1002, feed, second, true, 3, Long.MIN_VALUE),
            new TrafficRecord.FeedReversal(1002, feed, 1, 2, first, true),
            new TrafficRecord.Finalized(1002, 1, 3),
            new TrafficRecord.Repeated(1002, 1, 2, true),
            new TrafficRecord.RepeatResult(1002, 1, 2, first, Outcome.CANCELLED),
            new TrafficRecord.Failed(1002, 1, 2, "conflict"),
            new TrafficRecord.Lookup(1002, 1, 2, 44, true),
            new TrafficRecord.Reversed(1003, 1, 2, 3, BankSet.of(1, 99)),
            new TrafficRecord.BalanceRead(
                1004, 990, 3, new TrafficRecord.ReadView(1, 44, true, -1), 17, -1),
            new TrafficRecord.Finished(1005, 77, 2));
    var file = directory.resolve("a.records");
    try (var writer = new TrafficRecordWriter(file)) {
      records.forEach(writer::writeRecord);
    }
    List<TrafficRecord> readRecords = new ArrayList<>();
    TrafficRecordReader.readRecords(file, readRecords::add);
    assertThat(readRecords)
        .isEqualTo(
            records.stream().sorted(Comparator.comparingInt(TrafficRecord::getStripe)).toList());

    byte[] bytes = Files.readAllBytes(file);
    for (int length = 0; length < bytes.length; length++) {
      Files.write(file, Arrays.copyOf(bytes, length));
      assertThatThrownBy(() -> TrafficRecordReader.readRecords(file, _ -> {}))
          .isInstanceOf(InvalidDataException.class);
    }
  }
}
