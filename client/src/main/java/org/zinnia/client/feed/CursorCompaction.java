package org.zinnia.client.feed;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * Keeps a cursor within an HTTP request line of 32 KiB. With 31 seats, each of its positions has a
 * proof of up to 4.5 kB. An outage adds a position for each epoch, and faulty replicas can add
 * segments to all of them. What this removes can cause repeats, but no omission.
 */
public final class CursorCompaction {
  /** Base64 adds a third. */
  private static final int MAXIMUM_CURSOR_BYTES = 23_000;

  private static final int MAXIMUM_UNLISTED_SEGMENT_COUNT = 4;

  private CursorCompaction() {}

  /** Returns {@code cursor} itself unless it is too large. */
  public static Wire.EventCursor compactCursor(Wire.EventCursor cursor, EpochHistory history) {
    if (cursor.getSerializedSize() <= MAXIMUM_CURSOR_BYTES) {
      return cursor;
    }
    Wire.EventCursor.Builder compact = cursor.toBuilder();
    Wire.FeedState.Builder state = compact.getFeedStateBuilder();
    // A trusted replica has supplied this block, unless the audit is still at the confirmed one.
    if (state.getAudit().hasProgress()
        && !state
            .getAudit()
            .getProgress()
            .getPosition()
            .getBlockHash()
            .equals(cursor.getBlockHash())) {
      state.getAuditBuilder().getProgressBuilder().getPositionBuilder().clearBlockProof();
    }
    if (isTooLarge(compact)) {
      removeUnlistedSegments(compact, history);
    }
    // A replica that lacks the block of such a position reports a lost branch.
    for (Wire.FeedState.Mark.Builder mark : state.getClosedEpochMarksBuilderList()) {
      if (isTooLarge(compact)) {
        mark.getPositionBuilder().clearBlockProof().clearSegments();
      }
    }
    return compact.build();
  }

  private static void removeUnlistedSegments(
      Wire.EventCursor.Builder cursor, EpochHistory history) {
    Wire.FeedState.Builder state = cursor.getFeedStateBuilder();
    List<Wire.FeedState.Mark.Builder> marks = new ArrayList<>(state.getAnchorsBuilderList());
    marks.addAll(state.getClosedEpochMarksBuilderList());
    if (state.hasDelivered()) {
      marks.add(state.getDeliveredBuilder());
    }
    if (state.getAudit().hasTarget()) {
      marks.add(state.getAuditBuilder().getTargetBuilder());
    }
    if (state.getAudit().hasProgress()) {
      marks.add(state.getAuditBuilder().getProgressBuilder());
    }
    List<Wire.EventCursor.Builder> positions = new ArrayList<>(List.of(cursor));
    marks.forEach(mark -> positions.add(mark.getPositionBuilder()));
    for (Wire.EventCursor.Builder position : positions) {
      // After a restart, the records that list its segments can be unknown.
      if (position.getEpoch() <= history.getEpoch()) {
        Wire.EventCursor original = position.build();
        FeedVerifier.copySegments(
            original.getSegmentsList(), position, history, MAXIMUM_UNLISTED_SEGMENT_COUNT);
        if (position.getSegmentsCount() < original.getSegmentsCount()) {
          // The reversals of a removed segment come again.
          state.setWithdrawalEpoch(Math.max(state.getWithdrawalEpoch(), position.getEpoch()));
        }
      }
    }
  }

  private static boolean isTooLarge(Wire.EventCursor.Builder cursor) {
    return cursor.build().getSerializedSize() > MAXIMUM_CURSOR_BYTES;
  }
}
