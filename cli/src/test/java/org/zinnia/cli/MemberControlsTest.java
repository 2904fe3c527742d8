package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.TestConsortium.GENESIS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import tools.jackson.databind.JsonNode;

/**
 * Gateway limits, deadlines and the consortium's decisions on a bank, on real sockets and files.
 */
class MemberControlsTest {
  private static final String ADMIN = GENESIS + " --admin-key @bank0/admin.key";
  private static final String GATEWAY = GENESIS + " --gateway 0:1 --key @bank0/gateway.key";
  private static final String PAY = "transfer submit --from 0:0 --to 1:0 --amount ";
  private static final String LIMIT = "gateway limit 0:1" + ADMIN + " ";

  @TempDir Path directory;
  private TestConsortium banks;
  private int proposalCount;

  @BeforeEach
  void startChain() throws IOException {
    banks = new TestConsortium(directory);
    banks.startChain();
  }

  @AfterEach
  void stopChain() throws IOException {
    banks.close();
  }

  @Test
  void continuesFromAnEarlierChangeUnderARandomNumber() throws Exception {
    saveLimitWithoutACheckpoint();

    JsonNode result = banks.runJson(0, LIMIT + "--period-limit 5 --wait saved --timeout 120");

    assertThat(result.at("/entries/0/outcome").asString()).isEqualTo("APPLIED");
    assertThat(result.at("/entries/0/operation/limits/transfer_limit").asString()).isEqualTo("800");
  }

  @Test
  void reportsThatAnEarlierChangeWhichItsReplicaHidesIsInForce() throws Exception {
    try (GatewayProxy proxy = banks.restartBehindProxy("bank0")) {
      banks.waitUntilSigning(0, TestConsortium.BANK_COUNT);
      saveLimitWithoutACheckpoint();
      proxy.editor = MemberControlsTest::removeUsedSequences;

      CommandRun run = runUntilOutcome("--transfer-limit 5");

      assertThat(run.output()).contains("REJECTED_ALREADY_EXISTS");
      assertThat(run.exitCode()).isEqualTo(3);
      assertThat(run.errorOutput())
          .contains("did not set the limits of gateway 0:1")
          .doesNotContain("already done");
    }
  }

  private static Object removeUsedSequences(Object message) {
    if (!(message instanceof Wire.GetGatewayResponse response)) {
      return message;
    }
    var edited = response.toBuilder();
    edited.getGatewaysBuilderList().forEach(Wire.Gateway.Builder::clearUsedSequences);
    return edited.build();
  }

  private void saveLimitWithoutACheckpoint() throws Exception {
    stopCheckpoints();
    var credentials =
        new Credentials(Ids.createAdminId(0), KeyFiles.read(directory.resolve("bank0/admin.key")));
    var limits =
        new GatewayLimits(2, GatewayLimits.Role.PAYING, 0, -1, 800, GatewayLimits.NO_LIMIT, 0);
    try (var runtime = new ClientRuntime(Documents.readGenesis(directory.resolve("genesis.json")));
        var client = GatewayClient.builder(runtime, credentials).open()) {
      client
          .submitAdminEntry(1L << 40, new Operation.LimitGateway(Ids.createGatewayId(0, 1), limits))
          .getSaved()
          .get(2, TimeUnit.MINUTES);
    }
  }

  @Test
  void changesALimitTwiceWithoutACheckpoint() {
    stopCheckpoints();
    String wait = " --wait saved --timeout 120";
    banks.runJson(0, LIMIT + "--transfer-limit 800" + wait);

    var entry = banks.runJson(0, LIMIT + "--period-limit 5000" + wait).get("entries").get(0);

    assertThat(entry.get("outcome").asString()).isEqualTo("APPLIED");
    assertThat(entry.at("/operation/limits/transfer_limit").asString()).isEqualTo("800");
    assertThat(entry.at("/operation/limits/period_limit").asString()).isEqualTo("5000");
  }

