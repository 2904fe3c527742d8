package org.zinnia.simulator.world;

import io.grpc.Status;
import java.util.function.Supplier;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.LogPosition;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.Batch;

/** The payment index of a {@link MemoryDisk}. While it is lost, it covers no block. */
final class LosablePaymentIndex implements PaymentIndex {
  private final Supplier<ChainContent> content;
  private boolean isLost;

  LosablePaymentIndex(Supplier<ChainContent> content) {
    this.content = content;
  }

  void setLost(boolean isLost) {
    this.isLost = isLost;
  }

  @Override
  public StoreRead<LogPosition> findPayment(
      PaymentKey key, long minimumHeight, long maximumHeight) {
    return isLost
        ? createUnavailable()
        : content.get().payments.findPayment(key, minimumHeight, maximumHeight);
  }

  @Override
  public StoreRead<BatchLookup> lookUpBatch(Batch batch, long minimumHeight, long maximumHeight) {
    return isLost
        ? createUnavailable()
        : content.get().payments.lookUpBatch(batch, minimumHeight, maximumHeight);
  }

  @Override
  public boolean isCurrent(BatchLookup lookup) {
    return content.get().payments.isCurrent(lookup);
  }

  @Override
  public Status getStatus() {
    BlockId tip = content.get().getTip();
    return isLost && tip != null
        ? new Status(tip.height() + 1, 0)
        : content.get().payments.getStatus();
  }

  @Override
  public void forgetPayments(long finalForgottenHeight) {
    content.get().forgetPayments(finalForgottenHeight);
  }

  private static <T> StoreRead<T> createUnavailable() {
    return new StoreRead.Unavailable<>(StoreRead.Cause.DAMAGED, "the payment index is lost");
  }
}
