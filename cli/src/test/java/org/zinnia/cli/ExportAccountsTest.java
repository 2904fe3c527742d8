package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.TestConsortium.GENESIS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.cli.base.FileTrees;
import org.zinnia.consensus.api.Branch;
import org.zinnia.ledger.Ledger;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.storage.FileChainStore;
import tools.jackson.databind.JsonNode;

/** Exports the accounts of a backup that is older than every transfer. */
class ExportAccountsTest {
  private static final String GATEWAY = " --gateway 0:1 --key @bank0/gateway.key" + GENESIS;
  private static final String EXPORT =
      "backup export-accounts @backup --receipts @receipts --output @balances.csv";

  @TempDir Path directory;
  private TestConsortium banks;

  @BeforeEach
  void createBackup() throws IOException {
    banks = new TestConsortium(directory);
    banks.startChain();
    TestConsortium.waitUntil(() -> banks.getHost("bank0").getStatus().checkpointHeight() > 0);
    assertThat(
            CommandRun.execute(directory, "backup create @backup --config @bank0/node.toml")
                .exitCode())
        .isIn(0, 3);
    Files.createDirectory(directory.resolve("receipts"));
  }

  @AfterEach
  void stopNodes() throws IOException {
    banks.close();
  }

  @Test
  void readsOrReportsEveryPath() throws IOException {
    Path share = Files.createDirectory(directory.resolve("share"));
    Files.createSymbolicLink(directory.resolve("receipts/bank0"), share);
    payAmount("0:0", "1:0", 1, "share/first.json");
    payAmount("0:0", "1:0", 20, "receipts/SECOND.JSON");
    payAmount("0:0", "1:0", 300, "receipts/third");
    Files.writeString(share.resolve("README"), "text");

    assertThat(banks.runJson(0, EXPORT + GENESIS).path("skipped_paths").toString())
        .contains("README");
    assertThat(takeRows()).contains("BANKDEF1,0,EUR,0,bank 1,1321");

    Files.move(share, directory.resolve("unmounted"));
    banks.assertError(1, EXPORT + GENESIS, "dangling");
    Files.createDirectory(share);
    banks.assertError(1, EXPORT + GENESIS + " --receipts @share", "has no receipt");
  }

  @Test
  void trustsAClosedEpochsReceiptOnlyWhileItsSignersHaveSeats() throws IOException {
    long height = payAmount("0:0", "1:0", 700, "receipts/first.json");
    long certifiedHeight =
        Documents.read(directory.resolve("receipts/first.json"), ReceiptDocument.class)
            .receipt()
            .blockProof()
            .getCertifiedHeader()
            .height();
    TestConsortium.waitUntil(
        () -> banks.getHost("bank0").getStatus().checkpointHeight() > certifiedHeight);
    rotateReplicaKeys(0, 3);
    payAmount("0:0", "1:0", 50, "second.json");

    banks.runJson(0, EXPORT + " --receipts @second.json" + GENESIS);
    assertThat(takeRows()).contains("BANKDEF1,0,EUR,0,bank 1,1750");

    rotateReplicaKeys(1, 1, 2);
    banks.runJson(0, "trust export @anchor.json" + GENESIS);
    String export = EXPORT + " --genesis @anchor.json --confirmed-backup";
    banks.assertError(1, export, "nothing shows that the block at height " + height);
    banks.runJson(0, export + " --confirmed-receipts @receipts/first.json");
    assertThat(takeRows()).contains("BANKDEF1,0,EUR,0,bank 1,1700");
  }

  @Test
  void acceptsNoOtherUseOfAKeyAsTheLaterReceiptOfAnUnprovenEntry() throws IOException {
    long height = payAmount("0:0", "1:0", 100, "first.json");
    EntryContent order =
        Documents.read(directory.resolve("first.json"), ReceiptDocument.class).receipt().content();
    writeReceipt("unproven", order, 0, 100_000, BlockHeader.CURRENT_RULES, new Horizon(height, 1));
    rotateReplicaKeys(0, 3);
    String export = EXPORT + " --confirmed-backup" + GENESIS;

    writeReceipt("later", order, 1, 200_000, BlockHeader.CURRENT_RULES, new Horizon(100_000, 2));
    banks.assertError(1, export, "nothing shows that the block at height 100000");
    writeReceipt("later", order, 1, 200_000, BlockHeader.CURRENT_RULES, new Horizon(height, 1));
    banks.runJson(0, export);
    assertThat(takeRows()).contains("BANKDEF1,0,EUR,0,bank 1,1100");
  }

