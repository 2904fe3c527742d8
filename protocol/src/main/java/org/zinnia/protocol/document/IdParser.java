package org.zinnia.protocol.document;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;

/** Parses the "bank:index" form that {@link Ids} prints. */
public final class IdParser {
  private static final Pattern ID = Pattern.compile("([0-9]{1,10}):([0-9]{1,10})");

  private IdParser() {}

  public static int parseGatewayId(String text) {
    return (int)
        parseId("gateway", text, Integer.SIZE - Ids.GATEWAY_INDEX_BITS, Ids.GATEWAY_INDEX_BITS);
  }

  public static long parseAccountId(String text) {
    return parseId("account", text, Integer.SIZE, Integer.SIZE);
  }

  private static long parseId(String kind, String text, int bankBits, int indexBits) {
    Matcher matcher = ID.matcher(text);
    InvalidDataException.require(
        matcher.matches(), "%s id \"%s\" is not of the form bank:index", kind, text);
    long bank = Long.parseLong(matcher.group(1));
    long index = Long.parseLong(matcher.group(2));
    InvalidDataException.require(
        bank >>> bankBits == 0 && index >>> indexBits == 0,
        "%s id \"%s\" is out of range",
        kind,
        text);
    return bank << indexBits | index;
  }
}
