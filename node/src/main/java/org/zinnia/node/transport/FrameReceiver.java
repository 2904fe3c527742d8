package org.zinnia.node.transport;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;

/**
 * Decodes the frames of the connections of one loop, in rounds of bounded cost, and checks the
 * signatures of each round's batches in one call.
 *
 * <p>The order is start-time fair queuing: the connection that has been charged the least goes
 * next, and an idle one accumulates no credit. So a flooding peer delays another peer's message by
 * at most one round. Bytes stand for cost, because batches and certificates both hold about one
 * signature in every hundred bytes.
 */
final class FrameReceiver {
  private static final int COST_PER_FRAME = 256;
  private static final int COST_PER_ROUND = 128 << 10;
  private static final int CHECKED_DIGEST_COUNT = 16_384;

  record Delivery(Connection connection, Message message, int cost) {}

  private final EventLoop loop;
  private final TransportSetup setup;
  private final Consumer<List<Delivery>> consumer;
  private final PriorityQueue<Connection> readyConnections =
      new PriorityQueue<>(Comparator.comparingLong(connection -> connection.virtualTime));

  /**
   * An origin sends a batch again while it stays unordered, which is mostly when verification is
   * overloaded already. If the core keeps an unchecked copy, execution verifies it.
   */
  private final Set<Digest> checkedDigests = BoundedMap.createSet(CHECKED_DIGEST_COUNT);

  private long virtualTime;
  private boolean isRoundScheduled;

  /** {@code consumer} runs on the core thread. */
  FrameReceiver(EventLoop loop, TransportSetup setup, Consumer<List<Delivery>> consumer) {
    this.loop = loop;
    this.setup = setup;
    this.consumer = consumer;
  }

  void addReadyConnection(Connection connection) {
    connection.isQueuedForDecoding = true;
    connection.virtualTime = Math.max(connection.virtualTime, virtualTime);
    readyConnections.add(connection);
    if (!isRoundScheduled) {
      isRoundScheduled = true;
      // A scheduled task waits for the next poll, where an executed one could starve the sockets.
      loop.schedule(this::runRound, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void runRound() {
    List<Delivery> deliveries = new ArrayList<>();
    for (int roundCost = 0; roundCost < COST_PER_ROUND && !readyConnections.isEmpty(); ) {
      roundCost += decodeFrame(readyConnections.remove(), deliveries);
    }
    isRoundScheduled = !readyConnections.isEmpty();
    if (isRoundScheduled) {
      loop.schedule(this::runRound, 0, TimeUnit.NANOSECONDS);
    }
    if (deliveries.isEmpty()) {
      return;
    }
    setup.counters().receiveRounds.increment();
    checkSignatures(deliveries);
    if (setup.coreLoop().inEventLoop()) {
      consumer.accept(deliveries);
    } else {
      setup.coreLoop().execute(() -> consumer.accept(deliveries));
    }
  }

  /** Returns the cost of the frame. */
  private int decodeFrame(Connection connection, List<Delivery> deliveries) {
    connection.isQueuedForDecoding = false;
    int length = connection.getFrameLength();
    if (length < 0) {
      return 0;
    }
    int cost = COST_PER_FRAME + length;
    virtualTime = connection.virtualTime;
    connection.virtualTime += cost;
    Message message = connection.decodeFrame();
    if (message != null) {
      setup.counters().receivedFrames.increment();
      setup.counters().receivedBytes.add(Connection.HEADER_LENGTH + length);
      connection.addUndeliveredCost(cost);
      deliveries.add(new Delivery(connection, message, cost));
    }
    connection.updateReading();
    return cost;
  }

  private void checkSignatures(List<Delivery> deliveries) {
    List<Batch> batches = new ArrayList<>();
    for (Delivery delivery : deliveries) {
      if (delivery.message instanceof DisseminationMessage.BatchMessage(Batch batch)
          && setup.listener().hasSignatureBudget(delivery.connection.peer)
          && checkedDigests.add(batch.getDigest())) {
        batches.add(batch);
      }
    }
    if (!batches.isEmpty()) {
      setup.listener().checkSignatures(batches);
    }
  }
}
