package org.zinnia.cli.csv;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses {@code --delimiter}. A tab is hard to type in a shell, so it also has two names. */
public final class DelimiterConverter implements ITypeConverter<Character> {
  @Override
  public Character convert(String text) {
    if (text.equalsIgnoreCase("tab") || text.equals("\\t")) {
      return '\t';
    }
    if (text.length() != 1) {
      throw new TypeConversionException("\"" + text + "\" is neither one character nor \"tab\"");
    }
    return text.charAt(0);
  }
}
