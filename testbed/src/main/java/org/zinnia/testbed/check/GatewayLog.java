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
import org.zinnia.testbed.record.GatewayRecord;
import org.zinnia.testbed.record.GatewayRecordReader;

/** The merged gateway records, except for the receipts, which are streamed. */
final class GatewayLog {
  private final List<Path> files;
  private final Verdicts verdicts;
  private final BankSet honestReplicas;
  private final Map<Integer, FeedCheck> feeds = new HashMap<>();
  private final Map<Integer, FeedCheck> finalFeeds = new HashMap<>();
  private final TransferTable transfers;

  private final List<GatewayRecord.Read> reads = new ArrayList<>();
  private final List<GatewayRecord.Reversed> reversals = new ArrayList<>();
  private final Map<ReplicaState, Long> refusalCounts = new EnumMap<>(ReplicaState.class);
  private final List<GatewayRecord.Started> starts = new ArrayList<>();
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
      GatewayRecordReader.readRecords(file, this::addRecord);
    }
  }

  void visitRecords(Consumer<GatewayRecord> visitor) throws IOException {
    for (Path file : files) {
      GatewayRecordReader.readRecords(file, visitor);
    }
  }

  void visitReceipts(Consumer<GatewayRecord.Saved> visitor) throws IOException {
    visitRecords(
        record -> {
          if (record instanceof GatewayRecord.Saved saved) {
            visitor.accept(saved);
          }
        });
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

  List<GatewayRecord.Read> getReads() {
    return reads;
  }

  List<GatewayRecord.Reversed> getReversals() {
    return reversals;
  }

  Map<ReplicaState, Long> getRefusalCounts() {
    return refusalCounts;
  }

  List<GatewayRecord.Started> getStarts() {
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

  private void addRecord(GatewayRecord record) {
    switch (record) {
      case GatewayRecord.Started started -> {
        starts.add(started);
        startMicros = Math.min(startMicros, started.timeMicros());
        warmupEndMicros = Math.min(warmupEndMicros, started.warmupEndMicros());
        loadEndMicros = Math.max(loadEndMicros, started.loadEndMicros());
      }
      case GatewayRecord.Sent sent -> {
        if (!transfers.addTransfer(sent)) {
          verdicts.addViolation(
              Promise.LEDGER_IS_CORRECT, "the sequence number of " + sent + " was used twice");
        }
      }
      case GatewayRecord.Saved _, GatewayRecord.Finalized _, GatewayRecord.FinalityStatus _ -> {}
      case GatewayRecord.Refused refused -> {
        refusalCounts.merge(refused.state(), (long) refused.transferCount(), Long::sum);
        if (honestReplicas.contains(refused.replica())) {
          verdicts.checkCase(
              Promise.REFUSALS_ARE_RETRYABLE, refused.isRetryable(), refused::toString);
        }
      }
      case GatewayRecord.FeedEvent event ->
          getFeed(event.bank(), event.isFinalFeed()).addEvent(event);
      case GatewayRecord.FeedCursor cursor ->
          getFeed(cursor.bank(), cursor.isFinalFeed()).setCursor(cursor);
      case GatewayRecord.Reversed reversed -> reversals.add(reversed);
      case GatewayRecord.Read read -> reads.add(read);
      case GatewayRecord.Finished finished -> {
        finishMicros = Math.max(finishMicros, finished.timeMicros());
        cpuMicros += finished.cpuMicros();
        unaccountedCount += finished.unaccountedCount();
      }
    }
  }
}
