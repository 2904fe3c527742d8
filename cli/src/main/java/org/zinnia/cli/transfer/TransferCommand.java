package org.zinnia.cli.transfer;

import java.io.IOException;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.QueryClient;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "transfer",
    description = "Submit, look up and cancel transfers, and fetch the proofs of their reversals.",
    subcommands = {
      TransferSubmitCommand.class,
      TransferCommand.Get.class,
      TransferCommand.Cancel.class,
      TransferReversalsCommand.class
    },
    footer = "  zinnia transfer get 0 --genesis genesis.json --gateway 0:1 --key gateway.key")
public final class TransferCommand extends BaseCommand {
  @Command(
      name = "get",
      description = {
        "Show the verified outcome of one of the gateway's sequence numbers.",
        "Exit code 0: applied. 1: rejected or cancelled. 3: the outcome is unknown."
      },
      footer = "  zinnia transfer get 0 --genesis genesis.json --gateway 0:1 --key gateway.key")
  static final class Get extends ResultCommand {
    @Parameters(paramLabel = "SEQUENCE", description = "The sequence number that 'submit' printed.")
    private Long sequence;

    @Override
    public Integer call() throws IOException {
      InvalidDataException.require(sequence >= 0, "sequence number %d is negative", sequence);
      try (ClientRuntime runtime = caller.createRuntime()) {
        QueryClient.TransferReading reading =
            caller.createQueryClient(runtime).getTransfer(caller.getGatewayId(), sequence);
        Wire.GetTransferResponse response =
            reading == null ? Wire.GetTransferResponse.getDefaultInstance() : reading.response();
        EntryFields entry =
            response.getDisposition() == Wire.Disposition.DISPOSITION_UNSPECIFIED
                ? new EntryFields(sequence, null, null, null)
                : new EntryFields(
                    sequence,
                    null,
                    response.getDisposition().name().replace("DISPOSITION_", ""),
                    response.getPreviousOutcome().name().replace("OUTCOME_", ""));
        return reportResult(
            runtime,
            entry,
            reading == null ? null : reading.receipt(),
            SubmissionResult.Kind.APPLIED);
      }
    }
  }

  @Command(
      name = "cancel",
      description = {
        "Consume a sequence number, which turns an unknown outcome into a known one.",
        "Exit code 0: cancelled. 1: the transfer executed first. 3: the outcome is still unknown."
      },
      footer = "  zinnia transfer cancel 3 --genesis genesis.json --gateway 0:1 --key gateway.key")
  static final class Cancel extends SubmissionCommand {
    @Parameters(paramLabel = "SEQUENCE", description = "The sequence number that 'submit' printed.")
    private Long sequence;

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (ClientRuntime runtime = caller.createRuntime()) {
        // The first unused number can be pending from a client with another journal.
        long nextSequence = caller.findNextSequence(runtime);
        try (GatewayClient client =
            caller.openGatewayClient(
                runtime,
                journalDirectory,
                sequence == nextSequence ? nextSequence + 1 : nextSequence)) {
          return awaitResult(
              runtime, client, client.cancel(sequence), SubmissionResult.Kind.CANCELLED);
        }
      }
    }
  }
}
