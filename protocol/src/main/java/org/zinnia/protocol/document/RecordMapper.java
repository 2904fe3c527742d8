package org.zinnia.protocol.document;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.codec.OmittedIfNull;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Maps records to JSON objects with one snake-case field for each component, so renaming a
 * component changes the file format. A {@code long} is a string, because JSON readers round numbers
 * above 2^53. An implementation of a sealed interface also has a {@code kind} field. Every field is
 * required unless it is {@link OmittedIfNull}, and only another {@link Nullable} one may be null.
 */
public final class RecordMapper {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final String KIND_FIELD = "kind";
  private static final Map<String, String> SNAKE_CASE_NAMES = new ConcurrentHashMap<>();

  private RecordMapper() {}

  /** {@code value} is a record, public or not. */
  public static ObjectNode toJson(Object value) {
    return writeRecord(value, false);
  }

  /** The result can only be serialized, once. It converts each list element at that time. */
  static ObjectNode toStreamingJson(Object value) {
    return writeRecord(value, true);
  }

  private static ObjectNode writeRecord(Object value, boolean isStreaming) {
    if (value instanceof EntryContent content) {
      return writeRecord(ContentFields.of(content), isStreaming);
    }
    ObjectNode node = NODES.objectNode();
    if (hasKindField(value.getClass())) {
      node.put(KIND_FIELD, toSnakeCase(value.getClass().getSimpleName()));
    }
    for (RecordComponent component : value.getClass().getRecordComponents()) {
      Object field = invokeMethod(component.getAccessor(), value);
      if (field != null || !component.isAnnotationPresent(OmittedIfNull.class)) {
        node.set(
            toSnakeCase(component.getName()),
            writeValue(field, component.getGenericType(), component.getName(), isStreaming));
      }
    }
    return node;
  }

  /** Throws {@link InvalidDataException} with the path of the first invalid field. */
  public static <T> T fromJson(JsonNode node, Class<T> type) {
    return type.cast(readValue(node, type, "", "$", true));
  }

  /** {@code name} is that of a class or a component, so the cache is bounded. */
  static String toSnakeCase(String name) {
    return SNAKE_CASE_NAMES.computeIfAbsent(
        name, key -> key.replaceAll("(?<=[a-z0-9])(?=[A-Z])", "_").toLowerCase(Locale.ROOT));
  }

  private static JsonNode writeValue(
      @Nullable Object value, Type type, String name, boolean isStreaming) {
    TextFormat format =
        type instanceof Class<?> plainType ? TextFormat.find(plainType, name) : null;
    if (value != null && format != null) {
      return NODES.stringNode(format.formatter().apply(value));
    }
    return switch (value) {
      case null -> NODES.nullNode();
      case Integer number -> NODES.numberNode(number);
      case Boolean flag -> NODES.booleanNode(flag);
      case BankSet banks ->
          NODES
              .arrayNode()
              .addAll(Arrays.stream(banks.toArray()).mapToObj(NODES::numberNode).toList());
      case List<?> elements -> {
        Stream<JsonNode> nodes =
            elements.stream()
                .map(element -> writeValue(element, getElementType(type), name, isStreaming));
        yield isStreaming ? NODES.pojoNode(nodes) : NODES.arrayNode().addAll(nodes.toList());
      }
      default -> writeRecord(value, isStreaming);
    };
  }

  /** {@code isOutermost} is false inside a value whose binary encoding will be checked. */
  private static Object readValue(
      JsonNode node, Type type, String name, String path, boolean isOutermost) {
    if (!(type instanceof Class<?> plainType)) {
      InvalidDataException.require(node.isArray(), "%s must be an array", path);
      return IntStream.range(0, node.size())
          .mapToObj(
              index ->
                  readValue(
                      node.get(index),
                      getElementType(type),
                      name,
                      path + "[" + index + "]",
                      isOutermost))
          .toList();
    }
    TextFormat format = TextFormat.find(plainType, name);
    if (format != null) {
      InvalidDataException.require(node.isString(), "%s must be a string", path);
      return addPathToErrors(path, () -> format.parseText(node.stringValue()));
    }
    if (type == int.class || type == Integer.class) {
      InvalidDataException.require(node.isInt(), "%s must be a 32-bit integer", path);
      return node.intValue();
    }
    if (type == boolean.class) {
      InvalidDataException.require(node.isBoolean(), "%s must be true or false", path);
      return node.booleanValue();
    }
    return type == BankSet.class
        ? readBanks(node, path)
        : readRecord(node, plainType, path, isOutermost);
  }

  private static BankSet readBanks(JsonNode node, String path) {
    InvalidDataException.require(node.isArray(), "%s must be an array", path);
    BankSet banks = BankSet.EMPTY;
    int previous = -1;
    for (JsonNode bank : node) {
      InvalidDataException.require(
          bank.isInt() && bank.intValue() > previous && bank.intValue() < Ids.MAXIMUM_BANK_COUNT,
          "%s must hold ascending bank ids below %d",
          path,
          Ids.MAXIMUM_BANK_COUNT);
      previous = bank.intValue();
      banks = banks.add(previous);
    }
    return banks;
  }

