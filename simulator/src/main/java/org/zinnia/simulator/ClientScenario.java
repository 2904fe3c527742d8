package org.zinnia.simulator;

import java.util.List;
import java.util.stream.IntStream;
import org.zinnia.simulator.gateway.FeedConsumer;
import org.zinnia.simulator.gateway.GatewayNetwork;
import org.zinnia.simulator.gateway.LookupProbe;
import org.zinnia.simulator.gateway.Payer;
import org.zinnia.simulator.invariant.ClientAudit;
import org.zinnia.simulator.invariant.FinalAudit;
import org.zinnia.simulator.invariant.Invariant;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.SimulatedConsortium;

/** The payer, the lookups and the feed consumer of one run, and their audit. */
final class ClientScenario implements AutoCloseable {
  private static final long AUDIT_INTERVAL_MILLIS = 1_000;
  private static final long COMPLETION_MILLIS = 240_000;

  private final Simulation simulation;
  private final GatewayNetwork network;
  private final Payer payer;
  private final LookupProbe probe;

  /** One for each honest trading bank. A feed cannot detect the omissions of its own replica. */
  private final List<FeedConsumer> feedConsumers;

  ClientScenario(Simulation simulation) {
    this.simulation = simulation;
    Cluster cluster = simulation.getCluster();
    network = new GatewayNetwork(cluster);
    payer = new Payer(network);
    probe = new LookupProbe(network);
    feedConsumers =
        IntStream.range(0, SimulatedConsortium.TRADING_BANK_COUNT)
            .filter(cluster.getHonestBanks()::contains)
            .mapToObj(bank -> new FeedConsumer(network, bank))
            .toList();
  }

  void endFaults() {
    network.endFaults();
    payer.stopOrders();
    feedConsumers.forEach(FeedConsumer::stopCrashes);
  }

  /** The honest replicas must have converged. */
  void auditClients() {
    probe.stop();
    boolean hasFinality =
        new FinalAudit(simulation.getCluster(), simulation.getMonitor()).isFinalityRequired();
    ClusterOptions options = simulation.getCluster().getOptions();
    boolean isCompletionPromised = Invariant.BOOKS_EQUAL_THE_LEDGER.isPromised(options);
    long deadlineMillis = simulation.getTimeMillis() + COMPLETION_MILLIS;
    while (isCompletionPromised
        && !isComplete(hasFinality)
        && simulation.getTimeMillis() < deadlineMillis) {
      simulation.runFor(AUDIT_INTERVAL_MILLIS);
    }
    ClientAudit audit = createAudit();
    audit.checkOrders(payer);
    audit.checkReads(payer);
    audit.checkProbe(probe);
    if (isCompletionPromised) {
      feedConsumers.forEach(feedConsumer -> audit.checkBooks(feedConsumer, hasFinality));
    }
    if (isCompletionPromised && hasFinality) {
      audit.checkNoOrderIsOpen(payer);
    }
  }

  @Override
  public void close() {
    payer.close();
  }

  private boolean isComplete(boolean hasFinality) {
    ClientAudit audit = createAudit();
    return (!hasFinality || payer.listOpenRequests().isEmpty())
        && feedConsumers.stream()
            .allMatch(feedConsumer -> audit.findDifference(feedConsumer, hasFinality) == null);
  }

  private ClientAudit createAudit() {
    return new ClientAudit(simulation.getCluster());
  }
}
