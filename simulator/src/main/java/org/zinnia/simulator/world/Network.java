package org.zinnia.simulator.world;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.MessageCodec;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;

/** Links with delay, loss, reordering, partitions and scripted filters. */
public final class Network {
  /** Arrival times are multiples of this, so that a replica handles messages in groups. */
  private static final long TIME_STEP_MILLIS = 5;

  private static final int MAXIMUM_HOST_COUNT = 2 * Ids.MAXIMUM_BANK_COUNT;

  /**
   * The quality of every link.
   *
   * @param jitterMillis the largest random delay that is added to a link's fixed delay
   * @param reorderProbability the chance that a message ignores the order of its lane
   */
  public record Conditions(int jitterMillis, double lossProbability, double reorderProbability) {
    public static final Conditions RELIABLE = new Conditions(5, 0, 0);
  }

  private static final class Link {
    long delayMillis;
    long consensusArrivalMillis;
    long bulkArrivalMillis;
    boolean isCut;
    boolean isDisconnected;
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Trace trace;
  private final ClusterOptions options;
  private final List<Host> hosts = new ArrayList<>();
  private final Map<PublicKey, List<Host>> hostsByKey = new LinkedHashMap<>();
  private final Link[][] links = new Link[MAXIMUM_HOST_COUNT][];
  private final List<MessageFilter> filters = new ArrayList<>();
  private final List<MessageFilter> permanentFilters = new ArrayList<>();
  private final List<Runnable> heldDeliveries = new ArrayList<>();
  private Conditions conditions = Conditions.RELIABLE;

  Network(Scheduler scheduler, RandomGenerator random, Trace trace, ClusterOptions options) {
    this.scheduler = scheduler;
    this.random = random;
    this.trace = trace;
    this.options = options;
  }

  public void setConditions(Conditions nextConditions) {
    trace.recordEvent("net", nextConditions.toString());
    conditions = nextConditions;
  }

  /** Replaces the random fixed delay of one direction of a link. */
  public void setDelay(Host sender, Host receiver, long delayMillis) {
    getLink(sender, receiver).delayMillis = delayMillis;
  }

  /** The first filter with a verdict other than {@code DELIVER} decides. */
  public void addFilter(MessageFilter filter) {
    filters.add(filter);
  }

  /** Adds a filter that precedes the others and outlasts {@link #removeFilters}. */
  public void addPermanentFilter(MessageFilter filter) {
    permanentFilters.add(filter);
    filters.addFirst(filter);
  }

  public void removeFilters() {
    filters.retainAll(permanentFilters);
  }

  public void releaseHeldMessages() {
    heldDeliveries.forEach(Runnable::run);
    heldDeliveries.clear();
  }

  /** Cuts both directions. Unless {@code isSilent}, the replicas see their connections close. */
  public void partitionHosts(List<Host> firstSide, List<Host> secondSide, boolean isSilent) {
    trace.recordEvent(
        "net", "partition " + firstSide + " from " + secondSide + (isSilent ? " silently" : ""));
    cutLinks(firstSide, secondSide, !isSilent);
    cutLinks(secondSide, firstSide, !isSilent);
    updateConnections();
  }

  public void partitionOneWay(List<Host> senders, List<Host> receivers) {
    trace.recordEvent("net", "drop from " + senders + " to " + receivers);
    cutLinks(senders, receivers, false);
  }

  public boolean isCut(Host sender, Host receiver) {
    return getLink(sender, receiver).isCut;
  }

  public void healPartitions() {
    trace.recordEvent("net", "heal");
    for (Host sender : hosts) {
      for (Host receiver : hosts) {
        Link link = getLink(sender, receiver);
        link.isCut = false;
        link.isDisconnected = false;
      }
    }
    updateConnections();
  }

