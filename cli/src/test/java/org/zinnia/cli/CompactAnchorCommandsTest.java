package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.cli.TestConsortium.GENESIS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.document.TrustAnchorDocument;
import org.zinnia.protocol.document.TrustFile;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.MissingRecordsException;
import org.zinnia.protocol.epoch.RecordSource;
import org.zinnia.protocol.epoch.TrustState;
import tools.jackson.databind.JsonNode;

/** A real cluster passes epoch 8, after which documents and trust anchors omit the records. */
@Timeout(600)
class CompactAnchorCommandsTest {
  private static final String ANCHOR = " --genesis @anchor.json";
  private static final String GATEWAY = " --gateway 0:1 --key @bank0/gateway.key";

  @TempDir Path directory;
  private TestConsortium banks;

  @AfterEach
  void stopChain() throws IOException {
    banks.close();
  }

  @Test
  void servesGatewaysAuditorsAdminsAndNodes() throws Exception {
    banks = new TestConsortium(directory);
    banks.startChain();
    submitTransfer("old", GENESIS);
    for (int epoch = 0; epoch < 9; epoch++) {
      closeEpoch(epoch, "genesis.json");
    }
    JsonNode export = banks.runJson(0, "trust export @anchor.json" + GENESIS);
    assertThat(export.get("records_file").asString()).endsWith("anchor.json.records");
    assertThat(
            banks.runJson(0, "trust export @own.json --config @bank1/node.toml").get("fingerprint"))
        .isEqualTo(export.get("fingerprint"));

    checkGatewayWithOnlyTheAnchor();
    checkVerification(export.get("fingerprint").asString());
    checkProposalWithOnlyTheGenesis(export.get("fingerprint").asString());
    checkPaymentWithoutRecords();
    checkPrefetch();
    checkSubmissionOfANewKeyWithOnlyTheAnchor();

    closeEpoch(9, "anchor.json");
    Files.copy(directory.resolve("genesis.json"), directory.resolve("unused-genesis.json"));
    banks.runJson(0, "proposal submit @change9.json --genesis @unused-genesis.json");
    submitTransfer("newest", " --genesis @gateway.json");
    banks.runJson(0, "receipt finalize @new.json --genesis @gateway.json");
    assertThat(
            banks
                .runJson(0, "verify @new.json --genesis @gateway.json --records @" + writeRecords())
                .get("finality")
                .asString())
        .isEqualTo("FINAL");

    // The node's signer directory has the records that the anchor omits.
    banks.stopNode("bank3");
    Files.copy(
        directory.resolve("anchor.json"),
        directory.resolve("bank3/genesis.json"),
        StandardCopyOption.REPLACE_EXISTING);
    banks.startNode("bank3");
    banks.waitUntilSigning(10, 4);
    assertThat(banks.getHost("bank3").getHead().history().getFirstEpoch()).isZero();
    banks.runJson(0, "log verify --config @bank3/node.toml");

    checkUnavailableRecords();
  }

  /** The receipt and the statement of epoch 0 each need the records from a replica. */
  private void checkGatewayWithOnlyTheAnchor() throws IOException {
    copyAnchor("gateway.json");
    submitTransfer("new", " --genesis @gateway.json");
    banks.runJson(0, "receipt finalize @old.json --output @final.json --genesis @gateway.json");
    assertThat(banks.runJson(0, "verify @final.json" + ANCHOR).get("finality").asString())
        .isEqualTo("FINAL");
    var statement =
        CommandRun.execute(directory, "account statement 0:0 --genesis @gateway.json" + GATEWAY);
    assertThat(statement.exitCode()).as(statement.errorOutput()).isZero();
    assertThat(statement.output().lines().filter(line -> line.contains("1:0"))).hasSize(2);
  }

  private void checkVerification(String fingerprint) throws IOException {
    assertThat(Files.size(directory.resolve("new.json"))).isLessThan(10_000);
    String trust = " --genesis @gateway.json --fingerprint " + fingerprint;
    assertThat(banks.runJson(0, "verify @new.json @new.json" + trust).toString())
        .contains(fingerprint, "the incidents before epoch 9 are unknown");
    banks.assertError(3, "verify @new.json --genesis @gateway.json", "--fingerprint");
    Path alone = copyAnchor("auditor.json");
    banks.assertError(3, "genesis verify " + alone, "--fingerprint");
    banks.runJson(0, "genesis verify " + alone + " --fingerprint " + fingerprint);
    banks.assertError(1, "genesis verify @genesis.json --fingerprint " + fingerprint, "expected");
    banks.runJson(0, "evidence list --genesis " + alone);
    banks.assertError(3, "verify @new.json" + GENESIS, "'zinnia trust records");
    banks.assertError(3, "verify @old.json" + trust, "no verdict for");
    banks.assertError(3, "verify @new.json --records @new.json" + GENESIS, "not a records file");
    banks.runJson(0, "verify @old.json @new.json" + ANCHOR);
    assertThat(banks.runJson(0, "genesis verify @anchor.json").toString()).contains(fingerprint);
    banks.runJson(0, "verify @new.json @anchor.json --records @" + writeRecords() + GENESIS);
  }

