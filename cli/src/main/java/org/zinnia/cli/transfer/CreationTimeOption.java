package org.zinnia.cli.transfer;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.Inputs;
import picocli.CommandLine.Option;

/** When an order was created, which tells whether the ledger can have forgotten its key. */
final class CreationTimeOption {
  private static final String NAME = "--created-at";

  @Option(
      names = NAME,
      paramLabel = "TIME",
      description =
          "When the order was created, at or before its first submission, such as 2027-01-07T18:00+01:00. With it, an order beyond the retention is never paid again or falsely cancelled.")
  private @Nullable String text;

  @Nullable Instant parseTime() {
    return text == null ? null : Inputs.requirePastTime(NAME, Inputs.parseTime(NAME, text));
  }
}
