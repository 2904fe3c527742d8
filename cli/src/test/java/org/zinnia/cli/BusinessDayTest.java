package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import javax.xml.transform.stream.StreamSource;
import javax.xml.validation.SchemaFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xml.sax.SAXException;
import tools.jackson.databind.JsonNode;

/** Bank 0 pays before, within and after a range. Its accounts open with 10.00 EUR. */
@Timeout(600)
class BusinessDayTest {
  private static final String REFERENCE = "eb6305c9-1f7f-49de-aed0-16487c27b42d";

  /** One response of the replica has at most 256 pages of 512 accounts. */
  private static final int LARGE_ACCOUNT_COUNT = 256 * 512 + 600;

  @TempDir static Path directory;
  private static TestConsortium banks;
  private static String startTime;
  private static String endTime;
  private static String range;

  @BeforeAll
  static void makePayments() throws IOException {
    banks = new TestConsortium(directory);
    banks.createDraft();
    Path accounts = directory.resolve("accounts.csv");
    Files.writeString(
        accounts,
        TestConsortium.getBic(3) + ",2," + (LARGE_ACCOUNT_COUNT - 2) + ",EUR,1\n",
        StandardOpenOption.APPEND);
    Files.delete(directory.resolve("draft.json"));
    banks.runJson(
        0,
        "genesis create --name test --accounts @accounts.csv --gateways @gateways.csv --output @draft.json"
            + TestConsortium.formatEach("@bank%d/member.json", 0, 1, 2, 3));
    banks.startChainFromDraft();
    submitTransfer(0, "--from 0:0 --to 1:0 --amount 1");
    submitTransfer(0, "--from 0:0 --to 1:0 --amount 20 --reference " + REFERENCE);
    submitTransfer(1, "--from 1:0 --to 0:1 --amount 300");
    submitTransfer(0, "--from 0:1 --to 0:0 --amount 4");
    submitTransfer(0, "--from 0:0 --to 2:0 --amount 50");
    List<String> times =
        banks.runJson(0, "account statement 0:0" + formatCaller(0)).findValuesAsString("time");
    startTime = times.get(1);
    endTime = times.get(3);
    range = " --from " + startTime + " --to " + endTime;
  }

  @AfterAll
  static void stopChain() throws IOException {
    banks.close();
  }

  @Test
  void writesARangeOfAllAccountsAsCsv() {
    List<String> rows =
        runCommand("account statement --format csv" + range + formatCaller(0))
            .lines()
            .skip(1)
            .map(line -> line.split(",", -1))
            .map(cells -> String.join(" ", cells[1], cells[3], cells[5], cells[7]).strip())
            .toList();

    assertThat(rows)
        .containsExactly(
            "0 OPENING 999",
            "0 TRANSFER 979 -20",
            "0 TRANSFER 983 4",
            "0 CLOSING 983",
            "1 OPENING 1000",
            "1 TRANSFER 1300 300",
            "1 TRANSFER 1296 -4",
            "1 CLOSING 1296");
  }

