package org.zinnia.cli.transfer;

import java.io.IOException;
import java.util.stream.LongStream;
import org.zinnia.cli.base.Inputs;
import org.zinnia.cli.consortium.AdminEntryCommand;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "create",
    description = {
      "Open accounts with a zero balance and no credit limit.",
      AdminEntryCommand.EXIT_CODES
    },
    footer =
        "  zinnia account create 0:100 --currency EUR --count 50 --admin-key admin.key --genesis genesis.json")
final class AccountCreateCommand extends AdminEntryCommand {
  private static final int MAXIMUM_COUNT = 100_000;

  @Parameters(paramLabel = "BANK:INDEX", description = "The first account.")
  private String account;

  @Option(
      names = "--currency",
      required = true,
      paramLabel = "CODE",
      description = "An ISO 4217 code. It never changes.")
  private String currencyCode;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "How many consecutive accounts to open.")
  private int count = 1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    long firstAccountId = IdParser.parseAccountId(account);
    int bank = Ids.getAccountBank(firstAccountId);
    int currency = Inputs.parseCurrency(currencyCode);
    InvalidDataException.require(
        count >= 1 && count <= MAXIMUM_COUNT,
        "--count is %d; expected 1 to %d",
        count,
        MAXIMUM_COUNT);
    InvalidDataException.require(
        Ids.getAccountBank(firstAccountId + count - 1) == bank,
        "--count %d passes the highest account index",
        count);
    return submitOperations(
        bank,
        LongStream.range(firstAccountId, firstAccountId + count)
            .mapToObj(accountId -> new Operation.OpenAccount(accountId, currency))
            .toList());
  }
}
