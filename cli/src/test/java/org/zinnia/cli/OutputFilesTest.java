package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.TestConsortium.GENESIS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputFilesTest {
  private static final String GATEWAY = " --gateway 0:1 --key @bank0/gateway.key" + GENESIS;
  private static final String SUBMIT = "transfer submit --from 0:0 --to 1:0 --amount 7" + GATEWAY;

  @TempDir Path directory;

  @Test
  void replacesOnlyAFileOfTheSameKind() throws IOException {
    try (var banks = new TestConsortium(directory)) {
      banks.startChain();
      banks.runJson(0, SUBMIT + " --idempotency-key order --receipt @receipt.json");
      Files.writeString(
          directory.resolve("payments.csv"),
          "id,debit_index,credit_bic,credit_index,amount,currency\nfirst,0,BANKDEF1,0,0.01,EUR\n");
      Path keyFile = directory.resolve("bank0/admin.key");
      String key = Files.readString(keyFile);
      Path target = directory.resolve("target");
      Path link = Files.createSymbolicLink(directory.resolve("link"), target);

      for (String command :
          List.of(
              SUBMIT + " --receipt",
              "transfer get --idempotency-key order" + GATEWAY + " --receipt",
              "transfer submit @payments.csv" + GATEWAY + " --results",
              "receipt finalize @receipt.json" + GENESIS + " --output",
              "trust export" + GENESIS)) {
        CommandRun run = CommandRun.execute(directory, command + " @bank0/admin.key");
        assertThat(keyFile).as(command).hasContent(key);
        assertThat(run.exitCode()).as(command).isIn(1, 2);
        assertThat(run.errorOutput()).contains("admin.key", "exists");

        Files.write(target, new byte[0]);
        banks.runJson(0, command + " @link");
        banks.runJson(0, command + " @link");
        assertThat(link).isSymbolicLink();
        assertThat(target).isNotEmptyFile();
      }
    }
  }
}
