package org.zinnia.cli.journal;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.consortium.AdminEntryCommand;
import org.zinnia.cli.payment.ImportMarkers;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "complete-import",
    description = {
      "End a bank's imports after the upgrade to payment ids, which admits its transfers and cancels.",
      "It cannot be undone, so it refuses a bank that has sent orders until 'zinnia journal import' has finished.",
      AdminEntryCommand.EXIT_CODES
    },
    footer = CompleteImportCommand.EXAMPLE)
final class CompleteImportCommand extends AdminEntryCommand {
  static final String EXAMPLE =
      "  zinnia journal complete-import 0 --admin-key admin.key --genesis genesis.json";

  @Parameters(paramLabel = "BANK", description = "The bank's id.")
  private Integer bank;

  @Option(
      names = "--no-keys",
      description =
          "Confirms that the bank has no journal or order table, and will repeat no order from before the upgrade.")
  private boolean hasNoKeys;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return submitOperations(
        bank,
        queries -> {
          if (!hasNoKeys) {
            requireFinishedImport(queries);
          }
          return List.of(new Operation.CompleteImport());
        });
  }

  private void requireFinishedImport(QueryClient queries) {
    Set<Integer> gatewayIds = new OldLog(queries, bank, this::printProgress).listGatewayIds();
    if (gatewayIds.isEmpty()) {
      return;
    }
    // The marker was sent after all else was final, so it need not be final itself.
    Receipt marker = queries.findPayment(ImportMarkers.FINISHED_KEY).receipt();
    if (marker == null) {
      throw new CommandException(
          ExitCodes.INVALID,
          "the gateways %s sent entries before the upgrade, and 'zinnia journal import' has not finished; nothing was sent. A key that is not imported can be paid again. If the bank has no journal or order table, add --no-keys"
              .formatted(
                  gatewayIds.stream().map(Ids::formatGatewayId).collect(Collectors.joining(", "))));
    }
  }
}
