package org.zinnia.testbed.load;

import java.util.BitSet;
import java.util.Map;
import org.zinnia.client.GatewayClient;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.record.WallClock;

/** Records when the status of each client shows delayed finality. */
record FinalityProbe(Map<Integer, GatewayClient> clients, GatewayRecorder recorder) {
  private static final long POLL_MILLIS = 100;

  /** Runs until it is interrupted. */
  void recordStatuses() throws InterruptedException {
    BitSet delayedGateways = new BitSet();
    while (true) {
      Thread.sleep(POLL_MILLIS);
      clients.forEach(
          (gateway, client) -> {
            boolean isDelayed = client.getStatus().isFinalityDelayed();
            if (isDelayed != delayedGateways.get(gateway)) {
              delayedGateways.set(gateway, isDelayed);
              recorder.writeRecord(
                  new TrafficRecord.FinalityStatus(WallClock.getMicros(), gateway, isDelayed));
            }
          });
    }
  }
}
