package org.zinnia.cli.payment;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.client.QueryClient;
import org.zinnia.node.report.GenesisAccounts;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Ids;

/**
 * A transfer in the log has no currency, so only this check keeps 100 JPY in a file from moving
 * 1.00 EUR. The ledger checks that the credit account has the currency of the debit account.
 */
public final class DebitAccountCheck {
  private DebitAccountCheck() {}

  /** Throws unless each debit account belongs to {@code bank} and has the payment's currency. */
  public static void checkPayments(
      List<Payment> payments, int bank, Genesis genesis, QueryClient queries) {
    GenesisAccounts genesisAccounts = new GenesisAccounts(genesis);
    Map<Long, String> currencies = new HashMap<>();
    for (Payment payment : payments) {
      long account = payment.transfer().debitAccount();
      String label =
          "transfer \"" + payment.id() + "\" debits account " + Ids.formatAccountId(account);
      InvalidDataException.require(
          Ids.getAccountBank(account) == bank, "%s, but --gateway belongs to bank %d", label, bank);
      String currency =
          currencies.computeIfAbsent(
              account,
              _ -> {
                Genesis.AccountRange range = genesisAccounts.findRange(account);
                return Currency.formatCode(
                    range == null ? fetchCurrency(queries, account, label) : range.currency());
              });
      InvalidDataException.require(
          currency.equals(payment.currency().getCurrencyCode()),
          "%s in %s, but the account is in %s",
          label,
          payment.currency(),
          currency);
      checkCreditCurrency(payment, genesisAccounts);
    }
  }

  /** A bank cannot read another bank's account, so only the genesis can show this mistake early. */
  private static void checkCreditCurrency(Payment payment, GenesisAccounts genesisAccounts) {
    long account = payment.transfer().creditAccount();
    Genesis.AccountRange range = genesisAccounts.findRange(account);
    if (range != null) {
      String currency = Currency.formatCode(range.currency());
      InvalidDataException.require(
          currency.equals(payment.currency().getCurrencyCode()),
          "transfer \"%s\" credits account %s in %s, but the account is in %s",
          payment.id(),
          Ids.formatAccountId(account),
          payment.currency(),
          currency);
    }
  }

  private static int fetchCurrency(QueryClient queries, long account, String label) {
    QueryClient.ProvenAccount proven = queries.getProvenAccount(account);
    if (proven == null) {
      // The account's opening can be final and newer than the checkpoint.
      queries.awaitCheckpoint();
      proven = queries.getProvenAccount(account);
    }
    if (proven == null) {
      throw new InvalidDataException(label + ", which is not in the last checkpoint");
    }
    return proven.proof().getCurrency();
  }
}
