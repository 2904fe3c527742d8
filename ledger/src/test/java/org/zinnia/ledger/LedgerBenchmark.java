package org.zinnia.ledger;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.ledger.api.LogPosition;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

/**
 * Measures one thread with 31 banks, 10 million accounts and 4,030 gateways. Accounts are drawn
 * with probability inversely proportional to their rank, and ranks are scattered over the pages.
 * Signatures are checked and ids looked up in advance, as on a replica. With the argument
 * "controls", every gateway has all limits and every transfer a deadline. With "checkpoints", it
 * ends after those. The system properties "accounts" and "groupSize" replace the defaults.
 */
public final class LedgerBenchmark {
  private static final int BANK_COUNT = 31;
  private static final int ACCOUNTS_PER_BANK =
      Math.ceilDiv(Integer.getInteger("accounts", 10_000_000), BANK_COUNT);
  private static final int GATEWAYS_PER_BANK = 130;
  private static final int BATCH_SIZE = 400;
  private static final int GROUP_SIZE = Integer.getInteger("groupSize", 1);
  private static final int BLOCK_SIZE = 10_000;
  private static final int LOOKUP_AGE_BLOCKS = 15;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final SplittableRandom random = new SplittableRandom(1);

  private final TestChain chain;

  private final List<LedgerSnapshot> snapshots = new ArrayList<>();

  private final boolean hasControls;

  private LedgerBenchmark(boolean hasControls) {
    this.hasControls = hasControls;
    Genesis genesis = createGenesis();
    long start = System.nanoTime();
    chain = new TestChain(genesis, KeyTableLimits.DEFAULT);
    chain.ledger.setPaymentIndex(new EmptyIndex());
    chain.ledger.allocateAccounts();
    System.out.printf("genesis: %.1f ms%n", getElapsedMillis(start));
    if (hasControls) {
      var limits =
          new GatewayLimits(
              1, GatewayLimits.Role.PAYING, 0, ACCOUNTS_PER_BANK, 1_000, 1L << 40, 86_400);
      chain.executeEntries(
          genesis.gateways().stream()
              .map(Genesis.Gateway::gatewayId)
              .map(
                  id ->
                      Fixtures.createEntry(
                          Ids.createAdminId(Ids.getGatewayBank(id)),
                          id,
                          new Operation.LimitGateway(id, limits)))
              .toList());
    }
  }

  public static void main(String[] arguments) {
    var benchmark = new LedgerBenchmark(List.of(arguments).contains("controls"));
    for (int round = 0; round < 8; round++) {
      benchmark.measureCheckpointInterval(round < 2 ? 30 : 150);
    }
    if (List.of(arguments).contains("checkpoints")) {
      return;
    }
    for (int round = 0; round < 3; round++) {
      benchmark.measureRecovery(200);
    }
    var chunks = Fixtures.listChunks(benchmark.chain.ledger.takeSnapshot());
    long start = System.nanoTime();
    LedgerSnapshot.fromChunks(chunks);
    System.out.printf("decoding %d chunks: %.1f ms%n", chunks.size(), getElapsedMillis(start));
    var smallGenesis = Fixtures.createGenesis();
    start = System.nanoTime();
    for (int count = 0; count < 100_000; count++) {
      Ledger.fromGenesis(smallGenesis, benchmark.chain.certificateVerifier)
          .takeSnapshot()
          .getStateRoot();
    }
    System.out.printf("4-bank genesis with state root: %.1f us%n", getElapsedMillis(start) / 100);
  }

  private void measureCheckpointInterval(int blockCount) {
    double executionMillis = 0;
    long allocatedBytes = 0;
    for (int count = 0; count < blockCount; count++) {
      var batches = generateBlock();
      List<BatchLookup> lookups =
          batches.stream()
              .map(batch -> chain.ledger.prepareLookup(batch).get().getIfPresent())
              .toList();
      allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
      long start = THREADS.getCurrentThreadCpuTime();
      chain.ledger.execute(batches, lookups, 0, chain.rules, chain.limitFinality);
      executionMillis += (THREADS.getCurrentThreadCpuTime() - start) / 1e6;
      allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
      chain.appendBlock(List.of(), new byte[0], chain.rules);
      chain.ledger.setIndexedHeight(Math.max(0, chain.ledger.getHeight() - LOOKUP_AGE_BLOCKS));
    }
    long start = System.nanoTime();
    var snapshot = chain.ledger.takeSnapshot();
    double snapshotMillis = getElapsedMillis(start);
    start = System.nanoTime();
    snapshot.hashPages(0, snapshot.getPageCount());
    snapshot.getStateRoot();
    double rootMillis = getElapsedMillis(start);
    // A replica saves a checkpoint while it executes the next one.
    start = System.nanoTime();
    if (snapshots.size() == 2) {
      snapshots.getLast().encodeChanges(snapshots.removeFirst());
    }
    snapshots.add(snapshot);
    System.out.printf(
        "%d transfers: %.0f ns and %d bytes each, snapshot %.1f ms, state root %.1f ms,"
            + " changes %.1f ms%n",
        blockCount * BLOCK_SIZE,
        executionMillis * 1e6 / blockCount / BLOCK_SIZE,
        allocatedBytes / blockCount / BLOCK_SIZE,
        snapshotMillis,
        rootMillis,
        getElapsedMillis(start));
  }

