package org.zinnia.simulator.world;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/**
 * A bank's gateway. It retries each transfer until it holds a receipt, and never afterwards, so a
 * saved transfer that the log loses stays lost. It reads from honest replicas only, and abandons a
 * transfer that the expiry time has reached.
 */
public final class SimulatedGateway {
  private static final long RETRY_MILLIS = 2_500;
  private static final int MAXIMUM_AMOUNT = 60;

  private final Cluster cluster;
  private final int gatewayId;

  private final Map<EntryId, PendingEntry> pendingEntries = new LinkedHashMap<>();
  private final List<Receipt> receipts = new ArrayList<>();
  private @Nullable List<Host> reachableHosts;
  private long orderCount;

  private record PendingEntry(EntryContent content, long createdMillis, long retryMillis) {}

  SimulatedGateway(Cluster cluster, int gatewayId) {
    this.cluster = cluster;
    this.gatewayId = gatewayId;
  }

  /** Limits the gateway to {@code hosts}; null lets it reach all. */
  public void setReachableHosts(@Nullable List<Host> hosts) {
    reachableHosts = hosts;
  }

  /** Returns null if the gateway reaches all. */
  public @Nullable List<Host> getReachableHosts() {
    return reachableHosts;
  }

  /** Queues a random transfer, which the next {@link #contactReplica} submits. */
  public void createTransfer() {
    addOperation(generateTransfer());
  }

  /** Queues a random transfer that never expires, so that only its receipt ends it. */
  public void createLastTransfer() {
    addOrder(generateTransfer(), Long.MAX_VALUE);
  }

  private Operation generateTransfer() {
    RandomGenerator random = cluster.getRandom();
    return new Operation.Transfer(
        Ids.createAccountId(
            Ids.getGatewayBank(gatewayId), random.nextInt(SimulatedConsortium.ACCOUNTS_PER_BANK)),
        Ids.createAccountId(
            random.nextInt(SimulatedConsortium.TRADING_BANK_COUNT),
            random.nextInt(SimulatedConsortium.ACCOUNTS_PER_BANK)),
        1 + random.nextInt(MAXIMUM_AMOUNT),
        new UUID(gatewayId, orderCount));
  }

  public void addOperation(Operation operation) {
    addOrder(operation, cluster.getOrderTimeMillis());
  }

  private void addOrder(Operation operation, long createdMillis) {
    EntryId id = new EntryId(gatewayId, orderCount++);
    pendingEntries.put(
        id, new PendingEntry(new EntryContent(gatewayId, id, operation), createdMillis, 0));
  }

  /** Takes a receipt that the gateway does not present by itself. */
  void addWithheldReceipt(Receipt receipt) {
    pendingEntries.remove(receipt.content().id());
  }

  /** Returns whether {@code content} is an order of this gateway. */
  public boolean isOwnOrder(EntryContent content) {
    return content.id().high() == gatewayId;
  }

  public int getGatewayId() {
    return gatewayId;
  }

  public int getPendingCount() {
    return pendingEntries.size();
  }

  public List<Receipt> getReceipts() {
    return Collections.unmodifiableList(receipts);
  }

  /** Collects receipts from a random replica, presents the newest one, and submits what is due. */
  void contactRandomReplica() {
    List<Host> hosts = reachableHosts == null ? cluster.getHosts() : reachableHosts;
    Host host = hosts.get(cluster.getRandom().nextInt(hosts.size()));
    if (host.isResponsive()) {
      contactReplica(host);
    }
  }

  public void contactReplica(Host host) {
    cluster.setActiveHost(host);
    ReplicaStatus status = host.getReplica().getStatus();
    if (!host.isMalicious() && status.state() != ReplicaState.SYNCING) {
      if (!receipts.isEmpty()) {
        cluster.presentReceipt(host, receipts.getLast());
      }
      collectReceipts(host);
    }
    if ((status.isWritable() || status.isReplayDerived()) && host.getReplica().getBank() >= 0) {
      submitEntries(host);
    }
  }

  private void collectReceipts(Host host) {
    ChainReader reader = host.createReader();
    for (EntryId id : List.copyOf(pendingEntries.keySet())) {
      Receipt receipt = reader.findReceipt(EntryKey.of(gatewayId, id));
      if (receipt != null) {
        cluster
            .getTrace()
            .record(
                Trace.Level.COMMITS,
                this,
                () ->
                    "saved %s %s at height %d by %s"
                        .formatted(
                            id, receipt.outcome(), receipt.blockProof().header().height(), host));
        pendingEntries.remove(id);
        receipts.add(receipt);
        cluster.getObserver().onReceiptServed(host, receipt);
      }
    }
  }

  private void submitEntries(Host host) {
    long nowMillis = cluster.getScheduler().getTimeMillis();
    Horizon horizon = host.getReplica().getHead().payments().horizon();
    pendingEntries
        .values()
        .removeIf(
            pending -> horizon.height() > 0 && pending.createdMillis <= horizon.expiryMillis());
    List<PendingEntry> due =
        pendingEntries.values().stream()
            .filter(pending -> pending.retryMillis <= nowMillis)
            .toList();
    if (due.isEmpty()) {
      return;
    }
    List<Group.Item> items =
        due.stream()
            .map(pending -> new Group.Item(pending.content.id(), pending.content.operation()))
            .toList();
    List<Group> groups =
        Lists.partition(items, Group.MAXIMUM_ITEM_COUNT).stream()
            .map(part -> GroupSigner.signGroup(host, gatewayId, part))
            .toList();
    if (cluster.drawWithholding()) {
      groups.forEach(cluster::addWithheldGroup);
      scheduleRetries(due);
      return;
    }
    host.callReplica(
        replica -> {
          Batch batch = Batch.of(groups.getFirst().epoch(), replica.getBank(), groups);
          replica.getGatewayKeys().checkSignatures(batch);
          // Like the node's batcher, which answers an executed entry with a lookup.
          boolean hasAdmissibleEntry =
              IntStream.range(0, items.size())
                  .anyMatch(index -> replica.checkAdmission(batch, index) == null);
          if (hasAdmissibleEntry && replica.submitBatch(batch)) {
            cluster
                .getTrace()
                .record(
                    Trace.Level.COMMITS,
                    this,
                    () ->
                        "submitted %s to %s as %s"
                            .formatted(
                                items.stream().map(item -> item.id().low()).toList(),
                                host,
                                batch.getDigest()));
            scheduleRetries(due);
          }
        });
  }

  private void scheduleRetries(List<PendingEntry> entries) {
    long retryMillis = cluster.getScheduler().getTimeMillis() + RETRY_MILLIS;
    for (PendingEntry pending : entries) {
      pendingEntries.put(
          pending.content.id(),
          new PendingEntry(pending.content, pending.createdMillis, retryMillis));
    }
  }

  @Override
  public String toString() {
    return "g" + Ids.formatGatewayId(gatewayId);
  }
}
