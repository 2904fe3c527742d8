package org.zinnia.cli.transfer;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.JournalBehindException;
import org.zinnia.protocol.codec.InvalidDataException;
import picocli.CommandLine.Option;

/** The options that select the caller's journal. */
final class JournalOptions {
  @Option(
      names = "--journal",
      paramLabel = "DIR",
      description = "The caller's journal. Default: the key file's name with .journal.")
  private @Nullable Path directory;

  @Option(
      names = "--first-sequence",
      paramLabel = "N",
      description =
          "After a refusal of a journal that is behind the log: confirms that no order from before this number will be repeated.")
  private long firstSequence;

  Path getDirectory(CallerOptions caller) {
    return directory == null ? caller.getDefaultJournal() : directory;
  }

  /** The client sends only what the command submits or cancels. */
  GatewayClient openClient(ClientRuntime runtime, CallerOptions caller) throws IOException {
    GatewayClient.Builder builder =
        caller
            .createClientBuilder(runtime)
            .setJournalDirectory(getDirectory(caller))
            .setResumePending(false)
            .setFirstSequence(firstSequence);
    try {
      return builder.open();
    } catch (JournalBehindException exception) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "%s. Nothing was sent. Use the gateway's current journal. If that is lost, or is this one, make sure that this command and later ones repeat no earlier order, and add --first-sequence %d"
              .formatted(exception.getMessage(), exception.getNextSequence()));
    } catch (InvalidDataException exception) {
      // A damaged journal is no rejection of the order.
      throw new CommandException(ExitCodes.UNAVAILABLE, String.valueOf(exception.getMessage()));
    }
  }
}
