package org.zinnia.ledger.state;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation.ApproveFundingAccount;

/** The banks and their accounts. */
public final class LedgerState {
  private final Bank[] banks;
  private final AccountTable accounts;

  /** Shares {@code frozenPages}. */
  public LedgerState(List<BankRecord> bankRecords, List<AccountPage> frozenPages) {
    banks = bankRecords.stream().map(Bank::new).toArray(Bank[]::new);
    accounts = new AccountTable(banks.length);
    frozenPages.forEach(accounts::putPage);
  }

  public List<Bank> getBanks() {
    return Arrays.asList(banks);
  }

  public AccountTable getAccounts() {
    return accounts;
  }

  public @Nullable Gateway findGateway(int gatewayId) {
    int bank = Ids.getGatewayBank(gatewayId);
    return bank < banks.length ? banks[bank].findGateway(gatewayId) : null;
  }

  public Gateway getGateway(int gatewayId) {
    Gateway gateway = findGateway(gatewayId);
    if (gateway == null) {
      throw new IllegalStateException(
          "gateway " + Ids.formatGatewayId(gatewayId) + " does not exist");
    }
    return gateway;
  }

  public boolean isUsed(int gatewayId, long sequence) {
    Gateway gateway = findGateway(gatewayId);
    return gateway != null && gateway.isUsed(sequence);
  }

  /** Removes all funding approvals, and returns the action that restores them. */
  public Runnable expireApprovals() {
    List<List<ApproveFundingAccount>> expired =
        getBanks().stream().map(bank -> List.copyOf(bank.getApprovals())).toList();
    getBanks().forEach(bank -> bank.getApprovals().clear());
    return () -> {
      for (int bank = 0; bank < banks.length; bank++) {
        banks[bank].getApprovals().addAll(expired.get(bank));
      }
    };
  }

  /** Returns the key of each gateway and admin identity that is not revoked. */
  public Map<Integer, PublicKey> collectValidKeys() {
    Map<Integer, PublicKey> keys = new HashMap<>();
    for (Bank bank : banks) {
      for (Gateway gateway : bank.listGateways()) {
        if (!gateway.isRevoked()) {
          keys.put(gateway.getId(), gateway.getKey());
        }
      }
    }
    return keys;
  }
}
