package org.zinnia.simulator.invariant;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.world.ClusterOptions;

/** Shows that the models refuse histories that a wrong ledger would produce. */
class LedgerModelTest {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final Horizon FIRST_HORIZON = new Horizon(1, HOUR_MILLIS / 24);

  private final ClusterOptions options =
      new ClusterOptions(1, 4, BankSet.EMPTY).withRetention(new Retention(HOUR_MILLIS, 2));
  private final LedgerModel model =
      new LedgerModel(
          options, new Simulation(options).getCluster().getGenesisHistory().getGenesis());
  private long height;
  private long timeMillis;
  private long groupHorizonHeight;
  private long groupLeadMillis;
  private Horizon horizon = Horizon.ZERO;

  @ParameterizedTest
  @CsvSource({
    "1, 2, APPLIED, its id is used",
    "2, 1, APPLIED, its reference is paid",
    "2, 2, REJECTED_DUPLICATE_REPAYMENT, its reference is unpaid",
    "2, 2, SKIPPED_ID_USED, its id is unused",
    "2, 2, SKIPPED_WRONG_HORIZON, its group has horizonHeight=0",
    "2, 2, SKIPPED_NOT_AUTHORIZED, its gateway may send it"
  })
  void refusesAWrongVerdict(long id, long reference, Outcome outcome, String expectedError) {
    applyTransfer(1, 1, Outcome.APPLIED);

    assertThatThrownBy(() -> applyTransfer(id, reference, outcome))
        .hasMessageContaining(expectedError);
  }

  @Test
  void refusesAnExecutedGroupWithAFutureHorizon() {
    groupHorizonHeight = 1;

    assertThatThrownBy(() -> applyTransfer(1, 1, Outcome.APPLIED))
        .hasMessageContaining("horizonHeight=1");
  }

  @Test
  void refusesAnExecutedGroupThatIsDatedAfterItsBlock() {
    groupLeadMillis = 60_001;

    assertThatThrownBy(() -> applyTransfer(1, 1, Outcome.APPLIED))
        .hasMessageContaining("expiryMillis=60001");
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1"})
  void refusesAHorizonThatLacksEntriesOrTime(int blockCount, int hourCount) {
    LongStream.rangeClosed(1, blockCount).forEach(id -> applyTransfer(id, id, Outcome.APPLIED));
    timeMillis = hourCount * HOUR_MILLIS;
    horizon = FIRST_HORIZON;

    assertThatThrownBy(() -> applyTransfer(9, 9, Outcome.APPLIED))
        .hasMessageContaining("passes only old blocks");
  }

  @Test
  void refusesAHorizonThatStalls() {
    timeMillis = HOUR_MILLIS;
    LongStream.rangeClosed(1, 5).forEach(id -> applyTransfer(id, id, Outcome.APPLIED));
    timeMillis = 3 * HOUR_MILLIS;

    assertThatThrownBy(() -> applyTransfer(9, 9, Outcome.APPLIED))
        .hasMessageContaining("moves to an eligible mark");
  }

  /** Adds a block with one transfer. The model reads no hash. */
  private void applyTransfer(long id, long reference, Outcome outcome) {
    var item =
        new Group.Item(new EntryId(1, id), new Operation.Transfer(0, 1, 1, new UUID(1, reference)));
    var group =
        new Group(
            0,
            Ids.createGatewayId(0, 1),
            new Horizon(groupHorizonHeight, timeMillis + groupLeadMillis),
            List.of(item),
            Signature.of(new byte[Signature.LENGTH]));
    Batch batch = Batch.of(0, 0, List.of(group));
    height++;
    var header =
        new BlockHeader(
            Digest.ZERO,
            0,
            Instance.MAIN,
            1,
            height,
            Digest.ZERO,
            Rank.ZERO,
            Digest.ZERO,
            Digest.ZERO,
            Digest.ZERO,
            1,
            Digest.ZERO,
            /* entryCount= */ height,
            0,
            BlockHeader.CURRENT_RULES,
            timeMillis,
            horizon);
    var payload = new EntryPayload(List.of(batch.getDigest()), new byte[] {outcome.getCode()});
    model.applyBlock(new FullBlock(new Block(header, payload, null), List.of(batch)));
  }
}
