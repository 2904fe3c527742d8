package org.zinnia.testbed.command;

import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.node.upgrade.InstalledRelease;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.testbed.cluster.NextRelease;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "next-release",
    description =
        "Copy this release with the next protocol version, to rehearse an upgrade on a test chain.",
    footer = "  zinnia-testbed next-release /opt/zinnia-next")
public final class NextReleaseCommand extends BaseCommand {
  @Parameters(paramLabel = "DIRECTORY", description = "The new installation.")
  private Path directory;

  @Override
  public Integer call() throws IOException {
    InstalledRelease installed = NextRelease.createInstallation(directory);
    printResult(
        RecordMapper.toJson(installed),
        "Created release %s in %s.".formatted(installed.release(), installed.directory()));
    return ExitCodes.SUCCESS;
  }
}
