package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.PayingBank.ADMIN;
import static org.zinnia.cli.PayingBank.CALLER;
import static org.zinnia.cli.PayingBank.CSV;
import static org.zinnia.cli.PayingBank.HEADER;
import static org.zinnia.cli.PayingBank.REFERENCE;
import static org.zinnia.cli.PayingBank.XML;
import static org.zinnia.cli.TestConsortium.GENESIS;

import com.prowidesoftware.swift.model.mx.dic.PaymentTransaction110;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandRunner;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.Ids;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

/** Submits and cancels CSV files and pacs.008 messages. */
@Timeout(600)
class PaymentFileTest {
  private static final String SUBMIT_CSV = "transfer submit" + CSV;
  private static final String SUBMIT_XML = "transfer submit" + XML;
  private static final String SUBMIT_REFERENCE =
      "transfer submit --from 0:0 --to 1:0 --timeout 120 --reference " + REFERENCE + CALLER;

  @TempDir Path directory;
  private TestConsortium banks;
  private PayingBank bank;

  @BeforeEach
  void startChain() throws IOException {
    banks = new TestConsortium(directory);
    bank = new PayingBank(banks, directory);
    banks.startChain();
  }

  @AfterEach
  void stopChain() throws IOException {
    banks.close();
  }

  /** A date begins 26 hours earlier in UTC+14 than in UTC-12. */
  @Test
  void reportsAMessageThatAHostFurtherEastHasPaidAndSendsNothingBeforeTheLocalDate()
      throws IOException, InterruptedException {
    String date = "<IntrBkSttlmDt>" + LocalDate.now(ZoneOffset.ofHours(14));
    bank.writeMessage(
        PayingBank.createMessageWithOneUetr("FIRST").replaceFirst("<IntrBkSttlmDt>[^<]*", date));
    assertThat(submitMessageInTimeZone("GMT-12")).isOne();
    bank.assertBalance(1000);
    assertThat(submitMessageInTimeZone("GMT+14")).isZero();

    assertThat(submitMessageInTimeZone("GMT-12")).isZero();
    bank.assertStatuses("ACSC");

    bank.writeMessage(
        PayingBank.createMessageWithOneUetr("FIRST", "SECOND")
            .replaceFirst("<IntrBkSttlmDt>[^<]*", date));
    assertThat(submitMessageInTimeZone("GMT-12")).isEqualTo(3);
    bank.assertStatuses("PDNG", "PDNG");
    bank.assertBalance(750);
  }

  /** The command for one key stands for release 0.4.0, which has paid the message. */
  @ParameterizedTest(name = "hasUetr={0}")
  @ValueSource(booleans = {false, true})
  void paysNoWronglyDecodedCopyOfAMessageAndReportsItsOriginal(boolean hasUetr) throws IOException {
    String message = PayingBank.createMessageWithOneUetr("M\u00fcller");
    if (!hasUetr) {
      message = message.replaceFirst("<UETR>.*</UETR>", "");
    }
    banks.runJson(
        0,
        "transfer submit --from 0:0 --to 1:0 --amount 250 --timeout 120 --idempotency-key "
            + readKeyOfRefusedMessage(message)
            + (hasUetr ? " --reference " + REFERENCE : "")
            + CALLER);

    assertThat(banks.runJson(0, SUBMIT_XML + CALLER).get("repeated_count").asInt()).isOne();
    bank.assertStatuses("ACSC");
    for (String copy : List.of("M\u0623\u00bcller", "M?ller")) {
      bank.writeMessage(message.replace("M\u00fcller", copy));
      banks.assertError(1, SUBMIT_XML + CALLER, "wrongly decoded copy");
      banks.runJson(3, "transfer cancel" + XML + CALLER);
      bank.assertStatuses("PDNG NARR");
    }
    bank.assertBalance(750);
  }

