package org.zinnia.node.gateway.common;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.zinnia.client.grpc.Wire;
import org.zinnia.node.host.ReplicaHost;

/**
 * The result of {@link ReplicaHost#confirmRead} for one call.
 *
 * @param epoch the epoch in which a quorum has confirmed the read, or -1. The read runs later, and
 *     an epoch change in between can take the commit certificate away.
 */
public record ReadConfirmation(int epoch) {
  private static final ReadConfirmation FAILED = new ReadConfirmation(-1);

  /** The future does not complete if the replica is discarded meanwhile. */
  public static CompletableFuture<ReadConfirmation> confirmRead(ReplicaHost host) {
    return host.confirmRead()
        .thenApply(
            isConfirmed ->
                isConfirmed ? new ReadConfirmation(host.getHead().history().getEpoch()) : FAILED);
  }

  /** Like {@link #confirmRead}, and fails after a timeout in real time. */
  public static CompletableFuture<ReadConfirmation> confirmWithinTimeout(ReplicaHost host) {
    return confirmRead(host)
        .completeOnTimeout(FAILED, ReplicaHost.CONFIRMATION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Marks the view of {@code response} as stale, unless it is of the confirmed epoch. */
  @SuppressWarnings("unchecked") // The builder of a message builds a message of the same type.
  public <T extends Message> T markResponse(T response) {
    FieldDescriptor field = response.getDescriptorForType().findFieldByName("view");
    Wire.ReplicaView view = (Wire.ReplicaView) response.getField(field);
    return view.getEpoch() == epoch
        ? response
        : (T) response.toBuilder().setField(field, ReplicaViews.markUnconfirmed(view)).build();
  }
}
