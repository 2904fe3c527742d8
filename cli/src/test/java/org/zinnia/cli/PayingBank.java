package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.TestConsortium.GENESIS;

import com.prowidesoftware.swift.model.mx.MxPacs00200110;
import com.prowidesoftware.swift.model.mx.dic.PaymentTransaction110;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The payment files and gateways of bank 0, whose accounts 0 and 1 open with 10.00 EUR. */
record PayingBank(TestConsortium banks, Path directory) {
  static final String CALLER = GENESIS + " --gateway 0:1 --key @bank0/gateway.key";
  static final String ADMIN = " --admin-key @bank0/admin.key" + GENESIS;
  static final String CSV = " @file.csv --timeout 120";
  static final String XML = " @file.xml --settlement-accounts @settlement.csv --timeout 120";
  static final String HEADER = "id,debit_index,credit_bic,credit_index,amount,currency\n";
  static final String REFERENCE = "eb6305c9-1f7f-49de-aed0-16487c27b42d";

  /** Registers gateway 0:2, and returns its options. */
  String addSecondGateway() throws IOException {
    banks.generateKey("bank0/second.key");
    banks.runJson(0, "gateway add 0:2 --public-key @bank0/second.key --timeout 120" + ADMIN);
    return GENESIS + " --gateway 0:2 --key @bank0/second.key";
  }

  void writeCsv(String text) throws IOException {
    Files.writeString(directory.resolve("file.csv"), text);
  }

  void writeMessage(String text) throws IOException {
    Files.writeString(
        directory.resolve("settlement.csv"),
        "bic,currency,index\nBANKDEF0,EUR,0\nBANKDEF1,EUR,0\nBANKDEF2,EUR,0\n");
    Files.writeString(directory.resolve("file.xml"), text);
  }

  /** Returns an example message with this consortium's BICs and currency. */
  static String readExample(String name) throws IOException {
    return Files.readString(Path.of("../examples/payment-files", name))
        .replace("TESTZZZ000", "BANKDEF")
        .replace("USD", "EUR");
  }

  /** Returns a pacs.008 that pays bank 1 2.50 EUR with {@link #REFERENCE} for each EndToEndId. */
  static String createMessageWithOneUetr(String... endToEndIds) throws IOException {
    String example =
        readExample("pacs.008.xml")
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
    return message + "</FIToFICstmrCdtTrf></Document>";
  }

  /** Runs file commands at once, each with its own output files, and returns their exit codes. */
  List<Integer> runConcurrently(String... commands) {
    String outputs = "--results @results%d.csv --status-report @report%d.xml";
    return IntStream.range(0, commands.length)
        .mapToObj(index -> commands[index] + TestConsortium.formatEach(outputs, index))
        .map(
            command ->
                CompletableFuture.supplyAsync(
                    () -> CommandRun.execute(directory, command), Thread.ofPlatform()::start))
        .toList()
        .stream()
        .map(run -> run.join().exitCode())
        .toList();
  }

  List<PaymentTransaction110> readTransactionStatuses() throws IOException {
    return MxPacs00200110.parse(Files.readString(directory.resolve("file.xml.pacs002.xml")))
        .getFIToFIPmtStsRpt()
        .getTxInfAndSts();
  }

  /** Each of {@code expected} is a status, with a space and its reason code if it has one. */
  void assertStatuses(String... expected) throws IOException {
    assertThat(readTransactionStatuses())
        .extracting(
            status ->
                status.getStsRsnInf().isEmpty()
                    ? status.getTxSts()
                    : status.getTxSts() + " " + status.getStsRsnInf().getFirst().getRsn().getCd())
        .containsExactly(expected);
  }

  void assertBalance(long expected) {
    String asAdmin = GENESIS + " --gateway 0:0 --key @bank0/admin.key";
    assertThat(banks.runJson(0, "account get 0:0" + asAdmin).get("balance").asLong())
        .isEqualTo(expected);
  }
}
