package org.zinnia.ledger;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;

/** The banks and their accounts. */
final class LedgerState {
  private final Bank[] banks;
  private final AccountTable accounts;

  /** Shares {@code frozenPages}. */
  LedgerState(List<BankRecord> bankRecords, List<AccountPage> frozenPages) {
    banks = bankRecords.stream().map(Bank::new).toArray(Bank[]::new);
    accounts = new AccountTable(banks.length);
    frozenPages.forEach(accounts::putPage);
  }

  List<Bank> getBanks() {
    return Arrays.asList(banks);
  }

  AccountTable getAccounts() {
    return accounts;
  }

  @Nullable Gateway findGateway(int gatewayId) {
    int bank = Ids.getGatewayBank(gatewayId);
    return bank < banks.length ? banks[bank].findGateway(gatewayId) : null;
  }

  Gateway getGateway(int gatewayId) {
    Gateway gateway = findGateway(gatewayId);
    if (gateway == null) {
      throw new IllegalStateException(
          "gateway " + Ids.formatGatewayId(gatewayId) + " does not exist");
    }
    return gateway;
  }

  boolean isUsed(int gatewayId, long sequence) {
    Gateway gateway = findGateway(gatewayId);
    return gateway != null && gateway.isUsed(sequence);
  }

  /** Returns the key of each gateway and admin identity that is not revoked. */
  Map<Integer, PublicKey> collectValidKeys() {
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
