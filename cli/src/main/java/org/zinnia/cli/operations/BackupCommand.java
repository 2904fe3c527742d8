package org.zinnia.cli.operations;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.ConfigOption;
import org.zinnia.history.audit.StoredChain;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.runner.NodeLayout;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.storage.Backup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = "Back up and restore a node's data. A backup never has keys or signer state.",
    subcommands = {
      BackupCommand.Create.class,
      BackupCommand.Verify.class,
      BackupCommand.Restore.class
    },
    footer = "  zinnia backup create /backup/monday --config bank0/node.toml")
public final class BackupCommand extends BaseCommand {

  abstract static class BackupVerb extends BaseCommand {
    @Parameters(paramLabel = "DIR", description = "The backup's directory.")
    Path directory;

    final int printSummary(String action, Backup.Summary summary, String advice) {
      printResult(
          createObject()
              .put("directory", directory.toString())
              .put("file_count", summary.fileCount())
              .put("bytes", summary.byteCount()),
          "%s %s: %d files, %d bytes.%s"
              .formatted(action, directory, summary.fileCount(), summary.byteCount(), advice));
      return ExitCodes.SUCCESS;
    }

    /** A backup that cannot be read completely is invalid, whatever the cause. */
    final Backup.Summary verifyBackup() throws IOException {
      printProgress("Reading every file of " + directory.toRealPath());
      try {
        return Backup.verify(directory);
      } catch (AccessDeniedException exception) {
        throw exception;
      } catch (IOException | UncheckedIOException exception) {
        throw new InvalidDataException(String.valueOf(exception.getMessage()));
      }
    }
  }

  @Command(
      name = "create",
      description =
          "Copy the log, indexes and snapshots of a running or stopped node to a new directory.",
      footer = "  zinnia backup create /backup/monday --config bank0/node.toml")
  static final class Create extends BackupVerb {
    @Mixin private ConfigOption node;

    @Override
    public Integer call() throws IOException {
      NodeConfig config = node.readConfig();
      printProgress("Copying " + config.dataDirectory());
      Backup.Summary summary =
          Backup.create(config.dataDirectory(), config.archiveDirectory(), directory);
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
        "Exit code 0: intact. 1: incomplete or corrupt."
      },
      footer = "  zinnia backup verify /backup/monday")
  static final class Verify extends BackupVerb {
    @Override
    public Integer call() throws IOException {
      return printSummary("Verified", verifyBackup(), "");
    }
  }

  @Command(
      name = "restore",
      description = {
        "Verify a backup and copy it to a stopped node's data directory, which must be absent or empty.",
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
      requireEmptyDirectory("archive_directory", config.archiveDirectory());
      Backup.Summary summary = verifyBackup();
      StoredChain.open(directory, null, Documents.readGenesis(config.genesisFile())).close();
      Backup.cloneDirectory(directory, config.dataDirectory());
      return printSummary(
          "Restored",
          summary,
          " If the signer directory is current, start the node. If it is lost or older, first run: zinnia node rejoin --config "
              + node.file);
    }

    private static void requireEmptyDirectory(String key, @Nullable Path directory)
        throws IOException {
      if (directory != null && NodeLayout.hasEntries(directory)) {
        throw new InvalidDataException(
            "%s %s is not empty. Stop the node and move that directory away first"
                .formatted(key, directory));
      }
    }
  }
}
