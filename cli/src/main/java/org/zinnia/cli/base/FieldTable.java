package org.zinnia.cli.base;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** The text form of a JSON result: one aligned line for each field that has a value. */
public final class FieldTable {
  private FieldTable() {}

  public static List<String> formatFields(JsonNode object) {
    Map<String, String> fields = new LinkedHashMap<>();
    addFields(fields, "", object);
    int width = fields.keySet().stream().mapToInt(String::length).max().orElse(0);
    return fields.entrySet().stream()
        .map(
            field ->
                field.getKey() + " ".repeat(width + 2 - field.getKey().length()) + field.getValue())
        .toList();
  }

  private static void addFields(Map<String, String> fields, String prefix, JsonNode object) {
    object.forEachEntry(
        (name, value) -> {
          if (value.isObject()) {
            addFields(fields, prefix + name + ".", value);
          } else if (value.isArray()) {
            fields.put(prefix + name, value.toString());
          } else if (!value.isNull() && !value.asString().isEmpty()) {
            fields.put(prefix + name, value.asString());
          }
        });
  }
}
