package org.zinnia.testbed.scenario;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import tools.jackson.databind.JsonNode;

/** One JSON value with its location. Every accessor throws an error that names that location. */
record JsonFields(JsonNode node, String location) {

  static JsonFields parse(byte[] json) {
    return new JsonFields(Documents.parseJson(json), "");
  }

  /** Throws unless this is an object whose keys are all among {@code names}. */
  void requireKeys(String... names) {
    require(node.isObject(), "must be an object");
    for (String name : node.propertyNames()) {
      require(
          List.of(names).contains(name),
          "has the unknown key \"" + name + "\"; expected " + String.join(", ", names));
    }
  }

  boolean hasField(String name) {
    return node.has(name);
  }

  JsonFields getField(String name) {
    require(node.has(name), "lacks the key \"" + name + "\"");
    return new JsonFields(node.get(name), location.isEmpty() ? name : location + "." + name);
  }

  <T> T readOptional(String name, T defaultValue, Function<JsonFields, T> reader) {
    return hasField(name) ? reader.apply(getField(name)) : defaultValue;
  }

  long readLong(long minimum, long maximum) {
    require(
        node.isIntegralNumber()
            && node.canConvertToLong()
            && node.longValue() >= minimum
            && node.longValue() <= maximum,
        "is " + node + "; expected an integer from " + minimum + " to " + maximum);
    return node.longValue();
  }

  int readInt(int minimum, int maximum) {
    return (int) readLong(minimum, maximum);
  }

  double readDouble(long minimum, long maximum) {
    require(
        node.isNumber()
            && node.doubleValue() >= (double) minimum
            && node.doubleValue() <= (double) maximum,
        "is " + node + "; expected a number from " + minimum + " to " + maximum);
    return node.doubleValue();
  }

  boolean readBoolean() {
    require(node.isBoolean(), "is " + node + "; expected true or false");
    return node.booleanValue();
  }

  String readString() {
    require(node.isString(), "is " + node + "; expected a string");
    return node.stringValue();
  }

  /** Reads a constant by its name in lower case with hyphens. */
  <T extends Enum<T>> T readEnum(T[] constants) {
    List<String> names = Arrays.stream(constants).map(Event::formatName).toList();
    int index = names.indexOf(readString());
    require(index >= 0, "is " + node + "; expected one of " + String.join(", ", names));
    return constants[index];
  }

  <T> List<T> readList(Function<JsonFields, T> reader) {
    require(node.isArray(), "is " + node + "; expected a list");
    return IntStream.range(0, node.size())
        .mapToObj(
            index -> reader.apply(new JsonFields(node.get(index), location + "[" + index + "]")))
        .toList();
  }

  void require(boolean condition, String problem) {
    InvalidDataException.require(
        condition, "%s %s", location.isEmpty() ? "the document" : location, problem);
  }
}
