package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.receipt.AccountProof;
import tools.jackson.databind.JsonNode;

/** Reads of bank 0, while its own replica or others are faulty or behind. */
@Timeout(600)
class FaultyReplicaReadTest {
  private static final String CALLER =
      TestConsortium.GENESIS + " --gateway 0:1 --key @bank0/gateway.key";
  private static final String REFERENCE = "eb6305c9-1f7f-49de-aed0-16487c27b42d";
  private static final List<GatewayProxy> proxies = new ArrayList<>();

  /** Also has that of bank 3, which most tests leave correct. */
  private static final List<GatewayProxy> allProxies = new ArrayList<>();

  @TempDir static Path directory;
  private static TestConsortium banks;

  /** The credits of 1, 20 and 300 to account 0:0. */
  private static JsonNode credits;

  @BeforeAll
  static void makePayments() throws IOException {
    banks = new TestConsortium(directory);
    banks.startChain();
    for (int amount : List.of(1, 20, 300)) {
      submitCredit("--to 0:0 --amount " + amount + " --idempotency-key credit-" + amount);
    }
    credits = banks.runJson(0, "account statement 0:0" + CALLER).get("transfers");
    for (String machine : List.of("bank0", "bank1", "bank2", "bank3")) {
      allProxies.add(banks.restartBehindProxy(machine));
      banks.waitUntilSigning(0, TestConsortium.BANK_COUNT);
    }
    proxies.addAll(allProxies.subList(0, 3));
    submitCredit("--to 0:1 --amount 1");
  }

  @AfterEach
  void removeFaults() {
    allProxies.forEach(proxy -> proxy.editor = UnaryOperator.identity());
  }