  /** Three of four replicas make no block final, so the limit defers the larger transfers. */
  @Test
  void savesAPermittedTransferBehindAFullRequestOfDeferredOnes() throws Exception {
    TestConsortium.waitUntil(() -> banks.getHost("bank0").getStatus().checkpointHeight() > 0);
    banks.stopNode("bank3");
    banks.runJson(0, "gateway limit 0:1 --transfer-limit 10 --wait saved --timeout 120" + ADMIN);
    var credentials =
        new Credentials(
            Ids.createGatewayId(0, 1), KeyFiles.read(directory.resolve("bank0/gateway.key")));
    try (var runtime = new ClientRuntime(Documents.readGenesis(directory.resolve("genesis.json")));
        var client = GatewayClient.builder(runtime, credentials).open()) {
      for (int index = 0; index < Limits.MAXIMUM_REQUEST_ENTRY_COUNT; index++) {
        client.submit(UUID.randomUUID().toString(), createTransfer(50), Instant.EPOCH);
      }

      var result =
          client
              .submit(UUID.randomUUID().toString(), createTransfer(1), Instant.EPOCH)
              .getSaved()
              .get(2, TimeUnit.MINUTES);

      assertThat(result.getOutcome()).isEqualTo(SubmissionResult.Kind.APPLIED);
    }
  }

  private static Operation.Transfer createTransfer(long amount) {
    return new Operation.Transfer(
        Ids.createAccountId(0, 0), Ids.createAccountId(1, 0), amount, UUID.randomUUID());
  }

  /** Sets limits of version 1. Three of four replicas then certify no checkpoint. */
  private void stopCheckpoints() {
    TestConsortium.waitUntil(() -> banks.getHost("bank0").getStatus().checkpointHeight() > 0);
    banks.runJson(0, LIMIT + "--transfer-limit 987654321");
    TestConsortium.waitUntil(
        () ->
            CommandRun.execute(directory, "gateway list" + GATEWAY).output().contains("987654321"));
    banks.stopNode("bank3");
  }

  /** Returns the first run of a change that prints an outcome. */
  private CommandRun runUntilOutcome(String options) {
    var lastRun = new AtomicReference<CommandRun>();
    TestConsortium.waitUntil(
        () -> {
          lastRun.set(CommandRun.execute(directory, LIMIT + options + " --timeout 2"));
          return lastRun.get().output().matches("(?s).*(APPLIED|REJECTED_ALREADY_EXISTS).*");
        });
    return lastRun.get();
  }

  @Test
  void limitsANewGateway() throws IOException {
    String second = GENESIS + " --gateway 0:2 --key @second.key";
    banks.runJson(0, "gateway add 0:2 --public-key " + banks.generateKey("second.key") + ADMIN);
    approveProposal("credit-limit 0:0 --credit-limit 500", 0, 1, 2);
    assertThat(banks.runJson(1, PAY + 1 + second).get("reason").asString())
        .isEqualTo("NOT_AUTHORIZED");

    banks.runJson(
        0, "gateway limit 0:2 --role funding --period-limit 1300 --period 20000d" + ADMIN);
    banks.runJson(0, "gateway limit 0:2 --accounts 0 --transfer-limit 1200" + ADMIN);
    banks.assertError(1, "gateway limit 0:2 --accounts 5-4" + ADMIN, "descends");
    banks.assertError(
        1, "gateway limit 0:3 --role read-only" + ADMIN, "not in the last checkpoint");
    banks.runJson(1, PAY + 1201 + second);
    banks.runJson(0, PAY + 1200 + second);
    assertThat(banks.runJson(1, PAY + 101 + second).get("reason").asString())
        .isEqualTo("LIMIT_EXCEEDED");
    TestConsortium.waitUntil(
        () ->
            CommandRun.execute(directory, "gateway list" + GATEWAY)
                .output()
                .contains("role funding, accounts 0-0, transfer limit 1200, period limit 1300"));
  }

