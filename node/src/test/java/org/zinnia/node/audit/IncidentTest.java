package org.zinnia.node.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.xml.sax.SAXException;
import org.zinnia.history.audit.BundleFile.FrameType;
import org.zinnia.history.audit.BundleVerifier;
import org.zinnia.history.audit.LogComparison;
import org.zinnia.history.audit.LogVerifier;
import org.zinnia.history.audit.StoredChain;
import org.zinnia.history.incident.IncidentSummary;
import org.zinnia.history.incident.Reversal;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.node.report.CamtMessages;
import org.zinnia.node.report.ChangedPayments;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Culprit;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReversalDocument;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.storage.FileChainStore;
import tools.jackson.databind.JsonNode;

/** One real fork, as the operator and the auditor see it afterwards. */
@Timeout(240)
class IncidentTest {
  @TempDir static Path directory;
  private static TestCluster cluster;
  private static byte[] bundle;

  record Tampering(String expectedCause, Consumer<EditableBundle> change) {
    @Override
    public String toString() {
      return expectedCause;
    }
  }

  @BeforeAll
  static void recoverFromFork() throws IOException {
    cluster = RecoveredCluster.start(directory);
    bundle = exportBundle(0);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void recomputesTheDispositionsAndNetChanges() throws IOException {
    var reversals = new ArrayList<Reversal>();

    var result = verifyBundle(bundle, reversals::add);

    IncidentSummary summary = result.manifest().summary();
    assertThat(List.of(summary.keptCount(), summary.replayedCount(), summary.revertedCount()))
        .containsExactly(1L, 2L, 4L);
    assertThat(summary.netChanges())
        .map(change -> change.bank() + " " + change.amount() + " " + change.transferCount())
        .containsExactly("0 -899998 4", "1 1499998 2", "3 -600000 1");
    assertThat(reversals)
        .map(reversal -> reversal.computeNetChange(0))
        .containsExactly(2L, 600_000L, -1_500_000L, 0L);
    assertThat(result.culprits()).map(Culprit::bank).containsExactly(2, 3);
    assertThat(result.findings())
        .contains("The banks' net changes in EUR sum to zero.")
        .anyMatch(finding -> finding.contains("execute no id twice"));
    assertThat(verifyBundle(exportBundle(1), _ -> {}).manifest().summary().netChanges())
        .isEqualTo(summary.netChanges());
  }

  @Test
  void servesTheSameIncidentBeforeAndAfterARestart() throws IOException {
    JsonNode before = waitForSummary();
    cluster.stopNode(0);
    cluster.startNode(0, Map.of(), NodeHooks.NONE);
    cluster.waitUntilActive(0);

    assertThat(waitForSummary()).isEqualTo(before);
    assertThat(before.get("summary")).isEqualTo(new EditableBundle(bundle).manifest.get("summary"));
    assertThat(before.get("timeline").findValuesAsString("kind"))
        .containsSubsequence("DECIDED", "ROLLED_BACK", "WRITES_RESUMED");
    assertThat(before.get("timeline").findValuesAsString("time")).map(Instant::parse).isSorted();
    assertThat(before.get("timeline").toString()).contains("This replica accepts writes again");
    assertThat(before.get("write_pause_s").asDouble()).isPositive();
    assertThat(cluster.getJson(0, "/v1/incidents").at("/incidents/0/cause").asString())
        .isEqualTo("FORK");
  }

  @Test
  void servesTheChangedPaymentsWithTheNewlyAppliedOneFirst() throws IOException, SAXException {
    waitForSummary();
    long committedHeight = cluster.getHost(0).getHead().commitCertificate().getBlockId().height();
    TestNetwork.waitUntil(
        "the finality of the replay",
        () ->
            new ChainAccess(cluster.getHost(0))
                    .createReader(cluster.getHost(0).getHead())
                    .getFinalHeight()
                >= committedHeight);

    List<String> rows =
        cluster.sendRequest(0, "/v1/incidents/0/reversals.csv", null).body().lines().toList();
    String xml = cluster.sendRequest(0, "/v1/incidents/0/reversals.xml", null).body();

    assertThat(rows).hasSize(5);
    assertThat(rows.get(1))
        .startsWith("NOW_APPLIED,0,0,1,,\"" + TestNetwork.createPaymentId(4) + "\",transfer,")
        .contains("APPLIED,EUR,-1500000,");
    assertThat(rows.subList(2, 4)).allMatch(row -> row.startsWith("REVERSED,"));
    assertThat(rows.get(4))
        .startsWith("NOT_EXECUTED,")
        .contains("ID_USED_BY_OTHER_CONTENT", ",EUR,2,");
    CamtMessages.checkMessage(xml, "camt.054.001.08");
    // The transfer of 3000.00 is between two accounts of the bank.
    assertThat(CamtMessages.listValues(xml, "Amt|CdtDbtInd|RvslInd"))
        .containsExactly(
            "15000.00",
            "DBIT",
            "6000.00",
            "CRDT",
            "true",
            "3000.00",
            "CRDT",
            "true",
            "3000.00",
            "DBIT",
            "true",
            "0.02",
            "CRDT",
            "true");
    assertThat(CamtMessages.listValues(xml, "AddtlInf"))
        .containsExactly(ChangedPayments.REVERSAL_NOTE);
    assertThat(cluster.getJson(1, "/v1/incidents/0/reversals").findValuesAsString("net_change"))
        .containsExactly("1500000", "-2");
  }

  @Test
  void servesAnArchiveWithAValidProofForEachChangedPayment() throws IOException {
    waitForSummary();
    var url =
        URI.create(
            "http://"
                + cluster.readConfig(0).operatorListenAddress()
                + "/v1/incidents/0/reversals.zip");
    Map<String, byte[]> files = new HashMap<>();

    try (var archive = new ZipInputStream(url.toURL().openStream())) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        files.put(entry.getName(), archive.readAllBytes());
      }
    }

