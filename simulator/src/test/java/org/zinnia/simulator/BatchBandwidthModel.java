package org.zinnia.simulator;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.zinnia.consensus.message.DisseminationMessage.BatchMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.document.Verdict;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MessageFilter;

/**
 * Delays batches as if each host's links shared one rate equally in each direction. Each receiver
 * gets its own instance of a batch, and so checks its signatures itself.
 */
final class BatchBandwidthModel implements MessageFilter {
  private static final int STEP_MILLIS = 5;

  private record Link(int sender, int receiver) {}

  private record Delivery(int receiver, Digest digest) {}

  private static final class SendQueue {
    final ArrayDeque<BatchMessage> copies = new ArrayDeque<>();
    final ArrayDeque<BatchMessage> originals = new ArrayDeque<>();
    long creditBytes;

    /** Requested copies have the higher priority. */
    ArrayDeque<BatchMessage> getLane() {
      return copies.isEmpty() ? originals : copies;
    }
  }

  private final Simulation simulation;
  private final int bytesPerStep;
  private final Map<Link, SendQueue> queues = new LinkedHashMap<>();
  private final Set<Delivery> deliveries = new HashSet<>();
  private boolean isInjecting;
  private long copiedEntryCount;

  BatchBandwidthModel(Simulation simulation, int megabitsPerSecond) {
    bytesPerStep = megabitsPerSecond * 125 * STEP_MILLIS;
    this.simulation = simulation;
    simulation.getNetwork().addFilter(this);
    transmitBatches();
  }

  /** Returns the entries that have been sent on request. */
  long getCopiedEntryCount() {
    return copiedEntryCount;
  }

  @Override
  public Verdict filterMessage(Host sender, Host receiver, Message message) {
    if (isInjecting || !(message instanceof BatchMessage sent)) {
      return Verdict.DELIVER;
    }
    Link link = new Link(sender.getBank(), receiver.getBank());
    SendQueue queue = queues.computeIfAbsent(link, _ -> new SendQueue());
    (sent.isRequested() ? queue.copies : queue.originals).add(sent);
    return Verdict.DROP;
  }

  private void transmitBatches() {
    var outboundCounts =
        queues.keySet().stream()
            .collect(Collectors.groupingBy(Link::sender, Collectors.counting()));
    var inboundCounts =
        queues.keySet().stream()
            .collect(Collectors.groupingBy(Link::receiver, Collectors.counting()));
    queues.forEach(
        (link, queue) -> {
          queue.creditBytes +=
              bytesPerStep
                  / Math.max(outboundCounts.get(link.sender), inboundCounts.get(link.receiver));
          while (!queue.getLane().isEmpty()
              && queue.creditBytes >= queue.getLane().element().batch().getEncodedLength()) {
            BatchMessage message = queue.getLane().remove();
            queue.creditBytes -= message.batch().getEncodedLength();
            deliverBatch(link, message);
            // A server holds requests while its link is full, and acknowledgements cancel them.
            queue.copies.removeIf(next -> isDelivered(link, next));
          }
        });
    queues.values().removeIf(queue -> queue.getLane().isEmpty());
    simulation.getCluster().getScheduler().scheduleAfter(STEP_MILLIS, this::transmitBatches);
  }

  private boolean isDelivered(Link link, BatchMessage message) {
    return deliveries.contains(new Delivery(link.receiver, message.batch().getDigest()));
  }

  private void deliverBatch(Link link, BatchMessage message) {
    Batch batch = message.batch();
    deliveries.add(new Delivery(link.receiver, batch.getDigest()));
    copiedEntryCount += message.isRequested() ? batch.getEntryCount() : 0;
    Batch copy = batch.withoutSignatureChecks();
    isInjecting = true;
    simulation.injectMessage(
        link.sender,
        BankSet.of(link.receiver),
        new BatchMessage(copy, message.isRequested(), message.predecessor()));
    isInjecting = false;
  }
}
