package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.PayingBank.ADMIN;
import static org.zinnia.cli.PayingBank.CALLER;
import static org.zinnia.cli.PayingBank.XML;
import static org.zinnia.cli.TestConsortium.CREATED_AT;
import static org.zinnia.cli.TestConsortium.GENESIS;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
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
import org.zinnia.protocol.hash.Digest;

/** Bank 0 returns payments of bank 1 with pacs.004 messages. */
@Timeout(600)
class ReturnTest {
  private static final String SUBMIT = "transfer submit" + XML;
  static final String UETR = "3f2b8c1e-5d47-4a96-b0c3-7e19d6a4f825";
  private static final String BANK_1 = GENESIS + " --gateway 1:1 --key @bank1/gateway.key";

  /** The key that version 0.2.0 gave the return of {@link #createReturn}, for any MsgId. */
  static final String FORMER_KEY =
      "pacs.004:"
          + Digest.compute(
                  ("\0\0ORDER-9\0TRANSACTION-9\0TRANSACTION-9\0" + UETR)
                      .getBytes(StandardCharsets.UTF_8))
              .toHex();

  private static final String SUBMIT_FORMER_KEY =
      "transfer submit --from 0:0 --to 1:0 --amount 250 --timeout 120 --reference %s --idempotency-key %s%s"
          .formatted(Payment.deriveReturnReference(UUID.fromString(UETR)), FORMER_KEY, CALLER);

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

  @Test
  void refusesAReturnUnlessItsOriginalWasPaidToThisBankAndIsNoSmaller() throws IOException {
    bank.writeMessage(createReturn("FIRST", "2.50"));
    banks.assertError(1, SUBMIT + CALLER, "has no original");
    // A rejected original, one of another payer, and one that this bank has sent.
    payUetr(1, 1, "1:0", "0:0", 9900);
    payUetr(0, 2, "2:0", "0:0", 300);
    payUetr(0, 0, "0:0", "1:0", 300);
    banks.assertError(1, SUBMIT + CALLER, "has no original");
    banks.assertError(1, SUBMIT + " --dry-run" + CALLER, "has no original");

    payUetr(0, 1, "1:0", "0:1", 250);
    bank.writeMessage(createReturn("FIRST", "2.51"));
    banks.assertError(1, SUBMIT + CALLER, "of 2.51 EUR exceeds its original payment of 2.50");
    bank.assertBalance(1000);

    bank.writeMessage(createReturn("FIRST", "2.50"));
    banks.runJson(0, SUBMIT + CALLER);
    bank.assertBalance(750);
    assertThat(banks.runJson(0, "transfer find --return " + UETR + BANK_1).findValuesAsString("to"))
        .containsExactly("1:0");
  }

  @Test
  void refusesAReturnOfAPaymentToAnotherBank() throws IOException {
    payUetr(0, 1, "1:0", "2:0", 300);
    bank.writeMessage(createReturn("FIRST", "2.50"));

    banks.assertError(1, SUBMIT + CALLER, "has no original");
  }

  @Test
  void refusesAReturnInAnotherCurrency() throws IOException {
    receiveOriginal();
    banks.runJson(0, "account create 0:7 --currency JPY" + ADMIN);
    bank.writeMessage(createReturn("FIRST", "250").replace("EUR", "JPY"));
    Files.writeString(
        directory.resolve("settlement.csv"),
        "bic,currency,index\nBANKDEF0,JPY,7\nBANKDEF1,JPY,7\n");

    banks.assertError(1, SUBMIT + CALLER, "0:1 in JPY, but the account is in EUR");
  }

