package org.zinnia.promises.record;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * One JSON line of a record. A request is recorded before it is sent and a response after it has
 * arrived, so the order of the lines respects real time.
 */
public record Line(long timeMillis, Event event) {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
          .enable(MapperFeature.REQUIRE_SETTERS_FOR_GETTERS)
          .build();

  public Line(Event event) {
    this(System.currentTimeMillis(), event);
  }

  public static Line parseJson(String json) {
    return MAPPER.readValue(json, Line.class);
  }

  public static List<Line> readFile(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      return lines.map(Line::parseJson).toList();
    }
  }

  public String formatJson() {
    return MAPPER.writeValueAsString(this);
  }
}
