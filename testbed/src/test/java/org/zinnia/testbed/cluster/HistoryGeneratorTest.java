package org.zinnia.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.storage.FileChainStore;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.WanProfile;

class HistoryGeneratorTest {
  /** The horizon moves after the second block, so the third is signed with another one. */
  private static final ClusterShape SHAPE =
      new ClusterShape(7, 10, 100, 2000, 830_000, new Retention(1, 1));

  @TempDir Path directory;

  @Test
  void generatesAChainThatPassesEveryCheckOfAVoter() throws IOException {
    var cluster = createCluster("cluster");
    var epochs = new EpochHistory(cluster.readGenesis(), LibraryVerifier.INSTANCE);
    var ledger = Ledger.fromGenesis(epochs.getGenesis(), epochs.getVerifier());

    var history = MerkleFrontier.EMPTY;
    var parent = epochs.getStartHeader(0);
    try (var store = FileChainStore.openReadOnly(getDataDirectory(cluster, 6))) {
      while (parent.height() < SHAPE.getHistoryHeight()) {
        var block = store.getCommittedBlock(parent.height() + 1);
        block.verifyStructure();
        if (parent.height() > 0) {
          epochs.getVerifier().verifyCertificate(block.block().justify(), epochs.getCommittee());
        }
        history = history.appendLeaf(parent.computeId().hashHistoryLeaf());
        assertThat(block.getHeader().getParentId()).isEqualTo(parent.computeId());
        assertThat(block.getHeader().historyRoot()).isEqualTo(history.computeRoot());
        // This verifies every signature, with the library's verifier.
        assertThat(
                ledger.execute(
                    block.batches(),
                    block.getHeader().timestampMillis(),
                    RuleVersion.of(block.getHeader())))
            .isEqualTo(block.getOutcomes());
        assertThat(block.getHeader().resultsRoot())
            .isEqualTo(ResultsTree.build(block.batches(), block.getOutcomes()).getRoot());
        assertThat(block.getHeader().getHorizon()).isEqualTo(ledger.getHorizon());
        parent = block.getHeader();
      }
      var checkpoint =
          ByteReader.decode(
              store.getDocument(StoredDocument.CHECKPOINT_CERTIFICATE.name()), Certificate::read);
      epochs.getVerifier().verifyCertificate(checkpoint, epochs.getCommittee().getCheckpointRule());
      assertThat(checkpoint.getBlockId()).isEqualTo(store.getCommittedTip());
      assertThat(checkpoint.statement().dataDigest())
          .isEqualTo(ledger.takeSnapshot().getStateRoot());
    }
    assertThat(parent.getHorizon().height()).isOne();
    assertThat(parent.entryCount())
        .isEqualTo(SHAPE.getHistoryOrderCount() * SHAPE.gatewayCount())
        .isGreaterThanOrEqualTo(SHAPE.historyBytes() / ClusterShape.HISTORY_TRANSFER_LENGTH);
    assertThat(ledger.getAccount(SHAPE.toAccountId(3)).balance()).isEqualTo(SHAPE.openingBalance());
  }

  @Test
  void sharesSegmentsAndGeneratesTheSameChainOnEveryMachine() throws IOException {
    var first = createCluster("first");
    var second = createCluster("second");
    Path segment = Path.of("log", "0000000000.log");
    assertThat(
            Files.isSameFile(
                getDataDirectory(first, 0).resolve(segment),
                getDataDirectory(first, 1).resolve(segment)))
        .isTrue();
    try (var firstStore = FileChainStore.openReadOnly(getDataDirectory(first, 0));
        var secondStore = FileChainStore.openReadOnly(getDataDirectory(second, 1))) {
      assertThat(firstStore.getCommittedTip()).isEqualTo(secondStore.getCommittedTip());
    }
  }

  private ClusterDirectory createCluster(String name) throws IOException {
    var cluster = new ClusterDirectory(directory.resolve(name));
    var wan = WanProfile.load("none", directory);
    new ClusterInitializer(
            new ClusterSpecification(
                ClusterSpecification.FORMAT_VERSION, SHAPE, wan, List.of(), 7500, 1))
        .createFiles(cluster, Map.of());
    HistoryGenerator.generateHistory(cluster, SHAPE.getAllBanks(), _ -> {});
    return cluster;
  }

  private static Path getDataDirectory(ClusterDirectory cluster, int replica) throws IOException {
    return NodeConfig.read(cluster.getConfigFile(replica)).dataDirectory();
  }
}