  @Test
  void trustsAClosedEpochsBackupOnlyWhileItsSignersHaveSeats() throws IOException {
    long height = payAmount("0:0", "1:0", 700, "first.json");
    ReplicaHost host = banks.getHost("bank0");
    TestConsortium.waitUntil(() -> host.getStatus().checkpointHeight() >= height);
    ((FileChainStore) host.getStore()).sync();
    banks.runJson(0, "backup create @later --config @bank0/node.toml");
    String export = "backup export-accounts @later --output @balances.csv --genesis ";

    rotateReplicaKeys(0, 3);
    banks.runJson(0, "trust export @anchor1.json" + GENESIS);
    banks.runJson(0, export + "@anchor1.json");
    assertThat(takeRows()).contains("BANKDEF1,0,EUR,0,bank 1,1700");

    rotateReplicaKeys(1, 1, 2);
    banks.runJson(0, "trust export @anchor2.json" + GENESIS);
    banks.assertError(1, export + "@anchor2.json", "retired keys of epoch 0");
    assertThat(directory.resolve("balances.csv")).doesNotExist();
    banks.runJson(0, export + "@anchor2.json --confirmed-backup");
    assertThat(takeRows()).contains("BANKDEF1,0,EUR,0,bank 1,1700");
  }

  @Test
  void keepsThePaymentsOfAccountsThatWereOpenedAfterTheBackup() throws IOException {
    executeProposal("funding-account 0:9000 --currency EUR --credit-limit 9000", "funding.json");
    payAmount("0:9000", "0:0", 5000, "receipts/funding.json");

    banks.assertError(1, EXPORT + GENESIS, "account 0:9000 would have the balance -5000");
    String confirmed = " --confirmed-receipts @receipts/funding.json";
    assertThat(banks.runJson(0, EXPORT + confirmed + GENESIS).get("uncertain_accounts").toString())
        .isEqualTo("[\"0:9000\"]");
    assertThat(takeRows())
        .contains("BANKDEF0,9000,EUR,5000,bank 0,-5000", "BANKDEF0,0,EUR,0,bank 0,6000");

    fetchApprovals();
    assertThat(banks.runJson(0, EXPORT + GENESIS).get("uncertain_accounts")).isEmpty();
    assertThat(takeRows()).contains("BANKDEF0,9000,EUR,9000,bank 0,-5000");

    executeProposal("credit-limit 0:9000 --credit-limit 7000", "limit.json");
    fetchApprovals();
    banks.runJson(0, EXPORT + GENESIS);
    assertThat(takeRows()).contains("BANKDEF0,9000,EUR,7000,bank 0,-5000");

    Files.delete(directory.resolve("receipts/funding.json"));
    payAmount("0:0", "1:0", 4000, "receipts/debit.json");
    banks.assertError(1, EXPORT + GENESIS, "the receipt of a credit to it is missing");
    banks.runJson(0, EXPORT + GENESIS + " --confirmed-receipts @receipts/debit.json");
    assertThat(takeRows()).contains("BANKDEF0,0,EUR,3000,bank 0,-3000");
  }

