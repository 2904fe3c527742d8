package org.zinnia.client.read;

import java.time.Duration;
import org.zinnia.protocol.receipt.Receipt;

/**
 * An id or a reference is unique only within the retention, and its receipts stay valid forever.
 */
public final class KeyReuse {
  /** The shortest retention that the consortium's commands sign. */
  private static final long MINIMUM_RETENTION_MILLIS = Duration.ofMinutes(5).toMillis();

  private KeyReuse() {}

  /** Returns whether the ledger can have forgotten {@code receipt} by {@code timeMillis}. */
  public static boolean canBeForgotten(Receipt receipt, long timeMillis) {
    return receipt.blockProof().header().timestampMillis() + MINIMUM_RETENTION_MILLIS < timeMillis;
  }
}
