package org.zinnia.cli.transfer;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.Inputs;
import picocli.CommandLine.Option;

/** When an order was created, which tells whether the ledger can have forgotten its key. */
final class CreationTimeOption {
  private static final String NAME = "--created-at";

  @Option(
      names = NAME,
      paramLabel = "TIME",
      description =
          "When the order was created, at or before its first submission, such as 2027-01-07T18:00+01:00. Keep it in every repeat, so that an order beyond the retention is never paid again or falsely cancelled. 'submit' and 'cancel' require it, except for an ISO 20022 message.")
  private @Nullable String text;

  @Nullable Instant parseTime() {
    return text == null ? null : Inputs.requirePastTime(NAME, Inputs.parseTime(NAME, text));
  }

  Instant requireTime() {
    Instant time = parseTime();
    if (time == null) {
      throw createMissingTimeException();
    }
    return time;
  }

  static CommandException createMissingTimeException() {
    return new CommandException(
        ExitCodes.USAGE,
        NAME
            + " is missing; state when the order was created, such as 2027-01-07T18:00+01:00, and keep that time in every repeat and cancel");
  }
}
