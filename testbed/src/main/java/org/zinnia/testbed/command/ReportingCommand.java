package org.zinnia.testbed.command;

import java.nio.file.Path;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.testbed.check.CheckResult;
import org.zinnia.testbed.report.JsonReport;
import org.zinnia.testbed.report.TextReport;

/** A command that ends with the checker's verdict. */
abstract class ReportingCommand extends BaseCommand {
  /** Returns the exit code. */
  final int printReport(CheckResult result, Path outputDirectory) {
    printResult(JsonReport.createJson(result), TextReport.formatLines(result, outputDirectory));
    return result.isPassed() ? ExitCodes.SUCCESS : ExitCodes.INVALID;
  }
}
