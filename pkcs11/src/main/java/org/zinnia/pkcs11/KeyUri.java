package org.zinnia.pkcs11;

import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The attributes of an RFC 7512 URI. It can hold a PIN, so no message repeats a part of it. */
final class KeyUri {
  private static final List<String> PATH_NAMES =
      List.of("token", "manufacturer", "model", "serial", "slot-id", "object", "id", "type");
  private static final List<String> QUERY_NAMES = List.of("module-path", "pin-source", "pin-value");

  private final Map<String, byte[]> attributes = new HashMap<>();

  private KeyUri() {}

  static KeyUri parse(URI reference) {
    KeyUri uri = new KeyUri();
    String[] parts = reference.getRawSchemeSpecificPart().split("\\?", 2);
    uri.addAttributes(parts[0].split(";"), PATH_NAMES);
    uri.addAttributes(parts.length > 1 ? parts[1].split("&") : new String[0], QUERY_NAMES);
    if (reference.getRawFragment() != null) {
      throw new IllegalArgumentException("the PKCS#11 URI has a '#'; write it as %23");
    }
    if (uri.findBytes("object") == null && uri.findBytes("id") == null) {
      throw new IllegalArgumentException("the PKCS#11 URI needs object or id to select the key");
    }
    return uri;
  }

  byte @Nullable [] findBytes(String name) {
    return attributes.get(name);
  }

  @Nullable String findText(String name) {
    byte[] value = findBytes(name);
    return value == null ? null : new String(value, StandardCharsets.UTF_8);
  }

  Path getModulePath() {
    String path = findText("module-path");
    if (path == null || !Path.of(path).isAbsolute()) {
      throw new IllegalArgumentException(
          "the PKCS#11 URI needs module-path, the absolute path of the device's library");
    }
    return Path.of(path);
  }

  /**
   * Reads pin-source at each call, without its last line break. Returns null if there is no PIN.
   */
  byte @Nullable [] readPin() throws IOException {
    String source = findText("pin-source");
    return source == null
        ? findBytes("pin-value")
        : Files.readString(Path.of(source.replaceFirst("^file:", "")))
            .replaceFirst("\r?\n\\z", "")
            .getBytes(StandardCharsets.UTF_8);
  }

  private void addAttributes(String[] pairs, List<String> supportedNames) {
    for (String pair : pairs) {
      String[] nameAndValue = pair.split("=", 2);
      if (nameAndValue.length != 2
          || !supportedNames.contains(nameAndValue[0])
          || attributes.put(nameAndValue[0], decodePercents(nameAndValue[1])) != null) {
        throw new IllegalArgumentException(
            "the PKCS#11 URI has an unknown or repeated attribute; expected %s before '?' and %s after it"
                .formatted(PATH_NAMES, QUERY_NAMES));
      }
    }
  }

  /** An id is binary, and '+' is not a space. */
  private static byte[] decodePercents(String value) {
    return URLDecoder.decode(value.replace("+", "%2B"), StandardCharsets.ISO_8859_1)
        .getBytes(StandardCharsets.ISO_8859_1);
  }
}
