package org.zinnia.client;

import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** Notifications from a {@link GatewayClient}, on its event loop. They must not block. */
public interface GatewayListener {
  GatewayListener NONE = new GatewayListener() {};

  /**
   * The replica of {@code bank} delivered a verified receipt of this submission: the first, or one
   * after a recovery. A receipt that conflicts with the submission is not reported.
   */
  default void onReceipt(Submission submission, Receipt receipt, int bank) {}

  default void onFinal(Submission submission, Receipt receipt) {}

  /** The outcome of the refused entries is unknown. The client retries them. */
  default void onRefusal(int bank, Wire.Refusal refusal) {}

  /**
   * A recovery displaced the submission's saved receipt. {@code proof} is verified and has the
   * current receipt; its disposition tells whether the outcome changed. If the key is revoked or
   * the bank suspended, the current receipt can be null; a second call then follows if the id gets
   * one. Beyond the bounds for fresh seats, {@code proof} can name too few culprits for {@link
   * ReversalProof#verify}.
   *
   * <p>The order can still be paid, so neither refund it nor pay it again before {@link
   * Submission#getFinal} says that it failed.
   */
  default void onReversal(Submission submission, ReversalProof proof) {}

  default void onEpochChanged(EpochHistory history) {}
}
