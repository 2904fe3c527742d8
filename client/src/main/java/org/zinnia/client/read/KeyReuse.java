package org.zinnia.client.read;

import java.time.Duration;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/**
 * An id or a reference is unique only within the retention, and its receipts stay valid forever.
 */
public final class KeyReuse {
  /** The shortest retention that the consortium's commands sign. */
  private static final long MINIMUM_RETENTION_MILLIS = Duration.ofMinutes(5).toMillis();

  private KeyReuse() {}

  /** A reference is paid again only after the ledger has forgotten the payment of a duplicate. */
  public static boolean isLaterPayment(Receipt payment, Receipt duplicate) {
    BlockHeader header = payment.blockProof().header();
    return header.height() > duplicate.blockProof().header().height()
        && header.getHorizon().height() > 0;
  }

  /**
   * An order expires before its id is forgotten, so only a block in which it has expired can hold a
   * later use. An applied entry is still a result: it invites no second payment, its values are
   * compared, and a message without a time zone states only its earliest time.
   */
  public static boolean canBeOfLaterOrder(Receipt receipt, long createdMillis) {
    return receipt.blockProof().header().getHorizon().isExpired(createdMillis)
        && receipt.outcome() != Outcome.APPLIED;
  }

  /** Returns whether the ledger can have forgotten {@code receipt} by {@code timeMillis}. */
  public static boolean canBeForgotten(Receipt receipt, long timeMillis) {
    return receipt.blockProof().header().timestampMillis() + MINIMUM_RETENTION_MILLIS < timeMillis;
  }
}
