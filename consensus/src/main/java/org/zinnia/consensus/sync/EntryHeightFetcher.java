package org.zinnia.consensus.sync;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.SyncMessage.EntryHeightRequest;
import org.zinnia.consensus.message.SyncMessage.EntryHeightResponse;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.Thresholds;

/**
 * The store as a replay reads it. While the entry index is in an unavailable archive, the peers say
 * which block has used a number. The replay checks each height against that block, but scans the
 * winner after a wrong one, so a height counts only from more seats than may be faulty.
 *
 * <p>Any thread may call the methods of {@link BlockSource}.
 */
public final class EntryHeightFetcher implements BlockSource {
  private record EntryId(int gatewayId, long sequence) {}

  /** {@code heights} has each seat's answer. */
  private record Lookup(Map<Integer, Long> heights, IntervalTimer requestTimer) {}

  private final ReplicaContext context;
  private final ChainStore store;
  private final Map<EntryId, Long> agreedHeights = new ConcurrentHashMap<>();

  /** The numbers that a replay has failed to look up since the last {@link #runTimers}. */
  private final NavigableSet<EntryId> neededIds =
      new ConcurrentSkipListSet<>(
          Comparator.comparingInt(EntryId::gatewayId).thenComparingLong(EntryId::sequence));

  private final Map<EntryId, Lookup> lookups = new HashMap<>();

  EntryHeightFetcher(ReplicaContext context) {
    this.context = context;
    store = context.getStore();
  }

  @Override
  public long findEntryHeight(int gatewayId, long sequence) {
    EntryId id = new EntryId(gatewayId, sequence);
    Long agreedHeight = agreedHeights.get(id);
    long height =
        agreedHeight == null ? store.findEntryHeightOrPending(gatewayId, sequence) : agreedHeight;
    if (height == PENDING_HEIGHT) {
      neededIds.add(id);
    }
    return height;
  }

  @Override
  public @Nullable FullBlock getBlock(BlockId id) {
    return store.getBlock(id);
  }

  @Override
  public @Nullable BlockHeader getHeader(BlockId id) {
    return store.getHeader(id);
  }

  @Override
  public @Nullable BlockId getCommittedId(long height) {
    return store.getCommittedId(height);
  }

  @Override
  public long getLowestHeight() {
    return store.getLowestHeight();
  }

  @Override
  public void prefetchBlock(@Nullable BlockId id) {
    store.prefetchBlock(id);
  }

  public void onResponse(Peer peer, EntryHeightResponse response) {
    EntryHeightRequest request = response.request();
    EntryId id = new EntryId(request.gatewayId(), request.sequence());
    Lookup lookup = lookups.get(id);
    if (lookup == null || request.epoch() != context.getEpoch() || peer.getBank() < 0) {
      return;
    }
    lookup.heights.put(peer.getBank(), response.height());
    if (Collections.frequency(lookup.heights.values(), response.height())
        > Thresholds.getFaultBound(context.getCommittee().getSize())) {
      agreedHeights.put(id, response.height());
      lookups.remove(id);
    }
  }

  /** The answers of a closed epoch can be about a displaced branch. */
  void beginEpoch() {
    agreedHeights.clear();
    lookups.clear();
  }

  /** Call this periodically. */
  void runTimers() {
    EntryId id;
    while ((id = neededIds.pollFirst()) != null) {
      if (!agreedHeights.containsKey(id)) {
        requestHeight(id);
      }
    }
  }

  private void requestHeight(EntryId id) {
    Lookup lookup =
        lookups.computeIfAbsent(
            id,
            _ ->
                new Lookup(
                    new HashMap<>(), new IntervalTimer(context.getTimeouts().getRequestMillis())));
    if (lookup.requestTimer.tryRestart(context.getTimeMillis())) {
      context
          .getPeers()
          .broadcast(new EntryHeightRequest(context.getEpoch(), id.gatewayId, id.sequence));
    }
  }
}
