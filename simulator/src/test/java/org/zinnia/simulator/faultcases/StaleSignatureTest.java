package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.KeyPossession;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.FakeSignatures;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.SimulatedConsortium;

/** One bank sends many entries under a key that no replica knows when their batches arrive. */
class StaleSignatureTest {
  private static final int ADMIN = Ids.createAdminId(0);
  private static final int BATCH_COUNT = 12;
  private static final int BATCH_SIZE = 2_048;
  private static final ReplicaConfig LARGE_POOL_CONFIG =
      new ReplicaConfig(150, 400, 1_500, 300, 2_000, 400, 4_096, 16 << 20);

  private final ScriptedCluster script =
      new ScriptedCluster(new ClusterOptions(1, 4, BankSet.EMPTY, LARGE_POOL_CONFIG, 30, true));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void verifiesFewOfThemOnTheCoreThread(boolean rotatesAdminKey) {
    script.simulation.runUntilCommitted(2);
    int sender = rotatesAdminKey ? ADMIN : Ids.createGatewayId(0, 9);
    SigningKey key = FakeSignatures.createKey("new key");
    List<Group> entries = new ArrayList<>();
    List<Operation> operations =
        rotatesAdminKey
            ? KeyPossession.createRotation(script.cluster.getGenesisHistory().getChainId(), 0, key)
            : List.of(new Operation.RegisterGateway(sender, key.getPublicKey()));
    for (Operation operation : operations) {
      entries.add(
          signEntry(
              new EntryContent(ADMIN, entries.size(), operation),
              SimulatedConsortium.getGatewayKey(ADMIN)));
    }
    for (int number = entries.size(); number < BATCH_COUNT * BATCH_SIZE; number++) {
      entries.add(signEntry(Entries.createContent(sender, number, new Operation.Cancel()), key));
    }
    script.delayMessages(200, (_, _, message) -> message instanceof OrderingMessage.Proposal);
    // The batches fill more than one block.
    for (int index = 0; index < BATCH_COUNT; index++) {
      Host origin = script.getHost(index % 4);
      Batch batch =
          Batch.of(
              0, origin.getBank(), entries.subList(index * BATCH_SIZE, (index + 1) * BATCH_SIZE));
      origin.getReplica().getGatewayKeys().checkSignatures(batch);
      origin.callReplica(replica -> assertThat(replica.submitBatch(batch)).isTrue());
      if (index == 0) {
        script.runUntil(
            () ->
                script.cluster.getHonestHosts().stream()
                    .allMatch(host -> host.getReplica().isBatchKnown(batch.getDigest())));
      }
    }

    script.runUntil(
        () ->
            script.cluster.getHonestHosts().stream()
                .allMatch(
                    host -> Entries.findReceipt(host, entries.getLast().getContent(0)) != null));

    for (Host host : script.cluster.getHonestHosts()) {
      assertThat(host.getReplica().getStatus().entryCount()).isGreaterThan(BATCH_SIZE);
      assertThat(host.getReplica().getGatewayKeys().getInlineCheckCount())
          .isEqualTo(LedgerLimits.MAXIMUM_NEW_KEY_ENTRIES_PER_BANK_AND_BLOCK);
    }
  }

  @Test
  void verifiesInTheBackgroundABatchThatWasNotCheckedOnArrival() {
    script.simulation.runUntilCommitted(2);
    List<Group> entries = new ArrayList<>();
    for (int number = 0; number < BATCH_SIZE; number++) {
      entries.add(
          signEntry(
              new EntryContent(ADMIN, number, new Operation.Cancel()),
              SimulatedConsortium.getGatewayKey(ADMIN)));
    }
    Batch batch = Batch.of(0, 0, entries);
    Host host = script.getHost(0);
    host.callReplica(replica -> assertThat(replica.submitBatch(batch)).isTrue());

    script.runUntil(() -> host.createReader().findReceipt(ADMIN, BATCH_SIZE - 1) != null);

    assertThat(host.getReplica().getGatewayKeys().getInlineCheckCount()).isZero();
  }

  private Group signEntry(EntryContent content, SigningKey key) {
    return Group.sign(
        script.cluster.getGenesisHistory().getChainId(), 0, Horizon.ZERO, content, key);
  }
}
