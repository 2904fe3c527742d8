package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.TestConsortium.GENESIS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.cli.payment.Payment;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.client.journal.Retention;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.testing.ExpectedFailure;
import tools.jackson.databind.JsonNode;

/** Pays from account 0:0, which has 10.00 EUR, through more than one journal or attempt. */
@Timeout(300)
class JournalCommandsTest {
  private static final String CALLER = GENESIS + " --gateway 0:1 --key @bank0/gateway.key";
  private static final String ADMIN = " --admin-key @bank0/admin.key" + GENESIS;
  private static final String SUBMIT_FILE = "transfer submit @file.csv" + CALLER;
  private static final String SUBMIT_ONE =
      "transfer submit --from 0:0 --to 1:0 --amount 8" + CALLER + " --idempotency-key ";

  @TempDir Path directory;
  private TestConsortium banks;

  @BeforeEach
  void startChain() throws IOException {
    banks = new TestConsortium(directory);
    banks.startChain();
    Files.writeString(
        directory.resolve("file.csv"),
        """
        id,debit_index,credit_bic,credit_index,amount,currency
        a,0,BANKDEF1,0,0.01,EUR
        b,0,BANKDEF1,0,0.02,EUR
        c,0,BANKDEF1,0,0.04,EUR
        """);
  }

  @AfterEach
  void stopChain() throws IOException {
    banks.close();
  }

  @Test
  void paysNothingTwiceThroughAnEmptyOrOutdatedJournal() {
    banks.runJson(0, SUBMIT_FILE);

    assertThat(banks.runJson(0, SUBMIT_FILE + " --journal @standby").get("repeated_count").asInt())
        .isEqualTo(3);
    banks.runJson(0, SUBMIT_ONE + "order --journal @standby");
    assertThat(banks.runJson(0, SUBMIT_ONE + "order").get("sequence").asString()).isEqualTo("3");
    assertBalance(1000 - 7 - 8);

    banks.assertError(1, "transfer cancel 4" + CALLER, "never assigned");
    banks.runJson(0, "transfer cancel 4 --first-sequence 5" + CALLER);
    banks.assertError(3, SUBMIT_ONE + "next --journal @standby", "--first-sequence 5");
    banks.runJson(0, SUBMIT_ONE + "next --journal @standby --first-sequence 5");
    assertBalance(1000 - 7 - 16);
  }

  @Test
  void reportsAPendingTransferThatExecutedBeforeCancellingAll() throws IOException {
    writeNumberedRows();
    banks.runJson(0, SUBMIT_FILE + " --journal @standby");

    assertThat(banks.runJson(1, "transfer cancel --all" + CALLER).findValuesAsString("outcome"))
        .containsExactly("APPLIED", "APPLIED", "APPLIED");
  }

  @Test
  void reportsAReferenceThatIsPaidWithOtherValuesWhenCancellingAll() throws IOException {
    writeNumberedRows();
    banks.runJson(0, SUBMIT_ONE + "a --journal @standby");

    JsonNode result = banks.runJson(1, "transfer cancel --all" + CALLER);
    assertThat(result.at("/transfers/0/error").asString()).contains("different operation");
    assertThat(result.findValuesAsString("outcome")).endsWith("CANCELLED", "CANCELLED");
    assertBalance(1000 - 8);
  }

  /** The corrupt file aborts the first run after its client has finished the paid transfer. */
  @Test
  void reportsAPaidTransferAfterAnAbortedCancel() throws IOException {
    writePendingTransfer(directory, "bank0/gateway.key", "a", 8);
    banks.runJson(0, SUBMIT_ONE + "a --journal @standby");
    Path keyFile =
        Files.writeString(directory.resolve("bank0/gateway.key.journal/return-keys"), "corrupt");
    banks.assertError(3, "transfer cancel --all" + CALLER, "remove that line");
    Files.delete(keyFile);

    assertThat(banks.runJson(1, "transfer cancel --all" + CALLER).findValuesAsString("outcome"))
        .containsExactly("APPLIED");
    assertThat(banks.runJson(0, "transfer cancel --all" + CALLER).get("transfers")).isEmpty();
  }

  /** The corrupt file aborts the first run between opening its client and storing its rows. */
  @Test
  @ExpectedFailure("outcomes of cancel --all with exit code 0")
  void reportsAPaidTransferAfterACancelThatStoredNoRow() throws IOException {
    writePendingTransfer(directory, "bank0/gateway.key", "a", 8);
    banks.runJson(0, SUBMIT_ONE + "a --journal @standby");
    Path sequenceFile =
        Files.writeString(
            directory.resolve("bank0/gateway.key.journal/pending-sequences"), "corrupt");
    // If the replicas time out, the client opens before its journal check has finished the key.
    TestConsortium.waitUntil(
        () -> {
          banks.assertError(3, "transfer cancel --all" + CALLER, "remove that line");
          return hasFinalEntry("a");
        });
    Files.delete(sequenceFile);

    assertCancelReportsPayment();
  }