  @Test
  void appliesEachUseOfAKeyThatTheLedgerHasForgottenInBetween() throws IOException {
    long height = payAmount("0:0", "1:0", 100, "first.json");
    ReplicaHost host = banks.getHost("bank0");
    TestConsortium.waitUntil(() -> host.getHead().checkpoint().snapshot().getHeight() >= height);
    ((FileChainStore) host.getStore()).sync();
    banks.runJson(0, "backup create @later --config @bank0/node.toml");
    EntryContent order =
        Documents.read(directory.resolve("first.json"), ReceiptDocument.class).receipt().content();
    String export = EXPORT.replace("@backup", "@later") + GENESIS;

    writeReceipt(
        "second", order, 0, 100_000, BlockHeader.CURRENT_RULES, new Horizon(height - 1, 1));
    banks.assertError(1, export, "contradicts the backup");
    writeReceipt("second", order, 0, 100_000, BlockHeader.CURRENT_RULES, new Horizon(height, 1));
    banks.runJson(0, export);
    assertThat(takeRows()).contains("BANKDEF1,0,EUR,0,bank 1,1200");

    writeReceipt("third", order, 0, 200_000, BlockHeader.CURRENT_RULES, new Horizon(99_999, 2));
    banks.assertError(1, export, "contradicts another receipt");
    writeReceipt("third", order, 0, 200_000, BlockHeader.CURRENT_RULES, new Horizon(100_000, 2));
    JsonNode result = banks.runJson(0, export + " --receipts @receipts/third.json");
    assertThat(result.get("receipt_count").asInt()).isEqualTo(2);
    assertThat(takeRows()).contains("BANKDEF1,0,EUR,0,bank 1,1300");
  }

  @Test
  void countsAReplayedApprovalInTheClosedEpoch() throws IOException {
    rotateReplicaKeys(0, 3);
    writeApprovalReceipt(0, BlockHeader.REPLAY);
    writeApprovalReceipt(1, BlockHeader.REPLAY);

    writeApprovalReceipt(2, 0);
    banks.runJson(0, EXPORT + GENESIS);
    assertThat(takeRows()).noneMatch(row -> row.startsWith("BANKDEF0,9000,"));

    writeApprovalReceipt(2, BlockHeader.REPLAY);
    banks.runJson(0, EXPORT + GENESIS);
    assertThat(takeRows()).contains("BANKDEF0,9000,EUR,9000,bank 0,0");
  }

  @Test
  void namesTheRetiredKeysOfABackupThatLacksTheBlocksToCheckThem() throws IOException {
    long height = payAmount("0:0", "1:0", 700, "first.json");
    ReplicaHost host = banks.getHost("bank0");
    TestConsortium.waitUntil(() -> host.getStatus().checkpointHeight() >= height);
    var certified = host.getHead().checkpoint();
    BlockId id = certified.checkpoint().getBlockId();
    var store = (FileChainStore) host.getStore();
    try (var gapped = FileChainStore.open(directory.resolve("gapped"), store.getChainId())) {
      gapped.resetToCheckpoint(
          id, store.getBlock(id), MerkleFrontier.load(store::getHistoryNodeOrZero, id.height()));
      gapped.saveSnapshot(certified.checkpoint(), certified.snapshot());
    }
    rotateReplicaKeys(0, 1, 2, 3);
    banks.stopNode("bank0");
    FileTrees.deleteTree(directory.resolve("bank0/data"));
    Files.move(directory.resolve("gapped"), directory.resolve("bank0/data"));
    banks.runJson(3, "backup create @partial --config @bank0/node.toml");
    FileTrees.deleteTree(directory.resolve("bank0/data"));

    banks.assertError(1, "backup restore @partial --config @bank0/node.toml", "retired keys");
  }

  /**
   * The receipt's height and entry count could extend the backup, so only its id contradicts it.
   */
  @Test
  void refusesALaterReceiptWhoseIdTheBackupHasUsed() throws IOException {
    var fork = new ForkedConsortium(banks, directory);
    String submit =
        "transfer submit --from 0:0 --to 1:0 --amount 7 --wait saved --timeout 120" + GATEWAY;
    String order = " --idempotency-key order --receipt @receipt.json";
    fork.runBranch(
        0,
        () -> {
          banks.runJson(0, submit + order);
          fork.waitUntilCommitted(1);
        });
    banks.runJson(0, "backup create @backup0 --config @bank0/node.toml");
    long backupHeight =
        banks.runJson(0, "log verify --data-dir @backup0" + GENESIS).get("height").asLong();
    fork.runBranch(
        1,
        () -> {
          TestConsortium.waitUntil(
              () ->
                  banks.runJson(0, submit.replace("7", "1")).get("height").asLong() > backupHeight);
          banks.runJson(0, submit + order);
        });

    banks.assertError(
        1,
        "backup export-accounts --output @balances.csv @backup0 --receipts @receipt.json" + GENESIS,
        "contradicts the backup");
  }

