package org.zinnia.testbed.cluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.zinnia.ledger.Ledger;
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
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.storage.FileChainStore;
import org.zinnia.storage.StoreOptions;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.layout.TestKeys;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Order;

/**
 * The blocks of a valid history, with real signatures and certificates. Each transfer is followed
 * by its reverse, so every balance stays at its opening value, and a block's entries depend only on
 * its height. Equal specifications give equal blocks. Any thread may call it.
 */
final class HistoryBlocks {
  static final int BLOCKS_PER_VIEW = 200;
  private static final int BLOCK_INTERVAL_MILLIS = 60;

  /** A chain's last header, and the history tree up to and including it. */
  record Tip(BlockHeader header, MerkleFrontier history) implements Encodable {
    static Tip read(ByteReader reader) {
      return new Tip(BlockHeader.read(reader), MerkleFrontier.read(reader));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(header).write(history);
    }

    Tip append(BlockHeader next) {
      return new Tip(next, history.appendLeaf(next.computeId().hashHistoryLeaf()));
    }
  }

  /** What a header has of its block's entries. */
  record Summary(Digest payloadDigest, Digest resultsRoot, int entryCount) {}

  record Content(List<Batch> batches, EntryPayload payload, Summary summary) {}

  final ClusterShape shape;
  final Genesis genesis;
  final Digest chainId;

  /** The height of the saved snapshot, or a negative number if there is none. */
  final long snapshotHeight;

  private final HistoryHorizons horizons;
  private final List<FixedNonceKey> replicaKeys;
  private final List<FixedNonceKey> gatewayKeys;

  HistoryBlocks(ClusterDirectory cluster) throws IOException {
    this(cluster, selectSnapshotHeight(cluster.readSpecification().shape()));
  }

  HistoryBlocks(ClusterDirectory cluster, long snapshotHeight) throws IOException {
    this.snapshotHeight = snapshotHeight;
    ClusterSpecification specification = cluster.readSpecification();
    shape = specification.shape();
    genesis = cluster.readGenesis();
    chainId = genesis.computeChainId();
    horizons = new HistoryHorizons(genesis, shape.getHistoryHeight(), this::skipBlocks);
    TestKeys keys = new TestKeys(specification.keySeed());
    replicaKeys = deriveKeys(keys, TestKeys.Role.REPLICA, shape.replicaCount());
    gatewayKeys = deriveKeys(keys, TestKeys.Role.GATEWAY, shape.gatewayCount());
  }

  static void commitBlock(FileChainStore store, FullBlock block) {
    BlockId id = block.getHeader().computeId();
    store.putBlock(id, block);
    store.commitBlock(id, block);
  }

  Tip getGenesisTip() {
    BlockHeader root = BlockHeader.createRoot(chainId, 0, Instance.MAIN);
    return new Tip(root, MerkleFrontier.EMPTY).append(root);
  }

  /** The first start executes as many blocks as a restart just before the next snapshot. */
  private static long selectSnapshotHeight(ClusterShape shape) {
    long distance =
        StoreOptions.DEFAULTS.snapshotIntervalBytes()
            / (2L * ClusterShape.HISTORY_TRANSFER_LENGTH * ClusterShape.HISTORY_PAIRS_PER_BLOCK);
    return Math.floorDiv(shape.getHistoryHeight() - distance, BLOCKS_PER_VIEW) * BLOCKS_PER_VIEW;
  }

  /** Returns the ledger after the block at {@code height}, without executing any. */
  Ledger createLedger(long height) {
    Ledger ledger =
        Ledger.fromGenesis(genesis, new CertificateVerifier(chainId, LibraryVerifier.INSTANCE));
    skipBlocks(ledger, height);
    return ledger;
  }

  /** Returns the height up to which a replica that starts from the snapshot needs no key. */
  long getForgottenHeight() {
    return horizons.getForgottenHeight(Math.max(0, snapshotHeight));
  }

