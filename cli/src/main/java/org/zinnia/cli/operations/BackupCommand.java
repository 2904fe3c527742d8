package org.zinnia.cli.operations;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.ProgressDisplay;
import org.zinnia.cli.option.ConfigOption;
import org.zinnia.cli.option.LogOptions;
import org.zinnia.history.audit.StoredChain;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.runner.NodeLayout;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.file.DirectoryLock;
import org.zinnia.storage.Backup;
import org.zinnia.storage.archive.ArchiveLocation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = "Back up and restore a node's data. A backup never has keys or signer state.",
    subcommands = {
      BackupCommand.Create.class,
      BackupCommand.Verify.class,
      BackupCommand.Restore.class,
      BackupAccountsCommand.class
    },
    footer = "  zinnia backup create /backup/monday --config bank0/node.toml")
public final class BackupCommand extends BaseCommand {

  abstract static class BackupVerb extends BaseCommand {
    @Parameters(paramLabel = "DIR", description = "The backup's directory.")
    Path directory;

    /** Returns whether the backup holds every block of its history. */
    final boolean printSummary(String action, Backup.Summary summary, String advice)
        throws IOException {
      BackupCoverage coverage = BackupCoverage.read(directory);
      printResult(
          createObject()
              .put("directory", directory.toString())
              .put("file_count", summary.fileCount())
              .put("bytes", summary.byteCount())
              .put("complete", coverage.isComplete())
              .put("lowest_height", coverage.lowestHeight())
              .put("signature_gap_height", coverage.signatureGapHeight())
              .put("height", coverage.tipHeight())
              .put("incomplete_displaced_branch_count", coverage.incompleteBranchCount())
              .put("unfetched_late_branch_count", coverage.unfetchedLateBranchCount()),
          "%s %s: %d files, %d bytes. %s%s"
              .formatted(
                  action,
                  directory,
                  summary.fileCount(),
                  summary.byteCount(),
                  coverage.describe(),
                  advice));
      return coverage.isComplete();
    }

    final Backup.Summary verifyBackup() throws IOException {
      printProgress("Reading every file of " + directory.toRealPath());
      return LogOptions.verifyBackup(directory, new ProgressDisplay(this::printProgress));
    }
  }

  /**
   * A command whose exit code 3 means that the backup restores, so no failure may have that code.
   */
  abstract static class CheckingVerb extends BackupVerb {
    /** Prints the result, and returns whether the backup is complete. */
    abstract boolean runCommand() throws IOException;

    @Override
    public final Integer call() throws NoSuchFileException {
      try {
        return runCommand() ? ExitCodes.SUCCESS : ExitCodes.UNAVAILABLE;
      } catch (CommandException | InvalidDataException | NoSuchFileException exception) {
        throw exception;
      } catch (AccessDeniedException exception) {
        throw new CommandException(
            ExitCodes.INVALID, exception.getMessage() + ": permission denied");
      } catch (IOException | RuntimeException exception) {
        throw new CommandException(
            ExitCodes.INVALID,
            Objects.requireNonNullElse(exception.getMessage(), exception.toString()));
      }
    }
  }

  @Command(
      name = "create",
      description = {
        "Copy the log, indexes and snapshots of a running or stopped node to a new directory, and verify the copy.",
        "Exit code 0: complete. 1: failed or corrupt. 3: it can be restored, but lacks blocks that the node has not fetched yet."
      },
      footer = "  zinnia backup create /backup/monday --config bank0/node.toml")
  static final class Create extends CheckingVerb {
    @Mixin private ConfigOption node;

    @Option(
        names = "--skip-verification",
        description = "Do not read the copy. Run 'zinnia backup verify' before relying on it.")
    private boolean skipsVerification;

    @Override
    boolean runCommand() throws IOException {
      NodeConfig config = node.readConfig();
      printProgress("Copying " + config.dataDirectory());
      Backup.Summary summary =
          Backup.create(
              config.dataDirectory(),
              config.archive(),
              directory,
              new ProgressDisplay(this::printProgress));
      if (!skipsVerification) {
        verifyBackup();
      }
      boolean isShared =
          Files.getFileStore(directory).equals(Files.getFileStore(config.dataDirectory()));
      return printSummary(
          "Created",
          summary,
          isShared
              ? " It is on the node's own file system, so it does not protect against a disk fault."
              : "");
    }
  }

  @Command(
      name = "verify",
      description = {
        "Check a backup's manifest and every checksum. 'zinnia log verify' also checks its signatures.",
        "Exit code 0: complete. 1: corrupt, unreadable, or files are missing. 3: it can be restored, but lacks blocks that the node had not fetched yet."
      },
      footer = "  zinnia backup verify /backup/monday")
  static final class Verify extends CheckingVerb {
    @Override
    boolean runCommand() throws IOException {
      return printSummary("Verified", verifyBackup(), "");
    }
  }

  @Command(
      name = "restore",
      description = {
        "Verify a backup and copy it to a stopped node's data directory and archive directory, which must be absent or empty.",
        "The signer state is not touched."
      },
      footer = "  zinnia backup restore /backup/monday --config bank0/node.toml")
  static final class Restore extends BackupVerb {
    @Mixin private ConfigOption node;

    @Override
    public Integer call() throws IOException {
      NodeConfig config = node.readConfig();
      requireEmptyDirectory("data_directory", config.dataDirectory());
      // Its segments could be mistaken for those that the restored node writes under the same
      // numbers.
      if (config.archive() instanceof ArchiveLocation.Directory(Path archive)) {
        requireEmptyDirectory("archive_directory", archive);
      }
      // The data directory's lock moves with it, so only this one excludes a running node.
      try (var _ =
          NodeLayout.hasEntries(config.signerDirectory())
              ? DirectoryLock.acquireLock(config.signerDirectory())
              : null) {
        return restoreBackup(config);
      }
    }

    private int restoreBackup(NodeConfig config) throws IOException {
      Backup.Summary summary = verifyBackup();
      EpochHistory trustedHistory =
          NodeLayout.readTrustedHistory(config, Documents.readAnchor(config.genesisFile()));
      try (StoredChain chain = StoredChain.open(directory, null, trustedHistory)) {
        chain.loadAuthenticSnapshot();
      }
      Backup.restore(
          directory,
          config.dataDirectory(),
          config.archive(),
          config.retainedSegmentCount(),
          new ProgressDisplay(this::printProgress));
      printSummary(
          "Restored",
          summary,
          " If the signer directory is current, start the node. If it is lost or older, first run: zinnia node rejoin --config "
              + node.file);
      return ExitCodes.SUCCESS;
    }

    private static void requireEmptyDirectory(String key, Path directory) throws IOException {
      if (NodeLayout.hasEntries(directory)) {
        throw new InvalidDataException(
            "%s %s is not empty. Stop the node and move that directory away first"
                .formatted(key, directory));
      }
    }
  }
}
