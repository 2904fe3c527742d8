package org.zinnia.testbed.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.testbed.record.ChainExport;
import org.zinnia.testbed.record.TrafficRecord;

/**
 * Accounts for every receipt: it is in the history, or it is kept, replayed or reverted with proof.
 * Threads may check the receipts of different gateways at once.
 */
final class ReceiptCheck {
  private final TransferTable transfers;
  private final ChainExport chain;
  private final EpochHistory history;
  private final FaultBounds bounds;
  private final Verdicts verdicts;
  private final Map<Disposition, LongAdder> dispositionCounts = new ConcurrentHashMap<>();
  private final Map<Integer, Long> lowestDisplacedHeightByEpoch = new HashMap<>();
  private final Map<Integer, Long> highestSurvivingHeightByEpoch = new HashMap<>();
  private final LongAccumulator lastReplacementMicros = new LongAccumulator(Math::max, 0);

  ReceiptCheck(
      GatewayLog log,
      ChainExport chain,
      EpochHistory history,
      FaultBounds bounds,
      Verdicts verdicts) {
    this.history = history;
    this.bounds = bounds;
    this.transfers = log.getTransfers();
    this.chain = chain;
    this.verdicts = verdicts;
    log.getReversals().forEach(this::checkReversal);
    for (TrafficRecord.Saved saved : log.getFirstReceipts().listReceipts()) {
      TrafficRecord.CertifiedBlock block = saved.block();
      if (chain.containsBlock(block.id())) {
        highestSurvivingHeightByEpoch.merge(block.epoch(), block.id().height(), Math::max);
      } else {
        lowestDisplacedHeightByEpoch.merge(block.epoch(), block.id().height(), Math::min);
      }
    }
  }

  /** Requires that the history has been replayed into the transfer table. */
  void checkReceipt(TrafficRecord.Saved saved) {
    TransferTable.Row transfer = transfers.findTransfer(saved.gateway(), saved.orderNumber());
    TrafficRecord.CertifiedBlock block = saved.block();
    if (transfer == null) {
      verdicts.addViolation(Promise.LEDGER_IS_CORRECT, "no gateway sent the transfer of " + saved);
    } else if (chain.containsBlock(block.id())) {
      if (transfer.hasFlag(TransferTable.Flag.HAS_DISPLACED_RECEIPT)
          && !transfer.hasFlag(TransferTable.Flag.HAS_CURRENT_RECEIPT)) {
        lastReplacementMicros.accumulate(saved.timeMicros());
      }
      transfer.setFlag(TransferTable.Flag.HAS_CURRENT_RECEIPT);
      verdicts.checkCase(
          Promise.SAVED_TRANSFER_IS_NEVER_REVERTED,
          transfer.getHeight() == block.id().height() && transfer.getOutcome() == saved.outcome(),
          () -> describeChange(transfer, saved));
    } else {
      checkDisplacedReceipt(transfer, saved);
    }
  }

  /**
   * Call this after all receipts. Without a checkpoint, a receipt in the history stays non-final.
   */
  void checkAccounting(long unaccountedCount, boolean isCheckpointExpected) {
    transfers.visitTransfersInParallel(
        transfer -> {
          if (transfer.getHeight() > 0 && transfer.getOutcome() == Outcome.CANCELLED) {
            verdicts.checkCase(
                Promise.LEDGER_IS_CORRECT,
                transfer.hasFlag(TransferTable.Flag.MAY_BE_CANCELLED),
                () ->
                    transfer
                        + " is cancelled without a request, and had no rejection that a recovery may miss");
          }
          if (transfer.hasFlag(TransferTable.Flag.HAS_DISPLACED_RECEIPT)) {
            verdicts.checkCase(
                Promise.REVERSAL_HAS_PROOF,
                transfer.hasFlag(TransferTable.Flag.HAS_CURRENT_RECEIPT),
                () -> "the gateway holds only a displaced receipt for " + transfer);
          }
        });
    if (unaccountedCount > 0 && isCheckpointExpected) {
      verdicts.addViolation(
          Promise.REVERSAL_HAS_PROOF,
          unaccountedCount + " receipts of a closed epoch are neither final nor proven displaced");
    }
  }

