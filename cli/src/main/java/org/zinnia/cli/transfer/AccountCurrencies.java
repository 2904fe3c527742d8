package org.zinnia.cli.transfer;

import java.util.HashMap;
import java.util.Map;
import org.zinnia.client.QueryClient;
import org.zinnia.node.report.GenesisAccounts;
import org.zinnia.protocol.committee.Genesis;

/** The currencies of the caller's accounts, from the genesis or else from an account proof. */
final class AccountCurrencies {
  private final GenesisAccounts genesisAccounts;
  private final QueryClient client;
  private final Map<Long, Integer> provenCurrencies = new HashMap<>();

  AccountCurrencies(Genesis genesis, QueryClient client) {
    genesisAccounts = new GenesisAccounts(genesis);
    this.client = client;
  }

  /** Returns 0 if the account is not open. */
  int findCurrency(long accountId) {
    Genesis.AccountRange range = genesisAccounts.findRange(accountId);
    return range == null
        ? provenCurrencies.computeIfAbsent(accountId, this::fetchCurrency)
        : range.currency();
  }

  private int fetchCurrency(long accountId) {
    if (provenCurrencies.isEmpty()) {
      client.awaitCheckpoint();
    }
    QueryClient.ProvenAccount account = client.getProvenAccount(accountId);
    return account == null ? 0 : account.proof().getCurrency();
  }
}
