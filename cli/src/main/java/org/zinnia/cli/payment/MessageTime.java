package org.zinnia.cli.payment;

import com.google.common.collect.Comparators;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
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
 *
 * @param settlementDate the last IntrBkSttlmDt, or {@link LocalDate#MIN}
 */
public record MessageTime(Instant earliest, Instant latest, LocalDate settlementDate) {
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
    Instant earliest = convertTime(time, EASTERNMOST_OFFSET);
    Instant latest = convertTime(time, WESTERNMOST_OFFSET);
    Inputs.requirePastTime("CreDtTm", earliest);
    if (settlementDate.isAfter(LocalDate.from(time))) {
      LocalDateTime start = settlementDate.atStartOfDay();
      earliest = Comparators.max(earliest, start.toInstant(EASTERNMOST_OFFSET));
      latest = Comparators.max(latest, start.toInstant(WESTERNMOST_OFFSET));
    }
    return new MessageTime(earliest, latest, settlementDate);
  }

  /** Throws if {@code date} has begun in no time zone, so that no host has sent its message. */
  static void checkSettlementDate(LocalDate date) {
    if (date.isAfter(LocalDate.now(EASTERNMOST_OFFSET))) {
      throw createFutureDateException(date);
    }
  }

  /** Throws unless the settlement date has begun in this host's time zone. */
  public void checkLocalSettlementDate() {
    if (!hasSettlementDateBegun()) {
      throw createFutureDateException(settlementDate);
    }
  }

  boolean hasSettlementDateBegun() {
    return !settlementDate.isAfter(LocalDate.now(ZoneId.systemDefault()));
  }

  public boolean isExact() {
    return earliest.equals(latest);
  }

  /** The result is never after {@code statedTime}, because a later time could pay a repeat. */
  public Instant selectTime(@Nullable Instant statedTime) {
    return statedTime == null ? earliest : Comparators.min(statedTime, latest);
  }

  /** Returns whether only the time zone decides if an order is too old at {@code expiry}. */
  boolean isUndecided(Instant expiry) {
    return !earliest.isAfter(expiry) && latest.isAfter(expiry);
  }

  private static Instant convertTime(TemporalAccessor time, ZoneOffset defaultOffset) {
    return time.isSupported(ChronoField.OFFSET_SECONDS)
        ? Instant.from(time)
        : LocalDateTime.from(time).toInstant(defaultOffset);
  }

  private static InvalidDataException createFutureDateException(LocalDate date) {
    return new InvalidDataException(
        "IntrBkSttlmDt %s is in the future in this host's time zone %s, and the log settles at once; submit or cancel the file on that day"
            .formatted(date, ZoneId.systemDefault()));
  }
}
