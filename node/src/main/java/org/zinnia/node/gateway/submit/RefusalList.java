package org.zinnia.node.gateway.submit;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.client.grpc.Wire;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.node.gateway.common.Refusals;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.entry.EntryId;

/** The refusals that wait for a stream's next response. Intake thread only. */
final class RefusalList {

  private record Kind(Wire.Refusal.Reason reason, int round, ReplicaState state) {}

  private final Map<Kind, ByteWriter> idsByKind = new LinkedHashMap<>();
  private final ByteWriter deferredIds = new ByteWriter();
  private final ByteWriter missingIds = new ByteWriter();

  void addEntries(
      List<PendingEntry> entries, Wire.Refusal.Reason reason, int round, ReplicaState state) {
    ByteWriter ids = getIds(new Kind(reason, round, state));
    entries.forEach(entry -> writeId(entry, ids));
  }

  void addLookups(ByteString ids, Wire.Refusal.Reason reason, ReplicaState state) {
    getIds(new Kind(reason, 0, state)).writeBytes(ids.toByteArray());
  }

  void addMissingIds(List<EntryId> ids) {
    ids.forEach(missingIds::write);
  }

  void addDeferredEntry(PendingEntry entry) {
    writeId(entry, deferredIds);
  }

  void copyRefusals(Wire.SubmitResponse.Builder response) {
    idsByKind.forEach(
        (kind, ids) ->
            response.addRefusals(
                Refusals.createRefusal(kind.reason)
                    .setIds(ByteString.copyFrom(ids.toBuffer()))
                    .setRound(kind.round)
                    .setState(ReplicaViews.encodeState(kind.state))));
    response.setDeferredIds(ByteString.copyFrom(deferredIds.toBuffer()));
    response.setMissingIds(ByteString.copyFrom(missingIds.toBuffer()));
  }

  private ByteWriter getIds(Kind kind) {
    return idsByKind.computeIfAbsent(kind, _ -> new ByteWriter());
  }

  private static void writeId(PendingEntry entry, ByteWriter writer) {
    writer.writeLong(entry.idHigh).writeLong(entry.idLow);
  }
}
