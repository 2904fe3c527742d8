package org.zinnia.client.submit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.connection.ReplicaRanking;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.submit.SentGroups.SentGroup;

/**
 * The submit streams of a client, at most one for each replica. A quiet client sends only through
 * its <i>primary</i> stream, and a busy one also through the next replicas of its failover order.
 *
 * <p>An <i>abandoned</i> stream gets no more entries, but stays open, because its receipts may
 * still come first. Its entries are sent again within a budget, so that an overload grows little.
 * It keeps its lookups while it answers them, because another replica would read the fork again.
 */
final class StreamPool {
  /** A busy client uses all replicas of its site, up to this number, and more if its rate needs. */
  private static final int MAXIMUM_SITE_STREAM_COUNT = 8;

  /** After this time without a response, another replica is opened too. */
  private static final long CONNECT_GRACE_MILLIS = 1_000;

  /** A usual group of a busy client. Without it, a slow stream would cost nothing while idle. */
  private static final int COST_ENTRY_COUNT = 64;

  /** Origins get equal shares in an overload, so a backlog adds a stream for this many entries. */
  private static final int BACKLOG_PER_STREAM = 2_048;

  /** A finishing stream keeps its entries while its last receipt is more recent than this. */
  private static final long FINISHING_SILENCE_MILLIS = 1_500;

  /** It keeps no group that has waited for longer than this. */
  private static final long FINISHING_TIMEOUT_MILLIS = 6_000;

  private static final int LEADER_COST_FACTOR = 3;
  private static final int DEGRADED_COST_FACTOR = 32;

  /**
   * Then an entry stays with the primary stream, where its wait leads to a timeout. Faulty replicas
   * could otherwise refuse it in turns.
   */
  private static final int MAXIMUM_SPREAD_SEND_COUNT = 3;

  /** An outage repeats whole windows, and all later entries would wait for the primary one. */
  private static final int BACKLOG_SPREAD_SEND_COUNT = 8;

  private static final double RESENDS_PER_RECEIPT = 0.1;
  private static final int MINIMUM_RESEND_CAPACITY = 256;

  private final Outbox outbox;
  private final ReplicaRanking ranking;
  private final IntFunction<SubmitStream> connector;
  private final StreamTimeouts timeouts;
  private final List<SubmitStream> streams = new ArrayList<>();
  private @Nullable SubmitStream primary;

  /** That of the last primary stream. The next one starts with its size. */
  private SendWindow primaryWindow = new SendWindow();

  /** Keeps the sum of the initial windows when a backlog adds streams. */
  private double windowShare = 1;

  /** The resends that receipts have not made up for. */
  private double resendDebt;

  StreamPool(
      Outbox outbox,
      ReplicaRanking ranking,
      StreamTimeouts timeouts,
      IntFunction<SubmitStream> connector) {
    this.timeouts = timeouts;
    this.outbox = outbox;
    this.ranking = ranking;
    this.connector = connector;
  }

  @Nullable SubmitStream findPrimary() {
    return primary;
  }

  List<SubmitStream> listStreams() {
    return List.copyOf(streams);
  }

  /** Makes the stream to {@code bank} the primary one, and returns it. */
  SubmitStream replacePrimary(int bank, long nowMillis) {
    SubmitStream previous = primary;
    if (previous != null && !previous.isWritable) {
      closeStream(previous);
    } else if (previous != null
        && (!outbox.rate.isBusy() || ranking.isSuspended(previous.bank, nowMillis))) {
      abandonStream(previous, nowMillis);
    }
    SubmitStream next = findStream(bank);
    if (next == null || !next.isReady()) {
      next = openStream(bank);
      next.window.raiseSize(primaryWindow.getSize());
    }
    primary = next;
    primaryWindow = next.window;
    return next;
  }

