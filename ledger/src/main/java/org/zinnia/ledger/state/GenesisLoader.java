package org.zinnia.ledger.state;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Genesis.AccountRange;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation.ApproveAccountLimit;

/** Builds the state at height 0. It checks ids, overlaps and limits, but no key. */
public final class GenesisLoader {
  private GenesisLoader() {}

  public static LedgerState loadState(Genesis genesis) {
    List<Member> members = genesis.members();
    InvalidDataException.require(
        !members.isEmpty() && members.size() <= Ids.MAXIMUM_BANK_COUNT,
        "genesis has %d members, expected 1..%d",
        members.size(),
        Ids.MAXIMUM_BANK_COUNT);
    List<BankRecord> banks = new ArrayList<>();
    members.forEach(member -> banks.add(BankRecord.createInitial(banks.size(), member.adminKey())));
    LedgerState state =
        new LedgerState(
            banks,
            List.of(),
            List.of(),
            PaymentRecord.createInitial(genesis.getRetention()),
            /* hasDeadlines= */ false,
            /* hasStartMarkers= */ false);
    genesis.gateways().forEach(gateway -> addGateway(state, gateway));
    genesis.accounts().forEach(range -> addAccounts(state.getAccounts(), range));
    state.getAccounts().freezePages();
    return state;
  }

  private static void addGateway(LedgerState state, Genesis.Gateway gateway) {
    int gatewayId = gateway.gatewayId();
    int bankId = Ids.getGatewayBank(gatewayId);
    requireGateway(bankId < state.getBanks().size(), gatewayId, "belongs to no member");
    requireGateway(
        Ids.getGatewayIndex(gatewayId) != 0, gatewayId, "has index 0, which is the admin identity");
    Bank bank = state.getBanks().get(bankId);
    requireGateway(bank.findGateway(gatewayId) == null, gatewayId, "is listed twice");
    requireGateway(bank.hasGatewayCapacity(), gatewayId, "exceeds its bank's limit of gateways");
    bank.addGateway(GatewayRecord.createUnused(gatewayId, gateway.key(), 0));
  }

  private static void addAccounts(AccountTable accounts, AccountRange range) {
    AccountTerms terms = new AccountTerms(range.currency(), range.creditLimit());
    long endAccountId = range.firstAccountId() + range.count();
    requireRange(accounts.hasBank(range.firstAccountId()), range, "belongs to no member");
    requireRange(range.count() > 0, range, "is empty");
    requireRange(
        Ids.getAccountBank(endAccountId - 1) == Ids.getAccountBank(range.firstAccountId()),
        range,
        "extends beyond its bank");
    requireRange(terms.isValid(), range, "has an invalid currency or a negative credit limit");
    requireRange(
        range.balance() >= -range.creditLimit(), range, "has a balance beyond its credit limit");

    long[] sharedBalances = null;
    long accountId = range.firstAccountId();
    while (accountId < endAccountId) {
      int startSlot = AccountPage.getSlot(accountId);
      int count = (int) Math.min(AccountPage.SIZE - startSlot, endAccountId - accountId);
      requireRange(
          accounts.hasCapacity(accountId, ApproveAccountLimit.MAXIMUM_PAGE_COUNT),
          range,
          "exceeds its bank's limit of account pages");
      AccountPage page = accounts.findPage(accountId);
      requireRange(
          page == null || !page.isAnyOpen(startSlot, startSlot + count),
          range,
          "overlaps an earlier range");
      if (count == AccountPage.SIZE) {
        if (sharedBalances == null) {
          sharedBalances = AccountPage.createBalances(range.balance());
        }
        page = new AccountPage(accountId, sharedBalances, terms);
        page.freeze();
        accounts.putPage(page);
      } else {
        accounts
            .getWritablePage(accountId)
            .setAccounts(startSlot, startSlot + count, terms, range.balance());
      }
      accountId += count;
    }
  }

  private static void requireGateway(boolean condition, int gatewayId, String violation) {
    if (!condition) {
      throw new InvalidDataException(
          "genesis gateway " + Ids.formatGatewayId(gatewayId) + " " + violation);
    }
  }

  private static void requireRange(boolean condition, AccountRange range, String violation) {
    if (!condition) {
      throw new InvalidDataException(
          "genesis range of "
              + range.count()
              + " accounts from "
              + Ids.formatAccountId(range.firstAccountId())
              + " "
              + violation);
    }
  }
}
