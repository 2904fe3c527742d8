package org.zinnia.node.gateway.submit;

import org.zinnia.client.grpc.Limits;

/**
 * The lag that a replica tells its gateways, so that they can move before their next entry waits.
 * It changes in steps, because each change costs a message on every stream. Intake thread only.
 */
final class LagReport {
  private int lagMillis;

  int getLagMillis() {
    return lagMillis;
  }

  /** Returns whether the report has changed. {@code waitMillis} is that of the oldest batch. */
  boolean updateLag(long waitMillis) {
    int nextMillis =
        waitMillis > Limits.SLOW_WAIT_MILLIS ? Math.clamp(waitMillis, 0, Integer.MAX_VALUE) : 0;
    boolean hasChanged = Math.abs(nextMillis - lagMillis) > lagMillis / 4;
    lagMillis = hasChanged ? nextMillis : lagMillis;
    return hasChanged;
  }
}
