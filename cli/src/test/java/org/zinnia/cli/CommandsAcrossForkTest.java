package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.cli.TestConsortium.GENESIS;

import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.AdminSequences;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.Submission;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.KeyPossession;
import org.zinnia.protocol.entry.Operation;
import tools.jackson.databind.JsonNode;

/** Bank 0 runs commands on the branch that loses, because it has fewer entries. */
@Timeout(300)
class CommandsAcrossForkTest {
  private static final String CALLER = GENESIS + " --gateway 0:1 --key @bank0/gateway.key";
  private static final String ADMIN = " --admin-key @bank0/admin.key" + GENESIS;
  private static final String GET = "transfer get --idempotency-key invoice-17" + CALLER;
  private static final String SAVED = " --wait saved --timeout 120";
  private static final String OTHER_BANKS_ENTRIES =
      "account create 1:10 --currency EUR --count 5 --admin-key @bank1/admin.key" + GENESIS + SAVED;

  @TempDir Path directory;
  private TestConsortium banks;

  @BeforeEach
  void startChain() throws IOException {
    banks = new TestConsortium(directory);
    banks.startChain();
  }

  @AfterEach
  void stopChain() throws IOException {
    banks.close();
  }

  /** The branch has three of four replicas, so the cancel does not become final. */
  @Test
  void reportsTheSavedCancelOfAKeyThatThisHostNeverSent() throws IOException {
    String cancel = "transfer cancel --idempotency-key invoice-17 --wait saved" + CALLER;
    new ForkedConsortium(banks, directory)
        .runBranch(
            0,
            () -> {
              TestConsortium.waitUntil(
                  () -> {
                    banks.runJson(3, cancel + " --timeout 2");
                    JsonNode transfer = banks.runJson(3, GET + " --timeout 1");
                    return transfer.path("outcome").asString().equals("CANCELLED");
                  });

              assertThat(banks.runJson(3, cancel + " --timeout 10").get("outcome").asString())
                  .as("the outcome of the repeated cancel")
                  .isEqualTo("CANCELLED");
            });
  }

  @Test
  void invitesNoSecondPaymentAfterACancelOnTheDisplacedBranch() throws IOException {
    var fork = new ForkedConsortium(banks, directory);
    fork.runBranch(
        1,
        () -> {
          banks.runJson(
              0,
              "transfer submit --from 0:0 --to 1:0 --amount 400 --idempotency-key invoice-17"
                  + CALLER
                  + SAVED);
          banks.runJson(0, OTHER_BANKS_ENTRIES);
        });
    String cancel = "transfer cancel --idempotency-key invoice-17 --wait saved" + CALLER;
    fork.runBranch(
        0,
        () -> {
          TestConsortium.waitUntil(
              () ->
                  banks
                      .runJson(3, cancel + " --timeout 2")
                      .path("outcome")
                      .asString()
                      .equals("CANCELLED"));
          assertThat(banks.runJson(3, GET + " --timeout 1").get("finality").asString())
              .isEqualTo("SAVED");
        });
    fork.recoverFromFork();

    JsonNode repeated = banks.runJson(1, cancel + " --timeout 120");
    assertThat(repeated.get("outcome").asString()).isEqualTo("APPLIED");
    assertThat(repeated.get("previous_outcome").asString()).isEqualTo("CANCELLED");
    assertThat(banks.runJson(0, "account get 0:0" + CALLER).get("balance").asString())
        .isEqualTo("600");
    var reversals = banks.runJson(0, "transfer reversals @reversals" + CALLER);
    assertThat(reversals.get("files")).hasSize(1);
    assertThat(reversals.at("/counts/NOW_APPLIED").asInt()).isOne();
    assertThat(directory.resolve("reversals/changed-payments.csv"))
        .content()
        .contains(",CANCELLED,APPLIED,EUR,-400,");
    TestConsortium.waitUntil(
        () -> {
          var checkpoint = banks.getHost("bank0").getHead().checkpoint();
          return checkpoint != null && checkpoint.snapshot().getEpoch() == 1;
        });
    assertThat(
            banks
                .runJson(0, "account statement --from 2020-01-01" + CALLER)
                .at("/statements/0")
                .findValuesAsString("amount"))
        .containsExactly("-400");
  }

