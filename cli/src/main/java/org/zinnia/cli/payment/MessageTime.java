package org.zinnia.cli.payment;

import com.google.common.collect.Comparators;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.Inputs;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * The creation time of a message's orders, which is when they could first be sent. A local time or
 * date gives a range, because the host's own time zone would differ between attempts.
 */
public record MessageTime(Instant earliest, Instant latest) {
  private static final ZoneOffset EASTERNMOST_OFFSET = ZoneOffset.ofHours(14);
  private static final ZoneOffset WESTERNMOST_OFFSET = ZoneOffset.ofHours(-12);

  /** {@code text} is CreDtTm. No host sends a message before its {@code settlementDate}. */
  static MessageTime parseTime(String text, LocalDate settlementDate) {
    TemporalAccessor time;
    try {
      time = DateTimeFormatter.ISO_DATE_TIME.withResolverStyle(ResolverStyle.SMART).parse(text);
    } catch (DateTimeParseException exception) {
      throw new InvalidDataException(
          "CreDtTm is \"" + text + "\"; expected a time such as 2027-01-07T18:00:00+01:00");
    }
    MessageTime created =
        time.isSupported(ChronoField.OFFSET_SECONDS)
            ? new MessageTime(Instant.from(time), Instant.from(time))
            : convertLocalTime(LocalDateTime.from(time));
    Inputs.requirePastTime("CreDtTm", created.earliest);
    if (!settlementDate.isAfter(LocalDate.from(time))) {
      return created;
    }
    MessageTime due = convertLocalTime(settlementDate.atStartOfDay());
    return new MessageTime(
        Comparators.max(created.earliest, due.earliest),
        Comparators.max(created.latest, due.latest));
  }

  public boolean isExact() {
    return earliest.equals(latest);
  }

  /** Returns the time of the range that is nearest to {@code statedTime}, or else the earliest. */
  public Instant selectTime(@Nullable Instant statedTime) {
    return statedTime == null
        ? earliest
        : Comparators.min(Comparators.max(statedTime, earliest), latest);
  }

  /** Returns whether only the time zone decides if an order is too old at {@code expiry}. */
  boolean isUndecided(Instant expiry) {
    return !earliest.isAfter(expiry) && latest.isAfter(expiry);
  }

  private static MessageTime convertLocalTime(LocalDateTime time) {
    return new MessageTime(time.toInstant(EASTERNMOST_OFFSET), time.toInstant(WESTERNMOST_OFFSET));
  }
}
