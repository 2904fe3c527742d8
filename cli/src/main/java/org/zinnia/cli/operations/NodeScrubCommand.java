package org.zinnia.cli.operations;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.OperatorOptions;
import org.zinnia.node.operator.ScrubRoute;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordMapper;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "scrub",
    description = {
      "Have a running node read every file and block, and repair the damaged ones with its peers.",
      "Exit code 0: everything is intact or repaired. 3: not yet; run it again."
    },
    footer = "  zinnia node scrub --config bank0/node.toml")
final class NodeScrubCommand extends BaseCommand {
  /**
   * A request reads at least one whole file, so it may take the operator API's connection timeout.
   */
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(11);

  @Mixin private OperatorOptions operator;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<String> failures = checkFiles();
    long unavailableCount = 0;
    ScrubRoute.Progress progress = null;
    while (progress == null || progress.nextHeight() <= progress.tipHeight()) {
      progress =
          postRequest(
              new ScrubRoute.Request(progress == null ? 0 : progress.nextHeight()),
              ScrubRoute.Progress.class);
      unavailableCount += progress.unavailableBlockCount();
      printProgress("Height " + (progress.nextHeight() - 1) + " of " + progress.tipHeight());
    }
    boolean isIntact = unavailableCount == 0 && failures.isEmpty();
    printResult(
        createObject()
            .put("height", progress.tipHeight())
            .put("unavailable_block_count", unavailableCount)
            .put("unavailable_file_count", failures.size()),
        isIntact
            ? "Every file is intact or repaired, and every stored block up to height "
                + progress.tipHeight()
                + " is readable."
            : "%d blocks and %d files are unreadable. The node fetches damaged ones from its peers, but none for an archive that is only unavailable, so check the archive if it has one. Then run this again."
                .formatted(unavailableCount, failures.size()));
    return isIntact ? ExitCodes.SUCCESS : ExitCodes.UNAVAILABLE;
  }

  private List<String> checkFiles() throws IOException, InterruptedException {
    List<String> failures = new ArrayList<>();
    String lastFile = "";
    do {
      printProgress(lastFile.isEmpty() ? "Checking the files" : "Checked " + lastFile);
      ScrubRoute.FileProgress progress =
          postRequest(new ScrubRoute.FileRequest(lastFile), ScrubRoute.FileProgress.class);
      progress.failures().forEach(this::printProgress);
      failures.addAll(progress.failures());
      lastFile = progress.lastFile();
    } while (!lastFile.isEmpty());
    return failures;
  }

  private <T extends Record> T postRequest(Record request, Class<T> responseType)
      throws IOException, InterruptedException {
    byte[] body =
        Documents.formatJson(RecordMapper.toJson(request)).getBytes(StandardCharsets.UTF_8);
    return RecordMapper.fromJson(
        Documents.parseJson(operator.postResource(ScrubRoute.PATH, body, REQUEST_TIMEOUT)),
        responseType);
  }
}