  @Test
  void reportsTheReversalWhenAPaymentIsRepeated() throws IOException {
    banks.generateKey("bank0/second.key");
    banks.runJson(0, "gateway add 0:2 --public-key @bank0/second.key" + ADMIN);
    String payment =
        "transfer submit --from 0:0 --to 1:0 --amount 500 --idempotency-key invoice-17 --reference "
            + PayingBank.REFERENCE
            + CALLER
            + SAVED;
    String drain =
        "transfer submit --from 0:0 --to 0:1 --amount 300 --gateway 0:2 --key @bank0/second.key"
            + GENESIS
            + SAVED;
    var fork = new ForkedConsortium(banks, directory);
    Files.writeString(
        directory.resolve("file.csv"),
        "id,debit_index,credit_bic,credit_index,amount,currency\na,0,BANKDEF1,0,5.00,EUR\n");
    String file = "transfer submit @file.csv" + CALLER + SAVED;
    fork.runBranch(0, () -> List.of(payment, file).forEach(command -> banks.runJson(0, command)));
    fork.runBranch(
        1, () -> List.of(drain, drain, drain).forEach(command -> banks.runJson(0, command)));
    fork.recoverFromFork();

    assertThat(banks.runJson(1, GET).get("disposition").asString()).isEqualTo("REVERTED");
    assertThat(banks.runJson(1, payment).get("outcome").asString()).isEqualTo("REJECTED");
    banks.runJson(1, file);
    assertThat(directory.resolve("file.csv.results.csv")).content().contains("a,RJCT,REJECTED");
    JsonNode attempts =
        banks.runJson(
            1,
            "transfer find --from 2020-01-01 --receipts @found " + PayingBank.REFERENCE + CALLER);
    assertThat(attempts.findValuesAsString("outcome")).containsExactly("REJECTED", "REVERTED");
    banks.runJson(0, "verify " + attempts.at("/transfers/1/reversal_file").asString() + GENESIS);
    assertThat(directory.resolve("genesis.json.epochs")).isNotEmptyFile();
  }

  @Test
  void listsNoReplayedCreditOnOneReplicasWord() throws IOException {
    var fork = new ForkedConsortium(banks, directory);
    String credit =
        "transfer submit --from 2:0 --to 0:0 --amount 700 --gateway 2:1 --key @bank2/gateway.key";
    fork.runBranch(0, () -> banks.runJson(0, credit + GENESIS + SAVED));
    fork.runBranch(1, () -> banks.runJson(0, OTHER_BANKS_ENTRIES));
    fork.recoverFromFork();
    try (GatewayProxy proxy = banks.restartBehindProxy("bank0")) {
      banks.waitUntilSigning(1, 2);
      proxy.editor = CommandsAcrossForkTest::removeCurrentReceipts;
      String reversals = "transfer reversals @reversals" + CALLER;
      TestConsortium.waitUntil(
          () ->
              CommandRun.execute(directory, reversals + " --replica 0")
                  .output()
                  .contains("up to epoch 1: 1."));

      JsonNode result = banks.runJson(3, reversals);

      assertThat(result.get("files")).isEmpty();
      assertThat(directory.resolve("reversals/changed-payments.camt.054.xml")).doesNotExist();
    }
  }

  /** A feed of saved events has the replayed entries too. */
  private static Object removeCurrentReceipts(Object message) {
    if (message instanceof Wire.EventBatch batch) {
      var edited = batch.toBuilder().clearBlocks();
      edited.getCursorBuilder().clearHeight().clearBlockHash().clearBlockProof();
      if (batch.hasDisplaced()) {
        edited.getDisplacedBuilder().clearCurrent();
      }
      return edited.build();
    }
    return message instanceof Wire.WatchEventsRequest request
        ? request.toBuilder().setIncludeSaved(true).build()
        : message;
  }

