package org.zinnia.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTableTest {
  private static final int VALID_ROW_COUNT = 20_000;

  @ParameterizedTest
  @ValueSource(strings = {"", "y,b\n", "1,b,c\n", "1,\"b\n"})
  void visitsRowsInOrderUpToTheFirstInvalidOne(String laterRows, @TempDir Path directory)
      throws IOException {
    List<Long> expected = LongStream.range(0, VALID_ROW_COUNT).boxed().toList();
    Path file =
        Files.writeString(
            directory.resolve("rows.csv"),
            expected.stream()
                .map(number -> number + ",b\n")
                .collect(Collectors.joining("", "number,text\n\n", "x,b\n" + laterRows)));
    CsvTable table = new CsvTable(List.of("number", "text"), List.of(), null);
    List<Long> numbers = new ArrayList<>();

    assertThatThrownBy(
            () ->
                table.visitRows(
                    file.toString(),
                    MoreFiles.asByteSource(file),
                    row -> row.getInteger("number", 0, VALID_ROW_COUNT),
                    numbers::add))
        .hasMessageContaining("row 20003: number is \"x\"");

    assertThat(numbers).isEqualTo(expected);
  }
}
