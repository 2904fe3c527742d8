package org.zinnia.history.audit;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.zinnia.history.incident.IncidentSummary;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.receipt.AccountProof;

/** Checks that an incident neither created nor destroyed money. */
final class CurrencyAudit {
  private CurrencyAudit() {}

  /** Returns the currencies, or throws unless the net changes of each sum to zero. */
  static List<String> verifyNetChanges(IncidentSummary summary) {
    Map<Integer, BigInteger> totals = new TreeMap<>();
    summary
        .netChanges()
        .forEach(
            change ->
                totals.merge(change.currency(), new BigInteger(change.amount()), BigInteger::add));
    return requireZeroTotals(totals, "the net changes in %s sum to %s, expected 0");
  }

  /**
   * Returns the currencies, or throws unless each has the same total in {@code state} as at first.
   */
  static List<String> verifyBalances(LedgerSnapshot state, Genesis genesis) {
    Map<Integer, BigInteger> totals = new TreeMap<>();
    for (Genesis.AccountRange range : genesis.accounts()) {
      BigInteger total =
          BigInteger.valueOf(range.balance()).multiply(BigInteger.valueOf(range.count()));
      totals.merge(range.currency(), total.negate(), BigInteger::add);
    }
    for (int index = 0; index < state.getChunkCount(); index++) {
      byte[] chunk = state.getChunk(index);
      // The chunk type follows the version byte.
      if (chunk[1] == AccountProof.Page.CHUNK_TYPE) {
        addBalances(ByteReader.decode(chunk, AccountProof.Page::read), totals);
      }
    }
    return requireZeroTotals(totals, "the balances in %s differ from the genesis total by %s");
  }

  private static void addBalances(AccountProof.Page page, Map<Integer, BigInteger> totals) {
    int slot = 0;
    for (AccountProof.Run run : page.runs()) {
      if (run.currency() != 0) {
        Arrays.stream(page.balances(), slot, slot + run.count())
            .forEach(
                balance ->
                    totals.merge(run.currency(), BigInteger.valueOf(balance), BigInteger::add));
      }
      slot += run.count();
    }
  }

  private static List<String> requireZeroTotals(
      Map<Integer, BigInteger> totals, String errorFormat) {
    totals.forEach(
        (currency, total) ->
            InvalidDataException.require(
                total.signum() == 0, errorFormat, Currency.formatCode(currency), total));
    return totals.keySet().stream().map(Currency::formatCode).toList();
  }
}