  /** The last copy is a euro sign of ISO-8859-15 that was decoded as ISO-8859-1. */
  @Test
  void paysNoWronglyDecodedCopyOfACancelledMessageWithAUetr() throws IOException {
    String key = readKeyOfRefusedMessage(PayingBank.createMessageWithOneUetr("M\u00fcller"));
    banks.runJson(0, "transfer cancel --timeout 120 --idempotency-key " + key + CALLER);
    banks.runJson(1, SUBMIT_XML + CALLER);
    bank.assertStatuses("RJCT DS02");

    for (String copy :
        List.of(
            "M\u00c3\u00bcller",
            "M\u251c\u255dller",
            "Mu\u0308ller",
            "M\ufffdller",
            "M\u0623\u00bcller",
            "M?ller",
            "5 \u00a4")) {
      bank.writeMessage(PayingBank.createMessageWithOneUetr(copy));
      banks.assertError(1, SUBMIT_XML + CALLER, "wrongly decoded copy");
    }
    bank.assertBalance(1000);
  }

  @Test
  void cancelsTheOtherTransfersOfAFileWithAnIdentifierThatIsNotAscii() throws IOException {
    bank.writeMessage(PayingBank.createMessageWithOneUetr("M\u00fcller", "SECOND"));

    CommandRun cancel = CommandRun.execute(directory, "transfer cancel" + XML + CALLER);

    assertThat(cancel.exitCode()).isEqualTo(3);
    assertThat(cancel.errorOutput()).contains("is not cancelled", "its key pacs.008:");
    bank.assertStatuses("PDNG NARR", "RJCT DS02");
  }

  private String readKeyOfRefusedMessage(String message) throws IOException {
    bank.writeMessage(message);
    CommandRun refusal = CommandRun.execute(directory, SUBMIT_XML + CALLER);
    assertThat(refusal.exitCode()).isOne();
    assertThat(refusal.errorOutput()).contains("use only ASCII");
    return refusal.errorOutput().replaceFirst("(?s).*(pacs\\.008:[0-9a-f]+).*", "$1");
  }

