package org.zinnia.protocol.crypto;

import java.io.IOException;
import java.io.UncheckedIOException;

/** The device that holds a {@link SigningKey} cannot sign now. A later call may succeed. */
public final class KeyUnavailableException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  public KeyUnavailableException(String message, Throwable cause) {
    super(message, new IOException(message, cause));
  }
}
