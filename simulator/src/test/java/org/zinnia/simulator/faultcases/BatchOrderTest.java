package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.message.DisseminationMessage.BatchMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.world.Host;

/** The lanes of batches are unordered, but an origin's batches must execute in its order. */
class BatchOrderTest {
  private static final int BATCH_COUNT = 8;

  private final ScriptedCluster script = new ScriptedCluster(7, BankSet.EMPTY);
  private final List<Digest> submitted = new ArrayList<>();

  /** The leader receives the delayed batches from their origin, or fetches them first. */
  @ParameterizedTest(name = "delayMillis={0}")
  @ValueSource(ints = {60, 250, 5_000})
  void keepsTheOrderIfEverySecondBatchReachesTheLeaderLate(int delayMillis) {
    script.simulation.runUntilCommitted(2);
    int leader = script.getStatus(0).leader();
    Host origin = script.getHost((leader + 1) % 7);
    script.delayMessages(
        delayMillis,
        (_, receiver, message) -> {
          if (receiver.getBank() == leader
              && message instanceof BatchMessage sent
              && !sent.isRequested()) {
            submitted.add(sent.batch().getDigest());
            return submitted.size() % 2 == 1;
          }
          return false;
        });

    for (int number = 0; number < BATCH_COUNT; number++) {
      var transfer = Entries.createTransfer(Ids.createGatewayId(0, 1), number, 1, 10);
      Entries.submitEntries(origin, List.of(Entries.signEntry(origin, 0, transfer)));
      script.simulation.runFor(20);
    }
    script.runUntil(() -> listCommittedDigests().size() == BATCH_COUNT);

    assertThat(listCommittedDigests()).isEqualTo(submitted);
  }

  @Test
  void commitsADueBatchWhosePredecessorNeverArrives() {
    script.simulation.runUntilCommitted(2);
    int leader = script.getStatus(0).leader();
    int originBank = (leader + 1) % 7;
    Host origin = script.getHost(originBank);
    script.rewriteMessages(
        BankSet.of(originBank),
        message ->
            message instanceof BatchMessage sent
                ? new BatchMessage(sent.batch(), sent.isRequested(), Digest.ZERO)
                : message);
    var transfer = Entries.createTransfer(Ids.createGatewayId(0, 1), 0, 1, 10);
    Entries.submitEntries(origin, List.of(Entries.signEntry(origin, 0, transfer)));

    script.simulation.runFor(250);
    assertThat(listCommittedDigests()).isEmpty();
    script.simulation.runFor(750);
    assertThat(listCommittedDigests()).hasSize(1);
    assertThat(script.getStatus(0).leader()).isEqualTo(leader);
  }

  private List<Digest> listCommittedDigests() {
    return LongStream.rangeClosed(1, script.getHeight(0))
        .mapToObj(script.getHost(0).getDisk()::getCommittedBlock)
        .flatMap(block -> block.batches().stream())
        .map(Batch::getDigest)
        .toList();
  }
}
