package org.zinnia.storage;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.ReplayPreparation;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.ledger.api.LimitFinality;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleTree;
import org.zinnia.protocol.memory.HeapBudget;

/**
 * Measures the processor time of each step of a recovery, on one thread, for a replica of the
 * losing side of a fork at 60,000 transfers a second. The first round runs cold code. Arguments: an
 * empty directory, the fork's length in seconds, and the {@link Variant} of each round.
 */
public final class RecoveryBenchmark {
  private static final int BANK_COUNT = 31;
  private static final int ACCOUNTS_PER_BANK = 322_581;
  private static final int GATEWAYS_PER_BANK = 129;
  private static final int BLOCK_MILLIS = 60;
  private static final int BATCH_SIZE = 116;

  /** The history below the fork. A cell of the payment index ends within a fork of 30 s. */
  private static final int PREFIX_BLOCK_COUNT = 1_000;

  /** The winner has the banks below this one. */
  private static final int WINNER_END_BANK = 22;

  /** The displaced branch has the banks from this one on. */
  private static final int DISPLACED_START_BANK = 15;

  private static final Digest CHAIN_ID = Digest.compute(new byte[0]);
  private static final CertificateVerifier VERIFIER =
      new CertificateVerifier(CHAIN_ID, LibraryVerifier.INSTANCE);

  /** Each adds to the one before it. */
  private enum Variant {
    /** The replay finds the winner's keys in ordinary segments, or else in the payment index. */
    PLAIN,
    /** No run spans the checkpoint. */
    UNMERGED,
    /** The winner and the replay each have one segment. */
    RESERVED,
    /** The displaced entries are looked up while they are indexed. */
    AHEAD,
    /** The step {@code ahead}, which a node runs on another thread, prepares each replay block. */
    PIPELINED
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<BlockId> prefixIds = new ArrayList<>();
  private final List<BlockId> winnerIds = new ArrayList<>();
  private final List<BlockId> displacedIds = new ArrayList<>();
  private final Map<String, Long> nanosByStep = new LinkedHashMap<>();
  private final FileChainStore holder;
  private final LedgerSnapshot checkpoint;

  private RecoveryBenchmark(FileChainStore holder, int forkSeconds) {
    this.holder = holder;
    Ledger prefix = Ledger.fromGenesis(createGenesis(), VERIFIER);
    BlockHeader winnerTip = FullBlock.createGenesis(CHAIN_ID).getHeader();
    for (int count = 0; count < PREFIX_BLOCK_COUNT; count++) {
      winnerTip = appendBlock(prefix, winnerTip, generateBatches(), prefixIds);
    }
    checkpoint = prefix.takeSnapshot();
    BlockHeader displacedTip = winnerTip;
    Ledger winner = createLedger(KeyTableLimits.DEFAULT);
    Ledger displaced = createLedger(KeyTableLimits.DEFAULT);
    for (int count = 0; count < forkSeconds * 1000 / BLOCK_MILLIS; count++) {
      List<Batch> batches = generateBatches();
      winnerTip = appendBlock(winner, winnerTip, batches.subList(0, WINNER_END_BANK), winnerIds);
      displacedTip =
          appendBlock(
              displaced,
              displacedTip,
              batches.subList(DISPLACED_START_BANK, BANK_COUNT),
              displacedIds);
    }
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    System.out.println("vectorized: " + MerkleTree.warmUpVectorKernel());
    try (FileChainStore holder = FileChainStore.open(directory.resolve("holder"), CHAIN_ID)) {
      var benchmark = new RecoveryBenchmark(holder, Integer.parseInt(arguments[1]));
      for (String name : List.of(arguments).subList(2, arguments.length)) {
        Path storeDirectory = Files.createTempDirectory(directory, "round");
        try (FileChainStore store = FileChainStore.open(storeDirectory, CHAIN_ID)) {
          benchmark.measureRecovery(store, Variant.valueOf(name));
        }
        TestData.deleteDirectory(storeDirectory);
      }
    }
  }

