package org.zinnia.simulator.gateway;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.zinnia.client.EventFeed;
import org.zinnia.client.EventId;
import org.zinnia.client.LostBranchException;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.simulator.world.SimulatedConsortium;
import org.zinnia.simulator.world.Trace;

/** A program that books one bank's event feed as docs/gateway.md says, and crashes at random. */
public final class FeedConsumer {
  /** What a feed can go through besides delivering events from its own replica. */
  public enum Incident {
    FAILOVER,
    REVERSAL,
    OMISSION,
    MISSING_BRANCH
  }

  private static final int TICK_MILLIS = 100;
  private static final int POLLS_PER_TICK = 5;

  private final GatewayNetwork network;
  private final RandomGenerator random;
  private final int bank;
  private final boolean includesSaved;

  /** The height of each booked event. */
  private final Map<EventId, Long> books = new LinkedHashMap<>();

  private final List<EventId> repeatedEvents = new ArrayList<>();
  private final List<EventId> lateEvents = new ArrayList<>();

  /** That of the last batch, which holds until the next recovery. */
  private long completeHeight;

  private int completeEpoch;
  private Wire.EventCursor cursor = Wire.EventCursor.getDefaultInstance();
  private int sideIndex;
  private ClientProcess process;
  private EventFeed feed;

  private String status = "no batch";
  private boolean isCrashing = true;

  public FeedConsumer(GatewayNetwork network, int bank) {
    this.network = network;
    this.bank = bank;
    random = network.getRandom();
    includesSaved = random.nextInt(4) > 0;
    sideIndex = random.nextInt(2);
    process = new ClientProcess(network, () -> sideIndex);
    feed = openFeed();
    process.scheduleAfter(TICK_MILLIS, this::runTick);
  }

  public void stopCrashes() {
    isCrashing = false;
  }

  public int getBank() {
    return bank;
  }

  public boolean includesSaved() {
    return includesSaved;
  }

  public Set<EventId> getBookedEvents() {
    return Collections.unmodifiableSet(books.keySet());
  }

  /** Returns the events that came again in a batch without {@code mayRepeat}. */
  public List<EventId> getRepeatedEvents() {
    return Collections.unmodifiableList(repeatedEvents);
  }

  /** Returns the events that first came after a batch whose completeHeight included them. */
  public List<EventId> getLateEvents() {
    return Collections.unmodifiableList(lateEvents);
  }

  /** Describes the last batch or failure. */
  public String getStatus() {
    return status;
  }

  private void runTick() {
    if (isCrashing && random.nextInt(100) == 0) {
      network.getCluster().getTrace().record(Trace.Level.COMMITS, this, () -> "restart");
      process.terminate();
      sideIndex = random.nextInt(2);
      process = new ClientProcess(network, () -> sideIndex);
      feed = openFeed();
    }
    process.scheduleAfter(TICK_MILLIS, this::runTick);
    try {
      for (int count = 0; count < POLLS_PER_TICK; count++) {
        Optional.ofNullable(feed.pollBatch()).ifPresent(this::bookBatch);
      }
    } catch (LostBranchException exception) {
      withdrawEvents(exception);
    } catch (UnavailableException exception) {
      handleRefusal(String.valueOf(exception.getMessage()));
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private void bookBatch(EventFeed.Batch batch) {
    for (ReversalProof reversal : batch.reversals()) {
      if (books.remove(EventId.of(reversal)) != null) {
        countIncident(Incident.REVERSAL);
      }
    }
    int epoch = process.getRuntime().getHistory().getEpoch();
    for (Receipt receipt : batch.transfers()) {
      long height = receipt.blockProof().header().height();
      boolean isNew = books.put(EventId.of(receipt), height) == null;
      if (!isNew && !batch.mayRepeat()) {
        repeatedEvents.add(EventId.of(receipt));
      }
      if (isNew && epoch == completeEpoch && height <= completeHeight) {
        lateEvents.add(EventId.of(receipt));
      }
    }
    completeHeight = batch.completeHeight();
    completeEpoch = epoch;
    if (batch.failoverReason() != null) {
      countIncident(Incident.FAILOVER);
    }
    if (batch.mayRepeat()) {
      countIncident(Incident.OMISSION);
    }

    cursor = batch.cursor();
    status =
        "bank=%d epoch=%d completeHeight=%d deliveredHeight=%d transfers=%d reversals=%d isStale=%b mayRepeat=%b failoverReason=%s"
            .formatted(
                batch.replicaBank(),
                cursor.getEpoch(),
                batch.completeHeight(),
                batch.deliveredHeight(),
                batch.transfers().size(),
                batch.reversals().size(),
                batch.isStale(),
                batch.mayRepeat(),
                batch.failoverReason());
    network.getCluster().getTrace().record(Trace.Level.COMMITS, this, () -> status);
  }

  private void countIncident(Incident incident) {
    network.getCluster().getCoverage().countEvent("FEED_" + incident);
  }

  private void handleRefusal(String reason) {
    status = reason;
    network.getCluster().getTrace().record(Trace.Level.COMMITS, this, () -> status);
  }

  private void withdrawEvents(LostBranchException exception) {
    countIncident(Incident.MISSING_BRANCH);
    books.values().removeIf(height -> height > exception.getHeight());
    completeHeight = Math.min(completeHeight, exception.getHeight());
    cursor = exception.getCursor();
    feed.close();
    feed = openFeed();
  }

  private EventFeed openFeed() {
    return new QueryClient(
            process.getRuntime(),
            ClientProcess.createCredentials(SimulatedConsortium.getLibraryGatewayId(bank, 1)))
        .watchEvents(cursor, includesSaved);
  }

  @Override
  public String toString() {
    return "books";
  }
}
