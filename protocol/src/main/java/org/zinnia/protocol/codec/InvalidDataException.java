package org.zinnia.protocol.codec;

import java.util.Locale;

/**
 * Untrusted input is malformed or fails verification. The message names the cause. It has no stack
 * trace, because a hostile peer can provoke it at its message rate.
 */
public class InvalidDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InvalidDataException(String message) {
    super(message, null, false, false);
  }

  /** Throws with the formatted message unless {@code condition} holds. */
  @SuppressWarnings("AnnotateFormatMethod")
  public static void require(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new InvalidDataException(String.format(Locale.ROOT, format, arguments));
    }
  }
}