  private void measureRecovery(FileChainStore store, Variant variant) {
    commitDisplacedBranch(store, variant);
    nanosByStep.clear();
    for (BlockId id : winnerIds) {
      CompactBlock encoded =
          measureStep("serve", () -> CompactBlock.encodeContent(holder.getBlock(id)));
      FullBlock block = measureStep("decode", encoded::decodeBlock);
      measureAction("verify", block::verifyContent);
      measureAction("store", () -> store.putBlock(id, block, encoded));
    }
    boolean isReserved = variant.compareTo(Variant.RESERVED) >= 0;
    Ledger ledger =
        createLedger(
            new KeyTableLimits(
                KeyTableLimits.MAXIMUM_SEGMENT_CAPACITY,
                8,
                32,
                isReserved ? KeyTableLimits.MAXIMUM_RESERVABLE_KEY_COUNT : 0));
    ledger.setPaymentIndex(store.getPaymentIndex());
    ledger.setIndexedHeight(PREFIX_BLOCK_COUNT);
    ledger.reserveKeys((long) winnerIds.size() * WINNER_END_BANK * BATCH_SIZE);
    winnerIds.forEach(id -> measureStep("execute", () -> executeBlock(ledger, store.getBlock(id))));
    ReplayPreparation index = measureStep("index", () -> buildIndex(store, variant));
    store.rollBack(PREFIX_BLOCK_COUNT);
    long commitStartNanos = System.nanoTime();
    winnerIds.forEach(
        id -> measureAction("commit", () -> store.commitBlock(id, store.getBlock(id))));
    long commitMillis = (System.nanoTime() - commitStartNanos) / 1_000_000;
    store.getPayments().awaitIdle();
    if (!ledger.canDecideIds()) {
      ledger.setIndexedHeight(ledger.getHeight());
    }
    ledger.retainUnindexedKeys();
    ledger.beginEpoch(index);
    long replayedCount = 0;
    while (ledger.isReplaying()) {
      replayedCount += replayBlock(ledger, variant);
    }
    System.out.print(variant + ": ");
    nanosByStep.forEach((step, nanos) -> System.out.printf("%s %d, ", step, nanos / 1_000_000));
    System.out.printf(
        "total %d ms; elapsed in commit %d ms; %d replayed, state %s%n",
        nanosByStep.values().stream().mapToLong(Long::longValue).sum() / 1_000_000,
        commitMillis,
        replayedCount,
        ledger.takeSnapshot().getStateRoot());
  }

  private void commitDisplacedBranch(FileChainStore store, Variant variant) {
    FullBlock root = FullBlock.createGenesis(CHAIN_ID);
    store.commitBlock(root.getHeader().computeId(), root);
    if (variant != Variant.PLAIN) {
      store.getPaymentIndex().setCheckpointHeight(PREFIX_BLOCK_COUNT);
    }
    Stream.concat(prefixIds.stream(), displacedIds.stream())
        .forEach(id -> store.commitBlock(id, holder.getBlock(id)));
    store.getPayments().awaitIdle();
    store.sync();
  }

  private int replayBlock(Ledger ledger, Variant variant) {
    List<Batch> batches = measureStep("collect", ledger::getReplayBatches);
    if (variant == Variant.PIPELINED) {
      measureAction("ahead", ledger.prepareReplayReadAhead());
    }
    List<BatchLookup> lookups = measureStep("lookups", () -> lookUpBatches(ledger, batches));
    byte[] outcomes =
        measureStep(
            "replay",
            () ->
                ledger.execute(
                    batches, lookups, 0, ledger.getReplayRules(), LimitFinality.ALL_FINAL));
    measureAction("hash", () -> hashReplayBlock(batches, outcomes));
    return outcomes.length;
  }

  private static List<BatchLookup> lookUpBatches(Ledger ledger, List<Batch> batches) {
    List<BatchLookup> lookups = ledger.createReplayLookups();
    for (int index = 0; index < batches.size(); index++) {
      if (!ledger.isLookupUsable(lookups.get(index))) {
        lookups.set(index, ledger.prepareLookup(batches.get(index)).get().getIfPresent());
      }
    }
    return lookups;
  }

  private static byte[] executeBlock(Ledger ledger, FullBlock block) {
    byte[] outcomes = ledger.executeCertified(block);
    if (!Arrays.equals(outcomes, block.getOutcomes())) {
      throw new IllegalStateException("outcomes differ at height=" + ledger.getHeight());
    }
    return outcomes;
  }

  private ReplayPreparation buildIndex(FileChainStore store, Variant variant) {
    var segment =
        new DisplacedSegment(displacedIds.getLast(), PREFIX_BLOCK_COUNT, PREFIX_BLOCK_COUNT, true);
    var plan =
        new ReplayPlan(
            store.getHeader(winnerIds.getLast()), List.of(segment), 0, RuleVersion.CURRENT);
    var index = new ReplayPreparation(plan, store::getHeader, store);
    if (variant.compareTo(Variant.RESERVED) >= 0) {
      index.reserveKeys(KeyTableLimits.ofBudget(HeapBudget.getCurrent()));
    }
    if (variant.compareTo(Variant.AHEAD) >= 0) {
      index.enableLookups(store.getPaymentIndex(), 0, PREFIX_BLOCK_COUNT);
    }
    index.indexBlocks(Long.MAX_VALUE, _ -> true);
    return index;
  }

