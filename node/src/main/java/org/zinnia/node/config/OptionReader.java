package org.zinnia.node.config;

import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.zinnia.io.SocketAddresses;
import org.zinnia.protocol.codec.InvalidDataException;
import tools.jackson.databind.JsonNode;

/** Reads typed options from a TOML table, and reports the keys that nothing has read. */
final class OptionReader {
  private final JsonNode table;
  private final Path baseDirectory;
  private final Set<String> unreadKeys;

  OptionReader(JsonNode table, Path baseDirectory) {
    this.table = table;
    this.baseDirectory = baseDirectory;
    unreadKeys = new TreeSet<>(table.propertyNames());
  }

  long readInteger(String key, long defaultValue, long minimum, long maximum) {
    JsonNode node = takeNode(key);
    if (node == null) {
      return defaultValue;
    }
    InvalidDataException.require(
        node.isIntegralNumber()
            && node.canConvertToLong()
            && node.longValue() >= minimum
            && node.longValue() <= maximum,
        "%s = %s is not an integer from %d to %d",
        key,
        node,
        minimum,
        maximum);
    return node.longValue();
  }

  String readString(String key, String defaultValue) {
    JsonNode node = takeNode(key);
    return node == null ? defaultValue : requireString(key, node);
  }

  String readAddress(String key, String defaultValue) {
    String address = readString(key, defaultValue);
    try {
      SocketAddresses.parseAddress(address);
    } catch (InvalidDataException exception) {
      throw new InvalidDataException(key + ": " + exception.getMessage());
    }
    return address;
  }

  Path readPath(String key, String defaultValue) {
    return resolvePath(key, readString(key, defaultValue));
  }

  @Nullable Path readOptionalPath(String key) {
    return table.has(key) ? readPath(key, "") : null;
  }

  List<Path> readPaths(String key, String defaultValue) {
    JsonNode node = takeNode(key);
    if (node == null) {
      return List.of(resolvePath(key, defaultValue));
    }
    InvalidDataException.require(node.isArray(), "%s = %s is not an array", key, node);
    return node.valueStream()
        .map(element -> resolvePath(key, requireString(key, element)))
        .toList();
  }

  /** Lets a file of an earlier version load, and tells the operator to delete {@code key}. */
  void ignoreRemovedKey(String key, String reason) {
    if (takeNode(key) != null) {
      LoggerFactory.getLogger(OptionReader.class)
          .warn("{} has no effect any more, because {}; delete it from node.toml", key, reason);
    }
  }

  void requireAllKeysRead() {
    InvalidDataException.require(unreadKeys.isEmpty(), "unknown keys %s", unreadKeys);
  }

  private @Nullable JsonNode takeNode(String key) {
    unreadKeys.remove(key);
    return table.get(key);
  }

  private Path resolvePath(String key, String path) {
    InvalidDataException.require(!path.isBlank(), "%s is an empty path", key);
    try {
      return baseDirectory.resolve(path).normalize();
    } catch (InvalidPathException exception) {
      throw new InvalidDataException(
          "%s is not a valid path in this process's locale: %s"
              .formatted(key, exception.getMessage()));
    }
  }

  private static String requireString(String key, JsonNode node) {
    InvalidDataException.require(node.isString(), "%s = %s is not a string", key, node);
    return node.stringValue();
  }
}