  private void measureRecovery(int blockCount) {
    long forkHeight = chain.ledger.getHeight();
    for (int count = 0; count < blockCount; count++) {
      chain.executeBatches(generateBlock());
    }
    // The store's index does this on a replica, and is not measured here.
    chain.paymentIndex.rollBack(forkHeight);
    long start = System.nanoTime();
    var segment = chain.rollBackTo(forkHeight);
    double undoMillis = getElapsedMillis(start);
    start = System.nanoTime();
    chain.beginEpoch(segment);
    while (chain.ledger.isReplaying()) {
      chain.ledger.execute(chain.ledger.getReplayBatches());
      chain.appendBlock(List.of(), new byte[0], chain.rules);
    }
    System.out.printf(
        "%d displaced: undo %.0f ms, replay %.0f ms%n",
        blockCount * BLOCK_SIZE, undoMillis, getElapsedMillis(start));
  }

  private List<Batch> generateBlock() {
    List<Batch> batches =
        Stream.generate(this::generateGroup)
            .limit(BLOCK_SIZE / GROUP_SIZE)
            .gather(Gatherers.windowFixed(BATCH_SIZE / GROUP_SIZE))
            .map(groups -> Batch.of(0, 0, groups))
            .toList();
    chain.ledger.getGatewayKeys().checkSignatures(batches);
    return batches;
  }

  private Group generateGroup() {
    int bank = Ids.getAccountBank(generateAccount());
    int gatewayId = Ids.createGatewayId(bank, 1 + random.nextInt(GATEWAYS_PER_BANK));
    return TestEntry.signGroup(
        Stream.generate(() -> generateEntry(gatewayId)).limit(GROUP_SIZE).toList());
  }

  private TestEntry generateEntry(int gatewayId) {
    long debitAccount =
        Ids.createAccountId(Ids.getGatewayBank(gatewayId), Ids.getAccountIndex(generateAccount()));
    var transfer =
        new Operation.Transfer(
            debitAccount,
            generateAccount(),
            1,
            new UUID(0, random.nextLong()),
            hasControls ? 1L : null);
    var content = new EntryContent(gatewayId, EntryId.createRandom(random), transfer);
    return Fixtures.signEntry(
        chain.ledger.getEpoch(), chain.ledger.getGatewayKeys().getKey(gatewayId), content);
  }

  private long generateAccount() {
    long accountCount = (long) BANK_COUNT * ACCOUNTS_PER_BANK;
    long rank = (long) Math.pow((double) accountCount, random.nextDouble());
    long index = rank * 2_654_435_761L % accountCount;
    return Ids.createAccountId(
        (int) (index / ACCOUNTS_PER_BANK), (int) (index % ACCOUNTS_PER_BANK));
  }

  private static Genesis createGenesis() {
    var gateways = new ArrayList<Genesis.Gateway>();
    var accounts = new ArrayList<Genesis.AccountRange>();
    for (int bank = 0; bank < BANK_COUNT; bank++) {
      for (int index = 1; index <= GATEWAYS_PER_BANK; index++) {
        int gatewayId = Ids.createGatewayId(bank, index);
        gateways.add(new Genesis.Gateway(gatewayId, Fixtures.getDefaultKey(gatewayId)));
      }
      accounts.add(
          new Genesis.AccountRange(
              Ids.createAccountId(bank, 0), ACCOUNTS_PER_BANK, Fixtures.EUR, 1_000_000_000, 0));
    }
    return new Genesis(
        "benchmark",
        IntStream.range(0, BANK_COUNT).mapToObj(Fixtures::createMember).toList(),
        gateways,
        accounts);
  }

  private static double getElapsedMillis(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e6;
  }

  /** The ids are random, so none is used. */
  private static final class EmptyIndex implements PaymentIndex {
    @Override
    public StoreRead<LogPosition> findPayment(
        PaymentKey key, long minimumHeight, long maximumHeight) {
      return new StoreRead.Absent<>();
    }

    @Override
    public StoreRead<BatchLookup> lookUpBatch(Batch batch, long minimumHeight, long maximumHeight) {
      long[] heights = new long[batch.getEntryCount()];
      Arrays.fill(heights, BatchLookup.ABSENT);
      return new StoreRead.Present<>(
          new BatchLookup(minimumHeight, maximumHeight, 0, heights, heights.clone()));
    }

    @Override
    public boolean isCurrent(BatchLookup lookup) {
      return true;
    }

    @Override
    public Status getStatus() {
      return new Status(0, 0);
    }

    @Override
    public void forgetPayments(long finalForgottenHeight) {}
  }
}