  void abandonStream(SubmitStream stream, long nowMillis) {
    stream.abandonedWaitMillis = stream.getWaitMillis(nowMillis);
    stream.isAbandoned = true;
    stream.isFinishing = outbox.hasBacklog(nowMillis);
    outbox.repeatLookups(stream);
    stream.lastUseMillis = nowMillis;
    requeueAbandonedEntries(nowMillis);
    primary = primary == stream ? null : primary;
  }

  /** Its entries are sent again at once. */
  void closeStream(SubmitStream stream) {
    stream.close();
    streams.remove(stream);
    primary = primary == stream ? null : primary;
    outbox.requeueStream(stream);
    outbox.repeatLookups(stream);
  }

  /**
   * Returns the stream for the next request, or null if none can take entries. The outstanding
   * entries and the latency are the client's own observations, so no claim attracts entries.
   */
  @Nullable SubmitStream selectStream(long nowMillis) {
    SubmitStream best = primary != null && primary.acceptsEntries() ? primary : null;
    if (streams.size() > 1 && canSpreadNextEntry(nowMillis)) {
      long usualMillis = getMedianLatencyMillis(nowMillis);
      double bestCost = Double.POSITIVE_INFINITY;
      for (SubmitStream stream : streams) {
        if (isUsable(stream) && stream.getFreeCount(SendQueue.Kind.ENTRIES, nowMillis) > 0) {
          double millis = Math.max(1, stream.estimateLatencyMillis(usualMillis, nowMillis));
          double cost =
              (stream.groups.getInFlightCount(SendQueue.Kind.ENTRIES) + COST_ENTRY_COUNT)
                  * millis
                  * millis
                  * getCostFactor(stream.view);
          best = cost < bestCost ? stream : best;
          bestCost = Math.min(cost, bestCost);
        }
      }
    }
    return best;
  }

  /**
   * Returns that of the usable streams that have delivered a receipt, or 0 without any. During a
   * backlog the others' waits count too, or the first receipts would make most streams look late.
   */
  long getMedianLatencyMillis(long nowMillis) {
    boolean hasBacklog = outbox.hasBacklog(nowMillis);
    long[] latencies =
        streams.stream()
            .filter(this::isUsable)
            .filter(
                stream ->
                    stream.latency.hasSample()
                        || (hasBacklog && stream.groups.getSignedInFlightCount() > 0))
            .mapToLong(stream -> stream.estimateLatencyMillis(0, nowMillis))
            .sorted()
            .toArray();
    return latencies.length == 0 ? 0 : latencies[latencies.length / 2];
  }

  /** Opens and selects the streams that the client's rate needs. */
  void spreadStreams(long nowMillis) {
    streams.forEach(stream -> stream.isSelected = false);
    if (!outbox.rate.isBusy() || streams.stream().noneMatch(SubmitStream::isReady)) {
      return;
    }
    List<Integer> candidates = ranking.listMeasuredCandidates(nowMillis);
    int usualCount =
        Math.max(
            outbox.rate.countStreams(),
            Math.min(ranking.countNearestReplicas(), MAXIMUM_SITE_STREAM_COUNT));
    int backlogCount =
        outbox.hasBacklog(nowMillis) ? outbox.getUnsentCount() / BACKLOG_PER_STREAM : 0;
    int targetCount = Math.max(usualCount, Math.min(usualCount + backlogCount, candidates.size()));
    windowShare = (double) usualCount / targetCount;
    long usualMillis = getMedianLatencyMillis(nowMillis);
    int readyCount = 0;
    int connectingCount = 0;
    for (int bank : candidates) {
      SubmitStream stream = findStream(bank);
      if (stream == null && readyCount + connectingCount < targetCount) {
        stream = openStream(bank);
      }
      if (stream != null && !stream.isAbandoned && readyCount < targetCount) {
        stream.select(nowMillis);
        stream.window.raiseForBusyClient(windowShare);
        if (stream.groups.getInFlightCount() == 0) {
          stream.latency.decayMean(usualMillis);
        }
        readyCount += stream.isReady() && !stream.view.getDegraded() ? 1 : 0;
        connectingCount +=
            !stream.hasResponded && nowMillis - stream.openMillis < CONNECT_GRACE_MILLIS ? 1 : 0;
      }
    }
  }

