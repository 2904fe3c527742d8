package org.zinnia.ledger.payments;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;

/**
 * The used ids and paid references of the ledger's blocks above {@link #getFloorHeight}. It is not
 * replicated state. Keys are evicted a segment at a time, and a search reads only the segments
 * above its minimum height.
 */
public final class RecentKeys {
  private static final int INITIAL_CAPACITY = 64;

  private final KeyTableLimits limits;

  /** Oldest first. All but the last are full, and none is empty. */
  private final List<KeySegment> segments = new ArrayList<>();

  private @Nullable KeySegment spareSegment;
  private long floorHeight;

  /** Written so that the compiler keeps the loads of {@link #prefetchKeys}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSum;

  RecentKeys(KeyTableLimits limits, long floorHeight) {
    this.limits = limits;
    this.floorHeight = floorHeight;
  }

  /** Adds the keys of an entry that the block at {@code height} has not skipped. */
  public void addResult(Batch batch, int index, Outcome outcome, long height) {
    if (!batch.hasSequence(index)) {
      getWritableSegment()
          .addKey(getIdScope(batch, index), batch.getIdHigh(index), batch.getIdLow(index), height);
    }
    if (outcome == Outcome.APPLIED && batch.hasReference(index)) {
      getWritableSegment()
          .addKey(
              getReferenceScope(batch, index),
              batch.getReferenceHigh(index),
              batch.getReferenceLow(index),
              height);
    }
  }

  /**
   * Loads the slots of the two newest segments, in a loop short enough to overlap the cache misses.
   * A recent lookup covers the others.
   */
  public void prefetchKeys(Batch batch, int startIndex, int endIndex) {
    if (segments.isEmpty()) {
      return;
    }
    KeySegment last = segments.getLast();
    KeySegment previous = segments.get(Math.max(0, segments.size() - 2));
    int sum = 0;
    for (int index = startIndex; index < endIndex; index++) {
      long idHash = hashId(batch, index);
      long referenceHash = hashReference(batch, index);
      sum += last.loadSlot(idHash) + last.loadSlot(referenceHash);
      sum += previous.loadSlot(idHash) + previous.loadSlot(referenceHash);
    }
    prefetchSum = sum;
  }

  /** Takes note that the keys up to {@code height} were never added. The table must be empty. */
  public void skipBlocks(long height) {
    floorHeight = height;
  }

  /** Returns whether a block above {@code height} has used the entry's payment id. */
  boolean hasIdAbove(Batch batch, int index, long height) {
    return hasKeyAbove(
        getIdScope(batch, index), batch.getIdHigh(index), batch.getIdLow(index), height);
  }

  /** Returns whether a block above {@code height} has paid the transfer's reference. */
  boolean hasReferenceAbove(Batch batch, int index, long height) {
    return hasKeyAbove(
        getReferenceScope(batch, index),
        batch.getReferenceHigh(index),
        batch.getReferenceLow(index),
        height);
  }

  /** Returns the height above which no key is missing. */
  long getFloorHeight() {
    return floorHeight;
  }

  /** Removes the keys of the blocks above {@code height}, which have been undone. */
  void removeKeysAbove(long height) {
    while (!segments.isEmpty() && segments.getLast().getLastHeight() > height) {
      unshareLastSegment().removeLastKey();
      if (segments.getLast().isEmpty()) {
        spareSegment = segments.removeLast();
      }
    }
    floorHeight = Math.min(floorHeight, height);
  }

  /**
   * Drops the oldest segments beyond the limits.
   *
   * @param dispensableHeight the keys up to this height are in the index, or are forgotten
   * @param isBounded whether {@link KeyTableLimits#maximumSegmentCount} applies
   */
  void evictKeys(long dispensableHeight, boolean isBounded) {
    while (segments.size() > limits.retainedSegmentCount()
        && (segments.getFirst().getLastHeight() <= dispensableHeight
            || (isBounded && segments.size() > limits.maximumSegmentCount()))) {
      KeySegment evicted = segments.removeFirst();
      floorHeight = evicted.getLastHeight();
      spareSegment = evicted.isShared() ? spareSegment : evicted;
    }
  }

  /** The two tables share each segment until one of them changes it. */
  RecentKeys createCopy() {
    RecentKeys copy = new RecentKeys(limits, floorHeight);
    segments.forEach(KeySegment::markShared);
    copy.segments.addAll(segments);
    return copy;
  }

  private boolean hasKeyAbove(int scope, long high, long low, long height) {
    long hash = KeySegment.computeHash(scope, high, low);
    for (int index = segments.size() - 1; index >= 0; index--) {
      KeySegment segment = segments.get(index);
      if (segment.getLastHeight() <= height) {
        return false;
      }
      if (segment.findHeight(hash, scope, high, low) > height) {
        return true;
      }
    }
    return false;
  }

  /** The first segment starts small, so that an idle ledger takes little memory. */
  private KeySegment getWritableSegment() {
    if (segments.isEmpty()) {
      segments.add(new KeySegment(Math.min(INITIAL_CAPACITY, limits.segmentCapacity())));
    } else if (segments.getLast().isFull()) {
      segments.add(
          segments.getLast().getCapacity() < limits.segmentCapacity()
              ? segments.removeLast().createLargerCopy()
              : takeEmptySegment());
    }
    return unshareLastSegment();
  }

  private KeySegment unshareLastSegment() {
    if (segments.getLast().isShared()) {
      segments.add(segments.removeLast().createCopy());
    }
    return segments.getLast();
  }

  private KeySegment takeEmptySegment() {
    KeySegment segment = spareSegment;
    spareSegment = null;
    if (segment == null) {
      return new KeySegment(limits.segmentCapacity());
    }
    segment.clear();
    return segment;
  }

  private static long hashId(Batch batch, int index) {
    return KeySegment.computeHash(
        getIdScope(batch, index), batch.getIdHigh(index), batch.getIdLow(index));
  }

  private static long hashReference(Batch batch, int index) {
    return KeySegment.computeHash(
        getReferenceScope(batch, index),
        batch.getReferenceHigh(index),
        batch.getReferenceLow(index));
  }

  private static int getIdScope(Batch batch, int index) {
    return Ids.getGatewayBank(batch.getGatewayId(index)) << 1;
  }

  private static int getReferenceScope(Batch batch, int index) {
    return getIdScope(batch, index) | 1;
  }
}
