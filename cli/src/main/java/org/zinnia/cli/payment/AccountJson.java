package org.zinnia.cli.payment;

import org.jspecify.annotations.Nullable;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.AccountProof;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** An account as 'account get' and the HTTP gateway report it. */
public final class AccountJson {
  private AccountJson() {}

  /**
   * Returns null if the account does not exist.
   *
   * @throws UnavailableException if a stale replica lacks the account
   */
  public static @Nullable ObjectNode describeResponse(
      long accountId, Wire.GetAccountResponse response) {
    Wire.ReplicaView view = response.getView();
    if (!response.hasAccount() && view.getStale()) {
      throw new UnavailableException(
          "the replica's state at height %d is stale, and lacks account %s, which may exist"
              .formatted(view.getHeight(), Ids.formatAccountId(accountId)));
    }
    if (!response.hasAccount()) {
      return null;
    }
    Wire.Account value = response.getAccount();
    return describeAccount(
            accountId, value.getCurrency(), value.getBalance(), value.getCreditLimit())
        .put("verified", false)
        .put("epoch", view.getEpoch())
        .put("height", view.getHeight())
        .put("stale", view.getStale());
  }

  public static String describeAbsence(long accountId, Wire.GetAccountResponse response) {
    return "account %s does not exist at height %d"
        .formatted(Ids.formatAccountId(accountId), response.getView().getHeight());
  }

  public static ObjectNode describeProof(QueryClient.ProvenAccount proven) {
    Statement checkpoint = proven.checkpoint().statement();
    AccountProof proof = proven.proof();
    return describeAccount(
            proof.accountId(),
            Currency.formatCode(proof.getCurrency()),
            proof.getBalance(),
            proof.getCreditLimit())
        .put("verified", true)
        .put("epoch", checkpoint.epoch())
        .put("height", checkpoint.getHeight())
        .put("stale", proven.isStale());
  }

  private static ObjectNode describeAccount(
      long accountId, String currency, long balance, long creditLimit) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("account", Ids.formatAccountId(accountId))
        .put("currency", currency)
        .put("balance", Long.toString(balance))
        .put("credit_limit", Long.toString(creditLimit));
  }
}