  private int submitMessageInTimeZone(String zone) throws IOException, InterruptedException {
    Process process =
        CommandRun.createProcessBuilder(
                directory,
                256,
                SUBMIT_XML + CALLER,
                "-Duser.timezone=" + zone,
                "-XX:TieredStopAtLevel=1")
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      return process.waitFor();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void paysEachRowOnceAndSendsNothingFromAnInvalidFile() throws IOException {
    String submit = SUBMIT_CSV + CALLER;
    String rows = "=a,0,BANKDEF1,0,1.25,EUR\nb,0,BANKDEF2,0,99,EUR\n";
    bank.writeCsv(HEADER + rows);
    assertThat(banks.runJson(0, submit + " --dry-run").at("/total/EUR").asString())
        .isEqualTo("100.25");
    assertThat(banks.runJson(1, submit).get("repeated_count").asInt()).isZero();
    assertThat(banks.runJson(1, submit).get("repeated_count").asInt()).isEqualTo(2);
    assertThat(directory.resolve("file.csv.results.csv"))
        .content()
        .contains(
            "\"'=a\",ACSC,APPLIED,,FINAL,,1.25,EUR,,", "b,RJCT,REJECTED,INSUFFICIENT_FUNDS,FINAL");

    String newRow = HEADER + "c,0,BANKDEF0,1,0.50,EUR\n";
    bank.writeCsv(newRow + rows.replace("1.25", "1.26"));
    banks.assertError(1, submit, "was used for a different transfer");
    banks.assertError(1, submit + " --dry-run", "was used for a different transfer");
    bank.writeCsv(newRow + "d,0,BANKDEF1,0,1,JPY");
    banks.assertError(1, submit, "in JPY, but the account is in EUR");
    bank.writeCsv(newRow + "d,2,BANKDEF1,0,1,EUR");
    banks.assertError(1, submit, "0:2, which is not in the last checkpoint");
    bank.writeCsv(newRow + rows);
    banks.assertError(2, submit + " --results @file.csv", "another file of this command");
    banks.assertError(2, submit + " --results @absent/results.csv", "no such file");
    assertThat(banks.runJson(1, submit).get("repeated_count").asInt()).isEqualTo(2);

    JsonNode statement = banks.runJson(0, "account statement 0:0" + CALLER);
    assertThat(statement.get("transfers").findValuesAsString("amount"))
        .containsExactly("-125", "-50");
    assertThat(statement.get("transfers").findValuesAsString("balance"))
        .containsExactly("875", "825");
    JsonNode later =
        banks.runJson(
            0,
            "account statement 0:0 --after-height " + statement.at("/transfers/0/height") + CALLER);
    assertThat(later.get("opening_balance").asString()).isEqualTo("875");
    assertThat(later.get("transfers").findValuesAsString("counterparty")).containsExactly("0:1");
    assertThat(
            banks.runJson(0, "account statement 0:1" + CALLER).at("/transfers/0/amount").asString())
        .isEqualTo("50");
  }

  @Test
  void reportsSettledOrRejectedOnlyWithAFinalReceipt() throws IOException {
    bank.writeMessage(createExampleMessage("19.99").replace("INVOICE-17", "&lt;A&amp;B&gt;"));
    String submit = "transfer submit @file.xml --settlement-accounts @settlement.csv" + CALLER;

    banks.stopNode("bank2");
    banks.stopNode("bank3");
    assertThat(banks.runJson(3, submit + " --timeout 1").get("unknown_count").asInt()).isEqualTo(2);
    bank.assertStatuses("PDNG", "PDNG");

    // Three of four replicas commit blocks, but a checkpoint needs all four.
    banks.startNode("bank2");
    // A rejection that is not final must not look like one.
    TestConsortium.waitUntil(
        () ->
            banks.runJson(3, submit + " --wait saved --timeout 3").get("unknown_count").asInt()
                == 0);
    bank.assertStatuses("ACSP", "PDNG");

    banks.startNode("bank3");
    banks.runJson(1, submit + " --timeout 120");
    bank.assertStatuses("ACSC", "RJCT AM04");
    PaymentTransaction110 status = bank.readTransactionStatuses().getFirst();
    assertThat(status.getOrgnlEndToEndId()).isEqualTo("<A&B>");
    assertThat(status.getOrgnlUETR()).endsWith("f458");
    bank.assertBalance(750);
  }

  @Test
  void reportsTheSameResultsAfterTheGatewayKeyIsReplaced() throws IOException {
    bank.writeMessage(createExampleMessage("1.00"));
    bank.writeCsv(HEADER + "a,0,BANKDEF1,0,0.01,EUR\nb,0,BANKDEF1,0,99,EUR\n");
    banks.runJson(0, SUBMIT_XML + CALLER);
    banks.runJson(1, SUBMIT_CSV + CALLER);
    List<PaymentTransaction110> statuses = bank.readTransactionStatuses();
    String results = Files.readString(directory.resolve("file.csv.results.csv"));
    String secondCaller = bank.addSecondGateway();
    banks.runJson(0, "gateway revoke 0:1" + ADMIN);

    assertThat(banks.runJson(0, SUBMIT_XML + secondCaller).get("repeated_count").asInt())
        .isEqualTo(2);
    banks.runJson(1, SUBMIT_CSV + secondCaller);

    assertThat(bank.readTransactionStatuses()).isEqualTo(statuses);
    assertThat(directory.resolve("file.csv.results.csv"))
        .hasContent(results.replace("false", "true"));
    bank.assertBalance(1000 - 250 - 100 - 1);
  }

  @Test
  void findsATransactionByItsClearingReferenceAsPayerAndPayee() throws IOException {
    bank.writeMessage(PayingBank.createMessageWithOneUetr("FIRST"));
    banks.runJson(0, SUBMIT_XML + CALLER);
    String reference = bank.readTransactionStatuses().getFirst().getClrSysRef();
    String get = "transfer get " + reference + GENESIS;
    String gateway = "--gateway %d:1 --key @bank%d/gateway.key";

    assertThat(reference).hasSizeLessThanOrEqualTo(35);
    banks.runJson(0, get + TestConsortium.formatEach(gateway, 0));
    banks.runJson(0, get + TestConsortium.formatEach(gateway, 1));
    banks.runJson(3, get + TestConsortium.formatEach(gateway, 2));
  }

  @Test
  void rejectsARepeatedUetrWithinAndAcrossFilesAndGateways() throws IOException {
    List<String> callers = List.of(CALLER, bank.addSecondGateway(), CALLER);
    bank.writeMessage(PayingBank.createMessageWithOneUetr("FIRST", "SECOND"));
    for (String caller : callers) {
      banks.runJson(1, SUBMIT_XML + caller);
      bank.assertStatuses("ACSC", "RJCT AM05");
    }

    bank.writeMessage(
        PayingBank.createMessageWithOneUetr("THIRD", "SECOND").replaceFirst("2\\.50", "2.60"));
    for (String caller : callers) {
      banks.runJson(1, SUBMIT_XML + caller);
      bank.assertStatuses("RJCT AM05", "RJCT AM05");
    }
    bank.assertBalance(750);
  }

  @Test
  void paysAStatedReferenceOnceAndAgainAfterAFailure() throws IOException {
    String secondCaller = bank.addSecondGateway();
    String header = "reference,not_after," + HEADER;
    String row = REFERENCE + ",%s,%s,0,BANKDEF1,0,%d,EUR\n";

    bank.writeCsv(header + row.formatted("", "a", 1) + row.formatted("", "b", 1));
    banks.assertError(1, SUBMIT_CSV + CALLER, "\"a\" and \"b\" have the same reference");
    bank.writeCsv(header + row.formatted("", "a", 99));
    assertThat(banks.runJson(1, SUBMIT_CSV + CALLER).get("rejected_count").asInt()).isOne();
    bank.writeCsv(header + row.formatted("2020-01-01T00:00Z", "late", 1));
    assertThat(banks.runJson(1, SUBMIT_CSV + CALLER).get("cancelled_count").asInt()).isOne();
    bank.writeCsv(header + row.formatted("", "b", 1));
    assertThat(banks.runJson(0, SUBMIT_CSV + CALLER).get("repeated_count").asInt()).isZero();
    assertThat(banks.runJson(0, SUBMIT_CSV + secondCaller).get("repeated_count").asInt()).isOne();

    bank.writeCsv(header + row.formatted("", "c", 1) + ",,d,0,BANKDEF1,0,0.01,EUR\n");
    assertThat(banks.runJson(1, SUBMIT_CSV + secondCaller).get("repeated_count").asInt()).isZero();
    assertThat(directory.resolve("file.csv.results.csv"))
        .content()
        .contains("c,RJCT,REJECTED,DUPLICATE_REPAYMENT,FINAL", "d,ACSC");
    bank.assertBalance(899);
  }

  @ParameterizedTest
  @CsvSource({"FIRST, 0", "SECOND, 1"})
  void paysAUetrOnceIfTwoGatewaysSubmitItConcurrently(String endToEndId, int expectedExitCode)
      throws IOException {
    String secondCaller = bank.addSecondGateway();
    bank.writeMessage(PayingBank.createMessageWithOneUetr("FIRST"));
    Files.writeString(
        directory.resolve("other.xml"), PayingBank.createMessageWithOneUetr(endToEndId));

    assertThat(
            bank.runConcurrently(
                SUBMIT_XML + CALLER, SUBMIT_XML.replace("@file", "@other") + secondCaller))
        .containsExactlyInAnyOrder(0, expectedExitCode);
    bank.assertBalance(750);
  }

  @Test
  void rejectsAUetrWhosePaymentIsNotFinal() throws IOException {
    String secondCaller = bank.addSecondGateway();
    banks.stopNode("bank3");
    banks.runJson(0, SUBMIT_REFERENCE + " --amount 100 --wait saved");
    bank.writeMessage(PayingBank.createMessageWithOneUetr("FIRST"));

    banks.runJson(3, SUBMIT_XML.replace("120", "3") + " --wait saved" + secondCaller);

    bank.assertStatuses("PDNG");
    banks.startNode("bank3");
    banks.runJson(1, SUBMIT_XML + secondCaller);
    bank.assertStatuses("RJCT AM05");
    bank.assertBalance(900);
  }

  @Test
  void rejectsAUetrThatWasPaidBeforeTheCreationTime() throws IOException {
    String secondCaller = bank.addSecondGateway();
    banks.runJson(
        0, "proposal create committee-change --keep-seats --output @change.json" + GENESIS);
    banks.signProposal("change.json", 0, 1, 2, 3);
    Instant earlierTime = Instant.now().minus(Duration.ofHours(1));
    FallenBlockTimeTest.restartWithClocks(banks, earlierTime.minus(Duration.ofHours(1)));
    banks.runJson(0, "proposal submit @change.json --force --timeout 120" + GENESIS);
    FallenBlockTimeTest.waitForFinalTime(banks, earlierTime::isAfter);
    banks.runJson(
        0, SUBMIT_REFERENCE + " --amount 100 --created-at " + earlierTime.minusSeconds(3_600));
    FallenBlockTimeTest.advanceClocks(banks, Instant.now());
    bank.writeMessage(
        PayingBank.createMessageWithOneUetr("FIRST")
            .replaceFirst("<CreDtTm>[^<]*", "<CreDtTm>" + Instant.now()));

    for (String caller : List.of(secondCaller, CALLER)) {
      banks.runJson(1, SUBMIT_XML + caller);
      bank.assertStatuses("RJCT AM05");
    }
    bank.assertBalance(900);
  }

  /** The lookup finds nothing, as it also does if another host pays just after it. */
  @Test
  void paysNothingTwiceIfEveryReplicaOmitsTheEarlierResults() throws IOException {
    String secondCaller = bank.addSecondGateway();
    bank.writeCsv(HEADER + "a,0,BANKDEF1,0,1,EUR\nb,0,BANKDEF1,0,2,EUR\n");
    banks.runJson(0, SUBMIT_CSV + CALLER);
    bank.writeCsv(HEADER + "a,0,BANKDEF1,0,1,EUR\nb,0,BANKDEF1,0,3,EUR\n");
    List<GatewayProxy> proxies = new ArrayList<>();
    try {
      for (int index = 0; index < TestConsortium.BANK_COUNT; index++) {
        proxies.add(banks.restartBehindProxy("bank" + index));
        proxies.getLast().editor =
            message ->
                message instanceof Wire.FindPaymentsResponse response
                    ? response.toBuilder().clearBlocks().build()
                    : message;
      }
      banks.waitUntilSigning(0, TestConsortium.BANK_COUNT);

      banks.runJson(1, SUBMIT_CSV + secondCaller);

      assertThat(directory.resolve("file.csv.results.csv"))
          .content()
          .contains("a,ACSC", "b,RJCT,REJECTED,KEY_CONFLICT");
      bank.assertBalance(700);
    } finally {
      proxies.forEach(GatewayProxy::close);
    }
  }

  @Test
  void findsAChangedRowThatTheOwnReplicaOmits() throws IOException {
    bank.writeCsv(HEADER + "a,0,BANKDEF1,0,1,EUR\n");
    banks.runJson(0, SUBMIT_CSV + CALLER);
    bank.writeCsv(HEADER + "a,0,BANKDEF1,0,2,EUR\nb,0,BANKDEF1,0,3,EUR\n");
    try (GatewayProxy proxy = banks.restartBehindProxy("bank0")) {
      banks.waitUntilSigning(0, TestConsortium.BANK_COUNT);
      proxy.editor =
          message ->
              message instanceof Wire.FindPaymentsResponse response
                  ? response.toBuilder().clearBlocks().build()
                  : message;

      for (String option : List.of("", " --replica 0")) {
        banks.assertError(1, SUBMIT_CSV + option + CALLER, "was used for a different transfer");
      }
      bank.assertBalance(900);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", REFERENCE})
  void refusesARejectedIdWithAnotherAmountThroughAnotherGateway(String reference)
      throws IOException {
    String submitAgain = SUBMIT_CSV + bank.addSecondGateway();
    String content = "reference," + HEADER + reference + ",a,0,BANKDEF1,0,99,EUR\n";
    bank.writeCsv(content);
    banks.runJson(1, SUBMIT_CSV + CALLER);

    bank.writeCsv(content.replace(",99,", ",1,") + ",b,0,BANKDEF1,0,1,EUR\n");
    banks.assertError(1, submitAgain, "gateway 0:1 sent 9900 minor units from 0:0 to 1:0");

    bank.assertBalance(1000);
    bank.writeCsv(content);
    assertThat(banks.runJson(1, submitAgain).get("repeated_count").asInt()).isOne();
  }

  /** A cancel has no values, so it is the result of the id whatever the row says. */
  @Test
  void reportsACancelledIdWithItsOriginalValuesAfterARunWithOthers() throws IOException {
    String secondCaller = bank.addSecondGateway();
    String content = "not_after," + HEADER + "2020-01-01T00:00Z,a,0,BANKDEF1,0,2,EUR\n";
    bank.writeCsv(content);
    banks.runJson(1, SUBMIT_CSV + CALLER);

    bank.writeCsv(content.replace("2020-01-01T00:00Z", "").replace(",2,", ",1,"));
    banks.runJson(1, SUBMIT_CSV + secondCaller);
    bank.writeCsv(content);

    assertThat(banks.runJson(1, SUBMIT_CSV + secondCaller).get("cancelled_count").asInt()).isOne();
    bank.assertBalance(1000);
  }

  @Test
  void refusesAChangedAmountOfAPaidTransaction() throws IOException {
    String secondCaller = bank.addSecondGateway();
    bank.writeMessage(PayingBank.createMessageWithOneUetr("FIRST"));
    banks.runJson(0, SUBMIT_XML + CALLER);
    bank.writeMessage(PayingBank.createMessageWithOneUetr("FIRST").replace("2.50", "2.60"));

    banks.assertError(1, SUBMIT_XML + secondCaller, "was used for a different transfer");
  }

  @Test
  void cancelsTheUnpaidRowsOfAFileAndReportsThePaidOne() throws IOException {
    String secondCaller = bank.addSecondGateway();
    bank.writeCsv(HEADER + "a,0,BANKDEF1,0,1,EUR\n");
    banks.runJson(0, SUBMIT_CSV + CALLER);
    bank.writeCsv(HEADER + "a,0,BANKDEF1,0,1,EUR\nb,0,BANKDEF1,0,2,EUR\n");

    for (String command :
        List.of(
            "transfer cancel" + CSV + secondCaller,
            "transfer cancel" + CSV + CALLER,
            SUBMIT_CSV + CALLER)) {
      banks.runJson(1, command);
      assertThat(directory.resolve("file.csv.results.csv"))
          .content()
          .contains("a,ACSC", "b,RJCT,CANCELLED");
    }
    bank.assertBalance(900);
  }

  @Test
  void paysOrCancelsAMessageButNeverBoth() throws IOException {
    String secondCaller = bank.addSecondGateway();
    bank.writeMessage(PayingBank.createMessageWithOneUetr("FIRST"));

    List<Integer> exitCodes =
        bank.runConcurrently(SUBMIT_XML + CALLER, "transfer cancel" + XML + secondCaller);

    assertThat(exitCodes).containsExactlyInAnyOrder(0, 1);
    boolean isPaid = exitCodes.getFirst() == 0;
    banks.runJson(exitCodes.getFirst(), SUBMIT_XML + secondCaller);
    bank.assertStatuses(isPaid ? "ACSC" : "RJCT DS02");
    bank.assertBalance(isPaid ? 750 : 1000);
  }

  @Test
  void decidesNothingThroughAReadOnlyGateway() throws IOException {
    // "gateway limit" reads a checkpoint, which this final payment guarantees.
    bank.writeCsv(HEADER + "a,1,BANKDEF1,0,1,EUR\n");
    banks.runJson(0, SUBMIT_CSV + CALLER);
    String secondCaller = bank.addSecondGateway();
    banks.runJson(0, "gateway limit 0:1 --timeout 120 --role read-only" + ADMIN);
    bank.writeMessage(PayingBank.createMessageWithOneUetr("FIRST", "SECOND"));

    for (String command : List.of(SUBMIT_XML, "transfer cancel" + XML)) {
      CommandRun run = CommandRun.execute(directory, command + CALLER);
      assertThat(run.exitCode()).as(run.errorOutput()).isEqualTo(3);
      assertThat(run.errorOutput()).contains("READ_ONLY");
      bank.assertStatuses("PDNG", "PDNG");
    }

    banks.runJson(1, SUBMIT_XML + secondCaller);
    banks.runJson(1, SUBMIT_XML + CALLER);
    bank.assertStatuses("ACSC", "RJCT AM05");
    bank.assertBalance(750);
  }

  @Test
  void reportsTheCauseWhenAStoppedClientRefusesASubmission() throws IOException {
    var credentials =
        new Credentials(
            Ids.createGatewayId(0, 1), KeyFiles.read(directory.resolve("bank0/gateway.key")));
    try (var runtime = new ClientRuntime(Documents.readAnchor(directory.resolve("genesis.json")))) {
      GatewayClient client = GatewayClient.builder(runtime, credentials).open();
      client.close();
      @CommandLine.Command(name = "cancel")
      class CancelCommand extends BaseCommand {
        @Override
        public Integer call() {
          client.cancel("a", Instant.EPOCH);
          return 0;
        }
      }
      StringWriter errorOutput = new StringWriter();

      int exitCode =
          CommandRunner.createCommandLine(new CancelCommand())
              .setErr(new PrintWriter(errorOutput))
              .execute();

      assertThat(errorOutput.toString().strip())
          .isEqualTo("cancel: the client is closed; entries that were sent may still execute");
      assertThat(exitCode).isEqualTo(3);
    }
  }

  @Test
  void checksTheCurrenciesOfManyOpenedDebitAccounts() throws IOException {
    String admin = " --admin-key @bank0/admin.key --genesis @genesis.json";
    banks.runJson(0, "account create 0:100 --currency EUR --count 100" + admin);
    String rows =
        IntStream.range(100, 200)
            .mapToObj(index -> "row" + index + "," + index + ",BANKDEF1,0,0.01,EUR\n")
            .collect(Collectors.joining("", HEADER, ""));
    String dryRun = SUBMIT_CSV + CALLER + " --dry-run";

    bank.writeCsv(rows);
    assertThat(banks.runJson(0, dryRun).get("transfer_count").asInt()).isEqualTo(100);
    bank.writeCsv(rows.replace("199,BANKDEF1,0,0.01,EUR", "199,BANKDEF1,0,0.01,USD"));
    banks.assertError(1, dryRun, "debits account 0:199 in USD, but the account is in EUR");
    bank.writeCsv(rows + "last,200,BANKDEF1,0,0.01,EUR\n");
    banks.assertError(1, dryRun, "0:200, which is not in the last checkpoint");
  }

  @Test
  void sendsNothingFromAFileThatExceedsTheHeap() throws Exception {
    bank.writeCsv(
        IntStream.range(0, 60_000)
            .mapToObj(index -> "row" + index + ",0,BANKDEF1,0,0.01,EUR\n")
            .collect(Collectors.joining("", HEADER, "")));

    CommandRun run = CommandRun.executeInProcess(directory, 80, SUBMIT_CSV + CALLER);

    bank.assertBalance(1000);
    assertThat(run.errorOutput()).contains("60000 transfers need a heap of");
    assertThat(run.exitCode()).isEqualTo(3);
  }

  /** Returns a pacs.008 of 2.50 EUR with a UETR, and of {@code secondAmount} without one. */
  private static String createExampleMessage(String secondAmount) throws IOException {
    return PayingBank.readExample("pacs.008.xml")
        .replace("1250.50", "2.50")
        .replace("19.99", secondAmount)
        .replaceFirst("<TtlIntrBkSttlmAmt.*", "")
        .replace("2:7", "2:1");
  }
}
