package org.zinnia.simulator.world;

import java.util.Arrays;
import java.util.function.Supplier;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.LogPosition;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.entry.Batch;

/** The payment index of a {@link MemoryDisk}, whose content a crash replaces. */
final class DiskPaymentIndex implements PaymentIndex {
  private final Supplier<ChainContent> content;
  private long foundIdCount;

  DiskPaymentIndex(Supplier<ChainContent> content) {
    this.content = content;
  }

  long getFoundIdCount() {
    return foundIdCount;
  }

  @Override
  public StoreRead<LogPosition> findPayment(
      PaymentKey key, long minimumHeight, long maximumHeight) {
    return content.get().payments.findPayment(key, minimumHeight, maximumHeight);
  }

  @Override
  public StoreRead<BatchLookup> lookUpBatch(Batch batch, long minimumHeight, long maximumHeight) {
    StoreRead<BatchLookup> read =
        content.get().payments.lookUpBatch(batch, minimumHeight, maximumHeight);
    if (read instanceof StoreRead.Present<BatchLookup>(BatchLookup lookup)) {
      foundIdCount +=
          Arrays.stream(lookup.idHeights()).filter(height -> height != BatchLookup.ABSENT).count();
    }
    return read;
  }

  @Override
  public boolean isCurrent(BatchLookup lookup) {
    return content.get().payments.isCurrent(lookup);
  }

  @Override
  public PaymentIndex.Status getStatus() {
    return content.get().payments.getStatus();
  }

  @Override
  public void forgetPayments(long finalForgottenHeight) {
    content.get().forgetPayments(finalForgottenHeight);
  }
}
