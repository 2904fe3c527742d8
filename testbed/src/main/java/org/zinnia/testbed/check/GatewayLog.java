package org.zinnia.testbed.check;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.record.TrafficRecordReader;

/** The merged gateway records, except for the receipts, which are streamed. */
final class GatewayLog {
  private final List<Path> files;
  private final Verdicts verdicts;
  private final BankSet honestReplicas;
  private final Map<Integer, FeedCheck> feeds = new HashMap<>();
  private final Map<Integer, FeedCheck> finalFeeds = new HashMap<>();
  private final TransferTable transfers;

  private final List<TrafficRecord.Read> reads = new ArrayList<>();
  private final List<TrafficRecord.Reversed> reversals = new ArrayList<>();
  private final Map<ReplicaState, Long> refusalCounts = new EnumMap<>(ReplicaState.class);
  private final List<TrafficRecord.Started> starts = new ArrayList<>();
  private long startMicros = Long.MAX_VALUE;
  private long warmupEndMicros = Long.MAX_VALUE;
  private long loadEndMicros;
  private long finishMicros;
  private long cpuMicros;
  private long unaccountedCount;

  GatewayLog(CheckInput input, Verdicts verdicts) throws IOException {
    this.verdicts = verdicts;
    honestReplicas = input.getHonestReplicas();
    files = input.records().listGatewayFiles();
    InvalidDataException.require(
        !files.isEmpty(), "%s has no gateway records", input.records().directory());
    transfers = new TransferTable(input.shape());

    for (Path file : files) {
      TrafficRecordReader.readRecords(file, this::addRecord);
    }
  }

  void visitRecords(Consumer<TrafficRecord> visitor) throws IOException {
    for (Path file : files) {
      TrafficRecordReader.readRecords(file, visitor);
    }
  }

  TransferTable getTransfers() {
    return transfers;
  }

  List<FeedCheck> listFeeds() {
    return Stream.concat(feeds.values().stream(), finalFeeds.values().stream()).toList();
  }

  FeedCheck getFeed(int bank, boolean isFinalFeed) {
    return (isFinalFeed ? finalFeeds : feeds)
        .computeIfAbsent(bank, _ -> new FeedCheck(bank, isFinalFeed));
  }

  List<TrafficRecord.Read> getReads() {
    return reads;
  }

  List<TrafficRecord.Reversed> getReversals() {
    return reversals;
  }

  Map<ReplicaState, Long> getRefusalCounts() {
    return refusalCounts;
  }

  List<TrafficRecord.Started> getStarts() {
    return starts;
  }

  RunWindow getWindow() {
    return new RunWindow(startMicros, warmupEndMicros, loadEndMicros, finishMicros);
  }

  long getUnaccountedCount() {
    return unaccountedCount;
  }

  long getCpuMicros() {
    return cpuMicros;
  }

  private void addRecord(TrafficRecord record) {
    switch (record) {
      case TrafficRecord.Started started -> {
        starts.add(started);
        startMicros = Math.min(startMicros, started.timeMicros());
        warmupEndMicros = Math.min(warmupEndMicros, started.warmupEndMicros());
        loadEndMicros = Math.max(loadEndMicros, started.loadEndMicros());
      }
      case TrafficRecord.Sent sent -> {
        if (!transfers.addTransfer(sent)) {
          verdicts.addViolation(
              Promise.LEDGER_IS_CORRECT, "the order of " + sent + " was created twice");
        }
      }
      case TrafficRecord.Saved _,
          TrafficRecord.Finalized _,
          TrafficRecord.FinalityStatus _,
          TrafficRecord.Repeated _,
          TrafficRecord.RepeatResult _,
          TrafficRecord.Failed _,
          TrafficRecord.Lookup _ -> {}
      case TrafficRecord.Refused refused -> {
        refusalCounts.merge(refused.state(), (long) refused.transferCount(), Long::sum);
        if (honestReplicas.contains(refused.replica())) {
          verdicts.checkCase(
              Promise.REFUSALS_ARE_RETRYABLE, refused.isRetryable(), refused::toString);
        }
      }
      case TrafficRecord.FeedEvent event ->
          getFeed(event.bank(), event.isFinalFeed()).addEvent(event);
      case TrafficRecord.FeedCursor cursor ->
          getFeed(cursor.bank(), cursor.isFinalFeed()).setCursor(cursor);
      case TrafficRecord.Reversed reversed -> reversals.add(reversed);
      case TrafficRecord.Read read -> reads.add(read);
      case TrafficRecord.Finished finished -> {
        finishMicros = Math.max(finishMicros, finished.timeMicros());
        cpuMicros += finished.cpuMicros();
        unaccountedCount += finished.unaccountedCount();
      }
    }
  }
}
