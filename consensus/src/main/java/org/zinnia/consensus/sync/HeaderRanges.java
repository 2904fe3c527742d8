package org.zinnia.consensus.sync;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.SyncMessage.RangeRequest;
import org.zinnia.consensus.message.SyncMessage.RangeResponse;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * Fetches the headers of the branch that caused a freeze in parallel ranges, each of which the
 * history root of the certified tip authenticates. It only saves round trips: a {@link
 * BranchDownload} requests whatever has not arrived after one timeout unit without progress.
 */
final class HeaderRanges {
  private static final int MAXIMUM_REQUEST_COUNT = 8;
  private static final int MINIMUM_RANGE_LENGTH = 32;

  /** What the two nearest holders are asked for at once. */
  private static final int PREFERRED_RANGE_COUNT = 2 * RequestWindow.MINIMUM_SIZE;

  /** Until the culprits are proven, most holders can be faulty. */
  private static final int MAXIMUM_RETRY_COUNT = 4 * MAXIMUM_REQUEST_COUNT;

  private final ReplicaContext context;
  private final SourceSelector selector;
  private final Certificate tip;
  private final int rangeLength;
  private final RequestTable<Long, RangeRequest> requests;
  private final ArrayDeque<RangeRequest> unsentRequests = new ArrayDeque<>();
  private long nextHeight;
  private long sharedHeight;
  private int retryCount;
  private long progressMillis;

  /** The branch is expected to share the committed block at {@code sharedHeight}. */
  HeaderRanges(
      ReplicaContext context, SourceSelector selector, Certificate tip, long sharedHeight) {
    this.context = context;
    this.selector = selector;
    this.tip = tip;
    this.sharedHeight = sharedHeight;
    requests = new RequestTable<>(context, selector, MAXIMUM_REQUEST_COUNT);
    nextHeight = tip.getRank().height();
    rangeLength =
        Math.clamp(
            Math.ceilDiv(nextHeight - sharedHeight, PREFERRED_RANGE_COUNT),
            MINIMUM_RANGE_LENGTH,
            Message.MAXIMUM_HEADER_COUNT);
    sendRequests();
  }

  int getEpoch() {
    return tip.statement().epoch();
  }

  /** Returns whether a header at {@code height} is probably about to arrive. */
  boolean isAwaited(long height) {
    return height > sharedHeight
        && height <= tip.getRank().height()
        && requests.getSize() > 0
        && context.getTimeMillis() - progressMillis < context.getTimeouts().unitMillis();
  }

  /** Returns the authenticated id of the first header, or null if the response has no use. */
  @Nullable BlockId verifyResponse(Peer peer, RangeResponse response) {
    RangeRequest request = requests.completeRequest(response.height(), peer);
    BlockHeader tipHeader = response.tip();
    if (request == null) {
      return null;
    }
    if (tipHeader == null || response.headers().size() != request.count()) {
      selector.recordMiss(peer);
      retryRequest(request);
      return null;
    }
    BlockId id = response.headers().getFirst().computeId();
    try {
      verifyRange(request, tipHeader, id, response);
    } catch (InvalidDataException exception) {
      selector.recordFailure(peer);
      retryRequest(request);
      throw exception;
    }
    progressMillis = context.getTimeMillis();
    return id;
  }

  /** The committed chain contains the branch's block at {@code height}. */
  void recordSharedHeight(long height) {
    sharedHeight = Math.max(sharedHeight, height);
  }

  /** Call this periodically, and after a response. */
  void sendRequests() {
    requests.expireRequests(this::retryRequest);
    requests.repeatSlowRequests(request -> request.height() > sharedHeight);
    unsentRequests.removeIf(request -> request.height() <= sharedHeight);
    while (!unsentRequests.isEmpty() || nextHeight > sharedHeight) {
      if (unsentRequests.isEmpty()) {
        int count = (int) Math.min(rangeLength, nextHeight - sharedHeight);
        unsentRequests.add(new RangeRequest(tip.getBlockId(), nextHeight, count));
        nextHeight -= count;
      }
      RangeRequest request = unsentRequests.getFirst();
      if (!requests.sendToFastSeat(request.height(), request, tip.signers(), request)) {
        return;
      }
      unsentRequests.removeFirst();
      progressMillis = context.getTimeMillis();
    }
  }

  private void retryRequest(RangeRequest request) {
    if (++retryCount <= MAXIMUM_RETRY_COUNT) {
      unsentRequests.add(request);
    } else {
      sharedHeight = Long.MAX_VALUE;
    }
  }

  private static void verifyRange(
      RangeRequest request, BlockHeader tipHeader, BlockId firstId, RangeResponse response) {
    InvalidDataException.require(
        tipHeader.computeId().equals(request.tip()) && firstId.height() == request.height(),
        "the headers are not those of the range at height %d",
        request.height());
    if (!firstId.equals(request.tip())) {
      tipHeader.verifyAncestor(firstId, response.path());
    }
    List<BlockHeader> headers = response.headers();
    for (int index = 1; index < headers.size(); index++) {
      InvalidDataException.require(
          headers.get(index).computeId().equals(headers.get(index - 1).getParentId()),
          "header at height %d does not match its hash",
          request.height() - index);
    }
  }
}
