package org.zinnia.protocol.entry;

import org.zinnia.protocol.codec.InvalidDataException;

/** Packs a three-letter currency code into the low three bytes of an integer. */
public final class Currency {
  private Currency() {}

  public static int parseCode(String code) {
    InvalidDataException.require(
        code.matches("[A-Z]{3}"), "currency \"%s\" is not three capital letters", code);
    return code.charAt(0) << 16 | code.charAt(1) << 8 | code.charAt(2);
  }

  public static String formatCode(int code) {
    return "" + (char) (code >>> 16) + (char) (code >> 8 & 0xff) + (char) (code & 0xff);
  }

  public static boolean isValidCode(int code) {
    return isLetter(code >>> 16) && isLetter(code >> 8 & 0xff) && isLetter(code & 0xff);
  }

  private static boolean isLetter(int character) {
    return character >= 'A' && character <= 'Z';
  }
}
