package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.ledger.api.LedgerLimits.MAXIMUM_REPLAY_BLOCK_ENTRIES;

import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.simulator.world.GroupSigner;
import org.zinnia.simulator.world.Host;

/** A fork whose replay has several blocks, so that the replicas collect them ahead. */
class FullReplayBlockTest {
  private static final int DISPLACED_BANK = 1;
  private static final int DISPLACED_COUNT = 2 * MAXIMUM_REPLAY_BLOCK_ENTRIES + 1_024;
  private static final int BATCH_ENTRY_COUNT = 1_024;

  private final ScriptedCluster script = new ScriptedCluster(4, BankSet.of(2, 3));

  @Test
  void replaysFullBlocksWithoutAnIndexReadForASharedEntry() {
    TwinFork fork = TwinFork.startFork(script, BankSet.of(0), BankSet.of(DISPLACED_BANK));
    // The winner has every second displaced entry.
    saveCancellations(DISPLACED_BANK, DISPLACED_COUNT, 1);
    saveCancellations(TwinFork.WINNER, DISPLACED_COUNT + BATCH_ENTRY_COUNT, 2);
    EntryContent payment = Payments.createPayment(Payments.FIRST_GATEWAY, "a", 10, 7);
    Entries.saveEntry(script, DISPLACED_BANK, payment);
    Entries.saveEntry(script, TwinFork.WINNER, payment);
    Entries.saveEntry(
        script, DISPLACED_BANK, Payments.createPayment(Payments.FIRST_GATEWAY, "b", 5, 8));
    script.simulation.runFor(1_000);

    fork.twins().forEach(Host::crashReplica);
    script.cluster.getHosts(BankSet.of(2, 3)).forEach(Host::crashReplica);
    script.healNetwork();
    script.runUntilWritable(BankSet.of(0, DISPLACED_BANK), 1);

    var disk = script.getHost(DISPLACED_BANK).getDisk();
    assertThat(
            LongStream.rangeClosed(1, script.getHeight(DISPLACED_BANK))
                .mapToObj(disk::getCommittedBlock)
                .filter(block -> block.getHeader().hasFlag(BlockHeader.REPLAY))
                .map(block -> block.getOutcomes().length))
        .startsWith(MAXIMUM_REPLAY_BLOCK_ENTRIES, MAXIMUM_REPLAY_BLOCK_ENTRIES);
    assertThat(disk.getPreparedCommitCount()).isPositive();
    assertThat(Entries.findHeight(script.getHost(DISPLACED_BANK), payment))
        .isEqualTo(Entries.findHeight(script.getHost(TwinFork.WINNER), payment))
        .isPositive();
    assertThat(script.cluster.getHonestHosts())
        .extracting(host -> host.getDisk().getFoundIdCount())
        .containsOnly(0L);
    Payments.assertPaidAmount(script, 15);
  }

  /** Saves the cancellations with the numbers 0, {@code stride}, 2 {@code stride} and so on. */
  private void saveCancellations(int bank, int entryCount, int stride) {
    Host host = script.getHost(bank);
    for (int start = 0; start < entryCount; start += BATCH_ENTRY_COUNT) {
      List<Group> groups =
          IntStream.range(start, start + BATCH_ENTRY_COUNT)
              .mapToObj(
                  index ->
                      new Group.Item(new EntryId(1, (long) stride * index), new Operation.Cancel()))
              .gather(Gatherers.windowFixed(Group.MAXIMUM_ITEM_COUNT))
              .map(items -> GroupSigner.signGroup(host, TwinFork.PADDING_GATEWAY, items))
              .toList();
      script.runUntil(() -> host.getReplica().getSubmissionCapacity() >= BATCH_ENTRY_COUNT);
      Entries.submitEntries(host, groups);
      script.runUntil(() -> Entries.findHeight(host, groups.getLast().getContent(0)) >= 0);
    }
  }
}