  /** Returns when the last displaced receipt got a successor in the history, or null. */
  @Nullable Long getLastReplacementMicros() {
    return lastReplacementMicros.get() == 0 ? null : lastReplacementMicros.get();
  }

  long getCount(Disposition disposition) {
    return dispositionCounts.getOrDefault(disposition, new LongAdder()).sum();
  }

  /** Returns the epochs of which gateways hold receipts for blocks that are not on one chain. */
  List<Integer> listForkedEpochs() {
    return lowestDisplacedHeightByEpoch.entrySet().stream()
        .filter(
            entry ->
                highestSurvivingHeightByEpoch.getOrDefault(entry.getKey(), 0L) >= entry.getValue())
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Beyond the bound for finality, a final receipt needs the same accounting as a saved one. */
  private void checkDisplacedReceipt(TransferTable.Row transfer, TrafficRecord.Saved saved) {
    verdicts.checkCase(
        Promise.SAVED_TRANSFER_IS_NEVER_REVERTED,
        saved.block().isFinal()
            ? bounds.isBeyondFinalityBound(saved.block().epoch())
            : bounds.mayDisplaceSavedBlock(saved.block().epoch()),
        () -> "the history lacks the block of a receipt: " + describeChange(transfer, saved));
    Disposition disposition = findDisposition(transfer, saved);
    if (bounds.mayMissBranch(saved.block().epoch())) {
      if (saved.outcome() != Outcome.APPLIED) {
        transfer.setFlag(TransferTable.Flag.MAY_BE_CANCELLED);
      }
    } else if (saved.outcome() == Outcome.APPLIED && saved.block().epoch() < history.getEpoch()) {
      // A gateway sends a displaced transfer again, which would hide an incomplete replay.
      verdicts.checkCase(
          Promise.SAVED_TRANSFER_IS_NEVER_REVERTED,
          transfer.hasFlag(TransferTable.Flag.IN_REPLAY_BLOCK)
              || (transfer.getHeight() > 0
                  && transfer.getHeight()
                      <= history.getStartHeader(saved.block().epoch() + 1).height()),
          () -> "neither the winner nor a replay block has it: " + describeChange(transfer, saved));
    }
    if (disposition == Disposition.REVERTED) {
      verdicts.checkCase(
          Promise.REVERSAL_HAS_PROOF,
          transfer.hasFlag(TransferTable.Flag.HAS_REVERSAL_PROOF),
          () -> "its gateway got no reversal proof: " + describeChange(transfer, saved));
    }
    if (!transfer.hasFlag(TransferTable.Flag.HAS_DISPLACED_RECEIPT)) {
      transfer.setFlag(TransferTable.Flag.HAS_DISPLACED_RECEIPT);
      dispositionCounts.computeIfAbsent(disposition, _ -> new LongAdder()).increment();
    }
  }

  private Disposition findDisposition(TransferTable.Row transfer, TrafficRecord.Saved saved) {
    if (transfer.getOutcome() != saved.outcome()) {
      return Disposition.REVERTED;
    }
    int epoch = saved.block().epoch();
    boolean isAboveWinner =
        epoch < chain.epochRecords().size()
            && transfer.getHeight() > chain.epochRecords().get(epoch).decision().winner().height();
    return isAboveWinner ? Disposition.REPLAYED : Disposition.KEPT;
  }

  private void checkReversal(TrafficRecord.Reversed reversed) {
    boolean isProven = bounds.provesFork(reversed.epoch(), reversed.culprits());
    verdicts.checkUnconditionalCase(
        Promise.REVERSAL_HAS_PROOF,
        isProven,
        () -> reversed + " must name more than f seats of its epoch, all of them malicious");
    TransferTable.Row transfer = transfers.findTransfer(reversed.gateway(), reversed.orderNumber());
    if (isProven && transfer != null) {
      transfer.setFlag(TransferTable.Flag.HAS_REVERSAL_PROOF);
    }
  }

  private static String describeChange(TransferTable.Row transfer, TrafficRecord.Saved saved) {
    String current =
        transfer.getHeight() == 0
            ? "absent"
            : transfer.getOutcome() + " at height " + transfer.getHeight();
    return "%s was saved as %s at height %d, and is now %s"
        .formatted(transfer, saved.outcome(), saved.block().id().height(), current);
  }
}
