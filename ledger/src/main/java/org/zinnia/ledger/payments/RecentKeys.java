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
  static final int PREFETCH_ENTRY_COUNT = 64;

  private static final int INITIAL_CAPACITY = 64;

  /** The kinds of keys. */
  private static final int ID = 0;

  private static final int REFERENCE = 1;

  private KeyTableLimits limits;

  /** Oldest first. None is empty. */
  private final List<KeySegment> segments = new ArrayList<>();

  private @Nullable KeySegment spareSegment;
  private long floorHeight;

  private @Nullable KeyReservation reservation;

  /**
   * The batch of the last {@link #prefetchKeys}, and for each entry its id's and reference's hash.
   */
  private @Nullable Batch hashedBatch;

  private long[] hashes = {};

  /** How many segments the last search has read. The next ones will probably read as many. */
  private int searchedSegmentCount;

  /**
   * Where the last search has found an id. Repeated entries usually keep their order, so the next
   * id follows in the next row, or after a reference. Null after any removal.
   */
  private @Nullable KeySegment matchSegment;

  private int matchRow;

  /** Written so that the compiler keeps the loads of {@link #prefetchKeys}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  RecentKeys(KeyTableLimits limits, long floorHeight) {
    this.limits = limits;
    this.floorHeight = floorHeight;
  }

  /** Adds the keys of an entry that the block at {@code height} has not skipped. */
  public void addResult(Batch batch, int index, Outcome outcome, long height) {
    if (!batch.hasSequence(index)) {
      addKey(batch, index, ID, height);
    }
    if (outcome == Outcome.APPLIED && batch.hasReference(index)) {
      addKey(batch, index, REFERENCE, height);
    }
  }

  /** The same for all results of a block. */
  public void addResults(List<Batch> batches, byte[] outcomes, long height) {
    int position = 0;
    for (Batch batch : batches) {
      for (int start = 0; start < batch.getEntryCount(); start += PREFETCH_ENTRY_COUNT) {
        int end = Math.min(batch.getEntryCount(), start + PREFETCH_ENTRY_COUNT);
        prefetchKeys(batch, start, end);
        for (int index = start; index < end; index++) {
          Outcome outcome = Outcome.fromCode(outcomes[position++]);
          if (!outcome.isSkipped()) {
            addResult(batch, index, outcome, height);
          }
        }
      }
    }
  }

  /** Returns the end of the entries from {@code startIndex} whose ids follow the last match. */
  public int skipRepeatedIds(Batch batch, int startIndex, int endIndex) {
    int index = startIndex;
    for (int row = matchRow; matchSegment != null && index < endIndex; index++) {
      row = findNextRow(matchSegment, row, batch, index);
      if (row < 0) {
        break;
      }
    }
    return index;
  }

  /** Returns the hashes of the batch's keys, which this table will not change. */
  long[] hashKeys(Batch batch) {
    hashes = new long[2 * batch.getEntryCount()];
    fillHashes(batch);
    return hashes;
  }

  /** Takes the result of any table's {@link #hashKeys}, and may overwrite it later. */
  void setHashes(Batch batch, long[] batchHashes) {
    hashes = batchHashes;
    hashedBatch = batch;
  }

  /** Loads the entries' buckets, in loops short enough to overlap the cache misses. */
  public void prefetchKeys(Batch batch, int startIndex, int endIndex) {
    if (!batch.equals(hashedBatch)) {
      fillHashes(batch);
    }
    int firstSegment = Math.max(0, segments.size() - Math.max(1, searchedSegmentCount));
    for (int index = firstSegment; index < segments.size(); index++) {
      prefetchSum += segments.get(index).prefetchBuckets(hashes, 2 * startIndex, 2 * endIndex);
    }
    searchedSegmentCount = 0;
  }

  /** Takes note that the keys above {@code height} will be added. The table must be empty. */
  public void setFloorHeight(long height) {
    floorHeight = height;
  }

  public KeyTableLimits getLimits() {
    return limits;
  }

  /** Applies from the next segment on. */
  public void setLimits(KeyTableLimits newLimits) {
    limits = newLimits;
  }

  /** Makes the next key start that segment. */
  public void setReservation(@Nullable KeyReservation next) {
    reservation = next;
  }

  /** Puts the next keys into ordinary segments, whose buckets stay in the processor's cache. */
  public void endReservation() {
    reservation =
        !segments.isEmpty() && isReserved(segments.getLast())
            ? KeyReservation.forOrdinarySegment(limits)
            : null;
  }

  /** Returns whether a block above {@code height} has used the entry's payment id. */
  boolean hasIdAbove(Batch batch, int index, long height) {
    if (matchSegment != null) {
      int row = findNextRow(matchSegment, matchRow, batch, index);
      if (row >= 0 && matchSegment.getHeight(row) > height) {
        matchRow = row;
        return true;
      }
      matchSegment = null;
    }
    return hasKeyAbove(batch, index, ID, height);
  }

  /** Returns whether a block above {@code height} has paid the transfer's reference. */
  boolean hasReferenceAbove(Batch batch, int index, long height) {
    return hasKeyAbove(batch, index, REFERENCE, height);
  }

  /** Returns the height above which no key is missing. */
  long getFloorHeight() {
    return floorHeight;
  }

  /** Removes the keys of the blocks above {@code height}, which have been undone. */
  void removeKeysAbove(long height) {
    matchSegment = null;
    while (!segments.isEmpty() && segments.getLast().getLastHeight() > height) {
      unshareLastSegment().removeLastKey();
      if (segments.getLast().isEmpty()) {
        retireSegment(segments.removeLast());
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
      matchSegment = null;
      floorHeight = evicted.getLastHeight();
      retireSegment(evicted);
    }
  }

  /** The two tables share each segment until one of them changes it. */
  RecentKeys createCopy() {
    RecentKeys copy = new RecentKeys(limits, floorHeight);
    segments.forEach(KeySegment::markShared);
    copy.segments.addAll(segments);
    return copy;
  }

  private boolean hasKeyAbove(Batch batch, int index, int kind, long height) {
    long hash = getHash(batch, index, kind);
    int count = 0;
    while (count < segments.size()) {
      KeySegment segment = segments.get(segments.size() - 1 - count);
      if (segment.getLastHeight() <= height) {
        break;
      }
      int row = segment.mayHaveKey(hash) ? findRow(segment, hash, batch, index, kind) : -1;
      if (row >= 0 && segment.getHeight(row) > height) {
        if (kind == ID) {
          matchSegment = segment;
          matchRow = row;
        }
        searchedSegmentCount = Math.max(searchedSegmentCount, count + 1);
        return true;
      }
      count++;
    }
    searchedSegmentCount = count;
    return false;
  }

  private void addKey(Batch batch, int index, int kind, long height) {
    getWritableSegment()
        .addKey(
            getHash(batch, index, kind),
            getScope(batch, index, kind),
            getHigh(batch, index, kind),
            getLow(batch, index, kind),
            height);
  }

  private long getHash(Batch batch, int index, int kind) {
    return batch.equals(hashedBatch) ? hashes[2 * index + kind] : hashKey(batch, index, kind);
  }

  private void fillHashes(Batch batch) {
    if (hashes.length < 2 * batch.getEntryCount()) {
      hashes = new long[2 * batch.getEntryCount()];
    }
    for (int index = 0; index < batch.getEntryCount(); index++) {
      hashes[2 * index + ID] = hashKey(batch, index, ID);
      hashes[2 * index + REFERENCE] = hashKey(batch, index, REFERENCE);
    }
    hashedBatch = batch;
  }

  private KeySegment getWritableSegment() {
    KeySegment last = segments.isEmpty() ? null : segments.getLast();
    return last == null || last.isFull() || last.isShared() || reservation != null
        ? createWritableSegment()
        : last;
  }

  /** The first segment starts small, so that an idle ledger takes little memory. */
  private KeySegment createWritableSegment() {
    if (reservation != null) {
      segments.add(reservation.getSegment());
      reservation = null;
    } else if (segments.isEmpty()) {
      segments.add(new KeySegment(Math.min(INITIAL_CAPACITY, limits.segmentCapacity())));
    } else if (segments.getLast().isFull() || isReserved(segments.getLast())) {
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

  private boolean isReserved(KeySegment segment) {
    return segment.getCapacity() > limits.segmentCapacity();
  }

  private void retireSegment(KeySegment segment) {
    spareSegment = segment.isShared() || isReserved(segment) ? spareSegment : segment;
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

  private static int findNextRow(KeySegment segment, int row, Batch batch, int index) {
    return segment.findNextRow(
        row, getScope(batch, index, ID), getHigh(batch, index, ID), getLow(batch, index, ID));
  }

  private static int findRow(KeySegment segment, long hash, Batch batch, int index, int kind) {
    return segment.findRow(
        hash,
        getScope(batch, index, kind),
        getHigh(batch, index, kind),
        getLow(batch, index, kind));
  }

  private static long hashKey(Batch batch, int index, int kind) {
    return KeySegment.computeHash(
        getScope(batch, index, kind), getHigh(batch, index, kind), getLow(batch, index, kind));
  }

  private static int getScope(Batch batch, int index, int kind) {
    return Ids.getGatewayBank(batch.getGatewayId(index)) << 1 | kind;
  }

  private static long getHigh(Batch batch, int index, int kind) {
    return kind == ID ? batch.getIdHigh(index) : batch.getReferenceHigh(index);
  }

  private static long getLow(Batch batch, int index, int kind) {
    return kind == ID ? batch.getIdLow(index) : batch.getReferenceLow(index);
  }
}
