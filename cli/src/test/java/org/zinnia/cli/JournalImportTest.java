package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.LinkShaper;
import org.zinnia.client.PaymentConflictException;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.relay.Sql;
import org.zinnia.node.Node;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import tools.jackson.databind.JsonNode;

/**
 * Follows docs/upgrade-to-0.4.md with the stopped replicas and the journals of each old release.
 */
@Timeout(300)
class JournalImportTest {
  private static final String GENESIS = TestConsortium.GENESIS;
  private static final String CALLER = " --gateway 0:5 --key @keys/gateway.key" + GENESIS;
  private static final String BANK_1 = " --gateway 1:1 --key @keys/gateway.key" + GENESIS;
  private static final String AMBIGUOUS = "PDNG,UNKNOWN,AMBIGUOUS_RETURN";
  private static final String DUPLICATE = "RJCT,REJECTED,DUPLICATE_REPAYMENT";
  private static final String COMPLETE =
      "journal complete-import 0 --admin-key @keys/admin-0.key" + GENESIS;
  private static final String REPEAT =
      "transfer submit --from 0:0 --to 1:0 --amount 18 --idempotency-key single" + CALLER;

  @TempDir Path directory;

  private final List<Node> nodes = new ArrayList<>();
  private FileChannel addressLock;
  private TestConsortium commands;
  private OldBankFixture bank;

