package org.zinnia.cli.operations;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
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
      "Have a running node read every stored block, and fetch the damaged ones again from its peers.",
      "Exit code 0: every block was readable. 3: some were not; run it again to see that they are repaired."
    },
    footer = "  zinnia node scrub --config bank0/node.toml")
final class NodeScrubCommand extends BaseCommand {
  @Mixin private OperatorOptions operator;

  @Override
  public Integer call() throws IOException, InterruptedException {
    long unavailableCount = 0;
    ScrubRoute.Progress progress = null;
    while (progress == null || progress.nextHeight() <= progress.tipHeight()) {
      String request =
          Documents.formatJson(
              RecordMapper.toJson(
                  new ScrubRoute.Request(progress == null ? 0 : progress.nextHeight())));
      byte[] response =
          operator.postResource(ScrubRoute.PATH, request.getBytes(StandardCharsets.UTF_8));
      progress = RecordMapper.fromJson(Documents.parseJson(response), ScrubRoute.Progress.class);
      unavailableCount += progress.unavailableBlockCount();
      printProgress("Height " + (progress.nextHeight() - 1) + " of " + progress.tipHeight());
    }
    printResult(
        createObject()
            .put("height", progress.tipHeight())
            .put("unavailable_block_count", unavailableCount),
        unavailableCount == 0
            ? "Every stored block up to height " + progress.tipHeight() + " is readable."
            : unavailableCount
                + " blocks are unreadable, and the node is fetching them again. If it has an archive, check that it is available.");
    return unavailableCount == 0 ? ExitCodes.SUCCESS : ExitCodes.UNAVAILABLE;
  }
}