  private static Object readRecord(
      JsonNode node, Class<?> declaredType, String path, boolean isOutermost) {
    InvalidDataException.require(node.isObject(), "%s must be an object", path);
    if (declaredType == EntryContent.class) {
      ContentFields fields = (ContentFields) readRecord(node, ContentFields.class, path, false);
      Method decoder = isOutermost ? findDecoder(declaredType) : null;
      return addPathToErrors(path, () -> checkEncoding(fields.toContent(), decoder));
    }
    Set<String> unknownNames = new TreeSet<>(node.propertyNames());
    Class<?> type =
        declaredType.isSealed() ? findImplementation(node, declaredType, path) : declaredType;
    if (hasKindField(type)) {
      unknownNames.remove(KIND_FIELD);
    }
    Method decoder = isOutermost ? findDecoder(type) : null;
    RecordComponent[] components = type.getRecordComponents();
    Arrays.stream(components)
        .forEach(component -> unknownNames.remove(toSnakeCase(component.getName())));
    if (!unknownNames.isEmpty()) {
      throw new InvalidDataException(
          path + " has the unknown fields " + unknownNames.stream().limit(10).toList());
    }
    @Nullable Object[] values = new Object[components.length];
    for (int index = 0; index < components.length; index++) {
      values[index] = readComponent(node, components[index], path, isOutermost && decoder == null);
    }
    return addPathToErrors(path, () -> checkEncoding(createRecord(type, values), decoder));
  }

  private static @Nullable Object readComponent(
      JsonNode parent, RecordComponent component, String path, boolean isOutermost) {
    String fieldName = toSnakeCase(component.getName());
    boolean isOmittedIfNull = component.isAnnotationPresent(OmittedIfNull.class);
    if (isOmittedIfNull && !parent.has(fieldName)) {
      return null;
    }
    InvalidDataException.require(parent.has(fieldName), "%s lacks the field %s", path, fieldName);
    JsonNode node = parent.get(fieldName);
    if (node.isNull()
        && !isOmittedIfNull
        && component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
      return null;
    }
    return readValue(
        node, component.getGenericType(), component.getName(), path + "." + fieldName, isOutermost);
  }

  /**
   * Applies the limits of the binary format, and rejects a field value that the binary format would
   * truncate or omit, because no signature or hash would cover it.
   */
  private static Object checkEncoding(Object value, @Nullable Method decoder) {
    if (decoder != null && value instanceof Encodable encodable) {
      Object decoded =
          ByteReader.decode(
              encodable.encode(),
              reader -> Objects.requireNonNull(invokeMethod(decoder, null, reader)));
      InvalidDataException.require(
          decoded.equals(value) || toJson(decoded).equals(toJson(value)),
          "a field has a value that the signed encoding cannot hold");
    }
    return value;
  }

  private static @Nullable Method findDecoder(Class<?> type) {
    try {
      return type.getMethod("read", ByteReader.class);
    } catch (NoSuchMethodException exception) {
      return null;
    }
  }

  private static Class<?> findImplementation(JsonNode node, Class<?> sealedType, String path) {
    JsonNode kind = node.path(KIND_FIELD);
    return Arrays.stream(sealedType.getPermittedSubclasses())
        .filter(
            type -> kind.isString() && toSnakeCase(type.getSimpleName()).equals(kind.stringValue()))
        .findFirst()
        .orElseThrow(() -> new InvalidDataException(path + " has a missing or unknown kind"));
  }

  private static boolean hasKindField(Class<?> type) {
    return Arrays.stream(type.getInterfaces()).anyMatch(Class::isSealed);
  }

  private static Type getElementType(Type listType) {
    return ((ParameterizedType) listType).getActualTypeArguments()[0];
  }

  private static Object addPathToErrors(String path, Supplier<Object> reader) {
    try {
      return reader.get();
    } catch (InvalidDataException | IllegalArgumentException exception) {
      throw new InvalidDataException(path + ": " + exception.getMessage());
    }
  }

  private static Object createRecord(Class<?> type, @Nullable Object[] values) {
    Class<?>[] types =
        Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    try {
      Constructor<?> constructor = type.getDeclaredConstructor(types);
      constructor.setAccessible(true);
      Object value = constructor.newInstance(values);
      return value instanceof Operation.Malformed malformed ? malformed.decodeNewerCode() : value;
    } catch (ReflectiveOperationException exception) {
      throw unwrapException(exception);
    }
  }

  private static @Nullable Object invokeMethod(
      Method method, @Nullable Object target, Object... arguments) {
    try {
      method.setAccessible(true);
      return method.invoke(target, arguments);
    } catch (ReflectiveOperationException exception) {
      throw unwrapException(exception);
    }
  }

  private static RuntimeException unwrapException(ReflectiveOperationException exception) {
    return exception.getCause() instanceof RuntimeException cause
        ? cause
        : new IllegalStateException(exception);
  }
}
