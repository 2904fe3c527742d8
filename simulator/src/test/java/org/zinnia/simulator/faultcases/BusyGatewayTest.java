package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.Submission;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.gateway.GatewayNetwork;
import org.zinnia.simulator.gateway.LibraryClients;
import org.zinnia.simulator.world.ClusterOptions;

/** A client sends 1,500 transfers a second, and replica 6 forges its responses. */
class BusyGatewayTest {
  private static final Operation TRANSFER =
      new Operation.Transfer(
          Ids.createAccountId(0, 0), Ids.createAccountId(1, 1), 1, new UUID(0, 0));

  private final List<Submission> submissions = new ArrayList<>();
  private ScriptedCluster script;
  private GatewayClient client;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void getsTheLoggedResultOfEachTransferThroughACrashAPauseAndAnEpochChange(long seed) {
    script =
        new ScriptedCluster(
            new ClusterOptions(
                seed,
                7,
                BankSet.of(6),
                ClusterOptions.DEFAULT_CONFIG,
                30,
                /* isEncodingMessages= */ false,
                /* governance= */ null,
                /* hasLibraryClients= */ true,
                /* retention= */ null));
    script.simulation.runUntilCommitted(2);
    GatewayNetwork network = new GatewayNetwork(script.cluster);
    network.endFaults();
    client = LibraryClients.openClient(network, 0);

    submitTransfers(2_000);
    script.getHost(0).crashReplica();
    submitTransfers(500);
    script.getHost(1).pauseReplica(3_000);
    submitTransfers(1_000);
    script.getHost(0).startReplica();
    script.runUntil(() -> submissions.stream().allMatch(Submission::isSavedResultDone));
    submitTransfers(200);
    script.freezeEpoch();
    submitTransfers(500);
    script.runUntil(() -> submissions.stream().allMatch(Submission::isFinalResultDone));

    Set<Integer> origins = new HashSet<>();
    var store = script.getHost(2).getDisk();
    for (Submission submission : submissions) {
      Receipt receipt = submission.getFinal().join().receipt();
      var block = store.getBlock(store.getCommittedId(receipt.blockProof().header().height()));
      assertThat(receipt.content()).isEqualTo(submission.getContent());
      assertThat(receipt.blockProof().header()).isEqualTo(block.getHeader());
      block.batches().forEach(batch -> origins.add(batch.getOrigin()));
    }
    assertThat(origins).hasSizeGreaterThan(3);
    assertThat(script.getStatus(2).entryCount()).isEqualTo(submissions.size());
  }

  private void submitTransfers(long durationMillis) {
    for (long offsetMillis = 0; offsetMillis < durationMillis; offsetMillis += 2) {
      for (int count = 0; count < 3; count++) {
        submissions.add(client.submit("key-" + submissions.size(), TRANSFER, Instant.EPOCH));
      }
      script.simulation.runFor(2);
    }
  }
}
