package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SigningKeyProviderTest {
  @TempDir Path directory;

  @Test
  void runsAChainWithoutAnyPrivateKeyOnDisk() throws IOException {
    try (var banks = new TestConsortium(directory, "test-token")) {
      banks.startChain();

      banks.runJson(
          0,
          "account create 0:5 --currency EUR --admin-key @bank0/admin.key"
              + TestConsortium.GENESIS);
      banks.runJson(
          0,
          "transfer submit --from 0:0 --to 0:5 --amount 1 --gateway 0:1 --key @bank0/gateway.key"
              + TestConsortium.GENESIS);
    }
    try (Stream<Path> files = Files.walk(directory)) {
      assertThat(files.filter(file -> file.toString().endsWith(".key")))
          .hasSize(4 * TestConsortium.BANK_COUNT)
          .allSatisfy(file -> assertThat(file).content().startsWith("test-token:"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "pkcs11:object=admin?pin-value=secret, has the scheme \"pkcs11\"",
    "test-token:secret^, the key URI is invalid"
  })
  void reportsAnUnusableReferenceWithoutRepeatingIt(String reference, String expectedMessage)
      throws IOException {
    Files.writeString(directory.resolve("admin.key"), reference + "\r\n");

    var run = CommandRun.execute(directory, "key show @admin.key");

    assertThat(run.exitCode()).isOne();
    assertThat(run.errorOutput()).contains(expectedMessage).doesNotContain("secret");
  }
}
