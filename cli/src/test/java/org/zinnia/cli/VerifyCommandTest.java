package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.cli.base.FileTrees;
import org.zinnia.history.audit.BundleFile;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.document.ReversalDocument;
import org.zinnia.protocol.receipt.Receipt;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class VerifyCommandTest {
  private static final Path VECTORS = Path.of("..", "test-vectors");

  /**
   * Files of format version 1. Banks 1, 3 and 5 fork epoch 0, and banks 2, 4 and 6 fork epoch 2.
   */
  private static final Path RELEASED = Path.of("src/test/resources/format-1-audit.zip");

  @TempDir Path directory;

  @BeforeEach
  void copyFiles() throws IOException {
    FileTrees.copyTree(VECTORS, directory.resolve("vectors"));
    Path released = Files.createDirectory(directory.resolve("released"));
    try (var archive = new ZipInputStream(Files.newInputStream(RELEASED))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        Files.copy(archive, released.resolve(entry.getName()));
      }
    }
  }

  @Test
  void anAnchorEndsTheFinalityOfAClosedEpochsReceipt() {
    String command = "verify @vectors/valid/receipt-final.json --genesis @vectors/";

    assertThat(runJson(0, command + "genesis.json").get("finality").asString()).isEqualTo("FINAL");
    assertThat(runJson(0, command + "trust-anchor.json").get("finality").asString())
        .isEqualTo("CERTIFIED_IN_CLOSED_EPOCH");
    assertThat(CommandRun.execute(directory, command + "trust-anchor.json").output())
        .startsWith("VALID receipt, only certified in epoch 0");
  }

  @Test
  void checksTheGenesisOfATrustAnchor() {
    assertThat(runJson(0, "genesis verify @vectors/trust-anchor.json").get("chain_id"))
        .isEqualTo(runJson(0, "genesis verify @vectors/genesis.json").get("chain_id"));
  }

  @Test
  void showsTheCurrencyAndTheTimeOfAReceipt() {
    JsonNode result =
        runJson(0, "verify @vectors/valid/receipt-saved.json --genesis @vectors/genesis.json");

    assertThat(result.get("findings").toString())
        .contains("dated 2027-01-15T08:00:00.025Z", "minor units of EUR (1.0");
  }

  @Test
  void judgesEachFileOfACaseAgainstTheNewestRecord() {
    JsonNode result =
        verifyCase(
            0, "valid/closed-without-winner-path", "valid/receipt-final", "valid/reversal-kept");

    assertThat(result.get("files").findValuesAsString("finality"))
        .containsExactly("CERTIFIED_IN_CLOSED_EPOCH", "CERTIFIED_IN_CLOSED_EPOCH", "SAVED");
    assertThat(result.get("missing_incidents").toString()).isEqualTo("[0]");
    assertThat(result.get("findings").toString()).contains("is confirmed by");
  }

  @Test
  void oneInvalidFileMakesTheCaseInvalid() {
    JsonNode result = verifyCase(1, "valid/receipt-saved", "invalid/receipt-changed-amount");

    assertThat(result.get("files").findValuesAsString("valid")).containsExactly("true", "false");
  }

  @Test
  void comparesAProofOfAnUnusedNumberWithItsReceipt() throws IOException {
    var reversal =
        Documents.read(
            VECTORS.resolve("valid/closed-current-with-winner-path.json"), ReversalDocument.class);
    Receipt later = reversal.reversal().displacedReceipt();
    Documents.write(
        directory.resolve("vectors/later.json"),
        new ReceiptDocument(reversal.chainId(), later, List.of()));
    String unused = Files.readString(VECTORS.resolve("valid/unused-active-gateway.json"));
    for (long sequence : List.of(2L, later.content().sequence())) {
      Files.writeString(
          directory.resolve("vectors/unused" + (sequence == 2 ? "-earlier" : "-later") + ".json"),
          unused.replace("\"sequence\": \"5\"", "\"sequence\": \"" + sequence + '"'));
    }

    assertThat(verifyCase(0, "unused-later", "later").get("findings").toString())
        .contains("was used after its checkpoint");
    assertThat(verifyCase(1, "valid/receipt-final", "unused-earlier").get("findings").toString())
        .contains("excludes the entry");
    assertThat(
            verifyCase(0, "valid/unused-revoked-gateway", "valid/reversal-kept")
                .at("/files/0/status")
                .asString())
        .isEqualTo("UNCONFIRMED");
  }

  @Test
  void reportsReceiptsThatDisagree() throws IOException {
    for (String name : List.of("displaced", "surviving")) {
      var reversal =
          Documents.read(
              VECTORS.resolve("valid/closed-current-with-winner-path.json"),
              ReversalDocument.class);
      Receipt receipt =
          name.equals("displaced")
              ? reversal.reversal().displacedReceipt()
              : reversal.reversal().current();
      Documents.write(
          directory.resolve("vectors/" + name + ".json"),
          new ReceiptDocument(
              reversal.chainId(),
              receipt.withBlockProof(receipt.blockProof().withWinnerPath(null)),
              List.of()));
    }

    assertThat(verifyCase(1, "displaced", "surviving").get("agree").asBoolean()).isFalse();
    assertThat(
            verifyCase(0, "displaced", "surviving", "valid/reversal-reverted")
                .get("findings")
                .toString())
        .contains("is displaced", "is superseded");
  }

  @Test
  void readsAReleasedBundleAndReversalProofOfTheFirstOfTwoForks() {
    JsonNode result =
        runJson(
            0,
            "verify @released/incident-0.bundle @released/reversal.json --genesis @released/genesis.json");

    assertThat(result.at("/files/0/summary/reverted_count").asString()).isEqualTo("34");
    assertThat(result.get("missing_incidents").toString()).isEqualTo("[2]");
    for (JsonNode file : result.get("files")) {
      assertThat(file.get("culprits").findValuesAsString("bank")).containsExactly("1", "3", "5");
    }
  }

  @Test
  void listsADisplacedSegmentWhoseCertificateTheExporterRemoved() throws IOException {
    Path file = directory.resolve("released/hidden-certificate.bundle");
    String command =
        "verify @released/hidden-certificate.bundle --genesis @released/hidden-certificate-genesis.json";
    assertThat(runJson(0, command).at("/summary/reverted_count").asString()).isEqualTo("85");
    removeCommitCertificates(file);

    JsonNode result = runJson(0, command);

    assertThat(result.at("/uncertified/0/from_height").asString()).isEqualTo("156");
    assertThat(result.get("findings").toString())
        .contains("displaced heights 156 to", "lower bound");
  }

  @Test
  void findsTheDisplacedReceiptOfACaseInItsBundle() throws IOException {
    var reversal =
        Documents.read(directory.resolve("released/reversal.json"), ReversalDocument.class);
    Documents.write(
        directory.resolve("receipt.json"),
        new ReceiptDocument(reversal.chainId(), reversal.reversal().displacedReceipt(), List.of()));

    JsonNode result =
        runJson(
            0, "verify @released/incident-0.bundle @receipt.json --genesis @released/genesis.json");

    assertThat(result.get("findings").toString())
        .contains("receipt.json is displaced", "receipt.json is reverted");
  }

  @Test
  void writesNoReversalFileForAnInvalidCase() throws IOException {
    Files.writeString(directory.resolve("receipt.json"), "{}");

    runJson(
        1,
        "verify @released/incident-0.bundle @receipt.json --genesis @released/genesis.json --reversals-dir @tables");

    assertThat(directory.resolve("tables/bank-0.csv")).doesNotExist();
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void readsEachPipeOfACaseOnceAndRefusesAPipedBundle() throws IOException, InterruptedException {
    createPipe("first", "vectors/valid/receipt-saved.json");
    createPipe("second", "vectors/valid/receipt-final.json");
    runJson(0, "verify @first @second --genesis @vectors/genesis.json");

    createPipe("bundle", "released/incident-0.bundle");
    assertThat(
            runJson(2, "verify @bundle --genesis @released/genesis.json").get("error").asString())
        .contains("regular file");
  }

  private void createPipe(String name, String sourceFile) throws IOException, InterruptedException {
    Path pipe = directory.resolve(name);
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Thread.ofPlatform()
        .daemon()
        .start(
            new FutureTask<>(
                () -> Files.write(pipe, Files.readAllBytes(directory.resolve(sourceFile)))));
  }

  private static void removeCommitCertificates(Path file) throws IOException {
    var reader = new BundleFile.Reader(new ByteArrayInputStream(Files.readAllBytes(file)));
    var manifest =
        (ObjectNode) Documents.parseJson(reader.pollFrame(BundleFile.FrameType.MANIFEST));
    manifest.putArray("commit_certificates");
    ObjectNode summary =
        manifest.withObjectProperty("summary").put("kept_count", "0").put("reverted_count", "0");
    List.of("branch_tips", "net_changes").forEach(summary::putArray);
    try (OutputStream output = Files.newOutputStream(file)) {
      var writer = new BundleFile.Writer(output);
      writer.writeFrame(
          BundleFile.FrameType.MANIFEST, manifest.toString().getBytes(StandardCharsets.UTF_8));
      for (var type :
          EnumSet.range(BundleFile.FrameType.SURVIVING_BLOCK, BundleFile.FrameType.STATE_CHUNK)) {
        for (byte[] payload; (payload = reader.pollFrame(type)) != null; ) {
          writer.writeFrame(type, payload);
        }
      }
      writer.finishFile();
    }
  }

  private JsonNode verifyCase(int expectedExitCode, String... names) {
    String files =
        Arrays.stream(names)
            .map(name -> "@vectors/" + name + ".json")
            .collect(Collectors.joining(" "));
    return runJson(expectedExitCode, "verify " + files + " --genesis @vectors/genesis.json");
  }

  private JsonNode runJson(int expectedExitCode, String arguments) {
    var run = CommandRun.execute(directory, arguments + " --json");
    assertThat(run.exitCode()).as(run.output()).isEqualTo(expectedExitCode);
    return run.parseOutput();
  }
}
