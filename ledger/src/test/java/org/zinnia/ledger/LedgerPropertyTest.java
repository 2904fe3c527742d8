package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.ledger.Fixtures.BANK_COUNT;
import static org.zinnia.ledger.Fixtures.createGenesis;
import static org.zinnia.ledger.Fixtures.decodeOutcomes;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.zinnia.ledger.api.GatewayState;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.state.SequenceSet;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.BankChanges;
import org.zinnia.protocol.epoch.DisplacedSegment;

class LedgerPropertyTest {
  @Property(tries = 1_000)
  void matchesTheModelAcrossForks(
      @ForAll long seed, @ForAll RuleVersion rules, @ForAll boolean isCommitted) {
    var random = new Random(seed);
    var chain = new TestChain();
    var model = new ModelLedger(createGenesis(), rules);
    chain.rules = rules;
    chain.drawsControls = false;
    for (int epoch = 0; epoch < 2; epoch++) {
      executeInBoth(random, chain, model);
      long forkHeight = chain.ledger.getHeight();
      var forkAuthority = model.copyAuthority();
      var displacedResults = new ArrayList<ModelLedger.Result>();
      for (int count = random.nextInt(6); count > 0; count--) {
        var entries = executeRandomBlock(random, chain).iterator();
        decodeOutcomes(chain.chain.getLast().getOutcomes())
            .forEach(
                outcome -> displacedResults.add(new ModelLedger.Result(entries.next(), outcome)));
      }
      displacedResults.removeIf(result -> result.outcome().isSkipped());
      var segment = chain.rollBackTo(forkHeight);
      executeInBoth(random, chain, model);
      chain.attestTip();
      var attestedAuthority = model.copyAuthority();
      executeInBoth(random, chain, model);
      long winnerHeight = chain.ledger.getHeight();
      chain.replaySegments(
          new DisplacedSegment(segment.tip(), forkHeight, forkHeight, isCommitted));
      model.replayBranch(displacedResults, forkAuthority, isCommitted ? attestedAuthority : null);
      for (FullBlock block : chain.chain.subList((int) winnerHeight + 1, chain.chain.size())) {
        block.visitResults(
            (batch, index, outcome, _) -> assertSameResult(batch, index, outcome, model, chain));
      }
      assertSameState(chain, model);
    }
  }

  @Property(tries = 800)
  void restoresEveryStateRootByUndo(@ForAll long seed, @ForAll RuleVersion rules) {
    var random = new Random(seed);
    var chain = new TestChain(rules);
    var roots = new ArrayList<>(List.of(chain.getStateRoot()));
    for (int step = 0; step < 12; step++) {
      if (random.nextInt(3) == 0) {
        int height = random.nextInt(roots.size());
        chain.rollBackTo(height);
        roots.subList(height + 1, roots.size()).clear();
        assertThat(chain.getStateRoot()).isEqualTo(roots.getLast());
      } else {
        executeRandomBlock(random, chain);
        roots.add(chain.getStateRoot());
      }
    }
    chain.rollBackTo(0);
    assertThat(chain.getStateRoot()).isEqualTo(roots.getFirst());
  }

  @Property(tries = 600)
  void undoesEitherFormOfABlockToOneState(@ForAll long seed, @ForAll RuleVersion rules) {
    var random = new Random(seed);
    var chain = new TestChain(rules);
    var follower = chain.restoreLedger(chain.ledger.takeSnapshot());
    for (int step = 0; step < 8; step++) {
      var parentRoot = chain.getStateRoot();
      executeRandomBlock(random, chain);
      var forms = List.of(chain.chain.getLast(), chain.chain.getLast().retainResults());
      for (int index = 0; index < forms.size(); index++) {
        follower.executeCertified(forms.get(index));
        follower.undo(forms.get(1 - index).batches(), forms.get(1 - index).getOutcomes());
        assertThat(follower.takeSnapshot().getStateRoot()).isEqualTo(parentRoot);
      }
      followChain(follower, chain);
    }
  }

  /**
   * The follower takes another route to the same chain: a restart, no undo, some content-only
   * blocks, and some replay indexes that are built ahead.
   */
  @Property(tries = 600)
  void reachesTheSameRootFromASnapshotAcrossInterruptedReplays(@ForAll long seed) {
    var random = new Random(seed);
    var chain = new TestChain();
    // The versions only ascend, and half of the chains start at version 4.
    var versions =
        random
            .ints(4, 0, seed % 2 == 0 ? 4 : 1)
            .map(age -> 3 - age)
            .sorted()
            .mapToObj(index -> RuleVersion.values()[index])
            .iterator();
    chain.rules = versions.next();
    executeRandomBlocks(random, chain);
    var follower = chain.restoreLedger(chain.ledger.takeSnapshot());
    for (int epoch = 0; epoch < 3; epoch++) {
      chain.rules = versions.next();
      long forkHeight = chain.ledger.getHeight();
      var segments = new DisplacedSegment[2];
      for (int index = 0; index < segments.length; index++) {
        executeRandomBlocks(random, chain);
        segments[index] = chain.rollBackTo(forkHeight);
      }
      executeRandomBlocks(random, chain);
      chain.attestTip();
      executeRandomBlocks(random, chain);
      followChain(follower, chain);
      if (chain.rules != RuleVersion.ORIGINAL && random.nextBoolean()) {
        var reset = new BankChanges.KeyReset(0, FakeVerifier.createKey("reset " + epoch), null);
        chain.bankChanges =
            new BankChanges(List.of(Fixtures.createMember(BANK_COUNT + epoch)), List.of(reset));
      }
      chain.culpritCount = Math.floorMod(seed + epoch, 4);
      var plan = chain.beginEpoch(segments);
      if (random.nextBoolean()) {
        follower.beginEpoch(plan, chain);
      } else {
        var index = new ReplayPreparation(plan, chain::getHeader, chain);
        while (!index.isComplete()) {
          index.indexBlocks(Long.MAX_VALUE, _ -> random.nextBoolean());
        }
        follower.beginEpoch(index);
      }
    }
    long startHeight = chain.ledger.getHeight();
    var outcomes = chain.finishReplay();
    chain.rollBackTo(startHeight);
    assertThat(chain.finishReplay()).isEqualTo(outcomes);
    followChain(follower, chain);
    assertThat(chain.restoreLedger(chain.ledger.takeSnapshot()).takeSnapshot().getStateRoot())
        .isEqualTo(chain.getStateRoot());
    assertThat(follower.takeSnapshot().getStateRoot()).isEqualTo(chain.getStateRoot());
  }

