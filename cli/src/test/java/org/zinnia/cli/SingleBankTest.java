package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.cli.base.FileTrees;
import org.zinnia.io.PortRanges;
import org.zinnia.node.Node;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.GenesisDocument;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.document.MemberDocument;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryId;
import tools.jackson.databind.JsonNode;

/** Uses the commands as an operator does, against a committee of one in-process node. */
@Timeout(120)
class SingleBankTest {
  private static final String CALLER = " --genesis @genesis.json --gateway 0:1 --key @gateway.key";
  private static final String CONFIG = " --config @node/node.toml";
  private static final String INIT =
      "node init --genesis @genesis.json --member @member.json --replica-key @replica.key --transport-key @transport.key";

  @TempDir Path directory;
  private Node node;

  @BeforeEach
  void startNode() throws IOException, InterruptedException {
    String operatorAddress = PortRanges.reserveAddress();
    var replica =
        new ReplicaIdentity(
            generateKey("replica"),
            generateKey("transport"),
            PortRanges.reserveAddress(),
            PortRanges.reserveAddress());
    var genesis =
        new Genesis(
            "test",
            List.of(new Member("First Bank", "TESTUS00", generateKey("admin"), replica)),
            List.of(new Genesis.Gateway(1, generateKey("gateway"))),
            List.of(new Genesis.AccountRange(0, 2, Currency.parseCode("EUR"), 100, 0)));
    Documents.write(
        directory.resolve("genesis.json"),
        GenesisDocument.of(genesis).addApproval(KeyFiles.read(directory.resolve("admin.key"))));
    Documents.write(
        directory.resolve("member.json"),
        MemberDocument.sign(
            genesis.members().getFirst(), KeyFiles.read(directory.resolve("admin.key"))));
    runJson(0, INIT + " --dir @node --operator-listen " + operatorAddress);
    var overrides =
        Map.of(
            "worker_threads",
            0,
            "checkpoint_interval_ms",
            200,
            "idle_block_interval_ms",
            50,
            "minimum_free_bytes",
            0,
            "reserve_bytes",
            0);
    node =
        Node.start(NodeConfig.read(directory.resolve("node/node.toml"), overrides), NodeHooks.NONE);
    while (!node.getHost().getStatus().isWritable()) {
      Thread.sleep(10);
    }
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @Test
  void submitsATransferOnceAndVerifiesItsReceiptOffline() throws IOException {
    String submit =
        "transfer submit --from 0:0 --to 0:1 --amount 30 --idempotency-key first --receipt @receipt.json"
            + CALLER;

    assertThat(runJson(0, submit).get("outcome").asString()).isEqualTo("APPLIED");
    JsonNode repeated = runJson(0, submit + " --wait final");
    assertThat(repeated.get("id").asString()).isEqualTo(EntryId.fromKey("first").toHex());
    assertThat(repeated.get("finality").asString()).isEqualTo("FINAL");
    assertThat(runJson(1, submit.replace("30", "31")).get("error").asString())
        .contains("different operation");
    assertThat(runJson(0, "account get 0:1" + CALLER).get("balance").asString()).isEqualTo("130");
    assertThat(runJson(0, "account get 0:0 --proof" + CALLER).get("balance").asString())
        .isEqualTo("70");
    assertThat(
            runJson(0, "transfer get --idempotency-key first" + CALLER)
                .at("/operation/amount")
                .asString())
        .isEqualTo("30");
    assertThat(runJson(0, "evidence submit @receipt.json" + CONFIG).get("culprits")).isEmpty();
    assertThat(runJson(0, "evidence submit @receipt.json --genesis @genesis.json").get("culprits"))
        .isEmpty();

    node.close();
    assertThat(
            CommandRun.execute(directory, "verify @receipt.json --genesis @genesis.json").output())
        .contains("VALID receipt", "30 minor units from account 0:0 to account 0:1", "final");
    Path receipt = directory.resolve("receipt.json");
    Files.writeString(
        receipt, Files.readString(receipt).replace("\"amount\": \"30\"", "\"amount\": \"31\""));
    assertThat(runJson(1, "verify @receipt.json --genesis @genesis.json").get("valid").asBoolean())
        .isFalse();
  }

  @Test
  void distinguishesRejectedUnknownAndCancelledOutcomes() throws IOException {
    JsonNode rejected = runJson(1, "transfer submit --from 0:0 --to 0:1 --amount 101" + CALLER);
    assertThat(rejected.get("outcome").asString()).isEqualTo("REJECTED");
    assertThat(rejected.get("reason").asString()).isEqualTo("INSUFFICIENT_FUNDS");

    String key = " --idempotency-key unsent" + CALLER;
    assertThat(runJson(3, "transfer get" + key).get("outcome").asString()).isEqualTo("UNKNOWN");
    assertThat(runJson(0, "transfer cancel" + key).get("outcome").asString())
        .isEqualTo("CANCELLED");
    assertThat(
            runJson(
                    1,
                    "transfer cancel"
                        + key.replace("unsent", rejected.get("idempotency_key").asString()))
                .get("outcome")
                .asString())
        .isEqualTo("REJECTED");
    assertThat(runJson(3, "transfer get 0" + CALLER).get("outcome").asString())
        .isEqualTo("UNKNOWN");
    assertThat(runJson(1, "account get 0:9" + CALLER).get("error").asString())
        .contains("does not exist");
    assertThat(
            runJson(1, "account get 0:0" + CALLER.replace("gateway.key", "admin.key"))
                .get("error")
                .asString())
        .contains("gateway 0:1");

    node.close();
    runJson(3, "transfer submit --from 0:0 --to 0:1 --amount 1" + CALLER);
  }

  @Test
  void showsTheStatusOfARunningAndAStoppedNode() {
    assertThat(CommandRun.execute(directory, "status" + CONFIG).output())
        .containsPattern("state +ACTIVE")
        .containsPattern("committee.size +1");
    assertThat(CommandRun.execute(directory, "status --all" + CONFIG).output())
        .containsPattern("0 +ACTIVE .* First Bank");
    assertThat(runJson(0, "evidence list" + CONFIG).get("culprits")).isEmpty();
    assertThat(runJson(1, "evidence export @evidence.json" + CONFIG).get("error").asString())
        .contains("nothing to export");

    node.close();
    assertThat(runJson(3, "status" + CONFIG).get("error").asString())
        .contains("Is the node running?");
    assertThat(runJson(3, "status --all" + CONFIG).at("/members/0/state").asString())
        .isEqualTo("UNREACHABLE");
  }

  @Test
  void refusesAHeapThatAnOverloadWouldExhaust() throws IOException, InterruptedException {
    CommandRun run = CommandRun.executeInProcess(directory, 160, "node start" + CONFIG);

    assertThat(run.exitCode()).isEqualTo(2);
    assertThat(run.errorOutput()).contains("-Xmx256m");
  }

  @Test
  void neverCreatesASecondSignerStateOrProcess() throws IOException, InterruptedException {
    assertThat(runJson(1, INIT + " --dir @other").get("error").asString()).contains("node rejoin");
    assertThat(directory.resolve("other")).doesNotExist();

    CommandRun second = CommandRun.executeInProcess(directory, 256, "node start" + CONFIG);
    assertThat(second.exitCode()).isEqualTo(3);
    assertThat(second.errorOutput()).contains("lock").doesNotContain("\tat ");

    node.close();
    assertThat(
            runJson(0, "node rejoin --keep-signer-state" + CONFIG)
                .get("discarded_signer_state")
                .isNull())
        .isTrue();
    assertThat(Path.of(runJson(0, "node rejoin" + CONFIG).get("discarded_signer_state").asString()))
        .isNotEmptyDirectory();
  }

  @Test
  void backsUpOnlineAndRestoresAVerifiableLog() throws IOException {
    String submit = "transfer submit --from 0:0 --to 0:1 --wait final" + CALLER;
    runJson(0, submit + " --amount 30 --idempotency-key first");
    String backup = " --data-dir @backup --genesis @genesis.json";

    runJson(0, "backup create @backup" + CONFIG);
    runJson(0, "backup verify @backup");
    runJson(1, submit + " --amount 71 --idempotency-key second");

    assertThat(directory.resolve("backup").toFile().list())
        .containsExactlyInAnyOrder("FORMAT", "MANIFEST", "index", "log", "payments", "snapshots");
    assertThat(runJson(0, "log verify" + backup).get("entry_count").asInt()).isEqualTo(1);
    assertThat(runJson(0, "log compare @backup @node/node.toml").get("identical").asBoolean())
        .isTrue();
    runJson(0, "log export @entries.csv" + CONFIG);
    assertThat(Files.readString(directory.resolve("entries.csv")))
        .containsSubsequence(
            "height,",
            ",APPLIED,0,1,,\"" + EntryId.fromKey("first") + "\",transfer,",
            ",0,0,0,1,30,FINAL\r\n",
            "REJECTED_INSUFFICIENT_FUNDS");
    runJson(1, "log export @entries.csv" + CONFIG);
    runJson(1, "log export @other.csv --to-height 1000000" + CONFIG);
    assertThat(runJson(1, "backup restore @backup" + CONFIG).get("error").asString())
        .contains("not empty");

    node.close();
    Files.move(directory.resolve("node/data"), directory.resolve("lost"));
    Files.createDirectories(directory.resolve("node/data/lost+found"));
    runJson(0, "backup restore @backup" + CONFIG);
    assertThat(runJson(0, "log verify" + CONFIG)).isEqualTo(runJson(0, "log verify" + backup));
    Path segment = directory.resolve("backup/log/0000000000.log");
    byte[] content = Files.readAllBytes(segment);
    content[100] ^= 1;
    Files.write(segment, content);
    assertThat(runJson(1, "backup verify @backup").get("error").asString()).contains("corrupt");
  }

  @Test
  void buildsTheIndexUnlessANodeOfThisVersionIsRunning() throws IOException {
    runJson(
        0,
        "transfer submit --from 0:0 --to 0:1 --amount 1 --reference "
            + PayingBank.REFERENCE
            + CALLER);
    runJson(3, "node index" + CONFIG);
    node.close();
    FileTrees.deleteTree(directory.resolve("node/data/payments"));

    assertThat(runJson(0, "node index" + CONFIG).get("key_count").asInt()).isEqualTo(2);
  }

  @Test
  void reportsThatThereIsNoIncident() {
    assertThat(runJson(0, "incident list" + CONFIG).get("incidents")).isEmpty();
    assertThat(runJson(1, "incident show 0" + CONFIG).get("error").asString())
        .contains("does not exist");
    assertThat(runJson(1, "incident export 0 @bundle" + CONFIG).get("error").asString())
        .contains("not decided");
    assertThat(directory).isDirectoryNotContaining("regex:.*(bundle|tmp)");
  }

  private JsonNode runJson(int expectedExitCode, String arguments) {
    var run = CommandRun.execute(directory, arguments + " --json");
    assertThat(run.exitCode()).as(run.toString()).isEqualTo(expectedExitCode);
    return run.parseOutput();
  }

  private PublicKey generateKey(String name) {
    JsonNode generated = runJson(0, "key generate @" + name + ".key");
    assertThat(runJson(0, "key show @" + name + ".key")).isEqualTo(generated);
    return PublicKey.fromHex(generated.get("public_key").asString());
  }
}