  void raiseWindowsForCatchUp() {
    streams.stream()
        .filter(stream -> stream.isSelected && !stream.view.getDegraded())
        .forEach(stream -> stream.window.raiseForCatchUp(windowShare));
  }

  /** Final proofs follow the receipts, so a stream stays for {@code idleMillis} after its use. */
  void closeUnusedStreams(long idleMillis, long abandonedMillis, long nowMillis) {
    for (SubmitStream stream : listStreams()) {
      long unusedMillis = nowMillis - stream.lastUseMillis;
      if (stream.isAbandoned
          ? unusedMillis > abandonedMillis && !timeouts.isAnsweringLookups(stream, nowMillis)
          : stream != primary
              && unusedMillis > idleMillis
              && stream.groups.getInFlightCount() == 0) {
        closeStream(stream);
      }
    }
  }

  void recordReceipts(int receiptCount) {
    resendDebt = Math.max(0, resendDebt - RESENDS_PER_RECEIPT * receiptCount);
  }

  /**
   * Requeues the entries of abandoned streams, as far as the budget permits. A group that has
   * waited twice the other streams' latency is not delayed by an overload, and needs no budget.
   */
  void requeueAbandonedEntries(long nowMillis) {
    int capacity = Math.max(MINIMUM_RESEND_CAPACITY, 2 * outbox.getInFlightCount());
    for (SubmitStream stream : streams) {
      stream.isFinishing &=
          nowMillis - stream.lastReceiptMillis < FINISHING_SILENCE_MILLIS
              && stream.getWaitMillis(nowMillis) < FINISHING_TIMEOUT_MILLIS;
      for (SentGroup group = stream.groups.findGroupToRequeue();
          stream.isAbandoned
              && !stream.isFinishing
              && group != null
              && !(group.isLookup() && timeouts.isAnsweringLookups(stream, nowMillis))
              && (resendDebt < capacity || isOvertaken(group, nowMillis));
          group = stream.groups.findGroupToRequeue()) {
        resendDebt += group.isLookup() ? 0 : group.getInFlightCount();
        group.requeueSubmissions();
      }
    }
  }

  /** Returns the height of the highest verified receipt that an open stream has delivered. */
  long getReceiptHeight() {
    return streams.stream().mapToLong(stream -> stream.receiptHeight).max().orElse(0);
  }

  /** A claim can only make its own replica less attractive. */
  private static int getCostFactor(Wire.ReplicaView view) {
    return view.getDegraded() ? DEGRADED_COST_FACTOR : view.getLeading() ? LEADER_COST_FACTOR : 1;
  }

  private boolean canSpreadNextEntry(long nowMillis) {
    return outbox.getNextSendCount()
        < (outbox.hasBacklog(nowMillis) ? BACKLOG_SPREAD_SEND_COUNT : MAXIMUM_SPREAD_SEND_COUNT);
  }

  private boolean isOvertaken(SentGroup group, long nowMillis) {
    long latencyMillis = getMedianLatencyMillis(nowMillis);
    return latencyMillis > 0 && nowMillis - group.sentMillis > 2 * latencyMillis;
  }

  private boolean isUsable(SubmitStream stream) {
    return stream == primary ? stream.acceptsEntries() : stream.isSelected && stream.isReady();
  }

  private @Nullable SubmitStream findStream(int bank) {
    return streams.stream().filter(stream -> stream.bank == bank).findFirst().orElse(null);
  }

  private SubmitStream openStream(int bank) {
    SubmitStream existing = findStream(bank);
    if (existing != null) {
      closeStream(existing);
    }
    streams.add(connector.apply(bank));
    return streams.getLast();
  }
}
