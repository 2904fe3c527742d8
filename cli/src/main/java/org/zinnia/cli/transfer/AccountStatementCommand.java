package org.zinnia.cli.transfer;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.client.AccountListing;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.node.report.GenesisAccounts;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.AccountProof;
import org.zinnia.protocol.receipt.Receipt;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "statement",
    description = {
      "List the final debits and credits of one account, or of all accounts of the caller's bank.",
      "Each listed transfer is verified, and more replicas than may be faulty confirm the list. The balances are computed back from the proven ones of the last checkpoint."
    },
    footer =
        "  zinnia account statement --from 2027-01-07 --to 2027-01-08 --format camt.053 --genesis genesis.json --gateway 0:1 --key gateway.key")
final class AccountStatementCommand extends BaseCommand {
  private enum Format {
    TEXT,
    CSV,
    CAMT_053
  }

  static final class FormatConverter implements ITypeConverter<Object> {
    @Override
    public Object convert(String text) {
      return switch (text) {
        case "text" -> Format.TEXT;
        case "csv" -> Format.CSV;
        case "camt.053" -> Format.CAMT_053;
        default -> throw new TypeConversionException("'" + text + "' is not text, csv or camt.053");
      };
    }
  }

  private record Checkpoint(Iterable<AccountProof> accounts, long height, boolean isStale) {}

  @Parameters(
      paramLabel = "BANK:INDEX",
      arity = "0..1",
      description = "The account. All accounts if omitted.")
  private @Nullable String account;

  @Mixin private TimeRange range;

  @Option(
      names = "--after-height",
      paramLabel = "HEIGHT",
      description = "Start after this block, such as the closing_height of the last statement.")
  private long afterHeight;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      defaultValue = "text",
      converter = FormatConverter.class,
      description = "text or csv, in minor units, or camt.053.")
  private Format format;

  @Mixin private CallerOptions caller;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Long accountId = account == null ? null : IdParser.parseAccountId(account);
    checkOptions();
    try (ClientRuntime runtime = caller.createRuntime()) {
      QueryClient client = caller.createQueryClient(runtime);
      long openingHeight =
          range.from == null ? afterHeight : TimeRange.findStartHeight(client, range.from);
      Checkpoint checkpoint = fetchCheckpoint(client, accountId);
      long endHeight = range.findEndHeight(client, checkpoint.height);
      long closingHeight = Math.min(endHeight, checkpoint.height);
      if (openingHeight > closingHeight) {
        throw new CommandException(
            range.from == null ? ExitCodes.INVALID : ExitCodes.UNAVAILABLE,
            "the range starts after height %d, but --to or the last checkpoint ends it at height %d"
                .formatted(openingHeight, closingHeight));
      }
      Instant endTime = endHeight == closingHeight ? range.to : null;
      if (range.to != null && endTime == null) {
        printProgress(
            "The statement ends before --to, at the last checkpoint (height "
                + closingHeight
                + ").");
      }
      try (StatementSpool spool = new StatementSpool(checkpoint.accounts, closingHeight)) {
        // It reads on to the checkpoint, because only there the balances have a proof.
        List<Integer> replicaBanks =
            new ComparedScan(runtime, client, openingHeight, checkpoint.height, this::printProgress)
                .visitTransfers(
                    caller.listReplicas(runtime),
                    caller.countRequiredReplicas(runtime),
                    () -> restartSpool(spool));
        if (openingHeight == 0) {
          checkOpeningBalances(new GenesisAccounts(runtime.getHistory().getGenesis()), spool);
        }
        StatementFormats statements =
            new StatementFormats(
                spool.getAccounts(),
                openingHeight,
                closingHeight,
                checkpoint.height,
                replicaBanks,
                checkpoint.isStale);
        switch (format) {
          case TEXT -> printStatements(statements);
          case CSV -> {
            printFile(statements::writeCsv);
            printProgress(statements.describeBasis());
          }
          case CAMT_053 -> {
            Instant openingTime =
                range.from == null ? fetchTime(runtime, client, openingHeight) : range.from;
            Instant closingTime =
                endTime == null ? fetchTime(runtime, client, closingHeight) : endTime;
            printFile(
                output ->
                    statements.writeCamt(
                        output, openingTime, Comparators.max(openingTime, closingTime)));
          }
        }
      }
    }
    return ExitCodes.SUCCESS;
  }

  private void checkOptions() {
    range.checkOrder();
    InvalidDataException.require(afterHeight >= 0, "--after-height %d is negative", afterHeight);
    if (afterHeight != 0 && range.from != null) {
      throw new CommandException(ExitCodes.USAGE, "--after-height and --from exclude each other");
    }
    if (isJson() && format != Format.TEXT) {
      throw new CommandException(ExitCodes.USAGE, "--json and --format exclude each other");
    }
  }

  private static Checkpoint fetchCheckpoint(QueryClient client, @Nullable Long accountId) {
    if (accountId != null) {
      QueryClient.ProvenAccount proven = AccountCommand.fetchProvenAccount(client, accountId);
      return new Checkpoint(
          List.of(proven.proof()), proven.checkpoint().statement().getHeight(), proven.isStale());
    }
    client.awaitCheckpoint();
    AccountListing listing = client.listProvenAccounts();
    return new Checkpoint(
        listing.getAccounts(), listing.getCheckpoint().statement().getHeight(), listing.isStale());
  }

  private static Instant fetchTime(ClientRuntime runtime, QueryClient client, long height) {
    BlockHeader header =
        height == 0 ? runtime.getHistory().getStartHeader(0) : client.getFinalHeader(height);
    if (header == null) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE, "no replica proves the block at height " + height);
    }
    return Instant.ofEpochMilli(header.timestampMillis());
  }

  private Consumer<Receipt> restartSpool(StatementSpool spool) {
    spool.clearTransfers();
    int bank = Ids.getGatewayBank(caller.getGatewayId());
    return receipt -> {
      if (receipt.content().operation() instanceof Operation.Transfer transfer) {
        addSide(spool, receipt, transfer.debitAccount(), true, bank);
        addSide(spool, receipt, transfer.creditAccount(), false, bank);
      }
    };
  }

  private void addSide(
      StatementSpool spool, Receipt receipt, long accountId, boolean isDebit, int bank) {
    if (!spool.addTransfer(receipt, accountId, isDebit)
        && account == null
        && Ids.getAccountBank(accountId) == bank) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "the replica's list of accounts lacks "
              + Ids.formatAccountId(accountId)
              + "; select another with --replica");
    }
  }

  private static void checkOpeningBalances(GenesisAccounts genesis, StatementSpool spool) {
    for (StatementSpool.Account listed : spool.getAccounts()) {
      Genesis.AccountRange genesisRange = genesis.findRange(listed.id);
      long expectedBalance = genesisRange == null ? 0 : genesisRange.balance();
      if (listed.openingBalance != expectedBalance) {
        throw new CommandException(
            ExitCodes.UNAVAILABLE,
            "the replica's list is incomplete: it implies an opening balance of %d instead of %d for account %s"
                .formatted(listed.openingBalance, expectedBalance, Ids.formatAccountId(listed.id)));
      }
    }
  }

  private void printStatements(StatementFormats statements) {
    ObjectNode json =
        account == null
            ? createObject().putPOJO("statements", statements.streamJson())
            : statements.streamJson().findFirst().orElseThrow();
    printResult(json.put("basis", statements.describeBasis()), statements.formatText());
  }
}