  @Test
  @ExpectedFailure("outcomes of cancel --all with exit code 0")
  void reportsAPaidTransferAfterASubmitOfAnotherKey() throws IOException {
    writePendingTransfer(directory, "bank0/gateway.key", "a", 8);
    banks.runJson(0, SUBMIT_ONE + "a --journal @standby");
    banks.runJson(0, SUBMIT_ONE + "other");

    assertCancelReportsPayment();
  }

  @Test
  void reportsTheStandbysPaymentsInPendingAndInTheNextCancel() throws IOException {
    writePendingTransfer(directory, "bank0/gateway.key", "changed", 1);
    writePendingTransfer(directory, "bank0/gateway.key", "equal", 8);
    banks.runJson(0, SUBMIT_ONE + "equal --journal @standby");
    banks.runJson(0, SUBMIT_ONE + "changed --journal @standby");

    var errorOutput = new StringBuilder();
    TestConsortium.waitUntil(
        () -> {
          CommandRun run = CommandRun.execute(directory, "transfer pending" + CALLER);
          errorOutput.append(run.errorOutput());
          return run.output().contains("No transfer is pending");
        });

    JsonNode result = banks.runJson(1, "transfer cancel --all" + CALLER);
    assertThat(result.findValuesAsString("outcome")).containsExactly("UNKNOWN", "APPLIED");
    assertThat(result.at("/transfers/0/error").asString()).contains("different operation");
    assertThat(errorOutput).contains("different operation");
  }

  @Test
  void reportsNoCancelOfAnotherOrderThatHasTheSameSequence() throws IOException {
    payOnStandbyAfterALateOrder();

    for (String journal : List.of(" --journal @standby", " --journal @third")) {
      banks.runJson(0, SUBMIT_FILE + journal);
      banks.assertError(3, "transfer cancel 0" + CALLER + journal, "--idempotency-key");
      assertThat(
              banks
                  .runJson(3, "transfer cancel 0 2" + CALLER + journal)
                  .findValuesAsString("outcome"))
          .containsExactly("UNKNOWN", "APPLIED");
    }
    assertThat(CommandRun.execute(directory, "transfer get 0" + CALLER).toString())
        .contains("can be another order");
  }

  @Test
  void getsNoFinalFailureForTheFormerSequenceOfAPaidOrder() throws IOException {
    payOnStandbyAfterALateOrder();

    assertThat(CommandRun.execute(directory, "transfer get 0" + CALLER).exitCode())
        .as("exit code for the former number of a paid order")
        .isNotEqualTo(1);
  }

  /** The command has only the number, and the log does not show that two orders had it. */
  @Test
  @ExpectedFailure("exit code without the first journal")
  void getsNoFinalFailureForTheFormerSequenceOfAPaidOrderWithoutItsJournal() throws IOException {
    payOnStandbyAfterALateOrder();
    Files.move(directory.resolve("bank0/gateway.key.journal"), directory.resolve("first"));

    assertThat(CommandRun.execute(directory, "transfer get 0" + CALLER).exitCode())
        .as("exit code without the first journal")
        .isNotEqualTo(1);
  }

  @Test
  void getsNoSuccessForTheFormerSequenceOfAnUnpaidOrder() throws IOException {
    writePendingTransfer(directory, "bank0/gateway.key", "a", 1);
    banks.runJson(0, SUBMIT_ONE + "other --journal @standby");

    JsonNode result = banks.runJson(3, "transfer get 0 --receipt @receipt.json" + CALLER);
    assertThat(result.findValuesAsString("outcome")).containsExactly("UNKNOWN", "APPLIED");
    assertThat(result.get("idempotency_key").asString()).isEqualTo("a");
    assertThat(directory.resolve("receipt.json")).exists();
    banks.runJson(0, "transfer get 0 --journal @standby" + CALLER);
    String getAsAdmin =
        "transfer get 0 --sender 0:1 --gateway 0:0 --key @bank0/admin.key" + GENESIS;
    assertThat(CommandRun.execute(directory, getAsAdmin).toString()).contains("--journal");
    CommandRun compared =
        CommandRun.execute(directory, getAsAdmin + " --journal @bank0/gateway.key.journal");
    assertThat(compared.exitCode()).isEqualTo(3);
    assertThat(compared.toString()).contains("zinnia transfer find").doesNotContain("'submit'");

    // This command records that "a" has lost its sequence number.
    String sequence = banks.runJson(0, SUBMIT_ONE + "next").get("sequence").asString();
    banks.runJson(3, "transfer get 0" + CALLER);
    banks.runJson(0, "transfer get " + sequence + CALLER);

    banks.assertError(3, "transfer get 0 --journal @absent" + CALLER, "cannot read the journal");
    assertThat(directory.resolve("absent")).doesNotExist();
    Files.writeString(directory.resolve("bank0/gateway.key.journal/journal"), "corrupt");
    CommandRun run = CommandRun.execute(directory, "transfer get " + sequence + CALLER);
    assertThat(run.exitCode()).isZero();
    assertThat(run.toString()).contains("the header is corrupt");
  }

