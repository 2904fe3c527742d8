package org.zinnia.cli.transfer;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;

/** Reads the name of an entry in each form that a result, a statement or a message has. */
final class EntryKeyParser {
  /** A ClrSysRef starts with the bank's three digits. */
  private static final Pattern PAYMENT_ID = Pattern.compile("(?:([0-9]{1,3})/?)?(\\p{XDigit}{32})");

  private static final Pattern SEQUENCE = Pattern.compile("(?:([0-9]+:[0-9]+)/)?([0-9]{1,19})");

  private EntryKeyParser() {}

  /** {@code gatewayId} is the sender unless {@code text} names one. */
  static EntryKey parseEntryKey(String text, int gatewayId) {
    Matcher payment = PAYMENT_ID.matcher(text);
    if (payment.matches()) {
      EntryId id = EntryId.fromHex(payment.group(2));
      InvalidDataException.require(!id.isSequence(), "ID %s starts with 16 zeros", text);
      return payment.group(1) == null
          ? EntryKey.of(gatewayId, id)
          : new EntryKey(Integer.parseInt(payment.group(1)), id);
    }
    Matcher sequence = SEQUENCE.matcher(text);
    InvalidDataException.require(
        sequence.matches(),
        "ID \"%s\" is not a payment id of 32 hexadecimal digits, a ClrSysRef or a sequence number; use --idempotency-key for a key, and 'transfer find' for a reference",
        text);
    return EntryKey.of(
        sequence.group(1) == null ? gatewayId : IdParser.parseGatewayId(sequence.group(1)),
        EntryId.ofSequence(Long.parseLong(sequence.group(2))));
  }
}
