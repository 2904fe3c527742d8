package org.zinnia.testbed.load;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.Submission;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.record.WallClock;
import org.zinnia.testbed.scenario.Order;
import org.zinnia.testbed.scenario.Scenario;

/** Repeats or cancels a share of the orders through another gateway of their bank. */
final class OrderRepeater {
  private static final long MAXIMUM_DELAY_MICROS = 60_000_000;

  private final Scenario scenario;
  private final Map<Integer, GatewayClient> clients;
  private final Map<Integer, List<Integer>> gatewaysByBank;
  private final GatewayRecorder recorder;
  private final long endMicros;
  private final AtomicInteger scheduledCount = new AtomicInteger();

  OrderRepeater(
      Scenario scenario,
      Map<Integer, GatewayClient> clients,
      GatewayRecorder recorder,
      long endMicros) {
    this.scenario = scenario;
    this.clients = clients;
    this.recorder = recorder;
    this.endMicros = endMicros;
    gatewaysByBank =
        clients.keySet().stream().collect(Collectors.groupingBy(scenario.shape()::getBank));
  }

  /** Call this for each order that has just been submitted. */
  void offerOrder(Order order, Operation transfer, Instant createdAt) {
    RandomGenerator random = ThreadLocalRandom.current();
    if (random.nextDouble() >= scenario.load().repeatShare()) {
      return;
    }
    GatewayClient client = Objects.requireNonNull(clients.get(selectGateway(order)));
    boolean isCancel = random.nextBoolean();
    // The logarithm of the delay is uniform, so that many repeats race with their original.
    long limitMicros = Math.clamp(endMicros - WallClock.getMicros(), 1, MAXIMUM_DELAY_MICROS);
    long delayMicros = (long) Math.pow((double) limitMicros, random.nextDouble(0.4, 1));
    scheduledCount.incrementAndGet();
    CompletableFuture.runAsync(
            () ->
                sendRepeat(client, order, isCancel ? new Operation.Cancel() : transfer, createdAt),
            CompletableFuture.delayedExecutor(delayMicros, TimeUnit.MICROSECONDS))
        .whenComplete((_, _) -> scheduledCount.decrementAndGet());
  }

  boolean hasScheduledRepeat() {
    return scheduledCount.get() > 0;
  }

  /** Takes the order's own gateway only if this shard has no other of its bank. */
  private int selectGateway(Order order) {
    List<Integer> gateways =
        Objects.requireNonNull(gatewaysByBank.get(scenario.shape().getBank(order.gateway())));
    int index = ThreadLocalRandom.current().nextInt(gateways.size());
    boolean isOwn = gateways.get(index) == order.gateway();
    return gateways.get(isOwn ? (index + 1) % gateways.size() : index);
  }

  private void sendRepeat(
      GatewayClient client, Order order, Operation operation, Instant createdAt) {
    boolean isCancel = operation instanceof Operation.Cancel;
    recorder.writeRecord(
        new TrafficRecord.Repeated(
            WallClock.getMicros(), order.gateway(), order.number(), isCancel));
    Submission submission =
        isCancel
            ? client.cancel(order.computeId(), createdAt)
            : client.submit(order.computeId(), operation, createdAt);
    submission
        .getFinal()
        .whenComplete(
            (result, failure) -> {
              if (result != null && result.receipt() != null) {
                recorder.recordRepeatResult(order, result.receipt());
              } else if (failure != null) {
                recorder.recordFailure(order, failure);
              }
            });
  }
}
