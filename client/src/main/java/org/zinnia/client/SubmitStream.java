package org.zinnia.client;

import io.grpc.Status;
import java.util.function.Consumer;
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

  SendWindow window = new SendWindow();

  /** Assumed until the first response, so that a new connection costs no extra round trip. */
  boolean isWritable = true;

  long lastReceiptMillis;
  long lastLookupAnswerMillis;

  private long lastRequestMillis;

  /** Rises when a refusal makes the client send everything again, from the lowest number on. */
  int round = 1;

  /** How often the replica has stopped being writable since its last receipt. */
  int interruptionCount;

  SubmitStream(
      Caller caller, int bank, Consumer<Wire.SubmitResponse> onResponse, Consumer<Status> onClose) {
    ClientRuntime runtime = caller.getRuntime();
    this.bank = bank;
    replica = runtime.findReplica(bank);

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
            .setWithWinnerPaths(true)
            .build());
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