  @Test
  void refusesTheReceiptOfAnotherBranchAndABackupThatARecoveryDisplaced() throws IOException {
    var fork = new ForkedConsortium(banks, directory);
    String submit =
        "transfer submit --from 0:0 --to 1:0 --amount 7 --wait saved --timeout 120" + GATEWAY;

    for (int bank = 0; bank < 2; bank++) {
      String payment =
          submit.replace("--amount 7", "--amount " + (7 + bank))
              + TestConsortium.formatEach("--receipt @receipt%d.json", bank);
      fork.runBranch(
          bank,
          () -> {
            banks.runJson(0, payment);
            fork.waitUntilCommitted(1);
          });
      CommandRun.execute(
          directory,
          "backup create"
              + TestConsortium.formatEach("@backup%d --config @bank%d/node.toml", bank));
    }
    String export = "backup export-accounts --output @balances.csv";

    banks.assertError(1, export + " @backup0 --receipts @receipt1.json" + GENESIS, "has forked");
    banks.assertError(1, export + " @backup1 --receipts @receipt0.json" + GENESIS, "has forked");

    fork.recoverFromFork();
    EpochHistory history = banks.getHost("bank0").getHead().history();
    BlockId winner = history.getStartHeader(1).computeId();
    banks.stopNode("bank0");
    banks.runJson(0, "trust export @anchor.json --config @bank0/node.toml");
    Receipt first =
        Documents.read(directory.resolve("receipt0.json"), ReceiptDocument.class).receipt();
    try (var store = FileChainStore.open(directory.resolve("bank0/data"), history.getChainId())) {
      String displaced =
          Branch.isCommitted(store, first.blockProof().header().computeId())
              ? " @backup1"
              : " @backup0";
      banks.assertError(1, export + displaced + " --genesis @anchor.json", "may have displaced");
      store.rollBack(winner.height());
    }
    CommandRun run =
        CommandRun.execute(directory, "backup create @unfinished --config @bank0/node.toml");
    assertThat(run.output()).contains("during a recovery");
    assertThat(run.exitCode()).isEqualTo(3);
  }

  @Test
  void refusesAStateThatRetiredKeysCertifiedForARealBlock() throws IOException {
    long height = payAmount("0:0", "1:0", 700, "first.json");
    TestConsortium.waitUntil(() -> banks.getHost("bank0").getStatus().checkpointHeight() >= height);
    Certificate real = banks.getHost("bank0").getHead().checkpoint().checkpoint();
    rotateReplicaKeys(0, 0, 1, 2, 3);
    TestConsortium.waitUntil(
        () -> banks.getHost("bank0").getHead().checkpoint().checkpoint().statement().epoch() == 1);
    banks.runJson(0, "trust export @anchor.json" + GENESIS);
    banks.stopNode("bank0");

    createForgedBackup(real);

    for (String command :
        List.of(
            "backup export-accounts @forged --output @balances.csv --genesis @anchor.json",
            "backup restore @forged --config @bank0/node.toml",
            "incident export 0 @bundle --data-dir @forged --genesis @anchor.json")) {
      banks.assertError(1, command, "differs from the certified checkpoint");
    }
  }

  @Test
  void checksARestoredSnapshotAgainstTheEpochsOfTheSignerDirectory() throws IOException {
    long height = payAmount("0:0", "1:0", 700, "first.json");
    ReplicaHost host = banks.getHost("bank0");
    TestConsortium.waitUntil(() -> host.getHead().checkpoint().snapshot().getHeight() >= height);
    Certificate real = host.getHead().checkpoint().checkpoint();
    ((FileChainStore) host.getStore()).sync();
    banks.runJson(0, "backup create @authentic --config @bank0/node.toml");
    rotateReplicaKeys(0, 0, 1, 2, 3);
    banks.stopNode("bank0");
    FileTrees.deleteTree(directory.resolve("bank0/data"));
    banks.runJson(0, "backup restore @authentic --config @bank0/node.toml");
    createForgedBackup(real);

    banks.assertError(
        1,
        "backup restore @forged --config @bank0/node.toml",
        "differs from the certified checkpoint");
  }

