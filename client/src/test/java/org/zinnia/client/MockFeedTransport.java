package org.zinnia.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.zinnia.client.feed.FeedTransport;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.MerkleTree;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** The feeds of the replicas of a {@link MockChain}, under a clock that each poll advances. */
class MockFeedTransport implements FeedTransport {
  final MockChain chain;
  final Set<Integer> stoppedBanks = new HashSet<>();

  /** The replicas that serve another branch than {@link #chain}. */
  final Map<Integer, MockChain> branches = new HashMap<>();

  /** How a bank's replica changes each batch. */
  final Map<Integer, UnaryOperator<Wire.EventBatch.Builder>> edits = new HashMap<>();

  /** The calls with these indexes, counted from 0, send nothing and never end. */
  final Set<Integer> silentCallIndexes = new HashSet<>();

  /** Their calls send nothing while they are in this set. */
  final Set<Integer> silentBanks = new HashSet<>();

  /** The least time between two batches of a call to a bank's replica. */
  final Map<Integer, Long> batchIntervalsMillis = new HashMap<>();

  /** The order of {@link #sortByDistance}. */
  Comparator<Integer> distanceOrder = (_, _) -> 0;

  /** Runs at each read of the clock, which happens between most steps of a feed. */
  Runnable onClockRead = () -> {};

  final Set<Integer> banksWithoutReceipts = new HashSet<>();

  /** Their answers to {@link #submitReceipt} have no current receipt. */
  final Set<Integer> banksOmittingCurrentReceipts = new HashSet<>();

  /** A batch passes this many blocks, and has the event of only the last one. */
  int blockCountPerBatch = 1;

  long pollMillis = 100;
  long wallTimeMillis;
  int callCount;
  Wire.WatchEventsRequest lastRequest;
  boolean answersReceipts;
  boolean hasCulprits = true;

  /** If not negative, a call goes back to this height first. */
  long forkHeight = -1;

  /** Gets the bank and the cursor of each call before it starts. */
  BiConsumer<Integer, Wire.EventCursor> onCall = (_, _) -> {};

  private final List<MockCall> openCalls = new ArrayList<>();
  private long timeMillis;

  MockFeedTransport() {
    this(MockChain.SIZE);
  }

  MockFeedTransport(int seatCount) {
    chain =
        new MockChain(
            MockChain.createGenesis(IntStream.rangeClosed(1, seatCount).boxed().toList()));
  }

  /** Returns the reversal of {@code displaced} without a current receipt. */
  Wire.DisplacedBlock.Builder createWithdrawal(Receipt displaced) {
    return Wire.DisplacedBlock.newBuilder()
        .setReceipts(encodeReceipt(displaced))
        .addAllProofs(WireCodec.encodeValues(getHistory().getRecords().getLast().getAllProofs()))
        .setWithdrawsEvents(true);
  }

  static Wire.BlockReceipts.Builder encodeReceipt(Receipt receipt) {
    return WireCodec.encodeBlockProof(receipt.blockProof()).toBuilder()
        .addResults(
            WireCodec.encodeResult(
                WireCodec.encodeValue(receipt.content()), receipt.outcome(), 0, List.of()));
  }

  /** A batch has the block after the cursor, if there is one. */
  @Override
  public Call startCall(int bank, Wire.WatchEventsRequest request) {
    boolean isSilent = silentCallIndexes.contains(callCount++);
    lastRequest = request;
    onCall.accept(bank, request.getCursor());
    MockCall call = new MockCall(bank, request.getCursor(), isSilent);
    openCalls.add(call);
    return call;
  }

  /** Each replica sends a batch to each of its calls, which queues until the feed reads it. */
  void queueBatches() {
    openCalls.forEach(call -> call.queuedBatches.add(call.createBatch()));
  }

  void advanceTime(long durationMillis) {
    timeMillis += durationMillis;
  }

  private final class MockCall implements Call {
    private final int bank;
    private final boolean isSilent;
    private final Queue<Wire.EventBatch> queuedBatches = new ArrayDeque<>();
    private Wire.EventCursor cursor;
    private long nextBatchMillis;

    MockCall(int bank, Wire.EventCursor start, boolean isSilent) {
      this.bank = bank;
      this.isSilent = isSilent;
      cursor = forkHeight < 0 ? start : start.toBuilder().setHeight(forkHeight).build();
    }

    @Override
    public void awaitBatch(long timeoutMillis) throws InterruptedException {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      timeMillis += isWaiting() ? timeoutMillis : 0;
    }

