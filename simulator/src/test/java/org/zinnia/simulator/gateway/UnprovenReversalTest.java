package org.zinnia.simulator.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.client.EventFeed;
import org.zinnia.client.EventId;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.GatewayListener;
import org.zinnia.client.LostBranchException;
import org.zinnia.client.QueryClient;
import org.zinnia.client.Submission;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.GovernancePlan;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.SimulatedConsortium;

/**
 * Five honest replicas save a transfer and are destroyed. Three fresh seats and a waiver close the
 * epoch without it, so no replica holds its block and no key can be proven faulty.
 */
class UnprovenReversalTest {
  private static final long TIMEOUT_MILLIS = 120_000;
  private static final BankSet INTACT = BankSet.of(0, 1);
  private static final BankSet DESTROYED = BankSet.of(2, 3, 4, 5, 6);
  private static final Operation TRANSFER =
      new Operation.Transfer(
          Ids.createAccountId(2, 0),
          Ids.createAccountId(1, 1),
          10,
          /* reference= */ new UUID(0, 0));

  private final Simulation simulation =
      new Simulation(
          new ClusterOptions(
              1,
              7,
              BankSet.EMPTY,
              ClusterOptions.DEFAULT_CONFIG,
              30,
              /* isEncodingMessages= */ false,
              new GovernancePlan(BankSet.of(2, 3, 4), /* hasWaiver= */ true),
              /* hasLibraryClients= */ true,
              /* retention= */ null));
  private final GatewayNetwork network = new GatewayNetwork(simulation.getCluster());
  private final ClientProcess process = new ClientProcess(network, () -> 0);
  private final List<ReversalProof> reversals = new ArrayList<>();
  private final Map<EventId, Long> bookedHeights = new HashMap<>();
  private Wire.EventCursor cursor = Wire.EventCursor.getDefaultInstance();
  private EventFeed feed;
  private boolean hasLostBranchException;