  @Test
  void checksALogAgainstTheEpochsOfTheSignerDirectory() throws IOException {
    long height = payAmount("0:0", "1:0", 700, "first.json");
    ReplicaHost host = banks.getHost("bank0");
    TestConsortium.waitUntil(() -> host.getHead().checkpoint().snapshot().getHeight() >= height);
    ((FileChainStore) host.getStore()).sync();
    banks.runJson(0, "backup create @earlier --config @bank0/node.toml");
    payAmount("0:0", "1:0", 1, "second.json");
    rotateReplicaKeys(0, 0, 1, 2, 3);
    banks.stopNode("bank0");
    FileTrees.deleteTree(directory.resolve("bank0/data"));
    banks.runJson(0, "backup restore @earlier --config @bank0/node.toml");

    assertThat(banks.runJson(0, "log verify --config @bank0/node.toml").get("finality").asString())
        .isEqualTo("CERTIFIED_IN_CLOSED_EPOCH");
    banks.runJson(0, "log export @entries.csv --config @bank0/node.toml");
    assertThat(Files.readString(directory.resolve("entries.csv")))
        .contains("CERTIFIED_IN_CLOSED_EPOCH")
        .doesNotContain("FINAL");
  }

  @Test
  void refusesToRestoreWhileTheNodeRuns() throws IOException {
    // Equivalent to a moved data_directory, but the running node's writes cannot fail.
    String config = Files.readString(directory.resolve("bank0/node.toml"));
    Files.writeString(
        directory.resolve("bank0/restore.toml"),
        "data_directory = 'restored'\n" + config.replaceAll("(?m)^data_directory.*", ""));

    banks.assertError(
        3,
        "backup restore @backup --config @bank0/restore.toml",
        "locked by another replica process");
    assertThat(directory.resolve("bank0/restored")).doesNotExist();
  }

  /** Turns bank 0's data into a backup whose snapshot at {@code real} has the genesis balances. */
  private void createForgedBackup(Certificate real) throws IOException {
    EpochHistory history = Documents.readAnchor(directory.resolve("genesis.json"));
    Ledger unpaid = Ledger.fromGenesis(history.getGenesis(), history.getVerifier());
    unpaid.skipBalancedBlocks(real.getRank().height(), _ -> 0, _ -> 0);
    Statement statement =
        Statement.forAttestation(0, real.getBlockId(), unpaid.takeSnapshot().getStateRoot())
            .withKind(StatementKind.CONFIRM);
    FileTrees.deleteTree(directory.resolve("bank0/data/snapshots"));
    try (var store = FileChainStore.open(directory.resolve("bank0/data"), history.getChainId())) {
      store.saveSnapshot(
          signCertificate(statement, real.signers(), history), unpaid.takeSnapshot());
    }
    banks.runJson(0, "backup create @forged --config @bank0/node.toml");
    FileTrees.deleteTree(directory.resolve("bank0/data"));
  }

  /** Signs a later block of epoch 1, in which {@code bank} approves the funding account 0:9000. */
  private void writeApprovalReceipt(int bank, int flags) throws IOException {
    var approval =
        new EntryContent(
            Ids.createAdminId(bank),
            1_000,
            new Operation.ApproveFundingAccount(
                Ids.createAccountId(0, 9000), Currency.parseCode("EUR"), 9000));
    writeReceipt(Integer.toString(bank), approval, 1, 100_000 + 10L * bank, flags, null);
  }

