package org.zinnia.cli.journal;

import java.io.IOException;
import java.util.List;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.consortium.AdminEntryCommand;
import org.zinnia.protocol.entry.Operation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "complete-import",
    description = {
      "End a bank's imports after the upgrade to payment ids, which admits its transfers and cancels.",
      "It cannot be undone. A key that was not imported is new to the ledger, so repeating it pays it again.",
      AdminEntryCommand.EXIT_CODES
    },
    footer = CompleteImportCommand.EXAMPLE)
final class CompleteImportCommand extends AdminEntryCommand {
  static final String EXAMPLE =
      "  zinnia journal complete-import 0 --all-imported --admin-key admin.key --genesis genesis.json";

  @Parameters(paramLabel = "BANK", description = "The bank's id.")
  private Integer bank;

  @Option(
      names = "--all-imported",
      description =
          "Required. Confirms that the imports of all journals and order tables of the bank are final.")
  private boolean isConfirmed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!isConfirmed) {
      throw new CommandException(
          ExitCodes.USAGE,
          "a key that is not imported by now can be paid again; import every journal and order table of bank %d, then add --all-imported"
              .formatted(bank));
    }
    return submitOperations(bank, List.of(new Operation.CompleteImport()));
  }
}
