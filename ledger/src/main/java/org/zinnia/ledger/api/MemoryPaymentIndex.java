package org.zinnia.ledger.api;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;

/** A {@link PaymentIndex} on the heap, for a chain that is small enough. */
public final class MemoryPaymentIndex implements PaymentIndex {
  private final Map<PaymentKey, List<LogPosition>> positions = new HashMap<>();
  private final NavigableMap<Long, List<PaymentKey>> keysByHeight = new TreeMap<>();

  /** The highest height that each rollback or reset kept. Its index is the generation before. */
  private final List<Long> keptHeights = new ArrayList<>();

  private long lowestHeight;
  private long tipHeight;

  /** Adds the block above the tip, or the one below the lowest. */
  public synchronized void addBlock(FullBlock block) {
    long height = block.getHeader().height();
    List<PaymentKey> keys = new ArrayList<>();
    block.visitResults(
        (batch, index, outcome, leafIndex) -> {
          LogPosition position = new LogPosition(height, leafIndex);
          if (!batch.hasSequence(index)) {
            keys.add(addPosition(createIdKey(batch, index), position));
          }
          if (outcome == Outcome.APPLIED && batch.hasReference(index)) {
            keys.add(addPosition(createReferenceKey(batch, index), position));
          }
        });
    keysByHeight.put(height, keys);
    lowestHeight = Math.min(lowestHeight, height);
    tipHeight = Math.max(tipHeight, height);
  }

  /** Makes {@code height} the tip. */
  public synchronized void rollBack(long height) {
    removeBlocks(keysByHeight.tailMap(height, false));
    keptHeights.add(height);
    tipHeight = height;
    lowestHeight = Math.min(lowestHeight, height + 1);
  }

  /** Drops all keys. The next block is the one at {@code height} + 1, or the one at it. */
  public synchronized void reset(long height) {
    rollBack(-1);
    tipHeight = height;
    lowestHeight = height + 1;
  }

  @Override
  public synchronized StoreRead<LogPosition> findPayment(
      PaymentKey key, long minimumHeight, long maximumHeight) {
    LogPosition position = findNewest(key, minimumHeight, maximumHeight);
    if (position != null) {
      return new StoreRead.Present<>(position);
    }
    return hasHeight(minimumHeight) ? new StoreRead.Absent<>() : createUnavailable();
  }

  @Override
  public synchronized StoreRead<BatchLookup> lookUpBatch(
      Batch batch, long minimumHeight, long maximumHeight) {
    if (!hasHeight(minimumHeight)) {
      return createUnavailable();
    }
    long coveredHeight = Math.min(maximumHeight, tipHeight);
    long[] idHeights = new long[batch.getEntryCount()];
    Arrays.fill(idHeights, BatchLookup.ABSENT);
    long[] referenceHeights = idHeights.clone();
    for (int index = 0; index < idHeights.length; index++) {
      if (batch.hasSequence(index)) {
        continue;
      }
      idHeights[index] = findHeight(createIdKey(batch, index), minimumHeight, coveredHeight);
      if (batch.hasReference(index)) {
        referenceHeights[index] =
            findHeight(createReferenceKey(batch, index), minimumHeight, coveredHeight);
      }
    }
    return new StoreRead.Present<>(
        new BatchLookup(
            minimumHeight, coveredHeight, keptHeights.size(), idHeights, referenceHeights));
  }

  @Override
  public synchronized boolean isCurrent(BatchLookup lookup) {
    return lookup.generation() <= keptHeights.size()
        && keptHeights.subList((int) lookup.generation(), keptHeights.size()).stream()
            .allMatch(keptHeight -> keptHeight >= lookup.coveredHeight());
  }

  @Override
  public synchronized Status getStatus() {
    return new Status(lowestHeight, positions.size());
  }

  @Override
  public synchronized void forgetPayments(long finalForgottenHeight) {
    if (finalForgottenHeight > 0) {
      removeBlocks(keysByHeight.headMap(finalForgottenHeight, true));
      lowestHeight = Math.max(lowestHeight, finalForgottenHeight + 1);
    }
  }

  /** The genesis block has no entries, so an index from height 1 has every height. */
  private boolean hasHeight(long minimumHeight) {
    return lowestHeight <= Math.max(minimumHeight, 1);
  }

  private <T> StoreRead<T> createUnavailable() {
    return new StoreRead.Unavailable<>(
        StoreRead.Cause.NOT_BACKFILLED, "the payment index starts at height " + lowestHeight);
  }

  private PaymentKey addPosition(PaymentKey key, LogPosition position) {
    positions.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(position);
    return key;
  }

  private void removeBlocks(Map<Long, List<PaymentKey>> blocks) {
    blocks.forEach(
        (height, keys) ->
            keys.forEach(
                key ->
                    positions.computeIfPresent(
                        key,
                        (_, list) -> {
                          list.removeIf(position -> position.height() == height);
                          return list.isEmpty() ? null : list;
                        })));
    blocks.clear();
  }

  private long findHeight(PaymentKey key, long minimumHeight, long maximumHeight) {
    LogPosition position = findNewest(key, minimumHeight, maximumHeight);
    return position == null ? BatchLookup.ABSENT : position.height();
  }

  private @Nullable LogPosition findNewest(PaymentKey key, long minimumHeight, long maximumHeight) {
    LogPosition newest = null;
    for (LogPosition position : positions.getOrDefault(key, List.of())) {
      if (position.height() >= minimumHeight
          && position.height() <= maximumHeight
          && (newest == null || position.height() >= newest.height())) {
        newest = position;
      }
    }
    return newest;
  }

  private static PaymentKey createIdKey(Batch batch, int index) {
    return PaymentKey.ofId(Ids.getGatewayBank(batch.getGatewayId(index)), batch.getId(index));
  }

  private static PaymentKey createReferenceKey(Batch batch, int index) {
    return PaymentKey.ofReference(
        Ids.getGatewayBank(batch.getGatewayId(index)), batch.getReference(index));
  }
}
