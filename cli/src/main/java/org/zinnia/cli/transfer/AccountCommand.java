package org.zinnia.cli.transfer;

import java.io.IOException;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.FieldTable;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.cli.payment.AccountJson;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.entry.Ids;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "account",
    description = "Open and read a bank's accounts.",
    subcommands = {
      AccountCreateCommand.class,
      AccountCommand.Get.class,
      AccountListCommand.class,
      AccountStatementCommand.class
    },
    footer = "  zinnia account get 0:7 --genesis genesis.json --gateway 0:1 --key gateway.key")
public final class AccountCommand extends BaseCommand {
  static QueryClient.ProvenAccount fetchProvenAccount(QueryClient client, long accountId) {
    client.awaitCheckpoint();
    QueryClient.ProvenAccount proven = client.getProvenAccount(accountId);
    if (proven == null) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "no replica has a certified checkpoint that contains account "
              + Ids.formatAccountId(accountId));
    }
    return proven;
  }

  @Command(
      name = "get",
      description = "Show an account of the caller's bank. Amounts are in minor units.",
      footer =
          "  zinnia account get 0:7 --proof --genesis genesis.json --gateway 0:1 --key gateway.key")
  static final class Get extends BaseCommand {
    @Parameters(paramLabel = "BANK:INDEX", description = "The account.")
    private String account;

    @Option(
        names = {"--proof", "--verify"},
        description =
            "Read the last checkpoint and verify its proof, instead of trusting one replica.")
    private boolean verifiesProof;

    @Mixin private CallerOptions caller;

    @Override
    public Integer call() throws IOException {
      long accountId = IdParser.parseAccountId(account);
      try (ClientRuntime runtime = caller.createRuntime()) {
        QueryClient client = caller.createQueryClient(runtime);
        ObjectNode json =
            verifiesProof
                ? AccountJson.describeProof(fetchProvenAccount(client, accountId))
                : readAccount(client, accountId);
        printResult(json, FieldTable.formatFields(json));
      }
      return ExitCodes.SUCCESS;
    }

    private ObjectNode readAccount(QueryClient client, long accountId) {
      Wire.GetAccountResponse response = client.getAccount(accountId);
      ObjectNode json = AccountJson.describeResponse(accountId, response);
      if (json == null) {
        throw new InvalidDataException(AccountJson.describeAbsence(accountId, response));
      }
      return json;
    }
  }
}
