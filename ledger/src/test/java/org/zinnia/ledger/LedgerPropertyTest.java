package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.ledger.Fixtures.BANK_COUNT;
import static org.zinnia.ledger.Fixtures.createBatches;
import static org.zinnia.ledger.Fixtures.createGenesis;
import static org.zinnia.ledger.Fixtures.decodeOutcomes;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.zinnia.ledger.api.GatewayState;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.state.SequenceSet;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.Ids;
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
      executeRandomBlocks(random, chain);
      var displacedResults = listResultsAbove(chain, forkHeight);
      var segment = chain.rollBackTo(forkHeight);
      executeInBoth(random, chain, model);
      chain.attestTip();
      var attestedAuthority = model.copyAuthority();
      executeInBoth(random, chain, model);
      long winnerHeight = chain.ledger.getHeight();
      chain.replaySegments(
          new DisplacedSegment(segment.tip(), forkHeight, forkHeight, isCommitted));
      model.replayBranch(displacedResults, forkAuthority, isCommitted ? attestedAuthority : null);
      for (var result : listResultsAbove(chain, winnerHeight)) {
        var content = result.entry().content();
        var expected = model.getResults(content.gatewayId()).get(content.sequence());
        assertThat(result.outcome()).isEqualTo(expected.outcome());
        assertThat(result.entry())
            .isEqualTo(
                rules == RuleVersion.ORIGINAL
                    ? expected.entry()
                    : new Entry(
                        epoch + 1,
                        expected.entry().content(),
                        Signature.of(new byte[Signature.LENGTH])));
      }
      assertSameState(chain.ledger, model);
    }
  }

  @Property(tries = 200)
  void restoresEveryStateRootByUndo(@ForAll long seed) {
    var random = new Random(seed);
    var chain = new TestChain();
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

  @Property(tries = 300)
  void undoesEitherFormOfABlockToOneState(@ForAll long seed) {
    var random = new Random(seed);
    var chain = new TestChain();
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
  @Property(tries = 300)
  void reachesTheSameRootFromASnapshotAcrossInterruptedReplays(@ForAll long seed) {
    var random = new Random(seed);
    var chain = new TestChain();
    executeRandomBlocks(random, chain);
    var follower = chain.restoreLedger(chain.ledger.takeSnapshot());
    int originalEpochCount = Math.floorMod(seed, 3);
    int firstCurrentEpoch = originalEpochCount + Math.floorMod(seed / 3, 3);
    for (int epoch = 0; epoch < 3; epoch++) {
      var laterRules = epoch < firstCurrentEpoch ? RuleVersion.VERSION_2 : RuleVersion.VERSION_3;
      chain.rules = epoch < originalEpochCount ? RuleVersion.ORIGINAL : laterRules;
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

  private static List<Entry> executeRandomBlock(Random random, TestChain chain) {
    chain.timeMillis += random.nextInt(600);
    var entries = new EntryGenerator(random, chain.ledger, chain.drawsControls).generateEntries();
    var batches = createBatches(entries, random.nextInt(1, 100));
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

  private static List<ModelLedger.Result> listResultsAbove(TestChain chain, long height) {
    var results = new ArrayList<ModelLedger.Result>();
    for (FullBlock block : chain.chain.subList((int) height + 1, chain.chain.size())) {
      block.visitResults(
          (batch, index, outcome, _) ->
              results.add(new ModelLedger.Result(batch.getEntry(index), outcome)));
    }
    return results;
  }

  private static void assertSameState(Ledger ledger, ModelLedger model) {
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
          assertThat(gateway != null && gateway.isUsed(sequence))
              .isEqualTo(model.getResults(id).containsKey(sequence));
        }
      }
    }
  }
}
