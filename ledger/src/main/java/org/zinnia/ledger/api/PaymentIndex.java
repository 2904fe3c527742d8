package org.zinnia.ledger.api;

import java.util.List;
import org.zinnia.protocol.entry.Batch;

/**
 * Maps the used payment ids and the paid references of the committed chain to their log positions.
 * Any thread may look keys up, and can then wait for the local disk. Both height bounds of a lookup
 * are inclusive. A lookup is unavailable, never absent, if the index lacks a part of its range.
 */
public interface PaymentIndex {
  /**
   * How much of the chain the index has.
   *
   * @param lowestHeight the index covers the committed heights from this one to the tip
   * @param keyCount the number of keys that it holds
   */
  record Status(long lowestHeight, long keyCount) {
    /** Returns whether the index has every key that the ledger has not forgotten. */
    public boolean isComplete(long forgottenHeight) {
      return lowestHeight <= forgottenHeight + 1;
    }
  }

  /** Returns the newest position of {@code key} in the range. */
  StoreRead<LogPosition> findPayment(PaymentKey key, long minimumHeight, long maximumHeight);

  /** Returns what {@link #findPayment} does for each of {@code keys}, at a lower cost for each. */
  default List<StoreRead<LogPosition>> findPayments(
      List<PaymentKey> keys, long minimumHeight, long maximumHeight) {
    return keys.stream().map(key -> findPayment(key, minimumHeight, maximumHeight)).toList();
  }

  /**
   * Looks up the id and the reference of each entry that has a payment id, up to {@code
   * maximumHeight} or the committed tip, whichever is lower. The result is never absent.
   */
  StoreRead<BatchLookup> lookUpBatch(Batch batch, long minimumHeight, long maximumHeight);

  /** Returns false once a block that {@code lookup} covers has left the committed chain. */
  boolean isCurrent(BatchLookup lookup);

  Status getStatus();

  /**
   * Takes note of the certified checkpoint, up to which a recovery looks keys up. For the writer's
   * thread.
   */
  default void setCheckpointHeight(long height) {}

  /**
   * Allows the keys up to {@code finalForgottenHeight} to be dropped. For the writer's thread,
   * which calls it after each start too, also with 0.
   */
  void forgetPayments(long finalForgottenHeight);
}
