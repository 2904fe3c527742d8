package org.zinnia.cli.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.ThrottledProgress;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.EventFeed;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReversalDocument;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "reversals",
    description = {
      "Write a reversal proof for each reverted entry that the caller's bank sent, or whose credit to it changed.",
      "Each proof is verified. One replica supplies the list."
    },
    footer =
        "  zinnia transfer reversals reversals --genesis genesis.json --gateway 0:1 --key gateway.key")
final class TransferReversalsCommand extends BaseCommand {
  @Parameters(paramLabel = "DIR", description = "Where to write the files for 'zinnia verify'.")
  private Path directory;

  @Mixin private CallerOptions caller;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ClientRuntime runtime = caller.createRuntime()) {
      int epoch = new QueryClient(runtime, null).listEpochs().getEpoch();
      Files.createDirectories(directory);
      Set<String> files =
          caller.readFromOneReplica(runtime, client -> writeProofs(client, runtime));
      ObjectNode json = createObject().put("epoch", epoch);
      files.forEach(json.putArray("files")::add);
      List<String> lines = new ArrayList<>(files);
      lines.add("Reverted transfers up to epoch %d: %d.".formatted(epoch, files.size()));
      printResult(json, lines);
    }
    return ExitCodes.SUCCESS;
  }

  /** A final feed has only the reverted entries, and delivers them before its first block. */
  private Set<String> writeProofs(QueryClient client, ClientRuntime runtime)
      throws IOException, InterruptedException {
    Set<String> files = new LinkedHashSet<>();
    ThrottledProgress progress = new ThrottledProgress(this::printProgress);
    try (FeedScan feed = new FeedScan(runtime, client, 0)) {
      EventFeed.Batch batch;
      do {
        batch = feed.readBatch();
        if (batch.isStale()) {
          throw new CommandException(
              ExitCodes.UNAVAILABLE,
              "the replica has not finished its epoch change, or is cut off; repeat the command when it is ACTIVE");
        }
        for (ReversalProof proof : batch.reversals()) {
          Path file = directory.resolve(formatFileName(proof.displacedReceipt()));
          Documents.write(file, ReversalDocument.of(proof, runtime.getHistory()));
          files.add(file.toString());
        }
        progress.accept("Wrote " + files.size() + " proofs");
      } while (batch.hasMoreReversals());
    }
    return files;
  }

  /** An entry can be displaced on several branches, so the name has the block's hash. */
  private static String formatFileName(Receipt displaced) {
    EntryContent content = displaced.content();
    return "reversal-%d-%d-%d-%s.json"
        .formatted(
            Ids.getGatewayBank(content.gatewayId()),
            Ids.getGatewayIndex(content.gatewayId()),
            content.sequence(),
            displaced.blockProof().header().computeId().hash());
  }
}
