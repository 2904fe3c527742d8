package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.prowidesoftware.swift.model.mx.MxPacs00200110;
import com.prowidesoftware.swift.model.mx.dic.PaymentTransaction110;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandRunner;
import org.zinnia.cli.option.WaitOptions;
import org.zinnia.cli.payment.Payment;
import org.zinnia.cli.payment.PaymentResult;
import org.zinnia.cli.payment.PaymentRun;
import org.zinnia.cli.payment.Reservations;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.client.journal.Retention;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.testing.ExpectedFailure;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

/** Submits payment files to four banks, each with the accounts 0 and 1 of 10.00 EUR. */
@Timeout(600)
class PaymentFileTest {
  private static final String CALLER =
      TestConsortium.GENESIS + " --gateway 0:1 --key @bank0/gateway.key";
  private static final String SUBMIT_CSV = "transfer submit @file.csv --timeout 120" + CALLER;
  private static final String SUBMIT_XML =
      "transfer submit @file.xml --settlement-accounts @accounts.csv --timeout 120";
  private static final String HEADER = "id,debit_index,credit_bic,credit_index,amount,currency\n";

  private static final String REFERENCE = "eb6305c9-1f7f-49de-aed0-16487c27b42d";
  private static final String SUBMIT_REFERENCE =
      "transfer submit --from 0:0 --to 1:0 --amount 250 --timeout 120 --reference "
          + REFERENCE
          + CALLER
          + " --idempotency-key ";
  private static final String CANCEL = "transfer cancel --timeout 120" + CALLER;
  private static final int GATEWAY_ID = Ids.createGatewayId(0, 1);
  private static final String RETURNED_UETR = "3f2b8c1e-5d47-4a96-b0c3-7e19d6a4f825";

  /** The transfer of {@link #writeReturn}. */
  private static final Operation.Transfer RETURN_TRANSFER =
      new Operation.Transfer(
          IdParser.parseAccountId("0:0"),
          IdParser.parseAccountId("1:0"),
          250,
          Payment.deriveReturnReference(UUID.fromString(RETURNED_UETR)));

  /** The key that version 0.2.0 gave {@link #RETURN_TRANSFER}. */
  private static final String RETURN_KEY =
      "pacs.004:"
          + Digest.compute(
                  ("\0\0ORDER-9\0TRANSACTION-9\0TRANSACTION-9\0" + RETURNED_UETR)
                      .getBytes(StandardCharsets.UTF_8))
              .toHex();

  @TempDir Path directory;
  private TestConsortium consortium;

  @BeforeEach
  void startChain() throws IOException {
    consortium = new TestConsortium(directory);
    consortium.startChain();
  }

  @AfterEach
  void stopChain() throws IOException {
    consortium.close();
  }

  @Test
  void paysEachRowOnceAndSendsNothingFromAnInvalidFile() throws IOException {
    String rows = "=a,0,BANKDEF1,0,1.25,EUR\nb,0,BANKDEF2,0,99,EUR\n";
    writeCsv(rows);
    assertThat(consortium.runJson(0, SUBMIT_CSV + " --dry-run").at("/total/EUR").asString())
        .isEqualTo("100.25");
    assertThat(consortium.runJson(1, SUBMIT_CSV).get("repeated_count").asInt()).isZero();
    assertThat(consortium.runJson(1, SUBMIT_CSV).get("repeated_count").asInt()).isEqualTo(2);
    assertThat(directory.resolve("file.csv.results.csv"))
        .content()
        .contains(
            "\"'=a\",ACSC,APPLIED,,FINAL,,1.25,EUR", "b,RJCT,REJECTED,INSUFFICIENT_FUNDS,FINAL");

    String newRow = "c,0,BANKDEF0,1,0.50,EUR\n";
    writeCsv(newRow + rows.replace("1.25", "1.26"));
    consortium.assertError(1, SUBMIT_CSV, "was used for a different transfer");
    writeCsv(newRow + "d,0,BANKDEF1,0,1,JPY");
    consortium.assertError(1, SUBMIT_CSV, "in JPY, but the account is in EUR");
    writeCsv(newRow + "d,2,BANKDEF1,0,1,EUR");
    consortium.assertError(1, SUBMIT_CSV, "0:2, which is not in the last checkpoint");
    writeCsv(newRow + rows);
    consortium.assertError(2, SUBMIT_CSV + " --results @file.csv", "another file of this command");
    consortium.assertError(2, SUBMIT_CSV + " --results @absent/results.csv", "no such file");
    assertThat(consortium.runJson(1, SUBMIT_CSV).get("repeated_count").asInt()).isEqualTo(2);

    JsonNode statement = consortium.runJson(0, "account statement 0:0" + CALLER);
    assertThat(statement.get("transfers").findValuesAsString("amount"))
        .containsExactly("-125", "-50");
    assertThat(statement.get("transfers").findValuesAsString("balance"))
        .containsExactly("875", "825");
    JsonNode later =
        consortium.runJson(
            0,
            "account statement 0:0 --after-height " + statement.at("/transfers/0/height") + CALLER);
    assertThat(later.get("opening_balance").asString()).isEqualTo("875");
    assertThat(later.get("transfers").findValuesAsString("counterparty")).containsExactly("0:1");
    assertThat(
            consortium
                .runJson(0, "account statement 0:1" + CALLER)
                .at("/transfers/0/amount")
                .asString())
        .isEqualTo("50");
  }

  @Test
  void reportsSettledOrRejectedOnlyWithAFinalReceipt() throws IOException {
    Files.writeString(
        directory.resolve("accounts.csv"), "bic,currency,index\nBANKDEF0,EUR,0\nBANKDEF1,EUR,0\n");
    Files.writeString(
        directory.resolve("file.xml"),
        Files.readString(Path.of("../examples/payment-files/pacs.008.xml"))
            .replace("TESTZZZ000", "BANKDEF")
            .replace("USD", "EUR")
            .replace("1250.50", "2.50")
            .replace("1270.49", "22.49")
            .replace("2:7", "2:1")
            .replace("INVOICE-17", "&lt;A&amp;B&gt;"));
    String submit = "transfer submit @file.xml --settlement-accounts @accounts.csv" + CALLER;

    consortium.stopNode("bank2");
    consortium.stopNode("bank3");
    assertThat(consortium.runJson(3, submit + " --timeout 1").get("unknown_count").asInt())
        .isEqualTo(2);
    assertThat(readStatuses())
        .extracting(PaymentTransaction110::getTxSts)
        .containsExactly("PDNG", "PDNG");

    // Three of four replicas commit blocks, but a checkpoint needs all four.
    consortium.startNode("bank2");
    // A rejection that is not final must not look like one.
    TestConsortium.waitUntil(
        () ->
            consortium.runJson(3, submit + " --wait saved --timeout 3").get("unknown_count").asInt()
                == 0);
    assertThat(readStatuses())
        .extracting(PaymentTransaction110::getTxSts)
        .containsExactly("ACSP", "PDNG");

    consortium.startNode("bank3");
    consortium.runJson(1, submit + " --timeout 120");
    List<PaymentTransaction110> statuses = readStatuses();
    assertThat(statuses)
        .extracting(PaymentTransaction110::getTxSts)
        .containsExactly("ACSC", "RJCT");
    assertThat(statuses.getFirst().getOrgnlEndToEndId()).isEqualTo("<A&B>");
    assertThat(statuses.getFirst().getOrgnlUETR()).endsWith("f458");
    assertThat(statuses.getLast().getStsRsnInf().getFirst().getRsn().getCd()).isEqualTo("AM04");
    assertThat(consortium.runJson(0, "account get 0:0 --verify" + CALLER).get("balance").asString())
        .isEqualTo("750");
  }

  @Test
  void rejectsARepeatedUetrWithinAndAcrossFiles() throws IOException {
    Files.writeString(
        directory.resolve("accounts.csv"), "bic,currency,index\nBANKDEF0,EUR,0\nBANKDEF1,EUR,0\n");
    String example =
        Files.readString(Path.of("../examples/payment-files/pacs.008.xml"))
            .replace("TESTZZZ000", "BANKDEF")
            .replace("USD", "EUR")
            .replace("1250.50", "2.50")
            .replace("1270.49", "5.00");
    int start = example.indexOf("<CdtTrfTxInf>");
    String transaction =
        example.substring(start, example.indexOf("</CdtTrfTxInf>")) + "</CdtTrfTxInf>";
    String message =
        example.substring(0, start)
            + transaction
            + transaction.replace("INVOICE-17", "OTHER")
            + "</FIToFICstmrCdtTrf></Document>";
    String submit =
        "transfer submit @file.xml --settlement-accounts @accounts.csv --timeout 120" + CALLER;

    Files.writeString(directory.resolve("file.xml"), message);
    for (String journal : List.of("", "", " --journal @standby", " --journal @standby")) {
      consortium.runJson(1, submit + journal);
      assertThat(readStatuses())
          .extracting(PaymentTransaction110::getTxSts)
          .containsExactly("ACSC", "RJCT");
    }
    Files.writeString(directory.resolve("file.xml"), message.replace("INVOICE-17", "THIRD"));
    assertThat(consortium.runJson(1, submit).get("rejected_count").asInt()).isEqualTo(2);
    assertThat(readStatuses())
        .extracting(status -> status.getStsRsnInf().getFirst().getRsn().getCd())
        .containsExactly("AM05", "AM05");
    assertThat(consortium.runJson(0, "account get 0:0" + CALLER).get("balance").asString())
        .isEqualTo("750");
  }

