package org.zinnia.cli.payment;

/** An error within a {@link RecordedElement}, whose line the parser has already left. */
final class ElementException extends Exception {
  private static final long serialVersionUID = 1;

  private final int line;

  ElementException(RecordedElement element, Exception cause) {
    super(null, cause);
    line = element.getLineNumber();
  }

  int getLine() {
    return line;
  }
}
