package org.zinnia.cli.payment;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * The text of the elements that decide a payment, by their path below GrpHdr or CdtTrfTxInf. The
 * message classes cannot provide it: they differ by version, keep only the last of two equal
 * elements, and accept an exponent in an amount.
 */
final class XmlFields {
  private final Map<String, String> values = new HashMap<>();
  private final Set<String> repeatedPaths = new HashSet<>();

  void putValue(String path, String text) {
    if (values.put(path, text) != null) {
      repeatedPaths.add(path);
    }
  }

  /** Returns null if the element is absent. Throws if it or one of its ancestors is repeated. */
  @Nullable String findText(String path) {
    for (String repeatedPath : repeatedPaths) {
      InvalidDataException.require(
          !(path + "/").startsWith(repeatedPath + "/"), "%s occurs twice", repeatedPath);
    }
    return values.get(path);
  }

  String getText(String path) {
    String text = findText(path);
    if (text == null || text.isEmpty()) {
      throw new InvalidDataException(path + " is missing or empty");
    }
    return text;
  }

  boolean hasElement(String path) {
    return findText(path) != null;
  }

  /** Returns a value of the type Max35Text. */
  String getIdentifier(String path) {
    String text = getText(path);
    InvalidDataException.require(
        text.codePointCount(0, text.length()) <= 35, "%s has more than 35 characters", path);
    InvalidDataException.require(
        text.chars().noneMatch(Character::isISOControl), "%s has a control character", path);
    return text;
  }

  @Nullable String findIdentifier(String path) {
    return hasElement(path) ? getIdentifier(path) : null;
  }
}