  @Test
  void sendsNoReturnWhileItsOriginalIsNotFinal() throws IOException {
    banks.stopNode("bank3");
    banks.runJson(
        0,
        "transfer submit --from 1:0 --to 0:1 --amount 300 --wait saved --timeout 120 --reference "
            + UETR
            + BANK_1);
    bank.writeMessage(createReturn("FIRST", "2.50"));

    banks.runJson(3, SUBMIT.replace("120", "1") + " --wait saved" + CALLER);

    bank.assertStatuses("PDNG");
    bank.assertBalance(1000);
    banks.startNode("bank3");
    assertThat(banks.runJson(0, SUBMIT + CALLER).get("repeated_count").asInt()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"2.50", "0.50"})
  void reportsASecondReturnAsADuplicateThroughEachGateway(String secondAmount) throws IOException {
    List<String> callers = List.of(CALLER, bank.addSecondGateway(), CALLER);
    receiveOriginal();

    for (String caller : callers) {
      bank.writeMessage(createReturn("FIRST", "2.50"));
      banks.runJson(0, SUBMIT + caller);
      bank.writeMessage(createReturn("SECOND", secondAmount));
      banks.runJson(1, SUBMIT + caller);
      bank.assertStatuses("RJCT AM05");
      String comparison = secondAmount.equals("2.50") ? "SAME_VALUES" : "OTHER_VALUES";
      assertThat(bank.readTransactionStatuses().getFirst().getStsRsnInf().getFirst().getAddtlInf())
          .endsWith(comparison);
      assertThat(directory.resolve("file.xml.results.csv")).content().endsWith(comparison + "\n");
    }
    bank.assertBalance(750);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void paysOneOfTwoConcurrentReturnsOfAnOriginal(boolean hasUetr) throws IOException {
    String secondCaller = bank.addSecondGateway();
    String message = createReturn("FIRST", "2.50");
    if (hasUetr) {
      receiveOriginal();
    } else {
      receiveOriginalWithoutUetr("<TxId>TRANSACTION-9</TxId>");
      message = message.replaceFirst("<OrgnlUETR>.*", "");
    }
    bank.writeMessage(message);
    Files.writeString(directory.resolve("other.xml"), message.replace("FIRST", "SECOND"));

    assertThat(
            bank.runConcurrently(SUBMIT + CALLER, SUBMIT.replace("@file", "@other") + secondCaller))
        .containsExactlyInAnyOrder(0, 1);
    bank.assertBalance(hasUetr ? 750 : 1050);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void findsAnOriginalWithoutAUetrByItsIdentifiers(boolean hasTransactionId) throws IOException {
    receiveOriginalWithoutUetr(hasTransactionId ? "<TxId>TRANSACTION-9</TxId>" : "");
    String message =
        createReturn("FIRST", "2.50")
            .replaceFirst("<OrgnlUETR>.*", "")
            .replaceFirst("<OrgnlTxId>.*", hasTransactionId ? "$0" : "");

    bank.writeMessage(message.replace("ORDER-9", "ORDER-10"));
    banks.assertError(1, SUBMIT + CALLER, "has no original");
    bank.writeMessage(message.replace("2.50", "3.01"));
    banks.assertError(1, SUBMIT + CALLER, "exceeds its original payment of 3.00");
    bank.writeMessage(message);
    banks.runJson(0, SUBMIT + CALLER);
    banks.runJson(0, SUBMIT + CALLER);
    bank.writeMessage(message.replace("<OrgnlEndToEndId>", "<RtrId>R</RtrId><OrgnlEndToEndId>"));
    banks.runJson(1, SUBMIT + CALLER);

    bank.assertStatuses("RJCT AM05");
    bank.assertBalance(1050);
  }

  @Test
  void returnsAnOriginalAgainAfterTheFirstReturnHasFailed() throws IOException {
    receiveOriginal();
    bank.writeMessage(createReturn("FIRST", "2.50"));
    banks.runJson(0, "transfer cancel" + XML + CALLER);
    banks.runJson(1, SUBMIT + CALLER);
    bank.assertStatuses("RJCT DS02");

    bank.writeMessage(createReturn("SECOND", "2.50"));
    banks.runJson(0, SUBMIT + CALLER);

    bank.assertBalance(750);
  }

  /** Its first key equals the former key of the second message. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sendsTheRetryOfAFailedReturnWhoseIdEqualsTheOriginalTransactionId(boolean isCancelled)
      throws IOException {
    receiveOriginal();
    if (isCancelled) {
      banks.runJson(0, "transfer cancel --idempotency-key " + FORMER_KEY + CREATED_AT + CALLER);
    } else {
      banks.runJson(1, SUBMIT_FORMER_KEY.replace("--to 1:0", "--to 1:77"));
    }
    bank.writeMessage(createReturn("RETRY", "2.50"));

    banks.runJson(0, SUBMIT + CALLER);

    bank.assertBalance(750);
  }

  @Test
  void reportsADuplicateAfterAPaidReturnWhoseIdEqualsTheOriginalTransactionId() throws IOException {
    receiveOriginal();
    banks.runJson(0, SUBMIT_FORMER_KEY);
    bank.writeMessage(createReturn("SECOND", "2.50"));

    banks.runJson(1, SUBMIT + CALLER);

    bank.assertStatuses("RJCT AM05");
    bank.assertBalance(750);
  }

  @Test
  void repeatsAReturnWhoseIdEqualsTheOriginalTransactionId() throws IOException {
    receiveOriginal();
    bank.writeMessage(
        createReturn("FIRST", "2.50")
            .replace("<OrgnlEndToEndId>", "<RtrId>TRANSACTION-9</RtrId><OrgnlEndToEndId>"));
    banks.runJson(0, SUBMIT + CALLER);

    assertThat(banks.runJson(0, SUBMIT + CALLER).get("repeated_count").asInt()).isOne();
    bank.assertBalance(750);
  }

  @Test
  void rejectsASecondReturnAfterTheFirstWasPaidUnderItsFormerKey() throws IOException {
    Instant earlierTime = Instant.now().minus(Duration.ofHours(1));
    banks.runJson(
        0, "proposal create committee-change --keep-seats --output @change.json" + GENESIS);
    banks.signProposal("change.json", 0, 1, 2, 3);
    FallenBlockTimeTest.restartWithClocks(banks, earlierTime.minus(Duration.ofHours(1)));
    banks.runJson(0, "proposal submit @change.json --force --timeout 120" + GENESIS);
    FallenBlockTimeTest.waitForFinalTime(banks, earlierTime::isAfter);
    receiveOriginal();
    banks.runJson(0, SUBMIT_FORMER_KEY);

    for (String message :
        List.of(
            createReturn("LATER", "2.50")
                .replaceFirst("<CreDtTm>[^<]*", "<CreDtTm>" + Instant.now()),
            createReturn("SMALLER", "0.50"))) {
      bank.writeMessage(message);
      banks.runJson(1, SUBMIT + CALLER);
      bank.assertStatuses("RJCT AM05");
    }
    bank.assertBalance(750);
  }

  @Test
  void reportsAReturnAsPaidUnderItsNewKeyAfterItsFormerKeyIsCancelled() throws IOException {
    receiveOriginal();
    bank.writeMessage(createReturn("FIRST", "2.50"));
    banks.runJson(0, SUBMIT + CALLER);
    banks.runJson(0, "transfer cancel --idempotency-key " + FORMER_KEY + CALLER);

    banks.runJson(0, SUBMIT + CALLER);

    bank.assertBalance(750);
  }

  /** Bank 1 pays 3.00 EUR to account 0:1. */
  private void receiveOriginal() {
    payUetr(0, 1, "1:0", "0:1", 300);
  }

  /** Bank 1 pays 3.00 EUR to account 0:0, with the identifiers that the example return names. */
  private void receiveOriginalWithoutUetr(String transactionId) throws IOException {
    bank.writeMessage(
        PayingBank.createMessageWithOneUetr("ORDER-9")
            .replace("CUSTOMER-0001", "OUTGOING-0042")
            .replaceFirst("<InstrId>.*", "")
            .replaceFirst("<UETR>.*", transactionId)
            .replace("2.50", "3.00")
            .replaceFirst("(<CdtrAgt>.*)BANKDEF1", "$1BANKDEF0")
            .replaceFirst("(<DbtrAgt>.*)BANKDEF0", "$1BANKDEF1"));
    banks.runJson(0, SUBMIT + BANK_1);
  }

  private void payUetr(int expectedExitCode, int payingBank, String from, String to, int amount) {
    banks.runJson(
        expectedExitCode,
        "transfer submit --from %s --to %s --amount %d --timeout 120 --reference %s%s"
                .formatted(from, to, amount, UETR, GENESIS)
            + TestConsortium.formatEach("--gateway %d:1 --key @bank%d/gateway.key", payingBank));
  }

  /** Returns a pacs.004 from account 0:0 that has OrgnlUETR and no RtrId. */
  static String createReturn(String messageId, String amount) throws IOException {
    return PayingBank.readExample("pacs.004.xml")
        .replace("75.25", amount)
        .replace("RETURNS-0001", messageId)
        .replace("<RtrId>RETURN-1</RtrId>", "");
  }
}
