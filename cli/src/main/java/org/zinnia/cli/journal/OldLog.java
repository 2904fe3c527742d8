package org.zinnia.cli.journal;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.RegistryProof;

/**
 * The entries that a bank's gateways have under sequence numbers. The used numbers come with a
 * proof, so no replica can make a paid order look unpaid by withholding its receipt.
 */
final class OldLog {
  private static final int CHUNK_SIZE = 4096;

  /** The values of a verified final receipt. */
  record Entry(EntryKey key, Operation operation, Outcome outcome) {
    static final Comparator<EntryKey> KEY_ORDER =
        Comparator.comparingInt(EntryKey::owner).thenComparing(EntryKey::id);

    static Entry of(Receipt receipt) {
      return new Entry(
          receipt.content().getKey(), receipt.content().operation(), receipt.outcome());
    }

    boolean isApplied() {
      return outcome == Outcome.APPLIED;
    }
  }

  private final QueryClient queries;
  private final Consumer<String> progress;
  private final Instant checkpointTime;
  private final NavigableMap<Integer, RangeSet<Long>> usedSequences = new TreeMap<>();

  /**
   * Throws unless a block of version 4 outside a replay has its own CONFIRM certificate. Until
   * then, a recovery can still execute old entries.
   */
  OldLog(QueryClient queries, Consumer<String> progress) {
    this.queries = queries;
    this.progress = progress;
    QueryClient.ProvenRegistry registry = queries.getProvenRegistry();
    if (registry == null || !endsOldEntries(registry.header())) {
      queries.awaitCheckpoint();
      registry = queries.getProvenRegistry();
    }
    if (registry == null || !endsOldEntries(registry.header())) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "no block of format version 4 outside a replay is a checkpoint yet, so old entries can still change; nothing was sent. Repeat the command once a supermajority of the replicas runs this release");
    }
    checkpointTime = Instant.ofEpochMilli(registry.header().timestampMillis());
    for (RegistryProof.Gateway gateway : registry.gateways()) {
      if (Ids.getGatewayIndex(gateway.gatewayId()) != 0 && !gateway.usedSequences().isEmpty()) {
        RangeSet<Long> used = TreeRangeSet.create();
        gateway
            .usedSequences()
            .forEach(range -> used.add(Range.closedOpen(range.start(), range.end())));
        usedSequences.put(gateway.gatewayId(), used);
      }
    }
  }

  Instant getCheckpointTime() {
    return checkpointTime;
  }

  /** Returns the gateways that have used a number, by ascending id. */
  Set<Integer> listGatewayIds() {
    return usedSequences.keySet();
  }

  /** Returns a copy. Each range is closed below and open above. */
  RangeSet<Long> getUsedSequences(int gatewayId) {
    return TreeRangeSet.create(usedSequences.getOrDefault(gatewayId, TreeRangeSet.create()));
  }

  /** Omits exactly the unused numbers. */
  Map<EntryKey, Entry> readEntries(Collection<EntryKey> keys) {
    // Neighbouring numbers are in one block, which the replica then reads once.
    List<EntryKey> usedKeys =
        keys.stream().filter(this::isUsed).distinct().sorted(Entry.KEY_ORDER).toList();
    Map<EntryKey, Entry> entries = new HashMap<>();
    for (List<EntryKey> chunk : Iterables.partition(usedKeys, CHUNK_SIZE)) {
      for (Receipt receipt : queries.requireFinalReceipts(chunk)) {
        entries.put(receipt.content().getKey(), Entry.of(receipt));
      }
      progress.accept("%d of %d old receipts verified".formatted(entries.size(), usedKeys.size()));
    }
    return entries;
  }

  /** Returns the bank's old payment of each reference that has one. */
  Map<UUID, Entry> findPayments(List<UUID> references) {
    Map<UUID, Entry> payments = new HashMap<>();
    for (List<UUID> chunk : Iterables.partition(references, CHUNK_SIZE)) {
      Iterator<PaymentLookup> lookups = queries.findPaymentsByReference(chunk).iterator();
      for (UUID reference : chunk) {
        lookups.next().receipts().stream()
            .map(Entry::of)
            .filter(entry -> isUsed(entry.key))
            .forEach(entry -> payments.put(reference, entry));
      }
    }
    return payments;
  }

  private boolean isUsed(EntryKey key) {
    RangeSet<Long> used = usedSequences.get(key.owner());
    return key.id().isSequence() && used != null && used.contains(key.id().getSequence());
  }

  private static boolean endsOldEntries(BlockHeader header) {
    return !header.isLegacy() && !header.hasFlag(BlockHeader.REPLAY);
  }
}
