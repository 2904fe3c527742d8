package org.zinnia.testbed.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.zinnia.cli.base.FileTrees;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.storage.FileChainStore;
import org.zinnia.storage.signer.FileSignerStore;
import org.zinnia.testbed.cluster.HistoryBlocks.Tip;
import org.zinnia.testbed.layout.ClusterDirectory;

/**
 * Gives replicas 0 and 2 of a new cluster of four, with a history, the two branches of a fork by
 * replicas 1 and 3. Started together, they recover from it, and log each step. So a fork of ten
 * minutes needs neither that time nor a load generator. The transfers have no valid signatures.
 *
 * <p>Arguments: the cluster's directory, the blocks of each branch, and the transfers of a batch.
 */
public final class ForkGenerator {
  /** As with 31 banks, 15 batches are only in the winner, 7 in both, and 9 only displaced. */
  private static final int BATCH_COUNT = 31;

  private static final int WINNER_END_BATCH = 22;
  private static final int DISPLACED_START_BATCH = 15;
  private static final int GROUP_SIZE = 4;
  private static final int BLOCK_MILLIS = 50;

  private final HistoryBlocks history;
  private final int batchSize;

  private ForkGenerator(HistoryBlocks history, int batchSize) {
    this.history = history;
    this.batchSize = batchSize;
  }

  public static void main(String[] arguments) throws IOException {
    var cluster = new ClusterDirectory(Path.of(arguments[0]));
    int blockCount = Integer.parseInt(arguments[1]);
    var generator = new ForkGenerator(new HistoryBlocks(cluster), Integer.parseInt(arguments[2]));
    IntStream.of(0, 2)
        .parallel()
        .forEach(replica -> generator.writeBranch(cluster, replica, blockCount));
  }

  private void writeBranch(ClusterDirectory cluster, int replica, int blockCount) {
    BankSet signers = BankSet.of(replica, 1, 3);
    try {
      NodeConfig config = NodeConfig.read(cluster.getConfigFile(replica));
      try (var store = FileChainStore.open(config.dataDirectory(), history.chainId)) {
        BlockId forkId = store.getCommittedTip();
        store.getPaymentIndex().setCheckpointHeight(forkId.height());
        Ledger ledger = history.createLedger(forkId.height());
        Tip tip =
            new Tip(
                store.getHeader(forkId),
                MerkleFrontier.load(store::getHistoryNodeOrZero, forkId.height() + 1));
        for (int count = 1; count <= blockCount; count++) {
          int firstNumber = count * BATCH_COUNT;
          List<Batch> batches =
              (replica == 0
                      ? IntStream.range(0, WINNER_END_BATCH)
                      : IntStream.range(DISPLACED_START_BATCH, BATCH_COUNT))
                  .mapToObj(index -> generateBatch(firstNumber + index))
                  .toList();
          FullBlock block = createBlock(ledger, tip, batches, signers);
          HistoryBlocks.commitBlock(store, block);
          tip = tip.append(block.getHeader());
        }
        StoredDocument.COMMIT_CERTIFICATE.saveValue(
            store, signBlock(StatementKind.COMMIT, tip.header(), signers));
        store.sealSegment();
        store.getPayments().awaitIdle();
        FileTrees.deleteTree(config.signerDirectory());
        FileSignerStore.create(
            config.signerDirectory(),
            HistoryGenerator.encodeSignerState(
                signBlock(StatementKind.PREPARE, tip.header(), signers)));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private FullBlock createBlock(Ledger ledger, Tip tip, List<Batch> batches, BankSet signers) {
    BlockHeader parent = tip.header();
    long height = parent.height() + 1;
    long timeMillis = parent.timestampMillis() + BLOCK_MILLIS;
    byte[] outcomes =
        ledger.executeCertified(
            batches, new byte[batches.size() * batchSize], timeMillis, RuleVersion.CURRENT);
    var payload = new EntryPayload(batches.stream().map(Batch::getDigest).toList(), outcomes);
    boolean isLastInView = height % HistoryBlocks.BLOCKS_PER_VIEW == 0;
    Digest parentHash = parent.computeId().hash();
    var header =
        new BlockHeader(
            history.chainId,
            0,
            Instance.MAIN,
            parent.view() + (parent.hasFlag(BlockHeader.LAST_IN_VIEW) ? 1 : 0),
            height,
            parentHash,
            parent.getRank(0),
            parentHash,
            payload.computeDigest(),
            ResultsTree.build(batches, outcomes).getRoot(),
            outcomes.length,
            tip.history().computeRoot(),
            parent.entryCount() + outcomes.length,
            isLastInView ? height : parent.checkpointHeight(),
            BlockHeader.CURRENT_RULES | (isLastInView ? BlockHeader.LAST_IN_VIEW : 0),
            timeMillis,
            ledger.getHorizon());
    Certificate justify =
        parent.height() == history.shape.getHistoryHeight()
            ? history.signCertificate(Statement.forBlock(StatementKind.PREPARE, parent))
            : signBlock(StatementKind.PREPARE, parent, signers);
    return new FullBlock(new Block(header, payload, justify), batches);
  }

  private Certificate signBlock(StatementKind kind, BlockHeader header, BankSet signers) {
    return history.signCertificate(Statement.forBlock(kind, header), signers);
  }

  private Batch generateBatch(int number) {
    var random = new SplittableRandom(number);
    int bank = number % history.shape.replicaCount();
    return Batch.of(
        0,
        bank,
        Stream.generate(() -> generateGroup(bank, random)).limit(batchSize / GROUP_SIZE).toList());
  }

  private Group generateGroup(int bank, SplittableRandom random) {
    return new Group(
        0,
        Ids.createGatewayId(bank, 1 + random.nextInt(history.shape.countGateways(bank))),
        Horizon.ZERO,
        Stream.generate(() -> generateItem(bank, random)).limit(GROUP_SIZE).toList(),
        Signature.of(new byte[Signature.LENGTH]));
  }

  private Group.Item generateItem(int bank, SplittableRandom random) {
    return new Group.Item(
        new EntryId(random.nextLong() | Long.MIN_VALUE, random.nextLong()),
        new Operation.Transfer(
            Ids.createAccountId(bank, sampleRank(history.shape.countAccounts(bank), random)),
            history.shape.toAccountId(sampleRank(history.shape.accountCount(), random)),
            1 + random.nextInt(1000),
            new UUID(random.nextLong(), random.nextLong())));
  }

  /** The probability is inversely proportional to the rank. */
  private static int sampleRank(int count, SplittableRandom random) {
    return (int) Math.pow(count, random.nextDouble()) - 1;
  }
}