  private static void hashReplayBlock(List<Batch> batches, byte[] outcomes) {
    batches.forEach(Batch::getDigest);
    ResultsTree.build(batches, outcomes);
    var _ = CompactBlock.encodeReplayBatches(batches);
  }

  private <T> T measureStep(String step, Supplier<T> work) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    T result = work.get();
    long endNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    nanosByStep.merge(step, endNanos - startNanos, Long::sum);
    return result;
  }

  private void measureAction(String step, Runnable action) {
    measureStep(
        step,
        () -> {
          action.run();
          return step;
        });
  }

  private Ledger createLedger(KeyTableLimits limits) {
    return Ledger.fromSnapshot(checkpoint, VERIFIER, new GatewayKeys(VERIFIER), limits);
  }

  private BlockHeader appendBlock(
      Ledger ledger, BlockHeader parent, List<Batch> batches, List<BlockId> ids) {
    byte[] outcomes =
        ledger.executeCertified(
            batches, new byte[batches.size() * BATCH_SIZE], 0, RuleVersion.CURRENT);
    var payload = new EntryPayload(batches.stream().map(Batch::getDigest).toList(), outcomes);
    MerkleTree results = ResultsTree.build(batches, outcomes);
    var header =
        new BlockHeader(
            CHAIN_ID,
            0,
            Instance.MAIN,
            1,
            parent.height() + 1,
            parent.computeId().hash(),
            Rank.ZERO,
            Digest.ZERO,
            payload.computeDigest(),
            results.getRoot(),
            results.getLeafCount(),
            Digest.ZERO,
            parent.entryCount() + results.getLeafCount(),
            0,
            RuleVersion.CURRENT.getHeaderFlags(),
            0,
            Horizon.ZERO);
    ids.add(header.computeId());
    holder.putBlock(ids.getLast(), new FullBlock(new Block(header, payload, null), batches));
    return header;
  }

  private List<Batch> generateBatches() {
    return IntStream.range(0, BANK_COUNT).mapToObj(this::generateBatch).toList();
  }

  /** Each transfer has a group of its own. */
  private Batch generateBatch(int bank) {
    return Batch.of(0, bank, Stream.generate(() -> generateGroup(bank)).limit(BATCH_SIZE).toList());
  }

  private Group generateGroup(int bank) {
    int creditRank = sampleRank(BANK_COUNT * ACCOUNTS_PER_BANK);
    var transfer =
        new Operation.Transfer(
            Ids.createAccountId(bank, sampleRank(ACCOUNTS_PER_BANK)),
            Ids.createAccountId(creditRank % BANK_COUNT, creditRank / BANK_COUNT),
            1 + random.nextInt(1000),
            new UUID(random.nextLong(), random.nextLong()));
    var id = new EntryId(random.nextLong() | Long.MIN_VALUE, random.nextLong());
    return new Group(
        0,
        Ids.createGatewayId(bank, random.nextInt(GATEWAYS_PER_BANK) + 1),
        Horizon.ZERO,
        List.of(new Group.Item(id, transfer)),
        Signature.of(new byte[Signature.LENGTH]));
  }

  /** The probability is inversely proportional to the rank. */
  private int sampleRank(int count) {
    return (int) Math.pow(count, random.nextDouble()) - 1;
  }

  private static Genesis createGenesis() {
    var members = new ArrayList<Member>();
    var gateways = new ArrayList<Genesis.Gateway>();
    var accounts = new ArrayList<Genesis.AccountRange>();
    for (int bank = 0; bank < BANK_COUNT; bank++) {
      var replica = new ReplicaIdentity(createKey(-bank - 1), createKey(-bank - 100), "a:1", "b:1");
      members.add(
          new Member("Bank " + bank, "BANKZZZZ", createKey(Ids.createAdminId(bank)), replica));
      for (int index = 1; index <= GATEWAYS_PER_BANK; index++) {
        int gatewayId = Ids.createGatewayId(bank, index);
        gateways.add(new Genesis.Gateway(gatewayId, createKey(gatewayId)));
      }
      accounts.add(
          new Genesis.AccountRange(
              Ids.createAccountId(bank, 0),
              ACCOUNTS_PER_BANK,
              Currency.parseCode("EUR"),
              20_000,
              0));
    }
    return new Genesis("benchmark", members, gateways, accounts);
  }

  private static PublicKey createKey(int seed) {
    return PublicKey.of(new Digest(seed, 0, 0, 0).encode());
  }
}
