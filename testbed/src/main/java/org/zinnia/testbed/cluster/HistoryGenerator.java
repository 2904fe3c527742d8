package org.zinnia.testbed.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.FileTrees;
import org.zinnia.consensus.chain.Committer;
import org.zinnia.consensus.finality.Checkpointer;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.consensus.signer.VotingState;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.storage.Backup;
import org.zinnia.storage.FileChainStore;
import org.zinnia.storage.disk.StoreOptions;
import org.zinnia.storage.signer.FileSignerStore;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.layout.TestKeys;
import org.zinnia.testbed.scenario.ClusterShape;

/**
 * Writes a valid history with real signatures and certificates. Each transfer is followed by its
 * reverse, so every balance ends at its opening value. Equal specifications give equal blocks.
 */
public final class HistoryGenerator {
  private static final int BLOCKS_PER_VIEW = 200;
  private static final int BLOCK_INTERVAL_MILLIS = 25;
  private static final int PROGRESS_STEP_COUNT = 20;
  private static final int CONCURRENT_BLOCK_COUNT = 128;

  /**
   * The saved snapshot is at least this many blocks below the tip, so that the first start executes
   * as many as a restart just before the next snapshot.
   */
  private static final long SNAPSHOT_DISTANCE =
      StoreOptions.DEFAULTS.snapshotIntervalBytes()
          / Entry.LENGTH
          / 2
          / ClusterShape.HISTORY_PAIRS_PER_BLOCK;

  private final ClusterDirectory cluster;
  private final ClusterShape shape;
  private final Digest chainId;
  private final List<FixedNonceKey> replicaKeys;
  private final List<FixedNonceKey> gatewayKeys;
  private final Ledger ledger;
  private BlockHeader tip;
  private MerkleFrontier history = MerkleFrontier.EMPTY;
  private @Nullable Certificate tipCertificate;

  private HistoryGenerator(ClusterDirectory cluster, ClusterSpecification specification)
      throws IOException {
    this.cluster = cluster;
    shape = specification.shape();
    Genesis genesis = cluster.readGenesis();
    chainId = genesis.computeChainId();
    TestKeys keys = new TestKeys(specification.keySeed());
    replicaKeys = deriveKeys(keys, TestKeys.Role.REPLICA, shape.replicaCount());
    gatewayKeys = deriveKeys(keys, TestKeys.Role.GATEWAY, shape.gatewayCount());
    ledger =
        Ledger.fromGenesis(genesis, new CertificateVerifier(chainId, LibraryVerifier.INSTANCE));
    tip = BlockHeader.createRoot(chainId, 0, Instance.MAIN);
  }

  /** Gives the history to {@code replicas}, which have never run. They share it by hard links. */
  public static void generateHistory(
      ClusterDirectory cluster, BankSet replicas, Consumer<String> progress) throws IOException {
    ClusterSpecification specification = cluster.readSpecification();
    if (specification.shape().historyBytes() == 0) {
      return;
    }
    HistoryGenerator generator = new HistoryGenerator(cluster, specification);
    Path source = cluster.getReplicaRoot().resolve("history");
    byte[] signerState = generator.writeStore(source, progress);
    for (int replica : replicas.toArray()) {
      generator.installHistory(source, signerState, replica);
    }
    FileTrees.deleteTree(source);
  }

