package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.simulator.world.Host;

/** One holder alters what a results root does not cover. */
class ForgedContentTest {
  private static final BankSet HONEST = BankSet.of(0, 1, 2, 3);

  private final ScriptedCluster script = TwinFork.createCluster();
  private final TwinFork fork = TwinFork.startFork(script);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void refusesAContentOnlyBlockThatComesWithBatches(int entryEpoch) {
    saveTransfer(TwinFork.DISPLACED, 0, 30);
    BlockId winningId = saveTransfer(TwinFork.WINNER, 1, 40);
    fork.healFork();
    Set<Integer> attackedBanks = new HashSet<>();
    script.dropMessages(
        (sender, receiver, message) -> {
          if (message instanceof SyncMessage.ContentResponse(var firstId, var blocks, _)
              && blocks.stream()
                  .anyMatch(block -> block.getBlock().header().computeId().equals(winningId))
              && attackedBanks.add(receiver.getBank())) {
            script.injectMessage(
                sender.getBank(),
                BankSet.of(receiver.getBank()),
                new SyncMessage.BlockResponse(
                    firstId, blocks.stream().map(block -> forgeBlock(block, entryEpoch)).toList()));
            return true;
          }
          return false;
        });

    script.runUntilWritable(HONEST, 1);

    assertThat(attackedBanks).contains(2, 3);
    assertThat(script.getRejections()).anyMatch(line -> line.contains("content-only"));
    for (Host host : script.cluster.getHosts(HONEST)) {
      assertThat(Entries.getCreditedAmount(host, 2)).isEqualTo(70);
    }
  }

  private static FullBlock forgeBlock(CompactBlock encoded, int entryEpoch) {
    FullBlock block = encoded.decodeBlock();
    List<Batch> batches =
        block.batches().stream()
            .map(
                batch ->
                    Batch.of(
                        batch.getEpoch(),
                        3,
                        IntStream.range(0, batch.getGroupCount())
                            .mapToObj(batch::getGroup)
                            .map(
                                group ->
                                    new Group(
                                        entryEpoch,
                                        group.gatewayId(),
                                        Horizon.ZERO,
                                        group.items(),
                                        group.signature()))
                            .toList()))
            .toList();
    return new FullBlock(block.block(), batches);
  }

  private BlockId saveTransfer(int replica, int payerBank, long amount) {
    var content = Entries.createTransfer(Ids.createGatewayId(payerBank, 1), 0, 2, amount);
    return Entries.saveEntry(script, replica, content).blockProof().header().computeId();
  }
}
