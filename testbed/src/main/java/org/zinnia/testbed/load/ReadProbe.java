package org.zinnia.testbed.load;

import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.testbed.record.GatewayRecord;
import org.zinnia.testbed.record.WallClock;
import org.zinnia.testbed.scenario.ClusterShape;

/** Reads the balances of busy accounts from random replicas, so that the checker can test reads. */
record ReadProbe(ClusterShape shape, GatewayPool pool, GatewayRecorder recorder) {
  private static final int BUSY_ACCOUNT_COUNT = 16;

  /** Runs until it is interrupted. */
  void runReads(long intervalMillis) throws InterruptedException {
    while (true) {
      Thread.sleep(ThreadLocalRandom.current().nextLong(2 * intervalMillis));
      Thread.startVirtualThread(this::readBalance);
    }
  }

  private void readBalance() {
    RandomGenerator random = ThreadLocalRandom.current();
    int gateway = pool.getGateways()[random.nextInt(pool.getGateways().length)];
    int bank = shape.getBank(gateway);
    int account =
        bank
            + shape.replicaCount()
                * random.nextInt(Math.min(BUSY_ACCOUNT_COUNT, shape.countAccounts(bank)));
    int replica = random.nextInt(shape.replicaCount());
    long requestMicros = WallClock.getMicros();
    Wire.GetAccountResponse response;
    try {
      response =
          pool.createQueryClient(gateway).atBank(replica).getAccount(shape.toAccountId(account));
    } catch (UnavailableException | InvalidDataException | RejectedExecutionException exception) {
      // The replica is down, cut off, syncing or malicious, or the load has ended. No promise
      // covers that.
      return;
    }
    Wire.ReplicaView view = response.getView();
    recorder.writeRecord(
        new GatewayRecord.BalanceRead(
            WallClock.getMicros(),
            requestMicros,
            replica,
            account,
            response.hasAccount() ? response.getAccount().getBalance() : -1,
            view.getEpoch(),
            view.getHeight(),
            view.getStale()));
  }
}