  /** Signs a block that applies {@code content}, and replaces receipts/{@code name}.json. */
  private void writeReceipt(
      String name, EntryContent content, int epoch, long height, int flags, Horizon horizon)
      throws IOException {
    EpochHistory history = banks.getHost("bank0").getHead().history();
    var header =
        new BlockHeader(
            history.getChainId(),
            epoch,
            Instance.MAIN,
            1,
            height,
            Digest.ZERO,
            new Rank(1, height - 1),
            Digest.ZERO,
            Digest.ZERO,
            content.hashResult(Outcome.APPLIED),
            1,
            Digest.ZERO,
            /* entryCount= */ height,
            0,
            flags,
            0,
            horizon);
    Certificate certificate =
        signCertificate(
            Statement.forBlock(StatementKind.COMMIT, header), BankSet.of(0, 1, 2), history);
    var receipt =
        new Receipt(
            content, Outcome.APPLIED, 0, List.of(), new BlockProof(header, null, certificate));
    Path file = directory.resolve("receipts/" + name + ".json");
    Files.deleteIfExists(file);
    Documents.write(file, ReceiptDocument.of(receipt, history));
  }

  private Certificate signCertificate(Statement statement, BankSet signers, EpochHistory history)
      throws IOException {
    List<Signature> signatures = new ArrayList<>();
    for (int bank : signers.toArray()) {
      signatures.add(
          KeyFiles.read(directory.resolve("bank" + bank + "/replica.key"))
              .sign(statement.createSignedBytes(history.getChainId())));
    }
    return new Certificate(statement, signers, signatures);
  }

  private long payAmount(
      String debitAccount, String creditAccount, int amount, String receiptFile) {
    String submit =
        "transfer submit --from %s --to %s --amount %d --receipt @%s"
            .formatted(debitAccount, creditAccount, amount, receiptFile);
    return banks.runJson(0, submit + GATEWAY).get("height").asLong();
  }

  private void fetchApprovals() {
    long height = payAmount("0:1", "1:1", 1, "unshared.json");
    ReplicaHost host = banks.getHost("bank0");
    TestConsortium.waitUntil(() -> host.getHead().checkpoint().snapshot().getHeight() >= height);
    for (int bank = 0; bank < TestConsortium.BANK_COUNT; bank++) {
      var admin = host.getHead().checkpoint().snapshot().getGateway(Ids.createGatewayId(bank, 0));
      for (var interval : admin.usedIntervals()) {
        for (long sequence = interval.start(); sequence < interval.end(); sequence++) {
          String options =
              "--sender %d:0 --gateway %d:1 --key @bank%d/gateway.key --receipt @receipts/%d-"
                  + sequence
                  + ".json";
          banks.runJson(
              0, "transfer get " + sequence + TestConsortium.formatEach(options, bank) + GENESIS);
        }
      }
    }
  }

  private void rotateReplicaKeys(int epoch, int... rotatedBanks) throws IOException {
    for (int bank : rotatedBanks) {
      String machine = "bank" + bank;
      banks.stopNode(machine);
      banks.createMember(
          bank, machine, "admin.key", banks.generateKey(machine + "/second.key"), "second.json");
      Path config = directory.resolve(machine + "/node.toml");
      Files.writeString(
          config, Files.readString(config).replace("'replica.key'", "'replica.key', 'second.key'"));
      banks.startNode(machine);
      banks.waitUntilSigning(epoch, TestConsortium.BANK_COUNT);
      String options = "@bank%d/second.json --config @bank%d/node.toml --output @seat%d.json";
      banks.runJson(
          0, "member ready --continued" + TestConsortium.formatEach(options, bank) + GENESIS);
    }
    executeProposal(
        "committee-change" + TestConsortium.formatEach("@seat%d.json", rotatedBanks),
        "change" + epoch + ".json");
    banks.waitUntilSigning(epoch + 1, TestConsortium.BANK_COUNT);
  }

  private void executeProposal(String arguments, String file) {
    banks.runJson(0, "proposal create " + arguments + " --output @" + file + GENESIS);
    banks.signProposal(file, 0, 1, 2, 3);
    banks.runJson(0, "proposal submit @" + file + GENESIS);
  }

  /** Deletes the exported table, and returns its rows without quotation marks. */
  private List<String> takeRows() throws IOException {
    Path file = directory.resolve("balances.csv");
    List<String> rows = Files.readString(file).replace("\"", "").lines().toList();
    Files.delete(file);
    return rows;
  }
}
