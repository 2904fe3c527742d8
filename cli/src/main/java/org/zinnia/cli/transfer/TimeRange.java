package org.zinnia.cli.transfer;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.Inputs;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.InvalidDataException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that select blocks by their time. */
final class TimeRange {
  @Option(
      names = "--from",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "The inclusive start: a date in UTC, or a time such as 2027-01-07T18:00+01:00.")
  @Nullable Instant from;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "The exclusive end.")
  @Nullable Instant to;

  static final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      try {
        return Inputs.parseTime("time", text.contains(":") ? text : text + "T00:00Z");
      } catch (InvalidDataException exception) {
        throw new TypeConversionException(
            "'"
                + text
                + "' is not a date such as 2027-01-07, or a time with an offset such as 2027-01-07T18:00+01:00");
      }
    }
  }

  void checkOrder() {
    if (from != null && to != null) {
      InvalidDataException.require(from.isBefore(to), "--from %s is not before --to %s", from, to);
    }
  }

  long getEndMillis() {
    return to == null ? Long.MAX_VALUE : to.toEpochMilli();
  }

  static Instant fetchTime(ClientRuntime runtime, QueryClient client, long height) {
    BlockHeader header =
        height == 0 ? runtime.getHistory().getStartHeader(0) : client.getFinalHeader(height);
    if (header == null) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE, "no replica proves the block at height " + height);
    }
    return Instant.ofEpochMilli(header.timestampMillis());
  }

  /** Returns the height of the last block before {@code start}. */
  static long findStartHeight(QueryClient client, Instant start) {
    BlockHeader first = client.findFinalHeader(start);
    if (first == null) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE, "no block at or after " + start + " is final yet");
    }
    return first.height() - 1;
  }

  /**
   * Returns the height of the last block before --to, or Long.MAX_VALUE if that is not known and
   * the block at {@code finalHeight}, which must be final already, is before --to.
   */
  long findEndHeight(QueryClient client, long finalHeight) {
    if (to == null) {
      return Long.MAX_VALUE;
    }
    BlockHeader next = client.findFinalHeader(to);
    if (next != null) {
      return next.height() - 1;
    }
    if (finalHeight > 0) {
      BlockHeader last = client.getFinalHeader(finalHeight);
      if (last == null || last.timestampMillis() >= to.toEpochMilli()) {
        throw new CommandException(
            ExitCodes.UNAVAILABLE, "no replica proves the first block at or after " + to);
      }
    }
    return Long.MAX_VALUE;
  }
}
