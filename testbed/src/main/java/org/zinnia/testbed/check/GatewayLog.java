package org.zinnia.testbed.check;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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
  private final Map<TrafficRecord.Feed, FeedCheck> feeds = new HashMap<>();

  /** Each load reads its feeds from their start, so these replace those of earlier files. */
  private final Map<TrafficRecord.Feed, FeedCheck> currentFileFeeds = new HashMap<>();

  private final List<TrafficRecord.FinalityStatus> finalityStatuses = new ArrayList<>();
  private final FirstReceipts firstReceipts = new FirstReceipts();
  private final NavigableMap<Integer, Long> resumeMicrosByEpoch = new TreeMap<>();
  private final TransferTable transfers;

  private final List<TrafficRecord.BalanceRead> reads = new ArrayList<>();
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
    visitStripe(TrafficRecord.GENERAL_STRIPE, this::addRecord);
    for (OrderStripe stripe : streamOrderStripes().mapToObj(this::readOrderStripe).toList()) {
      stripe.listFirstReceipts().forEach(firstReceipts::addReceipt);
      stripe
          .getResumeMicrosByEpoch()
          .forEach((epoch, micros) -> resumeMicrosByEpoch.merge(epoch, micros, Math::min));
    }
  }

  /** Calls {@code visitor} from several threads, but in order for the records of one gateway. */
  void visitOrderRecords(Consumer<TrafficRecord> visitor) {
    streamOrderStripes().forEach(stripe -> visitStripe(stripe, visitor));
  }

  FirstReceipts getFirstReceipts() {
    return firstReceipts;
  }

  /** Returns the time of each later epoch's first receipt for a new transfer. */
  NavigableMap<Integer, Long> getResumeMicrosByEpoch() {
    return resumeMicrosByEpoch;
  }

  List<TrafficRecord.FinalityStatus> getFinalityStatuses() {
    return finalityStatuses;
  }

  TransferTable getTransfers() {
    return transfers;
  }

  List<FeedCheck> listFeeds() {
    return List.copyOf(feeds.values());
  }

  /** A feed without records has delivered nothing until the end of the run. */
  FeedCheck getFeed(int bank, boolean isFinalFeed) {
    return feeds.computeIfAbsent(
        new TrafficRecord.Feed(bank, isFinalFeed),
        feed -> {
          FeedCheck empty = new FeedCheck(feed);
          empty.setEndMicros(finishMicros);
          return empty;
        });
  }

  List<TrafficRecord.BalanceRead> getReads() {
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

  private static IntStream streamOrderStripes() {
    return IntStream.range(TrafficRecord.GENERAL_STRIPE + 1, TrafficRecord.STRIPE_COUNT).parallel();
  }

  private OrderStripe readOrderStripe(int stripe) {
    OrderStripe orders = new OrderStripe(transfers, verdicts);
    visitStripe(stripe, orders::addRecord);
    orders.addEarlyReceipts();
    return orders;
  }

  private void visitStripe(int stripe, Consumer<TrafficRecord> visitor) {
    try {
      for (Path file : files) {
        TrafficRecordReader.readStripe(file, stripe, visitor);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private FeedCheck getCurrentFileFeed(TrafficRecord.Feed feed) {
    return currentFileFeeds.computeIfAbsent(feed, FeedCheck::new);
  }

  private void addRecord(TrafficRecord record) {
    switch (record) {
      case TrafficRecord.Started started -> {
        starts.add(started);
        currentFileFeeds.clear();
        startMicros = Math.min(startMicros, started.timeMicros());
        warmupEndMicros = Math.min(warmupEndMicros, started.warmupEndMicros());
        loadEndMicros = Math.max(loadEndMicros, started.loadEndMicros());
      }
      case TrafficRecord.OrderRecord _ ->
          throw new InvalidDataException("record " + record + " is in the general stripe");
      case TrafficRecord.FinalityStatus status -> finalityStatuses.add(status);
      case TrafficRecord.Refused refused -> {
        refusalCounts.merge(refused.state(), (long) refused.transferCount(), Long::sum);
        if (honestReplicas.contains(refused.replica())) {
          verdicts.checkCase(
              Promise.REFUSALS_ARE_RETRYABLE, refused.isRetryable(), refused::toString);
        }
      }
      case TrafficRecord.FeedChange change -> getCurrentFileFeed(change.feed()).addChange(change);
      case TrafficRecord.FeedReversal reversal ->
          getCurrentFileFeed(reversal.feed()).addReversal(reversal);
      case TrafficRecord.FeedCursor cursor -> getCurrentFileFeed(cursor.feed()).setCursor(cursor);
      case TrafficRecord.Reversed reversed -> reversals.add(reversed);
      case TrafficRecord.BalanceRead read -> reads.add(read);
      case TrafficRecord.Finished finished -> {
        finishMicros = Math.max(finishMicros, finished.timeMicros());
        currentFileFeeds.values().forEach(feed -> feed.setEndMicros(finished.timeMicros()));
        feeds.putAll(currentFileFeeds);
        cpuMicros += finished.cpuMicros();
        unaccountedCount += finished.unaccountedCount();
      }
    }
  }
}
