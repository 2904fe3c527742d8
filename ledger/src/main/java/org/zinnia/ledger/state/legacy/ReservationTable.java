package org.zinnia.ledger.state.legacy;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.protocol.entry.Operation.Reservation;
import org.zinnia.protocol.entry.Outcome;

/**
 * The newest applied reservations of one bank, in log order.
 *
 * <p>Each {@link Index} is a hash table whose chains run from the newest row to the oldest. An undo
 * restores one bucket of each, and an eviction changes no link, because a search ends below {@link
 * #firstRow}. Row numbers and the indexes are not replicated state.
 */
public final class ReservationTable {
  private static final int BUCKET_COUNT = LedgerLimits.RETAINED_RESERVATIONS_PER_BANK / 4;

  /** Senders must not know it, or they could force collisions. */
  private static final long SEED = new SecureRandom().nextLong();

  private static final int GATEWAY_OFFSET = 16;
  private static final int KEY_HASH_OFFSET = 20;
  private static final int ATTEMPT_OFFSET = 36;

  /** With one index, a search for a gateway would pass all other gateways' rows of a reference. */
  private enum Index {
    BY_REFERENCE,
    BY_REFERENCE_AND_GATEWAY
  }

  private static final Index[] INDEXES = Index.values();

  private static final class Segment {
    /** For each index and row, the next older row of its bucket, or 0. */
    final long[][] links = new long[INDEXES.length][ReservationPage.SIZE];

    ByteBuffer rows;
    int rowCount;

    /** Set while a snapshot shares {@link #rows}, which must then be copied before a write. */
    @Nullable ReservationPage sharedPage;

    Segment() {
      rows = ByteBuffer.allocate(ReservationPage.SIZE * ReservationPage.ROW_LENGTH);
    }

    Segment(ReservationPage page) {
      rows = page.wrapRows();
      rowCount = page.getRowCount();
      sharedPage = page;
    }
  }

  private final int bank;

  /** All but the last are full, and none is empty. */
  private final List<Segment> segments = new ArrayList<>();

  /** For each index and bucket, the newest row or 0. The first reservation builds it. */
  private long[][] buckets = new long[0][];

  private long firstRow = 1;
  private long endRow = 1;

  public ReservationTable(int bank) {
    this.bank = bank;
  }

  /** Shares {@code page}. Only before the first {@link #applyReservation}. */
  public void addPage(ReservationPage page) {
    segments.add(new Segment(page));
    endRow += page.getRowCount();
  }

  /** {@code gatewayId} must be of this bank. {@code undoLog} takes the actions that undo it. */
  public Outcome applyReservation(
      int gatewayId, Reservation reservation, Consumer<Runnable> undoLog) {
    if (reservation.attempt() < 0) {
      return Outcome.REJECTED_MALFORMED;
    }
    if (buckets.length == 0) {
      buildIndex();
    }
    long attempt = reservation.attempt();
    boolean isOnlyAttempt = attempt == Reservation.ONLY_ATTEMPT;
    long holder = findNewestRow(Index.BY_REFERENCE_AND_GATEWAY, reservation.reference(), gatewayId);
    boolean isPermitted;
    if (holder < firstRow) {
      isPermitted =
          !isOnlyAttempt
              || findNewestRow(Index.BY_REFERENCE, reservation.reference(), gatewayId) < firstRow;
    } else if (readUuid(holder, KEY_HASH_OFFSET).equals(reservation.keyHash())) {
      // A repeat changes neither the holder's rights nor the attempt that replaces it.
      attempt = readAttempt(holder);
      isPermitted = !isOnlyAttempt || attempt == Reservation.ONLY_ATTEMPT;
    } else {
      isPermitted = attempt > Math.max(Reservation.FIRST_ATTEMPT, readAttempt(holder));
    }
    if (!isPermitted) {
      return Outcome.REJECTED_ALREADY_EXISTS;
    }
    appendRow(gatewayId, new Reservation(reservation.reference(), reservation.keyHash(), attempt));
    undoLog.accept(this::removeLastRow);
    if (endRow - firstRow == LedgerLimits.RETAINED_RESERVATIONS_PER_BANK + ReservationPage.SIZE) {
      Segment evicted = segments.removeFirst();
      firstRow += ReservationPage.SIZE;
      undoLog.accept(
          () -> {
            segments.addFirst(evicted);
            firstRow -= ReservationPage.SIZE;
          });
    }
    return Outcome.APPLIED;
  }

