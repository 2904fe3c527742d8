package org.zinnia.testbed.replica;

import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.record.WallClock;

/** Makes this replica decline to lead until one of {@code nextLeaders} leads. */
record LeadHandover(ReplicaHost host, BankSet nextLeaders) {
  private static final long POLL_MILLIS = 20;

  /** If none has led by then, the check that the attack happened fails. */
  private static final long TIMEOUT_MICROS = 15_000_000;

  void declineUntilReplaced() throws InterruptedException {
    long deadlineMicros = WallClock.getMicros() + TIMEOUT_MICROS;
    while (pollDeclining(WallClock.getMicros() < deadlineMicros)) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  private boolean pollDeclining(boolean isInTime) {
    return host.callReplica(
            replica -> {
              boolean isDeclining = isInTime && !nextLeaders.contains(replica.getStatus().leader());
              replica.setDeclining(isDeclining);
              return isDeclining;
            })
        .exceptionally(_ -> false)
        .join();
  }
}