  @Test
  void refusesAStatedReferenceOfAnotherPaidTransfer() throws IOException {
    String reference = "eb6305c9-1f7f-49de-aed0-16487c27b42d";
    String header = "reference," + HEADER;
    String row = reference + ",%s,0,BANKDEF1,0,%d,EUR\n";
    Path file = directory.resolve("file.csv");

    Files.writeString(file, header + row.formatted("a", 1) + row.formatted("b", 1));
    consortium.assertError(1, SUBMIT_CSV, "\"a\" and \"b\" have the same reference");

    // Another attempt after a final rejection keeps its reference.
    Files.writeString(file, header + row.formatted("a", 99));
    assertThat(consortium.runJson(1, SUBMIT_CSV).get("rejected_count").asInt()).isOne();
    Files.writeString(file, header + row.formatted("b", 1));
    assertThat(consortium.runJson(0, SUBMIT_CSV).get("repeated_count").asInt()).isZero();
    assertThat(consortium.runJson(0, SUBMIT_CSV).get("repeated_count").asInt()).isOne();

    Files.writeString(file, header + row.formatted("c", 1));
    consortium.assertError(1, SUBMIT_CSV, "was paid under another id");
    consortium.assertError(
        1,
        "transfer submit --from 0:0 --to 1:0 --amount 100 --timeout 120 --reference "
            + reference
            + CALLER,
        "was paid under another id");
    assertThat(consortium.runJson(0, "account get 0:0" + CALLER).get("balance").asString())
        .isEqualTo("900");
  }

  @Test
  void tellsANewIdFromARepeatedOneInAnEmptyJournal() throws IOException {
    String text =
        "reference," + HEADER + "eb6305c9-1f7f-49de-aed0-16487c27b42d,%s,0,BANKDEF1,0,1,EUR\n";
    Files.writeString(directory.resolve("file.csv"), text.formatted("first"));
    consortium.runJson(0, SUBMIT_CSV);
    Files.writeString(directory.resolve("file.csv"), text.formatted("second"));

    CommandRun run = CommandRun.execute(directory, SUBMIT_CSV + " --journal @standby --json");

    assertThat(run.parseOutput().path("repeated_count").asInt(0))
        .as("new ids that are reported as repeated")
        .isZero();
    assertThat(run.exitCode()).isOne();
    consortium.assertError(1, SUBMIT_CSV + " --journal @standby", "was paid under another id");
    Files.writeString(directory.resolve("file.csv"), text.formatted("first"));
    assertThat(
            consortium.runJson(0, SUBMIT_CSV + " --journal @standby").get("repeated_count").asInt())
        .isOne();
  }

  @Test
  void rejectsANewTransactionWithAPaidUetrInAnEmptyJournal() throws IOException {
    writeReturn("FIRST");
    consortium.runJson(0, SUBMIT_XML + CALLER);
    writeReturn("SECOND");

    consortium.runJson(1, SUBMIT_XML + " --journal @standby" + CALLER);

    assertRejectedAsDuplicate();
  }

  @Test
  void paysAnotherAttemptInAnEmptyJournalAfterACancel() throws IOException {
    String submit =
        "transfer submit --from 0:0 --to 1:0 --amount 100 --timeout 120 --reference eb6305c9-1f7f-49de-aed0-16487c27b42d"
            + CALLER;
    consortium.runJson(1, submit + " --idempotency-key first --not-after 2020-01-01T00:00Z");

    consortium.runJson(0, submit + " --idempotency-key second --journal @standby");

    consortium.runJson(0, submit + " --idempotency-key second --journal @third");
    consortium.assertError(
        1, submit + " --idempotency-key other --journal @fourth", "was paid under another id");
    assertThat(consortium.runJson(0, "account get 0:0" + CALLER).get("balance").asString())
        .isEqualTo("900");
  }

  @Test
  void rejectsAPaidUetrInAMessageWithALaterCreationTime() throws IOException {
    String secondCaller = addSecondGateway();
    prepareEpochChange();
    lowerBlockTime(Instant.now().minus(Duration.ofHours(1)));
    writeReturn("FIRST");
    consortium.runJson(0, SUBMIT_XML + CALLER);
    FallenBlockTimeTest.advanceClocks(consortium, Instant.now());
    setCreationTime(Instant.now());

    consortium.runJson(1, SUBMIT_XML + secondCaller);

    assertRejectedWithReason("RESERVED_UETR");
  }

  @Test
  void paysAUetrOnceIfTwoGatewaysSubmitItConcurrently() throws IOException {
    List<String> callers = List.of(CALLER, addSecondGateway());
    writeReturn("FIRST");

    List<CompletableFuture<CommandRun>> runs =
        IntStream.range(0, 2)
            .mapToObj(
                index ->
                    CompletableFuture.supplyAsync(
                        () ->
                            CommandRun.execute(
                                directory,
                                SUBMIT_XML
                                    + TestConsortium.formatEach(
                                        "--results @results%d.csv --status-report @report%d.xml",
                                        index)
                                    + callers.get(index))))
            .toList();

    assertThat(runs).map(run -> run.join().exitCode()).containsExactlyInAnyOrder(0, 1);
    assertThat(consortium.runJson(0, "account get 0:0" + CALLER).get("balance").asString())
        .isEqualTo("750");
  }

  @Test
  void sendsNoTransferBeforeItsReservationIsFinal() throws IOException {
    writeReturn("FIRST");
    consortium.stopNode("bank3");

    consortium.runJson(3, SUBMIT_XML.replace("120", "3") + CALLER);

    assertThat(readStatuses()).extracting(PaymentTransaction110::getTxSts).containsExactly("PDNG");
    assertThat(consortium.runJson(0, "transfer pending" + CALLER).get("transfers")).isEmpty();
    consortium.startNode("bank3");
    assertThat(consortium.runJson(0, SUBMIT_XML + CALLER).get("repeated_count").asInt()).isZero();
  }

  @Test
  void findsAPaidUetrThatBecomesFinalWithTheReservation() throws IOException {
    String secondCaller = addSecondGateway();
    payUetrWithoutFinality();
    CompletableFuture<CommandRun> run =
        CompletableFuture.supplyAsync(
            () -> CommandRun.execute(directory, SUBMIT_XML + secondCaller));
    TestConsortium.waitUntil(() -> run.isDone() || isFirstEntrySaved(secondCaller));

    consortium.startNode("bank3");
    assertThat(run.join().exitCode()).isEqualTo(3);

    consortium.runJson(1, SUBMIT_XML + secondCaller);
    assertReasonCodes("AM05");
    assertBalance(900);
  }

  @Test
  @ExpectedFailure("balance after a repeated UETR")
  void findsAPaidUetrWithoutFinality() throws IOException {
    String secondCaller = addSecondGateway();
    payUetrWithoutFinality();

    CommandRun.execute(directory, SUBMIT_XML + " --wait saved" + secondCaller);

    assertThat(consortium.runJson(0, "account get 0:0" + CALLER).get("balance").asLong())
        .as("balance after a repeated UETR")
        .isEqualTo(900);
  }

  @Test
  @ExpectedFailure("payments of a repeated UETR")
  void findsAPaidUetrBeforeTheCreationTime() throws IOException {
    String secondCaller = addSecondGateway();
    prepareEpochChange();
    lowerBlockTime(Instant.now().minus(Duration.ofHours(1)));
    assertThat(submitLibraryTransfer("library", 100)).isEqualTo(SubmissionResult.Kind.APPLIED);
    FallenBlockTimeTest.advanceClocks(consortium, Instant.now());
    writeTransactionsWithOneUetr("FIRST");
    setCreationTime(Instant.now());

    JsonNode summary =
        CommandRun.execute(directory, SUBMIT_XML + " --json" + secondCaller).parseOutput();

    assertThat(summary.get("applied_count").asInt()).as("payments of a repeated UETR").isZero();
  }

  @Test
  void findsAPaidUetrIfNoReplicaNamesTheFirstBlockOfTheSearch() throws IOException {
    String secondCaller = addSecondGateway();
    writeReturn("FIRST");
    consortium.runJson(0, SUBMIT_XML + CALLER);
    List<GatewayProxy> proxies = new ArrayList<>();
    try {
      for (int bank = 0; bank < TestConsortium.BANK_COUNT; bank++) {
        proxies.add(consortium.restartBehindProxy("bank" + bank));
      }
      consortium.waitUntilSigning(0, TestConsortium.BANK_COUNT);
      for (GatewayProxy proxy : proxies) {
        proxy.editor =
            message ->
                message instanceof Wire.GetBlockProofRequest request && request.hasNotBeforeMillis()
                    ? request.toBuilder().setNotBeforeMillis(Long.MAX_VALUE).build()
                    : message;
      }

      consortium.runJson(1, SUBMIT_XML + secondCaller);

      assertRejectedAsDuplicate();
    } finally {
      proxies.forEach(GatewayProxy::close);
    }
  }