  /** Returns pages that no later change of this table affects. Unchanged ones keep their hash. */
  public List<ReservationPage> freezePages() {
    List<ReservationPage> pages = new ArrayList<>();
    for (Segment segment : segments) {
      if (segment.sharedPage == null || segment.sharedPage.getRowCount() != segment.rowCount) {
        segment.sharedPage = new ReservationPage(bank, segment.rows.array(), segment.rowCount);
      }
      pages.add(segment.sharedPage);
    }
    return pages;
  }

  /** Returns a row below {@link #firstRow} if none has the fields that {@code index} covers. */
  private long findNewestRow(Index index, UUID reference, int gatewayId) {
    long row = buckets[index.ordinal()][computeBucket(index, reference, gatewayId)];
    while (row >= firstRow
        && !(readUuid(row, 0).equals(reference)
            && (index == Index.BY_REFERENCE || readGatewayId(row) == gatewayId))) {
      row = getLinks(index, row)[getSlot(row)];
    }
    return row;
  }

  private void appendRow(int gatewayId, Reservation reservation) {
    if (getSlot(endRow) == 0) {
      segments.add(new Segment());
    }
    Segment segment = segments.getLast();
    if (segment.sharedPage != null) {
      segment.rows = ByteBuffer.wrap(segment.rows.array().clone());
      segment.sharedPage = null;
    }
    segment
        .rows
        .position(segment.rowCount++ * ReservationPage.ROW_LENGTH)
        .putLong(reservation.reference().getMostSignificantBits())
        .putLong(reservation.reference().getLeastSignificantBits())
        .putInt(gatewayId)
        .putLong(reservation.keyHash().getMostSignificantBits())
        .putLong(reservation.keyHash().getLeastSignificantBits())
        .putLong(reservation.attempt());
    linkRow(endRow++);
  }

  private void removeLastRow() {
    long row = --endRow;
    Segment segment = segments.getLast();
    for (Index index : INDEXES) {
      buckets[index.ordinal()][computeBucket(index, readUuid(row, 0), readGatewayId(row))] =
          getLinks(index, row)[getSlot(row)];
    }
    if (--segment.rowCount == 0) {
      segments.removeLast();
    }
  }

  private void buildIndex() {
    buckets = new long[INDEXES.length][BUCKET_COUNT];
    for (long row = firstRow; row < endRow; row++) {
      linkRow(row);
    }
  }

  private void linkRow(long row) {
    for (Index index : INDEXES) {
      int bucket = computeBucket(index, readUuid(row, 0), readGatewayId(row));
      getLinks(index, row)[getSlot(row)] = buckets[index.ordinal()][bucket];
      buckets[index.ordinal()][bucket] = row;
    }
  }

  private long[] getLinks(Index index, long row) {
    return getSegment(row).links[index.ordinal()];
  }

  private int readGatewayId(long row) {
    return getSegment(row).rows.getInt(getSlot(row) * ReservationPage.ROW_LENGTH + GATEWAY_OFFSET);
  }

  private long readAttempt(long row) {
    return getSegment(row).rows.getLong(getSlot(row) * ReservationPage.ROW_LENGTH + ATTEMPT_OFFSET);
  }

  private UUID readUuid(long row, int fieldOffset) {
    ByteBuffer rows = getSegment(row).rows;
    int offset = getSlot(row) * ReservationPage.ROW_LENGTH + fieldOffset;
    return new UUID(rows.getLong(offset), rows.getLong(offset + Long.BYTES));
  }

  private Segment getSegment(long row) {
    return segments.get((int) ((row - firstRow) / ReservationPage.SIZE));
  }

  private int getSlot(long row) {
    return (int) ((row - firstRow) % ReservationPage.SIZE);
  }

  private static int computeBucket(Index index, UUID reference, int gatewayId) {
    long hash = HashCommon.murmurHash3(SEED + (index == Index.BY_REFERENCE ? 0 : gatewayId));
    hash = HashCommon.murmurHash3(hash + reference.getMostSignificantBits());
    return (int) HashCommon.murmurHash3(hash + reference.getLeastSignificantBits())
        & (BUCKET_COUNT - 1);
  }
}
