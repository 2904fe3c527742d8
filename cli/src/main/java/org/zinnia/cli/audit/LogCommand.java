package org.zinnia.cli.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.ProgressDisplay;
import org.zinnia.cli.csv.CsvFile;
import org.zinnia.cli.option.LogOptions;
import org.zinnia.history.audit.LogComparison;
import org.zinnia.history.audit.LogFinality;
import org.zinnia.history.audit.LogVerifier;
import org.zinnia.history.audit.StoredChain;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.report.EntryColumns;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.storage.FileChainStore;
import org.zinnia.storage.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "log",
    description = "Export, verify and compare the committed log of a node or a backup.",
    subcommands = {LogCommand.Export.class, LogCommand.Verify.class, LogCommand.Compare.class},
    footer = "  zinnia log verify --config bank0/node.toml")
public final class LogCommand extends BaseCommand {

  @Command(
      name = "export",
      description = "Write the committed entries with their outcomes as CSV.",
      footer =
          "  zinnia log export entries.csv --config bank0/node.toml --from-height 1000 --bank 3")
  static final class Export extends BaseCommand {
    private static final List<String> COLUMNS =
        Stream.of(
                List.of("height", "epoch", "leader_time", "outcome"),
                EntryColumns.NAMES,
                List.of("finality"))
            .flatMap(List::stream)
            .toList();

    @Parameters(paramLabel = "FILE", description = "The file to create.")
    private Path file;

    @Mixin private LogOptions log;

    @Option(names = "--from-height", paramLabel = "HEIGHT", description = "The first block.")
    private long firstHeight = 1;

    @Option(
        names = "--to-height",
        paramLabel = "HEIGHT",
        description = "The last block. Default: the newest.")
    private @Nullable Long lastHeight;

    @Option(
        names = "--bank",
        paramLabel = "BANK",
        description = "Only entries that this bank sent or that credit it.")
    private @Nullable Integer bank;

    private long entryCount;

    @Override
    public Integer call() throws IOException {
      try (StoredChain chain = log.openChain();
          CsvFile output = new CsvFile(file, COLUMNS)) {
        long tipHeight = chain.findCertifiedHeight();
        long endHeight = Objects.requireNonNullElse(lastHeight, tipHeight);
        InvalidDataException.require(
            firstHeight >= 0 && firstHeight <= endHeight && endHeight <= tipHeight,
            "heights %d to %d are not within the log's 0 to %d",
            firstHeight,
            endHeight,
            tipHeight);
        requireHistory(chain, firstHeight);
        LogFinality finality = LogFinality.computeFinality(chain);
        ProgressDisplay progress = new ProgressDisplay(this::printProgress);
        for (long height = firstHeight; height <= endHeight; height++) {
          writeEntries(chain.readCommittedBlock(height), finality.getVerdict(height), output);
          progress.accept(
              new Progress(
                  "Exporting blocks", height - firstHeight + 1, endHeight - firstHeight + 1));
        }
        output.publishFile();
        printResult(
            createObject()
                .put("file", file.toString())
                .put("entry_count", entryCount)
                .put("from_height", firstHeight)
                .put("to_height", endHeight)
                .put("final_height", finality.finalHeight()),
            "Wrote %d entries of heights %d to %d to %s."
                .formatted(entryCount, firstHeight, endHeight, file),
            finality.describeHeights(endHeight));
        return ExitCodes.SUCCESS;
      }
    }

    private void writeEntries(FullBlock block, BlockVerdict finality, CsvFile output) {
      BlockHeader header = block.getHeader();
      String time = Instant.ofEpochMilli(header.timestampMillis()).toString();
      block.visitResults(
          (batch, index, outcome, _) -> {
            if (bank == null
                || bank == Ids.getGatewayBank(batch.getGatewayId(index))
                || (batch.isTransfer(index)
                    && outcome == Outcome.APPLIED
                    && bank == Ids.getAccountBank(batch.getCreditAccount(index)))) {
              List<Object> cells = EntryColumns.listCells(batch.getContent(index));
              cells.addAll(0, List.of(header.height(), header.epoch(), time, outcome.name()));
              cells.add(finality.name());
              output.writeRow(cells);
              entryCount++;
            }
          });
    }
  }

