package org.zinnia.cli.operations;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.ConfigOption;
import org.zinnia.cli.option.OperatorOptions;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.upgrade.ChildProcess;
import org.zinnia.node.upgrade.InstalledRelease;
import org.zinnia.node.upgrade.UpgradeFiles;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.release.Release;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "stage",
    description = {
      "Test an installed release of a higher protocol version, and make the running node keep it ready.",
      "The node switches to it when the consortium approves. Run it as the node's user.",
      "Exit code 0: staged. 1: the release is refused. 3: the node is not running, or cannot start the release."
    },
    footer = "  zinnia node stage /opt/zinnia-0.5.0 --config /etc/zinnia/node.toml")
final class NodeStageCommand extends BaseCommand {
  private static final long POLL_MILLIS = 250;

  @Parameters(paramLabel = "DIRECTORY", description = "The unpacked release archive.")
  private Path directory;

  @Mixin private ConfigOption node;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long the test, and then the node, may take to start the release.")
  private int timeoutSeconds = 120;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig config = node.readConfig();
    OperatorOptions operator = OperatorOptions.ofConfig(node.file);
    Release running = Objects.requireNonNull(fetchRelease(operator, "running_release"));
    Path realDirectory = directory.toRealPath();
    Release release = checkRelease(config, realDirectory);
    InvalidDataException.require(
        release.protocolVersion() > running.protocolVersion(),
        "release %s has no higher protocol version than the running release %s, so nothing is staged; install one of the same version by a restart",
        release,
        running);
    UpgradeFiles files = new UpgradeFiles(config);
    InstalledRelease previous = files.readStaged();
    files.writeStaged(new InstalledRelease(release, realDirectory.toString()));
    printProgress("Waiting for the node to start and warm up release " + release + ".");
    if (!waitForNode(operator, release)) {
      files.writeStaged(previous);
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "nothing is staged: the node has not started %s within %d s. Its log has the cause; it must be able to read that directory and the files that this user writes"
              .formatted(realDirectory, timeoutSeconds));
    }
    printResult(
        RecordMapper.toJson(release).put("directory", realDirectory.toString()),
        "Staged release %s from %s.".formatted(release, realDirectory));
    return ExitCodes.SUCCESS;
  }

  private Release checkRelease(NodeConfig config, Path realDirectory)
      throws IOException, InterruptedException {
    Path launcher = NodeProgram.getLauncher(realDirectory);
    InvalidDataException.require(
        Files.isExecutable(launcher), "nothing is staged: %s is not executable", launcher);
    printProgress("Testing " + realDirectory + " with this configuration and a temporary chain.");
    List<String> command =
        new NodeProgram(config, node.file, /* isObserver= */ false, /* isChild= */ false)
            .createChildCommand(realDirectory);
    try (ChildProcess child = ChildProcess.launchForCheck(command, this::printProgress)) {
      return child.requestCheck().get(timeoutSeconds, TimeUnit.SECONDS);
    } catch (ExecutionException exception) {
      throw createRefusal(Objects.requireNonNull(exception.getCause()).getMessage());
    } catch (TimeoutException _) {
      throw createRefusal("it has not answered within " + timeoutSeconds + " s");
    }
  }

  private CommandException createRefusal(@Nullable String cause) {
    return new CommandException(
        ExitCodes.INVALID,
        "nothing is staged, because the release in %s cannot start: %s"
            .formatted(directory, cause));
  }

  /** If the upgrade is already approved, the node switches, and does not answer meanwhile. */
  private boolean waitForNode(OperatorOptions operator, Release release)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
    while (System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL_MILLIS);
      InstalledRelease active = new UpgradeFiles(node.readConfig()).readActive();
      try {
        if ((active != null && active.release().equals(release))
            || release.equals(fetchRelease(operator, "staged_release"))) {
          return true;
        }
      } catch (CommandException _) {
        // The node is restarting.
      }
    }
    return false;
  }

  private static @Nullable Release fetchRelease(OperatorOptions operator, String fieldName)
      throws IOException, InterruptedException {
    JsonNode field = Documents.parseJson(operator.getResource("/v1/status")).path(fieldName);
    return field.isNull() ? null : RecordMapper.fromJson(field, Release.class);
  }

  @Command(
      name = "unstage",
      description = "Remove the staged release. The running node ends its process and goes on.",
      footer = "  zinnia node unstage --config /etc/zinnia/node.toml")
  static final class Unstage extends BaseCommand {
    @Mixin private ConfigOption node;

    @Override
    public Integer call() throws IOException {
      UpgradeFiles files = new UpgradeFiles(node.readConfig());
      InstalledRelease staged = files.readStaged();
      files.writeStaged(null);
      InvalidDataException.require(
          staged == null || !staged.equals(files.readActive()),
          "the node has already switched to the staged release, which cannot be undone");
      printResult(
          createObject().put("directory", staged == null ? null : staged.directory()),
          staged == null
              ? "No release is staged."
              : "Release %s is no longer staged.".formatted(staged.release()));
      return ExitCodes.SUCCESS;
    }
  }
}
