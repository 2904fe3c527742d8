package org.zinnia.cli.consortium;

import java.time.Duration;
import org.zinnia.cli.base.Inputs;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Retention;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** How long the ledger remembers payment ids and references. */
final class RetentionOptions {
  /** The ledger's margin for clocks is at least two minutes, and clients refuse older orders. */
  private static final Duration MINIMUM_TIME = Duration.ofMinutes(5);

  @Option(
      names = "--retention-time",
      required = true,
      paramLabel = "LENGTH",
      description = "An id is kept for at least this long, such as 36h or 7d; 5m at least.")
  private String time;

  @Option(
      names = "--retention-entries",
      required = true,
      paramLabel = "N",
      description = "An id is also kept until this many later entries have executed; 1 at least.",
      showDefaultValue = Visibility.NEVER)
  private long entryCount;

  Retention parseRetention() {
    Retention retention =
        new Retention(Inputs.parseDuration("--retention-time", time).toMillis(), entryCount);
    InvalidDataException.require(
        retention.isValid(),
        "--retention-time %s or --retention-entries %d is outside 1..%d milliseconds or entries",
        time,
        entryCount,
        Retention.MAXIMUM_VALUE);
    requireMinimumTime(retention);
    return retention;
  }

  /** A signer checks this too, because a file can be edited before its first signature. */
  static void requireMinimumTime(Retention retention) {
    InvalidDataException.require(
        retention.minimumMillis() >= MINIMUM_TIME.toMillis(),
        "the retention time of %d ms is below %d minutes, so gateways would refuse new orders as too old",
        retention.minimumMillis(),
        MINIMUM_TIME.toMinutes());
  }
}
