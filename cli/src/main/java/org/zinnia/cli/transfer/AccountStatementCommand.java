package org.zinnia.cli.transfer;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.FieldTable;
import org.zinnia.cli.base.ThrottledProgress;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.cli.payment.GenesisAccounts;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.EventFeed;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "statement",
    description = {
      "List an account's final debits and credits up to the last checkpoint, in minor units.",
      "Each transfer and the closing balance are verified. One replica supplies the list."
    },
    footer =
        "  zinnia account statement 0:7 --genesis genesis.json --gateway 0:1 --key gateway.key")
final class AccountStatementCommand extends BaseCommand {
  private static final int MAXIMUM_LINE_COUNT = 1_000_000;
  private static final String ROW_FORMAT = "%10s  %-24s  %-14s  %16s  %16s  %s";

  /** {@code change} is negative for a debit. */
  private record Line(
      long height, long timeMillis, long counterparty, long change, UUID reference) {}

  @Parameters(paramLabel = "BANK:INDEX", description = "The account.")
  private String account;

  @Option(
      names = "--after-height",
      paramLabel = "HEIGHT",
      description = "Start after this block, such as the closing_height of the last statement.")
  private long afterHeight;

  @Mixin private CallerOptions caller;

  @Override
  public Integer call() throws IOException, InterruptedException {
    long accountId = IdParser.parseAccountId(account);
    try (ClientRuntime runtime = caller.createRuntime()) {
      QueryClient.ProvenAccount closing =
          AccountCommand.fetchProvenAccount(caller.createQueryClient(runtime), accountId);
      long closingHeight = closing.checkpoint().statement().getHeight();
      InvalidDataException.require(
          afterHeight >= 0 && afterHeight <= closingHeight,
          "--after-height %d is not from 0 to the last checkpoint, %d",
          afterHeight,
          closingHeight);
      Genesis genesis = runtime.getHistory().getGenesis();
      List<Line> lines =
          caller.readFromOneReplica(
              runtime,
              client -> {
                List<Line> supplied = readLines(runtime, client, accountId, closingHeight);
                if (afterHeight == 0) {
                  checkOpeningBalance(genesis, accountId, computeOpeningBalance(closing, supplied));
                }
                return supplied;
              });
      long openingBalance = computeOpeningBalance(closing, lines);
      printStatement(
          createObject()
              .put("account", account)
              .put("currency", Currency.formatCode(closing.proof().getCurrency()))
              .put("opening_height", afterHeight)
              .put("opening_balance", Long.toString(openingBalance))
              .put("closing_height", closingHeight)
              .put("closing_balance", Long.toString(closing.proof().getBalance()))
              .put("stale", closing.isStale()),
          openingBalance,
          lines);
    }
    return ExitCodes.SUCCESS;
  }

  /** The sum may wrap around, but the result is exact because a balance fits in a long. */
  private static long computeOpeningBalance(QueryClient.ProvenAccount closing, List<Line> lines) {
    return closing.proof().getBalance() - lines.stream().mapToLong(Line::change).sum();
  }

  private List<Line> readLines(
      ClientRuntime runtime, QueryClient client, long accountId, long closingHeight)
      throws InterruptedException {
    List<Line> lines = new ArrayList<>();

    ThrottledProgress progress = new ThrottledProgress(this::printProgress);
    try (FeedScan feed = new FeedScan(runtime, client, afterHeight)) {
      for (long height = afterHeight; height < closingHeight; ) {
        EventFeed.Batch batch = feed.readBatch();
        batch.transfers().forEach(receipt -> addLines(lines, receipt, accountId, closingHeight));
        InvalidDataException.require(
            lines.size() <= MAXIMUM_LINE_COUNT,
            "the statement has more than %d lines; raise --after-height",
            MAXIMUM_LINE_COUNT);
        height = batch.completeHeight();
        progress.accept("Read up to block " + height + " of " + closingHeight);
      }
    }
    return lines;
  }

  private void addLines(List<Line> lines, Receipt receipt, long accountId, long closingHeight) {
    BlockHeader header = receipt.blockProof().header();
    if (header.height() > afterHeight
        && header.height() <= closingHeight
        && receipt.content().operation()
            instanceof Operation.Transfer(long debit, long credit, long amount, UUID reference)) {
      if (debit == accountId) {
        lines.add(new Line(header.height(), header.timestampMillis(), credit, -amount, reference));
      }
      if (credit == accountId) {
        lines.add(new Line(header.height(), header.timestampMillis(), debit, amount, reference));
      }
    }
  }

  private static void checkOpeningBalance(Genesis genesis, long accountId, long openingBalance) {
    Genesis.AccountRange range = new GenesisAccounts(genesis).findRange(accountId);
    long expectedBalance = range == null ? 0 : range.balance();
    if (openingBalance != expectedBalance) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "the replica's list is incomplete: it implies an opening balance of %d instead of %d"
              .formatted(openingBalance, expectedBalance));
    }
  }

  /**
   * Each row is formatted when it is printed, because all of them would not fit in a small heap.
   */
  private void printStatement(ObjectNode json, long openingBalance, List<Line> lines) {
    long[] balances = new long[lines.size()];
    for (int index = 0; index < balances.length; index++) {
      balances[index] =
          (index == 0 ? openingBalance : balances[index - 1]) + lines.get(index).change;
    }
    List<ObjectNode> rows =
        Lists.transform(
            IntStream.range(0, balances.length).boxed().toList(),
            index -> describeLine(lines.get(index), balances[index]));
    List<String> heading = new ArrayList<>(FieldTable.formatFields(json));
    heading.add(
        ROW_FORMAT.formatted("height", "time", "counterparty", "amount", "balance", "reference"));
    printResult(
        json.putPOJO("transfers", rows),
        Iterables.concat(
            heading,
            Lists.transform(
                rows,
                row -> ROW_FORMAT.formatted(row.valueStream().map(JsonNode::asString).toArray()))));
  }

  private ObjectNode describeLine(Line line, long balance) {
    return createObject()
        .put("height", line.height)
        .put("time", Instant.ofEpochMilli(line.timeMillis).toString())
        .put("counterparty", Ids.formatAccountId(line.counterparty))
        .put("amount", Long.toString(line.change))
        .put("balance", Long.toString(balance))
        .put("reference", line.reference.toString());
  }
}
