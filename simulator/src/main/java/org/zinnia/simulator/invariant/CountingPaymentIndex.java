package org.zinnia.simulator.invariant;

import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.LogPosition;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.entry.Batch;

/** Counts the entries and the single keys that are looked up in another index. */
final class CountingPaymentIndex implements PaymentIndex {
  private final PaymentIndex delegate;
  private long lookupCount;

  CountingPaymentIndex(PaymentIndex delegate) {
    this.delegate = delegate;
  }

  long getLookupCount() {
    return lookupCount;
  }

  @Override
  public StoreRead<LogPosition> findPayment(
      PaymentKey key, long minimumHeight, long maximumHeight) {
    lookupCount++;
    return delegate.findPayment(key, minimumHeight, maximumHeight);
  }

  @Override
  public StoreRead<BatchLookup> lookUpBatch(Batch batch, long minimumHeight, long maximumHeight) {
    lookupCount += batch.getEntryCount();
    return delegate.lookUpBatch(batch, minimumHeight, maximumHeight);
  }

  @Override
  public boolean isCurrent(BatchLookup lookup) {
    return delegate.isCurrent(lookup);
  }

  @Override
  public PaymentIndex.Status getStatus() {
    return delegate.getStatus();
  }

  @Override
  public void forgetPayments(long finalForgottenHeight) {
    delegate.forgetPayments(finalForgottenHeight);
  }
}
