package org.zinnia.cli.payment;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Detects an identifier whose characters depend on how its message was saved or sent. It would get
 * another idempotency key, and be paid again. Normalizing it would change keys that are paid.
 *
 * @param parsedName the encoding in which the XML parser has read the message
 * @param transportName the charset of the HTTP Content-Type, or null
 */
record IdentifierEncoding(String parsedName, @Nullable String transportName) {
  private static final Charset WINDOWS_1252 = Charset.forName("windows-1252");
  private static final Charset LATIN_9 = Charset.forName("ISO-8859-15");

  /**
   * The UTF-8 bytes of a Latin, Greek or Cyrillic letter, or of a longer character. Other valid
   * pairs occur in real text, such as upper-case Czech.
   */
  private static final Pattern UTF_8_SEQUENCE =
      Pattern.compile(
          "[\\xC2-\\xC5\\xCE-\\xD1][\\x80-\\xBF]|\\xC8[\\x98-\\x9B]|[\\xE0-\\xF4][\\x80-\\xBF]{2}");

  /** The other default encodings of editors and consoles in Europe and the Americas. */
  private static final List<Charset> OTHER_CODE_PAGES =
      Stream.of(
              "windows-1250",
              "windows-1251",
              "windows-1253",
              "windows-1254",
              "windows-1257",
              "IBM437",
              "IBM850",
              "IBM852",
              "IBM866",
              "x-MacRoman",
              "x-MacCentralEurope")
          .map(Charset::forName)
          .toList();

  /**
   * The UTF-8 bytes of a Latin or Cyrillic letter, of a symbol, or of two Greek letters. In {@link
   * #OTHER_CODE_PAGES}, real words have the other sequences.
   */
  private static final Pattern DISTINCTIVE_UTF_8_SEQUENCE =
      Pattern.compile(
          "[\\xC2-\\xC5\\xD0\\xD1][\\x80-\\xBF]|\\xC8[\\x98-\\x9B]|\\xE2[\\x80-\\x84]|([\\xCE\\xCF][\\x80-\\xBF]){2}");

  /** Returns the cause and the remedy, or null if {@code identifier} is unambiguous. */
  @Nullable String findAmbiguity(String identifier) {
    if (CharMatcher.ascii().matchesAllOf(identifier)) {
      return null;
    }
    if (identifier.indexOf(0xFFFD) >= 0) {
      return "has the replacement character U+FFFD, so a change of the encoding has lost a character; restore it";
    }
    if (isMisreadUtf8(identifier)) {
      return "is UTF-8 that was decoded in another encoding; save the original text as UTF-8, and declare that in the first line";
    }
    if (!Normalizer.isNormalized(identifier, Normalizer.Form.NFC)) {
      return "has decomposed characters; convert it to Unicode normalization form C";
    }
    return isPortable(identifier)
        ? null
        : "has other characters in %s than in its declared encoding %s; convert the file to UTF-8, and declare that in the first line"
            .formatted(
                transportName == null
                    ? "similar encodings"
                    : "similar encodings or the Content-Type's charset " + transportName,
                parsedName);
  }

  private static boolean isMisreadUtf8(String identifier) {
    return hasUtf8Sequence(identifier.getBytes(WINDOWS_1252), UTF_8_SEQUENCE)
        || OTHER_CODE_PAGES.stream()
            .anyMatch(
                charset ->
                    hasUtf8Sequence(identifier.getBytes(charset), DISTINCTIVE_UTF_8_SEQUENCE));
  }

  private static boolean hasUtf8Sequence(byte[] bytes, Pattern sequence) {
    return Utf8.isWellFormed(bytes)
        && sequence.matcher(new String(bytes, StandardCharsets.ISO_8859_1)).find();
  }

  /** Bytes of another encoding are not valid Unicode, but they are valid in most legacy ones. */
  private boolean isPortable(String identifier) {
    Charset parsed = Charset.forName(parsedName, null);
    if (parsedName.startsWith("UTF") || StandardCharsets.UTF_8.equals(parsed)) {
      return true;
    }
    if (parsed == null || !parsed.canEncode()) {
      return false;
    }
    // Any other character is from a character reference, which is the same in every encoding.
    String literal =
        CharMatcher.forPredicate(parsed.newEncoder()::canEncode).retainFrom(identifier);
    byte[] bytes = literal.getBytes(parsed);
    Charset transport = transportName == null ? parsed : Charset.forName(transportName, null);
    return transport != null
        && Stream.of(StandardCharsets.ISO_8859_1, LATIN_9, transport)
            .allMatch(charset -> new String(bytes, charset).equals(literal));
  }
}
