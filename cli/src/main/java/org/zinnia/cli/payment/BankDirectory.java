package org.zinnia.cli.payment;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.csv.CsvTable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.entry.Ids;

/** Resolves the BICs of a payment file to banks and to their default settlement accounts. */
public final class BankDirectory {
  static final long MAXIMUM_ACCOUNT_INDEX = (1L << Integer.SIZE) - 1;

  /**
   * A ClrSysMmbId. Its MmbId is unique only within the clearing system.
   *
   * @param clearingSystem the Cd or Prtry of ClrSysId, or empty without that element
   */
  record MemberId(String clearingSystem, String id) {
    @Override
    public String toString() {
      return "member_id \"%s\" with clearing_system \"%s\"".formatted(id, clearingSystem);
    }
  }

  private record AccountKey(int bank, Currency currency) {}

  private final Map<String, List<Integer>> banksByBic;
  private final Map<AccountKey, Long> settlementAccounts = new HashMap<>();
  private final Map<MemberId, String> bicsByMemberId = new HashMap<>();

  public BankDirectory(List<Member> members) {
    banksByBic =
        IntStream.range(0, members.size())
            .boxed()
            .collect(Collectors.groupingBy(bank -> Member.normalizeBic(members.get(bank).bic())));
  }

  /** Reads a CSV file with at most one account for each bank and currency. */
  public void readSettlementAccounts(Path file, @Nullable Character delimiter) throws IOException {
    new CsvTable(
            List.of("bic", "currency", "index"), List.of("member_id", "clearing_system"), delimiter)
        .visitRows(
            file,
            row -> {
              AccountKey key =
                  new AccountKey(
                      findBank(row.getText("bic")), Amounts.parseCurrency(row.getText("currency")));
              InvalidDataException.require(
                  settlementAccounts.put(key, parseAccount(row, key.bank, "index")) == null,
                  "%s has a second account in %s",
                  row.getText("bic"),
                  key.currency);
              MemberId memberId =
                  new MemberId(
                      row.cells().getOrDefault("clearing_system", ""),
                      row.cells().getOrDefault("member_id", ""));
              InvalidDataException.require(
                  memberId.id.isEmpty()
                      || findBank(bicsByMemberId.computeIfAbsent(memberId, _ -> row.getText("bic")))
                          == key.bank,
                  "%s belongs to two banks",
                  memberId);
            });
  }

  static long parseAccount(CsvTable.Row row, int bank, String indexColumn) {
    return Ids.createAccountId(bank, (int) row.getInteger(indexColumn, 0, MAXIMUM_ACCOUNT_INDEX));
  }

  boolean isMember(String bic) {
    return !listBanks(bic).isEmpty();
  }

  /** Returns null unless the settlement accounts list this clearing system member id. */
  @Nullable String findBic(MemberId memberId) {
    return bicsByMemberId.get(memberId);
  }

  /** A branch that is not a member itself settles through its head office. */
  private List<Integer> listBanks(String bic) {
    String headOffice = bic.length() == 11 ? bic.substring(0, 8) : bic;
    return banksByBic.getOrDefault(
        Member.normalizeBic(bic),
        banksByBic.getOrDefault(Member.normalizeBic(headOffice), List.of()));
  }

  int findBank(String bic) {
    List<Integer> banks = listBanks(bic);
    InvalidDataException.require(
        banks.size() == 1,
        "%s member of the genesis has the BIC \"%s\"",
        banks.isEmpty() ? "no" : "more than one",
        bic);
    return banks.getFirst();
  }

  long findSettlementAccount(String bic, Currency currency) {
    Long account = settlementAccounts.get(new AccountKey(findBank(bic), currency));
    if (account == null) {
      throw new InvalidDataException(
          "no account of %s in %s: list one in the --settlement-accounts file, or state it in the message as bank:index"
              .formatted(bic, currency));
    }
    return account;
  }
}