  @Test
  void holdsASuspendedBanksTransfersAndCancelsLateOnes() throws IOException {
    banks.assertError(
        1, PAY + "1 --not-after 2030-01-01" + GATEWAY, "is not a time with an offset");
    Files.writeString(
        directory.resolve("payments.csv"),
        """
        id,debit_index,credit_bic,credit_index,amount,currency,not_after
        late,0,BANKDEF1,0,0.01,EUR,2020-01-01T00:00Z
        timely,0,BANKDEF1,0,0.02,EUR,2999-01-01 00:00:00+01:00
        open,0,BANKDEF1,0,0.04,EUR,
        """);
    banks.runJson(1, "transfer submit @payments.csv" + GATEWAY);
    assertThat(banks.runJson(0, "account get 0:0" + GATEWAY).get("balance").asString())
        .isEqualTo("994");

    String firstRetention = "proposal" + proposalCount + ".json";
    approveProposal("retention --retention-time 7d --retention-entries 9", 0, 1, 2);
    approveProposal("retention --retention-time 2d --retention-entries 9", 0, 1, 2);
    banks.assertError(1, "proposal submit @" + firstRetention + GENESIS, "is obsolete");
    banks.assertError(
        1,
        "proposal create account-limit 0 --accounts 5 --output @few.json" + GENESIS,
        "must be above 16777216");
    approveProposal("account-limit 0 --accounts 100000000", 0, 1, 2);

    approveProposal("suspend-bank 0", 1, 2, 3);
    assertThat(
            banks
                .runJson(1, PAY + "8 --not-after " + Instant.now().plusSeconds(1) + GATEWAY)
                .get("outcome")
                .asString())
        .isEqualTo("CANCELLED");
    banks.runJson(3, PAY + "16 --idempotency-key held --timeout 1" + GATEWAY);
    TestConsortium.waitUntil(
        () -> banks.runJson(0, "gateway list" + GATEWAY).get("bank_suspended").asBoolean());
    banks.runJson(0, "proposal create resume-bank 0 --output @postdated.json" + GENESIS);
    Path postdated = directory.resolve("postdated.json");
    Files.writeString(
        postdated, Files.readString(postdated).replaceFirst("(version_millis\\D+)", "$19"));
    banks.assertError(
        1,
        "proposal sign @postdated.json --admin-key @bank1/admin.key" + GENESIS,
        "after this machine's time");
    approveProposal("resume-bank 0", 1, 2, 3);
    banks.runJson(0, PAY + "16 --idempotency-key held" + GATEWAY);

    TestConsortium.waitUntil(
        () ->
            banks
                .runJson(
                    0, "account statement 1:0 --gateway 1:1 --key @bank1/gateway.key" + GENESIS)
                .get("transfers")
                .findValuesAsString("amount")
                .equals(List.of("2", "4", "16")));
  }

  @Test
  void reportsARepeatedDecisionAsObsoleteOnceALaterOneHasReplacedIt() {
    approveProposal("suspend-bank 0", 1, 2, 3);
    approveProposal("resume-bank 0", 1, 2, 3);
    approveProposal("funding-account 0:900 --currency EUR --credit-limit 100", 0, 1, 2);
    approveProposal("credit-limit 0:900 --credit-limit 500", 0, 1, 2);
    approveProposal("credit-limit 0:900 --credit-limit 700", 0, 1, 2);

    for (int index : new int[] {0, 2, 3}) {
      banks.assertError(1, "proposal submit @proposal" + index + ".json" + GENESIS, "obsolete");
    }
    banks.runJson(0, "proposal submit @proposal1.json" + GENESIS);
    banks.runJson(0, "proposal submit @proposal4.json" + GENESIS);
  }

  @Test
  void resetsAStolenAdminKeyOnlyWithTheSeatsReplicaKey() throws IOException {
    banks.generateKey("attacker.key");
    banks.runJson(0, "member rotate-admin-key 0 --new-key @attacker.key" + ADMIN);
    String reset = "reset-admin-key 0 --new-key " + banks.generateKey("bank0/next.key");
    banks.assertError(
        1,
        "proposal create " + reset + " --output @refused.json" + GENESIS,
        "replica key has not signed");

    approveProposal(reset + " --replica-key @bank0/replica.key", 1, 2, 3);

    banks.waitUntilSigning(1, 4);
    banks.assertError(
        1, "gateway revoke 0:1 --admin-key @attacker.key" + GENESIS, "not signed by the key");
    banks.runJson(0, "gateway revoke 0:1 --admin-key @bank0/next.key" + GENESIS);
  }

