package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.ledger.Fixtures.CANCEL;
import static org.zinnia.ledger.Fixtures.GATEWAY;
import static org.zinnia.ledger.Fixtures.PAYER;
import static org.zinnia.ledger.Fixtures.SECOND_GATEWAY;
import static org.zinnia.ledger.Fixtures.createKeyedEntry;
import static org.zinnia.ledger.Fixtures.createTwoGatewayGenesis;
import static org.zinnia.ledger.Fixtures.signForEpoch;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.statistics.Statistics;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.ledger.api.LimitFinality;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.epoch.DisplacedSegment;

/** Repeats, cancels and saved signatures across forks, false clocks and a moving horizon. */
class PaymentPropertyTest {
  private static final Retention RETENTION = new Retention(1_000, 6);

  @Property(tries = 1_000)
  void matchesTheModelAcrossForksAndAMovingHorizon(@ForAll long seed) {
    var schedule = new Schedule(new Random(seed));
    for (int epoch = 0; epoch < 3; epoch++) {
      schedule.runEpoch();
    }

    Statistics.label("forgotten")
        .collect(schedule.model.forgottenHeight > 0)
        .coverage(checker -> checker.check(true).percentage(share -> share > 50));
    Statistics.label("left out")
        .collect(schedule.hasLeftOutSegment)
        .coverage(checker -> checker.check(true).percentage(share -> share > 10));
  }

  private static final class Schedule {
    final Random random;
    final TestChain chain;

    /** Any of them can be put into a later block. */
    final List<TestEntry> signedEntries = new ArrayList<>();

    PaymentModel model = new PaymentModel(RETENTION);
    boolean hasLeftOutSegment;

    Schedule(Random random) {
      this.random = random;
      chain =
          new TestChain(
              createTwoGatewayGenesis(RETENTION),
              new KeyTableLimits(1 << random.nextInt(8), 1, Integer.MAX_VALUE));
    }

    void runEpoch() {
      Ledger follower = chain.restoreLedger(chain.ledger.takeSnapshot());
      LedgerSnapshot checkpoint = chain.ledger.takeSnapshot();
      chain.timeMillis = random.nextInt(4) == 0 ? random.nextInt(1_000_000) : chain.timeMillis;
      Map<DisplacedSegment, List<PaymentModel.Result>> branches = new LinkedHashMap<>();
      for (int count = random.nextInt(4); count > 0; count--) {
        executeBlocks(random.nextInt(4));
        PaymentModel fork = model.createCopy();
        executeBlocks(random.nextInt(1, 4));
        branches.put(
            chain.rollBackTo(fork.height),
            model.results.subList(fork.results.size(), model.results.size()));
        model = fork;
      }
      executeBlocks(random.nextInt(6));
      followChain(follower);
      var plan = chain.beginEpoch(branches.keySet().toArray(DisplacedSegment[]::new));
      follower.beginEpoch(plan, chain);
      hasLeftOutSegment |=
          branches.keySet().removeIf(segment -> segment.forkHeight() < model.forgottenHeight);

      assertThat(chain.finishReplay())
          .isEqualTo(
              model.replayResults(
                  branches.values().stream().flatMap(List::stream).toList(),
                  plan.winner().timestampMillis()));
      assertThat(chain.getBalance(PAYER)).isEqualTo(model.computeBalance(PAYER));
      followChain(follower);
      assertThat(follower.takeSnapshot().getStateRoot()).isEqualTo(chain.getStateRoot());
      assertThat(previewRecovery(checkpoint, plan).getStateRoot()).isEqualTo(chain.getStateRoot());
    }

    /** Executes the winner and the replay with reserved segments and with lookups made ahead. */
    LedgerSnapshot previewRecovery(LedgerSnapshot checkpoint, ReplayPlan plan) {
      Ledger winner =
          Ledger.fromSnapshot(
              checkpoint,
              chain.certificateVerifier,
              new GatewayKeys(chain.certificateVerifier),
              new KeyTableLimits(2, 1 + random.nextInt(4), Integer.MAX_VALUE));
      winner.setPaymentIndex(chain.paymentIndex);
      winner.setIndexedHeight(checkpoint.getHeight());
      var index = new ReplayPreparation(plan, chain::getHeader, chain);
      index.enableLookups(chain.paymentIndex, winner.getForgottenHeight(), checkpoint.getHeight());
      index.reserveKeys(new KeyTableLimits(2, 1, Integer.MAX_VALUE));
      index.indexBlocks(Long.MAX_VALUE, _ -> true);
      winner.retainUnindexedKeys();
      winner.reserveKeys(random.nextInt(60));
      while (winner.getHeight() < plan.winner().height()) {
        winner.executeCertified(chain.chain.get((int) winner.getHeight() + 1));
      }
      Ledger copy = winner.createCopy(new GatewayKeys(chain.certificateVerifier));
      copy.retainUnindexedKeys();
      copy.beginEpoch(index);
      while (copy.isReplaying()) {
        assertThat(
                copy.execute(
                    copy.getReplayBatches(),
                    copy.createReplayLookups(),
                    0,
                    copy.getReplayRules(),
                    LimitFinality.ALL_FINAL))
            .isEqualTo(chain.chain.get((int) copy.getHeight()).getOutcomes());
        if (random.nextBoolean()) {
          copy.setIndexedHeight(copy.getHeight());
        }
      }
      return copy.takeSnapshot();
    }

    void executeBlocks(int blockCount) {
      for (int block = 0; block < blockCount; block++) {
        chain.timeMillis += random.nextInt(80_000);
        var entries = Stream.generate(this::selectEntry).limit(random.nextInt(12)).toList();
        assertThat(chain.executeEntries(entries))
            .isEqualTo(model.executeBlock(entries, chain.timeMillis));
        assertThat(chain.ledger.getHorizon().height()).isEqualTo(model.horizonHeight);
        assertThat(chain.ledger.getForgottenHeight()).isEqualTo(model.forgottenHeight);
      }
    }

    TestEntry selectEntry() {
      if (!signedEntries.isEmpty() && random.nextInt(3) == 0) {
        return signedEntries.get(random.nextInt(signedEntries.size()));
      }
      boolean isRefund = random.nextBoolean();
      Operation operation =
          random.nextInt(6) == 0
              ? CANCEL
              : new Operation.Transfer(
                  isRefund ? PAYER + 1 : PAYER,
                  isRefund ? PAYER : PAYER + 1,
                  random.nextInt(1, 120),
                  new UUID(0, random.nextInt(12)));
      var entry =
          createKeyedEntry(
              random.nextBoolean() ? GATEWAY : SECOND_GATEWAY, random.nextInt(40), operation);
      signedEntries.add(
          signForEpoch(chain.ledger.getEpoch(), entry)
              .withHorizon(model.horizonHeight, chain.timeMillis));
      return signedEntries.getLast();
    }

    void followChain(Ledger follower) {
      for (FullBlock whole :
          chain.chain.subList((int) follower.getHeight() + 1, chain.chain.size())) {
        FullBlock block =
            follower.isReplaying() || random.nextBoolean() ? whole : whole.retainResults();
        assertThat(
                random.nextBoolean()
                    ? follower.executeCertified(block)
                    : follower.executeAudited(block))
            .isEqualTo(block.getOutcomes());
        assertThat(follower.getHorizon()).isEqualTo(block.getHeader().getHorizon());
      }
    }
  }
}
