package org.zinnia.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.node.report.CsvWriter;

class CsvFileTest {
  @TempDir Path directory;

  @Test
  void keepsTextAsTextAndNumbersAsNumbers() throws IOException {
    Path path = directory.resolve("table.csv");
    try (var file = new CsvFile(path, List.of("name", "amount"))) {
      for (String name : List.of("=1+1", "\t@SUM(A1)", "-2", "Crédit \"A\", Paris", "A\n=1")) {
        file.writeRow(List.of(name, -5L));
      }
      file.publishFile();
    }

    assertThat(Files.readString(path).split("\r\n"))
        .containsExactly(
            "name,amount",
            "\"'=1+1\",-5",
            "\"'\t@SUM(A1)\",-5",
            "\"'-2\",-5",
            "\"Crédit \"\"A\"\", Paris\",-5",
            "\"A\n=1\",-5");
  }

  @Test
  void escapesAFormulaAfterTheDelimiterOfAnotherLocale() {
    assertThat(CsvWriter.escapeFormula("x;=A1; @B\t+C;d")).isEqualTo("x;'=A1;' @B\t'+C;d");
  }

  @Test
  void leavesNoFileUnlessItIsPublished() throws IOException {
    new CsvFile(directory.resolve("table.csv"), List.of("name")).close();

    assertThat(directory).isEmptyDirectory();
  }
}
