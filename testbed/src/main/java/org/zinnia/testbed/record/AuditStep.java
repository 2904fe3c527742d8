package org.zinnia.testbed.record;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.json.JsonMapper;

/** One {@code zinnia} command of an audit, and what it printed. */
public record AuditStep(String command, boolean isPassed, String output) {
  /** Returns no steps if {@code file} does not exist. */
  public static List<AuditStep> readFile(Path file) throws IOException {
    return Files.exists(file)
        ? JsonMapper.shared()
            .readValue(Files.readAllBytes(file), new TypeReference<List<AuditStep>>() {})
        : List.of();
  }

  public static void writeFile(Path file, List<AuditStep> steps) throws IOException {
    Files.write(file, JsonMapper.shared().writeValueAsBytes(steps));
  }
}
