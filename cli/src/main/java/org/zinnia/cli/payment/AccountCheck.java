package org.zinnia.cli.payment;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.node.report.GenesisAccounts;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.AccountProof;

/**
 * A transfer in the log has no currency, so only this check keeps 100 JPY in a file from moving
 * 1.00 EUR. The ledger checks that the credit account has the currency of the debit account.
 * Thread-safe.
 */
public final class AccountCheck {
  private static final int MAXIMUM_SINGLE_READ_COUNT = 64;

  private final GenesisAccounts genesisAccounts;
  private final QueryClient queries;
  private final Map<Long, String> currencies = new ConcurrentHashMap<>();

  public AccountCheck(Genesis genesis, QueryClient queries) {
    genesisAccounts = new GenesisAccounts(genesis);
    this.queries = queries;
  }

  /** Throws unless each debit account belongs to {@code bank} and has the payment's currency. */
  public void checkPayments(List<Payment> payments, int bank) {
    if (payments.size() > MAXIMUM_SINGLE_READ_COUNT) {
      loadCurrencies(payments, bank);
    }
    for (Payment payment : payments) {
      long debitAccount = payment.transfer().debitAccount();
      if (Ids.getAccountBank(debitAccount) != bank) {
        throw new InvalidDataException(
            "transfer \"%s\" debits account %s, but --gateway belongs to bank %d"
                .formatted(payment.id(), Ids.formatAccountId(debitAccount), bank));
      }
      requireCurrency(debitAccount, payment, "debits");
      // A bank cannot read another bank's account, so only the genesis shows this mistake early.
      long creditAccount = payment.transfer().creditAccount();
      if (genesisAccounts.findRange(creditAccount) != null) {
        requireCurrency(creditAccount, payment, "credits");
      }
    }
  }

  /** Returns whether {@link #checkPayments} needs no replica for {@code payment}. */
  public boolean isCheckLocal(Payment payment) {
    return findKnownCurrency(payment.transfer().debitAccount()) != null;
  }

  private void requireCurrency(long account, Payment payment, String verb) {
    if (!payment.currency().getCurrencyCode().equals(findKnownCurrency(account))) {
      requireCurrency(
          account, payment.currency(), "transfer \"" + payment.id() + "\" " + verb + " account");
    }
  }

  /** {@code label} precedes the account's id in an error message. */
  void requireCurrency(long account, java.util.Currency expected, String label) {
    String currency = findKnownCurrency(account);
    if (currency == null) {
      currency = Currency.formatCode(fetchCurrency(account, label));
      currencies.put(account, currency);
    }
    if (!currency.equals(expected.getCurrencyCode())) {
      throw new InvalidDataException(
          "%s %s in %s, but the account is in %s"
              .formatted(label, Ids.formatAccountId(account), expected, currency));
    }
  }

  /** Lists the bank's accounts once, if that saves many reads of single ones. */
  private void loadCurrencies(List<Payment> payments, int bank) {
    Set<Long> openedAccounts =
        payments.stream()
            .map(payment -> payment.transfer().debitAccount())
            .filter(account -> Ids.getAccountBank(account) == bank)
            .filter(account -> findKnownCurrency(account) == null)
            .collect(Collectors.toSet());
    if (openedAccounts.size() > MAXIMUM_SINGLE_READ_COUNT) {
      for (AccountProof proof : readReplicas(queries::listProvenAccounts).getAccounts()) {
        if (openedAccounts.contains(proof.accountId())) {
          currencies.put(proof.accountId(), Currency.formatCode(proof.getCurrency()));
        }
      }
    }
  }

  private @Nullable String findKnownCurrency(long account) {
    Genesis.AccountRange range = genesisAccounts.findRange(account);
    return range == null ? currencies.get(account) : Currency.formatCode(range.currency());
  }

  /** A refusal of the caller's credentials does not make a payment invalid. */
  private static <T extends @Nullable Object> T readReplicas(Supplier<T> read) {
    try {
      return read.get();
    } catch (InvalidDataException refusal) {
      throw new UnavailableException(String.valueOf(refusal.getMessage()));
    }
  }

  private int fetchCurrency(long account, String label) {
    QueryClient.ProvenAccount proven = readReplicas(() -> queries.getProvenAccount(account));
    if (proven == null) {
      // The account's opening can be final and newer than the checkpoint.
      queries.awaitCheckpoint();
      proven = readReplicas(() -> queries.getProvenAccount(account));
    }
    if (proven == null) {
      throw new InvalidDataException(
          label + " " + Ids.formatAccountId(account) + ", which is not in the last checkpoint");
    }
    return proven.proof().getCurrency();
  }
}
