package org.zinnia.history.audit;

import java.util.HashSet;
import java.util.Set;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;

/**
 * Checks that consecutive blocks of version 4 execute each id once and pay each reference once. It
 * has no state and no earlier block, so it cannot check more of their verdicts.
 */
final class RepeatAudit {
  private final PaymentIndex index;
  private long firstHeight = Long.MAX_VALUE;
  private boolean hasCheckedBlock;

  RepeatAudit(PaymentIndex index) {
    this.index = index;
  }

  /** Throws {@link InvalidDataException} for a repeat. The index must have the previous blocks. */
  void verifyBlock(FullBlock block) {
    BlockHeader header = block.getHeader();
    firstHeight = Math.min(firstHeight, header.height());
    if (header.isLegacy()) {
      return;
    }
    hasCheckedBlock = true;
    Set<PaymentKey> blockKeys = new HashSet<>();
    block.visitResults(
        (batch, entryIndex, outcome, _) -> {
          if (batch.hasSequence(entryIndex)) {
            return;
          }
          int bank = Ids.getGatewayBank(batch.getGatewayId(entryIndex));
          requireUnused(PaymentKey.ofId(bank, batch.getId(entryIndex)), header, blockKeys);
          if (outcome == Outcome.APPLIED && batch.hasReference(entryIndex)) {
            requireUnused(
                PaymentKey.ofReference(bank, batch.getReference(entryIndex)), header, blockKeys);
          }
        });
  }

  boolean hasCheckedBlock() {
    return hasCheckedBlock;
  }

  String describeCoverage() {
    return ("The surviving blocks execute no id twice and pay no reference twice. Repeats of payments below height %d, and the displaced blocks' verdicts,"
            + " rest on the certificates; 'zinnia log verify' checks those.")
        .formatted(firstHeight);
  }

  private void requireUnused(PaymentKey key, BlockHeader header, Set<PaymentKey> blockKeys) {
    // The ledger forgets no key above the horizon.
    long minimumHeight = Math.max(firstHeight, header.getHorizon().height() + 1);
    boolean isUsed =
        !blockKeys.add(key)
            || (minimumHeight < header.height()
                && index.findPayment(key, minimumHeight, header.height() - 1).getIfPresent()
                    != null);
    if (isUsed) {
      throw new InvalidDataException(
          "the block at height %d repeats the %s %016x%016x of bank %d"
              .formatted(
                  header.height(),
                  key.kind() == PaymentKey.Kind.ID ? "id" : "paid reference",
                  key.high(),
                  key.low(),
                  key.bank()));
    }
  }
}
