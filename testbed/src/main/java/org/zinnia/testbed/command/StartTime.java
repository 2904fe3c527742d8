package org.zinnia.testbed.command;

import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.testbed.record.WallClock;

/** The common start of the load on several machines. */
final class StartTime {
  static final String DESCRIPTION =
      "When the load starts, in seconds since 1970; the same on every machine.";

  private StartTime() {}

  /** Throws if the time has passed, because a late start would be counted as latency. */
  static long toMicros(long startSeconds) {
    long lateSeconds = WallClock.getMicros() / 1_000_000 - startSeconds;
    if (lateSeconds >= 0) {
      throw new CommandException(
          ExitCodes.INVALID, "--start-time " + startSeconds + " passed " + lateSeconds + " s ago");
    }
    return startSeconds * 1_000_000;
  }
}