  @Test
  void writesARangeAsCamt053() throws IOException, SAXException {
    String xml = runCommand("account statement --format camt.053" + range + formatCaller(0));

    assertThat(xml)
        .containsSubsequence(
            "<FrDtTm>" + startTime,
            "<ToDtTm>" + endTime,
            "<Id>0:0<",
            "OPBD",
            ">9.99<",
            "CLBD",
            ">9.83<",
            ">0.20</Amt><CdtDbtInd>DBIT",
            "<UETR>" + REFERENCE,
            "<Id>0:1<",
            "OPBD",
            ">10.00<",
            "CLBD",
            ">12.96<");
    String schemaDirectory = System.getProperty("zinnia.iso20022.schemas");
    if (schemaDirectory != null) {
      SchemaFactory.newDefaultInstance()
          .newSchema(Path.of(schemaDirectory, "camt.053.001.08.xsd").toFile())
          .newValidator()
          .validate(new StreamSource(new StringReader(xml)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--format text", "--format csv", "--format camt.053", "--json"})
  void namesTheReplicaThatTheBalancesTrust(String formatOption) {
    CommandRun run =
        CommandRun.execute(
            directory, "account statement 0:0 --replica 2 " + formatOption + formatCaller(0));

    assertThat(formatOption.endsWith("csv") ? run.errorOutput() : run.output())
        .contains("computed back", "trust the replica of bank 2 not to omit a transfer");
  }

  @Test
  void opensTheNextRangeWithTheClosingBalance() {
    JsonNode first =
        banks.runJson(0, "account statement" + range + formatCaller(0)).at("/statements/0");
    String next = "account statement 0:0 --from " + endTime + " --to 2999-01-01" + formatCaller(0);
    JsonNode second = banks.runJson(0, next);
    CommandRun unfinished = CommandRun.execute(directory, next + " --format camt.053");

    assertThat(first.get("transfers")).hasSize(2);
    assertThat(second.get("opening_height")).isEqualTo(first.get("closing_height"));
    assertThat(second.get("opening_balance")).isEqualTo(first.get("closing_balance"));
    assertThat(second.findValuesAsString("amount")).containsExactly("-50");
    assertThat(unfinished.errorOutput()).contains("ends before --to");
    assertThat(unfinished.output()).contains(">9.33<").doesNotContain("2999-");
    assertThat(runCommand("account statement" + range + formatCaller(0)))
        .containsSubsequence("0:0", "999", REFERENCE, "0:1", "1296");
  }

  @Test
  void listsAccountsFromSeveralResponses() {
    assertThat(banks.runJson(0, "account list" + formatCaller(0)).findValuesAsString("balance"))
        .containsExactly("933", "1296");

    List<String> rows =
        runCommand("account list" + formatCaller(3))
            .lines()
            .filter(line -> line.startsWith("3:"))
            .toList();

    assertThat(rows.size()).isEqualTo(LARGE_ACCOUNT_COUNT);
    assertThat(rows.getLast()).startsWith("3:" + (LARGE_ACCOUNT_COUNT - 1) + " ");
  }

  @Test
  void takesTheCurrencyOfAReceiptFromTheOpeningOfItsAccount() {
    String create = "account create 2:7 --currency EUR --admin-key @bank2/admin.key";
    String sequence =
        banks.runJson(0, create + TestConsortium.GENESIS).at("/entries/0/sequence").asString();
    banks.runJson(
        0, "transfer get " + sequence + " --sender 2:0 --receipt @opening.json" + formatCaller(2));
    submitTransfer(2, "--from 2:1 --to 2:7 --amount 125 --receipt @credit.json");

    assertThat(
            banks
                .runJson(0, "verify @credit.json @opening.json" + TestConsortium.GENESIS)
                .get("findings")
                .toString())
        .contains("125 minor units of EUR (1.25 EUR), as", "opening.json shows");
  }

  @Test
  void findsATransferForItsPayerAndPayeeOnly() {
    String find = "transfer find " + REFERENCE;

    JsonNode received = banks.runJson(0, find + " --receipts @found" + formatCaller(1));

    assertThat(received.findValuesAsString("amount")).containsExactly("20");
    assertThat(banks.runJson(0, find + range + formatCaller(0)).findValuesAsString("to"))
        .containsExactly("1:0");
    assertThat(
            banks
                .runJson(
                    0,
                    "verify "
                        + received.at("/transfers/0/receipt_file").asString()
                        + TestConsortium.GENESIS)
                .get("finality")
                .asString())
        .isEqualTo("FINAL");
    banks.assertError(3, find + formatCaller(2), "no transfer with the reference");
    banks.assertError(
        3, find + " --to " + startTime + formatCaller(0), "no transfer with the reference");
  }

  @ParameterizedTest
  @CsvSource({
    "--from 2027-01-07T18:00, 2, with an offset",
    "--from 2027-01-08 --to 2027-01-07, 1, is not before --to",
    "--from 2999-01-01, 3, is final yet",
    "--from 2027-01-07 --after-height 1, 2, exclude each other",
    "--format pdf, 2, camt.053"
  })
  void refusesAnInvalidRequest(String options, int expectedExitCode, String expectedMessage) {
    banks.assertError(
        expectedExitCode, "account statement " + options + formatCaller(0), expectedMessage);
  }

  /** Waits until a later block is final, so that the next transfer has a later time. */
  private static void submitTransfer(int bank, String options) {
    banks.runJson(0, "transfer submit --timeout 120 " + options + formatCaller(bank));
    long height = banks.getHost("bank0").getStatus().committedTip().height();
    TestConsortium.waitUntil(
        () -> banks.getHost("bank0").getStatus().finality().height() > height + 1);
  }

  private static String runCommand(String arguments) {
    CommandRun run = CommandRun.execute(directory, arguments);
    assertThat(run.exitCode()).as(run.errorOutput()).isZero();
    return run.output();
  }

  private static String formatCaller(int bank) {
    return TestConsortium.GENESIS
        + TestConsortium.formatEach("--gateway %d:1 --key @bank%d/gateway.key", bank);
  }
}
