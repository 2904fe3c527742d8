package org.zinnia.node.upgrade;

import java.io.IOException;

/** This release must not open the node's state, and a restart does not change that. */
public final class ReleaseMismatchException extends IOException {
  private static final long serialVersionUID = 1;

  ReleaseMismatchException(String message) {
    super(message);
  }
}
