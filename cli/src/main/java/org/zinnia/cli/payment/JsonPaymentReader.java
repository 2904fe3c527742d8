package org.zinnia.cli.payment;

import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.Inputs;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Operation;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** Reads the JSON bodies of the HTTP gateway. Every value is a string, and null omits a field. */
public final class JsonPaymentReader {
  private static final List<String> ORDER_FIELDS =
      List.of(
          "debit_account",
          "credit_account",
          "amount",
          "currency",
          "reference",
          "not_after",
          "created_at",
          "key");
  private static final Pattern AMOUNT = Pattern.compile("[1-9][0-9]{0,18}");

  /**
   * Payments with distinct keys.
   *
   * @param creationTimes by idempotency key
   */
  public record Orders(List<Payment> payments, Map<String, Instant> creationTimes) {}

  /** A payment and its creation time. */
  public record Order(Payment payment, Instant createdAt) {}

  private JsonPaymentReader() {}

  /** Reads one object. If that has a key, it must equal {@code key}. */
  public static Order readOrder(String key, byte[] body) {
    Map<String, String> fields = readDocument(body, parser -> readFields(parser, ORDER_FIELDS));
    InvalidDataException.require(
        fields.getOrDefault("key", key).equals(key), "the field key differs from the path's key");
    return parseOrder(key, fields, null);
  }

  /** Reads an array of objects that each have a key. {@code sharedTime} is for undated ones. */
  public static Orders readOrders(byte[] body, @Nullable Instant sharedTime) {
    return readDocument(body, parser -> readArray(parser, sharedTime));
  }

  /** Reads the body of a cancel, which is an object with only created_at. */
  public static Instant readCreationTime(byte[] body) {
    Map<String, String> fields =
        body.length == 0
            ? Map.of()
            : readDocument(body, parser -> readFields(parser, List.of("created_at")));
    return requireCreationTime("field", parseCreationTime(fields.get("created_at")));
  }

  /** {@code location} is "field" or "parameter". */
  public static Instant requireCreationTime(String location, @Nullable Instant time) {
    if (time == null) {
      throw new InvalidDataException(
          location
              + " created_at is missing; state when the order was created, such as 2027-01-07T17:00:00Z, and keep that time in every repeat and cancel");
    }
    return time;
  }

  public static @Nullable Instant parseCreationTime(@Nullable String text) {
    return text == null
        ? null
        : Inputs.requirePastTime("created_at", Inputs.parseTime("created_at", text));
  }

  /** Refuses a key that a decoder or a normalization can have changed: that would pay again. */
  public static String parseKey(String key) {
    int length = key.getBytes(StandardCharsets.UTF_8).length;
    InvalidDataException.require(
        length >= 1 && length <= EntryId.MAXIMUM_KEY_LENGTH,
        "the key has %d bytes; expected 1 to %d",
        length,
        EntryId.MAXIMUM_KEY_LENGTH);
    InvalidDataException.require(
        key.codePoints().allMatch(JsonPaymentReader::isKeyCharacter)
            && Normalizer.isNormalized(key, Normalizer.Form.NFC),
        "key \"%s\" is not valid UTF-8 in normalization form C without control characters",
        key);
    return key;
  }

  private static boolean isKeyCharacter(int codePoint) {
    return !Character.isISOControl(codePoint)
        && codePoint != 0xFFFD
        && Character.getType(codePoint) != Character.SURROGATE;
  }

  private static <T> T readDocument(byte[] body, Function<JsonParser, T> reader) {
    try (JsonParser parser = JsonMapper.shared().createParser(body)) {
      parser.nextToken();
      T value = reader.apply(parser);
      InvalidDataException.require(
          parser.nextToken() == null, "invalid JSON: the body has a second value");
      return value;
    } catch (JacksonException exception) {
      throw new InvalidDataException("invalid JSON: " + exception.getOriginalMessage());
    }
  }

  private static Orders readArray(JsonParser parser, @Nullable Instant sharedTime) {
    InvalidDataException.require(
        parser.hasToken(JsonToken.START_ARRAY), "expected a JSON array of payments");
    PaymentList payments = new PaymentList();
    Map<String, Instant> creationTimes = new HashMap<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      int index = payments.getCount();
      try {
        Map<String, String> fields = readFields(parser, ORDER_FIELDS);
        Order order = parseOrder(parseKey(getField(fields, "key")), fields, sharedTime);
        payments.addPaymentWithUniqueReference(order.payment);
        creationTimes.put(order.payment.idempotencyKey(), order.createdAt);
      } catch (InvalidDataException exception) {
        throw new InvalidDataException("payment at index " + index + ": " + exception.getMessage());
      }
    }
    InvalidDataException.require(payments.getCount() > 0, "the array has no payments");
    return new Orders(payments.listPayments(), creationTimes);
  }

  private static Map<String, String> readFields(JsonParser parser, List<String> knownNames) {
    InvalidDataException.require(parser.hasToken(JsonToken.START_OBJECT), "expected a JSON object");
    Map<String, String> fields = new HashMap<>();
    int seenMask = 0;
    for (String name; (name = parser.nextName()) != null; ) {
      int index = knownNames.indexOf(name);
      InvalidDataException.require(
          index >= 0, "unknown field \"%s\"; the fields are %s", name, knownNames);
      InvalidDataException.require((seenMask >> index & 1) == 0, "field %s appears twice", name);
      seenMask |= 1 << index;
      if (parser.nextToken() != JsonToken.VALUE_NULL) {
        InvalidDataException.require(
            parser.hasToken(JsonToken.VALUE_STRING), "field %s must be a JSON string", name);
        fields.put(name, parser.getString());
      }
    }
    return fields;
  }

  private static Order parseOrder(
      String key, Map<String, String> fields, @Nullable Instant sharedTime) {
    String reference = fields.get("reference");
    Operation.Transfer transfer =
        new Operation.Transfer(
            IdParser.parseAccountId(getField(fields, "debit_account")),
            IdParser.parseAccountId(getField(fields, "credit_account")),
            parseAmount(getField(fields, "amount")),
            reference == null
                ? Payment.NO_REFERENCE
                : Payment.requireReference(
                    "reference", Inputs.parseReference("reference", reference)));
    String notAfter = fields.get("not_after");
    Payment payment =
        new Payment(
            key,
            key,
            notAfter == null ? transfer : Payment.addDeadline(transfer, "not_after", notAfter),
            Amounts.parseCurrency(getField(fields, "currency")),
            null,
            null,
            null);
    Instant ownTime = parseCreationTime(fields.get("created_at"));
    Instant createdAt = requireCreationTime("field", ownTime == null ? sharedTime : ownTime);
    Payment.checkDeadline(key, payment.transfer(), createdAt);
    return new Order(payment, createdAt);
  }

  private static long parseAmount(String text) {
    // Any 19 digits fit an unsigned long.
    long amount = AMOUNT.matcher(text).matches() ? Long.parseUnsignedLong(text) : 0;
    InvalidDataException.require(
        amount > 0,
        "amount is \"%s\"; expected a whole number of minor units from 1 to 2^63 - 1, such as \"1250\" for 12.50",
        text);
    return amount;
  }

  private static String getField(Map<String, String> fields, String name) {
    String value = fields.get(name);
    if (value == null) {
      throw new InvalidDataException("field " + name + " is missing");
    }
    return value;
  }
}