  @Command(
      name = "verify",
      description = {
        "Execute the log from the genesis, and check every signature, outcome, id, reference and hash link.",
        "Exit code 0: valid. 1: invalid."
      },
      footer = "  zinnia log verify --data-dir /backup/monday --genesis genesis.json")
  static final class Verify extends BaseCommand {
    @Mixin private LogOptions log;

    @Option(
        names = "--scratch-dir",
        paramLabel = "DIR",
        description = "Where to keep an index of the ids and references during the check.")
    private Path scratchRoot = Path.of(System.getProperty("java.io.tmpdir"));

    @Override
    public Integer call() throws IOException {
      ProgressDisplay progress = new ProgressDisplay(this::printProgress);
      try (StoredChain chain = log.openVerifiedChain(progress)) {
        requireHistory(chain, 0);
        LogVerifier.Result result = LogVerifier.verifyLog(chain, scratchRoot, progress);
        printResult(
            createObject()
                .put("valid", true)
                .put("height", result.tip().height())
                .put("block_hash", result.tip().hash().toHex())
                .put("epoch", result.epoch())
                .put("entry_count", result.entryCount())
                .put("checkpoint_height", result.checkpointHeight())
                .put("content_only_block_count", result.contentOnlyCount())
                .put("final_height", result.finality().finalHeight())
                .put("finality", result.finality().getVerdict(result.tip().height()).name()),
            "VALID log%s: %d entries up to height %d in epoch %d, block %s."
                .formatted(
                    result.contentOnlyCount() == 0
                        ? ""
                        : ", EXCEPT the entries' signatures of "
                            + result.contentOnlyCount()
                            + " blocks, which are not backfilled yet",
                    result.entryCount(),
                    result.tip().height(),
                    result.epoch(),
                    result.tip().hash().toHex()),
            result.checkpointHeight() == 0
                ? "It has no checkpoint."
                : "The recomputed state matches the checkpoint at height "
                    + result.checkpointHeight()
                    + ".",
            result.finality().describeHeights(result.tip().height()),
            "Epoch %d is the newest that the log and the trusted file show."
                .formatted(chain.newestHistory().getEpoch()));
        return ExitCodes.SUCCESS;
      }
    }
  }

  @Command(
      name = "compare",
      description = {
        "Print the first height at which two logs differ.",
        "Exit code 0: one is a prefix of the other. 1: they differ."
      },
      footer = "  zinnia log compare bank0/data /mnt/backup-of-bank5")
  static final class Compare extends BaseCommand {
    private static final String DESCRIPTION = "A data directory, a backup or a node.toml.";

    @Parameters(index = "0", paramLabel = "FIRST", description = DESCRIPTION)
    private Path firstPath;

    @Parameters(index = "1", paramLabel = "SECOND", description = DESCRIPTION)
    private Path secondPath;

    @Override
    public Integer call() throws IOException {
      try (FileChainStore first = openStore(firstPath);
          FileChainStore second = openStore(secondPath)) {
        InvalidDataException.require(
            first.getChainId().equals(second.getChainId()), "the logs have different chain ids");
        LogComparison comparison = LogComparison.compareLogs(first, second);
        Long height = comparison.firstDifferentHeight();
        printResult(
            createObject()
                .put("identical", height == null)
                .put("first_different_height", height)
                .put("from_height", comparison.lowestHeight())
                .put("to_height", comparison.highestHeight()),
            height == null
                ? "The logs are identical up to height %d, where the shorter one ends."
                    .formatted(comparison.highestHeight())
                : "The logs first differ at height %d%s."
                    .formatted(
                        height,
                        height == comparison.lowestHeight()
                            ? " or below, where one is not stored"
                            : ""));
        return height == null ? ExitCodes.SUCCESS : ExitCodes.INVALID;
      }
    }

    private static FileChainStore openStore(Path path) throws IOException {
      if (Files.isDirectory(path)) {
        return FileChainStore.openWholeLog(path, null);
      }
      NodeConfig config = NodeConfig.read(path);
      return FileChainStore.openWholeLog(config.dataDirectory(), config.archive());
    }
  }

  private static void requireHistory(StoredChain chain, long firstHeight) {
    if (chain.store().getLowestHeight() > firstHeight) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "the log starts at height %d, because its node has not fetched the older blocks yet"
              .formatted(chain.store().getLowestHeight()));
    }
  }
}
