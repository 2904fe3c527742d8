package org.zinnia.client.submit;

import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.connection.TrackedBlock;
import org.zinnia.protocol.receipt.Receipt;

/**
 * A verified receipt as it arrived. It keeps its first certificate, which is usually a commit
 * certificate and so proves the culprits of a fork.
 *
 * @param bank whose replica delivered it, or -1
 */
record Delivery(Receipt receipt, TrackedBlock block, int bank) {
  static Delivery ofVerifiedReceipt(RuntimeCore runtime, Receipt receipt, int bank) {
    TrackedBlock block = runtime.getBlocks().addVerifiedBlock(receipt.blockProof());
    return new Delivery(receipt.withBlockProof(block.getProof()), block, bank);
  }
}
