package org.zinnia.node.runner;

import java.io.IOException;

/**
 * A copy of the state fits neither the heap nor the disk. This is no {@link
 * java.io.UncheckedIOException}, which the reader of a snapshot would take for a damaged file.
 */
final class OverflowFileException extends RuntimeException {
  private static final long serialVersionUID = 1;

  OverflowFileException(IOException cause) {
    super("cannot keep balances outside the full heap: " + cause.getMessage(), cause);
  }
}
