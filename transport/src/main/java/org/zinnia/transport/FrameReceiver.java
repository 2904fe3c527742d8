package org.zinnia.transport;

import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.zinnia.io.ThrottledLog;
import org.zinnia.transport.api.FrameDecoder;
import org.zinnia.transport.api.TransportListener;
import org.zinnia.transport.api.TransportSetup;

/**
 * Decodes the messages of the connections of one loop, in rounds of bounded cost.
 *
 * <p>The order is start-time fair queuing: the lane that has been charged the least goes next, and
 * an idle one accumulates no credit. So a flooding peer delays another peer's message by at most
 * one round. Bytes stand for cost. A round holds several times the entries of one signature task,
 * so a single thread reads faster than it checks, and no backlog forms here.
 */
final class FrameReceiver<MessageT> {
  private static final int COST_PER_FRAME = 256;
  private static final int COST_PER_ROUND = 4 << 20;
  private static final ThrottledLog LOG = new ThrottledLog(FrameReceiver.class);

  private record Delivery<MessageT>(Inbox inbox, MessageT message, int cost) {}

  private final EventLoop loop;
  private final TransportSetup setup;
  private final TransportListener<MessageT> listener;
  private final FrameDecoder<MessageT> decoder;
  private final Predicate<Connection> isCurrent;
  private final PriorityQueue<Inbox> readyInboxes =
      new PriorityQueue<>(
          Comparator.<Inbox>comparingLong(inbox -> inbox.virtualTime)
              .thenComparing(inbox -> inbox.lane));
  private long virtualTime;
  private boolean isRoundScheduled;

  /** {@code isCurrent} runs on the core thread, and is false once a connection was removed. */
  FrameReceiver(
      EventLoop loop,
      TransportSetup setup,
      TransportListener<MessageT> listener,
      Predicate<Connection> isCurrent) {
    this.loop = loop;
    this.setup = setup;
    this.listener = listener;
    this.isCurrent = isCurrent;
    decoder = listener.createDecoder();
  }

  /** Queues {@code inbox} for decoding if it has a message and the core can take one. */
  void updateInbox(Inbox inbox) {
    if (inbox.isQueued
        || !inbox.connection.hasMessage(inbox.lane)
        || inbox.undeliveredCost.get() >= inbox.lane.deliveryLimit
        || isReadingPaused(inbox.connection)) {
      return;
    }
    inbox.isQueued = true;
    inbox.virtualTime = Math.max(inbox.virtualTime, virtualTime);
    readyInboxes.add(inbox);
    if (!isRoundScheduled) {
      isRoundScheduled = true;
      // A scheduled task waits for the next poll, where an executed one could starve the sockets.
      loop.schedule(this::runRound, 0, TimeUnit.NANOSECONDS);
    }
  }

  boolean isReadingPaused(Connection connection) {
    return listener.isReadingPaused(connection.peer);
  }

  private void runRound() {
    List<Delivery<MessageT>> deliveries = new ArrayList<>();
    for (int roundCost = 0; roundCost < COST_PER_ROUND && !readyInboxes.isEmpty(); ) {
      Inbox inbox = readyInboxes.remove();
      roundCost += decodeFrame(inbox, deliveries);
      inbox.isQueued = false;
      updateInbox(inbox);
    }
    isRoundScheduled = !readyInboxes.isEmpty();
    if (isRoundScheduled) {
      loop.schedule(this::runRound, 0, TimeUnit.NANOSECONDS);
    }
    if (deliveries.isEmpty()) {
      return;
    }
    setup.counters().receiveRounds.increment();

    if (setup.coreLoop().inEventLoop()) {
      deliverMessages(deliveries);
    } else {
      setup.coreLoop().execute(() -> deliverMessages(deliveries));
    }
  }

  /** Returns the cost of the frame. */
  private int decodeFrame(Inbox inbox, List<Delivery<MessageT>> deliveries) {
    ByteBuffer frame = inbox.connection.takeMessage(inbox.lane);
    int length = frame == null ? 0 : frame.remaining();
    int cost = COST_PER_FRAME + length;
    virtualTime = inbox.virtualTime;
    inbox.virtualTime += cost;
    if (frame == null) {
      return cost;
    }
    try {
      deliveries.add(
          new Delivery<>(inbox, decoder.decodeFrame(inbox.connection.peer, frame), cost));
      inbox.undeliveredCost.addAndGet(cost);
      setup.counters().receivedFrames.increment();
      setup.counters().receivedBytes.add(length);
    } catch (RuntimeException exception) {
      setup.counters().malformedFrames.increment();
      LOG.atWarn()
          .addKeyValue("peer", inbox.connection.peer)
          .addKeyValue("reason", exception.getMessage())
          .log("malformed frame");
    }
    return cost;
  }

  /** Runs on the core thread. */
  private void deliverMessages(List<Delivery<MessageT>> deliveries) {
    for (Delivery<MessageT> delivery : deliveries) {
      Inbox inbox = delivery.inbox;
      if (isCurrent.test(inbox.connection)) {
        listener.onMessage(inbox.connection.peer, delivery.message);
      }
      int remainingCost = inbox.undeliveredCost.addAndGet(-delivery.cost);
      int limit = inbox.lane.deliveryLimit;
      if (remainingCost < limit && remainingCost + delivery.cost >= limit) {
        loop.execute(() -> updateInbox(inbox));
      }
    }
  }
}
