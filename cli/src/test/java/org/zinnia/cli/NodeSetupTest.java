package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.cli.TestConsortium.GENESIS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.document.MemberDocument;

@Timeout(240)
class NodeSetupTest {
  private static final String INIT =
      "node init --dir @etc --member @bank0/member.json --replica-key @bank0/replica.key --transport-key @bank0/transport.key"
          + GENESIS;

  @TempDir Path directory;
  private TestConsortium banks;

  @BeforeEach
  void createDraft() throws IOException {
    banks = new TestConsortium(directory);
    banks.createDraft();
  }

  @AfterEach
  void stopChain() throws IOException {
    banks.close();
  }

  @Test
  void initializesAfterAFailedAttemptWithTheStateInAnotherDirectory() throws IOException {
    banks.approveDraft();
    Files.createDirectory(directory.resolve("state"));
    // The data directory can be created, and the signer directory cannot.
    Path danglingLink =
        Files.createSymbolicLink(directory.resolve("state/signer"), directory.resolve("absent"));
    assertThat(CommandRun.execute(directory, INIT + " --state-dir @state").exitCode()).isNotZero();
    assertThat(directory.resolve("state/data")).isEmptyDirectory();
    Files.delete(danglingLink);

    banks.runJson(0, INIT + " --state-dir @state");

    NodeConfig config = NodeConfig.read(directory.resolve("etc/node.toml"));
    assertThat(config.dataDirectory()).isEqualTo(directory.resolve("state/data"));
    assertThat(config.signerDirectory()).isEqualTo(directory.resolve("state/signer"));
    assertThat(config.signerDirectory()).isNotEmptyDirectory();
  }

  @Test
  void createsNothingIfTheMarkerOfTheKeyCannotBeWritten() throws IOException {
    banks.approveDraft();
    // File permissions do not restrict root, so the marker's name exceeds the limit of 255 bytes.
    String keyFile = "k".repeat(250);
    Files.copy(directory.resolve("bank0/replica.key"), directory.resolve(keyFile));

    banks.assertError(3, INIT.replace("bank0/replica.key", keyFile), "nothing was created");

    assertThat(directory.resolve("etc")).doesNotExist();
  }

  @Test
  void reportsAnInvalidKeyFileAtTheStartAsAUsageError() throws IOException {
    banks.approveDraft();
    banks.runJson(0, INIT);
    Files.writeString(directory.resolve("bank0/transport.key"), "truncated");

    banks.assertError(2, "node start --config @etc/node.toml", "transport.key");
  }

  @Test
  void refusesToStartOnAnUnfinishedRestore() throws IOException {
    banks.approveDraft();
    banks.initializeNode("bank0", "");
    Files.delete(directory.resolve("bank0/data/FORMAT"));
    Files.delete(directory.resolve("bank0/data/log/0000000000.log"));

    assertThatThrownBy(() -> banks.startNode("bank0")).hasMessageContaining("unfinished restore");
  }

  @Test
  void refusesTheMemberFileOfAnUnknownBank() throws IOException {
    banks.approveDraft();
    Files.createDirectory(directory.resolve("bank7"));
    banks.generateKey("bank7/admin.key");
    Path genesisFile = directory.resolve("genesis.json");
    Path movedGenesisFile = Files.move(genesisFile, directory.resolve("moved.json"));
    banks.createMachine(7, "bank7", "admin.key");
    Files.move(movedGenesisFile, genesisFile);
    Documents.write(
        directory.resolve("unknown.json"),
        MemberDocument.sign(
            Documents.read(directory.resolve("bank7/member.json"), MemberDocument.class).member(),
            Documents.readGenesis(genesisFile).computeChainId(),
            KeyFiles.read(directory.resolve("bank7/admin.key"))));

    banks.assertError(
        1,
        INIT.replace("bank0/member", "unknown").replace("bank0", "bank7"),
        "not a bank of this chain");
  }

  @Test
  void saysThatOneStoppedReplicaOfFourStopsFinality() {
    assertThat(CommandRun.execute(directory, "genesis verify @draft.json").output())
        .contains("one stopped replica stops both");
  }

  @Test
  void waitsForARestartingNodeAndMovesItsGatewayPort() throws IOException {
    banks.startChainFromDraft();
    banks.runJson(
        0,
        "transfer submit --from 0:0 --to 1:0 --amount 5 --gateway 0:1 --key @bank0/gateway.key"
            + GENESIS);
    banks.stopNode("bank0");
    banks.moveGatewayPort("bank0");
    banks.createMember(
        0, "bank0", "admin.key", banks.generateKey("bank0/second.key"), "second.json");
    Path config = directory.resolve("bank0/node.toml");
    Files.writeString(
        config, Files.readString(config).replace("'replica.key'", "'replica.key', 'second.key'"));
    String ready =
        "member ready @bank0/second.json --continued --config @bank0/node.toml --output @seat.json"
            + GENESIS;
    banks.assertError(3, ready + " --timeout 1", "after 1 s the node has no status");
    banks.startNode("bank0");
    banks.waitUntilSigning(0, 4);
    banks.runJson(0, ready);
    banks.runJson(0, "proposal create committee-change @seat.json --output @change.json" + GENESIS);
    banks.signProposal("change.json", 0, 1, 2);

    assertThat(banks.runJson(0, "proposal submit @change.json" + GENESIS).get("epoch").asInt())
        .isOne();
  }
}