  @Test
  void advisesNoSearchForAnOrderWithoutAReference() throws IOException {
    writePendingTransfer(directory, "bank0/gateway.key", "a", 1, new UUID(0, 0));
    banks.runJson(0, SUBMIT_ONE + "other --journal @standby");

    CommandRun run =
        CommandRun.execute(
            directory,
            "transfer get 0 --sender 0:1 --journal @bank0/gateway.key.journal --gateway 0:0 --key @bank0/admin.key"
                + GENESIS);

    assertThat(run.exitCode()).isEqualTo(3);
    assertThat(run.toString()).contains("it has no reference").doesNotContain("transfer find");
  }

  @Test
  void repeatsACancelBySequenceAfterItIsFinal() throws IOException {
    writeNumberedRows();
    banks.runJson(0, "transfer cancel 0" + CALLER);

    banks.runJson(0, "transfer cancel 0 1" + CALLER);
    banks.runJson(0, "transfer cancel 1" + CALLER);

    Files.writeString(directory.resolve("bank0/gateway.key.journal/pending-sequences"), "3 0\n");
    banks.assertError(3, "transfer cancel 1" + CALLER, "remove that line");
  }

  @Test
  void cancelsNothingIfOneSequenceIsSuperseded() throws IOException {
    writePendingTransfer(directory, "bank0/gateway.key", "a", 1);
    banks.runJson(0, SUBMIT_ONE + "other --journal @standby");
    banks.runJson(0, SUBMIT_ONE + "first");
    writePendingTransfer(directory, "bank0/gateway.key", "second", 8);

    banks.assertError(3, "transfer cancel 0 2" + CALLER, "nothing was cancelled");

    banks.runJson(0, SUBMIT_ONE + "second");
    assertBalance(1000 - 24);
  }

