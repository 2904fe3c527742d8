package org.zinnia.protocol.document;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;

/** The one spelling of a value that is written as a JSON string. */
record TextFormat(Function<Object, String> formatter, Function<String, Object> parser) {
  private static final TextFormat GATEWAY_ID =
      of(Integer.class, Ids::formatGatewayId, IdParser::parseGatewayId);
  private static final TextFormat ACCOUNT_ID =
      of(Long.class, Ids::formatAccountId, IdParser::parseAccountId);

  /** A rejected entry can carry any currency value, so an invalid one is written as a number. */
  private static final TextFormat CURRENCY =
      of(
          Integer.class,
          code -> Currency.isValidCode(code) ? Currency.formatCode(code) : code.toString(),
          text -> text.matches("-?[0-9]+") ? Integer.parseInt(text) : Currency.parseCode(text));

  private static final Map<Class<?>, TextFormat> BY_TYPE =
      Map.of(
          String.class,
          of(String.class, text -> text, text -> text),
          long.class,
          of(Long.class, Object::toString, Long::valueOf),
          Long.class,
          of(Long.class, Object::toString, Long::valueOf),
          byte[].class,
          of(byte[].class, HexFormat.of()::formatHex, HexFormat.of()::parseHex),
          UUID.class,
          of(UUID.class, UUID::toString, UUID::fromString),
          EntryId.class,
          of(EntryId.class, EntryId::toHex, EntryId::fromHex),
          Digest.class,
          of(Digest.class, Digest::toHex, Digest::fromHex),
          PublicKey.class,
          of(PublicKey.class, PublicKey::toHex, PublicKey::fromHex),
          Signature.class,
          of(Signature.class, Signature::toHex, Signature::fromHex));

  /** Returns null if a record component of this type and name is not written as a string. */
  static @Nullable TextFormat find(Class<?> type, String componentName) {
    if (type.isEnum()) {
      return new TextFormat(value -> ((Enum<?>) value).name(), text -> parseConstant(type, text));
    }
    if (type == int.class) {
      return switch (componentName) {
        case "gatewayId", "oldGatewayId" -> GATEWAY_ID;
        case "currency" -> CURRENCY;
        default -> null;
      };
    }
    boolean isAccountId =
        componentName.equals("accountId")
            || componentName.endsWith("Account")
            || componentName.endsWith("AccountId");
    return type == long.class && isAccountId ? ACCOUNT_ID : BY_TYPE.get(type);
  }

  Object parseText(String text) {
    Object value = parser.apply(text);
    String canonicalText = formatter.apply(value);
    InvalidDataException.require(
        canonicalText.equals(text), "must be written as \"%s\"", canonicalText);
    return value;
  }

  private static <T> TextFormat of(
      Class<T> type, Function<T, String> formatter, Function<String, T> parser) {
    return new TextFormat(value -> formatter.apply(type.cast(value)), parser::apply);
  }

  private static Object parseConstant(Class<?> type, String text) {
    Object[] constants = type.getEnumConstants();
    return Arrays.stream(constants)
        .filter(constant -> ((Enum<?>) constant).name().equals(text))
        .findFirst()
        .orElseThrow(
            () -> new InvalidDataException("must be one of " + Arrays.toString(constants)));
  }
}
