package org.zinnia.testbed.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.FileTrees;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.consensus.signer.VotingState;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.FileChainStore;
import org.zinnia.storage.StoreOptions;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.signer.FileSignerStore;
import org.zinnia.testbed.cluster.HistoryBlocks.Tip;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.ClusterSpecification;

/**
 * Gives replicas the {@link HistoryBlocks}. If they have an object store, it holds all but the end.
 */
public final class HistoryGenerator {
  private static final int PROGRESS_STEP_COUNT = 20;
  private static final int CONCURRENT_BLOCK_COUNT = 64;

  private final HistoryBlocks blocks;
  private final Ledger ledger;
  private final Consumer<String> progress;
  private Tip tip;

  private HistoryGenerator(HistoryBlocks blocks, Tip tip, Consumer<String> progress) {
    this.blocks = blocks;
    this.tip = tip;
    this.progress = progress;
    ledger = blocks.createLedger(tip.header().height());
  }

  /**
   * Gives the history to {@code replicas}, which have never run. They share it by hard links. On a
   * cluster of several machines, the {@link HistoryParts} must be generated separately.
   */
  public static void generateHistory(
      ClusterDirectory cluster, BankSet replicas, Consumer<String> progress) throws IOException {
    ClusterSpecification specification = cluster.readSpecification();
    if (specification.shape().historyBytes() == 0) {
      return;
    }
    if (NodeConfig.read(cluster.getConfigFile(0)).archive() instanceof ArchiveLocation.Bucket) {
      HistoryParts parts = HistoryParts.create(cluster);
      if (specification.hosts().isEmpty()) {
        parts.generateParts(0, 1, progress);
      }
      installHistory(cluster, replicas, parts.getBlocks(), parts, progress);
    } else {
      installHistory(cluster, replicas, new HistoryBlocks(cluster), null, progress);
    }
  }

  static void installHistory(
      ClusterDirectory cluster,
      BankSet replicas,
      HistoryBlocks blocks,
      @Nullable HistoryParts parts,
      Consumer<String> progress)
      throws IOException {
    Path source = cluster.getReplicaRoot().resolve("history");
    Tip tip = parts == null ? blocks.getGenesisTip() : parts.installParts(source, progress);
    byte[] signerState =
        new HistoryGenerator(blocks, tip, progress)
            .completeStore(source, parts == null ? StoreOptions.DEFAULTS : parts.getStoreOptions());
    for (int replica : replicas.toArray()) {
      linkHistory(cluster, source, signerState, replica);
    }
    FileTrees.deleteTree(source);
  }

  /**
   * Appends the blocks above the tip, and returns the signer state of a replica that has voted for
   * all.
   */
  private byte[] completeStore(Path directory, StoreOptions options) throws IOException {
    try (FileChainStore store = FileChainStore.open(directory, blocks.chainId, options)) {
      store.getPaymentIndex().forgetPayments(blocks.getForgottenHeight());
      if (store.getCommittedTip() == null) {
        HistoryBlocks.commitBlock(store, FullBlock.createGenesis(blocks.chainId));
      }
      LongStream.rangeClosed(tip.header().height() + 1, blocks.shape.getHistoryHeight())
          .boxed()
          .gather(Gatherers.mapConcurrent(CONCURRENT_BLOCK_COUNT, blocks::signContent))
          .forEachOrdered(content -> appendBlock(store, content));
      StoredDocument.COMMIT_CERTIFICATE.saveValue(store, signTip(StatementKind.COMMIT));
      StoredDocument.CHECKPOINT_CERTIFICATE.saveValue(store, signCheckpoint(ledger.takeSnapshot()));
      store.sealSegment();
      store.getPayments().awaitIdle();
    }
    return encodeSignerState(signTip(StatementKind.PREPARE));
  }

  /** Returns the signer state of a replica that has left the view of {@code lock}. */
  static byte[] encodeSignerState(Certificate lock) {
    VotingState voting =
        new VotingState(
            lock.getRank().view() + 1, lock, null, lock.getRank(), lock, lock.getRank(), null);
    return new SignerState(
            0,
            Digest.ZERO,
            false,
            0,
            voting,
            SignerState.createInitial().change(),
            List.of(),
            null,
            null,
            null)
        .encode();
  }

  private void appendBlock(FileChainStore store, HistoryBlocks.Content content) {
    FullBlock block = blocks.createBlock(tip, content);
    InvalidDataException.require(
        Arrays.equals(ledger.executeCertified(block), block.getOutcomes()),
        "a history needs an opening_balance of at least 1");
    HistoryBlocks.commitBlock(store, block);
    tip = tip.append(block.getHeader());
    long height = tip.header().height();
    if (height == blocks.snapshotHeight) {
      LedgerSnapshot snapshot = ledger.takeSnapshot();
      store.saveSnapshot(signCheckpoint(snapshot), snapshot);
    }
    long lastHeight = blocks.shape.getHistoryHeight();
    if (height % Math.ceilDiv(lastHeight, PROGRESS_STEP_COUNT) == 0) {
      progress.accept("Generated " + 100 * height / lastHeight + "% of the history");
    }
  }

  private Certificate signTip(StatementKind kind) {
    return blocks.signCertificate(Statement.forBlock(kind, tip.header()));
  }

  private Certificate signCheckpoint(LedgerSnapshot snapshot) {
    return blocks.signCertificate(
        Statement.forAttestation(0, tip.header().computeId(), snapshot.getStateRoot())
            .withKind(StatementKind.CONFIRM));
  }

  private static void linkHistory(
      ClusterDirectory cluster, Path source, byte[] signerState, int replica) throws IOException {
    NodeConfig config = NodeConfig.read(cluster.getConfigFile(replica));
    FileTrees.deleteTree(config.dataDirectory());
    // A store never modifies a file that existed when it was opened.
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Path target = config.dataDirectory().resolve(source.relativize(path));
        if (Files.isDirectory(path)) {
          Files.createDirectories(target);
        } else if (!path.endsWith("LOCK")) {
          Files.createLink(target, path);
        }
      }
    }
    FileTrees.deleteTree(config.signerDirectory());
    FileSignerStore.create(config.signerDirectory(), signerState);
    Files.createFile(cluster.getHistoryMarker(replica));
  }
}
