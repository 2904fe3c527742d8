package org.zinnia.cli.base;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.text.Normalizer;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.Currency;

/** Parses what people type. Each method throws {@link InvalidDataException} with the cause. */
public final class Inputs {
  private static final Pattern PUBLIC_KEY = Pattern.compile("[0-9a-fA-F]{64}");
  private static final Pattern HYPHENATED_UUID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final Pattern PLAIN_UUID = Pattern.compile("\\p{XDigit}{32}");
  private static final Pattern DURATION = Pattern.compile("([1-9][0-9]{0,8})([smhd])");
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .appendPattern("[XXX][X]")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private Inputs() {}

  /** {@code argument} is a public key in hexadecimal, or the name of a key file. */
  public static PublicKey readPublicKey(String argument) throws IOException {
    return PUBLIC_KEY.matcher(argument).matches()
        ? parsePublicKey(argument)
        : KeyFiles.read(Path.of(argument)).getPublicKey();
  }

  public static PublicKey parsePublicKey(String text) {
    InvalidDataException.require(
        PUBLIC_KEY.matcher(text).matches(),
        "the public key is not the 64 hexadecimal digits that 'zinnia key show' prints");
    PublicKey key = PublicKey.fromHex(text);
    InvalidDataException.require(
        LibraryVerifier.INSTANCE.isValidKey(key), "%s is not an Ed25519 public key", text);
    return key;
  }

  /**
   * Accepts a space in place of the T, and offsets such as +01:00, +0100 and +01. A time without an
   * offset is refused, because it would be another instant on another host.
   */
  public static Instant parseTime(String name, String text) {
    try {
      Instant time = TIME_FORMAT.parse(text.replaceFirst(" ", "T"), Instant::from);
      return Instant.ofEpochMilli(time.toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException exception) {
      throw new InvalidDataException(
          "%s \"%s\" is not a time with an offset, such as 2027-01-07T18:00+01:00 or 2027-01-07T17:00:00Z"
              .formatted(name, text));
    }
  }

  /** A creation time in the future would extend the order's life beyond the ledger's retention. */
  public static Instant requirePastTime(String name, Instant time) {
    InvalidDataException.require(
        !time.isBefore(Instant.EPOCH),
        "%s %s is before 1970; expected the order's creation time",
        name,
        time);
    Instant now = Instant.now();
    InvalidDataException.require(
        !time.isAfter(now.plus(Duration.ofMinutes(1))),
        "%s %s is over a minute after this machine's time %s",
        name,
        time,
        now);
    return time;
  }

  public static Duration parseDuration(String name, String text) {
    Matcher matcher = DURATION.matcher(text);
    InvalidDataException.require(
        matcher.matches(), "%s \"%s\" is not a length such as 90s, 15m, 1h or 1d", name, text);
    ChronoUnit unit =
        switch (matcher.group(2)) {
          case "s" -> ChronoUnit.SECONDS;
          case "m" -> ChronoUnit.MINUTES;
          case "h" -> ChronoUnit.HOURS;
          default -> ChronoUnit.DAYS;
        };
    return Duration.of(Long.parseLong(matcher.group(1)), unit);
  }

  /** Also accepts a UUID without hyphens, which is how it fits a camt message's TxId. */
  public static UUID parseReference(String name, String text) {
    if (PLAIN_UUID.matcher(text).matches()) {
      return new UUID(
          HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 16, 32));
    }
    // UUID.fromString alone would accept and pad a truncated value.
    InvalidDataException.require(
        HYPHENATED_UUID.matcher(text).matches(),
        "%s \"%s\" is not a UUID of 32 or 8-4-4-4-12 hexadecimal digits",
        name,
        text);
    return UUID.fromString(text);
  }

  /** ISO 20022 requires the hyphens, and an idempotency key is derived from the text. */
  public static UUID parseUetr(String text) {
    InvalidDataException.require(
        HYPHENATED_UUID.matcher(text).matches(),
        "UETR \"%s\" is not a UUID of 8-4-4-4-12 hexadecimal digits",
        text);
    return UUID.fromString(text);
  }

  /** Returns the name of the encoding in which the JVM has decoded the arguments. */
  static String getArgumentEncoding() {
    return System.getProperty("sun.jnu.encoding");
  }

  /** Accepts an argument only if every host that accepts it reads the same characters. */
  public static String parseIdentifier(String name, String text) {
    InvalidDataException.require(
        StandardCharsets.US_ASCII.newEncoder().canEncode(text)
            || getArgumentEncoding().equals("UTF-8"),
        "%s \"%s\" is not ASCII, so it needs a UTF-8 locale such as LC_ALL=C.UTF-8, not %s",
        name,
        text,
        getArgumentEncoding());
    InvalidDataException.require(
        Normalizer.isNormalized(text, Normalizer.Form.NFC),
        "%s \"%s\" is not in Unicode normalization form C, so it differs from the same text as it is typed",
        name,
        text);
    return text;
  }

  /** An account never changes its currency, so a misspelled code is refused. */
  public static int parseCurrency(String text) {
    String code = text.toUpperCase(Locale.ROOT);
    try {
      return Currency.parseCode(java.util.Currency.getInstance(code).getCurrencyCode());
    } catch (IllegalArgumentException exception) {
      throw new InvalidDataException("currency \"" + text + "\" is not an ISO 4217 code");
    }
  }
}
