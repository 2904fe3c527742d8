package org.zinnia.cli.transfer;

import org.zinnia.cli.base.BaseCommand;
import picocli.CommandLine.Command;

@Command(
    name = "transfer",
    description = "Submit, look up and cancel transfers, and fetch the proofs of their reversals.",
    subcommands = {
      TransferSubmitCommand.class,
      TransferGetCommand.class,
      TransferFindCommand.class,
      TransferCancelCommand.class,
      TransferReversalsCommand.class
    },
    footer =
        "  zinnia transfer get --idempotency-key invoice-17 --genesis genesis.json --gateway 0:1 --key gateway.key")
public final class TransferCommand extends BaseCommand {}