  /** The last block is empty, so that the checker's replay can start from it. */
  Content signContent(long height) {
    RandomGenerator random = new SplittableRandom(height);
    List<Group> entries = new ArrayList<>();
    Horizon previous = horizons.getHorizon(height - 1);
    // Under a retention of less than a minute, the ledger's expiry time is too far ahead to sign.
    Horizon horizon =
        new Horizon(
            previous.height(),
            Math.min(previous.expiryMillis(), getTimeMillis(height) + Horizon.MAXIMUM_LEAD_MILLIS));
    long endPair = shape.countHistoryPairs(height);
    for (long pair = shape.countHistoryPairs(height - 1); pair < endPair; pair++) {
      int gateway = (int) (pair % shape.gatewayCount());
      int bank = shape.getBank(gateway);
      long firstAccount = Ids.createAccountId(bank, random.nextInt(shape.countAccounts(bank)));
      long secondAccount = Ids.createAccountId(bank, random.nextInt(shape.countAccounts(bank)));
      long amount = 1 + random.nextLong(Math.clamp(shape.openingBalance(), 1, 1000));
      long number = 2 * (pair / shape.gatewayCount());
      entries.add(
          signTransfer(new Order(gateway, number), firstAccount, secondAccount, amount, horizon));
      entries.add(
          signTransfer(
              new Order(gateway, number + 1), secondAccount, firstAccount, amount, horizon));
    }
    List<Batch> batches =
        entries.isEmpty()
            ? List.of()
            : List.of(Batch.of(0, (int) (height % shape.replicaCount()), entries));
    // Code 0 is APPLIED.
    byte[] outcomes = new byte[entries.size()];
    EntryPayload payload =
        new EntryPayload(batches.stream().map(Batch::getDigest).toList(), outcomes);
    Digest resultsRoot = ResultsTree.build(batches, outcomes).getRoot();
    return new Content(
        batches, payload, new Summary(payload.computeDigest(), resultsRoot, entries.size()));
  }

  BlockHeader createHeader(Tip tip, Summary summary) {
    BlockHeader parent = tip.header;
    long height = parent.height() + 1;
    boolean isLastInView = height % BLOCKS_PER_VIEW == 0 || height == shape.getHistoryHeight();
    Digest parentHash = parent.computeId().hash();
    return new BlockHeader(
        chainId,
        0,
        Instance.MAIN,
        Math.ceilDiv(height, BLOCKS_PER_VIEW),
        height,
        parentHash,
        parent.getRank(0),
        parentHash,
        summary.payloadDigest,
        summary.resultsRoot,
        summary.entryCount,
        tip.history.computeRoot(),
        parent.entryCount() + summary.entryCount,
        isLastInView ? height : parent.checkpointHeight(),
        BlockHeader.CURRENT_RULES | (isLastInView ? BlockHeader.LAST_IN_VIEW : 0),
        getTimeMillis(height),
        horizons.getHorizon(height));
  }

  FullBlock createBlock(Tip tip, Content content) {
    Certificate justify =
        tip.header.height() == 0
            ? null
            : signCertificate(Statement.forBlock(StatementKind.PREPARE, tip.header));
    return new FullBlock(
        new Block(createHeader(tip, content.summary), content.payload, justify), content.batches);
  }

  Certificate signCertificate(Statement statement) {
    int size = shape.replicaCount();
    int signerCount =
        statement.kind().isCheckpoint()
            ? Thresholds.getSupermajority(size)
            : Thresholds.getQuorum(size);
    return signCertificate(statement, shape.getAllBanks().filter(bank -> bank < signerCount));
  }

  Certificate signCertificate(Statement statement, BankSet signers) {
    byte[] message = statement.createSignedBytes(chainId);
    return Certificate.of(statement, signers, bank -> replicaKeys.get(bank).sign(message));
  }

  private static long getTimeMillis(long height) {
    return height * BLOCK_INTERVAL_MILLIS;
  }

  private void skipBlocks(Ledger ledger, long height) {
    ledger.skipBalancedBlocks(
        height, last -> 2 * shape.countHistoryPairs(last), HistoryBlocks::getTimeMillis);
  }

  private Group signTransfer(
      Order order, long debitAccount, long creditAccount, long amount, Horizon horizon) {
    EntryId id = order.computeId();
    Operation transfer =
        new Operation.Transfer(debitAccount, creditAccount, amount, new UUID(id.low(), id.high()));
    EntryContent content = new EntryContent(shape.toGatewayId(order.gateway()), id, transfer);
    return Group.sign(chainId, 0, horizon, content, gatewayKeys.get(order.gateway()));
  }

  private static List<FixedNonceKey> deriveKeys(TestKeys keys, TestKeys.Role role, int count) {
    return IntStream.range(0, count)
        .parallel()
        .mapToObj(number -> new FixedNonceKey(keys.deriveSeed(role, number)))
        .toList();
  }
}
