package org.zinnia.cli.journal;

import org.zinnia.cli.base.BaseCommand;
import picocli.CommandLine.Command;

@Command(
    name = "journal",
    description =
        "Move a bank's idempotency keys from the journals of earlier versions into the ledger.",
    subcommands = {ImportCommand.class, CompleteImportCommand.class},
    footer = {ImportCommand.EXAMPLE, CompleteImportCommand.EXAMPLE})
public final class JournalCommand extends BaseCommand {}