    assertThat(files.remove(ChangedPayments.NOTIFICATION_FILE_NAME)).isNotEmpty();
    assertThat(files.remove(ChangedPayments.CSV_FILE_NAME))
        .asString(StandardCharsets.UTF_8)
        .contains(files.keySet());
    assertThat(files.values())
        .hasSize(4)
        .allSatisfy(
            content ->
                assertThat(
                        Documents.verify(
                            Documents.parse(content, ReversalDocument.class),
                            cluster.network.genesis()))
                    .anyMatch(finding -> finding.contains("REVERTED")));
  }

  static Stream<Tampering> listTamperings() {
    String decision = "/epoch_records/0/decision";
    return Stream.of(
        new Tampering("the document is for chain", edit -> edit.changeHex("", "chain_id")),
        new Tampering("lacks the epoch record", edit -> edit.manifest.put("incident", 1)),
        new Tampering(
            "not the certified block", edit -> edit.getArray(decision + "/reports").remove(0)),
        new Tampering(
            "not the certified block", edit -> edit.getArray(decision + "/displaced").removeAll()),
        new Tampering("proofs differ", edit -> edit.getArray("/proofs").removeAll()),
        new Tampering(
            "did not sign the first statement",
            edit -> edit.changeHex("/proofs/0/culprits/0", "first_signature")),
        new Tampering(
            "invalid signature",
            edit -> edit.changeHex("/commit_certificates/0/statement", "block_hash")),
        new Tampering(
            "its commit certificates", edit -> edit.getArray("/commit_certificates").removeAll()),
        new Tampering("history", edit -> edit.changeHex("/end_proof/header", "results_root")),
        new Tampering("history path", edit -> edit.changeHex("/anchors/0/header", "results_root")),
        new Tampering(
            "summary's reverted_count",
            edit -> edit.getObject("/summary").put("reverted_count", "3")),
        new Tampering(
            "summary's net_changes",
            edit -> edit.getObject("/summary/net_changes/0").put("amount", "0")),
        new Tampering("batches do not match", edit -> edit.changeEntry(FrameType.SURVIVING_BLOCK)),
        new Tampering("batches do not match", edit -> edit.changeEntry(FrameType.DISPLACED_BLOCK)),
        new Tampering(
            "does not extend", edit -> edit.getFrames(FrameType.SURVIVING_BLOCK).remove(1)),
        new Tampering(
            "history root", edit -> edit.getFrames(FrameType.SURVIVING_BLOCK).removeFirst()),
        new Tampering(
            "do not end with", edit -> edit.getFrames(FrameType.SURVIVING_BLOCK).removeLast()),
        new Tampering(
            "lacks the reported block",
            edit -> edit.getFrames(FrameType.DISPLACED_BLOCK).removeFirst()),
        new Tampering(
            "differs from the certified checkpoint",
            edit -> {
              byte[] page = edit.getFrames(FrameType.STATE_CHUNK).getLast();
              page[page.length - 1] ^= 1;
            }));
  }

  @ParameterizedTest
  @MethodSource("listTamperings")
  void rejectsTamperingDespiteACorrectChecksum(Tampering tampering) throws IOException {
    var edit = new EditableBundle(bundle);
    tampering.change.accept(edit);

    assertThatThrownBy(() -> verifyBundle(edit.encode(), _ -> {}))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining(tampering.expectedCause);
  }

  @Test
  void rejectsChangedBytesAndTruncation() {
    for (int offset = 0; offset < bundle.length; offset += bundle.length / 60) {
      byte[] changed = bundle.clone();
      changed[offset] ^= 1;
      for (byte[] content : List.of(changed, Arrays.copyOf(bundle, offset))) {
        assertThatThrownBy(() -> verifyBundle(content, _ -> {}), "offset %d", offset)
            .isInstanceOf(InvalidDataException.class);
      }
    }
  }

  @Test
  void verifiesTheLogAcrossTheRecoveryAndFindsTheFork() throws IOException {
    try (StoredChain first = openChain(0);
        StoredChain second = openChain(1);
        var displaced = FileChainStore.openReadOnly(directory.resolve("used2/data"))) {
      LogVerifier.Result result = LogVerifier.verifyLog(first, _ -> {});
      long forkHeight =
          first.history().getRecords().getFirst().decision().displaced().getFirst().forkHeight();

      assertThat(result.epoch()).isEqualTo(1);
      assertThat(result.entryCount()).isEqualTo(12);
      assertThat(LogComparison.compareLogs(first.store(), second.store()).firstDifferentHeight())
          .isNull();
      assertThat(LogComparison.compareLogs(first.store(), displaced).firstDifferentHeight())
          .isEqualTo(forkHeight + 1);
    }
  }

  @Test
  void marksTheBlocksOfTheLosingSideAsNotFinal() throws IOException {
    Path losingSide = directory.resolve("used2/data");
    try (StoredChain surviving = openChain(0);
        StoredChain displaced = StoredChain.open(losingSide, null, cluster.network.genesis());
        StoredChain anchored = StoredChain.open(losingSide, null, surviving.history())) {
      Decision decision = surviving.history().getRecords().getFirst().decision();
      long height = decision.displaced().getFirst().forkHeight() + 1;

      assertThat(LogVerifier.verifyLog(surviving, _ -> {}).finality().getVerdict(height))
          .isEqualTo(BlockVerdict.FINAL);
      assertThat(LogVerifier.verifyLog(displaced, _ -> {}).finality().getVerdict(height))
          .isEqualTo(BlockVerdict.SAVED);
      assertThat(LogVerifier.verifyLog(anchored, _ -> {}).finality().getVerdict(height))
          .isEqualTo(BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "/, 200",
    "/verifier/, 200",
    "/console/console.js, 200",
    "/console/../logback.xml, 404",
    "/console/absent.js, 404",
    "/v1/incidents/1, 404",
    "/v1/incidents/1/reversals.csv, 404",
    "/v1/incidents/-1, 404"
  })
  void servesOnlyExistingResourcesUnderAStrictPolicy(String path, int expectedStatus) {
    var response = cluster.sendRequest(1, path, null);

    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(response.headers().firstValue("Content-Security-Policy").orElseThrow())
        .startsWith("default-src 'none'")
        .doesNotContain("unsafe");
  }

  @Test
  void showsTheIncidentInABrowser() throws IOException, InterruptedException {
    Path browser = HeadlessBrowser.findExecutable();
    assumeTrue(browser != null, "Chromium is not in PATH or CHROMIUM");
    waitForSummary();

    String page =
        HeadlessBrowser.renderPage(
            browser,
            "http://" + cluster.getHost(0).getConfig().operatorListenAddress() + "/",
            directory);

    assertThat(page)
        .contains("Next action", "Checkpoint age", "2 proven faulty", "Incident 0: fork")
        .contains("Surviving branch", "Displaced branch", "signed both", "−8,999.98 EUR")
        .contains("Now applied: 1.", "−15,000.00 EUR", "0:0 → 1:0", "Writes paused for")
        .contains(TestNetwork.createPaymentId(4).toHex(), "Payment index", "Find a payment")
        .contains("Bank &lt;img src=x&gt;")
        .doesNotContain("<img src=\"x\"", "undefined", "NaN");
  }

  private static JsonNode waitForSummary() {
    TestNetwork.waitUntil(
        "the summary", () -> cluster.getJson(0, "/v1/incidents/0").hasNonNull("summary"));
    return cluster.getJson(0, "/v1/incidents/0");
  }

  private static StoredChain openChain(int index) throws IOException {
    return StoredChain.open(
        cluster.readConfig(index).dataDirectory(), null, cluster.network.genesis());
  }

  private static byte[] exportBundle(int index) throws IOException {
    return RecoveredCluster.exportBundle(cluster, index);
  }

  private static BundleVerifier.Result verifyBundle(byte[] content, Consumer<Reversal> reversals)
      throws IOException {
    return RecoveredCluster.verifyBundle(cluster, content, directory, reversals);
  }
}
