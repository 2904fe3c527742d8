package org.zinnia.client.feed;

import java.nio.ByteBuffer;
import org.zinnia.client.UnknownOperationException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/** Decides what a feed does with an operation of a later release. */
final class UnknownOperations {
  private UnknownOperations() {}

  /**
   * Returns whether the operation of the verified {@code receipt} is unknown. Throws {@link
   * UnknownOperationException} if it also changes a balance of {@code bank}.
   */
  static boolean isSkippable(Receipt receipt, int bank) {
    if (!(receipt.content().operation() instanceof Operation.Malformed unknown)) {
      return false;
    }
    ByteBuffer bytes = ByteBuffer.wrap(unknown.encode());
    int code = Byte.toUnsignedInt(bytes.get());
    int firstBank = Ids.getAccountBank(bytes.getLong());
    int secondBank = Ids.getAccountBank(bytes.getLong());
    if (receipt.outcome() == Outcome.APPLIED
        && code >= Operation.FIRST_BALANCE_CODE
        && (firstBank == bank || secondBank == bank)) {
      throw new UnknownOperationException(code, receipt.blockProof().header().height(), bank);
    }
    return true;
  }
}