  @AfterAll
  static void stopChain() throws IOException {
    allProxies.forEach(GatewayProxy::close);
    banks.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void listsATransferThatOneReplicaOmits(int faultyBank) {
    omitCredit(faultyBank, 1);

    JsonNode statement =
        banks.runJson(0, "account statement 0:0 --after-height " + getHeight(0) + CALLER);

    assertThat(statement.get("opening_balance").asString()).isEqualTo("1001");
    assertThat(statement.findValuesAsString("amount")).containsExactly("20", "300");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void reportsAnUnknownDispositionOnlyIfNoReplicaKnowsIt(int unawareReplicaCount) {
    for (GatewayProxy proxy : allProxies.subList(0, unawareReplicaCount)) {
      proxy.editor =
          message ->
              message instanceof Wire.GetTransferResponse response
                  ? response.toBuilder().setDispositionUnknown(true).build()
                  : message;
    }

    JsonNode result =
        banks.runJson(
            0,
            "transfer get --idempotency-key credit-1 --gateway 3:1 --key @bank3/gateway.key"
                + TestConsortium.GENESIS);

    assertThat(result.get("outcome").asString()).isEqualTo("APPLIED");
    assertThat(result.get("disposition").stringValue(null))
        .isEqualTo(unawareReplicaCount == allProxies.size() ? "UNKNOWN" : null);
    assertThat(result.get("previous_outcome").isNull()).isTrue();
  }

  @Test
  void refusesAStatementThatNoSecondReplicaConfirms() {
    for (int bank = 0; bank < proxies.size(); bank++) {
      omitCredit(bank, bank);
    }

    banks.assertError(
        3,
        "account statement 0:0 --after-height " + (getHeight(0) - 1) + CALLER,
        "2 replicas must list the same transfers");
  }

  /** Replica 0 has kept the state after the second credit, and replica 1 that after the first. */
  @ParameterizedTest
  @CsvSource({"1021, 0:0, false", "1021, '', false", "5000, 0:0, true"})
  void endsAStatementAtTheBalancesThatEachReplicaHasKept(
      long claimedBalance, String account, boolean isFromProof) {
    keepBalance(0, getHeight(1), claimedBalance);
    keepBalance(1, getHeight(0), 1001);

    JsonNode statement =
        banks.runJson(
            0, ("account statement --to-height " + getHeight(0) + " " + account).strip() + CALLER);

    assertThat(statement.findValue("closing_balance").asString()).isEqualTo("1001");
    assertThat(statement.findValuesAsString("amount")).containsExactly("1");
    assertThat(statement.get("basis").asString())
        .contains(isFromProof ? "from the proven balances" : "as many give the same balances");
  }

  @Test
  void refusesClosingBalancesThatNoSecondReplicaConfirms() {
    for (int bank = 0; bank < proxies.size(); bank++) {
      keepBalance(bank, getHeight(0), bank);
    }

    banks.assertError(
        3,
        "account statement 0:0 --to-height " + getHeight(0) + CALLER,
        "2 replicas must give the same closing balances");
  }

  @Test
  void endsAStatementAtATimeThatPassesWhileItWaitsForTheCheckpoint() {
    var hasReadCheckpoint = new AtomicBoolean();
    proxies.getFirst().editor =
        message -> {
          if (message instanceof Wire.GetAccountRequest) {
            hasReadCheckpoint.set(true);
          }
          return message instanceof Wire.GetBlockProofResponse response && !hasReadCheckpoint.get()
              ? Wire.GetBlockProofResponse.newBuilder().setView(response.getView()).build()
              : message;
        };

    JsonNode statement =
        banks.runJson(
            0,
            "account statement 0:0 --replica 0 --to " + credits.at("/2/time").asString() + CALLER);

    assertThat(statement.findValuesAsString("amount")).containsExactly("1", "20");
  }

  @Test
  void includesAFinalTransferThatTheOwnReplicaLacks() {
    Map<Class<?>, Object> firstResponses = new ConcurrentHashMap<>();
    proxies.getFirst().editor =
        message ->
            message instanceof Wire.GetStatusResponse
                    || message instanceof Wire.GetAccountResponse
                    || message instanceof Wire.ListAccountsResponse
                ? firstResponses.computeIfAbsent(message.getClass(), _ -> message)
                : message;
    banks.runJson(0, "account get 0:1 --proof --replica 0" + CALLER);
    banks.runJson(0, "account list --replica 0" + CALLER);

    submitCredit("--to 0:1 --amount 4 --reference " + REFERENCE);

    assertThat(banks.runJson(0, "account get 0:1 --proof" + CALLER).get("balance").asString())
        .isEqualTo("1005");
    assertThat(banks.runJson(0, "account list" + CALLER).findValuesAsString("balance"))
        .containsExactly("1321", "1005");
    assertThat(banks.runJson(0, "transfer find " + REFERENCE + CALLER).findValuesAsString("amount"))
        .containsExactly("4");
  }

  @Test
  void ignoresAFinalHeightWithoutAProof() {
    proxies.getFirst().editor =
        message ->
            message instanceof Wire.GetStatusResponse status
                ? status.toBuilder().setFinalHeight(1L << 40).build()
                : message;

    assertThat(banks.runJson(0, "account list" + CALLER).get("stale").asBoolean()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "account statement 0:0 --format csv",
        "account statement 0:0 --format camt.053",
        "gateway list"
      })
  void marksAStaleReadInEveryFormat(String command) {
    proxies.getFirst().editor =
        message ->
            switch (message) {
              case Wire.GetAccountResponse response ->
                  response.toBuilder()
                      .setView(response.getView().toBuilder().setStale(true))
                      .build();
              case Wire.GetGatewayResponse response ->
                  response.toBuilder()
                      .setView(response.getView().toBuilder().setStale(true))
                      .build();
              default -> message;
            };

    CommandRun run = CommandRun.execute(directory, command + " --replica 0" + CALLER);

    assertThat(run.exitCode()).as(run.errorOutput()).isZero();
    assertThat(run.output()).containsIgnoringCase(command.endsWith("csv") ? ",true" : "stale");
  }

  @Test
  void marksAStaleReadOfAKey() {
    var view = Wire.ReplicaView.newBuilder().setStale(true).build();
    proxies.getFirst().editor =
        message ->
            message instanceof Wire.GetTransferResponse response
                ? response.toBuilder().mergeView(view).build()
                : message;

    JsonNode result =
        banks.runJson(
            0,
            "transfer get --idempotency-key credit-1 --replica 0 --gateway 3:1 --key @bank3/gateway.key"
                + TestConsortium.GENESIS);

    assertThat(result.path("stale").asBoolean(false)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "account get 0:77, 1, does not exist",
    "account get 0:77 --proof, 3, no replica has a certified checkpoint that contains",
    "gateway revoke 0:77, 1, no replica knows gateway",
    "gateway limit 0:77 --transfer-limit 5, 1, is not in the last checkpoint"
  })
  void reportsAnAbsenceOnlyFromAReadThatIsNotStale(String command, int exitCode, String message) {
    String arguments =
        command
            + (command.startsWith("account")
                ? CALLER
                : " --admin-key @bank0/admin.key" + TestConsortium.GENESIS);
    banks.assertError(exitCode, arguments, message);
    var view = Wire.ReplicaView.newBuilder().setStale(true).build();
    for (GatewayProxy proxy : allProxies) {
      proxy.editor =
          reply ->
              switch (reply) {
                case Wire.GetAccountResponse response when !response.hasAccount() ->
                    response.toBuilder().mergeView(view).build();
                case Wire.GetGatewayResponse response
                    when response.getGatewaysCount() == 0
                        || !response.getRegistryProof().isEmpty() ->
                    response.toBuilder().mergeView(view).build();
                default -> reply;
              };
    }

    banks.assertError(3, arguments, "stale");
  }

  /**
   * Beside a bulk command, honest replicas too report numbers that are executed and not committed.
   */
  @Test
  void revokesAGatewayWhileTheUsedAdminNumbersHaveNoReceipts() {
    var interval = Wire.Gateway.Interval.newBuilder().setEnd(1_000).build();
    for (GatewayProxy proxy : proxies) {
      proxy.editor =
          message ->
              message instanceof Wire.GetGatewayResponse response
                  ? response.toBuilder()
                      .setGateways(
                          0, response.getGateways(0).toBuilder().addUsedSequences(interval))
                      .build()
                  : message;
    }

    JsonNode result =
        banks.runJson(
            0,
            "gateway revoke 2:1 --timeout 120 --admin-key @bank2/admin.key"
                + TestConsortium.GENESIS);

    assertThat(result.at("/entries/0/outcome").asString()).isEqualTo("APPLIED");
  }

  private static void omitCredit(int bank, int creditIndex) {
    long height = getHeight(creditIndex);
    proxies.get(bank).editor =
        message ->
            message instanceof Wire.EventBatch batch
                ? batch.toBuilder()
                    .clearBlocks()
                    .addAllBlocks(
                        batch.getBlocksList().stream()
                            .filter(
                                block ->
                                    WireCodec.decodeValue(block.getBlockProof(), BlockProof::read)
                                            .header()
                                            .height()
                                        != height)
                            .toList())
                    .build()
                : message;
  }

  /** The replica claims that account 0:0 had {@code balance}, and 0:1 that of the genesis. */
  private static void keepBalance(int bank, long height, long balance) {
    int size = AccountProof.Page.SIZE;
    long[] balances = Arrays.copyOf(new long[] {balance, 1000}, size);
    var run = new AccountProof.Run(size, Currency.parseCode("USD"), 0);
    var page = WireCodec.encodeValue(new AccountProof.Page(0, List.of(run), balances));
    proxies.get(bank).editor =
        message ->
            message instanceof Wire.ListPastAccountsResponse response
                ? response.toBuilder().setHeight(height).addPages(page).build()
                : message;
  }

  private static long getHeight(int creditIndex) {
    return credits.get(creditIndex).get("height").asLong();
  }

  /** Returns once every replica has a later checkpoint. */
  private static void submitCredit(String options) {
    long height =
        banks
            .runJson(
                0,
                "transfer submit --timeout 120 --gateway 3:1 --key @bank3/gateway.key --from 3:0 "
                    + options
                    + TestConsortium.GENESIS)
            .get("height")
            .asLong();
    TestConsortium.waitUntil(
        () ->
            banks.streamSigningNodes(0).filter(status -> status.checkpointHeight() > height).count()
                == TestConsortium.BANK_COUNT);
  }
}
