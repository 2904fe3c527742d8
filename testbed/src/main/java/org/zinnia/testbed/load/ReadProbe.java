package org.zinnia.testbed.load;

import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.record.WallClock;
import org.zinnia.testbed.scenario.ClusterShape;

/** Reads busy accounts and gateways from random replicas, so that the checker can test reads. */
record ReadProbe(ClusterShape shape, GatewayPool pool, GatewayRecorder recorder) {
  private static final int BUSY_ACCOUNT_COUNT = 16;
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
    int replica = random.nextInt(shape.replicaCount());
    try {
      TrafficRecord read =
          random.nextInt(4) == 0 ? readGateway(gateway, replica) : readBalance(gateway, replica);
      if (read != null) {
        recorder.writeRecord(read);
      }
    } catch (UnavailableException | InvalidDataException | RejectedExecutionException exception) {
      // The replica is down, cut off, syncing or malicious, or the load has ended. No promise
      // covers that.
    }
  }

  private TrafficRecord readBalance(int gateway, int replica) {
    int bank = shape.getBank(gateway);
    int account =
        bank
            + shape.replicaCount()
                * ThreadLocalRandom.current()
                    .nextInt(Math.min(BUSY_ACCOUNT_COUNT, shape.countAccounts(bank)));
    long requestMicros = WallClock.getMicros();
    QueryClient client = pool.createQueryClient(gateway).atBank(replica);
    Wire.GetAccountResponse response = client.getAccount(shape.toAccountId(account));
    Wire.ReplicaView view = response.getView();
    // A cut-off replica also marks its newest state as stale. That is checked like a current one.
    boolean isOfCheckpoint =
        view.getStale()
            && (!CUT_OFF_STATES.contains(view.getState())
                || view.getHeight() == client.getStatus().getCheckpointHeight());
    return new TrafficRecord.BalanceRead(
        WallClock.getMicros(),
        requestMicros,
        replica,
        account,
        response.hasAccount() ? response.getAccount().getBalance() : -1,
        view.getEpoch(),
        view.getHeight(),
        isOfCheckpoint);
  }

  private @Nullable TrafficRecord readGateway(int gateway, int replica) {
    long requestMicros = WallClock.getMicros();
    Wire.GetGatewayResponse response =
        pool.createQueryClient(gateway).atBank(replica).getGateway(shape.toGatewayId(gateway));
    long usedCount =
        response.getGatewaysList().stream()
            .flatMap(state -> state.getUsedSequencesList().stream())
            .mapToLong(interval -> interval.getEnd() - interval.getStart())
            .sum();
    Wire.ReplicaView view = response.getView();
    // Only in these states can a stale answer be the replica's newest state, not a checkpoint.
    if (view.getStale() && CUT_OFF_STATES.contains(view.getState())) {
      return null;
    }
    return new TrafficRecord.GatewayRead(
        WallClock.getMicros(),
        requestMicros,
        replica,
        gateway,
        usedCount,
        view.getEpoch(),
        view.getHeight(),
        view.getStale());
  }
}
