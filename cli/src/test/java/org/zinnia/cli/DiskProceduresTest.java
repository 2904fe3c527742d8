package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.storage.FileChainStore;
import tools.jackson.databind.JsonNode;

/** Follows the runbook's procedures for disks and backups on running nodes. */
class DiskProceduresTest {
  private static final String NODE = "bank3";
  private static final String CONFIG = " --config @bank3/node.toml";
  private static final String GATEWAY = " --gateway 0:1 --key @bank0/gateway.key";

  @TempDir Path directory;
  private TestConsortium banks;
  private int removedCount;

  @BeforeEach
  void startChain() throws IOException {
    banks = new TestConsortium(directory);
    banks.startChain();
    payFinally(7);
  }

  @AfterEach
  void stopNodes() throws IOException {
    banks.close();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, false"})
  void replacesALostDisk(boolean hasBackup, boolean keepsSignerState) throws IOException {
    Files.writeString(
        directory.resolve("bank3/node.toml"),
        "\narchive_directory = 'archive'\nretained_segment_count = 1\n",
        StandardOpenOption.APPEND);
    sealSegment();
    restartNode();
    Path archivedSegment = directory.resolve("bank3/archive/0000000000.log");
    TestConsortium.waitUntil(() -> Files.exists(archivedSegment));
    assertThat(banks.runJson(0, "backup create @backup" + CONFIG).get("complete").asBoolean())
        .isTrue();
    payFinally(5);
    banks.stopNode(NODE);
    moveAway("bank3/data", "bank3/archive");
    if (!keepsSignerState) {
      moveAway("bank3/signer");
    }

    if (hasBackup) {
      banks.runJson(0, "backup restore @backup" + CONFIG);
      assertThat(archivedSegment).exists();
    }
    banks.runJson(0, "node rejoin" + (keepsSignerState ? " --keep-signer-state" : "") + CONFIG);
    banks.startNode(NODE);

    banks.waitUntilSigning(0, 4);
    // A checkpoint of four seats needs every signature.
    payFinally(3);
    TestConsortium.waitUntil(() -> banks.getHost(NODE).getStatus().lowestHeight() == 0);
    assertThat(banks.runJson(0, "log verify" + CONFIG).get("entry_count").asInt()).isEqualTo(3);
  }

  @Test
  void repairsACorruptBlockAndThenMakesABackupThatRestores() throws IOException {
    BlockId id = getStore(NODE).getCommittedId(1);
    byte[] block = getStore(NODE).getBlock(id).encode();
    sealSegment();
    banks.stopNode(NODE);
    corruptRecord(block);
    banks.assertError(1, "backup create @unrepaired" + CONFIG, "0000000000.log");
    banks.startNode(NODE);

    assertThat(banks.runJson(3, "node scrub" + CONFIG).get("unavailable_block_count").asInt())
        .isOne();
    TestConsortium.waitUntil(() -> getStore(NODE).hasBlock(id));
    assertThat(getStore(NODE).getMetrics().getCorruptionCount()).isOne();
    banks.runJson(0, "node scrub" + CONFIG);
    payFinally(5);
    banks.runJson(0, "backup create @backup" + CONFIG);

    banks.stopNode(NODE);
    moveAway("bank3/data");
    banks.runJson(0, "backup restore @backup" + CONFIG);
    assertThat(banks.runJson(0, "log verify" + CONFIG).get("entry_count").asInt()).isEqualTo(2);
  }

  @Test
  void reportsACorruptBlockOfALateBranch() throws IOException {
    FullBlock block = addLateCertificate();
    BlockId id = block.getHeader().computeId();
    banks.getHost(NODE).runOnCore(_ -> getStore(NODE).putBlock(id, block)).join();
    sealSegment();
    banks.stopNode(NODE);
    corruptRecord(block.encode());
    banks.startNode(NODE);

    assertThat(banks.runJson(3, "node scrub" + CONFIG).get("unavailable_block_count").asInt())
        .isOne();
    assertThat(
            banks
                .runJson(3, "backup create @unrepaired" + CONFIG)
                .get("incomplete_displaced_branch_count")
                .asInt())
        .isOne();

    banks.getHost("bank0").runOnCore(_ -> getStore("bank0").putBlock(id, block)).join();
    TestConsortium.waitUntil(() -> getStore(NODE).hasBlock(id));
    banks.runJson(0, "node scrub" + CONFIG);
  }

  @Test
  void reportsALateBranchThatABackupLacks() {
    addLateCertificate();
    sealSegment();

    assertThat(
            banks
                .runJson(0, "backup create @backup" + CONFIG)
                .path("unfetched_late_branch_count")
                .asInt(0))
        .isOne();
  }

  @Test
  void scrubsTheOpenSegmentUntilABackupIsValid() throws IOException {
    try (var file =
        new RandomAccessFile(directory.resolve("bank3/data/log/0000000000.log").toFile(), "rw")) {
      // The header of the first block record. The node rewrites only its last page.
      TestConsortium.waitUntil(() -> getStore(NODE).getMetrics().getLogBytes() > 8192);
      getStore(NODE).sync();
      file.seek(52);
      file.writeInt(-1);
    }
    banks.assertError(1, "backup create @unrepaired" + CONFIG, "0000000000.log");

    TestConsortium.waitUntil(
        () -> CommandRun.execute(directory, "node scrub" + CONFIG).exitCode() == 0);

    payFinally(5);
    banks.runJson(0, "backup create @backup" + CONFIG);
  }

  @Test
  void startsAtTheFirstAttemptWithACorruptIndexPage() throws IOException {
    sealSegment();
    banks.stopNode(NODE);
    Path table = directory.resolve("bank3/data/index/0000000000-0000000000.index");
    byte[] intact = Files.readAllBytes(table);
    // Each page in turn, so that some are first read by the store and some by the replica.
    for (int offset = 0; offset < intact.length; offset += intact.length / 4) {
      byte[] content = intact.clone();
      content[offset] ^= 1;
      Files.write(table, content);
      banks.startNode(NODE);
      banks.stopNode(NODE);
    }
    banks.startNode(NODE);
    payFinally(5);
  }

  @Test
  void reportsABackupThatLacksOldBlocks() throws IOException {
    var store = getStore(NODE);
    BlockId id = store.getCommittedId(2);
    try (var gapped = FileChainStore.open(directory.resolve("gapped"), store.getChainId())) {
      gapped.resetToCheckpoint(
          id, store.getBlock(id), MerkleFrontier.load(store::getHistoryNodeOrZero, id.height()));
    }
    banks.stopNode(NODE);
    moveAway("bank3/data");
    Files.move(directory.resolve("gapped"), directory.resolve("bank3/data"));

    for (String command : List.of("backup create @backup" + CONFIG, "backup verify @backup")) {
      JsonNode result = banks.runJson(3, command);
      assertThat(result.get("complete").asBoolean()).isFalse();
      assertThat(result.get("lowest_height").asLong()).isEqualTo(2);
    }
  }

  @Test
  void refusesTheSignerDirectoryOfAnotherKeyOrChain() throws IOException {
    banks.stopNode("bank2");
    banks.stopNode(NODE);
    moveAway("bank3/signer");
    Files.move(directory.resolve("bank2/signer"), directory.resolve("bank3/signer"));
    assertThatThrownBy(() -> banks.startNode(NODE))
        .hasMessageContaining("which replica_key_files lacks");

    Path otherDirectory = Files.createDirectory(directory.resolve("other"));
    try (var others = new TestConsortium(otherDirectory)) {
      others.startChain();
      TestConsortium.waitUntil(
          () ->
              others.getHost(NODE).getStatus().checkpointHeight() > 0
                  && others.getHost(NODE).getStatus().view() > 1);
    }
    moveAway("bank3/signer");
    Files.move(otherDirectory.resolve("bank3/signer"), directory.resolve("bank3/signer"));
    assertThatThrownBy(() -> banks.startNode(NODE)).hasMessageContaining("of another chain");
    // A directory of format 1 has no such file.
    moveAway("bank3/signer/OWNER");
    assertThatThrownBy(() -> banks.startNode(NODE)).hasMessageContaining("of another chain");

    banks.runJson(0, "node rejoin" + CONFIG);
    banks.startNode(NODE);
  }

  @Test
  void continuesFromABackupOnANewChainAfterEveryReplicaHasLostItsData() throws IOException {
    banks.runJson(0, "backup create @backup --config @bank0/node.toml");
    Files.createDirectory(directory.resolve("receipts"));
    payFinally(5);
    banks.runJson(
        0,
        "transfer submit --from 0:0 --to 1:0 --amount 20 --receipt @receipts/later.json"
            + TestConsortium.GENESIS
            + GATEWAY);
    Files.copy(directory.resolve("receipts/later.json"), directory.resolve("receipts/copy.json"));
    for (int bank = 0; bank < TestConsortium.BANK_COUNT; bank++) {
      banks.stopNode("bank" + bank);
      moveAway("bank" + bank + "/data", "bank" + bank + "/signer");
    }

    JsonNode exported =
        banks.runJson(
            0,
            "backup export-accounts @backup --receipts @receipts --output @balances.csv"
                + TestConsortium.GENESIS);
    assertThat(exported.get("receipt_count").asInt()).isOne();
    // One transfer has no receipt file.
    assertThat(exported.get("missing_entry_count").asInt()).isOne();
    Path forged = directory.resolve("receipts/copy.json");
    Files.writeString(forged, Files.readString(forged).replace("\"20\"", "\"21\""));
    assertThat(
            banks
                .runJson(
                    1,
                    "backup export-accounts @backup --receipts @receipts --output @forged.csv"
                        + TestConsortium.GENESIS)
                .toString())
        .contains("copy.json", "are not in the block");
    assertThat(exported.get("account_count").asInt()).isEqualTo(8);
    banks.close();
    Path second = Files.createDirectory(directory.resolve("second"));
    banks = new TestConsortium(second);
    banks.createDraft();
    moveAway("second/draft.json");
    Files.move(directory.resolve("balances.csv"), second.resolve("balances.csv"));
    banks.runJson(
        0,
        "genesis create --name second --accounts @balances.csv --gateways @gateways.csv --output @draft.json"
            + TestConsortium.formatEach("@bank%d/member.json", 0, 1, 2, 3));
    banks.startChainFromDraft();

    assertThat(getBalance("1:0")).isEqualTo("1027");
    banks.runJson(
        0,
        "transfer submit --from 0:0 --to 1:0 --amount 5 --wait final"
            + TestConsortium.GENESIS
            + GATEWAY);
    assertThat(getBalance("1:0")).isEqualTo("1032");
  }

  private String getBalance(String account) {
    return banks
        .runJson(
            0,
            "account get "
                + account
                + " --gateway 1:1 --key @bank1/gateway.key"
                + TestConsortium.GENESIS)
        .get("balance")
        .asString();
  }

  private FileChainStore getStore(String machine) {
    return (FileChainStore) banks.getHost(machine).getStore();
  }

  /** Waits until the node holds a checkpoint above the transfer, and has it on disk. */
  private void payFinally(int amount) {
    banks.runJson(
        0,
        "transfer submit --from 0:0 --to 1:0 --wait final --amount "
            + amount
            + TestConsortium.GENESIS
            + GATEWAY);
    long height =
        IntStream.range(0, TestConsortium.BANK_COUNT)
            .mapToLong(bank -> banks.getHost("bank" + bank).getStatus().committedTip().height())
            .max()
            .orElseThrow();
    for (String machine : List.of("bank0", NODE)) {
      TestConsortium.waitUntil(
          () -> banks.getHost(machine).getStatus().checkpointHeight() > height);
      getStore(machine).sync();
    }
  }

  private void corruptRecord(byte[] block) throws IOException {
    Path segment = directory.resolve("bank3/data/log/0000000000.log");
    byte[] content = Files.readAllBytes(segment);
    content[
            new String(content, StandardCharsets.ISO_8859_1)
                .indexOf(new String(block, StandardCharsets.ISO_8859_1))] ^=
        1;
    Files.write(segment, content);
  }

  /** Returns a sibling of the block at height 1, and stores a late certificate for it. */
  private FullBlock addLateCertificate() {
    FullBlock committed = getStore(NODE).getCommittedBlock(1);
    HexFormat hex = HexFormat.of();
    long timestampMillis = committed.getHeader().timestampMillis();
    String siblingHex =
        hex.formatHex(committed.encode())
            .replaceFirst(hex.toHexDigits(timestampMillis), hex.toHexDigits(timestampMillis + 1));
    FullBlock sibling = ByteReader.decode(hex.parseHex(siblingHex), FullBlock::read);
    Certificate newest = banks.getHost(NODE).getHead().commitCertificate();
    var late =
        new Certificate(
            Statement.forBlock(StatementKind.COMMIT, sibling.getHeader()),
            newest.signers(),
            newest.signatures());
    banks
        .getHost(NODE)
        .runOnCore(
            _ ->
                getStore(NODE)
                    .putDocument(
                        LateCertificates.DOCUMENT_NAME,
                        LateCertificates.encodeDocument(List.of(late))))
        .join();
    return sibling;
  }

  /** After this, a start reads no block of the first segment. */
  private void sealSegment() {
    ReplicaHost host = banks.getHost(NODE);
    host.runOnCore(
            replica -> {
              CertifiedSnapshot checkpoint = replica.getHead().checkpoint();
              getStore(NODE).sealSegment();
              getStore(NODE).saveSnapshot(checkpoint.checkpoint(), checkpoint.snapshot());
            })
        .join();
  }

  private void restartNode() throws IOException {
    banks.stopNode(NODE);
    banks.startNode(NODE);
    banks.waitUntilSigning(0, 4);
  }

  private void moveAway(String... paths) throws IOException {
    for (String path : paths) {
      Files.move(directory.resolve(path), directory.resolve("removed" + removedCount++));
    }
  }
}
