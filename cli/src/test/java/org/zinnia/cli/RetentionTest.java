package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.PayingBank.ADMIN;
import static org.zinnia.cli.PayingBank.CALLER;
import static org.zinnia.cli.PayingBank.REFERENCE;
import static org.zinnia.cli.PayingBank.XML;
import static org.zinnia.cli.TestConsortium.GENESIS;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.grpc.Wire;
import tools.jackson.databind.JsonNode;

/** The chain keeps a payment id for an hour and two later entries. */
@Timeout(600)
class RetentionTest {
  static final String RETENTION = " --retention-time 1h --retention-entries 2";
  private static final String SUBMIT =
      "transfer submit --from 0:0 --to 1:0 --amount 8 --timeout 120" + CALLER;

  @TempDir Path directory;
  private TestConsortium banks;
  private PayingBank bank;

  @BeforeEach
  void createConsortium() {
    banks = new TestConsortium(directory);
    bank = new PayingBank(banks, directory);
  }

  @AfterEach
  void stopChain() throws IOException {
    banks.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void neitherPaysNorCancelsAnOrderBeyondTheRetention(boolean isInGenesis) throws IOException {
    Instant createdAt = Instant.now().minus(Duration.ofHours(12));
    banks.setClocks(createdAt.plusSeconds(1));
    banks.createDraft(isInGenesis ? RETENTION : "");
    banks.startChainFromDraft();
    String order = " --idempotency-key order --created-at " + createdAt;
    String message =
        PayingBank.createMessageWithOneUetr("FIRST")
            .replaceFirst("<CreDtTm>[^<]*", "<CreDtTm>" + createdAt);
    bank.writeMessage(message);
    JsonNode first = banks.runJson(0, SUBMIT + order);
    banks.runJson(0, "transfer submit" + XML + CALLER);
    if (isInGenesis) {
      assertThat(banks.runJson(0, "genesis verify @genesis.json").toString())
          .contains("for 1h, and until 2 later entries");
    } else {
      FallenBlockTimeTest.advanceClocks(banks, Instant.now());
      decideRetention();
    }

    forgetPayments(banks, Instant.now());

    // The replicas' index still has the forgotten block, so a dated lookup finds the first receipt.
    assertThat(banks.runJson(0, SUBMIT + order).get("height")).isEqualTo(first.get("height"));
    assertThat(banks.runJson(1, "transfer cancel" + order + CALLER).get("height"))
        .isEqualTo(first.get("height"));
    assertThat(banks.runJson(0, "transfer get" + order + CALLER).get("height"))
        .isEqualTo(first.get("height"));
    assertThat(banks.runJson(0, "transfer submit" + XML + CALLER).get("repeated_count").asInt())
        .isOne();
    bank.writeMessage(message.replace("FIRST", "UNSENT"));
    String unsentOrder = " --idempotency-key unsent --created-at " + createdAt;
    for (String command :
        List.of(
            SUBMIT + unsentOrder,
            "transfer cancel" + unsentOrder + CALLER,
            "transfer submit" + XML + CALLER,
            "transfer cancel" + XML + CALLER)) {
      CommandRun run = CommandRun.execute(directory, command);
      assertThat(run.exitCode()).as("%s: %s", command, run).isEqualTo(3);
      assertThat(run.errorOutput()).contains("too old to decide");
    }
    bank.assertStatuses("PDNG NARR");
    // An expired return may be paid, although no lookup finds it or its original.
    writeReturn("RETURN", createdAt);
    CommandRun returnRun = CommandRun.execute(directory, "transfer submit" + XML + CALLER);
    assertThat(returnRun.exitCode()).as("%s", returnRun).isEqualTo(3);
    bank.assertStatuses("PDNG NARR");
    bank.assertBalance(1000 - 8 - 250);
    banks.runJson(0, "transfer find " + REFERENCE + " --from 2020-01-01" + CALLER);
  }

  /** A lookup takes the original only if more replicas than may be faulty serve it. */
  @ParameterizedTest
  @CsvSource({"1, 1, has no original", "4, 3, too old to decide"})
  void sendsNoSecondReturnAlthoughAReplicaServesTheForgottenOriginal(
      int servingReplicaCount, int expectedExitCode, String expectedMessage) throws IOException {
    Instant paidAt = Instant.now().minus(Duration.ofHours(12));
    banks.setClocks(paidAt);
    banks.createDraft(RETENTION);
    banks.startChainFromDraft();
    List<GatewayProxy> proxies = new ArrayList<>();
    try {
      for (int index = 0; index < servingReplicaCount; index++) {
        proxies.add(banks.restartBehindProxy("bank" + index));
        banks.waitUntilSigning(0, TestConsortium.BANK_COUNT);
      }
      banks.runJson(
          0,
          "transfer submit --from 1:0 --to 0:1 --amount 300 --timeout 120 --idempotency-key original --created-at %s --reference %s%s%s"
              .formatted(
                  paidAt, ReturnTest.UETR, GENESIS, " --gateway 1:1 --key @bank1/gateway.key"));
      writeReturn("FIRST", paidAt);
      banks.runJson(0, "transfer submit" + XML + CALLER);
      forgetPayments(banks, paidAt);
      // A replica that lags behind the horizon gives the same answer.
      for (GatewayProxy proxy : proxies) {
        proxy.editor =
            message ->
                message instanceof Wire.FindPaymentsRequest request
                    ? request.toBuilder().setWithForgotten(true).build()
                    : message;
      }
      writeReturn("SECOND", Instant.now());

      CommandRun run = CommandRun.execute(directory, "transfer submit" + XML + CALLER);

      assertThat(run.exitCode()).as("%s", run).isEqualTo(expectedExitCode);
      assertThat(run.errorOutput()).contains(expectedMessage);
      bank.assertBalance(1000 - 250);
    } finally {
      proxies.forEach(GatewayProxy::close);
    }
  }

  @Test
  void warnsOfADuplicateWhosePayingReceiptIsUnavailable() throws IOException {
    Instant paidAt = Instant.now().minus(Duration.ofHours(12));
    banks.setClocks(paidAt);
    banks.createDraft(RETENTION);
    banks.startChainFromDraft();
    String submit = SUBMIT + " --reference " + REFERENCE + " --created-at %s --idempotency-key ";
    // The client accepts a duplicate without its payment only after the horizon has moved.
    banks.runJson(0, submit.formatted(paidAt) + "first");
    forgetPayments(banks, paidAt);
    FallenBlockTimeTest.advanceClocks(banks, Instant.now());
    List<GatewayProxy> proxies = new ArrayList<>();
    try {
      banks.runJson(0, submit.formatted(Instant.now()) + "second");
      for (int index = 0; index < TestConsortium.BANK_COUNT; index++) {
        proxies.add(banks.restartBehindProxy("bank" + index));
        banks.waitUntilSigning(0, TestConsortium.BANK_COUNT);
        // No lookup of the reference finds a payment, as after the ledger has forgotten it.
        proxies.getLast().editor =
            message ->
                message instanceof Wire.FindPaymentsRequest request
                        && !request.getReferences().isEmpty()
                    ? request.toBuilder()
                        .setReferences(ByteString.copyFromUtf8("unused-reference"))
                        .build()
                    : message;
      }

      CommandRun run =
          CommandRun.execute(directory, submit.formatted(Instant.now()) + "third --json");

      assertThat(run.exitCode()).as("%s", run).isOne();
      assertThat(run.parseOutput().get("paid_by").isNull()).isTrue();
      assertThat(run.parseOutput().get("comparison").asString()).isEqualTo("NOT_COMPARED");
      assertThat(run.errorOutput()).contains("do not pay it again", "were not compared");
    } finally {
      proxies.forEach(GatewayProxy::close);
    }
  }

  @Test
  void asksForTheCreationTimeOfAMessageThatIsTooOldOnlyInSomeTimeZones() throws IOException {
    Instant now = Instant.now();
    banks.setClocks(now.minus(Duration.ofHours(12)));
    banks.createDraft(RETENTION);
    banks.startChainFromDraft();
    banks.runJson(0, "account create 0:9 --currency EUR" + ADMIN);
    forgetPayments(banks, now.minus(Duration.ofHours(12)));
    bank.writeMessage(
        PayingBank.createMessageWithOneUetr("FIRST")
            .replaceFirst(
                "<CreDtTm>[^<]*", "<CreDtTm>" + LocalDateTime.ofInstant(now, ZoneOffset.UTC)));

    banks.assertError(1, "transfer submit" + XML + CALLER, "Add --created-at");
    banks.assertError(1, "transfer cancel" + XML + CALLER, "Add --created-at");
    bank.assertBalance(1000);

    FallenBlockTimeTest.advanceClocks(banks, Instant.now());
    banks.runJson(0, "transfer submit" + XML + " --created-at " + now + CALLER);
    banks.runJson(0, "transfer submit" + XML + " --created-at " + now + CALLER);
    bank.assertStatuses("ACSC");
    // In the easternmost time zone, that payment would be of a later message.
    CommandRun run = CommandRun.execute(directory, "transfer submit" + XML + CALLER);
    assertThat(run.exitCode()).as("%s", run).isEqualTo(3);
    assertThat(run.errorOutput()).contains("may be paid", "repeat it with that time");
    bank.assertStatuses("PDNG NARR");
    bank.assertBalance(750);
  }

  @Test
  void findsAnOldPaymentByCommandAndByHttpWithTwoOfFourReplicasDown() throws IOException {
    Instant createdAt = Instant.now().minus(Duration.ofMinutes(10));
    banks.setClocks(createdAt);
    banks.startChain();
    String order = " --idempotency-key order --created-at " + createdAt;
    long height = banks.runJson(0, SUBMIT + order).get("height").asLong();
    TestConsortium.waitUntil(() -> banks.getHost("bank0").getStatus().checkpointHeight() >= height);
    try (GatewayInstance gateway = new GatewayInstance(directory, "")) {
      HttpCaller caller = new HttpCaller(gateway.awaitUrl());
      banks.stopNode("bank2");
      banks.stopNode("bank3");

      assertThat(banks.runJson(0, "transfer get" + order + CALLER).get("height").asLong())
          .isEqualTo(height);
      assertThat(
              caller
                  .call("GET", "/v1/payments/order?created_at=" + createdAt, "")
                  .getField("height"))
          .isEqualTo(Long.toString(height));
    }
  }

  /** The second case is a repeat that has expired in every time zone. */
  @ParameterizedTest
  @CsvSource({"12, 1, Add --created-at", "40, 3, may be paid"})
  void givesAMessageWithoutATimeZoneNoForgottenEntry(
      int ageHours, int expectedExitCode, String expectedMessage) throws IOException {
    Instant paidAt = Instant.now().minus(Duration.ofHours(ageHours));
    banks.setClocks(paidAt);
    banks.createDraft(RETENTION);
    banks.startChainFromDraft();
    bank.writeMessage(
        PayingBank.createMessageWithOneUetr("FIRST")
            .replaceFirst(
                "<CreDtTm>[^<]*", "<CreDtTm>" + LocalDateTime.ofInstant(paidAt, ZoneOffset.UTC)));
    banks.runJson(0, "transfer submit" + XML + CALLER);
    banks.runJson(0, "transfer submit" + XML + CALLER);
    Instant laterTime = paidAt.plus(Duration.ofHours(ageHours - 11));
    FallenBlockTimeTest.advanceClocks(banks, laterTime);
    forgetPayments(banks, laterTime);

    CommandRun run = CommandRun.execute(directory, "transfer submit" + XML + CALLER);

    assertThat(run.exitCode()).as("%s", run).isEqualTo(expectedExitCode);
    assertThat(run.errorOutput()).contains(expectedMessage);
    banks.runJson(0, "transfer submit" + XML + " --created-at " + paidAt + CALLER);
    bank.assertBalance(750);
  }

  @Test
  void givesThePayeeNoLaterPaymentForAnExpiredOrder() throws IOException {
    Instant createdAt = Instant.now().minus(Duration.ofHours(12));
    banks.setClocks(createdAt);
    banks.createDraft(RETENTION);
    banks.startChainFromDraft();
    String key = " --idempotency-key order --created-at ";
    banks.runJson(0, "transfer cancel" + key + createdAt + CALLER);
    forgetPayments(banks, createdAt);
    Instant now = Instant.now();
    FallenBlockTimeTest.advanceClocks(banks, now);
    banks.runJson(0, SUBMIT + key + now);
    String get = "transfer get --sender 0:1 --gateway 1:1 --key @bank1/gateway.key" + GENESIS + key;

    assertThat(banks.runJson(3, get + createdAt).get("reason").asString()).isEqualTo("TOO_OLD");
    banks.runJson(0, get + now);
  }

  @Test
  void usesItsWholeTimeoutToCancelSeveralOldKeysInAnOutage() throws IOException {
    banks.startChain();
    for (int index = 1; index < TestConsortium.BANK_COUNT; index++) {
      banks.stopNode("bank" + index);
    }
    Stopwatch stopwatch = Stopwatch.createStarted();

    CommandRun run =
        CommandRun.execute(
            directory,
            "transfer cancel --idempotency-key first --idempotency-key second --timeout 10 --created-at "
                + Instant.now().minus(Duration.ofMinutes(10))
                + CALLER);

    assertThat(run.exitCode()).as("%s", run).isEqualTo(3);
    assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(Duration.ofSeconds(10));
  }

  private void writeReturn(String messageId, Instant createdAt) throws IOException {
    bank.writeMessage(
        ReturnTest.createReturn(messageId, "2.50")
            .replaceFirst("<CreDtTm>[^<]*", "<CreDtTm>" + createdAt));
  }

  private void decideRetention() {
    assertThat(
            banks
                .runJson(
                    1,
                    "proposal create retention --output @short.json --retention-time 4m --retention-entries 2"
                        + GENESIS)
                .toString())
        .contains("below 5 minutes");
    assertThat(
            banks
                .runJson(
                    0, "proposal create retention --output @proposal.json" + RETENTION + GENESIS)
                .toString())
        .contains("for 1h, and until 2 later entries");
    banks.signProposal("proposal.json", 0, 1, 2);
    banks.runJson(0, "proposal submit @proposal.json" + GENESIS);
  }

  /** Executes entries and advances the clocks, until the earlier blocks are forgotten. */
  static void forgetPayments(TestConsortium banks, Instant startTime) {
    long height = banks.getHost("bank0").getStatus().committedTip().height();
    Instant time = startTime;
    for (int index = 0; findLowestForgottenHeight(banks) < height; index++) {
      assertThat(index).as("moves of the clocks").isLessThan(10);
      banks.runJson(
          0, "account create 0:%d --count 3 --currency EUR%s".formatted(10 + 3 * index, ADMIN));
      time = time.plus(Duration.ofMinutes(61));
      FallenBlockTimeTest.advanceClocks(banks, time);
    }
  }

  private static long findLowestForgottenHeight(TestConsortium banks) {
    return banks
        .streamSigningNodes(0)
        .mapToLong(status -> status.payments().forgottenHeight())
        .min()
        .orElse(0);
  }
}
