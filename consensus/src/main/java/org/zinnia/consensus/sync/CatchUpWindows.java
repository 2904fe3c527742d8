package org.zinnia.consensus.sync;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;

/**
 * Divides a long catch-up into windows, so that only one window's headers are in memory. A first
 * pass follows the headers down from the certified tip, and keeps the id of each window's end.
 */
final class CatchUpWindows {
  /** Each window takes round trips, and a download near the tip delays its first request. */
  private static final long MINIMUM_WINDOW_BLOCK_COUNT = 128;

  private static final long MAXIMUM_WINDOW_BLOCK_COUNT = 32_768;

  /** A replica is this many snapshot distances behind only if no recent state is available. */
  private static final long SNAPSHOT_DISTANCE_FACTOR = 8;

  private final ReplicaContext context;
  private final BlockFetcher fetcher;
  private final Certificate target;

  /** Ascending, and ending with the target. */
  private final Deque<BlockId> windowEnds = new ArrayDeque<>();

  private BlockId cursor;
  private boolean hasStarted;
  private long requestedChangeCount = -1;

  CatchUpWindows(ReplicaContext context, BlockFetcher fetcher, Certificate target) {
    this.context = context;
    this.fetcher = fetcher;
    this.target = target;
    cursor = target.getBlockId();
    windowEnds.add(cursor);
  }

  /** Returns whether {@code id} is more than one window above the committed tip. */
  static boolean isBeyondWindow(ReplicaContext context, BlockId id) {
    return id.height() - getCommittedHeight(context) > getWindowBlockCount(context);
  }

  BlockId getTargetId() {
    return target.getBlockId();
  }

  /** Returns whether the download of {@code tip} must wait for a later window. */
  boolean defersDownload(BlockId tip) {
    return hasStarted && isBeyondWindow(context, getTargetId()) && isBeyondWindow(context, tip);
  }

  /**
   * Returns the end of the lowest uncommitted window, and requests headers until that is known. The
   * target must be above the committed tip.
   */
  @Nullable BlockId pollWindowEnd() {
    while (windowEnds.getFirst().height() <= getCommittedHeight(context)) {
      windowEnds.removeFirst();
      cursor = windowEnds.getFirst();
    }
    while (isBeyondWindow(context, windowEnds.getFirst())) {
      BlockHeader header = fetcher.getHeader(cursor);
      if (header == null) {
        requestHeaders();
        return null;
      }
      if (!hasStarted) {
        // A download that has passed a header relies on it until its block is stored.
        fetcher.resetDownloads();
        hasStarted = true;
      }
      if (!cursor.equals(getTargetId())) {
        fetcher.releaseHeader(cursor);
      }
      cursor = header.getParentId();
      if (cursor.height() % getWindowBlockCount(context) == 0) {
        windowEnds.addFirst(cursor);
      }
    }
    return windowEnds.getFirst();
  }

  private void requestHeaders() {
    if (requestedChangeCount != fetcher.getChangeCount()) {
      requestedChangeCount = fetcher.getChangeCount();
      fetcher.requestHeaders(cursor, Message.MAXIMUM_HEADER_COUNT, target.signers());
    }
  }

  private static long getCommittedHeight(ReplicaContext context) {
    return Objects.requireNonNull(context.getStore().getCommittedTip()).height();
  }

  private static long getWindowBlockCount(ReplicaContext context) {
    return SNAPSHOT_DISTANCE_FACTOR
        * Math.clamp(
            context.getConfig().snapshotSyncDistance(),
            MINIMUM_WINDOW_BLOCK_COUNT / SNAPSHOT_DISTANCE_FACTOR,
            MAXIMUM_WINDOW_BLOCK_COUNT / SNAPSHOT_DISTANCE_FACTOR);
  }
}
