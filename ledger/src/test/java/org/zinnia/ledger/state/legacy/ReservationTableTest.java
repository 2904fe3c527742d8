package org.zinnia.ledger.state.legacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_ALREADY_EXISTS;

import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.state.UndoLog;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;

class ReservationTableTest {
  private static final int MAXIMUM_COUNT =
      LedgerLimits.RETAINED_RESERVATIONS_PER_BANK + ReservationPage.SIZE - 1;

  private final UndoLog undoLog = new UndoLog();

  @Test
  void evictsTheOldestPageAlsoAfterARestoreAndUndoesThat() {
    ReservationTable original = new ReservationTable(0);
    IntStream.range(0, MAXIMUM_COUNT).forEach(index -> reserveReference(original, 1, index));
    List<Digest> hashes = listHashes(original);
    ReservationTable restored = new ReservationTable(0);
    original.freezePages().forEach(restored::addPage);

    for (ReservationTable table : List.of(original, restored)) {
      undoLog.selectBlock(1);
      assertThat(reserveReference(table, 2, 0)).isEqualTo(REJECTED_ALREADY_EXISTS);
      assertThat(reserveReference(table, 2, MAXIMUM_COUNT)).isEqualTo(APPLIED);
      assertThat(table.freezePages().stream().mapToInt(ReservationPage::getRowCount).sum())
          .isEqualTo(LedgerLimits.RETAINED_RESERVATIONS_PER_BANK);
      assertThat(
              IntStream.range(0, ReservationPage.SIZE)
                  .mapToObj(index -> reserveReference(table, 2, index)))
          .containsOnly(APPLIED);
      assertThat(reserveReference(table, 2, 2 * ReservationPage.SIZE))
          .isEqualTo(REJECTED_ALREADY_EXISTS);

      undoLog.runActions(-1);

      assertThat(listHashes(table)).isEqualTo(hashes);
      assertThat(
              IntStream.range(0, MAXIMUM_COUNT)
                  .filter(index -> reserveReference(table, 2, index) == APPLIED))
          .isEmpty();
      assertThat(reserveReference(table, 1, MAXIMUM_COUNT)).isEqualTo(APPLIED);
      undoLog.clear();
    }
    assertThat(listHashes(restored)).isEqualTo(listHashes(original));
  }

  private Outcome reserveReference(ReservationTable table, int gatewayId, long reference) {
    var reservation = new Operation.Reservation(new UUID(0, reference), new UUID(0, 1), 0);
    return table.applyReservation(gatewayId, reservation, undoLog::addAction);
  }

  private static List<Digest> listHashes(ReservationTable table) {
    return table.freezePages().stream().map(ReservationPage::getChunkHash).toList();
  }
}