  @Property(tries = 200)
  void storesNumbersAsMaximalIntervals(@ForAll long seed) {
    var random = new Random(seed);
    var sequences = new SequenceSet(List.of());
    var expected = new BitSet();
    for (int step = 0; step < 600; step++) {
      int sequence = random.nextInt(seed % 2 == 0 ? 8 : 200);
      assertThat(sequences.contains(sequence)).isEqualTo(expected.get(sequence));
      if (expected.get(sequence)) {
        sequences.remove(sequence);
      } else {
        sequences.add(sequence);
      }
      expected.flip(sequence);
      assertThat(sequences.listIntervals())
          .isEqualTo(
              expected.stream()
                  .filter(start -> start == 0 || !expected.get(start - 1))
                  .mapToObj(start -> new GatewayState.Interval(start, expected.nextClearBit(start)))
                  .toList());
    }
  }

  private static void followChain(Ledger follower, TestChain chain) {
    while (follower.getHeight() < chain.ledger.getHeight()) {
      FullBlock whole = chain.chain.get((int) follower.getHeight() + 1);
      FullBlock block =
          follower.isReplaying() || follower.getHeight() % 2 == 0 ? whole : whole.retainResults();
      assertThat(follower.executeCertified(block)).isEqualTo(block.getOutcomes());
    }
  }

  private static void executeRandomBlocks(Random random, TestChain chain) {
    for (int count = random.nextInt(6); count > 0; count--) {
      if (chain.ledger.isReplaying()) {
        chain.replayBlock();
      } else {
        executeRandomBlock(random, chain);
      }
    }
  }

  private static List<TestEntry> executeRandomBlock(Random random, TestChain chain) {
    chain.timeMillis += random.nextInt(600);
    var entries = new EntryGenerator(random, chain.ledger, chain.drawsControls).generateEntries();
    var batches = chain.createBatches(entries, random.nextInt(1, 100));
    if (random.nextBoolean()) {
      chain.ledger.getGatewayKeys().checkSignatures(batches);
    }
    chain.executeBatches(batches);
    return entries;
  }

  private static void executeInBoth(Random random, TestChain chain, ModelLedger model) {
    for (int count = random.nextInt(4); count > 0; count--) {
      var expected = executeRandomBlock(random, chain).stream().map(model::executeEntry).toList();
      model.failedAdminIds.clear();
      assertThat(decodeOutcomes(chain.chain.getLast().getOutcomes())).isEqualTo(expected);
    }
  }

  private static void assertSameResult(
      Batch batch, int index, Outcome outcome, ModelLedger model, TestChain chain) {
    var expected = model.getResults(batch.getGatewayId(index)).get(batch.getIdLow(index));
    assertThat(outcome).isEqualTo(expected.outcome());
    assertThat(batch.getOperation(index)).isEqualTo(expected.entry().content().operation());
    if (chain.rules == RuleVersion.ORIGINAL) {
      assertThat(batch.getEntry(index)).isEqualTo(expected.entry().toLegacyEntry());
    } else {
      assertThat(batch.isUnsigned()).isTrue();
      assertThat(batch.getEntryEpoch(index)).isEqualTo(chain.ledger.getEpoch());
    }
  }

  private static void assertSameState(TestChain chain, ModelLedger model) {
    Ledger ledger = chain.ledger;
    var snapshot = ledger.takeSnapshot();
    for (int bank = 0; bank < BANK_COUNT; bank++) {
      for (int index : EntryGenerator.ACCOUNT_INDEXES) {
        long id = Ids.createAccountId(bank, index);
        assertThat(ledger.getAccount(id))
            .isEqualTo(model.accounts.get(id))
            .isEqualTo(snapshot.getAccount(id));
      }
      for (int index = 0; index < EntryGenerator.GATEWAY_INDEX_COUNT; index++) {
        int id = Ids.createGatewayId(bank, index);
        var gateway = ledger.getGateway(id);
        assertThat(snapshot.getGateway(id)).isEqualTo(gateway);
        assertThat(ledger.getGatewayKeys().getKey(id))
            .isEqualTo(model.revokedGateways.contains(id) ? null : model.keys.get(id));
        for (long sequence = 0; sequence < EntryGenerator.SEQUENCE_COUNT; sequence++) {
          var key = PaymentKey.ofId(bank, new EntryId(index, sequence));
          assertThat(
                  (chain.rules.isLegacy() || index == 0)
                      ? (gateway != null && gateway.isUsed(sequence))
                      : chain.paymentIndex.findPayment(key, 0, Long.MAX_VALUE).getIfPresent()
                          != null)
              .isEqualTo(model.getResults(id).containsKey(sequence));
        }
      }
    }
  }
}
