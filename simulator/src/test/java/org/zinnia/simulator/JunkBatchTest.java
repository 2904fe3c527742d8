package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.Forgery;
import org.zinnia.simulator.adversary.MisbehaviorMode;
import org.zinnia.simulator.invariant.HistoryCoverage;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.MessageFilter.Verdict;

/** Faulty members send batches whose entries are all skipped. */
class JunkBatchTest {
  private static final int FAULTY_BANK = 6;
  private static final int SMALL_BATCH_COUNT = 43_000;

  @Test
  void savesATransferWithinTwoSecondsBehindSingleEntryBatchesOfTenMembers() {
    BankSet faulty = BankSet.of(21, 22, 23, 24, 25, 26, 27, 28, 29, 30);
    Simulation simulation = startSimulation(31, faulty);

    for (int bank : faulty.toArray()) {
      for (int index = 0; index < SMALL_BATCH_COUNT; index++) {
        var message = new DisseminationMessage.BatchMessage(createJunkBatch(bank, 1, index));
        var sender = simulation.getHost(bank).getTransportKey();
        for (var host : simulation.getCluster().getHosts()) {
          host.getReplica().onMessage(sender, message);
        }
      }
    }
    long saveMillis = measureSaveMillis(simulation);

    assertThat(saveMillis).isLessThan(2_000);
  }

  @Test
  void savesATransferWithinTwoSecondsBehindBatchesOfUsedIds() {
    Simulation simulation = startSimulation(7, BankSet.of(FAULTY_BANK));
    simulation.setMisbehavior(
        BankSet.of(FAULTY_BANK), new AdversaryCommand.Misbehave(MisbehaviorMode.REPEATED_JUNK));
    measureSaveMillis(simulation);
    simulation.runFor(5_000);

    assertThat(measureSaveMillis(simulation)).isLessThan(2_000);

    HistoryCoverage.countEvents(simulation.getCluster());
    assertThat(simulation.getCluster().getCoverage().getCounts())
        .containsEntry("APPLIED", 2L)
        .hasEntrySatisfying("SKIPPED_ID_USED", count -> assertThat(count).isGreaterThan(8_000));
  }

  /** A batch is repeated within one block, or in the next, after a valid first use. */
  @ParameterizedTest
  @CsvSource({"8, 1, 0", "2, 1, 0", "1, 20, 1"})
  void refusesBlocksThatRepeatOneBatch(int copyCount, int blockCount, int expectedBlockCount) {
    Batch batch = createJunkBatch(FAULTY_BANK, copyCount == 2 ? 100 : Batch.MAXIMUM_ENTRY_COUNT, 0);

    assertThat(countCommittedBlocks(Collections.nCopies(copyCount, batch), blockCount))
        .isEqualTo(expectedBlockCount);
  }

  @ParameterizedTest
  @CsvSource({"8160, 1", "8161, 0"})
  void refusesABlockAboveTheWeightLimit(int entryCount, int expectedBlockCount) {
    var batches =
        List.of(
            createJunkBatch(FAULTY_BANK, 8_160, 0), createJunkBatch(FAULTY_BANK, entryCount, 1));

    assertThat(countCommittedBlocks(batches, 1)).isEqualTo(expectedBlockCount);
  }

  /** A faulty leader proposes up to {@code blockCount} blocks that each hold {@code batches}. */
  private static int countCommittedBlocks(List<Batch> batches, int blockCount) {
    Simulation simulation = startSimulation(7, BankSet.of(FAULTY_BANK));
    BankSet honest = simulation.getCluster().getHonestBanks();
    simulation.moveLeadTo(0);
    List<Block> withheld = new ArrayList<>();
    simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) -> {
              if (sender.isMalicious() && message instanceof OrderingMessage.Proposal proposal) {
                withheld.add(proposal.block());
                return Verdict.DROP;
              }
              return Verdict.DELIVER;
            });
    simulation.moveLeadTo(FAULTY_BANK);
    simulation.runUntil(() -> !withheld.isEmpty(), 1_000);
    simulation.getNetwork().removeFilters();
    simulation.getHost(FAULTY_BANK).pauseReplica(60_000);
    byte[] outcomes = new byte[batches.stream().mapToInt(Batch::getEntryCount).sum()];
    Arrays.fill(outcomes, Outcome.SKIPPED_WRONG_EPOCH.getCode());
    var payload = new EntryPayload(batches.stream().map(Batch::getDigest).toList(), outcomes);
    batches.forEach(
        batch ->
            simulation.injectMessage(
                FAULTY_BANK, honest, new DisseminationMessage.BatchMessage(batch)));
    long view = withheld.getFirst().header().view();
    Certificate justify = withheld.getFirst().justify();
    var disk = simulation.getHost(0).getDisk();
    for (int index = 0; index < blockCount; index++) {
      Block block =
          replacePayload(BlockForger.createEmptyBlock(disk, justify, view, false, 0), payload);
      simulation.injectMessage(FAULTY_BANK, honest, simulation.signProposal(FAULTY_BANK, block));
      if (!simulation.tryRunUntil(
          () -> block.header().computeId().equals(disk.getCommittedTip()), 1_900)) {
        return index;
      }
      // Equal to the certificate that the honest votes have formed.
      justify =
          simulation.signCertificate(
              honest, Statement.forBlock(StatementKind.PREPARE, block.header()));
    }
    return blockCount;
  }

  private static Simulation startSimulation(int replicaCount, BankSet faulty) {
    var simulation =
        new Simulation(
            new ClusterOptions(1, replicaCount, faulty, ReplicaConfig.DEFAULT, 30, false));
    simulation.runUntilCommitted(5);
    return simulation;
  }

  private static long measureSaveMillis(Simulation simulation) {
    var gateway = simulation.getCluster().getGateways().getFirst();
    long startMillis = simulation.getTimeMillis();
    gateway.setReachableHosts(List.of(simulation.getHost(0)));
    gateway.createTransfer();
    gateway.contactReplica(simulation.getHost(0));
    simulation.runUntil(() -> gateway.getPendingCount() == 0, 120_000);
    return simulation.getTimeMillis() - startMillis;
  }

  private static Batch createJunkBatch(int origin, int entryCount, int nonce) {
    return Forgery.createJunkBatch(0, origin, entryCount, nonce);
  }

  private static Block replacePayload(Block block, EntryPayload payload) {
    BlockHeader header = block.header();
    return new Block(
        new BlockHeader(
            header.chainId(),
            header.epoch(),
            header.instance(),
            header.view(),
            header.height(),
            header.parentHash(),
            header.justifyRank(),
            header.justifyHash(),
            payload.computeDigest(),
            header.resultsRoot(),
            0,
            header.historyRoot(),
            header.entryCount(),
            header.checkpointHeight(),
            header.flags(),
            header.timestampMillis(),
            header.horizon()),
        payload,
        block.justify());
  }
}