  /** Returns the signer state of a replica that has voted for every block. */
  private byte[] writeStore(Path directory, Consumer<String> progress) throws IOException {
    long lastHeight = shape.getHistoryHeight();
    try (FileChainStore store = FileChainStore.open(directory, chainId)) {
      storeBlock(store, FullBlock.createGenesis(chainId));
      LongStream.rangeClosed(1, lastHeight)
          .boxed()
          .gather(Gatherers.mapConcurrent(CONCURRENT_BLOCK_COUNT, this::signBatches))
          .forEachOrdered(batches -> appendBlock(store, batches, progress));
      store.putDocument(
          Committer.CERTIFICATE_DOCUMENT,
          signCertificate(Statement.forBlock(StatementKind.COMMIT, tip)).encode());
      store.putDocument(
          Checkpointer.CERTIFICATE_DOCUMENT, signCheckpoint(ledger.takeSnapshot()).encode());
      store.sealSegment();
    }
    Certificate lock = Objects.requireNonNull(tipCertificate);
    VotingState voting =
        new VotingState(tip.view() + 1, lock, null, lock.getRank(), lock, lock.getRank());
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

  private void appendBlock(FileChainStore store, List<Batch> batches, Consumer<String> progress) {
    storeBlock(store, createBlock(batches));
    long lastHeight = shape.getHistoryHeight();
    if (tip.height() == (lastHeight - SNAPSHOT_DISTANCE) / BLOCKS_PER_VIEW * BLOCKS_PER_VIEW) {
      LedgerSnapshot snapshot = ledger.takeSnapshot();
      store.saveSnapshot(signCheckpoint(snapshot), snapshot);
    }
    if (tip.height() % Math.ceilDiv(lastHeight, PROGRESS_STEP_COUNT) == 0) {
      progress.accept("Generated " + 100 * tip.height() / lastHeight + "% of the history");
    }
  }

  /** The last block is empty, so that the checker's replay can start from it. */
  private List<Batch> signBatches(long height) {
    long firstPair = (height - 1) * ClusterShape.HISTORY_PAIRS_PER_BLOCK;
    long endPair =
        Math.min(firstPair + ClusterShape.HISTORY_PAIRS_PER_BLOCK, shape.getHistoryPairCount());
    RandomGenerator random = new SplittableRandom(height);
    List<Entry> entries = new ArrayList<>();
    for (long pair = firstPair; pair < endPair; pair++) {
      int gateway = (int) (pair % shape.gatewayCount());
      int bank = shape.getBank(gateway);
      long firstAccount = Ids.createAccountId(bank, random.nextInt(shape.countAccounts(bank)));
      long secondAccount = Ids.createAccountId(bank, random.nextInt(shape.countAccounts(bank)));
      long amount = 1 + random.nextLong(Math.clamp(shape.openingBalance(), 1, 1000));
      long sequence = 2 * (pair / shape.gatewayCount());
      entries.add(signTransfer(gateway, sequence, firstAccount, secondAccount, amount));
      entries.add(signTransfer(gateway, sequence + 1, secondAccount, firstAccount, amount));
    }
    return entries.isEmpty()
        ? List.of()
        : List.of(Batch.of(0, (int) (height % shape.replicaCount()), entries));
  }

  private Entry signTransfer(
      int gateway, long sequence, long debitAccount, long creditAccount, long amount) {
    Operation transfer =
        new Operation.Transfer(debitAccount, creditAccount, amount, new UUID(gateway, sequence));
    return Entry.sign(
        chainId,
        0,
        new EntryContent(shape.toGatewayId(gateway), sequence, transfer),
        gatewayKeys.get(gateway));
  }

  private FullBlock createBlock(List<Batch> batches) {
    int entryCount = batches.stream().mapToInt(Batch::getEntryCount).sum();
    // Code 0 is APPLIED, which tells the ledger that each signature is valid.
    byte[] outcomes =
        ledger.executeCertified(batches, new byte[entryCount], 0, RuleVersion.ORIGINAL);
    EntryPayload payload =
        new EntryPayload(batches.stream().map(Batch::getDigest).toList(), outcomes);
    long height = tip.height() + 1;
    boolean isLastInView = height % BLOCKS_PER_VIEW == 0 || height == shape.getHistoryHeight();
    Digest parentHash = tip.computeId().hash();
    BlockHeader header =
        new BlockHeader(
            chainId,
            0,
            Instance.MAIN,
            Math.ceilDiv(height, BLOCKS_PER_VIEW),
            height,
            parentHash,
            tip.getRank(0),
            parentHash,
            payload.computeDigest(),
            ResultsTree.build(batches, outcomes).getRoot(),
            entryCount,
            history.computeRoot(),
            tip.entryCount() + entryCount,
            isLastInView ? height : tip.checkpointHeight(),
            isLastInView ? BlockHeader.LAST_IN_VIEW : 0,
            height * BLOCK_INTERVAL_MILLIS);
    Block block = new Block(header, payload, tipCertificate);
    tipCertificate = signCertificate(Statement.forBlock(StatementKind.PREPARE, header));
    return new FullBlock(block, batches);
  }

  private void storeBlock(FileChainStore store, FullBlock block) {
    tip = block.getHeader();
    BlockId id = tip.computeId();
    store.putBlock(id, block);
    store.commitBlock(id, block);
    history = history.appendLeaf(id.hashHistoryLeaf());
  }

  private Certificate signCheckpoint(LedgerSnapshot snapshot) {
    return signCertificate(
        Statement.forAttestation(0, tip.computeId(), snapshot.getStateRoot())
            .withKind(StatementKind.CONFIRM));
  }

  private Certificate signCertificate(Statement statement) {
    int size = shape.replicaCount();
    int signerCount =
        statement.kind().isCheckpoint()
            ? Thresholds.getSupermajority(size)
            : Thresholds.getQuorum(size);
    byte[] message = statement.createSignedBytes(chainId);
    return Certificate.of(
        statement,
        shape.getAllBanks().filter(bank -> bank < signerCount),
        bank -> replicaKeys.get(bank).sign(message));
  }

  private void installHistory(Path source, byte[] signerState, int replica) throws IOException {
    NodeConfig config = NodeConfig.read(cluster.getConfigFile(replica));
    FileTrees.deleteTree(config.dataDirectory());
    Backup.cloneDirectory(source, config.dataDirectory());
    FileTrees.deleteTree(config.signerDirectory());
    FileSignerStore.create(config.signerDirectory(), signerState);
    Files.createFile(cluster.getHistoryMarker(replica));
  }

  private static List<FixedNonceKey> deriveKeys(TestKeys keys, TestKeys.Role role, int count) {
    return IntStream.range(0, count)
        .parallel()
        .mapToObj(number -> new FixedNonceKey(keys.deriveSeed(role, number)))
        .toList();
  }
}
