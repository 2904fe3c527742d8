package org.zinnia.cli.journal;

import com.google.common.base.Suppliers;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.journal.legacy.OldOrder;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.EntryId;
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
final class OldLog implements ImportLog {
  private static final int CHUNK_SIZE = 4096;
  private static final int SCAN_CHUNK_SIZE = 256;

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
  private final int bank;
  private final Instant checkpointTime;
  private final boolean hasHorizonMoved;
  private final Set<Integer> revokedGatewayIds = new HashSet<>();
  private final RangeSet<Long> adminSequences = TreeRangeSet.create();
  private final Supplier<Set<Integer>> laterRevocations =
      Suppliers.memoize(this::readRevocationsSinceUpgrade);
  private final NavigableMap<Integer, RangeSet<Long>> usedSequences = new TreeMap<>();

  /**
   * Throws unless a block of version 4 outside a replay has its own CONFIRM certificate. Until
   * then, a recovery can still execute old entries.
   */
  OldLog(QueryClient queries, int bank, Consumer<String> progress) {
    this.bank = bank;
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
    hasHorizonMoved = registry.header().getHorizon().height() > 0;
    for (RegistryProof.Gateway gateway : registry.gateways()) {
      RangeSet<Long> used = TreeRangeSet.create();
      gateway
          .usedSequences()
          .forEach(range -> used.add(Range.closedOpen(range.start(), range.end())));
      if (Ids.getGatewayIndex(gateway.gatewayId()) == 0) {
        adminSequences.addAll(used);
      } else if (!used.isEmpty()) {
        usedSequences.put(gateway.gatewayId(), used);
      }
      if (gateway.isRevoked()) {
        revokedGatewayIds.add(gateway.gatewayId());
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

  /** Returns the keys of {@code sequences} in chunks, by descending number. */
  static Iterable<List<EntryKey>> listNewestFirst(int gatewayId, RangeSet<Long> sequences) {
    return Iterables.partition(
        FluentIterable.from(sequences.asDescendingSetOfRanges())
            .transformAndConcat(
                range -> ContiguousSet.create(range, DiscreteDomain.longs()).descendingSet())
            .transform(sequence -> EntryKey.of(gatewayId, EntryId.ofSequence(sequence))),
        SCAN_CHUNK_SIZE);
  }

  @Override
  public Map<EntryKey, Entry> readEntries(Collection<EntryKey> keys) {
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

  @Override
  public Map<UUID, Entry> findPayments(List<UUID> references) {
    Map<UUID, Entry> payments = new HashMap<>();
    for (List<UUID> chunk : Iterables.partition(references, CHUNK_SIZE)) {
      Iterator<PaymentLookup> lookups = queries.findPaymentsByReference(chunk).iterator();
      for (UUID reference : chunk) {
        lookups.next().receipts().stream()
            .map(Entry::of)
            .filter(entry -> entry.key.getBank() == bank)
            .forEach(entry -> payments.put(reference, entry));
      }
    }
    return payments;
  }

  @Override
  public Map<EntryId, Entry> findKeyResults(List<OldOrder> orders) {
    Map<EntryId, PaymentLookup> lookups = new HashMap<>();
    List<String> keys = orders.stream().map(OldOrder::key).filter(Objects::nonNull).toList();
    for (List<String> chunk : Iterables.partition(keys, CHUNK_SIZE)) {
      Iterator<PaymentLookup> results = queries.findPayments(chunk).iterator();
      chunk.forEach(key -> lookups.put(EntryId.fromKey(key), results.next()));
    }
    for (OldOrder order : orders) {
      lookups.computeIfAbsent(Objects.requireNonNull(order.id()), queries::findPayment);
    }
    Map<EntryId, Entry> entries = new HashMap<>();
    lookups.forEach(
        (id, lookup) -> lookup.receipts().forEach(receipt -> entries.put(id, Entry.of(receipt))));
    return entries;
  }

  @Override
  public boolean isRevokedBeforeUpgrade(int gatewayId) {
    return revokedGatewayIds.contains(gatewayId) && !laterRevocations.get().contains(gatewayId);
  }

  @Override
  public boolean mayHaveForgottenKeys() {
    return hasHorizonMoved && queries.listGateways().getImportComplete();
  }

  /** The registry has no height of a revocation, so this reads the admin's newest entries. */
  private Set<Integer> readRevocationsSinceUpgrade() {
    Set<Integer> gatewayIds = new HashSet<>();
    for (List<EntryKey> chunk : listNewestFirst(Ids.createAdminId(bank), adminSequences)) {
      List<Receipt> receipts =
          queries.requireFinalReceipts(chunk).stream()
              .filter(receipt -> !receipt.blockProof().header().isLegacy())
              .toList();
      if (receipts.isEmpty()) {
        break;
      }
      for (Receipt receipt : receipts) {
        if (receipt.outcome() == Outcome.APPLIED
            && receipt.content().operation() instanceof Operation.RevokeGateway(int gatewayId)) {
          gatewayIds.add(gatewayId);
        }
      }
    }
    return gatewayIds;
  }

  private boolean isUsed(EntryKey key) {
    RangeSet<Long> used = usedSequences.get(key.owner());
    return key.id().isSequence() && used != null && used.contains(key.id().getSequence());
  }

  private static boolean endsOldEntries(BlockHeader header) {
    return !header.isLegacy() && !header.hasFlag(BlockHeader.REPLAY);
  }
}