  /** The records that {@code create} has stored serve the later commands of that machine. */
  private void checkProposalWithOnlyTheGenesis(String fingerprint) {
    banks.runJson(0, "proposal create suspend-bank 3 --output @suspension.json" + GENESIS);
    banks.runJson(0, "proposal sign @suspension.json --admin-key @bank0/admin.key" + GENESIS);
    assertThat(banks.runJson(0, "proposal show @suspension.json" + ANCHOR).toString())
        .contains(fingerprint);
  }

  /** The signatures are counted after the new key is compared with those of all epochs. */
  private void checkSubmissionOfANewKeyWithOnlyTheAnchor() throws IOException {
    banks.createMachine(3, "standby", "admin.key");
    banks.initializeNode("standby", " --member @standby/member.json");
    banks.startNode("standby");
    banks.runJson(
        0,
        "member ready @standby/member.json --fresh --config @standby/node.toml --output @seat.json"
            + GENESIS);
    banks.stopNode("standby");
    banks.runJson(0, "proposal create committee-change @seat.json --output @key.json" + GENESIS);
    copyAnchor("submitter.json");

    banks.assertError(3, "proposal show @key.json --genesis @submitter.json", "are required");
    banks.assertError(
        1, "proposal submit @key.json --genesis @submitter.json", "0 banks have signed");
  }

  private void checkPaymentWithoutRecords() throws Exception {
    List<String> loadingThreads = new CopyOnWriteArrayList<>();
    EpochHistory anchor =
        readTrustedAnchor("payer.json")
            .withRecordSource(
                (compact, recordCount) -> {
                  loadingThreads.add(Thread.currentThread().getName());
                  return RecordSource.NONE.loadHistory(compact, recordCount);
                });
    var credentials =
        new Credentials(
            Ids.createGatewayId(0, 1), KeyFiles.read(directory.resolve("bank0/gateway.key")));
    var transfer =
        new Operation.Transfer(
            Ids.createAccountId(0, 1), Ids.createAccountId(1, 1), 1, new UUID(1, 1));
    try (var runtime = new ClientRuntime(anchor);
        var client = GatewayClient.builder(runtime, credentials).open()) {
      runtime.persistEpochs(directory.resolve("payer.epochs"));
      assertThat(
              client
                  .submit("library", transfer, Instant.EPOCH)
                  .awaitFinal(Duration.ofMinutes(2))
                  .receipt()
                  .outcome())
          .isEqualTo(Outcome.APPLIED);
    }
    assertThat(loadingThreads).allMatch("zinnia-client-prefetch"::equals);
  }

  private void checkPrefetch() throws IOException {
    Path epochsFile = directory.resolve("prefetched.epochs");
    try (var runtime = new ClientRuntime(readTrustedAnchor("prefetcher.json"))) {
      runtime.persistEpochs(epochsFile);
      TestConsortium.waitUntil(() -> Files.exists(epochsFile));
    }
    TrustState genesis = TrustState.of(Documents.readAnchor(directory.resolve("genesis.json")));
    assertThat(TrustFile.readState(genesis, epochsFile).getHistory().getEpoch()).isEqualTo(9);
  }

  private void checkUnavailableRecords() throws IOException {
    for (int bank = 0; bank < TestConsortium.BANK_COUNT; bank++) {
      banks.stopNode("bank" + bank);
    }
    try (var runtime = new ClientRuntime(readTrustedAnchor("offline.json"))) {
      assertThatThrownBy(() -> runtime.getHistory().getCommittee(5))
          .isInstanceOf(MissingRecordsException.class)
          .hasMessageContaining("no replica supplied them");
    }
  }

  /** The copy has no records beside it. */
  private Path copyAnchor(String name) throws IOException {
    return Files.copy(directory.resolve("anchor.json"), directory.resolve(name));
  }

  private EpochHistory readTrustedAnchor(String name) throws IOException {
    Path file = copyAnchor(name);
    return Documents.readAnchor(file, TrustAnchorDocument.readFile(file).computeFingerprint());
  }

  private String writeRecords() {
    banks.runJson(0, "trust records @epochs.records" + GENESIS);
    return "epochs.records";
  }

  private void closeEpoch(int epoch, String trustedFile) {
    String file = " @change" + epoch + ".json";
    String trust = " --genesis @" + trustedFile;
    banks.runJson(0, "proposal create committee-change --keep-seats --output" + file + trust);
    for (int bank = 0; bank < 3; bank++) {
      banks.runJson(0, "proposal sign" + file + " --admin-key @bank" + bank + "/admin.key" + trust);
    }
    banks.runJson(0, "proposal submit" + file + " --timeout 120" + trust);
    banks.waitUntilSigning(epoch + 1, 4);
  }

  private void submitTransfer(String key, String trust) {
    banks.runJson(
        0,
        "transfer submit --from 0:0 --to 1:0 --amount 1 --timeout 120 --idempotency-key %s --receipt @%s.json"
                .formatted(key, key)
            + GATEWAY
            + trust);
  }
}
