package org.zinnia.cli.transfer;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.FieldTable;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.client.AccountListing;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.AccountProof;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "list",
    description =
        "List the accounts of the caller's bank with their proven balances at the last checkpoint, in minor units.",
    footer = "  zinnia account list --genesis genesis.json --gateway 0:1 --key gateway.key")
final class AccountListCommand extends BaseCommand {
  private static final String ROW_FORMAT = "%-14s  %-8s  %20s  %20s";

  @Mixin private CallerOptions caller;

  @Override
  public Integer call() throws IOException {
    try (ClientRuntime runtime = caller.createRuntime()) {
      QueryClient client = caller.createQueryClient(runtime);
      client.awaitCheckpoint();
      AccountListing listing = client.listProvenAccounts();
      ObjectNode json =
          createObject()
              .put("epoch", listing.getCheckpoint().statement().epoch())
              .put("height", listing.getCheckpoint().statement().getHeight())
              .put("stale", listing.isStale());
      List<String> heading = new ArrayList<>(FieldTable.formatFields(json));
      heading.add(ROW_FORMAT.formatted("account", "currency", "balance", "credit_limit"));
      Iterable<ObjectNode> rows =
          Iterables.transform(listing.getAccounts(), AccountListCommand::describeAccount);
      printResult(
          json.putPOJO("accounts", Streams.stream(rows)),
          Iterables.concat(
              heading,
              Iterables.transform(
                  rows,
                  row ->
                      ROW_FORMAT.formatted(row.valueStream().map(JsonNode::asString).toArray()))));
    }
    return ExitCodes.SUCCESS;
  }

  private static ObjectNode describeAccount(AccountProof proof) {
    return createObject()
        .put("account", Ids.formatAccountId(proof.accountId()))
        .put("currency", Currency.formatCode(proof.getCurrency()))
        .put("balance", Long.toString(proof.getBalance()))
        .put("credit_limit", Long.toString(proof.getCreditLimit()));
  }
}
