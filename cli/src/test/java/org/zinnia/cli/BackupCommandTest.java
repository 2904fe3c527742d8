package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.cli.base.FileTrees;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.storage.FileChainStore;

/** What a backup command prints is what a restore or an export then delivers. */
class BackupCommandTest {
  private static final String CREATE = "backup create @backup --config @bank0/node.toml";
  private static final String BACKUP = " --data-dir @backup" + TestConsortium.GENESIS;

  @TempDir Path directory;
  private TestConsortium banks;
  private long transferHeight;

  @BeforeEach
  void startChain() throws IOException {
    banks = new TestConsortium(directory);
    banks.startChain();
    transferHeight = payFinally("bank0");
  }

  @AfterEach
  void stopNodes() throws IOException {
    banks.close();
  }

  @Test
  void backsUpTheFinalBlocksOfARunningObserver() throws IOException {
    banks.createMachine(0, "standby", "admin.key");
    banks.initializeNode("standby", "");
    banks.startNode("standby");
    // The first snapshot syncs the log, and the next one is due after minutes.
    Path snapshots = directory.resolve("standby/data/snapshots");
    TestConsortium.waitUntil(
        () ->
            snapshots.toFile().list((_, name) -> name.matches("[0-9a-f-]+\\.snapshot")).length > 0);
    long height = payFinally("standby");
    IntStream.range(0, TestConsortium.BANK_COUNT).forEach(bank -> banks.stopNode("bank" + bank));

    AtomicInteger backupCount = new AtomicInteger();
    await()
        .pollInterval(Duration.ofSeconds(1))
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              String command =
                  "backup create @backup%d --config @standby/node.toml --json"
                      .formatted(backupCount.incrementAndGet());
              assertThat(
                      CommandRun.execute(directory, command).parseOutput().path("height").asLong(0))
                  .isGreaterThanOrEqualTo(height);
            });
  }

  @Test
  void printsTheCertifiedHeightOfANodeThatIsCatchingUp() throws IOException {
    stopDuringCatchUp();

    long printedHeight = banks.runJson(0, CREATE).get("height").asLong();

    String export =
        "backup export-accounts @backup --output @balances.csv" + TestConsortium.GENESIS;
    assertThat(printedHeight).isEqualTo(banks.runJson(0, export).get("height").asLong());
  }

  @Test
  void appliesAReceiptOfAStoredBlockAboveTheCertifiedHeight() throws IOException {
    stopDuringCatchUp();
    assertThat(banks.runJson(0, CREATE).get("height").asLong()).isLessThan(transferHeight);

    banks.runJson(
        0,
        "backup export-accounts @backup --receipts @receipt.json --output @balances.csv"
            + TestConsortium.GENESIS);

    assertThat(Files.readAllLines(directory.resolve("balances.csv")))
        .contains("BANKDEF1,0,EUR,0,\"bank 1\",1007");
  }

  @Test
  void refusesALogThatCorruptionHasShortened() throws IOException {
    banks.stopNode("bank0");
    flipByte("bank0/data/log/0000000000.log", 1000);

    banks.assertError(1, CREATE, "corrupt");
    banks.assertError(1, "log verify --config @bank0/node.toml", "corrupt");
  }

  @Test
  void refusesADamagedBackupInEveryCommand() throws IOException {
    banks.stopNode("bank0");
    banks.runJson(0, CREATE);
    Path segment = directory.resolve("backup/log/0000000000.log");
    byte[] content = Files.readAllBytes(segment);
    List<String> commands =
        List.of(
            "log verify" + BACKUP,
            "log export @entries.csv" + BACKUP,
            "log compare @backup @bank0/data");

    flipByte("backup/log/0000000000.log", content.length - 1);
    commands.forEach(command -> banks.assertError(1, command, "corrupt"));
    Files.write(segment, Arrays.copyOf(content, content.length / 2));
    commands.forEach(command -> banks.assertError(1, command, "MANIFEST"));
    Files.write(segment, content);
    commands.forEach(command -> banks.runJson(0, command));
  }

  @Test
  void refusesASnapshotThatNoCommitteeHasCertified() throws IOException {
    Certificate checkpoint = banks.getHost("bank0").getHead().checkpoint().checkpoint();
    banks.stopNode("bank0");
    EpochHistory history = Documents.readAnchor(directory.resolve("genesis.json"));
    Ledger ledger = Ledger.fromGenesis(history.getGenesis(), history.getVerifier());
    ledger.skipBalancedBlocks(checkpoint.getRank().height(), _ -> 0, _ -> 0);
    LedgerSnapshot unpaidState = ledger.takeSnapshot();
    String forgedHex =
        HexFormat.of()
            .formatHex(checkpoint.encode())
            .replace(
                checkpoint.statement().dataDigest().toHex(), unpaidState.getStateRoot().toHex());
    try (var store = FileChainStore.open(directory.resolve("bank0/data"), history.getChainId())) {
      store.saveSnapshot(
          ByteReader.decode(HexFormat.of().parseHex(forgedHex), Certificate::read), unpaidState);
    }
    banks.runJson(0, CREATE);
    FileTrees.deleteTree(directory.resolve("bank0/data"));

    for (String command :
        List.of(
            "backup export-accounts @backup --output @balances.csv" + TestConsortium.GENESIS,
            "log verify" + BACKUP,
            CREATE.replace("create", "restore"))) {
      banks.assertError(1, command, "signature");
    }
  }

  @Test
  void exportsTheNewestEpochOfANodeThatWasRestoredFromAnOlderOne() throws IOException {
    banks.runJson(0, CREATE);
    banks.runJson(
        0,
        "proposal create committee-change --keep-seats --output @change.json"
            + TestConsortium.GENESIS);
    banks.signProposal("change.json", 0, 1, 2);
    banks.runJson(0, "proposal submit @change.json" + TestConsortium.GENESIS);
    // A checkpoint of four seats needs this node's signature in the new epoch.
    payFinally("bank0");
    banks.stopNode("bank0");
    FileTrees.deleteTree(directory.resolve("bank0/data"));
    banks.runJson(0, CREATE.replace("create", "restore"));

    assertThat(
            banks
                .runJson(0, "trust export @anchor.json --config @bank0/node.toml")
                .get("epoch")
                .asInt())
        .isOne();
  }

  /** A catch-up stores the certificate only when it reaches its target. */
  private void stopDuringCatchUp() throws IOException {
    var source = (FileChainStore) banks.getHost("bank0").getStore();
    try (var store = FileChainStore.open(directory.resolve("behind"), source.getChainId())) {
      for (long height = 0; height <= transferHeight; height++) {
        BlockId id = source.getCommittedId(height);
        store.commitBlock(id, source.getBlock(id));
      }
    }
    banks.stopNode("bank0");
    FileTrees.copyTree(directory.resolve("behind"), directory.resolve("bank0/data"));
  }

  /** Returns the transfer's height once {@code machine} has a checkpoint at or above it. */
  private long payFinally(String machine) {
    String submit =
        "transfer submit --from 0:0 --to 1:0 --amount 7 --gateway 0:1 --key @bank0/gateway.key"
            + " --receipt @receipt.json";
    long height = banks.runJson(0, submit + TestConsortium.GENESIS).get("height").asLong();
    TestConsortium.waitUntil(() -> banks.getHost(machine).getStatus().checkpointHeight() >= height);
    return height;
  }

  private void flipByte(String file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(directory.resolve(file));
    content[offset] ^= 1;
    Files.write(directory.resolve(file), content);
  }
}
