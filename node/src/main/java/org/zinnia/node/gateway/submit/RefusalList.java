package org.zinnia.node.gateway.submit;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import org.zinnia.client.grpc.Wire;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.node.gateway.common.Refusals;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.protocol.codec.ByteWriter;

/** The refusals that wait for a stream's next response. Intake thread only. */
final class RefusalList {

  private record Kind(Wire.Refusal.Reason reason, int round, ReplicaState state) {}

  private final Map<Kind, ByteWriter> idsByKind = new LinkedHashMap<>();
  private final ByteWriter deferredIds = new ByteWriter();

  void addEntry(PendingEntry entry, Wire.Refusal.Reason reason, int round, ReplicaState state) {
    writeId(
        entry, idsByKind.computeIfAbsent(new Kind(reason, round, state), _ -> new ByteWriter()));
  }

  void addDeferredEntry(PendingEntry entry) {
    writeId(entry, deferredIds);
  }

  /**
   * {@code redirectMillis} is the pause that an overload refusal names instead of the usual one, or
   * 0.
   */
  void copyRefusals(Wire.SubmitResponse.Builder response, int redirectMillis) {
    idsByKind.forEach(
        (kind, ids) -> {
          Wire.Refusal.Builder refusal = Refusals.createRefusal(kind.reason);
          if (kind.reason == Wire.Refusal.Reason.REASON_OVERLOADED && redirectMillis > 0) {
            refusal.setRetryAfterMillis(redirectMillis);
          }
          response.addRefusals(
              refusal
                  .setIds(ByteString.copyFrom(ids.toBuffer()))
                  .setRound(kind.round)
                  .setState(ReplicaViews.encodeState(kind.state)));
        });
    response.setDeferredIds(ByteString.copyFrom(deferredIds.toBuffer()));
  }

  private static void writeId(PendingEntry entry, ByteWriter writer) {
    writer.writeLong(entry.idHigh).writeLong(entry.idLow);
  }
}
