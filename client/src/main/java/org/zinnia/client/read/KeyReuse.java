package org.zinnia.client.read;

import java.time.Duration;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * An id or a reference is unique only within the retention, and its receipts stay valid forever.
 */
public final class KeyReuse {
  /** The shortest retention that the consortium's commands sign. */
  private static final long MINIMUM_RETENTION_MILLIS = Duration.ofMinutes(5).toMillis();

  /** The shortest retention, less its margin. */
  private static final long MINIMUM_EXPIRY_AGE_MILLIS = Duration.ofMinutes(3).toMillis();

  /** Which order an entry belongs to, relative to the one that a caller names. */
  public enum Use {
    SAME_ORDER,
    /** It is the order's result only while the ledger retains it. */
    POSSIBLY_EARLIER,
    /** It is the order's result only if {@link OrderFinder} finds so. */
    POSSIBLY_LATER
  }

  private KeyReuse() {}

  /** A reference is paid again only after the ledger has forgotten the payment of a duplicate. */
  public static boolean isLaterPayment(Receipt payment, Receipt duplicate) {
    BlockHeader header = payment.blockProof().header();
    return header.height() > duplicate.blockProof().header().height()
        && header.getHorizon().height() > 0;
  }

  /**
   * Returns what the header of {@code receipt} shows about an order of {@code createdMillis} with
   * its id. An order expires before its id is forgotten, so only a block in which it has expired
   * can hold a later use. An import stands for an entry from before the upgrade.
   */
  public static Use classifyReceipt(Receipt receipt, long createdMillis) {
    if (receipt.blockProof().header().getHorizon().isExpired(createdMillis)
        && !PaymentFinder.isAppliedImport(receipt)) {
      return Use.POSSIBLY_LATER;
    }
    return canBeForgotten(receipt, createdMillis) ? Use.POSSIBLY_EARLIER : Use.SAME_ORDER;
  }

  /**
   * Removes a current receipt from after the displaced order's expiry. A replica's feed omits such
   * a receipt, and its answer to SubmitReceipt does not.
   */
  public static ReversalProof omitLaterOrder(ReversalProof reversal) {
    Receipt current = reversal.current();
    if (current == null || current.content().id().isSequence()) {
      return reversal;
    }
    BlockHeader displaced = reversal.displacedReceipt().blockProof().header();
    BlockHeader header = current.blockProof().header();
    return header.epoch() > displaced.epoch() && header.isAfterExpiry(displaced.timestampMillis())
        ? new ReversalProof(
            reversal.displacedReceipt(), reversal.displacement(), reversal.proofs(), null)
        : reversal;
  }

  public static boolean canBeExpired(long createdMillis, long nowMillis) {
    return createdMillis + MINIMUM_EXPIRY_AGE_MILLIS <= nowMillis;
  }

  /** Returns whether two creation times are so far apart that a key can name two orders. */
  public static boolean canBeDistinctOrders(long firstMillis, long secondMillis) {
    return Math.abs(firstMillis - secondMillis) > MINIMUM_RETENTION_MILLIS;
  }

  /** Returns whether the ledger can have forgotten {@code receipt} by {@code timeMillis}. */
  static boolean canBeForgotten(Receipt receipt, long timeMillis) {
    return receipt.blockProof().header().timestampMillis() + MINIMUM_RETENTION_MILLIS < timeMillis;
  }
}