  @Test
  void signsARevocationAgainIfTheWinnerUsedItsNumber() throws IOException {
    // From this many intervals on, the command takes the lowest unused number.
    submitAdminEntries(
        AdminSequences.MAXIMUM_INTERVAL_COUNT,
        (client, index) -> client.submitAdminEntry(1_000 + 2L * index, new Operation.Cancel()));
    var fork = new ForkedConsortium(banks, directory);
    fork.runBranch(1, () -> openAccountsUnderLowestNumbers(2));

    JsonNode revocation =
        runThroughRecovery(
            fork, "gateway revoke 0:1" + ADMIN, AdminSequences.MAXIMUM_INTERVAL_COUNT + 1);

    assertThat(revocation.at("/entries/0/sequence").asString()).isEqualTo("2");
    assertThat(revocation.at("/entries/0/finality").asString()).isEqualTo("FINAL");
    banks.assertError(3, "transfer submit --from 0:0 --to 2:0 --amount 1000" + CALLER, "revoked");
  }

  @Test
  void keepsATransferIntoAnAccountThatWasOpenedBesideAnotherAdminEntryOfTheWinner()
      throws IOException {
    var fork = new ForkedConsortium(banks, directory);
    fork.runBranch(
        0,
        () -> {
          banks.runJson(0, "account create 0:200 --currency EUR" + ADMIN + SAVED);
          banks.runJson(0, "transfer submit --from 0:0 --to 0:200 --amount 7" + SAVED + CALLER);
        });
    fork.runBranch(1, () -> openAccountsUnderLowestNumbers(3));

    fork.recoverFromFork();

    assertThat(banks.runJson(0, "account get 0:200" + CALLER).get("balance").asString())
        .isEqualTo("7");
  }

  @Test
  void keepsTheLimitAndTheRevocationOfGatewaysBesideOtherAdminEntriesOfTheWinner()
      throws IOException {
    banks.generateKey("bank0/second.key");
    banks.runJson(0, "gateway add 0:2 --public-key @bank0/second.key" + ADMIN);
    banks.runJson(0, "gateway limit 0:1 --transfer-limit 900" + ADMIN);
    var fork = new ForkedConsortium(banks, directory);
    fork.runBranch(
        0,
        () -> {
          banks.runJson(0, "gateway limit 0:1 --transfer-limit 10" + ADMIN + SAVED);
          banks.runJson(0, "gateway revoke 0:2" + ADMIN + SAVED);
        });
    fork.runBranch(1, () -> openAccountsUnderLowestNumbers(6));

    fork.recoverFromFork();

    JsonNode result =
        banks.runJson(1, "transfer submit --from 0:0 --to 1:0 --amount 11 --timeout 120" + CALLER);
    assertThat(result.toString()).contains("LIMIT_EXCEEDED");
    assertThat(banks.runJson(1, "gateway revoke 0:2" + ADMIN).toString())
        .as("the gateway is already revoked")
        .contains("UNKNOWN_GATEWAY");
  }

  @Test
  void confirmsAReplayedRotationWhoseKeySignsProposalsOneEpochLater() throws IOException {
    banks.generateKey("bank0/new-admin.key");
    String newAdmin = " --admin-key @bank0/new-admin.key" + GENESIS;
    var fork = new ForkedConsortium(banks, directory);
    fork.runBranch(1, () -> banks.runJson(0, OTHER_BANKS_ENTRIES));

    runThroughRecovery(
        fork,
        "member rotate-admin-key 0 --new-key @bank0/new-admin.key" + ADMIN,
        KeyPossession.PART_COUNT + 1);

    banks.runJson(0, "account create 0:10 --currency EUR" + newAdmin);
    banks.assertError(1, "account create 0:11 --currency EUR" + ADMIN, "not signed by the key");
    banks.runJson(
        0, "proposal create committee-change --keep-seats --output @first.json" + GENESIS);
    banks.runJson(1, "proposal sign @first.json" + newAdmin);
    banks.signProposal("first.json", 0, 1, 2, 3);
    banks.runJson(0, "proposal submit @first.json --timeout 120" + GENESIS);
    banks.waitUntilSigning(2, 2);
    banks.runJson(
        0, "proposal create committee-change --keep-seats --output @second.json" + GENESIS);
    banks.runJson(0, "proposal sign @second.json" + newAdmin);
  }

