package org.zinnia.history.receipt;

import java.util.UUID;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.ledger.api.LogPosition;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.entry.EntryKey;

/**
 * Finds keys in the indexes of the committed chain: a sequence number in the sequence index, and a
 * payment id or a reference in the payment index. Thread-safe.
 */
public record EntryLocator(ChainStore store) {
  /**
   * Returns the height of the newest result under {@code key}. A payment id counts only above
   * {@code forgottenHeight}. A sequence number is never forgotten.
   */
  public StoreRead<Long> readEntryHeight(EntryKey key, long forgottenHeight) {
    return readEntryHeight(key, key.id().isSequence() ? 0 : forgottenHeight + 1, Long.MAX_VALUE);
  }

  /** Returns the newest such height in a range. Both bounds are inclusive. */
  public StoreRead<Long> readEntryHeight(EntryKey key, long minimumHeight, long maximumHeight) {
    if (key.id().isSequence()) {
      StoreRead<Long> read = store.readEntryHeight(key.owner(), key.id().low(), minimumHeight);
      return read instanceof StoreRead.Present<Long>(Long height)
              && (height < minimumHeight || height > maximumHeight)
          ? new StoreRead.Absent<>()
          : read;
    }
    return switch (readIdPosition(key, minimumHeight, maximumHeight)) {
      case StoreRead.Present<LogPosition>(LogPosition position) ->
          new StoreRead.Present<>(position.height());
      case StoreRead.Absent<LogPosition> _ -> new StoreRead.Absent<>();
      case StoreRead.Unavailable<LogPosition>(StoreRead.Cause cause, String description) ->
          new StoreRead.Unavailable<>(cause, description);
    };
  }

  /** Like {@link #readEntryHeight}, for a payment id, and with the index of its leaf. */
  public StoreRead<LogPosition> readIdPosition(
      EntryKey key, long minimumHeight, long maximumHeight) {
    return store
        .getPaymentIndex()
        .findPayment(PaymentKey.ofId(key.owner(), key.id()), minimumHeight, maximumHeight);
  }

  /** Returns the newest height that the indexes hold for {@code key} now, or a negative value. */
  long findEntryHeight(EntryKey key) {
    if (key.id().isSequence()) {
      return store.findEntryHeight(key.owner(), key.id().low());
    }
    return readEntryHeight(key, getLowestPaymentHeight(), Long.MAX_VALUE)
            instanceof StoreRead.Present<Long>(Long height)
        ? height
        : -1;
  }

  /** Returns the newest transfer above {@code forgottenHeight} by which {@code bank} paid it. */
  StoreRead<LogPosition> readPaidPosition(int bank, UUID reference, long forgottenHeight) {
    return store
        .getPaymentIndex()
        .findPayment(PaymentKey.ofReference(bank, reference), forgottenHeight + 1, Long.MAX_VALUE);
  }

  /** The payment index covers the committed heights from this one on. */
  public long getLowestPaymentHeight() {
    return store.getPaymentIndex().getStatus().lowestHeight();
  }
}