    @Override
    public boolean hasQueuedBatch() {
      return !queuedBatches.isEmpty();
    }

    @Override
    public Wire.EventBatch pollBatch() {
      if (isWaiting()) {
        return null;
      }
      if (hasQueuedBatch()) {
        return queuedBatches.remove();
      }
      timeMillis += pollMillis;
      nextBatchMillis = timeMillis + batchIntervalsMillis.getOrDefault(bank, 0L);
      if (stoppedBanks.contains(bank)) {
        throw new UnavailableException("connection refused");
      }
      return createBatch();
    }

    @Override
    public void cancel() {
      openCalls.remove(this);
    }

    private boolean isWaiting() {
      return isSilent || silentBanks.contains(bank) || timeMillis < nextBatchMillis;
    }

    private Wire.EventBatch createBatch() {
      var batch = Wire.EventBatch.newBuilder();
      batch.getViewBuilder().setEpoch(getHistory().getEpoch());
      // The block at each height has one transfer, whose number is one less.
      MockChain branch = branches.getOrDefault(bank, chain);
      batch.getViewBuilder().setHeight(branch.listExecutions().size());
      Receipt receipt = branch.findReceipt(cursor.getHeight() + blockCountPerBatch - 1);
      if (receipt != null) {
        BlockProof proof = receipt.blockProof();
        batch.addBlocks(encodeReceipt(receipt));
        MerkleTree history = branch.buildHistory((int) proof.header().height());
        for (int height = 1; height < proof.header().height(); height++) {
          batch.putAncestorPaths(height, WireCodec.encodePath(history.getPath(height)));
        }
        cursor =
            cursor.toBuilder()
                .setHeight(proof.header().height())
                .setFinalHeight(proof.header().height())
                .setBlockHash(WireCodec.encodeValue(proof.header().computeId().hash()))
                .setBlockProof(WireCodec.encodeValue(proof))
                .build();
      }
      return edits
          .getOrDefault(bank, UnaryOperator.identity())
          .apply(batch.setCursor(cursor))
          .build();
    }
  }

  /** A block that is not in {@link #chain} must be above the winner of the last recovery. */
  @Override
  public ReceiptCall submitReceipt(int bank, Wire.SubmitReceiptRequest request) {
    return _ -> {
      if (!answersReceipts || banksWithoutReceipts.contains(bank)) {
        throw new UnavailableException("connection refused");
      }
      Receipt receipt = WireCodec.decodeValue(request.getReceipt(), Receipt::read);
      Receipt current = chain.findReceipt(receipt.content().getKey());
      var response = Wire.SubmitReceiptResponse.newBuilder();
      response.getViewBuilder().setEpoch(getHistory().getEpoch());
      if (current != null && current.blockProof().header().equals(receipt.blockProof().header())) {
        return response.setBlockProof(WireCodec.encodeValue(current.blockProof())).build();
      }
      var proofs =
          hasCulprits ? getHistory().getRecords().getLast().getAllProofs() : List.<Proof>of();
      boolean includesCurrent =
          current != null
              && current.content().isSamePayment(receipt.content())
              && !banksOmittingCurrentReceipts.contains(bank);
      var reversal = new ReversalProof(receipt, null, proofs, includesCurrent ? current : null);
      return response.setReversalProof(WireCodec.encodeValue(reversal)).build();
    };
  }

  @Override
  public void acceptView(int bank, Wire.ReplicaView view) {}

  @Override
  public List<Integer> sortByDistance(List<Integer> banks) {
    return banks.stream().sorted(distanceOrder).toList();
  }

  @Override
  public EpochHistory getHistory() {
    return chain.getHistory();
  }

  @Override
  public Executor getWorkers() {
    return Runnable::run;
  }

  @Override
  public void awaitTimeout(long timeoutMillis) {
    advanceTime(timeoutMillis);
  }

  @Override
  public long getTimeMillis() {
    onClockRead.run();
    return timeMillis;
  }

  @Override
  public long getWallTimeMillis() {
    return wallTimeMillis;
  }

  /** Finalizes one block for each of the next {@code count} amounts, which start at 1. */
  void addTransfers(int count) {
    for (int index = 0; index < count; index++) {
      int number = chain.listExecutions().size();
      var content = MockChain.createContent(number, MockChain.createTransfer(number + 1));
      chain.appendBlock(content, Outcome.APPLIED);
    }
    chain.certifyCheckpoint();
  }
}
