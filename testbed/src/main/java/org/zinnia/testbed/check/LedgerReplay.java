package org.zinnia.testbed.check;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.testbed.record.ChainExport;
import org.zinnia.testbed.record.ExportedBlock;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.scenario.ClusterShape;

/**
 * Executes the exported history on an array of balances, and compares each outcome and each read
 * with it. All test accounts have one currency and no credit limit.
 */
final class LedgerReplay {
  private final ClusterShape shape;
  private final TransferTable transfers;
  private final ChainExport chain;
  private final ConflictCheck conflictCheck;
  private final Verdicts verdicts;
  private final FaultBounds bounds;

  /** By epoch, those of the decisions' segments and of the branches that a decision has missed. */
  private final Map<Integer, RangeSet<Long>> displacedHeights = new HashMap<>();

  private final long[] balances;
  private final Deque<TrafficRecord.BalanceRead> reads;
  private final Map<Integer, Long> lastReplayHeights = new HashMap<>();
  private long height;
  private long lastTransferHeight;

  /** {@code reads} are the answers that claim a height of this history. */
  LedgerReplay(
      ClusterShape shape,
      TransferTable transfers,
      ChainExport chain,
      List<TrafficRecord.BalanceRead> reads,
      FaultBounds bounds,
      ConflictCheck conflictCheck,
      Verdicts verdicts) {
    this.shape = shape;
    this.bounds = bounds;
    this.transfers = transfers;
    this.chain = chain;
    this.conflictCheck = conflictCheck;
    this.verdicts = verdicts;
    this.reads =
        reads.stream()
            .sorted(Comparator.comparingLong(read -> read.view().height()))
            .collect(Collectors.toCollection(ArrayDeque::new));
    for (EpochRecord record : chain.epochRecords()) {
      record
          .decision()
          .displaced()
          .forEach(
              segment ->
                  getDisplacedHeights(record.getClosedEpoch())
                      .add(Range.openClosed(segment.forkHeight(), segment.tip().height())));
    }
    height = shape.getHistoryHeight() - 1;
    balances = new long[shape.accountCount()];
    Arrays.fill(balances, shape.openingBalance());
  }

  void executeBlock(ExportedBlock block) {
    BlockHeader header = block.header();
    if (block.isDisplaced()) {
      if (bounds.mayMissBranch(header.epoch())) {
        getDisplacedHeights(header.epoch()).add(Range.singleton(header.height()));
      }
      block.results().forEach(result -> noteDisplacedResult(header, result));
      return;
    }
    verdicts.checkCase(
        Promise.HISTORY_IS_IDENTICAL,
        header.height() == height + 1 && chain.containsBlock(header.computeId()),
        () -> "the exported entries do not continue the chain at height " + header.height());
    height = header.height();
    if (header.hasFlag(BlockHeader.REPLAY)) {
      lastReplayHeights.put(header.epoch(), height);
    }
    executeResults(header, block.results());
    while (!reads.isEmpty() && reads.getFirst().view().height() <= height) {
      checkRead(reads.removeFirst(), header);
    }
  }

  /** Other replicas can be ahead of the exported one, but only by empty blocks. */
  void checkRemainingReads() {
    reads.stream().filter(read -> !mayBeDisplaced(read)).forEach(this::checkValue);
  }

  /** Returns the height of the last replay block of each epoch that has one. */
  Map<Integer, Long> getLastReplayHeights() {
    return lastReplayHeights;
  }

  /** Returns whether a replica can have had another block than the history at {@code height}. */
  boolean mayBeOfOtherBranch(long blockHeight) {
    return displacedHeights.values().stream().anyMatch(heights -> heights.contains(blockHeight))
        || chain.epochRecords().stream()
            .anyMatch(
                record ->
                    bounds.mayMissBranch(record.getClosedEpoch())
                        && blockHeight > record.decision().findAttestedHeight());
  }

  long getLastTransferHeight() {
    return lastTransferHeight;
  }

  private void noteDisplacedResult(BlockHeader header, ExportedBlock.Result result) {
    TransferTable.Row transfer = transfers.findTransfer(result.gateway(), result.orderNumber());
    if (transfer != null) {
      conflictCheck.checkAcceptance(transfer, result.origin(), header);
      if (result.outcome() == Outcome.REJECTED_INSUFFICIENT_FUNDS) {
        transfer.setFlag(TransferTable.Flag.REJECTED_WHEN_DISPLACED);
      }
    }
  }

  /** Finds all rows first, and counts the cases once, so that the cache misses overlap. */
  private void executeResults(BlockHeader header, List<ExportedBlock.Result> results) {
    TransferTable.@Nullable Row[] rows = new TransferTable.Row[results.size()];
    for (int index = 0; index < rows.length; index++) {
      ExportedBlock.Result result = results.get(index);
      rows[index] = transfers.findTransfer(result.gateway(), result.orderNumber());
    }
    int correctCount = 0;
    for (int index = 0; index < rows.length; index++) {
      correctCount += executeResult(header, results.get(index), rows[index]) ? 1 : 0;
      lastTransferHeight = height;
    }
    verdicts.addUnconditionalCases(Promise.LEDGER_IS_CORRECT, correctCount);
  }

