package org.zinnia.consensus;

import java.util.function.Supplier;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.LogPosition;
import org.zinnia.ledger.api.MemoryPaymentIndex;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.entry.Batch;

/** A payment index that a test can damage, and that counts its lookups. */
final class ObservedIndex implements PaymentIndex {
  final MemoryPaymentIndex content = new MemoryPaymentIndex();

  /** The host sets this while it runs background work. */
  boolean isOnWorker;

  int workerLookupCount;
  int coreLookupCount;

  /** Above 0, the index lacks the heights below this one. */
  long damagedBelowHeight;

  /** Every lookup fails, although the status is complete. */
  boolean hasReadErrors;

  @Override
  public StoreRead<LogPosition> findPayment(
      PaymentKey key, long minimumHeight, long maximumHeight) {
    return lookUp(minimumHeight, () -> content.findPayment(key, minimumHeight, maximumHeight));
  }

  @Override
  public StoreRead<BatchLookup> lookUpBatch(Batch batch, long minimumHeight, long maximumHeight) {
    return lookUp(minimumHeight, () -> content.lookUpBatch(batch, minimumHeight, maximumHeight));
  }

  @Override
  public boolean isCurrent(BatchLookup lookup) {
    return content.isCurrent(lookup);
  }

  @Override
  public Status getStatus() {
    Status status = content.getStatus();
    return new Status(Math.max(status.lowestHeight(), damagedBelowHeight), status.keyCount());
  }

  @Override
  public void forgetPayments(long finalForgottenHeight) {
    content.forgetPayments(finalForgottenHeight);
  }

  private <T> StoreRead<T> lookUp(long minimumHeight, Supplier<StoreRead<T>> lookup) {
    if (isOnWorker) {
      workerLookupCount++;
    } else {
      coreLookupCount++;
    }
    if (hasReadErrors) {
      return new StoreRead.Unavailable<>(StoreRead.Cause.DAMAGED, "too many open files");
    }
    return minimumHeight < damagedBelowHeight
        ? new StoreRead.Unavailable<>(
            StoreRead.Cause.DAMAGED, "the index is damaged below height " + damagedBelowHeight)
        : lookup.get();
  }
}
