package org.zinnia.cli.payment;

import com.google.common.base.Utf8;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Recognizes the common traces of a wrong decoding or a changed normalization form in an
 * identifier. It knows only the European code pages, so a negative result proves nothing.
 */
final class IdentifierEncoding {
  private static final Charset WINDOWS_1252 = Charset.forName("windows-1252");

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

  private IdentifierEncoding() {}

  static boolean hasConversionError(String identifier) {
    return identifier.indexOf(0xFFFD) >= 0
        || isMisreadUtf8(identifier)
        || !Normalizer.isNormalized(identifier, Normalizer.Form.NFC);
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
}
