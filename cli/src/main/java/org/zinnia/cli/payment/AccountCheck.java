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
public final class AccountCheck {
  private final GenesisAccounts genesisAccounts;
  private final QueryClient queries;
  private final Map<Long, String> currencies = new HashMap<>();

  public AccountCheck(Genesis genesis, QueryClient queries) {
    genesisAccounts = new GenesisAccounts(genesis);
    this.queries = queries;
  }

  /** Throws unless each debit account belongs to {@code bank} and has the payment's currency. */
  public void checkPayments(List<Payment> payments, int bank) {
    for (Payment payment : payments) {
      long debitAccount = payment.transfer().debitAccount();
      String label = "transfer \"" + payment.id() + '"';
      InvalidDataException.require(
          Ids.getAccountBank(debitAccount) == bank,
          "%s debits account %s, but --gateway belongs to bank %d",
          label,
          Ids.formatAccountId(debitAccount),
          bank);
      requireCurrency(debitAccount, payment.currency(), label + " debits account");
      // A bank cannot read another bank's account, so only the genesis shows this mistake early.
      long creditAccount = payment.transfer().creditAccount();
      if (genesisAccounts.findRange(creditAccount) != null) {
        requireCurrency(creditAccount, payment.currency(), label + " credits account");
      }
    }
  }

  /** {@code label} precedes the account's id in an error message. */
  void requireCurrency(long account, java.util.Currency expected, String label) {
    String currency =
        currencies.computeIfAbsent(account, _ -> Currency.formatCode(findCurrency(account, label)));
    InvalidDataException.require(
        currency.equals(expected.getCurrencyCode()),
        "%s %s in %s, but the account is in %s",
        label,
        Ids.formatAccountId(account),
        expected,
        currency);
  }

  private int findCurrency(long account, String label) {
    Genesis.AccountRange range = genesisAccounts.findRange(account);
    if (range != null) {
      return range.currency();
    }
    QueryClient.ProvenAccount proven = queries.getProvenAccount(account);
    if (proven == null) {
      // The account's opening can be final and newer than the checkpoint.
      queries.awaitCheckpoint();
      proven = queries.getProvenAccount(account);
    }
    if (proven == null) {
      throw new InvalidDataException(
          label + " " + Ids.formatAccountId(account) + ", which is not in the last checkpoint");
    }
    return proven.proof().getCurrency();
  }
}
