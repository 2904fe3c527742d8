package org.zinnia.testbed.record;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;

/** A file with one JSON value and a semicolon in each line. */
public final class JsonLines {
  private JsonLines() {}

  /**
   * Ignores a line that a killed process left incomplete, or in which a power loss left zeros. A
   * missing file has no values.
   */
  public static <T> List<T> readValues(Path file, Class<T> type) throws IOException {
    return (Files.exists(file) ? Files.readAllLines(file) : List.<String>of())
        .stream()
            .filter(line -> line.endsWith(";") && line.indexOf('\0') < 0)
            .map(line -> line.substring(0, line.length() - 1))
            .map(json -> JsonMapper.shared().readValue(json, type))
            .toList();
  }

  public static void appendValues(Path file, List<?> values) throws IOException {
    Files.writeString(
        file,
        values.stream()
            .map(value -> "\n" + JsonMapper.shared().writeValueAsString(value) + ";")
            .collect(Collectors.joining()),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }
}
