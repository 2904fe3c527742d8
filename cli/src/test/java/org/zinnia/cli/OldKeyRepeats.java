package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.zinnia.cli.OldBankFixture.OldResult;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.Order;
import org.zinnia.client.OrderRelay;
import org.zinnia.client.OrderTable;
import org.zinnia.client.PaymentConflictException;
import org.zinnia.client.QueryClient;
import org.zinnia.client.Submission;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/** Repeats every order of an {@link OldBankFixture} on its upgraded replicas. */
final class OldKeyRepeats {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final long NEW_ROW_AMOUNT = 41;

  private final OldBankFixture bank;
  private final Path directory;
  private final ClientRuntime runtime;

  private OldKeyRepeats(OldBankFixture bank, ClientRuntime runtime) {
    this.bank = bank;
    this.runtime = runtime;
    directory = bank.directory();
  }

  /** Only the unpaid orders may move money, and every other must have its old result. */
  static void assertRepeats(OldBankFixture bank) throws Exception {
    try (var runtime =
        new ClientRuntime(Documents.readAnchor(bank.directory().resolve("genesis.json")))) {
      var repeats = new OldKeyRepeats(bank, runtime);
      long expectedBalance =
          repeats.readBalance()
              - bank.readResults().stream()
                  .filter(order -> order.result().equals("UNPAID"))
                  .mapToLong(order -> order.transfer().amount())
                  .sum();
      if (bank.hasOrderTable()) {
        repeats.runRelay();
        expectedBalance -= NEW_ROW_AMOUNT;
      }
      repeats.repeatKeys();
      repeats.repeatCommands();
      assertThat(repeats.readBalance()).isEqualTo(expectedBalance);
    }
  }

  private void runRelay() throws Exception {
    var table = new OrderTable(bank.readChainId(), 7);
    List<OldResult> rows =
        bank.readResults().stream().filter(order -> order.key().startsWith("row-")).toList();
    Map<String, Receipt> receipts = new ConcurrentHashMap<>();
    try (Connection connection = bank.getDatabase().getConnection();
        var executor = Executors.newSingleThreadExecutor();
        var relay =
            new OrderRelay(
                runtime,
                readCredentials(7),
                directory.resolve("new-relay.epochs"),
                bank.getDatabase(),
                (_, order, receipt) -> receipts.put(order.idempotencyKey(), receipt))) {
      connection.setAutoCommit(false);
      for (OldResult row : rows) {
        assertThat(table.addOrder(connection, row.key(), row.transfer(), Instant.EPOCH)).isFalse();
      }
      var old = rows.getFirst().transfer();
      table.addOrder(
          connection,
          "new-row",
          new Operation.Transfer(
              old.debitAccount(), old.creditAccount(), NEW_ROW_AMOUNT, new UUID(0, 0)),
          Instant.EPOCH);
      connection.commit();
      var _ =
          executor.submit(
              () -> {
                relay.run();
                return true;
              });
      List<String> openKeys = List.of("row-4", "row-5", "row-6", "row-7", "row-8", "new-row");
      TestConsortium.waitUntil(() -> receipts.keySet().containsAll(openKeys));
      assertThat(receipts).containsOnlyKeys(openKeys);
      assertThat(table.findOrder(connection, "row-1").state()).isEqualTo(Order.State.REJECTED);
    }
    rows.stream()
        .filter(row -> receipts.containsKey(row.key()))
        .forEach(row -> assertResult(row, receipts.get(row.key())));
  }

  /** Gateway 0:9 has sent almost none of the keys before. */
  private void repeatKeys() throws Exception {
    try (var client = GatewayClient.builder(runtime, readCredentials(9)).open()) {
      List<OldResult> orders = bank.readResults();
      Map<OldResult, Submission> submissions = new ConcurrentHashMap<>();
      orders.stream()
          .filter(order -> !order.result().equals("CONFLICT"))
          .forEach(
              order ->
                  submissions.put(
                      order, client.submit(order.key(), order.transfer(), Instant.EPOCH)));
      for (OldResult order : orders) {
        if (submissions.containsKey(order)) {
          assertResult(order, submissions.get(order).awaitFinal(TIMEOUT).receipt());
        } else {
          assertThatThrownBy(
                  () ->
                      client
                          .submit(order.key(), order.transfer(), Instant.EPOCH)
                          .awaitFinal(TIMEOUT))
              .isInstanceOf(PaymentConflictException.class);
        }
      }
    }
  }

  private static void assertResult(OldResult order, Receipt receipt) {
    switch (order.result()) {
      case "UNPAID" -> assertThat(receipt.outcome()).as(order.key()).isEqualTo(Outcome.APPLIED);
      case "CANCEL_REQUESTED" ->
          assertThat(receipt.outcome()).as(order.key()).isEqualTo(Outcome.CANCELLED);
      default ->
          assertThat(
                  receipt.outcome()
                      + " "
                      + receipt.content().gatewayId()
                      + " "
                      + receipt.content().id())
              .as(order.key())
              .isEqualTo(order.result());
    }
  }

  private void repeatCommands() throws IOException {
    String submit =
        "transfer submit --genesis @genesis.json --gateway 0:8 --key @keys/gateway.key ";
    List<String> files = new ArrayList<>(List.of("payments.csv", "pacs.008.xml", "pacs.009.xml"));
    if (Files.exists(directory.resolve("pacs.004.xml"))) {
      files.add("pacs.004.xml");
    }
    for (String file : files) {
      Path results = directory.resolve(file + ".results.csv");
      List<String> expected = readResults(results);
      var run =
          CommandRun.execute(
              directory,
              submit
                  + "@"
                  + file
                  + (file.endsWith(".xml")
                      ? " --settlement-accounts @settlement-accounts.csv"
                      : ""));
      assertThat(run.exitCode()).as(run.errorOutput()).isEqualTo(file.endsWith(".xml") ? 0 : 1);
      assertThat(Files.readString(results)).contains("payment_id");
      assertThat(readResults(results)).isEqualTo(expected);
    }
    var run =
        CommandRun.execute(
            directory, submit + "--from 0:0 --to 1:0 --amount 18 --idempotency-key single");
    assertThat(run.exitCode()).as(run.errorOutput()).isZero();
  }

  private static List<String> readResults(Path file) throws IOException {
    List<String[]> rows = Files.readAllLines(file).stream().map(row -> row.split(",", -1)).toList();
    List<String> columns = Arrays.asList(rows.getFirst());
    return rows.stream()
        .flatMap(
            row ->
                Stream.of("id", "status", "outcome", "reason", "amount", "reference", "height")
                    .map(column -> row[columns.indexOf(column)]))
        .toList();
  }

  /** The orders debit these two accounts. */
  private long readBalance() throws IOException {
    var queries = new QueryClient(runtime, readCredentials(5));
    return queries.getAccount(Ids.createAccountId(0, 0)).getAccount().getBalance()
        + queries.getAccount(Ids.createAccountId(0, 1)).getAccount().getBalance();
  }

  private Credentials readCredentials(int gatewayId) throws IOException {
    return new Credentials(gatewayId, KeyFiles.read(directory.resolve("keys/gateway.key")));
  }
}
