package org.zinnia.node.gateway.submit;

import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.node.gateway.common.Refusals;

/**
 * The groups that a stream sent with one round number. After a refusal, the later ones must not be
 * batched, because they would overtake the refused entry. Thread-safe.
 */
final class Round {
  private record Refusal(long position, Wire.Refusal.Reason reason) {}

  /** 0 if the caller does not ask for its order to be kept. */
  final int number;

  private volatile @Nullable Refusal firstRefusal;

  Round(int number) {
    this.number = number;
  }

  /** Returns why the stream's group at {@code position} must not be batched, or null. */
  Wire.Refusal.@Nullable Reason findRefusalBefore(long position) {
    Refusal refusal = firstRefusal;
    return refusal != null && refusal.position < position ? refusal.reason : null;
  }

  synchronized void recordRefusal(long position, Wire.Refusal.Reason reason) {
    if (number > 0 && (firstRefusal == null || position < firstRefusal.position)) {
      firstRefusal = new Refusal(position, Refusals.getReasonOfLaterGroups(reason));
    }
  }
}