  /** Returns whether the outcome is correct. */
  private boolean executeResult(
      BlockHeader header, ExportedBlock.Result result, TransferTable.@Nullable Row transfer) {
    // ReceiptCheck decides whether the gateway had a reason to cancel.
    boolean isCancel = result.outcome() == Outcome.CANCELLED;
    if (transfer == null || !(isCancel || transfer.hasContent(result))) {
      verdicts.checkUnconditionalCase(
          Promise.LEDGER_IS_CORRECT,
          false,
          () -> "height " + height + " has " + result + ", which no gateway sent");
      return false;
    }
    if (transfer.getHeight() != 0) {
      verdicts.checkUnconditionalCase(
          Promise.LEDGER_IS_CORRECT,
          false,
          () -> transfer + " executed at heights " + transfer.getHeight() + " and " + height);
    }
    transfer.setExecution(height, result.outcome());
    if (header.hasFlag(BlockHeader.REPLAY)) {
      transfer.setFlag(TransferTable.Flag.IN_REPLAY_BLOCK);
    }
    conflictCheck.checkAcceptance(transfer, result.origin(), header);
    boolean staysRejected =
        header.hasFlag(BlockHeader.REPLAY)
            && transfer.hasFlag(TransferTable.Flag.REJECTED_WHEN_DISPLACED)
            && result.outcome() == Outcome.REJECTED_INSUFFICIENT_FUNDS;
    Outcome expected = staysRejected || isCancel ? result.outcome() : computeOutcome(result);
    if (result.outcome() != expected) {
      verdicts.checkUnconditionalCase(
          Promise.LEDGER_IS_CORRECT,
          false,
          () ->
              "%s has outcome %s at height %d, expected %s"
                  .formatted(transfer, result.outcome(), height, expected));
    }
    if (result.outcome() == Outcome.APPLIED) {
      balances[result.debitAccount()] -= result.amount();
      balances[result.creditAccount()] += result.amount();
    }
    return result.outcome() == expected;
  }

  private Outcome computeOutcome(ExportedBlock.Result result) {
    if (shape.getBank(result.debitAccount()) != shape.getBank(result.gateway())) {
      return Outcome.REJECTED_NOT_AUTHORIZED;
    }
    return balances[result.debitAccount()] >= result.amount()
        ? Outcome.APPLIED
        : Outcome.REJECTED_INSUFFICIENT_FUNDS;
  }

  /**
   * An answer does not name its block, so above a fork it can be of either branch. A stale one is
   * from a checkpoint, which is displaced only beyond the bound for finality, and its replica may
   * already know the next epoch.
   */
  private boolean mayBeDisplaced(TrafficRecord.BalanceRead read) {
    return read.view().isOfCheckpoint()
        ? mayDisplaceCheckpoint(read.view().epoch(), read.view().height())
            || mayDisplaceCheckpoint(read.view().epoch() - 1, read.view().height())
        : getDisplacedHeights(read.view().epoch()).contains(read.view().height())
            || mayBeOfLostBranch(read);
  }

  private boolean mayBeOfLostBranch(TrafficRecord.BalanceRead read) {
    return bounds.wasOnLostBranch(read.replica(), read.view().epoch())
        && read.view().height()
            > chain.epochRecords().get(read.view().epoch()).decision().findAttestedHeight();
  }

  private boolean mayDisplaceCheckpoint(int epoch, long checkpointHeight) {
    return bounds.isBeyondFinalityBound(epoch)
        && getDisplacedHeights(epoch).contains(checkpointHeight);
  }

  private RangeSet<Long> getDisplacedHeights(int epoch) {
    return displacedHeights.computeIfAbsent(epoch, _ -> TreeRangeSet.create());
  }

  private void checkRead(TrafficRecord.BalanceRead read, BlockHeader header) {
    if (mayBeDisplaced(read)) {
      return;
    }
    if (read.view().isOfCheckpoint()) {
      verdicts.checkCase(
          Promise.CONFLICT_READS_ARE_STALE,
          height == 0 || header.isCheckpoint(),
          () -> read + " is not from a checkpoint of the history");
    }
    checkValue(read);
  }

  private void checkValue(TrafficRecord.BalanceRead read) {
    Promise promise =
        read.view().isOfCheckpoint() ? Promise.CONFLICT_READS_ARE_STALE : Promise.LEDGER_IS_CORRECT;
    long expected = balances[read.account()];
    verdicts.checkCase(
        promise, read.balance() == expected, () -> read + " differs from the balance " + expected);
  }
}
