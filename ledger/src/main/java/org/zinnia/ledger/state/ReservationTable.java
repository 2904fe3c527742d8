package org.zinnia.ledger.state;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.protocol.entry.Operation.Reservation;
import org.zinnia.protocol.entry.Outcome;

/**
 * The newest applied reservations of one bank, in log order.
 *
 * <p>The index is a hash table whose chains run from the newest row to the oldest. An undo restores
 * one bucket, and an eviction changes no link, because a search ends below {@link #firstRow}. Row
 * numbers and the index are not replicated state.
 */
public final class ReservationTable {
  private static final int BUCKET_COUNT = LedgerLimits.RETAINED_RESERVATIONS_PER_BANK / 4;

  /** Senders must not know it, or they could force collisions. */
  private static final long SEED = new SecureRandom().nextLong();

  private static final int GATEWAY_OFFSET = 16;
  private static final int KEY_HASH_OFFSET = 20;
  private static final int ATTEMPT_OFFSET = 36;

  private static final class Segment {
    /** For each row, the next older row of its bucket, or 0. */
    final long[] links = new long[ReservationPage.SIZE];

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

  /** The newest row of each bucket, or 0. The first reservation after a restore builds it. */
  private long[] buckets = new long[0];

  private long firstRow = 1;
  private long endRow = 1;

  ReservationTable(int bank) {
    this.bank = bank;
  }

  /** Shares {@code page}. Only before the first {@link #applyReservation}. */
  void addPage(ReservationPage page) {
    segments.add(new Segment(page));
    endRow += page.getRowCount();
  }

  /** {@code gatewayId} must be of this bank. */
  public Outcome applyReservation(int gatewayId, Reservation reservation, UndoLog undoLog) {
    if (reservation.attempt() < 0) {
      return Outcome.REJECTED_MALFORMED;
    }
    if (buckets.length == 0) {
      buildIndex();
    }
    long row = findNewestRow(reservation.reference());
    if (row >= firstRow && !canReplace(row, gatewayId, reservation)) {
      return Outcome.REJECTED_ALREADY_EXISTS;
    }
    appendRow(gatewayId, reservation);
    undoLog.addAction(this::removeLastRow);
    if (endRow - firstRow == LedgerLimits.RETAINED_RESERVATIONS_PER_BANK + ReservationPage.SIZE) {
      Segment evicted = segments.removeFirst();
      firstRow += ReservationPage.SIZE;
      undoLog.addAction(
          () -> {
            segments.addFirst(evicted);
            firstRow -= ReservationPage.SIZE;
          });
    }
    return Outcome.APPLIED;
  }

  /** Returns pages that no later change of this table affects. Unchanged ones keep their hash. */
  List<ReservationPage> freezePages() {
    List<ReservationPage> pages = new ArrayList<>();
    for (Segment segment : segments) {
      if (segment.sharedPage == null || segment.sharedPage.getRowCount() != segment.rowCount) {
        segment.sharedPage = new ReservationPage(bank, segment.rows.array(), segment.rowCount);
      }
      pages.add(segment.sharedPage);
    }
    return pages;
  }

  private boolean canReplace(long row, int gatewayId, Reservation reservation) {
    ByteBuffer rows = getSegment(row).rows;
    int offset = getSlot(row) * ReservationPage.ROW_LENGTH;
    if (rows.getInt(offset + GATEWAY_OFFSET) != gatewayId) {
      return reservation.attempt() != Reservation.ONLY_ATTEMPT;
    }
    return readUuid(row, KEY_HASH_OFFSET).equals(reservation.keyHash())
        || reservation.attempt() > rows.getLong(offset + ATTEMPT_OFFSET);
  }

  /** Returns a row below {@link #firstRow} if none has {@code reference}. */
  private long findNewestRow(UUID reference) {
    long row = buckets[computeBucket(reference)];
    while (row >= firstRow && !readUuid(row, 0).equals(reference)) {
      row = getSegment(row).links[getSlot(row)];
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
    buckets[computeBucket(readUuid(row, 0))] = segment.links[getSlot(row)];
    if (--segment.rowCount == 0) {
      segments.removeLast();
    }
  }

  private void buildIndex() {
    buckets = new long[BUCKET_COUNT];
    for (long row = firstRow; row < endRow; row++) {
      linkRow(row);
    }
  }

  private void linkRow(long row) {
    int bucket = computeBucket(readUuid(row, 0));
    getSegment(row).links[getSlot(row)] = buckets[bucket];
    buckets[bucket] = row;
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

  private static int computeBucket(UUID reference) {
    long hash = HashCommon.murmurHash3(SEED + reference.getMostSignificantBits());
    return (int) HashCommon.murmurHash3(hash + reference.getLeastSignificantBits())
        & (BUCKET_COUNT - 1);
  }
}
