package org.zinnia.node.operator;

import com.google.common.base.CharMatcher;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;

/**
 * What the text of a search can denote.
 *
 * @param keys the keys of all banks, each with the way in which the text names it
 * @param reference null unless the text is a reference other than the nil UUID
 */
record PaymentQuery(Map<EntryKey, Criterion> keys, @Nullable UUID reference) {
  private static final Pattern QUERY_PARAMETER = Pattern.compile("(?:^|&)query=([^&]*)");

  /** A bank can precede an id, as in {@code ClrSysRef} and in an event id. */
  private static final Pattern ID =
      Pattern.compile("(?:([0-9]{1,3})/?)??(\\p{XDigit}{32})(?:/\\p{XDigit}+)?");

  private static final Pattern REFERENCE =
      Pattern.compile("\\p{XDigit}{8}(?:-?\\p{XDigit}{4}){3}-?\\p{XDigit}{12}");

  enum Criterion {
    IDEMPOTENCY_KEY,
    /** The text without the white space at its ends, which can also be a part of a key. */
    TRIMMED_KEY,
    ID,
    REFERENCE
  }

  /** Throws {@link InvalidDataException} unless the parameter {@code query} can be a key. */
  static PaymentQuery parseUri(URI uri, int bankCount) {
    String text = readParameter(uri);
    String trimmed = CharMatcher.whitespace().trimFrom(text);
    Matcher id = ID.matcher(trimmed);
    boolean isId = id.matches() && !EntryId.fromHex(id.group(2)).isSequence();
    Map<EntryKey, Criterion> keys = new LinkedHashMap<>();
    for (int bank = 0; bank < bankCount; bank++) {
      keys.put(new EntryKey(bank, EntryId.fromKey(text)), Criterion.IDEMPOTENCY_KEY);
      if (!trimmed.isEmpty()) {
        keys.putIfAbsent(new EntryKey(bank, EntryId.fromKey(trimmed)), Criterion.TRIMMED_KEY);
      }
      if (isId && (id.group(1) == null || Integer.parseInt(id.group(1)) == bank)) {
        keys.putIfAbsent(new EntryKey(bank, EntryId.fromHex(id.group(2))), Criterion.ID);
      }
    }
    return new PaymentQuery(keys, parseReference(trimmed));
  }

  private static String readParameter(URI uri) {
    Matcher parameter = QUERY_PARAMETER.matcher(uri.getRawQuery() == null ? "" : uri.getRawQuery());
    String query =
        parameter.find() ? URLDecoder.decode(parameter.group(1), StandardCharsets.UTF_8) : "";
    int length = query.getBytes(StandardCharsets.UTF_8).length;
    InvalidDataException.require(
        length > 0 && length <= EntryId.MAXIMUM_KEY_LENGTH,
        "query has %d bytes, expected 1 to %d",
        length,
        EntryId.MAXIMUM_KEY_LENGTH);
    return query;
  }

  private static @Nullable UUID parseReference(String text) {
    if (!REFERENCE.matcher(text).matches()) {
      return null;
    }
    EntryId bits = EntryId.fromHex(text.replace("-", ""));
    return bits.high() == 0 && bits.low() == 0 ? null : new UUID(bits.high(), bits.low());
  }
}
