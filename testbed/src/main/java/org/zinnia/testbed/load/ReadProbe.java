package org.zinnia.testbed.load;

import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.record.WallClock;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Order;
import org.zinnia.testbed.scenario.Scenario;

/**
 * Reads busy accounts and recent orders from random replicas, so that the checker can test reads.
 */
record ReadProbe(Scenario scenario, GatewayPool pool, GatewayRecorder recorder) {
  private static final int BUSY_ACCOUNT_COUNT = 16;
  private static final int RECENT_ORDER_COUNT = 16;
  private static final Set<Wire.ReplicaState> CUT_OFF_STATES =
      Set.of(Wire.ReplicaState.REPLICA_STATE_NO_QUORUM, Wire.ReplicaState.REPLICA_STATE_EXCLUDED);

  /** Runs until it is interrupted. */
  void runReads(long intervalMillis) throws InterruptedException {
    while (true) {
      Thread.sleep(ThreadLocalRandom.current().nextLong(2 * intervalMillis));
      Thread.startVirtualThread(this::recordRead);
    }
  }

  private void recordRead() {
    RandomGenerator random = ThreadLocalRandom.current();
    int gateway = pool.getGateways()[random.nextInt(pool.getGateways().length)];
    int replica = random.nextInt(scenario.shape().replicaCount());
    try {
      TrafficRecord read =
          random.nextInt(5) == 0 ? lookUpOrder(gateway, replica) : readBalance(gateway, replica);
      if (read != null) {
        recorder.writeRecord(read);
      }
    } catch (UnavailableException | InvalidDataException | RejectedExecutionException exception) {
      // The replica is down, cut off, syncing or malicious, or the load has ended. No promise
      // covers that.
    }
  }

  private TrafficRecord readBalance(int gateway, int replica) {
    ClusterShape shape = scenario.shape();
    int bank = shape.getBank(gateway);
    int account =
        bank
            + shape.replicaCount()
                * ThreadLocalRandom.current()
                    .nextInt(Math.min(BUSY_ACCOUNT_COUNT, shape.countAccounts(bank)));
    long requestMicros = WallClock.getMicros();
    QueryClient client = pool.createQueryClient(gateway).atBank(replica);
    Wire.GetAccountResponse response = client.getAccount(shape.toAccountId(account));
    TrafficRecord.ReadView view = describeView(response.getView(), client);
    long balance = response.hasAccount() ? response.getAccount().getBalance() : -1;
    return new TrafficRecord.BalanceRead(
        WallClock.getMicros(), requestMicros, replica, view, account, balance);
  }

  private @Nullable TrafficRecord lookUpOrder(int gateway, int replica) {
    if (scenario.getMaliciousReplicas().contains(replica)) {
      return null;
    }
    Order order =
        pool.getRecentOrder(gateway, ThreadLocalRandom.current().nextInt(RECENT_ORDER_COUNT));
    PaymentLookup lookup =
        pool.createQueryClient(gateway).atBank(replica).findPayment(order.computeId());
    return new TrafficRecord.Lookup(
        WallClock.getMicros(), gateway, order.number(), lookup.height(), lookup.receipt() != null);
  }

  private static TrafficRecord.ReadView describeView(Wire.ReplicaView view, QueryClient client) {
    return new TrafficRecord.ReadView(
        view.getEpoch(),
        view.getHeight(),
        view.getStale(),
        CUT_OFF_STATES.contains(view.getState()) ? client.getStatus().getCheckpointHeight() : -1);
  }
}
