package org.zinnia.simulator.world;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/**
 * A bank's gateway. It retries each transfer until it holds a receipt, and never afterwards, so a
 * saved transfer that the log loses stays lost. It reads from honest replicas only.
 */
public final class SimulatedGateway {
  private static final long RETRY_MILLIS = 2_500;
  private static final int MAXIMUM_AMOUNT = 60;

  private final Cluster cluster;
  private final int gatewayId;
  private final SigningKey key;
  private final NavigableMap<Long, PendingEntry> pendingEntries = new TreeMap<>();
  private final List<Receipt> receipts = new ArrayList<>();
  private @Nullable List<Host> reachableHosts;
  private long nextSequence;

  private record PendingEntry(EntryContent content, long retryMillis) {}

  SimulatedGateway(Cluster cluster, int gatewayId) {
    this.cluster = cluster;
    this.gatewayId = gatewayId;
    key = SimulatedConsortium.getGatewayKey(gatewayId);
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
    RandomGenerator random = cluster.getRandom();
    addOperation(
        new Operation.Transfer(
            Ids.createAccountId(
                Ids.getGatewayBank(gatewayId),
                random.nextInt(SimulatedConsortium.ACCOUNTS_PER_BANK)),
            Ids.createAccountId(
                random.nextInt(SimulatedConsortium.TRADING_BANK_COUNT),
                random.nextInt(SimulatedConsortium.ACCOUNTS_PER_BANK)),
            1 + random.nextInt(MAXIMUM_AMOUNT),
            new UUID(gatewayId, nextSequence)));
  }

  public void addOperation(Operation operation) {
    pendingEntries.put(
        nextSequence, new PendingEntry(new EntryContent(gatewayId, nextSequence, operation), 0));
    nextSequence++;
  }

  /** Takes a receipt that the gateway does not present by itself. */
  void addWithheldReceipt(Receipt receipt) {
    pendingEntries.remove(receipt.content().sequence());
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
      submitEntries(host, status.epoch());
    }
  }

  private void collectReceipts(Host host) {
    ChainReader reader = host.createReader();
    for (long sequence : List.copyOf(pendingEntries.keySet())) {
      Receipt receipt = reader.findReceipt(gatewayId, sequence);
      if (receipt != null) {
        cluster
            .getTrace()
            .record(
                Trace.Level.COMMITS,
                this,
                () ->
                    "saved #%d %s at height %d by %s"
                        .formatted(
                            sequence,
                            receipt.outcome(),
                            receipt.blockProof().header().height(),
                            host));
        pendingEntries.remove(sequence);
        receipts.add(receipt);
        cluster.getObserver().onReceiptServed(host, receipt);
      }
    }
  }

  private void submitEntries(Host host, int epoch) {
    long nowMillis = cluster.getScheduler().getTimeMillis();
    List<Entry> entries = new ArrayList<>();
    for (PendingEntry pending : pendingEntries.values()) {
      if (pending.retryMillis <= nowMillis) {
        entries.add(
            Entry.sign(cluster.getGenesisHistory().getChainId(), epoch, pending.content, key));
      }
    }
    if (entries.isEmpty()) {
      return;
    }
    host.callReplica(
        replica -> {
          Batch batch = Batch.ofLegacyEntries(epoch, replica.getBank(), entries);
          replica.getGatewayKeys().checkSignatures(batch);
          // Like the node's batcher, which answers an executed entry with a lookup.
          boolean hasAdmissibleEntry =
              IntStream.range(0, entries.size())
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
                                entries.stream().map(entry -> entry.content().sequence()).toList(),
                                host,
                                batch.getDigest()));
            entries.forEach(
                entry ->
                    pendingEntries.put(
                        entry.content().sequence(),
                        new PendingEntry(entry.content(), nowMillis + RETRY_MILLIS)));
          }
        });
  }

  @Override
  public String toString() {
    return "g" + Ids.formatGatewayId(gatewayId);
  }
}