  @Test
  void creditsAnInstructedAgentThatJoinedAfterTheHostsLastCommand() throws IOException {
    Files.createDirectory(directory.resolve("bank4"));
    banks.generateKey("bank4/admin.key");
    banks.createMachine(4, "bank4", "admin.key");
    approveProposal("add-bank @bank4/member.json", 0, 1, 2);
    banks.waitUntilSigning(1, 4);
    banks.runJson(
        0,
        "account create 4:0 --currency EUR --admin-key @bank4/admin.key --timeout 120" + GENESIS);
    Path accounts =
        Files.writeString(
            directory.resolve("settlement.csv"), "bic,currency,index\nBANKDEF3,EUR,0\n");
    Files.writeString(
        directory.resolve("file.xml"),
        Files.readString(Path.of("../examples/payment-files/pacs.009.xml"))
            .replace("TESTZZZ000", "BANKDEF")
            .replace("USD\">500", "EUR\">1")
            .replaceFirst("<CdtrAcct>.*", "")
            .replace(
                "</GrpHdr>",
                "<InstdAgt><FinInstnId><BICFI>BANKDEF4</BICFI></FinInstnId></InstdAgt></GrpHdr>"));
    Files.delete(directory.resolve("genesis.json.epochs"));

    String submit =
        "transfer submit @file.xml --settlement-accounts @settlement.csv --timeout 120" + GATEWAY;
    banks.assertError(1, submit, "BANKDEF4");
    Files.writeString(accounts, Files.readString(accounts) + "BANKDEF4,EUR,0\n");
    banks.runJson(0, submit);

    assertThat(
            banks.runJson(0, "account statement 0:1" + GATEWAY).findValuesAsString("counterparty"))
        .containsExactly("4:0");
  }

  @Test
  void addsABankThatPaysAndThenGetsASeat() throws IOException {
    Files.createDirectory(directory.resolve("bank4"));
    banks.generateKey("bank4/admin.key");
    banks.createMachine(4, "bank4", "admin.key");
    approveProposal("add-bank @bank4/member.json", 0, 1, 2);
    banks.waitUntilSigning(1, 4);
    banks.assertError(
        1,
        "proposal create add-bank @bank4/member.json --output @again.json" + GENESIS,
        "was used before");
    assertThat(banks.runJson(0, "status --all" + GENESIS).at("/members/4/state").asString())
        .isEqualTo("NO_SEAT");

    String admin = GENESIS + " --admin-key @bank4/admin.key";
    banks.runJson(
        0, "gateway add 4:1 --public-key " + banks.generateKey("bank4/gateway.key") + admin);
    banks.runJson(0, "account create 4:0 --currency EUR" + admin);
    banks.runJson(0, "gateway limit 4:1 --transfer-limit 7" + admin);
    Files.writeString(
        directory.resolve("payments.csv"),
        "id,debit_index,credit_bic,credit_index,amount,currency\na,0,BANKDEF4,0,0.07,EUR\n");
    banks.runJson(0, "transfer submit @payments.csv" + GATEWAY);
    banks.runJson(
        0,
        "transfer submit --from 4:0 --to 1:0 --amount 7 --receipt @receipt.json --gateway 4:1 --key @bank4/gateway.key"
            + GENESIS);
    banks.runJson(0, "verify @receipt.json" + GENESIS);

    banks.runJson(0, "trust export @anchor.json" + GENESIS);
    Files.move(
        directory.resolve("anchor.json"),
        directory.resolve("genesis.json"),
        StandardCopyOption.REPLACE_EXISTING);
    banks.initializeNode("bank4", " --member @bank4/member.json");
    banks.startNode("bank4");
    banks.runJson(
        0,
        "member ready @bank4/member.json --fresh --config @bank4/node.toml --output @seat.json"
            + GENESIS);
    approveProposal("committee-change @seat.json", 0, 1, 2, 4);

    banks.waitUntilSigning(2, 5);
    // Each attempt starts from the anchor of epoch 1, in which this bank has no address.
    TestConsortium.waitUntil(
        () -> {
          directory.resolve("genesis.json.epochs").toFile().delete();
          return banks.runJson(0, "status --all" + GENESIS).at("/members/4/epoch").asInt(0) == 2;
        });
    assertThat(banks.runJson(0, "member list" + GENESIS).at("/members/4/name").asString())
        .isEqualTo("Bank4");
    banks.runJson(0, PAY + 1 + GATEWAY);
    banks.stopNode("bank1");
    banks.runJson(0, "log verify --data-dir @bank1/data" + GENESIS);
  }

  private void approveProposal(String arguments, int... signers) {
    String file = "proposal" + proposalCount++ + ".json";
    banks.runJson(0, "proposal create " + arguments + " --output @" + file + GENESIS);
    banks.signProposal(file, signers);
    banks.runJson(0, "proposal submit @" + file + GENESIS);
  }
}
