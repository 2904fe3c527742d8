package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.ledger.Fixtures.CANCEL;
import static org.zinnia.ledger.Fixtures.GATEWAY;
import static org.zinnia.ledger.Fixtures.createKeyedEntry;
import static org.zinnia.ledger.Fixtures.createTwoGatewayGenesis;
import static org.zinnia.ledger.Fixtures.signForEpoch;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.statistics.Statistics;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.epoch.DisplacedSegment;

/**
 * Clients repeat orders with any creation time, under the horizon of any branch. Each branch has
 * its own clock, which can fall at an epoch's start, and every signature is copied to all of them.
 */
class OrderExpiryPropertyTest {
  /** All times are within this range, so the ledger lowers none. */
  private static final long TIME_RANGE_MILLIS = 3_400_000;

  @Property(tries = 1_000)
  void executesNoOrderTwice(@ForAll long seed) {
    var schedule = new Schedule(new Random(seed));

    for (int epoch = 0; epoch < 4; epoch++) {
      schedule.runEpoch();
    }

    List<EntryId> ids = new ArrayList<>();
    schedule.chain.chain.forEach(
        block -> block.visitResults((batch, index, _, _) -> ids.add(batch.getId(index))));
    assertThat(ids).doesNotHaveDuplicates();
    Statistics.label("forgotten")
        .collect(schedule.chain.ledger.getForgottenHeight() > 0)
        .coverage(checker -> checker.check(true).percentage(share -> share > 50));
  }

  private static final class Schedule {
    final Random random;
    final TestChain chain = new TestChain(createTwoGatewayGenesis(new Retention(130_000, 2)));

    /** The index is the order's key. */
    final List<Long> creationTimes = new ArrayList<>();

    final List<TestEntry> signedEntries = new ArrayList<>();

    /** The horizons of the present epoch's branches. */
    final List<Horizon> horizons = new ArrayList<>();

    Schedule(Random random) {
      this.random = random;
    }

    void runEpoch() {
      horizons.clear();
      signedEntries.clear();
      horizons.add(chain.ledger.getHorizon());
      chain.timeMillis -= random.nextBoolean() ? 0 : random.nextLong(chain.timeMillis + 1);
      List<DisplacedSegment> segments = new ArrayList<>();
      for (int count = random.nextInt(3); count > 0; count--) {
        executeBlocks(random.nextInt(4));
        long forkHeight = chain.ledger.getHeight();
        long forkMillis = chain.timeMillis;
        executeBlocks(random.nextInt(1, 8));
        segments.add(chain.rollBackTo(forkHeight));
        chain.timeMillis = forkMillis;
      }
      executeBlocks(random.nextInt(8));
      chain.replaySegments(segments.toArray(DisplacedSegment[]::new));
    }

    void executeBlocks(int blockCount) {
      for (int block = 0; block < blockCount; block++) {
        chain.timeMillis = Math.min(TIME_RANGE_MILLIS, chain.timeMillis + random.nextInt(150_000));
        for (int count = 0; count < 3; count++) {
          creationTimes.add(Math.max(0, chain.timeMillis + random.nextInt(-300_000, 600_000)));
          signOrder(creationTimes.size() - 1);
          signOrder(random.nextInt(creationTimes.size()));
          signOrder(random.nextInt(creationTimes.size()));
        }
        chain.executeEntries(
            Stream.concat(
                    signedEntries.reversed().stream().limit(9),
                    signedEntries.stream().filter(_ -> random.nextInt(4) == 0))
                .toList());
        horizons.add(chain.ledger.getHorizon());
      }
    }

    void signOrder(int key) {
      long createdMillis = creationTimes.get(key);
      Horizon horizon =
          random.nextBoolean() ? horizons.getLast() : horizons.get(random.nextInt(horizons.size()));
      if (horizon.height() == 0 || createdMillis > horizon.expiryMillis()) {
        signedEntries.add(
            signForEpoch(chain.ledger.getEpoch(), createKeyedEntry(GATEWAY, key, CANCEL))
                .withHorizon(horizon.raiseToCreationTime(createdMillis)));
      }
    }
  }
}
