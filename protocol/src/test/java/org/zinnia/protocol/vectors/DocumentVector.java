package org.zinnia.protocol.vectors;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One file of the test vectors.
 *
 * @param error a part of this implementation's error message, or null if the document is valid
 */
record DocumentVector(String name, ObjectNode json, @Nullable String error) {
  static DocumentVector createValid(String name, Document document) {
    return new DocumentVector(name, Documents.toJson(document), null);
  }

  static DocumentVector createInvalid(String name, Document document, String error) {
    return new DocumentVector(name, Documents.toJson(document), error);
  }

  /** Returns an invalid copy in which the value at {@code pointer} is {@code valueJson}. */
  DocumentVector replaceValue(String newName, String pointer, String valueJson, String newError) {
    ObjectNode copy = json.deepCopy();
    JsonPointer path = JsonPointer.compile(pointer);
    JsonNode value = Documents.parseJson(valueJson.getBytes(StandardCharsets.UTF_8));
    if (copy.at(path.head()) instanceof ArrayNode array) {
      array.set(path.last().getMatchingIndex(), value);
    } else {
      ((ObjectNode) copy.at(path.head())).set(path.last().getMatchingProperty(), value);
    }
    return new DocumentVector(newName, copy, newError);
  }

  /**
   * Returns an invalid copy with another first digit in the hexadecimal string at {@code pointer}.
   */
  DocumentVector corruptHex(String newName, String pointer, String newError) {
    String hex = json.at(pointer).stringValue();
    String changedHex = (hex.startsWith("0") ? "1" : "0") + hex.substring(1);
    return replaceValue(newName, pointer, '"' + changedHex + '"', newError);
  }

  String getFileName() {
    return (error == null ? "valid/" : "invalid/") + name + ".json";
  }
}
