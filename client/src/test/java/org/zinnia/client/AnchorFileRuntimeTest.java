package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.TrustAnchorDocument;
import org.zinnia.protocol.epoch.MissingRecordsException;

/** A runtime starts from a file, with no further call. */
class AnchorFileRuntimeTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir private Path directory;

  @Test
  void remembersTheVerifiedEpochsAfterARestart() throws IOException {
    writeAnchor(cluster.chain);
    cluster.chain.closeEpoch();
    try (var runtime = startRuntime()) {
      new QueryClient(runtime, null).listEpochs();
    }
    stopReplicas();

    try (var runtime = startRuntime()) {
      assertThat(runtime.getHistory().getEpoch()).isEqualTo(1);
    }
  }

  @Test
  void fetchesTheRecordsOfASummaryOnlyAtTheFirstStart() throws IOException {
    closeNineEpochs(cluster.chain);
    writeAnchor(cluster.chain);
    startRuntime().close();
    stopReplicas();

    try (var runtime = startRuntime()) {
      assertThat(runtime.getHistory().getRecords())
          .isEqualTo(cluster.chain.getHistory().getRecords());
    }
  }

  @Test
  void refusesASummaryThatTheReplicasRecordsContradict() throws IOException {
    MockChain otherBranch = cluster.chain.copyBranch();
    otherBranch.executeEntry(MockChain.createContent(1, MockChain.createTransfer(1)));
    closeNineEpochs(otherBranch);
    closeNineEpochs(cluster.chain);
    writeAnchor(otherBranch);

    assertThatThrownBy(this::startRuntime)
        .isExactlyInstanceOf(InvalidDataException.class)
        .hasMessageContaining("contradict the trust anchor");
  }

  @Test
  void startsWithoutAnyRecordsOnlyWithTheFingerprint() throws IOException {
    closeNineEpochs(cluster.chain);
    TrustAnchorDocument anchor = writeAnchor(cluster.chain);
    stopReplicas();

    assertThatThrownBy(this::startRuntime).isInstanceOf(MissingRecordsException.class);
    try (var runtime =
        new ClientRuntime(Documents.readAnchor(getAnchorFile(), anchor.computeFingerprint()))) {
      assertThat(runtime.getHistory().getCommittee().getEpoch()).isEqualTo(9);
    }
  }

  private static void closeNineEpochs(MockChain chain) {
    for (int epoch = 0; epoch < 9; epoch++) {
      chain.closeEpoch();
    }
  }

  private void stopReplicas() {
    cluster.replicas.forEach(replica -> replica.server.shutdownNow());
  }

  private TrustAnchorDocument writeAnchor(MockChain chain) throws IOException {
    TrustAnchorDocument anchor = TrustAnchorDocument.of(chain.getHistory(), List.of());
    Documents.write(getAnchorFile(), anchor);
    return anchor;
  }

  private ClientRuntime startRuntime() throws IOException {
    return new ClientRuntime(Documents.readAnchor(getAnchorFile()));
  }

  private Path getAnchorFile() {
    return directory.resolve("anchor.json");
  }
}
