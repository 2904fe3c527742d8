package org.zinnia.protocol.epoch;

import org.zinnia.protocol.codec.InvalidDataException;

/**
 * The input cannot be verified without epoch records that are unavailable. It must not be accepted,
 * but it may be valid, so this is no verdict.
 */
public final class MissingRecordsException extends InvalidDataException {
  private static final long serialVersionUID = 1;

  public MissingRecordsException(String message) {
    super(message);
  }
}
