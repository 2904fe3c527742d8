package org.zinnia.client.submit;

import io.grpc.Status;
import java.util.function.Consumer;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.connection.ShapedCall;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.committee.ReplicaIdentity;

/**
 * A SubmitTransfers stream on its own connection, and what its replica has claimed and delivered.
 */
final class SubmitStream {

  final int bank;
  final ReplicaIdentity replica;
  final ReceiptLatency latency = new ReceiptLatency();

  private final ShapedCall<Wire.SubmitRequest, Wire.SubmitResponse> call;

  /** Assumed until the first response, so that a new connection costs no extra round trip. */
  boolean isWritable = true;

  /** The replica's last claim, which is ACTIVE until its first response. */
  Wire.ReplicaState state = Wire.ReplicaState.REPLICA_STATE_ACTIVE;

  /** Whether the replica is not writable, but takes entries for the end of its replay. */
  boolean holdsEntries;

  /** What the replica reported last; unverified. */
  boolean isFinalityDelayed;

  /** Whether the replica claims to serve more than its share of the gateways. */
  boolean isOverCapacity;

  /** The height of the last verified receipt of an entry. */
  long receiptHeight;

  long lastReceiptMillis;

  private long lastRequestMillis;

  /** Rises when a refusal makes the client send entries again. */
  int round = 1;

  /** How often the replica has stopped being writable since its last receipt. */
  int interruptionCount;

  SubmitStream(
      Caller caller, int bank, Consumer<Wire.SubmitResponse> onResponse, Consumer<Status> onClose) {
    RuntimeCore runtime = caller.getRuntime();
    this.bank = bank;
    replica = runtime.getReplica(bank);

    call =
        new ShapedCall<>(
            runtime.getTransport().createSubmitCall(replica, caller.getLoop()),
            caller,
            bank,
            onResponse,
            onClose);
    call.start(caller.createHeaders(replica));
    call.send(
        Wire.SubmitRequest.newBuilder()
            .setKnownEpoch(runtime.getHistory().getEpoch())
            .setFormatVersion(Limits.FORMAT_VERSION)
            .setWithFinalProofs(true)
            .setWithPackedResults(true)
            .build());
  }

  boolean acceptsEntries() {
    return isWritable || holdsEntries;
  }

  long getNextRequestMillis() {
    return lastRequestMillis + latency.getRequestIntervalMillis();
  }

  void sendRequest(Wire.SubmitRequest request, long nowMillis) {
    lastRequestMillis = nowMillis;
    call.send(request);
  }

  void close() {
    call.cancel();
  }
}
