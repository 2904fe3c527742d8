package org.zinnia.node.gateway.submit;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.node.gateway.common.Admission;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;

/**
 * A signed group of a submit stream. It is batched whole or not at all, but each of its entries has
 * its own answer. Only the intake thread uses the mutable fields.
 */
final class PendingGroup {
  final SubmitSession session;
  final Round round;

  /** Its index among the groups of the stream. */
  final long position;

  final int gatewayId;
  final int epoch;
  final long arrivalMillis;

  /** How long its entries claim to have waited at the caller. */
  final int callerWaitMillis;

  final PendingEntry[] entries;

  /** A copy, so that a queued group does not retain its whole request. */
  private final byte[] encoding;

  /** The digest of the batch in which the core has sent it, or null. */
  @Nullable Digest batchDigest;

  /** Null until the group is in the {@link PendingTable}, which alone uses this. */
  PendingTable.@Nullable GatewayEntries gatewayEntries;

  private PendingGroup(
      SubmitSession session, Batch request, int group, byte[] encoding, long nowMillis) {
    int start = request.getGroupStart(group);
    this.session = session;
    this.encoding = encoding;
    round = session.getRound();
    position = session.takeGroupPosition();
    gatewayId = request.getGatewayId(start);
    epoch = request.getEntryEpoch(start);
    arrivalMillis = nowMillis;
    callerWaitMillis = session.getCallerWaitMillis();
    entries = new PendingEntry[request.getGroupSize(group)];
    for (int index = 0; index < entries.length; index++) {
      entries[index] =
          new PendingEntry(
              this, index, request.getIdHigh(start + index), request.getIdLow(start + index));
    }
  }

  /** Throws {@link InvalidDataException} unless all of {@code encodedGroups} is well-formed. */
  static List<PendingGroup> decodeGroups(
      SubmitSession session, ByteString encodedGroups, long nowMillis) {
    if (encodedGroups.isEmpty()) {
      return List.of();
    }
    Batch request = Admission.decodeGroups(encodedGroups, 0);
    ByteBuffer input = encodedGroups.asReadOnlyByteBuffer();
    List<PendingGroup> groups = new ArrayList<>(request.getGroupCount());
    for (int group = 0; group < request.getGroupCount(); group++) {
      byte[] encoding = new byte[getItemOffset(request.getGroupSize(group)) + Signature.LENGTH];
      input.get(encoding);
      groups.add(new PendingGroup(session, request, group, encoding, nowMillis));
    }
    return groups;
  }

  int getSize() {
    return entries.length;
  }

  /** Returns whether any of its entries waits for a batch. */
  boolean isQueued() {
    for (PendingEntry entry : entries) {
      if (entry.stage == PendingEntry.Stage.QUEUED) {
        return true;
      }
    }
    return false;
  }

  void write(ByteWriter writer) {
    writer.writeBytes(encoding);
  }

  /** Returns the reason of an earlier group's refusal in the same round, or null. Any thread. */
  Wire.Refusal.@Nullable Reason findEarlierRefusal() {
    return round.findRefusalBefore(position);
  }

  boolean hasSameOperation(int index, PendingEntry other) {
    return hasOperation(index, other.group.encoding, getItemOffset(other.index + 1));
  }

  /**
   * Compares the operation at {@code index} with the one that ends at {@code end} of {@code bytes}.
   */
  boolean hasOperation(int index, byte[] bytes, int end) {
    int ownEnd = getItemOffset(index + 1);
    return Arrays.equals(
        encoding, ownEnd - Operation.LENGTH, ownEnd, bytes, end - Operation.LENGTH, end);
  }

  private static int getItemOffset(int index) {
    return Group.HEADER_LENGTH + index * Group.Item.LENGTH;
  }
}
