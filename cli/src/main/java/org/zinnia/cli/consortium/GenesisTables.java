package org.zinnia.cli.consortium;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.Inputs;
import org.zinnia.cli.csv.CsvTable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.entry.Ids;

/**
 * Reads the accounts and gateways of a genesis. Rows name their bank by BIC, because a spreadsheet
 * turns "0:7" into a time of day, and because bank ids depend on the order of the member files.
 */
public record GenesisTables(List<Member> members, @Nullable Character delimiter) {
  private static final long ACCOUNT_INDEX_COUNT = 1L << Integer.SIZE;

  /** One group without a leading zero, as in "100,500", is also an ordinary balance and count. */
  private static final Pattern GROUPED_NUMBER =
      Pattern.compile("-?[1-9][0-9]{0,2}((,[0-9]{3}){2,}|,0[0-9]{2})(?![0-9])");

  /**
   * Returns the fewest ranges, ordered by account, so the order of rows does not affect the chain
   * id.
   */
  public List<Genesis.AccountRange> readAccounts(Path file) throws IOException {
    List<Genesis.AccountRange> rows = new ArrayList<>();
    new CsvTable(
            List.of("bic", "index", "currency", "balance_minor_units"),
            List.of("count", "credit_limit_minor_units", "comment"),
            delimiter)
        .visitRows(file, row -> rows.add(parseRange(row)));
    rows.sort(Comparator.comparingLong(Genesis.AccountRange::firstAccountId));
    List<Genesis.AccountRange> ranges = new ArrayList<>();
    for (Genesis.AccountRange range : rows) {
      Genesis.AccountRange previous = ranges.isEmpty() ? null : ranges.getLast();
      InvalidDataException.require(
          previous == null
              || previous.firstAccountId() + previous.count() <= range.firstAccountId(),
          "%s lists account %s of %s twice",
          file,
          Integer.toUnsignedString(Ids.getAccountIndex(range.firstAccountId())),
          members.get(Ids.getAccountBank(range.firstAccountId())).bic());
      if (previous != null && isContinuation(previous, range)) {
        ranges.set(
            ranges.size() - 1,
            new Genesis.AccountRange(
                previous.firstAccountId(),
                previous.count() + range.count(),
                range.currency(),
                range.balance(),
                range.creditLimit()));
      } else {
        ranges.add(range);
      }
    }
    return ranges;
  }

  public List<Genesis.Gateway> readGateways(Path file) throws IOException {
    List<Genesis.Gateway> gateways = new ArrayList<>();
    new CsvTable(List.of("bic", "index", "public_key"), List.of("comment"), delimiter)
        .visitRows(
            file,
            row ->
                gateways.add(
                    new Genesis.Gateway(
                        Ids.createGatewayId(
                            findBank(row),
                            (int) row.getInteger("index", 1, (1 << Ids.GATEWAY_INDEX_BITS) - 1)),
                        Inputs.parsePublicKey(row.getText("public_key")))));
    gateways.sort(Comparator.comparingInt(Genesis.Gateway::gatewayId));
    return gateways;
  }

  private Genesis.AccountRange parseRange(CsvTable.Row row) {
    checkDigitGroups(row);
    long index = row.getInteger("index", 0, ACCOUNT_INDEX_COUNT - 1);
    long creditLimit = row.getOptionalInteger("credit_limit_minor_units", 0, Long.MAX_VALUE, 0);
    return new Genesis.AccountRange(
        Ids.createAccountId(findBank(row), (int) index),
        (int)
            row.getOptionalInteger(
                "count", 1, Math.min(Integer.MAX_VALUE, ACCOUNT_INDEX_COUNT - index), 1),
        Inputs.parseCurrency(row.getText("currency")),
        row.getInteger("balance_minor_units", -creditLimit, Long.MAX_VALUE),
        creditLimit);
  }

  /** The groups of a number such as 2,500,000 can fill optional columns that the row omits. */
  private void checkDigitGroups(CsvTable.Row row) {
    for (String column : List.of("balance_minor_units", "count", "credit_limit_minor_units")) {
      String cells =
          row.cells().entrySet().stream()
              .dropWhile(cell -> !cell.getKey().equals(column))
              .map(Map.Entry::getValue)
              .collect(Collectors.joining(String.valueOf(row.delimiter())));
      Matcher number = GROUPED_NUMBER.matcher(cells);
      if (number.lookingAt()) {
        throw new InvalidDataException(
            "%s continues in the next column as the grouped number %s; write plain digits, or put another column between these"
                .formatted(column, number.group()));
      }
    }
  }

  private int findBank(CsvTable.Row row) {
    String bic = row.getText("bic");
    return IntStream.range(0, members.size())
        .filter(
            bank -> Member.normalizeBic(members.get(bank).bic()).equals(Member.normalizeBic(bic)))
        .findFirst()
        .orElseThrow(() -> new InvalidDataException("no member file has the BIC \"" + bic + "\""));
  }

  private static boolean isContinuation(Genesis.AccountRange previous, Genesis.AccountRange next) {
    return previous.firstAccountId() + previous.count() == next.firstAccountId()
        && Ids.getAccountIndex(next.firstAccountId()) != 0
        && previous.count() <= Integer.MAX_VALUE - next.count()
        && previous.currency() == next.currency()
        && previous.balance() == next.balance()
        && previous.creditLimit() == next.creditLimit();
  }
}