  @Test
  void refusesOnAStandbyASecondKeyForAPaidReference() {
    String reference = " --reference eb6305c9-1f7f-49de-aed0-16487c27b42d";
    banks.runJson(0, SUBMIT_ONE + "first" + reference);
    banks.runJson(0, SUBMIT_ONE + "first --journal @standby" + reference);

    banks.assertError(
        1, SUBMIT_ONE + "second --journal @standby" + reference, "paid under another id");
    assertBalance(1000 - 8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sendsOnlyWhatEachCommandNames(boolean hasNumbers) throws IOException {
    if (hasNumbers) {
      writeNumberedRows();
    } else {
      leaveFilePending();
      assertThat(banks.runJson(0, "transfer pending" + CALLER).findValues("sequence"))
          .hasSize(3)
          .allMatch(JsonNode::isNull);
    }

    banks.assertError(
        3, "transfer cancel --idempotency-key unknown" + CALLER, "nothing was cancelled");
    banks.runJson(0, "transfer cancel " + (hasNumbers ? "0" : "--idempotency-key a") + CALLER);
    banks.runJson(0, SUBMIT_ONE + "order");
    assertThat(banks.runJson(0, "transfer pending" + CALLER).findValuesAsString("idempotency_key"))
        .containsExactly("b", "c");
    banks.runJson(1, "transfer cancel 1 99" + CALLER);
    assertThat(banks.runJson(0, "transfer cancel --all" + CALLER).findValuesAsString("outcome"))
        .containsExactly("CANCELLED", "CANCELLED");
    assertThat(banks.runJson(0, "transfer pending" + CALLER).get("transfers")).isEmpty();
    assertThat(banks.runJson(1, SUBMIT_FILE).get("cancelled_count").asInt()).isEqualTo(3);
    assertBalance(1000 - 8);
  }

  @Test
  void callsNoOrderRejectedWhenTheCredentialsAreRefused() throws IOException {
    String asAdmin = " --sender 0:1 --gateway 0:0 --key @bank0/admin.key" + GENESIS;
    banks.runJson(0, SUBMIT_ONE + "paid");
    writeNumberedRows();
    banks.runJson(3, "transfer get 1" + asAdmin);
    banks.runJson(0, "transfer prove-unused 1 --output @early.json" + CALLER);
    assertThat(banks.runJson(0, "verify @early.json" + GENESIS).get("status").asString())
        .isEqualTo("STILL_USABLE");
    banks.runJson(0, "gateway revoke 0:1" + ADMIN);

    for (String command :
        List.of(
            SUBMIT_ONE + "paid",
            SUBMIT_FILE,
            "transfer get 0" + CALLER,
            "transfer prove-unused 1 --output @unused.json" + CALLER,
            "transfer cancel 1" + CALLER)) {
      banks.assertError(3, command, "--sender");
    }
    assertThat(banks.runJson(0, "transfer pending" + CALLER).findValuesAsString("sequence"))
        .containsExactly("1", "2", "3");

    assertThat(banks.runJson(0, "transfer get 0" + asAdmin).get("outcome").asString())
        .isEqualTo("APPLIED");
    TestConsortium.waitUntil(
        () -> CommandRun.execute(directory, "transfer get 1" + asAdmin).exitCode() == 1);
    assertThat(banks.runJson(1, "transfer get 3" + asAdmin).get("reason").asString())
        .isEqualTo("GATEWAY_REVOKED");
    String prove = "transfer prove-unused --output @unused.json" + asAdmin;
    banks.assertError(1, prove + " 0", "is used, with the outcome APPLIED");
    assertThat(banks.runJson(0, prove + " 3").get("status").asString()).isEqualTo("UNUSABLE");
    assertThat(CommandRun.execute(directory, "verify @unused.json" + GENESIS).output())
        .startsWith("VALID unused_sequence: UNUSABLE")
        .contains("Sequence number 3 of gateway 0:1 is unused");
    banks.assertError(1, "gateway revoke 0:7" + ADMIN, "no replica knows gateway 0:7");
  }

  /** The default journal has number 0 for row "a", and the log has a cancel of "late" under it. */
  private void payOnStandbyAfterALateOrder() throws IOException {
    writeNumberedRows();
    banks.runJson(1, SUBMIT_ONE + "late --not-after 2020-01-01T00:00Z --journal @standby");
    banks.runJson(0, SUBMIT_FILE + " --journal @standby");
  }

  /** Leaves the journal of a command that was killed before it sent the file's rows. */
  private void writeNumberedRows() throws IOException {
    writePendingTransfer(directory, "bank0/gateway.key", "a", 1);
    writePendingTransfer(directory, "bank0/gateway.key", "b", 2);
    writePendingTransfer(directory, "bank0/gateway.key", "c", 4);
  }

  /** Stores a transfer from 0:0 to 1:0 under the next number of the default journal of 0:1. */
  static void writePendingTransfer(Path directory, String keyFile, String key, long amount)
      throws IOException {
    writePendingTransfer(
        directory, keyFile, key, amount, Payment.deriveReference(Ids.createGatewayId(0, 1), key));
  }

  static void writePendingTransfer(
      Path directory, String keyFile, String key, long amount, UUID reference) throws IOException {
    int gatewayId = Ids.createGatewayId(0, 1);
    try (var runtime = new ClientRuntime(Documents.readAnchor(directory.resolve("genesis.json")));
        var journal =
            ClientJournal.open(
                directory.resolve(keyFile + ".journal"),
                runtime.getHistory().getChainId(),
                gatewayId,
                Retention.DEFAULT)) {
      var transfer =
          new Operation.Transfer(
              Ids.createAccountId(0, 0), Ids.createAccountId(1, 0), amount, reference);
      var content = new EntryContent(gatewayId, journal.getNextSequence(), transfer);
      journal.appendEntry(
          new JournalEntry(key, content, false, null, null, null, JournalEntry.NOT_FINAL),
          () -> {});
    }
  }

  private boolean hasFinalEntry(String key) {
    try (var journal =
        ClientJournal.open(
            directory.resolve("bank0/gateway.key.journal"),
            Documents.readAnchor(directory.resolve("genesis.json")).getChainId(),
            Ids.createGatewayId(0, 1),
            Retention.DEFAULT)) {
      return journal.findFinalEntry(key) != null;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void assertCancelReportsPayment() {
    CommandRun run = CommandRun.execute(directory, "transfer cancel --all --json" + CALLER);
    assertThat(run.parseOutput().findValuesAsString("outcome"))
        .as("outcomes of cancel --all with exit code %d", run.exitCode())
        .containsExactly("APPLIED");
    assertThat(run.exitCode()).isOne();
  }

  private void leaveFilePending() throws IOException {
    banks.stopNode("bank2");
    banks.stopNode("bank3");
    TestConsortium.waitUntil(() -> banks.streamSigningNodes(0).findAny().isEmpty());
    assertThat(banks.runJson(3, SUBMIT_FILE + " --timeout 1").get("unknown_count").asInt())
        .isEqualTo(3);
    banks.startNode("bank2");
    banks.startNode("bank3");
    banks.waitUntilSigning(0, 4);
  }

  private void assertBalance(long expected) {
    assertThat(banks.runJson(0, "account get 0:0" + CALLER).get("balance").asString())
        .isEqualTo(Long.toString(expected));
  }
}
