package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.simulator.world.Host;

/** A replica takes batches once it has derived the replay, before that is committed. */
class EarlyBatchTest {
  private static final BankSet HONEST = BankSet.of(0, 1, 2, 3);
  private static final int GATEWAY_ID = Ids.createGatewayId(0, 1);
  private static final EntryContent DISPLACED = Entries.createTransfer(GATEWAY_ID, 0, 2, 30);
  private static final EntryContent NEW = Entries.createTransfer(GATEWAY_ID, 1, 2, 40);

  private final ScriptedCluster script = TwinFork.createCluster();
  private final TwinFork fork = TwinFork.startFork(script);
  private final Host host = script.getHost(TwinFork.WINNER);

  @BeforeEach
  void healFork() {
    Entries.saveEntry(script, TwinFork.DISPLACED, DISPLACED);
    fork.healFork();
  }

  @Test
  void executesAnEarlyBatchAfterTheReplay() {
    script.dropMessages(
        (_, _, message) ->
            message instanceof OrderingMessage.VoteMessage(var vote)
                && vote.statement().epoch() == 1
                && vote.statement().instance() == Instance.MAIN
                && vote.statement().kind() == StatementKind.COMMIT);
    script.runUntilAll(HONEST, ReplicaStatus::isReplayDerived);
    Batch resubmitted = createBatch(1, DISPLACED);
    host.getReplica().getGatewayKeys().checkSignatures(resubmitted);
    assertThat(host.getReplica().checkAdmission(resubmitted, 0)).isEqualTo(Outcome.SKIPPED_ID_USED);

    Entries.submitEntries(host, List.of(Entries.signEntry(host, 1, NEW)));
    script.simulation.runFor(500);
    assertThat(script.getStatus(TwinFork.WINNER).isStale()).isTrue();
    assertThat(Entries.findReceipt(host, NEW)).isNull();

    script.removeFilters();
    script.runUntil(() -> Entries.findReceipt(host, NEW) != null);
    BlockHeader replayed = Entries.findReceipt(host, DISPLACED).blockProof().header();
    assertThat(replayed.hasFlag(BlockHeader.REPLAY)).isTrue();
    assertThat(Entries.findReceipt(host, NEW).blockProof().header().height())
        .isGreaterThan(replayed.height());
    assertThat(Entries.getCreditedAmount(host, 2)).isEqualTo(70);
  }

  @Test
  void refusesBatchesUntilItHasDerivedTheReplay() {
    script.dropMessages(
        (_, receiver, message) ->
            receiver == host
                && (message instanceof SyncMessage.ContentResponse
                    || message instanceof SyncMessage.BlockResponse));
    script.runUntil(() -> script.getStatus(TwinFork.WINNER).isStale());
    assertRefusesBatch(0);

    script.runUntil(() -> script.getStatus(TwinFork.WINNER).epoch() == 1);
    script.simulation.runFor(500);
    assertRefusesBatch(1);
  }

  private void assertRefusesBatch(int epoch) {
    Batch batch = createBatch(epoch, NEW);
    host.callReplica(replica -> assertThat(replica.submitBatch(batch)).isFalse());
  }

  private Batch createBatch(int epoch, EntryContent content) {
    return Batch.of(epoch, host.getBank(), List.of(Entries.signEntry(host, epoch, content)));
  }
}
