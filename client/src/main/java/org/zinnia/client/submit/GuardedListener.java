package org.zinnia.client.submit;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.GatewayListener;
import org.zinnia.client.Submission;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Logs an application's exception or error, so that it cannot interrupt the accounting of other
 * receipts.
 */
record GuardedListener(GatewayListener delegate) implements GatewayListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(GuardedListener.class);

  @Override
  public void onReceipt(Submission submission, Receipt receipt, int bank) {
    runCallback(() -> delegate.onReceipt(submission, receipt, bank));
  }

  @Override
  public void onFinal(Submission submission, Receipt receipt) {
    runCallback(() -> delegate.onFinal(submission, receipt));
  }

  @Override
  public void onRefusal(int bank, Wire.Refusal refusal) {
    runCallback(() -> delegate.onRefusal(bank, refusal));
  }

  @Override
  public void onReversal(Submission submission, ReversalProof proof) {
    runCallback(() -> delegate.onReversal(submission, proof));
  }

  @Override
  public void onEpochChanged(EpochHistory history) {
    runCallback(() -> delegate.onEpochChanged(history));
  }

  private static void runCallback(Runnable callback) {
    try {
      callback.run();
    } catch (Throwable exception) {
      LOGGER.error("a GatewayListener method failed", exception);
    }
  }
}
