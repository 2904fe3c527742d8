package org.zinnia.client.feed;

import org.jspecify.annotations.Nullable;
import org.zinnia.client.EventFeed;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.EpochHistory;

/** The calls and the clock that an {@link EventFeed} uses. */
public interface FeedTransport {
  /** One WatchEvents call. */
  interface Call {
    /**
     * Returns the next batch, or null after the timeout. Throws {@link UnavailableException} once
     * the call has ended.
     */
    Wire.@Nullable EventBatch pollBatch(long timeoutMillis) throws InterruptedException;

    void cancel();
  }

  /** One SubmitReceipt call. */
  interface ReceiptCall {
    /**
     * Returns null after the timeout. Throws {@link UnavailableException} if the call has failed.
     */
    Wire.@Nullable SubmitReceiptResponse pollResponse(long timeoutMillis)
        throws InterruptedException;
  }

  Call startCall(int bank, Wire.WatchEventsRequest request);

  ReceiptCall submitReceipt(int bank, Wire.SubmitReceiptRequest request);

  /**
   * Verifies the epoch records in {@code view}, and adds them to the history. Throws {@link
   * InvalidDataException} if the replica follows another successor of some epoch.
   */
  void acceptView(int bank, Wire.ReplicaView view);

  EpochHistory getHistory();

  long getTimeMillis();

  /** Returns the time since 1970, to compare with that of a block. */
  long getWallTimeMillis();
}
