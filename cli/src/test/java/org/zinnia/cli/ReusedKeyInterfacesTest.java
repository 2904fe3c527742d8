package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.PayingBank.ADMIN;
import static org.zinnia.cli.PayingBank.CALLER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.cli.payment.Payment;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.OrderTooOldException;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult.Kind;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import tools.jackson.databind.JsonNode;

/** Each key has a first order, and after the retention a later one. */
@Timeout(600)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ReusedKeyInterfacesTest {
  private static final String TOO_OLD = "TOO_OLD";
  private static final String WAIT = "?timeout=120";
  private static final String OPTIONS = " --timeout 120 --json" + CALLER;

  // Accounts of bank 0, by when they have funds.
  private static final int ALWAYS_FUNDED_INDEX = 0;
  private static final int FIRST_FUNDED_INDEX = 1;
  private static final int LATER_FUNDED_INDEX = 2;
  private static final int NEVER_FUNDED_INDEX = 3;

  private enum Interface {
    LIBRARY_LOOKUP,
    LIBRARY_SUBMIT,
    LIBRARY_CANCEL,
    COMMAND_GET,
    COMMAND_SUBMIT,
    COMMAND_CANCEL,
    FILE_SUBMIT,
    FILE_CANCEL,
    HTTP_GET,
    HTTP_PUT,
    HTTP_CANCEL,
    HTTP_ARRAY
  }

  private record KeyOrder(String key, int debitIndex, int amount, Instant createdAt) {
    Operation.Transfer createTransfer() {
      return new Operation.Transfer(
          Ids.createAccountId(0, debitIndex),
          Ids.createAccountId(1, 0),
          amount,
          Payment.NO_REFERENCE);
    }

    String formatJson(String keyField) {
      return HttpCaller.formatOrder(amount, ",\"created_at\":\"" + createdAt + "\"" + keyField)
          .replace("\"0:0\"", "\"0:" + debitIndex + "\"");
    }

    String formatArrayElement() {
      return formatJson(",\"key\":\"" + key + "\"");
    }
  }

  /** {@code firstOutcome} is UNKNOWN for an order that was never sent. */
  private record Reuse(Kind firstOutcome, Kind laterOutcome, boolean hasEqualValues) {
    KeyOrder createOrder(Instant createdAt, boolean isLater) {
      int debitIndex =
          firstOutcome == Kind.REJECTED
              ? (laterOutcome == Kind.REJECTED ? NEVER_FUNDED_INDEX : LATER_FUNDED_INDEX)
              : (laterOutcome == Kind.REJECTED ? FIRST_FUNDED_INDEX : ALWAYS_FUNDED_INDEX);
      return new KeyOrder(
          firstOutcome + "-" + laterOutcome + "-" + hasEqualValues,
          debitIndex,
          isLater && !hasEqualValues ? 2 : 1,
          createdAt);
    }
  }

  private final List<Reuse> reuses = new ArrayList<>();
  private Path directory;
  private TestConsortium banks;
  private ClientRuntime runtime;
  private GatewayClient client;
  private GatewayInstance gateway;
  private HttpCaller caller;
  private Instant firstTime;
  private Instant laterTime;

  @BeforeAll
  void useEachKeyTwice(@TempDir Path temporaryDirectory) throws IOException {
    for (Kind first : List.of(Kind.APPLIED, Kind.REJECTED, Kind.CANCELLED, Kind.UNKNOWN)) {
      for (Kind later : List.of(Kind.APPLIED, Kind.REJECTED, Kind.CANCELLED)) {
        reuses.addAll(List.of(new Reuse(first, later, true), new Reuse(first, later, false)));
      }
    }
    directory = temporaryDirectory;
    banks = new TestConsortium(directory);
    firstTime = Instant.now().minus(Duration.ofHours(12));
    banks.setClocks(firstTime);
    banks.createDraft(RetentionTest.RETENTION);
    banks.startChainFromDraft();
    gateway = new GatewayInstance(directory, "");
    banks.runJson(0, "account create 0:2 --count 2 --currency EUR" + ADMIN);
    runtime = new ClientRuntime(Documents.readGenesis(directory.resolve("genesis.json")));
    Credentials credentials =
        new Credentials(
            Ids.createGatewayId(0, 1), KeyFiles.read(directory.resolve("bank0/gateway.key")));
    client = GatewayClient.builder(runtime, credentials).open();
    executeOrders(firstTime, /* isLater= */ false);
    assertThat(askInterface(Interface.LIBRARY_SUBMIT, createSingleOrder(firstTime)))
        .isEqualTo("APPLIED");

    RetentionTest.forgetPayments(banks, firstTime);
    laterTime = Instant.now();
    FallenBlockTimeTest.advanceClocks(banks, laterTime);
    // The first orders have paid 2 of the opening balance.
    banks.runJson(
        0, "transfer submit --from 0:1 --to 0:2 --amount 998 --created-at " + laterTime + CALLER);
    executeOrders(laterTime, /* isLater= */ true);
    caller = new HttpCaller(gateway.awaitUrl());
  }

  @AfterAll
  void stopChain() throws IOException {
    gateway.close();
    client.close();
    runtime.close();
    banks.close();
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void givesOnlyTheLaterOrderTheResultOfItsKey(Interface api, Reuse reuse) throws IOException {
    assertThat(askInterface(api, reuse.createOrder(firstTime, false))).isEqualTo(TOO_OLD);
    assertThat(askInterface(api, reuse.createOrder(laterTime, true)))
        .isEqualTo(reuse.laterOutcome.name());
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMAND_GET", "HTTP_GET"})
  void saysThatAnExpiredOrderWithoutAnEntryIsTooOld(Interface api) throws IOException {
    assertThat(askInterface(api, new KeyOrder("unsent", 0, 1, firstTime))).isEqualTo(TOO_OLD);
    assertThat(askInterface(api, new KeyOrder("unsent", 0, 1, laterTime))).isIn("", "NOT_FOUND");
  }

  @Test
  void paysANewOrderUnderAForgottenKeyInAnArrayWithAnOldOrder() {
    String body =
        "[%s,%s]"
            .formatted(
                new KeyOrder("unsent", 0, 1, firstTime).formatArrayElement(),
                createSingleOrder(laterTime).formatArrayElement());
    long startHeight = banks.getHost("bank0").getStatus().committedTip().height();

    JsonNode rows = caller.call("POST", "/v1/payments" + WAIT, body).parseBody();

    assertThat(describeJson(rows.get(0))).isEqualTo(TOO_OLD);
    assertThat(describeJson(rows.get(1))).isEqualTo("APPLIED");
    assertThat(rows.get(1).get("height").asLong()).isGreaterThan(startHeight);
  }

  /** The forgotten cancel of a key says nothing about a newer order with that key. */
  @Test
  void refusesToCancelSeveralKeysUnderAnExpiredCreationTime() {
    banks.assertError(
        3,
        "transfer cancel --idempotency-key single --idempotency-key unsent --created-at "
            + firstTime
            + CALLER,
        "cancel each key alone");
  }

  private Stream<Arguments> listCases() {
    return Stream.of(Interface.values())
        .flatMap(api -> reuses.stream().map(reuse -> Arguments.of(api, reuse)));
  }

  /** The key has no other use before the test that names it. */
  private static KeyOrder createSingleOrder(Instant createdAt) {
    return new KeyOrder("single", ALWAYS_FUNDED_INDEX, 1, createdAt);
  }

  private void executeOrders(Instant createdAt, boolean isLater) {
    List<String> expected = new ArrayList<>();
    List<Submission> submissions = new ArrayList<>();
    for (Reuse reuse : reuses) {
      KeyOrder order = reuse.createOrder(createdAt, isLater);
      Kind outcome = isLater ? reuse.laterOutcome : reuse.firstOutcome;
      if (outcome != Kind.UNKNOWN) {
        expected.add(outcome.name());
        submissions.add(
            outcome == Kind.CANCELLED
                ? client.cancel(order.key, createdAt)
                : client.submit(order.key, order.createTransfer(), createdAt));
      }
    }
    assertThat(submissions).map(ReusedKeyInterfacesTest::awaitOutcome).isEqualTo(expected);
  }

  /** Returns the outcome, or the reason for which it is unknown. */
  private String askInterface(Interface api, KeyOrder order) throws IOException {
    String path = "/v1/payments/" + order.key;
    String name = " --idempotency-key %s --created-at %s".formatted(order.key, order.createdAt);
    return switch (api) {
      case LIBRARY_LOOKUP -> {
        PaymentLookup lookup = client.findPayment(order.key, order.createdAt).join();
        yield lookup.isTooOld() && lookup.receipt() == null
            ? TOO_OLD
            : lookup.getResult().getOutcome().name();
      }
      case LIBRARY_SUBMIT ->
          awaitOutcome(client.submit(order.key, order.createTransfer(), order.createdAt));
      case LIBRARY_CANCEL -> awaitOutcome(client.cancel(order.key, order.createdAt));
      case COMMAND_GET -> runCommand("transfer get" + name);
      case COMMAND_SUBMIT ->
          runCommand(
              "transfer submit --from 0:%d --to 1:0 --amount %d%s"
                  .formatted(order.debitIndex, order.amount, name));
      case COMMAND_CANCEL -> runCommand("transfer cancel" + name);
      case FILE_SUBMIT -> runFile("submit", order);
      case FILE_CANCEL -> runFile("cancel", order);
      case HTTP_GET -> callGateway("GET", path + WAIT + "&created_at=" + order.createdAt, "");
      case HTTP_PUT -> callGateway("PUT", path + WAIT, order.formatJson(""));
      case HTTP_CANCEL ->
          callGateway(
              "POST", path + "/cancel" + WAIT, "{\"created_at\":\"" + order.createdAt + "\"}");
      case HTTP_ARRAY ->
          callGateway("POST", "/v1/payments" + WAIT, "[" + order.formatArrayElement() + "]");
    };
  }

  private static String awaitOutcome(Submission submission) {
    try {
      return submission.getFinal().join().getOutcome().name();
    } catch (CompletionException exception) {
      assertThat(exception).hasCauseInstanceOf(OrderTooOldException.class);
      return TOO_OLD;
    }
  }

  private String runCommand(String arguments) {
    CommandRun run = CommandRun.execute(directory, arguments + OPTIONS);
    return isTooOld(run) ? TOO_OLD : describeJson(run.parseOutput());
  }

  private String runFile(String action, KeyOrder order) throws IOException {
    Files.writeString(
        directory.resolve("file.csv"),
        PayingBank.HEADER
            + "%s,%d,BANKDEF1,0,0.0%d,EUR\n".formatted(order.key, order.debitIndex, order.amount));
    CommandRun run =
        CommandRun.execute(
            directory,
            "transfer %s @file.csv --results @results.csv --created-at %s%s"
                .formatted(action, order.createdAt, OPTIONS));
    String[] row = Files.readAllLines(directory.resolve("results.csv")).get(1).split(",", -1);
    Files.delete(directory.resolve("results.csv"));
    return isTooOld(run) ? row[3] : row[2];
  }

  private static boolean isTooOld(CommandRun run) {
    return run.exitCode() == 3 && run.errorOutput().contains("too old to decide");
  }

  private String callGateway(String method, String path, String body) {
    JsonNode json = caller.call(method, path, body).parseBody();
    return describeJson(json.isArray() ? json.get(0) : json);
  }

  private static String describeJson(JsonNode result) {
    String outcome = result.get("outcome").asString();
    return outcome.equals("UNKNOWN") ? result.get("reason").asString("") : outcome;
  }
}
