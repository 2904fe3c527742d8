package org.zinnia.protocol.vectors;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.IntNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** Removes, swaps and alters the parts of JSON documents, as a forger without keys can. */
final class DocumentMixer {
  /** The field {@code name} of an object, or the element {@code index} of an array of that name. */
  private record Part(JsonNode parent, String name, int index) {
    JsonNode getValue() {
      return index < 0 ? parent.get(name) : parent.get(index);
    }

    String getKind() {
      return index < 0 ? name : name + "[]";
    }

    void setValue(JsonNode value) {
      if (parent instanceof ArrayNode array) {
        array.set(index, value);
      } else {
        ((ObjectNode) parent).set(name, value);
      }
    }
  }

  private final List<ObjectNode> documents;
  private final Map<String, List<JsonNode>> valuesByKind = new HashMap<>();
  private final Random random;

  DocumentMixer(List<ObjectNode> documents, Random random) {
    this.documents = documents;
    this.random = random;
    documents.forEach(this::collectValues);
  }

  /** Returns a copy of a document with one to three changes. */
  ObjectNode createMix() {
    ObjectNode document = selectElement(documents).deepCopy();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      changePart(selectPart(document));
    }
    return document;
  }

  private void changePart(Part part) {
    JsonNode other =
        selectElement(valuesByKind.getOrDefault(part.getKind(), List.of(part.getValue())))
            .deepCopy();
    switch (random.nextInt(6)) {
      case 0 -> removePart(part);
      case 1 -> part.setValue(alterValue(part.getValue()));
      case 2 -> {
        if (part.parent instanceof ArrayNode array) {
          array.insert(part.index, other);
        } else if (part.getValue() instanceof ObjectNode object
            && other instanceof ObjectNode source) {
          source.forEachEntry(object::putIfAbsent);
        }
      }
      default -> part.setValue(other);
    }
  }

  private void removePart(Part part) {
    if (part.parent instanceof ArrayNode array) {
      array.remove(part.index);
    } else if (random.nextBoolean()) {
      ((ObjectNode) part.parent).putNull(part.name);
    } else if (part.getValue() instanceof ArrayNode array) {
      array.removeAll();
    } else {
      ((ObjectNode) part.parent).remove(part.name);
    }
  }

  private JsonNode alterValue(JsonNode value) {
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    return switch (value) {
      case BooleanNode flag -> nodes.booleanNode(!flag.booleanValue());
      case IntNode number -> nodes.numberNode(number.intValue() + (random.nextBoolean() ? 1 : -1));
      case StringNode text ->
          nodes.stringNode(text.stringValue().replaceFirst(".$", "" + random.nextInt(10)));
      case ArrayNode array -> nodes.arrayNode().addAll(array.valueStream().toList().reversed());
      default -> value;
    };
  }

  /** Prefers the outer parts, because a signature or a hash covers most inner ones. */
  private Part selectPart(ObjectNode document) {
    List<Part> parts = listParts(document, "");
    List<Part> containers =
        parts.stream()
            .filter(part -> !part.getValue().isValueNode() || part.getValue().isNull())
            .toList();
    Part part = selectElement(containers.isEmpty() || random.nextInt(10) == 0 ? parts : containers);
    while (!part.getValue().isEmpty() && random.nextInt(3) > 0) {
      part = selectElement(listParts(part.getValue(), part.name));
    }
    return part;
  }

  private void collectValues(JsonNode document) {
    Deque<Part> pending = new ArrayDeque<>(listParts(document, ""));
    for (Part part; (part = pending.poll()) != null; ) {
      List<JsonNode> values = valuesByKind.computeIfAbsent(part.getKind(), _ -> new ArrayList<>());
      if (!values.contains(part.getValue())) {
        values.add(part.getValue());
        pending.addAll(listParts(part.getValue(), part.name));
      }
    }
  }

  private static List<Part> listParts(JsonNode node, String name) {
    return node.isArray()
        ? IntStream.range(0, node.size()).mapToObj(index -> new Part(node, name, index)).toList()
        : node.propertyNames().stream().map(field -> new Part(node, field, -1)).toList();
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