  @Test
  void reportsTheReversalAndSubmitsTheTransferAgain() {
    Submission submission = saveTransfer();
    Receipt saved = submission.getCurrentResult().receipt();

    replaceDestroyedReplicas();

    assertThat(simulation.tryRunUntil(() -> submission.getFinal().isDone(), TIMEOUT_MILLIS))
        .as("the submission has a final result")
        .isTrue();
    Receipt current = submission.getFinal().join().receipt();
    assertThat(current.getEpoch()).isPositive();
    assertThat(current.content()).isEqualTo(saved.content());
    assertThat(current.outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(reversals).extracting(EventId::of).containsExactly(EventId.of(saved));
  }

  @Test
  void reportsTheReversalToARevokedGateway() {
    Receipt saved = saveTransfer().getCurrentResult().receipt();
    replaceDestroyedReplicas();
    int adminId = Ids.createAdminId(2);
    Group revocation =
        Group.sign(
            process.getRuntime().getHistory().getChainId(),
            2,
            Horizon.ZERO,
            new EntryContent(adminId, 0, new Operation.RevokeGateway(saved.content().gatewayId())),
            SimulatedConsortium.getGatewayKey(adminId));

    simulation
        .getHost(0)
        .callReplica(
            replica ->
                assertThat(replica.submitBatch(Batch.of(2, 0, List.of(revocation)))).isTrue());
    simulation.runUntil(() -> !reversals.isEmpty(), TIMEOUT_MILLIS);

    assertThat(reversals).extracting(EventId::of).containsExactly(EventId.of(saved));
    assertThat(reversals.getFirst().current()).isNull();
  }

  /**
   * Bank 1 keeps its replica, and bank 2 gets a fresh seat. Only a reopened feed lacks the event's
   * receipt.
   */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void withdrawsTheEventsOfTheLostBranchAndResumesTheFeed(int bank, boolean reopensFeed) {
    Submission submission = saveTransfer();
    EventId displaced = EventId.of(submission.getCurrentResult().receipt());
    openFeed(bank);
    pollFeed(bank);
    simulation.runUntil(() -> bookedHeights.containsKey(displaced), TIMEOUT_MILLIS);
    if (reopensFeed) {
      feed.close();
      openFeed(bank);
    }

    replaceDestroyedReplicas();

    assertThat(simulation.tryRunUntil(() -> !bookedHeights.containsKey(displaced), TIMEOUT_MILLIS))
        .as("the displaced event is withdrawn")
        .isTrue();
    simulation.runUntil(
        () -> submission.getFinal().isDone() && bookedHeights.size() == 2, TIMEOUT_MILLIS);
    assertThat(bookedHeights).containsKey(EventId.of(submission.getFinal().join().receipt()));
    assertThat(hasLostBranchException).isEqualTo(reopensFeed);
  }

  /** One earlier transfer is final. */
  private Submission saveTransfer() {
    network.endFaults();
    simulation.runUntilCommitted(3);
    var listener =
        new GatewayListener() {
          @Override
          public void onReversal(Submission submission, ReversalProof proof) {
            reversals.add(proof);
          }
        };
    GatewayClient client =
        GatewayClient.builder(
                process.getRuntime(),
                ClientProcess.createCredentials(SimulatedConsortium.getLibraryGatewayId(2, 0)))
            .setListener(listener)
            .open();
    simulation.runUntil(
        client.submit("first", TRANSFER, Instant.EPOCH).getFinal()::isDone, TIMEOUT_MILLIS);
    simulation.runFor(2 * ClusterOptions.DEFAULT_CONFIG.checkpointIntervalMillis());
    var cluster = simulation.getCluster();
    simulation
        .getNetwork()
        .partitionHosts(cluster.getHosts(INTACT), cluster.getHosts(DESTROYED), false);
    simulation.runFor(10_000);
    Submission submission = client.submit("order", TRANSFER, Instant.EPOCH);
    simulation.runUntil(submission.getSaved()::isDone, TIMEOUT_MILLIS);
    return submission;
  }

  private void replaceDestroyedReplicas() {
    simulation.getCluster().getHosts(DESTROYED).forEach(Host::crashReplica);
    var driver = simulation.getGovernanceDriver();
    driver.submitChange(
        0, IntStream.of(2, 3, 4).mapToObj(bank -> driver.addCleanMachine(bank, 0)).toList());
    driver.submitWaiver(0, BankSet.of(0, 1, 2, 3, 4));
    waitUntilWritable(1);
    // Finality needs six seats.
    driver.submitChange(
        1, IntStream.of(5, 6).mapToObj(bank -> driver.addCleanMachine(bank, 1)).toList());
    waitUntilWritable(2);
    assertThat(simulation.getMonitor().getProvenBanks()).isEqualTo(BankSet.EMPTY);
  }

  private void waitUntilWritable(int epoch) {
    simulation.runUntil(
        () -> simulation.getStatus(0).epoch() == epoch && simulation.getStatus(0).isWritable(),
        TIMEOUT_MILLIS);
  }

  private void openFeed(int bank) {
    feed =
        new QueryClient(
                process.getRuntime(),
                ClientProcess.createCredentials(SimulatedConsortium.getLibraryGatewayId(bank, 1)))
            .watchEvents(cursor, true);
  }

  private void pollFeed(int bank) {
    process.scheduleAfter(20, () -> pollFeed(bank));
    try {
      EventFeed.Batch batch = feed.pollBatch();
      if (batch != null) {
        batch.reversals().forEach(reversal -> bookedHeights.remove(EventId.of(reversal)));
        batch
            .transfers()
            .forEach(
                receipt ->
                    bookedHeights.put(EventId.of(receipt), receipt.blockProof().header().height()));
        cursor = batch.cursor();
      }
    } catch (LostBranchException exception) {
      hasLostBranchException = true;
      bookedHeights.values().removeIf(height -> height > exception.getHeight());
      cursor = exception.getCursor();
      feed.close();
      openFeed(bank);
    } catch (UnavailableException _) {
      // The next poll tries every replica again.
    } catch (InterruptedException exception) {
      throw new AssertionError(exception);
    }
  }
}