  /** The genesis fixes the addresses, so concurrent builds on one machine take turns. */
  @BeforeEach
  void lockAddresses() throws IOException {
    addressLock =
        FileChannel.open(
            Path.of(System.getProperty("java.io.tmpdir"), "zinnia-journal-import-test.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    addressLock.lock();
    commands = new TestConsortium(directory);
  }

  @AfterEach
  void stopNodes() throws IOException {
    nodes.forEach(Node::close);
    addressLock.close();
  }

  @ParameterizedTest(name = "version={0}")
  @ValueSource(ints = {1, 2, 3})
  void givesEveryOldKeyItsOldResult(int version) throws Exception {
    restoreBank(version);
    startNodes(0, 1, 2, 3);
    Map<Path, String> journalFiles = readJournalFiles();
    commands.assertError(1, COMPLETE, "'zinnia journal import' has not finished");
    assertThat(commands.runJson(0, formatImport() + " --dry-run").get("finished").asBoolean())
        .isFalse();
    commands.assertError(1, COMPLETE, "'zinnia journal import' has not finished");

    JsonNode report = commands.runJson(0, formatImport());

    List<String> expected = new ArrayList<>(List.of("KEY_CONFLICT shared", "KEY_CONFLICT moved"));
    for (OldBankFixture.OldResult order : bank.readResults()) {
      switch (order.result()) {
        case "UNPAID" -> expected.add("UNPAID " + order.key());
        case "CANCEL_REQUESTED" -> expected.add("CANCELLED " + order.key());
        default -> {}
      }
    }
    assertThat(listFindings(report)).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(report.get("applied_count").asInt()).isEqualTo(version == 1 ? 31 : 38);
    assertThat(report.get("failed_count").asInt()).isEqualTo(version == 1 ? 6 : 8);
    assertThat(commands.runJson(0, formatImport())).isEqualTo(report);
    assertThat(readJournalFiles()).isEqualTo(journalFiles);
    commands.runJson(0, COMPLETE);
    OldKeyRepeats.assertRepeats(bank);

    assertThat(listFindings(commands.runJson(0, formatImport())))
        .contains("PAID open-0", "CANCELLED open-2")
        .noneMatch(finding -> finding.startsWith("UNPAID") || finding.contains("row-"));
  }

  @Test
  void cancelsTheOpenOrdersOfNoGatewayThatIsRevokedAfterTheUpgrade() throws Exception {
    upgradeBank(3);
    commands.runJson(0, "gateway revoke 0:7 --admin-key @keys/admin-0.key" + GENESIS);

    assertThat(listFindings(commands.runJson(0, formatImport()))).contains("UNPAID row-7");
  }

  @Test
  void marksALookupOfAnOldReferenceAsPossiblyIncomplete() throws Exception {
    upgradeBank(3);
    String find = "transfer find " + bank.readResults().getFirst().transfer().reference() + CALLER;

    assertThat(commands.runJson(0, find).has("may_omit_earlier_payments")).isTrue();
    assertThat(commands.runJson(0, find + " --from 2020-01-01").has("may_omit_earlier_payments"))
        .isFalse();
  }

  @Test
  void refusesATransactionWithTheUetrOfAnOldFailedOrder() throws Exception {
    upgradeBank(3);
    OldBankFixture.OldResult failed =
        bank.readResults().stream()
            .filter(order -> order.key().equals("cancelled"))
            .findAny()
            .get();
    Path file = directory.resolve("pacs.008.xml");
    Files.writeString(
        file,
        Files.readString(file)
            .replaceFirst("<UETR>[^<]*", "<UETR>" + failed.transfer().reference()));

    commands.runJson(
        1, "transfer submit @pacs.008.xml --settlement-accounts @settlement-accounts.csv" + CALLER);

    assertThat(directory.resolve("pacs.008.xml.results.csv"))
        .content()
        .contains("INSTRUCTION-1,RJCT,CANCELLED", "TRANSACTION-2,ACSC");
  }

  @Test
  void paysNoOrderOfTheOldCommandsAgainIfTheirJournalIsLost() throws Exception {
    importWithoutCommandJournal();
    String caller = CALLER.replace("0:5", "0:8");
    String earlier = caller + " --created-at 2025-01-01T00:00Z";
    JsonNode balance = commands.runJson(0, "account get 0:0" + caller).get("balance");

    assertThat(commands.runJson(0, REPEAT.replace(CALLER, earlier)).get("outcome").asString())
        .isEqualTo("APPLIED");
    commands.assertError(1, REPEAT.replace(CALLER, earlier).replace("18", "19"), "different");
    commands.runJson(1, "transfer submit @payments.csv" + earlier);

    assertThat(directory.resolve("payments.csv.results.csv")).content().contains("invoice-17,ACSC");
    assertThat(commands.runJson(0, "account get 0:0" + caller).get("balance")).isEqualTo(balance);
  }

  @Test
  void paysNoKeyOfALostJournalAgainThroughAnotherGateway() throws Exception {
    importWithoutCommandJournal();
    JsonNode balance = commands.runJson(0, "account get 0:0" + CALLER).get("balance");

    commands.runJson(0, REPEAT + " --created-at 2025-01-01T00:00Z");

    assertThat(commands.runJson(0, "account get 0:0" + CALLER).get("balance"))
        .as("the repeat has paid again")
        .isEqualTo(balance);
  }

  @Test
  void paysNoKeyOfALostJournalAgainThroughTheLibrary() throws Exception {
    importWithoutCommandJournal();
    JsonNode balance = commands.runJson(0, "account get 0:0" + CALLER).get("balance");
    var credentials =
        new Credentials(
            Ids.createGatewayId(0, 5), KeyFiles.read(directory.resolve("keys/gateway.key")));
    var transfer =
        new Operation.Transfer(
            Ids.createAccountId(0, 0), Ids.createAccountId(1, 0), 18, new UUID(0, 0));

    try (var runtime = new ClientRuntime(Documents.readGenesis(directory.resolve("genesis.json")));
        var client = GatewayClient.builder(runtime, credentials).open()) {
      Instant createdAt = Instant.parse("2025-01-01T00:00:00Z");
      assertThat(client.cancel("single", createdAt).getFinal().get().getOutcome())
          .isEqualTo(SubmissionResult.Kind.APPLIED);
      var repeat = client.submit("single", transfer, createdAt).getFinal().get().receipt();
      assertThat(repeat.content().gatewayId()).isEqualTo(Ids.createGatewayId(0, 8));
      assertThat(
              client
                  .submit(
                      "single", transfer.withDeadline(Instant.now().plusSeconds(3_600)), createdAt)
                  .getFinal())
          .failsWithin(Duration.ofMinutes(2))
          .withThrowableThat()
          .withCauseInstanceOf(PaymentConflictException.class);
      assertThat(client.cancel("never-sent", createdAt).getFinal().get().getOutcome())
          .isEqualTo(SubmissionResult.Kind.CANCELLED);
    }

    assertThat(commands.runJson(0, "account get 0:0" + CALLER).get("balance"))
        .as("the repeat has paid again")
        .isEqualTo(balance);
  }

  /** Gateway 0:8 has paid the orders of the omitted journal. */
  @Test
  void paysADelayedOrderFromAfterTheUpgradeThroughOneReplica() throws Exception {
    importWithoutCommandJournal();
    var credentials =
        new Credentials(
            Ids.createGatewayId(0, 5), KeyFiles.read(directory.resolve("keys/gateway.key")));
    var transfer =
        new Operation.Transfer(
            Ids.createAccountId(0, 0), Ids.createAccountId(1, 0), 18, new UUID(0, 0));
    LinkShaper shaper = (_, replica, _) -> replica == 0 ? 0 : LinkShaper.CUT;

    try (var runtime =
            new ClientRuntime(Documents.readAnchor(directory.resolve("genesis.json")), 1, shaper);
        var client = GatewayClient.builder(runtime, credentials).open()) {
      assertThat(client.submit("delayed", transfer, Instant.now().minusSeconds(15)).getSaved())
          .succeedsWithin(Duration.ofMinutes(2))
          .returns(SubmissionResult.Kind.APPLIED, SubmissionResult::getOutcome);
    }
  }

  private void importWithoutCommandJournal() throws Exception {
    restoreBank(3);
    startNodes(0, 1, 2, 3);
    commands.runJson(0, formatImport().replace(" @commands", "") + " --first-sequence 0:8=100");
    commands.runJson(0, COMPLETE);
  }

  /** Only version 0.2.0, which wrote format 2, left MsgId out of the key. */
  @ParameterizedTest(name = "version={0}")
  @ValueSource(ints = {2, 3})
  void reportsNoSecondReturnAsPaid(int version) throws Exception {
    upgradeBank(version);
    String message = Files.readString(directory.resolve("return-without-id.xml"));
    String secondMessage = message.replace("RETURNS-0001", "SECOND");
    commands.runJson(
        0,
        "transfer submit --from 1:0 --to 0:0 --amount 8000 --reference "
            + ReturnTest.UETR.replace("a4f825", "a4f826")
            + BANK_1);

    assertReturnStatus(message, CALLER, version == 2 ? AMBIGUOUS : "ACSC");
    assertReturnStatus(secondMessage, CALLER, version == 2 ? AMBIGUOUS : DUPLICATE);
    assertReturnStatus(
        secondMessage.replace("<TxInf>", "<TxInf><RtrId>TRANSACTION-10</RtrId>"),
        CALLER,
        version == 2 ? AMBIGUOUS : DUPLICATE);
    assertReturnStatus(
        secondMessage.replace("<TxInf>", "<TxInf><RtrId>OTHER</RtrId>"), CALLER, DUPLICATE);

    commands.runJson(
        0,
        "transfer cancel --idempotency-key "
            + ReturnTest.FORMER_KEY
            + TestConsortium.CREATED_AT
            + CALLER);
    assertReturnStatus(
        Files.readString(Path.of("../examples/payment-files/pacs.004.xml"))
            .replace("<RtrId>RETURN-1</RtrId>", ""),
        CALLER,
        "RJCT,CANCELLED");
  }

  @ParameterizedTest(name = "version={0}")
  @ValueSource(ints = {1, 2, 3})
  void paysNoReturnOfAnOriginalFromBeforeTheUpgrade(int version) throws Exception {
    upgradeBank(version);
    String message =
        Files.readString(Path.of("../examples/payment-files/pacs.004.xml"))
            .replace("75.25", "1.00")
            .replace(
                ReturnTest.UETR, bank.readResults().getFirst().transfer().reference().toString())
            .replaceFirst("(<DbtrAgt>.*)TESTZZZ0001", "$1TESTZZZ0000")
            .replaceFirst("(<CdtrAgt>.*)TESTZZZ0000", "$1TESTZZZ0001");
    long balance = commands.runJson(0, "account get 1:0" + BANK_1).get("balance").asLong();

    CommandRun run = submitReturn(message, BANK_1);

    assertThat(run.exitCode()).as(run.errorOutput()).isOne();
    assertThat(run.errorOutput()).contains("was paid before the upgrade", "--created-at");
    assertThat(commands.runJson(0, "account get 1:0" + BANK_1).get("balance").asLong())
        .isEqualTo(balance);
    commands.runJson(
        0,
        run.errorOutput().replaceFirst("(?s).*'zinnia (transfer submit [^']*)'.*", "$1") + BANK_1);
    assertReturnStatus(message, BANK_1, "ACSC");
    assertReturnStatus(message.replace("RETURN-1", "RETURN-2"), BANK_1, DUPLICATE);
    assertThat(commands.runJson(0, "account get 1:0" + BANK_1).get("balance").asLong())
        .isEqualTo(balance - 100);
  }

  private void upgradeBank(int version) throws Exception {
    restoreBank(version);
    startNodes(0, 1, 2, 3);
    commands.runJson(0, formatImport());
    commands.runJson(0, COMPLETE);
    commands.runJson(0, "journal complete-import 1 --admin-key @keys/admin-1.key" + GENESIS);
  }

  private CommandRun submitReturn(String message, String caller) throws IOException {
    Files.writeString(directory.resolve("return.xml"), message);
    Files.deleteIfExists(directory.resolve("return.xml.results.csv"));
    return CommandRun.execute(
        directory,
        "transfer submit @return.xml --settlement-accounts @settlement-accounts.csv" + caller);
  }

  private void assertReturnStatus(String message, String caller, String expected)
      throws IOException {
    CommandRun run = submitReturn(message, caller);
    assertThat(directory.resolve("return.xml.results.csv"))
        .as(run.errorOutput())
        .content()
        .contains("," + expected + ",");
    if (expected.equals(AMBIGUOUS)) {
      assertAmbiguousReturn(run);
      assertAmbiguousReturn(
          CommandRun.execute(
              directory,
              "transfer cancel @return.xml --settlement-accounts @settlement-accounts.csv"
                  + caller));
    }
  }

  private void assertAmbiguousReturn(CommandRun run) {
    assertThat(run.exitCode()).as(run.errorOutput()).isEqualTo(3);
    assertThat(run.errorOutput())
        .contains("paid in block", "transfer get --idempotency-key pacs.004:");
    assertThat(directory.resolve("return.xml.results.csv")).content().contains(AMBIGUOUS);
    assertThat(directory.resolve("return.xml.pacs002.xml")).content().contains(">PDNG<", ">NARR<");
  }

  @Test
  void startsOnlyAfterACheckpointOfVersion4() throws Exception {
    restoreBank(3);
    for (int index = 0; index < 4; index++) {
      commands.runJson(
          0,
          TestConsortium.formatEach(
                  "node index --config @replicas/%d/node.toml --output @ready-%d.json", index)
              .trim());
    }
    String check =
        "node check-upgrade" + GENESIS + TestConsortium.formatEach("@ready-%d.json", 0, 1, 2);
    startNodes(0, 1, 2);

    commands.assertError(3, formatImport(), "no block of format version 4");
    assertThat(commands.runJson(3, check + " @ready-3.json").at("/seats/3/detail").asString())
        .contains("does not answer");

    startNodes(3);
    commands.runJson(0, formatImport());
    assertThat(commands.runJson(0, check + " @ready-3.json").get("ready_count").asInt())
        .isEqualTo(4);
    assertThat(commands.runJson(3, check + " @ready-2.json").at("/seats/3/detail").asString())
        .contains("no file");
    Path file = directory.resolve("ready-3.json");
    Files.writeString(file, Files.readString(file).replaceFirst("(\"height\": \"?)", "$11"));
    commands.assertError(1, check + " @ready-3.json", "not signed by its transport key");
  }

  @ParameterizedTest(name = "version={0}")
  @ValueSource(ints = {2, 3})
  void sendsNothingWhileAJournalIsMissing(int version) throws Exception {
    restoreBank(version);
    startNodes(0, 1, 2, 3);

    // The standby's journal has the entries of @second, without their keys.
    Map.of(
            " @second", "0:6",
            " @standby", "0:6",
            " @commands", "0:8",
            " --database @database.properties", "0:7")
        .forEach(
            (argument, gateway) ->
                commands.assertError(
                    1, formatImport().replace(argument, ""), "--first-sequence " + gateway + "="));

    commands.assertError(1, COMPLETE, "0:5, 0:6, 0:7, 0:8, 0:9");
    JsonNode balance = commands.runJson(0, "account get 0:0" + CALLER).get("balance");
    assertThat(CommandRun.execute(directory, REPEAT.replace("single", "new")).errorOutput())
        .contains("journal import");
    // The derived reference shows the old payment without an import.
    assertThat(commands.runJson(0, REPEAT).get("outcome").asString()).isEqualTo("APPLIED");
    assertThat(commands.runJson(0, "account get 0:0" + CALLER).get("balance")).isEqualTo(balance);
    // An earlier run would have bound the key "moved" to its rejection.
    commands.runJson(0, formatImport());
  }

  @Test
  void reportsAKeyThatAnImportWithFewerJournalsHasBound() throws Exception {
    restoreBank(1);
    startNodes(0, 1, 2, 3);
    String partialImport = formatImport().replace(" @second", "");
    commands.assertError(1, partialImport + " --first-sequence 0:6=13", "--first-sequence 0:6=14");
    commands.runJson(0, partialImport + " --first-sequence 0:6=14");

    JsonNode report = commands.runJson(1, formatImport());

    assertThat(listFindings(report))
        .filteredOn(finding -> finding.startsWith("ALREADY_USED"))
        .containsExactly("ALREADY_USED moved");
  }

  @Test
  void completesABankWithoutKeysInOneCommand() throws Exception {
    restoreBank(3);
    startNodes(0, 1, 2, 3);

    commands.runJson(0, "journal complete-import 1 --admin-key @keys/admin-1.key" + GENESIS);
    commands.runJson(0, COMPLETE + " --no-keys");

    commands.assertError(3, formatImport(), "has sent CompleteImport");
    commands.runJson(
        0, "transfer submit --from 1:0 --to 0:0 --amount 1" + CALLER.replace("0:5", "1:1"));
  }

  /** The bank has sent nothing with this table, so nothing has kept it from completing. */
  @Test
  void convertsATableOfUnsentOrdersAfterTheCompletion() throws Exception {
    restoreBank(3);
    try (Connection connection = bank.getDatabase().getConnection()) {
      int gatewayId = Ids.createGatewayId(1, 1);
      Sql.executeUpdate(connection, "DELETE FROM zinnia_orders WHERE sequence_number < 7");
      Sql.executeUpdate(connection, "UPDATE zinnia_orders SET gateway_id = ?", gatewayId);
      Sql.executeUpdate(connection, "UPDATE zinnia_gateways SET gateway_id = ?", gatewayId);
    }
    startNodes(0, 1, 2, 3);
    String caller = CALLER.replace("0:5", "1:1");
    commands.runJson(0, "journal complete-import 1 --admin-key @keys/admin-1.key" + GENESIS);

    JsonNode report =
        commands.runJson(0, "journal import --database @database.properties" + caller);

    assertThat(listFindings(report)).containsExactlyInAnyOrder("UNPAID row-7", "CANCELLED row-8");
    String submit = "transfer submit --from 1:0 --to 0:0 --amount 1 --idempotency-key row-8";
    assertThat(commands.runJson(1, submit + caller).get("outcome").asString())
        .isEqualTo("CANCELLED");
    try (Connection connection = bank.getDatabase().getConnection()) {
      assertThat(Sql.listColumns(connection, "zinnia_gateways")).contains("next_order_number");
    }
  }

  private void restoreBank(int version) throws Exception {
    bank = OldBankFixture.extractArchive(version, directory);
    if (bank.hasOrderTable()) {
      bank.restoreDatabase();
    }
  }

  private void startNodes(int... banks) throws IOException {
    for (int index : banks) {
      Path configFile = directory.resolve("replicas/" + index + "/node.toml");
      nodes.add(Node.start(NodeConfig.read(configFile), NodeHooks.NONE));
    }
    if (nodes.size() == 4) {
      TestConsortium.waitUntil(
          () ->
              nodes.stream()
                  .map(node -> node.getHost().getStatus())
                  .allMatch(status -> status.isWritable() && status.isSigning()));
    }
  }

  private String formatImport() {
    return "journal import @first @second @torn @commands"
        + (bank.hasOrderTable() ? " @standby --database @database.properties" : "")
        + CALLER;
  }

  private static List<String> listFindings(JsonNode report) {
    return report
        .get("findings")
        .valueStream()
        .map(
            finding ->
                finding.get("kind").asString() + " " + finding.get("idempotency_key").asString())
        .toList();
  }

  private Map<Path, String> readJournalFiles() throws IOException {
    Map<Path, String> contents = new HashMap<>();
    for (String journal : List.of("first", "second", "torn", "commands")) {
      try (var files = Files.list(directory.resolve(journal))) {
        for (Path file : files.toList()) {
          contents.put(file, HexFormat.of().formatHex(Files.readAllBytes(file)));
        }
      }
    }
    return contents;
  }
}