  /** Sends as {@code sender}, whether or not it is running. Filters and partitions apply. */
  public void sendMessage(Host sender, List<PublicKey> peers, Message message) {
    trace.record(
        Trace.Level.MESSAGES,
        sender,
        () ->
            (peers.size() > 3
                    ? "-> " + peers.size() + " peers"
                    : "-> " + peers.stream().map(hostsByKey::get).toList())
                + " "
                + Trace.formatMessage(message));
    Message received =
        options.isEncodingMessages()
            ? MessageCodec.decodeMessage(
                MessageCodec.writeMessage(new ByteWriter(), message).toBuffer())
            : message;
    for (PublicKey peer : peers) {
      for (Host receiver : hostsByKey.getOrDefault(peer, List.of())) {
        switch (applyFilters(sender, receiver, received)) {
          case DELIVER -> transmitMessage(sender, receiver, received);
          case HOLD -> heldDeliveries.add(() -> transmitMessage(sender, receiver, received));
          case DROP -> {}
        }
      }
    }
  }

  public List<Host> getHosts() {
    return Collections.unmodifiableList(hosts);
  }

  void addHost(Host host) {
    hosts.add(host);
    hostsByKey.computeIfAbsent(host.getTransportKey(), _ -> new ArrayList<>()).add(host);
    links[host.getIndex()] = new Link[MAXIMUM_HOST_COUNT];
  }

  /** Tells each running replica about the connections that have opened or closed. */
  void updateConnections() {
    for (Host host : hosts) {
      if (host.isRunning()) {
        hostsByKey.forEach(
            (peer, twins) -> {
              if (!peer.equals(host.getTransportKey())) {
                host.setConnected(peer, isAnyConnected(host, twins));
              }
            });
      }
    }
  }

  private boolean isAnyConnected(Host host, List<Host> peers) {
    for (Host peer : peers) {
      if (peer.isRunning() && host.isCompatibleWith(peer) && !getLink(host, peer).isDisconnected) {
        return true;
      }
    }
    return false;
  }

  private MessageFilter.Verdict applyFilters(Host sender, Host receiver, Message message) {
    for (MessageFilter filter : filters) {
      MessageFilter.Verdict verdict = filter.filterMessage(sender, receiver, message);
      if (verdict != MessageFilter.Verdict.DELIVER) {
        return verdict;
      }
    }
    return MessageFilter.Verdict.DELIVER;
  }

  private void transmitMessage(Host sender, Host receiver, Message message) {
    Link link = getLink(sender, receiver);
    SimulatedReplica process = receiver.getProcess();
    if (link.isCut
        || process == null
        || !sender.isCompatibleWith(receiver)
        || random.nextDouble() < conditions.lossProbability) {
      return;
    }
    long arrivalMillis =
        scheduler.getTimeMillis() + link.delayMillis + random.nextInt(conditions.jitterMillis + 1);
    arrivalMillis = Math.ceilDiv(arrivalMillis, TIME_STEP_MILLIS) * TIME_STEP_MILLIS;
    if (random.nextDouble() >= conditions.reorderProbability) {
      if (message.isBulk()) {
        arrivalMillis = link.bulkArrivalMillis = Math.max(arrivalMillis, link.bulkArrivalMillis);
      } else {
        arrivalMillis =
            link.consensusArrivalMillis = Math.max(arrivalMillis, link.consensusArrivalMillis);
      }
    }
    scheduler.scheduleAt(
        arrivalMillis,
        () -> {
          if (!link.isCut) {
            process.receiveMessage(sender.getTransportKey(), message);
          }
        });
  }

  private void cutLinks(List<Host> senders, List<Host> receivers, boolean isDisconnected) {
    for (Host sender : senders) {
      for (Host receiver : receivers) {
        Link link = getLink(sender, receiver);
        link.isCut = true;
        link.isDisconnected |= isDisconnected;
      }
    }
  }

  private Link getLink(Host sender, Host receiver) {
    Link link = links[sender.getIndex()][receiver.getIndex()];
    if (link == null) {
      link = new Link();
      link.delayMillis = 1L + random.nextInt(options.maximumDelayMillis());
      links[sender.getIndex()][receiver.getIndex()] = link;
    }
    return link;
  }
}