  @Test
  void rejectsAUetrThatAnotherGatewayOfTheBankHasPaid() throws IOException {
    String secondCaller = addSecondGateway();
    writeReturn("FIRST");
    consortium.runJson(0, SUBMIT_XML + CALLER);

    consortium.runJson(1, SUBMIT_XML + secondCaller);

    assertRejectedAsDuplicate();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --replica 0"})
  void rejectsAPaidUetrThatTheOwnReplicaOmits(String option) throws IOException {
    String secondCaller = addSecondGateway();
    writeReturn("FIRST");
    consortium.runJson(0, SUBMIT_XML + CALLER);
    try (GatewayProxy proxy = consortium.restartBehindProxy("bank0")) {
      consortium.waitUntilSigning(0, TestConsortium.BANK_COUNT);
      proxy.editor =
          message ->
              message instanceof Wire.EventBatch batch
                  ? batch.toBuilder().clearBlocks().build()
                  : message;

      consortium.runJson(1, SUBMIT_XML + option + secondCaller);
    }

    assertRejectedAsDuplicate();
  }

  @Test
  void rejectsAUetrThatWasPaidBeforeBlockTimeFell() throws IOException {
    String secondCaller = addSecondGateway();
    prepareEpochChange();
    Instant earlierTime = Instant.now().minus(Duration.ofHours(1));
    writeReturn("FIRST");
    consortium.runJson(0, SUBMIT_XML + CALLER);
    lowerBlockTime(earlierTime);
    FallenBlockTimeTest.advanceClocks(consortium, Instant.now());
    setCreationTime(earlierTime);

    consortium.runJson(1, SUBMIT_XML + secondCaller);

    assertRejectedAsDuplicate();
  }

  @Test
  void paysAUetrOnceWhileItsPaymentByAnotherGatewayIsNotFinal() throws IOException {
    String secondCaller = addSecondGateway();
    writeReturn("FIRST");
    consortium.stopNode("bank3");
    consortium.runJson(0, SUBMIT_XML + " --wait saved" + CALLER);

    CompletableFuture<CommandRun> run =
        CompletableFuture.supplyAsync(
            () ->
                CommandRun.execute(directory, SUBMIT_XML + " --wait saved --json" + secondCaller));
    // The command waits for finality if the second gateway's first entry is rejected.
    TestConsortium.waitUntil(() -> run.isDone() || isFirstEntrySaved(secondCaller));
    consortium.startNode("bank3");
    JsonNode second = run.join().parseOutput();

    assertThat(second.get("applied_count").asInt() - second.get("repeated_count").asInt())
        .as("new payments of the second gateway")
        .isZero();
    assertRejectedWithReason("RESERVED_UETR");
  }

  @Test
  void rejectsASecondReturnThatDiffersOnlyInItsMessageId() throws IOException {
    writeReturn("FIRST");
    consortium.runJson(0, SUBMIT_XML + CALLER);
    assertThat(consortium.runJson(0, SUBMIT_XML + CALLER).get("repeated_count").asInt()).isOne();

    writeReturn("SECOND");
    consortium.runJson(1, SUBMIT_XML + CALLER);

    assertRejectedAsDuplicate();
  }

  @Test
  void recognizesAReturnUnderTheKeyOfThePreviousRelease() throws IOException {
    String identifiers =
        "\0\0ORDER-9\0TRANSACTION-9\0TRANSACTION-9\0" + "3f2b8c1e-5d47-4a96-b0c3-7e19d6a4f825";
    consortium.runJson(
        0,
        "transfer submit --from 0:0 --to 1:0 --amount 250 --timeout 120 --reference 769b7f15-7b2f-3a8e-8805-e8748b3a3b3f --idempotency-key pacs.004:"
            + Digest.compute(identifiers.getBytes(StandardCharsets.UTF_8)).toHex()
            + CALLER);
    writeReturn("FIRST");

    assertThat(consortium.runJson(0, SUBMIT_XML + CALLER).get("repeated_count").asInt()).isOne();
  }

  @Test
  void rejectsAPendingUetrThatAnotherGatewayHasPaid() throws IOException {
    String secondCaller = addSecondGateway();
    writeReturn("FIRST");
    writePendingReturn();
    consortium.runJson(0, SUBMIT_XML + secondCaller);

    for (int runIndex = 0; runIndex < 2; runIndex++) {
      consortium.runJson(1, SUBMIT_XML + CALLER);

      assertRejectedAsDuplicate();
    }
    assertThat(consortium.runJson(0, "transfer pending" + CALLER).get("transfers")).isEmpty();
  }

  @Test
  void rejectsAPendingUetrThatAnotherGatewayHasReserved() throws IOException {
    addSecondGateway();
    writeReturn("FIRST");
    writePendingReturn();
    submitReservation(2, "bank0/second.key", "other", RETURN_TRANSFER.reference());

    consortium.runJson(1, SUBMIT_XML + CALLER);

    assertThat(directory.resolve("file.xml.results.csv")).content().contains("RESERVED_UETR");
    assertBalance(1000);
  }

  @Test
  void reportsAReservedUetrInEachRunAfterItsCancel() throws IOException {
    addSecondGateway();
    writeReturn("FIRST");
    writePendingReturn();
    submitReservation(2, "bank0/second.key", "other", RETURN_TRANSFER.reference());

    for (String journalOption : List.of("", "", " --journal @standby")) {
      consortium.runJson(1, SUBMIT_XML + CALLER + journalOption);

      assertThat(readStatuses().getFirst().getStsRsnInf().getFirst().getRsn().getCd())
          .isEqualTo("AM05");
      assertThat(directory.resolve("file.xml.results.csv")).content().contains("RESERVED_UETR");
    }
    assertBalance(1000);
  }

  /** A journal matches a payment with the nil reference by its other values alone. */
  @Test
  void refusesTheNilUuidAsAStatedReference() {
    String submit = SUBMIT_REFERENCE.replace(REFERENCE, new UUID(0, 0).toString());

    CommandRun first = CommandRun.execute(directory, submit + "first");
    CommandRun second = CommandRun.execute(directory, submit + "second --journal @standby");

    assertThat(List.of(first.exitCode(), second.exitCode()))
        .as(first.output() + second.output())
        .containsOnly(1);
    assertThat(first.errorOutput()).contains("nil UUID");
    assertBalance(1000);
  }

  @Test
  void sendsAPendingUetrOnlyAfterItsReservationIsFinal() throws IOException {
    writeReturn("FIRST");
    writePendingReturn();
    consortium.stopNode("bank3");

    consortium.runJson(3, SUBMIT_XML.replace("120", "3") + CALLER);

    assertThat(readStatuses()).extracting(PaymentTransaction110::getTxSts).containsExactly("PDNG");
    // The chain may have no checkpoint yet, so this read has no proof.
    assertThat(consortium.runJson(0, "account get 0:0" + CALLER).get("balance").asLong())
        .isEqualTo(1000);
    consortium.startNode("bank3");
    assertThat(consortium.runJson(0, SUBMIT_XML + CALLER).get("repeated_count").asInt()).isOne();
    assertBalance(750);
  }

  @Test
  void reportsAUetrAsPaidIfAnotherHostPaysItBeforeTheSearch() throws Exception {
    Payment payment =
        new Payment(
            "return",
            RETURN_KEY,
            null,
            RETURN_TRANSFER,
            Currency.getInstance("EUR"),
            new Payment.Identification(null, "ORDER-9", null, RETURNED_UETR));
    try (ClientRuntime runtime = createRuntime();
        GatewayClient first = openClient(runtime, 1, "bank0/gateway.key", "first");
        GatewayClient second = openClient(runtime, 1, "bank0/gateway.key", "second")) {
      PaymentResult result =
          runPayment(
              second,
              payment,
              _ -> {
                assertThat(runPayment(first, payment, _ -> Map.of()).getStatus())
                    .isEqualTo(PaymentResult.Status.ACSC);
                return Map.of(RETURN_TRANSFER.reference(), PaymentResult.Cause.DUPLICATE_UETR);
              });

      assertThat(result.getStatus()).isEqualTo(PaymentResult.Status.ACSC);
      assertThat(result.isRepeated()).isTrue();
    }
    assertBalance(750);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --journal @standby"})
  void cancelsAKeyThatHasOnlyAReservation(String journal) throws IOException {
    interruptAfterReservation("first");

    JsonNode cancel = consortium.runJson(0, CANCEL + " --idempotency-key first" + journal);

    assertThat(cancel.get("outcome").asString()).isEqualTo("CANCELLED");
    consortium.runJson(0, CANCEL + " --idempotency-key first" + journal);
    for (String option : List.of("", " --journal @standby")) {
      assertThat(
              consortium.runJson(1, SUBMIT_REFERENCE + "first" + option).get("outcome").asString())
          .isEqualTo("CANCELLED");
    }
    consortium.runJson(0, SUBMIT_REFERENCE + "second");
    consortium.runJson(0, CANCEL + " --idempotency-key first --journal @third");
    assertBalance(750);
  }

  @Test
  void reportsThePaymentOfAnotherJournalWhenItsReservedKeyIsCancelled() throws IOException {
    interruptAfterReservation("first");
    consortium.runJson(0, SUBMIT_REFERENCE + "first --journal @standby");

    JsonNode cancel = consortium.runJson(1, CANCEL + " --idempotency-key first");

    assertThat(cancel.path("outcome").asString("")).isEqualTo("APPLIED");
    consortium.runJson(0, SUBMIT_REFERENCE + "first --journal @third");
    assertBalance(750);
  }

  @Test
  void refusesAnotherReferenceForAReservedKey() throws IOException {
    interruptAfterReservation("first");
    writeCsv("first,0,BANKDEF1,0,2.50,EUR\n");

    for (String command :
        List.of(
            SUBMIT_CSV,
            SUBMIT_CSV + " --journal @standby",
            SUBMIT_REFERENCE.replace("--reference " + REFERENCE + " ", "") + "first",
            SUBMIT_REFERENCE.replace("eb63", "0000") + "first")) {
      consortium.assertError(1, command, "has reserved the reference " + REFERENCE);
    }

    consortium.runJson(0, SUBMIT_REFERENCE + "first");
    consortium.assertError(1, SUBMIT_CSV + " --journal @third", "has reserved the reference");
    assertBalance(750);
  }

  @Test
  void reportsThePaymentWithTheDerivedReferenceWhenAReservedKeyIsCancelled() throws IOException {
    writeCsv("first,0,BANKDEF1,0,2.50,EUR\n");
    consortium.runJson(0, SUBMIT_CSV + " --journal @standby");
    submitReservation(1, "bank0/gateway.key", "first", UUID.fromString(REFERENCE));

    JsonNode cancel = consortium.runJson(1, CANCEL + " --idempotency-key first");

    assertThat(cancel.path("outcome").asString("")).isEqualTo("APPLIED");
    consortium.runJson(0, SUBMIT_CSV + " --journal @standby");
    assertBalance(750);
  }

  @Test
  void rejectsAPendingUetrThatAnotherJournalHasPaidForAnotherTransaction() throws IOException {
    writeReturn("FIRST");
    writePendingReturn();
    Path file = directory.resolve("file.xml");
    Files.writeString(file, Files.readString(file).replace("ORDER-9", "ORDER-10"));
    consortium.runJson(0, SUBMIT_XML + " --journal @standby" + CALLER);
    writeReturn("FIRST");

    for (int runIndex = 0; runIndex < 2; runIndex++) {
      consortium.runJson(1, SUBMIT_XML + CALLER);

      assertRejectedAsDuplicate();
    }
    assertThat(consortium.runJson(0, "transfer pending" + CALLER).get("transfers")).isEmpty();
  }

  @Test
  void rejectsAnotherTransactionIfTheReservationFollowsThePaymentOfItsUetr() throws IOException {
    writeReturn("FIRST");
    writePendingReturn();
    consortium.runJson(0, SUBMIT_XML + CALLER);
    Path file = directory.resolve("file.xml");
    Files.writeString(file, Files.readString(file).replace("ORDER-9", "ORDER-10"));

    consortium.runJson(1, SUBMIT_XML + " --journal @standby" + CALLER);

    assertRejectedAsDuplicate();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsAPendingReturnAsPaidInBothJournals(boolean isStandbyFirst) throws IOException {
    writeReturn("FIRST");
    writePendingReturn();
    List<String> journals = List.of("", " --journal @standby");

    for (String journal : isStandbyFirst ? journals.reversed() : journals) {
      consortium.runJson(0, SUBMIT_XML + journal + CALLER);
    }

    assertBalance(750);
  }

  @Test
  void reportsAReturnAsPaidUnderItsNewKeyAfterItsFormerKeyIsCancelled() throws IOException {
    writeReturn("FIRST");
    writePendingReturn();
    String keyText = "FIRST\0\0ORDER-9\0TRANSACTION-9\0TRANSACTION-9\0" + RETURNED_UETR;
    String newKey = "pacs.004:" + Digest.compute(keyText.getBytes(StandardCharsets.UTF_8)).toHex();
    try (ClientRuntime runtime = createRuntime();
        GatewayClient standby = openClient(runtime, 1, "bank0/gateway.key", "standby")) {
      standby
          .submit(standby.createReservation(newKey, RETURN_TRANSFER.reference(), true))
          .getFinal()
          .join();
      consortium.runJson(1, SUBMIT_XML + CALLER);
      standby.submit(newKey, RETURN_TRANSFER).getFinal().join();
    }

    consortium.runJson(0, SUBMIT_XML + CALLER);

    assertBalance(750);
  }

  @Test
  void paysNoReturnWhoseFormerKeyAnotherJournalHasCancelled() throws IOException {
    writeReturn("FIRST");
    writePendingReturn();
    consortium.runJson(0, CANCEL + " --all");

    for (String journal : List.of(" --journal @standby", "")) {
      consortium.runJson(1, SUBMIT_XML + journal + CALLER);

      assertThat(directory.resolve("file.xml.results.csv")).content().contains("RJCT,CANCELLED");
    }
    assertBalance(1000);
  }

  @Test
  void rejectsASecondReturnAfterTheFirstHasContinuedTheFormerKey() throws IOException {
    writeReturn("FIRST");
    writePendingReturn();
    consortium.runJson(0, SUBMIT_XML + CALLER);

    for (String journal : List.of(" --journal @standby", "")) {
      writeReturn("SECOND");
      consortium.runJson(1, SUBMIT_XML + journal + CALLER);
      assertRejectedAsDuplicate();
      writeReturn("FIRST");
      consortium.runJson(0, SUBMIT_XML + journal + CALLER);
    }
  }

  @Test
  void reportsNoSecondReturnAsPaidWhileTheAliasIsNotFinal() throws IOException {
    writeReturn("FIRST");
    writePendingReturn();
    consortium.stopNode("bank3");
    consortium.runJson(0, SUBMIT_XML + " --wait saved" + CALLER);
    writeReturn("SECOND");

    consortium.runJson(3, SUBMIT_XML.replace("120", "3") + " --wait saved" + CALLER);

    consortium.startNode("bank3");
    consortium.waitUntilSigning(0, TestConsortium.BANK_COUNT);
    consortium.runJson(1, SUBMIT_XML + CALLER);
    assertRejectedAsDuplicate();
  }

  @Test
  void confirmsNoCancelOfAReturnUntilItsNewKeyHasFailed() throws IOException {
    writePendingReturn();
    try (ClientRuntime runtime = createRuntime();
        GatewayClient standby = openClient(runtime, 1, "bank0/gateway.key", "standby")) {
      standby
          .submit(standby.createReservation("pacs.004:new", RETURN_TRANSFER.reference(), true))
          .getFinal()
          .join();
    }

    consortium.runJson(3, CANCEL + " --all");
    consortium.assertError(3, CANCEL + " --idempotency-key " + RETURN_KEY, "another key");
    consortium.runJson(3, CANCEL + " --all");

    consortium.runJson(0, CANCEL + " --journal @standby --idempotency-key pacs.004:new");
    consortium.runJson(0, CANCEL + " --idempotency-key " + RETURN_KEY);
  }

  @Test
  void paysNoReturnWhoseFormerKeyIsCancelledBeforeItsReservation() throws Exception {
    writePendingReturn();
    Payment payment =
        new Payment(
            "return",
            "pacs.004:new",
            RETURN_KEY,
            RETURN_TRANSFER,
            Currency.getInstance("EUR"),
            new Payment.Identification(null, "ORDER-9", null, RETURNED_UETR));
    try (ClientRuntime runtime = createRuntime();
        GatewayClient standby = openClient(runtime, 1, "bank0/gateway.key", "standby")) {
      runPayment(
          standby,
          payment,
          _ -> {
            consortium.runJson(0, CANCEL + " --all");
            return Map.of();
          });

      assertBalance(1000);
      assertThat(standby.isKeyAborted("pacs.004:new")).isTrue();
    }
  }

  @Test
  void paysNoCancelledReturnAfterAnInterruptedRunHasReservedItsNewKey() throws IOException {
    writeReturn("FIRST");
    writePendingReturn();
    consortium.runJson(0, CANCEL + " --all");
    String keyText = "FIRST\0\0ORDER-9\0TRANSACTION-9\0TRANSACTION-9\0" + RETURNED_UETR;
    String newKey = "pacs.004:" + Digest.compute(keyText.getBytes(StandardCharsets.UTF_8)).toHex();
    try (ClientRuntime runtime = createRuntime();
        GatewayClient standby = openClient(runtime, 1, "bank0/gateway.key", "standby")) {
      standby
          .submit(standby.createReservation(newKey, RETURN_TRANSFER.reference(), true))
          .getFinal()
          .join();
    }

    consortium.runJson(1, SUBMIT_XML + CALLER);
    assertThat(directory.resolve("file.xml.results.csv")).content().contains("RESERVED_UETR");
    consortium.runJson(1, SUBMIT_XML + " --journal @standby" + CALLER);

    assertBalance(1000);
  }

  @Test
  void resumesNoFormerKeyOfAReturnThatTheStandbyHasCancelled() throws IOException {
    writePendingReturn();
    String newKey = reserveReturnOnStandby();
    consortium.runJson(0, CANCEL + " --journal @standby --idempotency-key " + newKey);

    Credentials credentials =
        new Credentials(GATEWAY_ID, KeyFiles.read(directory.resolve("bank0/gateway.key")));
    try (ClientRuntime runtime = createRuntime();
        GatewayClient client =
            GatewayClient.builder(runtime, credentials)
                .setJournalDirectory(directory.resolve("bank0/gateway.key.journal"))
                .open()) {
      // A refused submission completes exceptionally, which is a correct result here.
      client.listOpenSubmissions().forEach(open -> open.getFinal().handle((_, _) -> true).join());
    }

    assertThat(consortium.runJson(0, "account get 0:0 --proof" + CALLER).get("balance").asLong())
        .as("balance after the final cancel of the return")
        .isEqualTo(1000);
  }

  @Test
  void cancelsAReturnThatTheStandbyHasOnlyReserved() throws IOException {
    writeReturn("FIRST");
    writePendingReturn();
    consortium.stopNode("bank3");
    runUntilEntryIsSaved(SUBMIT_XML + CALLER, "standby");
    consortium.runJson(3, CANCEL.replace("120", "1") + " --journal @standby --all");
    consortium.startNode("bank3");
    consortium.runJson(0, CANCEL + " --journal @standby --all");

    CommandRun run = CommandRun.execute(directory, CANCEL + " --idempotency-key " + RETURN_KEY);

    assertBalance(1000);
    assertThat(run.exitCode()).as("exit code of the cancel: %s", run.errorOutput()).isZero();
    for (String journal : List.of(" --journal @standby", "")) {
      consortium.runJson(1, SUBMIT_XML + journal + CALLER);
      assertThat(consortium.runJson(0, CANCEL + journal + " --all").get("transfers")).isEmpty();
    }
    assertBalance(1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsACancelledReturnUntilItsNewKeyIsDecided(boolean isPaid) throws IOException {
    writePendingReturn();
    consortium.runJson(0, CANCEL + " 0");
    String newKey = reserveReturnOnStandby();

    consortium.runJson(3, CANCEL + " --all");
    consortium.runJson(3, CANCEL + " --all");

    try (ClientRuntime runtime = createRuntime();
        GatewayClient standby = openClient(runtime, 1, "bank0/gateway.key", "standby")) {
      (isPaid ? standby.submit(newKey, RETURN_TRANSFER) : standby.cancelReservedKey(newKey))
          .getFinal()
          .join();
    }
    consortium.runJson(isPaid ? 1 : 0, CANCEL + " --all");
    assertThat(consortium.runJson(0, CANCEL + " --all").get("transfers")).isEmpty();
  }

  @Test
  void cancelsTheNewKeyOfAReturnThatWasRejectedAsReserved() throws IOException {
    writeReturn("FIRST");
    writePendingReturn();
    String newKey = reserveReturnOnStandby();
    consortium.runJson(1, SUBMIT_XML + CALLER);

    consortium.runJson(0, CANCEL + " --all");

    try (ClientRuntime runtime = createRuntime();
        GatewayClient standby = openClient(runtime, 1, "bank0/gateway.key", "standby")) {
      assertThat(standby.submit(newKey, RETURN_TRANSFER).getFinal().join().getOutcome())
          .isEqualTo(SubmissionResult.Kind.CANCELLED);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cancelsAReservedFormerKeyOnlyForTheMessageWithItsAlias(boolean hasAlias) throws IOException {
    writeReturn("FIRST");
    writePendingReturn();
    try (ClientRuntime runtime = createRuntime();
        GatewayClient standby = openClient(runtime, 1, "bank0/gateway.key", "standby")) {
      UUID alias = UUID.nameUUIDFromBytes(("alias:" + RETURN_KEY).getBytes(StandardCharsets.UTF_8));
      for (Operation reservation :
          List.of(
              standby.createReservation("alias:" + computeNewReturnKey(), alias, false),
              standby.createReservation(RETURN_KEY, RETURN_TRANSFER.reference(), true))) {
        standby.submit(reservation).getFinal().join();
      }
    }
    writeReturn(hasAlias ? "FIRST" : "SECOND");
    consortium.stopNode("bank3");
    runUntilEntryIsSaved(SUBMIT_XML + CALLER, "standby");
    consortium.startNode("bank3");

    assertThat(consortium.runJson(0, CANCEL + " --journal @standby --all").get("transfers"))
        .hasSize(hasAlias ? 1 : 0);

    writeReturn("FIRST");
    consortium.runJson(hasAlias ? 1 : 0, SUBMIT_XML + CALLER);
    assertBalance(hasAlias ? 1000 : 750);
  }

  @Test
  void reportsAnAmbiguousPendingTransferAsNotCancelled() throws IOException {
    writeAmbiguousPendingReturn();

    assertThat(consortium.runJson(1, CANCEL + " --all").at("/transfers/0/error").asString())
        .contains("May be paid", "sequence number 0");
  }

  @Test
  void reportsAPaidTransferAgainAfterACancelWithAnUnknownOutcome() throws IOException {
    writePendingReturn();
    consortium.runJson(0, CANCEL + " 0");
    String newKey = reserveReturnOnStandby();
    var transfer =
        new Operation.Transfer(
            RETURN_TRANSFER.debitAccount(), RETURN_TRANSFER.creditAccount(), 1, new UUID(1, 1));
    try (ClientRuntime runtime = createRuntime();
        GatewayClient standby = openClient(runtime, 1, "bank0/gateway.key", "standby");
        ClientJournal journal = openJournal("bank0/gateway.key.journal", Retention.DEFAULT)) {
      EntryContent content = standby.submit("paid", transfer).getFinal().join().receipt().content();
      journal.appendEntry(
          new JournalEntry("paid", content, false, null, null, null, JournalEntry.NOT_FINAL)
              .withId(journal.allocateId()),
          () -> {});
    }
    consortium.runJson(3, CANCEL + " --all");
    consortium.runJson(3, CANCEL + " --all");
    consortium.runJson(0, CANCEL + " --journal @standby --idempotency-key " + newKey);

    assertThat(consortium.runJson(1, CANCEL + " --all").findValuesAsString("outcome"))
        .containsOnlyOnce("APPLIED");
    assertThat(consortium.runJson(0, CANCEL + " --all").get("transfers")).isEmpty();

    Files.writeString(directory.resolve("bank0/gateway.key.journal/uncancelled-transfers"), "[1]");
    consortium.assertError(3, CANCEL + " --all", "uncancelled-transfers is corrupt");
  }

  @Test
  void reportsAnAmbiguousPendingReturnAsPending() throws IOException {
    writeAmbiguousPendingReturn();
    writeReturn("FIRST");
    assertThat(consortium.runJson(0, "transfer pending" + CALLER).get("transfers")).hasSize(1);

    consortium.runJson(3, SUBMIT_XML + CALLER);

    assertThat(readStatuses()).extracting(PaymentTransaction110::getTxSts).containsExactly("PDNG");
    assertBalance(750);
  }

  private void writeAmbiguousPendingReturn() throws IOException {
    try (ClientRuntime runtime = createRuntime();
        GatewayClient other = openClient(runtime, 1, "bank0/gateway.key", "other");
        ClientJournal journal = openJournal("bank0/gateway.key.journal", Retention.DEFAULT)) {
      journal.appendEntry(
          JournalEntry.importReceipt(
                  other.submit(RETURN_KEY, RETURN_TRANSFER).getFinal().join().receipt(),
                  System.currentTimeMillis())
              .withFlag(JournalEntry.UNKNOWN_SENDER_FLAG),
          () -> {});
      EntryContent content = new EntryContent(GATEWAY_ID, 1, RETURN_TRANSFER);
      journal.appendEntry(
          new JournalEntry(RETURN_KEY, content, false, null, null, null, JournalEntry.NOT_FINAL)
              .withFlag(JournalEntry.RELEASED_FLAG),
          () -> {});
    }
  }

  @Test
  void cancelsNoReservedReturnOfAnotherMessage() throws IOException {
    reserveReturnOnStandby();
    writeReturn("SECOND");
    consortium.runJson(1, SUBMIT_XML + CALLER);

    assertThat(consortium.runJson(0, CANCEL + " --all").get("transfers")).isEmpty();

    writeReturn("FIRST");
    consortium.runJson(0, SUBMIT_XML + " --journal @standby" + CALLER);
  }

  /** Version 0.2.0 stored no MsgId, so nothing tells a second return from a repeat. */
  @Test
  @ExpectedFailure("exit code of the unpaid second return")
  void rejectsASecondReturnAfterThePreviousReleaseHasPaidTheFirst() throws IOException {
    try (ClientRuntime runtime = createRuntime();
        GatewayClient client =
            openClient(runtime, 1, "bank0/gateway.key", "bank0/gateway.key.journal")) {
      client.submit(RETURN_KEY, RETURN_TRANSFER).getFinal().join();
    }
    writeReturn("SECOND");

    CommandRun run = CommandRun.execute(directory, SUBMIT_XML + CALLER);

    assertBalance(750);
    assertThat(run.exitCode()).as("exit code of the unpaid second return").isNotZero();
  }

  @Test
  void paysTheOtherRowsOfAFileWithAnAmbiguousReference() throws IOException {
    try (ClientRuntime runtime = createRuntime();
        GatewayClient other = openClient(runtime, 1, "bank0/gateway.key", "other");
        ClientJournal journal = openJournal("bank0/gateway.key.journal", Retention.DEFAULT)) {
      // The comparison of a converted journal with the log stores such an entry.
      journal.appendEntry(
          JournalEntry.importReceipt(
                  other.submit("a", RETURN_TRANSFER).getFinal().join().receipt(),
                  System.currentTimeMillis())
              .withFlag(JournalEntry.UNKNOWN_SENDER_FLAG),
          () -> {});
    }
    String reference = RETURN_TRANSFER.reference().toString();
    String row = "%s,%s,0,BANKDEF1,0,2.50,EUR\n";
    Files.writeString(
        directory.resolve("file.csv"),
        "reference," + HEADER + row.formatted(reference, "a") + row.formatted(REFERENCE, "b"));
    writeReturn("FIRST");

    for (String command :
        List.of(
            SUBMIT_CSV,
            SUBMIT_XML + CALLER,
            SUBMIT_REFERENCE.replace(REFERENCE, reference) + "a")) {
      CommandRun run = CommandRun.execute(directory, command);

      assertThat(run.exitCode()).as(run.errorOutput()).isEqualTo(3);
      assertThat(run.errorOutput())
          .contains("was paid with sequence number 0")
          .doesNotContain("different transfer");
    }
    assertThat(directory.resolve("file.csv.results.csv")).content().contains("a,PDNG", "b,ACSC");
    assertThat(readStatuses()).extracting(PaymentTransaction110::getTxSts).containsExactly("PDNG");
    assertBalance(500);
  }

  @Test
  void refusesAPaidReferenceWhoseNewestTransferIsRejected() throws IOException {
    try (ClientRuntime runtime = createRuntime();
        GatewayClient client =
            openClient(runtime, 1, "bank0/gateway.key", "bank0/gateway.key.journal")) {
      for (long amount : new long[] {100, 9900}) {
        Operation transfer =
            new Operation.Transfer(
                RETURN_TRANSFER.debitAccount(),
                RETURN_TRANSFER.creditAccount(),
                amount,
                UUID.fromString(REFERENCE));
        client.submit("part-" + amount, transfer).getFinal().join();
      }
    }

    consortium.assertError(1, SUBMIT_REFERENCE + "third", "was paid under another id");

    assertBalance(900);
  }

  @Test
  void sendsNoPendingKeyWhoseStatedReferenceAnotherKeyHolds() throws IOException {
    writePendingReturn();
    try (ClientRuntime runtime = createRuntime();
        GatewayClient standby = openClient(runtime, 1, "bank0/gateway.key", "standby")) {
      standby
          .submit(standby.createReservation("second", RETURN_TRANSFER.reference(), false))
          .getFinal()
          .join();
    }
    String submit = SUBMIT_REFERENCE.replace(REFERENCE, RETURN_TRANSFER.reference().toString());

    consortium.assertError(3, submit + RETURN_KEY, "is reserved for another id");

    consortium.runJson(0, submit + "second --journal @standby");
    consortium.assertError(1, submit + RETURN_KEY, "was paid under another id");
    assertBalance(750);
  }

  @Test
  void reportsNoOutcomeForTheSequenceNumberOfAReservation() throws IOException {
    interruptAfterReservation("first");

    for (String journal : List.of("", "", " --journal @standby")) {
      assertThat(consortium.runJson(3, CANCEL + " 0" + journal).toString())
          .contains("has a reservation")
          .doesNotContain("APPLIED");
    }
    consortium.runJson(0, SUBMIT_REFERENCE + "first");
    long sequence = consortium.runJson(0, SUBMIT_REFERENCE + "first").get("sequence").asLong();
    assertThat(
            consortium
                .runJson(3, CANCEL + " 0 " + sequence)
                .get("transfers")
                .findValuesAsString("outcome"))
        .containsExactly("UNKNOWN", "APPLIED");
  }

  @Test
  void reservesNothingForARefusedFile() throws IOException {
    String header = "reference," + HEADER;
    String otherReference = REFERENCE.replace("eb63", "0000");
    String row = "%s,%s,0,BANKDEF1,0,1,EUR\n";
    Path file = directory.resolve("file.csv");
    Files.writeString(file, header + row.formatted("", "paid"));
    consortium.runJson(0, SUBMIT_CSV);
    interruptAfterReservation("first");

    Files.writeString(
        file, header + row.formatted(otherReference, "a") + ",paid,0,BANKDEF1,0,2,EUR\n");
    consortium.assertError(1, SUBMIT_CSV, "was used for a different transfer");
    Files.writeString(
        file, header + row.formatted(otherReference, "b") + row.formatted(REFERENCE, "c"));
    consortium.assertError(1, SUBMIT_CSV, "of \"c\" is reserved for another id");

    Files.writeString(file, header + row.formatted(otherReference, "d"));
    consortium.runJson(0, SUBMIT_CSV);
    assertBalance(800);
  }

  @Test
  void keepsAReservationAfterTheFailureOfAKeyThatNeverHeldIt() throws IOException {
    interruptAfterReservation("holder");
    assertThat(submitReservation(1, "bank0/gateway.key", "other", UUID.fromString(REFERENCE)))
        .isEqualTo(SubmissionResult.Kind.REJECTED);
    consortium.runJson(
        1,
        "transfer submit --from 0:0 --to 1:0 --amount 9900 --timeout 120 --idempotency-key other"
            + CALLER);

    consortium.assertError(1, SUBMIT_REFERENCE + "third", "is reserved for another id");

    consortium.runJson(0, SUBMIT_REFERENCE + "holder");
  }

  @Test
  @ExpectedFailure("is reserved for another id")
  void paysTheReferenceOfAFailedKeyThatHasLeftTheRetention() throws IOException {
    String lateOption = " --not-after 2020-01-01T00:00Z";
    String journal = createJournalWithoutFailedHolder(lateOption);

    CommandRun run = CommandRun.execute(directory, SUBMIT_REFERENCE + "second" + journal);

    // Another failure of the holder frees the reference.
    CommandRun.execute(directory, SUBMIT_REFERENCE + "first" + lateOption + journal);
    assertThat(CommandRun.execute(directory, SUBMIT_REFERENCE + "second" + journal).exitCode())
        .isZero();
    assertThat(run.exitCode()).as(run.errorOutput()).isZero();
  }

  @Test
  @ExpectedFailure("of \"c\" is reserved for another id")
  void keepsNoReservationOfAFileThatTheLedgerRefuses() throws IOException {
    String submit = SUBMIT_CSV + createJournalWithoutFailedHolder(" --not-after 2020-01-01T00:00Z");
    String header = "reference," + HEADER;
    String otherReference = REFERENCE.replace("eb63", "0000");
    String row = "%s,%s,0,BANKDEF1,0,1,EUR\n";
    Path file = directory.resolve("file.csv");
    Files.writeString(
        file, header + row.formatted(otherReference, "a") + row.formatted(REFERENCE, "b"));
    consortium.assertError(1, submit, "of \"b\" is reserved for another id");
    Files.writeString(file, header + row.formatted(otherReference, "c"));

    CommandRun run = CommandRun.execute(directory, submit);

    assertThat(run.exitCode()).as(run.errorOutput()).isZero();
  }

  /**
   * Makes the holder of {@link #REFERENCE} fail by {@code lateOption}, and returns the options of a
   * journal whose retention excludes that failure.
   */
  private String createJournalWithoutFailedHolder(String lateOption) throws IOException {
    consortium.runJson(1, SUBMIT_REFERENCE + "first" + lateOption);
    writeCsv(
        IntStream.range(0, 10)
            .mapToObj(index -> "row" + index + ",1,BANKDEF1,0,0.01,EUR\n")
            .collect(Collectors.joining()));
    consortium.runJson(0, SUBMIT_CSV);
    openJournal("standby", new Retention(Duration.ofDays(1), 5)).close();
    return " --journal @standby --first-sequence 13";
  }

  @Test
  void rejectsNoUetrBecauseOfAPendingTransferWithoutAReservation() throws IOException {
    writePendingTransfer("library");
    writeReturn("FIRST");

    CommandRun run = CommandRun.execute(directory, SUBMIT_XML.replace("120", "3") + CALLER);

    assertThat(readStatuses()).extracting(PaymentTransaction110::getTxSts).containsExactly("PDNG");
    assertThat(run.exitCode()).isEqualTo(3);
    assertBalance(1000);
    consortium.runJson(
        0, SUBMIT_REFERENCE.replace(REFERENCE, RETURN_TRANSFER.reference().toString()) + "library");
    consortium.runJson(1, SUBMIT_XML + CALLER);
    assertRejectedAsDuplicate();
  }

  @Test
  void paysNoRowOnAStandbyThatWasRejectedBecauseOfACancelledTransfer() throws IOException {
    writePendingTransfer("library");
    writeReturn("FIRST");
    consortium.runJson(0, CANCEL + " --idempotency-key library");
    for (int runIndex = 0; runIndex < 2; runIndex++) {
      consortium.runJson(1, SUBMIT_XML + CALLER);
      assertThat(directory.resolve("file.xml.results.csv")).content().contains("DUPLICATE_UETR");
    }

    CommandRun.execute(directory, SUBMIT_XML + CALLER + " --journal @standby");

    assertThat(readStatuses()).extracting(PaymentTransaction110::getTxSts).containsExactly("RJCT");
    assertBalance(1000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", REFERENCE})
  void refusesARejectedIdWithAnotherAmountOnAStandby(String reference) throws IOException {
    String content = "reference," + HEADER + reference + ",a,0,BANKDEF1,0,99,EUR\n";
    String submitOnStandby = SUBMIT_CSV + " --journal @standby";
    Path file = Files.writeString(directory.resolve("file.csv"), content);
    consortium.runJson(1, SUBMIT_CSV);

    Files.writeString(file, content.replace(",99,", ",1,") + ",b,0,BANKDEF1,0,1,EUR\n");
    consortium.assertError(1, submitOnStandby, "was used for a different");

    assertBalance(1000);
    Files.writeString(file, content);
    assertThat(consortium.runJson(1, submitOnStandby).get("repeated_count").asInt()).isOne();
  }

  @Test
  void refusesARejectedReturnWithAnotherAmountOnAStandby() throws IOException {
    String submitOnStandby = SUBMIT_XML + CALLER + " --journal @standby";
    writeReturn("FIRST");
    Path file = directory.resolve("file.xml");
    String rejectedMessage = Files.readString(file).replace("2.50", "99.00");
    Files.writeString(file, rejectedMessage);
    consortium.runJson(1, SUBMIT_XML + CALLER);

    writeReturn("FIRST");
    consortium.assertError(1, submitOnStandby, "was used for a different");

    Files.writeString(file, rejectedMessage);
    assertThat(consortium.runJson(1, submitOnStandby).get("repeated_count").asInt()).isOne();
  }

  @Test
  @ExpectedFailure("error for the changed amount")
  void refusesACancelledIdWithAnotherAmountOnAStandby() throws IOException {
    String content = "not_after," + HEADER + "2020-01-01T00:00Z,a,0,BANKDEF1,0,2,EUR\n";
    Path file = Files.writeString(directory.resolve("file.csv"), content);
    consortium.runJson(1, SUBMIT_CSV);
    Files.writeString(file, content.replace(",2,", ",1,"));

    CommandRun run = CommandRun.execute(directory, SUBMIT_CSV + " --journal @standby");

    assertBalance(1000);
    assertThat(run.errorOutput())
        .as("error for the changed amount")
        .contains("was used for a different");
  }

  @Test
  void paysNoTransactionThatWasRejectedBeforeItsUetrWasReserved() throws IOException {
    // "gateway limit" reads a checkpoint, which this final payment guarantees.
    writeCsv("a,1,BANKDEF1,0,1,EUR\n");
    consortium.runJson(0, SUBMIT_CSV);
    setGatewayRole("read-only");
    writeTransactionsWithOneUetr("FIRST", "SECOND");
    consortium.runJson(3, SUBMIT_XML + CALLER);
    String firstStatus = readStatuses().getLast().getTxSts();
    setGatewayRole("funding");
    writeTransactionsWithOneUetr("SECOND");

    CommandRun.execute(directory, SUBMIT_XML + CALLER);

    List<String> statuses = List.of(firstStatus, readStatuses().getLast().getTxSts());
    assertBalance(statuses.contains("ACSC") ? 750 : 1000);
    assertThat(statuses)
        .as("statuses of the second transaction: %s", statuses)
        .isIn(List.of("PDNG", "ACSC"), List.of("RJCT", "RJCT"));
  }

  @Test
  void reportsAnAmbiguousTransferAsNotCancelledAfterACancelByKey() throws IOException {
    writeAmbiguousPendingReturn();
    String cancelByKey = CANCEL + " --idempotency-key " + RETURN_KEY;

    List<Integer> exitCodes = new ArrayList<>();
    for (String command : List.of(cancelByKey, cancelByKey, CANCEL + " --all")) {
      exitCodes.add(CommandRun.execute(directory, command).exitCode());
    }

    assertBalance(750);
    assertThat(exitCodes).as("exit codes of the cancels: %s", exitCodes).contains(1);
  }

  @Test
  void refusesARejectedIdWithAnotherAmountAfterACancelOnAStandby() {
    String submit = SUBMIT_REFERENCE + "first";
    String journalOption = " --journal @standby";
    JsonNode rejection = consortium.runJson(1, submit.replace("--amount 250", "--amount 9900"));
    assertThat(rejection.get("outcome").asString()).isEqualTo("REJECTED");
    CommandRun.execute(directory, CANCEL + " --idempotency-key first" + journalOption);

    CommandRun run = CommandRun.execute(directory, submit + journalOption);

    assertBalance(1000);
    assertThat(run.exitCode()).as(run.errorOutput()).isOne();
    assertThat(run.errorOutput())
        .as("error for the changed amount")
        .contains("was used for a different");
  }

  @Test
  void rejectsADuplicateUetrAgainIfThePreviousReleaseLeftItsFirstRowPending() throws IOException {
    writeTransactionsWithOneUetr("FIRST", "SECOND");
    writePendingTransfer(computeTransactionKey("FIRST"), createUetrTransfer(250));

    consortium.runJson(1, SUBMIT_XML + CALLER);

    assertThat(readStatuses().getFirst().getTxSts()).isEqualTo("ACSC");
    String duplicateStatus = readStatuses().getLast().getTxSts();
    writeTransactionsWithOneUetr("FIRST");
    assertThat(consortium.runJson(0, SUBMIT_XML + CALLER).get("repeated_count").asInt()).isOne();
    assertBalance(750);
    assertThat(duplicateStatus)
        .as("status of the duplicate transaction: %s", duplicateStatus)
        .isEqualTo("RJCT");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void paysNoDuplicateOfAFailedTransferThroughAnotherGateway(boolean isCancelled)
      throws IOException {
    String secondCaller = addSecondGateway();
    if (isCancelled) {
      writePendingTransfer("library", createUetrTransfer(100));
      consortium.runJson(0, CANCEL + " --idempotency-key library");
    } else {
      assertThat(submitLibraryTransfer("library", 9900)).isEqualTo(SubmissionResult.Kind.REJECTED);
    }
    writeTransactionsWithOneUetr("FIRST");

    for (String caller : List.of(CALLER, secondCaller, CALLER)) {
      consortium.runJson(1, SUBMIT_XML + caller);
      assertReasonCodes("AM05");
    }

    assertThat(submitLibraryTransfer("retry", 100)).isEqualTo(SubmissionResult.Kind.APPLIED);
    assertBalance(900);
  }

  @Test
  void paysNoRejectedDuplicateThatHasReservedItsUetr() throws IOException {
    submitReservation(
        1, "bank0/gateway.key", computeTransactionKey("SECOND"), UUID.fromString(REFERENCE));
    writeTransactionsWithOneUetr("FIRST", "SECOND");
    consortium.runJson(1, SUBMIT_XML + CALLER);
    assertReasonCodes("AM05", "AM05");
    writeTransactionsWithOneUetr("SECOND");

    consortium.runJson(1, SUBMIT_XML + CALLER);

    assertBalance(1000);
  }

  @Test
  void completesTheTombstoneOfAnInterruptedRun() throws IOException {
    String secondCaller = addSecondGateway();
    assertThat(submitLibraryTransfer("library", 9900)).isEqualTo(SubmissionResult.Kind.REJECTED);
    try (ClientRuntime runtime = createRuntime();
        GatewayClient standby = openClient(runtime, 1, "bank0/gateway.key", "standby")) {
      standby.cancelKey("tombstone:" + REFERENCE, RETURN_TRANSFER).getFinal().join();
    }
    writeTransactionsWithOneUetr("FIRST");

    for (String caller : List.of(CALLER, secondCaller)) {
      consortium.runJson(1, SUBMIT_XML + caller);
      assertReasonCodes("AM05");
    }

    assertThat(submitLibraryTransfer("retry", 100)).isEqualTo(SubmissionResult.Kind.APPLIED);
  }

  @Test
  void attributesNoConcurrentPaymentToATombstone() throws IOException, InterruptedException {
    assertThat(submitLibraryTransfer("library", 9900)).isEqualTo(SubmissionResult.Kind.REJECTED);
    submitReservation(1, "bank0/gateway.key", "holder", RETURN_TRANSFER.reference());
    List<Payment> payments =
        List.of(
            createUetrPayment("duplicate", createUetrTransfer(250)),
            createUetrPayment("reserved", RETURN_TRANSFER));
    WaitOptions wait = CommandLine.populateCommand(new WaitOptions(), "--timeout", "120");
    try (ClientRuntime runtime = createRuntime();
        GatewayClient application = openClient(runtime, 1, "bank0/gateway.key", "application");
        GatewayClient client = openClient(runtime, 1, "bank0/gateway.key", "files")) {
      // The second row's refusal is reported after the journal check, and before the tombstone.
      Reservations reservations =
          new Reservations(
              client,
              wait,
              message -> {
                if (message.contains("reserved for another")) {
                  application.submit("retry", createUetrTransfer(100)).getFinal().join();
                }
              });
      PaymentRun run =
          new PaymentRun(client, payments, _ -> Map.of(), reservations, wait.getTimeout(), _ -> {});
      wait.awaitSubmissions(run.listSubmissions(), _ -> {});

      assertThat(run.listResults().getFirst())
          .isEqualTo(
              new PaymentResult.Unsent(payments.getFirst(), PaymentResult.Cause.DUPLICATE_UETR));
      assertBalance(900);
    }

    assertThat(submitLibraryTransfer("retry", 100)).isEqualTo(SubmissionResult.Kind.APPLIED);
    assertBalance(900);
  }

  @Test
  void reportsOnAStandbyAChangedRepeatWithoutAReservationAsPending() throws IOException {
    assertThat(submitLibraryTransfer(computeTransactionKey("FIRST"), 100))
        .isEqualTo(SubmissionResult.Kind.APPLIED);
    writeTransactionsWithOneUetr("DUPLICATE");
    consortium.runJson(1, SUBMIT_XML + CALLER);
    assertReasonCodes("AM05");
    writeTransactionsWithOneUetr("OTHER", "FIRST");
    Path file = directory.resolve("file.xml");
    Files.writeString(
        file,
        Files.readString(file).replaceFirst(REFERENCE, "11111111-1111-4111-8111-111111111111"));

    for (int runIndex = 0; runIndex < 2; runIndex++) {
      Files.delete(directory.resolve("file.xml.pacs002.xml"));
      CommandRun run = CommandRun.execute(directory, SUBMIT_XML + CALLER + " --journal @standby");

      assertThat(readStatuses())
          .extracting(PaymentTransaction110::getTxSts)
          .containsExactly("ACSC", "PDNG");
      assertThat(run.exitCode()).isEqualTo(3);
      assertThat(run.errorOutput()).contains("with sequence number 0");
      assertBalance(650);
    }
  }

  /** The log has no key for the payment, so a standby cannot exclude a changed repeat. */
  @Test
  @ExpectedFailure("expected: 1\n but was: 3")
  void rejectsOnAStandbyAUetrThatWasPaidWithoutAReservation() throws IOException {
    assertThat(submitLibraryTransfer("library", 100)).isEqualTo(SubmissionResult.Kind.APPLIED);
    writeTransactionsWithOneUetr("FIRST");

    for (String options : List.of("", " --journal @standby", " --journal @standby")) {
      consortium.runJson(1, SUBMIT_XML + CALLER + options);
      assertReasonCodes("AM05");
      Files.delete(directory.resolve("file.xml.pacs002.xml"));
    }

    assertBalance(900);
  }

  @Test
  void refusesOnAStandbyAChangedAmountOfAReservedTransaction() throws IOException {
    writeTransactionsWithOneUetr("FIRST");
    consortium.runJson(0, SUBMIT_XML + CALLER);
    Path file = directory.resolve("file.xml");
    Files.writeString(file, Files.readString(file).replace("2.50", "2.60"));

    consortium.assertError(
        1, SUBMIT_XML + CALLER + " --journal @standby", "was used for a different transfer");
  }

  @Test
  void repeatsTheReasonOfADuplicateThatHasReservedItsUetr() throws IOException {
    submitReservation(
        1, "bank0/gateway.key", computeTransactionKey("SECOND"), UUID.fromString(REFERENCE));
    writeTransactionsWithOneUetr("FIRST", "SECOND");

    for (String caller : List.of(CALLER, CALLER, CALLER + " --journal @standby")) {
      consortium.runJson(1, SUBMIT_XML + caller);
      assertReasonCodes("AM05", "AM05");
    }
  }

  @Test
  @ExpectedFailure("DS02")
  void repeatsTheReasonOfACancelledDuplicateInAnotherMessage() throws IOException {
    submitReservation(
        1, "bank0/gateway.key", computeTransactionKey("SECOND"), UUID.fromString(REFERENCE));
    writeTransactionsWithOneUetr("FIRST", "SECOND");
    consortium.runJson(1, SUBMIT_XML + CALLER);
    writeTransactionsWithOneUetr("SECOND");

    consortium.runJson(1, SUBMIT_XML + CALLER);

    assertReasonCodes("AM05");
  }

  @Test
  void reportsTheCauseWhenAStoppedClientRefusesASubmission() throws IOException {
    try (ClientRuntime runtime = createRuntime()) {
      GatewayClient client = openClient(runtime, 1, "bank0/gateway.key", "journal");
      client.close();
      @CommandLine.Command(name = "submit")
      class SubmitCommand extends BaseCommand {
        @Override
        public Integer call() {
          client.submit("a", RETURN_TRANSFER);
          return 0;
        }
      }
      StringWriter errorOutput = new StringWriter();

      int exitCode =
          CommandRunner.createCommandLine(new SubmitCommand())
              .setErr(new PrintWriter(errorOutput))
              .execute();

      assertThat(errorOutput.toString().strip())
          .isEqualTo("submit: the client is closed; entries that were sent may still execute");
      assertThat(exitCode).isEqualTo(3);
    }
  }

  @Test
  void sendsNothingFromAFileThatExceedsTheHeap() throws Exception {
    writeCsv(
        IntStream.range(0, 60_000)
            .mapToObj(index -> "row" + index + ",0,BANKDEF1,0,0.01,EUR\n")
            .collect(Collectors.joining()));

    CommandRun run = CommandRun.executeInProcess(directory, 80, SUBMIT_CSV);

    assertThat(consortium.runJson(0, "account get 0:0" + CALLER).get("balance").asString())
        .isEqualTo("1000");
    assertThat(run.errorOutput()).contains("60000 transfers need a heap of");
    assertThat(run.exitCode()).isEqualTo(3);
  }

  private ClientRuntime createRuntime() throws IOException {
    return new ClientRuntime(Documents.readAnchor(directory.resolve("genesis.json")));
  }

  private ClientJournal openJournal(String name, Retention retention) throws IOException {
    try (ClientRuntime runtime = createRuntime()) {
      return ClientJournal.open(
          directory.resolve(name), runtime.getHistory().getChainId(), GATEWAY_ID, retention);
    }
  }

  private GatewayClient openClient(
      ClientRuntime runtime, int gatewayIndex, String keyFile, String journal) throws IOException {
    return GatewayClient.builder(
            runtime,
            new Credentials(
                Ids.createGatewayId(0, gatewayIndex), KeyFiles.read(directory.resolve(keyFile))))
        .setJournalDirectory(directory.resolve(journal))
        .setResumePending(false)
        .open();
  }

  private static PaymentResult runPayment(
      GatewayClient client, Payment payment, PaymentRun.LogSearch logSearch)
      throws InterruptedException {
    WaitOptions wait = CommandLine.populateCommand(new WaitOptions(), "--timeout", "120");
    PaymentRun run =
        new PaymentRun(
            client,
            List.of(payment),
            logSearch,
            new Reservations(client, wait, _ -> {}),
            wait.getTimeout(),
            _ -> {});
    wait.awaitSubmissions(run.listSubmissions(), _ -> {});
    return run.listResults().getFirst();
  }

  /** Reserves {@code reference} as a UETR, through the default journal of {@code keyFile}. */
  private SubmissionResult.Kind submitReservation(
      int gatewayIndex, String keyFile, String idempotencyKey, UUID reference) throws IOException {
    try (ClientRuntime runtime = createRuntime();
        GatewayClient client = openClient(runtime, gatewayIndex, keyFile, keyFile + ".journal")) {
      return client
          .submit(client.createReservation(idempotencyKey, reference, /* isOnlyAttempt= */ true))
          .getFinal()
          .join()
          .getOutcome();
    }
  }

  /** Leaves an applied reservation of {@link #REFERENCE}, and no transfer. */
  private void interruptAfterReservation(String idempotencyKey) throws IOException {
    consortium.stopNode("bank3");
    runUntilEntryIsSaved(SUBMIT_REFERENCE + idempotencyKey, "bank0/gateway.key.journal");
    consortium.startNode("bank3");
    consortium.waitUntilSigning(0, TestConsortium.BANK_COUNT);
  }

  /** Repeats {@code command} with a short timeout while no block becomes final. */
  private void runUntilEntryIsSaved(String command, String journalName) throws IOException {
    boolean isEntrySaved = false;
    while (!isEntrySaved) {
      consortium.runJson(3, command.replace("120", "3") + " --journal @" + journalName);
      try (ClientJournal journal = openJournal(journalName, Retention.DEFAULT)) {
        isEntrySaved =
            journal.listOpenEntries().stream().anyMatch(entry -> entry.receipt() != null);
      }
    }
  }

  /** Stores {@link #RETURN_TRANSFER} as version 0.2.0 left it in an outage: without reservation. */
  private void writePendingReturn() throws IOException {
    writePendingTransfer(RETURN_KEY);
  }

  private void writePendingTransfer(String key) throws IOException {
    writePendingTransfer(key, RETURN_TRANSFER);
  }

  private void writePendingTransfer(String key, Operation.Transfer transfer) throws IOException {
    try (ClientJournal journal = openJournal("bank0/gateway.key.journal", Retention.DEFAULT)) {
      EntryContent content = new EntryContent(GATEWAY_ID, 0, transfer);
      journal.appendEntry(
          new JournalEntry(key, content, false, null, null, null, JournalEntry.NOT_FINAL),
          () -> {});
    }
  }

  /** Returns the key of the return of the message FIRST. */
  private static String computeNewReturnKey() {
    String keyText = "FIRST\0\0ORDER-9\0TRANSACTION-9\0TRANSACTION-9\0" + RETURNED_UETR;
    return "pacs.004:" + Digest.compute(keyText.getBytes(StandardCharsets.UTF_8)).toHex();
  }

  /** Reserves the return of the message FIRST in the journal "standby", and returns its key. */
  private String reserveReturnOnStandby() throws IOException {
    String newKey = computeNewReturnKey();
    try (ClientRuntime runtime = createRuntime();
        GatewayClient standby = openClient(runtime, 1, "bank0/gateway.key", "standby")) {
      standby
          .submit(standby.createReservation(newKey, RETURN_TRANSFER.reference(), true))
          .getFinal()
          .join();
    }
    return newKey;
  }

  private boolean isFirstEntrySaved(String caller) {
    return CommandRun.execute(directory, "transfer get 0 --timeout 1 --json" + caller)
        .parseOutput()
        .path("finality")
        .asString("")
        .equals("SAVED");
  }

  /** The replicas are in the same state if a crash has lost the payment's final certificate. */
  private void payUetrWithoutFinality() throws IOException {
    consortium.stopNode("bank3");
    try (ClientRuntime runtime = createRuntime();
        GatewayClient client = openClient(runtime, 1, "bank0/gateway.key", "standby")) {
      client.submit("library", createUetrTransfer(100)).getSaved().join();
    }
    writeTransactionsWithOneUetr("FIRST");
  }

  private void assertBalance(long expectedBalance) {
    assertThat(consortium.runJson(0, "account get 0:0 --proof" + CALLER).get("balance").asLong())
        .isEqualTo(expectedBalance);
  }

  private String addSecondGateway() throws IOException {
    consortium.generateKey("bank0/second.key");
    consortium.runJson(
        0,
        "gateway add 0:2 --public-key @bank0/second.key --admin-key @bank0/admin.key --timeout 120"
            + TestConsortium.GENESIS);
    return TestConsortium.GENESIS + " --gateway 0:2 --key @bank0/second.key";
  }

  /** A return of 2.50 EUR that has OrgnlUETR and no RtrId. */
  private void writeReturn(String messageId) throws IOException {
    Files.writeString(
        directory.resolve("accounts.csv"), "bic,currency,index\nBANKDEF0,EUR,0\nBANKDEF1,EUR,0\n");
    Files.writeString(
        directory.resolve("file.xml"),
        Files.readString(Path.of("../examples/payment-files/pacs.004.xml"))
            .replace("TESTZZZ000", "BANKDEF")
            .replace("USD", "EUR")
            .replace("75.25", "2.50")
            .replace("RETURNS-0001", messageId)
            .replace("<RtrId>RETURN-1</RtrId>", ""));
  }

  /** Writes a pacs.008 with 2.50 EUR and the UETR {@link #REFERENCE} for each EndToEndId. */
  private void writeTransactionsWithOneUetr(String... endToEndIds) throws IOException {
    Files.writeString(
        directory.resolve("accounts.csv"), "bic,currency,index\nBANKDEF0,EUR,0\nBANKDEF1,EUR,0\n");
    String example =
        Files.readString(Path.of("../examples/payment-files/pacs.008.xml"))
            .replace("TESTZZZ000", "BANKDEF")
            .replace("USD", "EUR")
            .replace("1250.50", "2.50")
            .replace("<NbOfTxs>2", "<NbOfTxs>" + endToEndIds.length)
            .replaceFirst("<TtlIntrBkSttlmAmt.*", "")
            .replaceFirst("<UETR>[^<]*", "<UETR>" + REFERENCE);
    int start = example.indexOf("<CdtTrfTxInf>");
    String transaction = example.substring(start, example.lastIndexOf("<CdtTrfTxInf>"));
    StringBuilder message = new StringBuilder(example.substring(0, start));
    for (String endToEndId : endToEndIds) {
      message.append(transaction.replace("INVOICE-17", endToEndId));
    }
    Files.writeString(directory.resolve("file.xml"), message + "</FIToFICstmrCdtTrf></Document>");
  }

  /** Returns the key of a transaction of {@link #writeTransactionsWithOneUetr}. */
  private static String computeTransactionKey(String endToEndId) {
    String keyText = "\0INSTRUCTION-1\0" + endToEndId + "\0\0" + REFERENCE;
    return "pacs.008:" + Digest.compute(keyText.getBytes(StandardCharsets.UTF_8)).toHex();
  }

  private static Payment createUetrPayment(String id, Operation.Transfer transfer) {
    return new Payment(
        id,
        id,
        null,
        transfer,
        Currency.getInstance("EUR"),
        new Payment.Identification(null, id, null, transfer.reference().toString()));
  }

  private static Operation.Transfer createUetrTransfer(long amount) {
    return new Operation.Transfer(
        RETURN_TRANSFER.debitAccount(),
        RETURN_TRANSFER.creditAccount(),
        amount,
        UUID.fromString(REFERENCE));
  }

  /** Submits a transfer with {@link #REFERENCE} and no reservation. */
  private SubmissionResult.Kind submitLibraryTransfer(String idempotencyKey, long amount)
      throws IOException {
    try (ClientRuntime runtime = createRuntime();
        GatewayClient client =
            openClient(runtime, 1, "bank0/gateway.key", "bank0/gateway.key.journal")) {
      return client
          .submit(idempotencyKey, createUetrTransfer(amount))
          .getFinal()
          .join()
          .getOutcome();
    }
  }

  private void assertReasonCodes(String... expectedCodes) throws IOException {
    assertThat(readStatuses())
        .extracting(status -> status.getStsRsnInf().getFirst().getRsn().getCd())
        .containsExactly(expectedCodes);
  }

  private void setGatewayRole(String role) {
    consortium.runJson(
        0,
        "gateway limit 0:1 --admin-key @bank0/admin.key --wait final --timeout 120 --role "
            + role
            + TestConsortium.GENESIS);
  }

  private void prepareEpochChange() {
    consortium.runJson(
        0,
        "proposal create committee-change --keep-seats --output @change.json"
            + TestConsortium.GENESIS);
    consortium.signProposal("change.json", 0, 1, 2, 3);
  }

  /** Starts the prepared epoch an hour before {@code time}. */
  private void lowerBlockTime(Instant time) throws IOException {
    FallenBlockTimeTest.restartWithClocks(consortium, time.minus(Duration.ofHours(1)));
    consortium.runJson(
        0, "proposal submit @change.json --force --timeout 120" + TestConsortium.GENESIS);
    FallenBlockTimeTest.waitForFinalTime(consortium, time::isAfter);
  }

  private void setCreationTime(Instant time) throws IOException {
    Path file = directory.resolve("file.xml");
    Files.writeString(
        file, Files.readString(file).replaceFirst("<CreDtTm>[^<]*", "<CreDtTm>" + time));
  }

  /** The journal or the search must find the payment, which may lack a reservation. */
  private void assertRejectedAsDuplicate() throws IOException {
    assertRejectedWithReason("DUPLICATE_UETR");
  }

  private void assertRejectedWithReason(String reason) throws IOException {
    assertThat(directory.resolve("file.xml.results.csv")).content().contains(reason);
    assertThat(readStatuses().getFirst().getStsRsnInf().getFirst().getRsn().getCd())
        .isEqualTo("AM05");
    assertThat(consortium.runJson(0, "account get 0:0 --proof" + CALLER).get("balance").asString())
        .isEqualTo("750");
  }

  private void writeCsv(String rows) throws IOException {
    Files.writeString(directory.resolve("file.csv"), HEADER + rows);
  }

  private List<PaymentTransaction110> readStatuses() throws IOException {
    return MxPacs00200110.parse(Files.readString(directory.resolve("file.xml.pacs002.xml")))
        .getFIToFIPmtStsRpt()
        .getTxInfAndSts();
  }
}
