package org.zinnia.node.gateway.submit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.submit.PendingEntry.Stage;
import org.zinnia.protocol.crypto.SoftwareSigningKey;

class PendingTableTest {
  private static final int SESSION_COUNT = 2;
  private static final int BUSY_GATEWAY = 1;
  private static final int ENTRY_LIMIT = 256;

  private final PendingTable table = new PendingTable();

  @Test
  void queuesABurstAndPromotesItInOrderAsEntriesAreAnswered() {
    List<PendingEntry> entries = fillTable();
    assertThat(entries.subList(0, ENTRY_LIMIT)).allMatch(entry -> entry.stage == Stage.BATCHED);
    assertThat(entries.subList(ENTRY_LIMIT, entries.size()))
        .hasSize(2_048)
        .allMatch(entry -> entry.stage == Stage.QUEUED);
    assertThat(table.promoteQueuedEntry(0)).isNull();

    table.removeEntry(entries.getFirst());
    table.removeEntry(entries.get(ENTRY_LIMIT));
    PendingEntry promoted = table.promoteQueuedEntry(1_000);

    assertThat(promoted).isSameAs(entries.get(ENTRY_LIMIT + 1));
    assertThat(table.promoteQueuedEntry(1_000)).isNull();
    assertThat(promoted.hasExpired(9_000)).isFalse();
    assertThat(entries.getLast().hasExpired(2_001)).isTrue();
  }

  @Test
  void batchesAGatewayBelowItsShareWhileTheQueueIsFull() {
    fillTable();

    assertThat(table.selectStage(BUSY_GATEWAY + 1, SESSION_COUNT)).isEqualTo(Stage.BATCHED);
  }

  /** Adds entries of one gateway until the table refuses one. */
  private List<PendingEntry> fillTable() {
    var session =
        new SubmitSession(
            new Principal(BUSY_GATEWAY, SoftwareSigningKey.generate().getPublicKey()), null, null);
    List<PendingEntry> entries = new ArrayList<>();
    for (Stage stage = table.selectStage(BUSY_GATEWAY, SESSION_COUNT);
        stage != null;
        stage = table.selectStage(BUSY_GATEWAY, SESSION_COUNT)) {
      entries.add(new PendingEntry(session, entries.size(), stage, 0));
      table.addEntry(entries.getLast());
    }
    return entries;
  }
}