  /** The displaced branch limits the gateway with the admin key that the winner has replaced. */
  @Test
  void reportsARevocationByTheReplayThatTheOwnReplicaHasNotExecuted() throws IOException {
    banks.generateKey("bank0/new-admin.key");
    String limit = "gateway limit 0:1 --transfer-limit ";
    String newAdmin = " --admin-key @bank0/new-admin.key --timeout 200 --json" + GENESIS;
    var command = new FutureTask<>(() -> CommandRun.execute(directory, limit + 5 + newAdmin));
    waitForCheckpoints();
    var fork = new ForkedConsortium(banks, directory);
    fork.runBranch(
        1,
        () -> {
          // The replay skips the limit unless its sequence number is unused on the winner.
          openAccountsUnderLowestNumbers(5);
          banks.runJson(0, limit + 900 + ADMIN + SAVED);
        });
    fork.runBranch(
        0,
        () -> {
          banks.runJson(0, OTHER_BANKS_ENTRIES);
          banks.runJson(
              0, "member rotate-admin-key 0 --new-key @bank0/new-admin.key" + ADMIN + SAVED);
          Thread.ofPlatform().daemon().start(command);
          fork.waitUntilCommitted(KeyPossession.PART_COUNT + 7);
        });

    banks.startNode("bank0");
    try (GatewayProxy proxy = banks.restartBehindProxy("bank0")) {
      proxy.editor = CommandsAcrossForkTest::replaceWithReadBeforeReplay;
      banks.startNode("bank1");
      CommandRun run = Futures.getUnchecked(command);

      assertThat(run.output()).as(run.errorOutput()).contains("is revoked after the recovery");
      assertThat(run.exitCode()).isOne();
    }
  }

  /** Until its replay ends, a replica answers from the last checkpoint. */
  private static Object replaceWithReadBeforeReplay(Object message) {
    if (message instanceof Wire.GetGatewayResponse response
        && response.getGatewaysCount() == 1
        && response.getGateways(0).getRevoked()) {
      var edited = response.toBuilder();
      edited.getViewBuilder().setStale(true).setState(Wire.ReplicaState.REPLICA_STATE_RECOVERING);
      edited.getGatewaysBuilder(0).setRevoked(false);
      return edited.build();
    }
    return message;
  }

  private void openAccountsUnderLowestNumbers(int accountCount) {
    submitAdminEntries(
        accountCount,
        (client, sequence) ->
            client.submitAdminEntry(
                sequence,
                new Operation.OpenAccount(
                    Ids.createAccountId(0, 10 + sequence), Currency.parseCode("EUR"))));
  }

  private void submitAdminEntries(
      int count, BiFunction<GatewayClient, Integer, Submission> sender) {
    try (var runtime = new ClientRuntime(Documents.readGenesis(directory.resolve("genesis.json")));
        var client =
            GatewayClient.builder(
                    runtime,
                    new Credentials(
                        Ids.createAdminId(0), KeyFiles.read(directory.resolve("bank0/admin.key"))))
                .open()) {
      IntStream.range(0, count)
          .mapToObj(index -> sender.apply(client, index))
          .toList()
          .forEach(submission -> Futures.getUnchecked(submission.getSaved()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void waitForCheckpoints() {
    TestConsortium.waitUntil(
        () ->
            banks.streamSigningNodes(0).filter(status -> status.checkpointHeight() > 0).count()
                == TestConsortium.BANK_COUNT);
  }

  /** Starts {@code command} on bank 0's branch, where it must not end, and expects exit code 0. */
  private JsonNode runThroughRecovery(ForkedConsortium fork, String command, int entryCount)
      throws IOException {
    var result = new FutureTask<>(() -> banks.runJson(0, command + " --timeout 200"));
    fork.runBranch(
        0,
        () -> {
          Thread.ofPlatform().daemon().start(result);
          fork.waitUntilCommitted(entryCount);
          assertThatThrownBy(() -> result.get(2, TimeUnit.SECONDS))
              .isInstanceOf(TimeoutException.class);
        });
    fork.recoverFromFork();
    return Futures.getUnchecked(result);
  }
}
