package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.zinnia.cli.TestConsortium.GENESIS;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FallenBlockTimeTest {
  private static final String CALLER = " --gateway 0:1 --key @bank0/gateway.key" + GENESIS;
  private static final String REFERENCE = "eb6305c9-1f7f-49de-aed0-16487c27b42d";
  private static final String FIND = "transfer find " + REFERENCE + CALLER;
  private static final String STATEMENT = "account statement 0:0" + CALLER;

  @TempDir Path directory;

  @Test
  void findsATransferAndRefusesAWrongStatementIfTwoEpochsPassItsTime() throws IOException {
    try (var banks = new TestConsortium(directory)) {
      banks.startChain();
      banks.runJson(
          0, "proposal create committee-change --keep-seats --output @change.json" + GENESIS);
      banks.signProposal("change.json", 0, 1, 2, 3);
      Instant futureTime = Instant.now().plus(Duration.ofHours(1));
      advanceClocks(banks, futureTime);
      banks.runJson(
          0,
          "transfer submit --from 0:0 --to 1:0 --amount 700 --idempotency-key order --receipt @receipt.json --reference "
              + REFERENCE
              + CALLER);
      var transfer = banks.runJson(0, FIND).get("transfers").get(0);
      Instant time = Instant.parse(transfer.get("time").asString());
      long height = transfer.get("height").asLong();
      restartWithClocks(banks, Instant.now());
      banks.runJson(0, "proposal submit @change.json --force --timeout 120" + GENESIS);
      waitForFinalTime(banks, futureTime::isAfter);
      advanceClocks(banks, time.minusSeconds(30));
      advanceClocks(banks, time.plusSeconds(2));
      String range = " --from %s --to %s".formatted(time, time.plusMillis(1));
      String heights = " --after-height %d --to-height %d".formatted(height - 1, height);

      assertAll(
          () ->
              assertThat(banks.runJson(0, FIND + range).get("transfers")).containsExactly(transfer),
          () -> banks.assertError(3, FIND + " --to " + time, "no transfer with the reference"),
          () -> banks.assertError(1, STATEMENT + range, "omit the transfer at height " + height),
          () ->
              banks.assertError(
                  1, STATEMENT + " --to " + time, "include the transfer at height " + height));
      assertThat(banks.runJson(0, "account statement 0:1" + CALLER + range).get("transfers"))
          .isEmpty();
      assertThat(banks.runJson(0, STATEMENT + heights).get("transfers")).hasSize(1);
      assertThat(banks.runJson(0, STATEMENT + " --to-height " + (height - 1)).get("transfers"))
          .isEmpty();
    }
  }

  /** A running replica would keep the other clocks until their next heartbeats. */
  static void restartWithClocks(TestConsortium banks, Instant time) throws IOException {
    for (int bank = 0; bank < TestConsortium.BANK_COUNT; bank++) {
      banks.stopNode("bank" + bank);
    }
    banks.setClocks(time);
    for (int bank = 0; bank < TestConsortium.BANK_COUNT; bank++) {
      banks.startNode("bank" + bank);
    }
    banks.waitUntilSigning(0, TestConsortium.BANK_COUNT);
  }

  static void advanceClocks(TestConsortium banks, Instant time) {
    banks.setClocks(time);
    waitForFinalTime(banks, time::isBefore);
  }

  static void waitForFinalTime(TestConsortium banks, Predicate<Instant> condition) {
    for (int bank = 0; bank < TestConsortium.BANK_COUNT; bank++) {
      var host = banks.getHost("bank" + bank);
      TestConsortium.waitUntil(
          () -> {
            var id = host.getStore().getCommittedId(host.getStatus().checkpointHeight());
            var header = id == null ? null : host.getStore().getHeader(id);
            return header != null && condition.test(Instant.ofEpochMilli(header.timestampMillis()));
          });
    }
  }
}
