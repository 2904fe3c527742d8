package org.zinnia.simulator.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.simulator.Clusters;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.world.SimulatedConsortium;

/** Admin entries in SubmitGovernance calls cannot take another bank's share of the batch pool. */
class AdminRelayQuotaTest {
  private final Simulation simulation = Clusters.startCluster(1, 7, BankSet.EMPTY);
  private final ReplicaApi api = new ReplicaApi(simulation.getHost(0));

  @BeforeEach
  void waitUntilWritable() {
    simulation.runUntil(() -> simulation.getStatus(0).isWritable(), 60_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 256})
  void admitsOtherBanksAfterAFloodOfCalls(int entryCount) {
    List<Entry> flood = signCancels(6, 1_100 + entryCount);
    for (int index = 0; index < 1_100; index++) {
      relayEntries(flood.subList(index, index + entryCount));
    }

    assertThat(api.replica.getSubmissionCapacity()).as("the submission window").isPositive();
    Batch batch = Batch.of(0, 0, List.of(Group.of(signCancels(5, 1).getFirst())));
    assertThat(api.host.callReplica(replica -> replica.submitBatch(batch)).join())
        .as("the pool takes another bank's batch")
        .isTrue();
    relayEntries(List.of(flood.getLast(), signCancels(4, 1).getFirst()));
    simulation.runUntil(() -> isCommitted(4, 0) && isCommitted(5, 0), 60_000);
  }

  @Test
  void chargesABankOnceForCopiesOfItsEntry() {
    List<Entry> entries = signCancels(5, 2);
    for (Entry other : signCancels(6, 100)) {
      relayEntries(List.of(entries.getFirst(), entries.getFirst(), other));
    }

    relayEntries(List.of(entries.getLast()));

    assertThat(simulation.tryRunUntil(() -> isCommitted(5, 1), 60_000)).isTrue();
  }

  @Test
  void takesTheRemainingEntriesWhenTheCallerPolls() {
    List<Entry> entries = signCancels(6, 40);
    for (int pollCount = 0; pollCount < 10; pollCount++) {
      entries.forEach(entry -> relayEntries(List.of(entry)));
      simulation.runFor(2_000);
    }

    assertThat(LongStream.range(0, 40)).allMatch(sequence -> isCommitted(6, sequence));
  }

  private boolean isCommitted(int bank, long sequence) {
    return api.chain
            .getResults()
            .findCommittedResult(EntryKey.of(Ids.createAdminId(bank), EntryId.ofSequence(sequence)))
        != null;
  }

  private void relayEntries(List<Entry> entries) {
    api.answerQuery(
        Wire.SubmitGovernanceRequest.newBuilder()
            .setAdminEntries(
                Wire.AdminEntries.newBuilder().addAllEntries(WireCodec.encodeValues(entries)))
            .build(),
        api.identifyCaller(null));
  }

  private List<Entry> signCancels(int bank, int entryCount) {
    int adminId = Ids.createAdminId(bank);
    return LongStream.range(0, entryCount)
        .mapToObj(
            sequence ->
                Entry.sign(
                    api.host.getHead().history().getChainId(),
                    0,
                    new EntryContent(adminId, sequence, new Operation.Cancel()),
                    SimulatedConsortium.getGatewayKey(adminId)))
        .toList();
  }
}
