package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.TestConsortium.GENESIS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The other banks open account 0:9000 in EUR on the displaced branch, and bank 0 in USD on the
 * winner.
 */
@Timeout(600)
class ReversalCurrencyTest {
  private static final String CALLER = GENESIS + " --gateway 0:1 --key @bank0/gateway.key";
  private static final String SAVED = " --wait saved --timeout 120";

  @Test
  void listsAPaymentInTheCurrencyThatOtherBanksApproved(@TempDir Path directory)
      throws IOException {
    try (var banks = new TestConsortium(directory)) {
      banks.startChain();
      banks.runJson(
          0,
          "account create 3:9000 --currency EUR --admin-key @bank3/admin.key --timeout 120"
              + GENESIS);
      banks.runJson(
          0,
          "proposal create funding-account 0:9000 --currency EUR --credit-limit 9000 --output @funding.json"
              + GENESIS);
      banks.signProposal("funding.json", 1, 2, 3);
      var fork = new ForkedConsortium(banks, directory);
      fork.runBranch(
          0,
          () -> {
            // The approvals are saved, and cannot become final.
            CommandRun.execute(directory, "proposal submit @funding.json --timeout 2" + GENESIS);
            fork.waitUntilCommitted(4);
            banks.runJson(
                0, "transfer submit --from 0:9000 --to 3:9000 --amount 500" + SAVED + CALLER);
          });
      fork.runBranch(
          1,
          () ->
              banks.runJson(
                  0,
                  "account create 0:9000 --currency USD --count 20 --admin-key @bank0/admin.key"
                      + SAVED
                      + GENESIS));
      fork.recoverFromFork();

      // The kind is NOT_EXECUTED until the rejection is final.
      TestConsortium.waitUntil(
          () ->
              banks
                      .runJson(0, "transfer reversals @reversals" + CALLER)
                      .at("/counts/REVERSED")
                      .asInt()
                  == 1);

      assertThat(Files.readAllLines(directory.resolve("reversals/changed-payments.csv")))
          .hasSize(2)
          .last()
          .asString()
          .startsWith("REVERSED,")
          .contains(",EUR,500,");
    }
  }
}
