package org.zinnia.cli.transfer;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.cli.transfer.TimeOverlap.HeightRange;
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
      "Each listed transfer is verified, and more replicas than may be faulty confirm the list. As many must agree on the balances, which are computed back from those of a later checkpoint."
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
      names = "--to-height",
      paramLabel = "HEIGHT",
      description = "End with this block, instead of at --to.")
  private @Nullable Long toHeight;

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
      long endHeight = toHeight == null ? range.findEndHeight(client, checkpoint.height) : toHeight;
      long closingHeight = Math.min(endHeight, checkpoint.height);
      String endOption = toHeight == null ? "--to" : "--to-height";
      if (openingHeight > closingHeight) {
        throw new CommandException(
            range.from == null ? ExitCodes.INVALID : ExitCodes.UNAVAILABLE,
            "the range starts after height %d, but %s or the last checkpoint ends it at height %d"
                .formatted(openingHeight, endOption, closingHeight));
      }
      Instant endTime = endHeight == closingHeight ? range.to : null;
      if ((range.to != null || toHeight != null) && endHeight != closingHeight) {
        printProgress(
            "The statement ends before %s, at the last checkpoint (height %d)."
                .formatted(endOption, closingHeight));
      }
      TimeOverlap overlap =
          TimeOverlap.create(
              runtime,
              client,
              range.from == null ? Long.MIN_VALUE : range.from.toEpochMilli(),
              range.getEndMillis());
      HeightRange listed = new HeightRange(openingHeight, closingHeight);
      ClosingBalances.Result closing =
          new ClosingBalances(checkpoint.accounts, checkpoint.height, closingHeight)
              .readBalances(
                  client,
                  caller.listReplicas(runtime),
                  caller.countRequiredReplicas(runtime),
                  this::printProgress);
      try (StatementSpool spool = new StatementSpool(checkpoint.accounts, closing.balances())) {
        Consumer<Receipt> timeCheck = receipt -> checkTransferTime(receipt, spool, overlap, listed);
        for (HeightRange other : listOtherRanges(overlap, listed, checkpoint.height)) {
          new ComparedScan(
                  client,
                  /* includesRejected= */ false,
                  other.startHeight(),
                  other.endHeight(),
                  this::printProgress)
              .visitTransfers(
                  caller.listReplicas(runtime),
                  caller.countRequiredReplicas(runtime),
                  () -> timeCheck);
        }
        List<Integer> replicaBanks =
            new ComparedScan(
                    client,
                    /* includesRejected= */ false,
                    openingHeight,
                    closingHeight,
                    this::printProgress)
                .visitTransfers(
                    caller.listReplicas(runtime),
                    caller.countRequiredReplicas(runtime),
                    () -> timeCheck.andThen(restartSpool(spool)));
        if (openingHeight == 0) {
          checkOpeningBalances(new GenesisAccounts(runtime.getHistory().getGenesis()), spool);
        }
        StatementFormats statements =
            new StatementFormats(
                spool.getAccounts(),
                openingHeight,
                closingHeight,
                checkpoint.height,
                closing.isFromProof(),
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
                range.from == null
                    ? TimeRange.fetchTime(runtime, client, openingHeight)
                    : range.from;
            Instant closingTime =
                endTime == null ? TimeRange.fetchTime(runtime, client, closingHeight) : endTime;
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
    if (toHeight != null && range.to != null) {
      throw new CommandException(ExitCodes.USAGE, "--to-height and --to exclude each other");
    }
    if (toHeight != null) {
      InvalidDataException.require(toHeight >= 0, "--to-height %d is negative", toHeight);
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

  /** Returns the blocks of the requested times that are not in {@code listed}. */
  private List<HeightRange> listOtherRanges(
      TimeOverlap overlap, HeightRange listed, long checkpointHeight) {
    List<HeightRange> ranges = new ArrayList<>();
    if (range.from != null) {
      ranges.addAll(overlap.listEarlierRanges(listed.startHeight()));
    }
    if (range.to != null) {
      ranges.addAll(overlap.listLaterRanges(listed.endHeight(), checkpointHeight));
    }
    return ranges;
  }

  /**
   * Balances exist only between consecutive blocks, so no statement can list exactly such a range.
   */
  private void checkTransferTime(
      Receipt receipt, StatementSpool spool, TimeOverlap overlap, HeightRange listed) {
    BlockHeader header = receipt.blockProof().header();
    boolean isListed =
        header.height() > listed.startHeight() && header.height() <= listed.endHeight();
    boolean isRequested =
        overlap.containsTime(header.timestampMillis())
            && (toHeight == null || header.height() <= toHeight);
    if (isListed != isRequested
        && receipt.content().operation() instanceof Operation.Transfer transfer
        && (spool.hasAccount(transfer.debitAccount())
            || spool.hasAccount(transfer.creditAccount()))) {
      throw new InvalidDataException(
          ("block time fell at the start of an epoch, so this statement would %s the transfer at height %d with the time %s;"
                  + " select the blocks with --after-height %d --to-height %d")
              .formatted(
                  isListed ? "include" : "omit",
                  header.height(),
                  Instant.ofEpochMilli(header.timestampMillis()),
                  listed.startHeight(),
                  listed.endHeight()));
    }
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
