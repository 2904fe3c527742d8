package org.zinnia.testbed.check;

import org.zinnia.testbed.record.TrafficRecord;

/** Compares what repeats, cancels and lookups have learned about an order with the history. */
record RepeatCheck(
    TransferTable transfers, LedgerReplay replay, FaultBounds bounds, Verdicts verdicts) {

  /** Requires that the history has been replayed into the transfer table. */
  void checkRecord(TrafficRecord record) {
    switch (record) {
      case TrafficRecord.Repeated repeated -> noteRepeat(repeated);
      case TrafficRecord.RepeatResult result -> checkResult(result);
      case TrafficRecord.Lookup lookup -> checkLookup(lookup);
      case TrafficRecord.Failed failed ->
          verdicts.addViolation(Promise.ORDER_HAS_ONE_RESULT, "a submission failed: " + failed);
      default -> {}
    }
  }

  /** Call this after all records, if every receipt has had time to become final. */
  void checkEveryRepeatIsAnswered() {
    transfers.visitTransfersInParallel(
        transfer -> {
          if (transfer.hasFlag(TransferTable.Flag.IS_REPEATED)) {
            verdicts.checkCase(
                Promise.ORDER_HAS_ONE_RESULT,
                transfer.hasFlag(TransferTable.Flag.HAS_REPEAT_RESULT),
                () -> "the repeat or cancel of " + transfer + " has no final result");
          }
        });
  }

  private void noteRepeat(TrafficRecord.Repeated repeated) {
    TransferTable.Row transfer = transfers.findTransfer(repeated.gateway(), repeated.orderNumber());
    if (transfer != null) {
      transfer.setFlag(TransferTable.Flag.IS_REPEATED);
      if (repeated.isCancel()) {
        transfer.setFlag(TransferTable.Flag.MAY_BE_CANCELLED);
      }
    }
  }

  private void checkResult(TrafficRecord.RepeatResult result) {
    TransferTable.Row transfer = transfers.findTransfer(result.gateway(), result.orderNumber());
    if (transfer != null) {
      transfer.setFlag(TransferTable.Flag.HAS_REPEAT_RESULT);
    }
    verdicts.checkCase(
        Promise.ORDER_HAS_ONE_RESULT,
        bounds.isBeyondFinalityBound(result.block().epoch())
            || (transfer != null
                && transfer.getOutcome() == result.outcome()
                && transfer.getHeight() == result.block().id().height()),
        () -> result + " differs from the history");
  }

  private void checkLookup(TrafficRecord.Lookup lookup) {
    TransferTable.Row transfer = transfers.findTransfer(lookup.gateway(), lookup.orderNumber());
    if (transfer == null || replay.mayBeOfOtherBranch(lookup.height())) {
      return;
    }
    boolean isExecuted = transfer.getHeight() > 0 && transfer.getHeight() <= lookup.height();
    verdicts.checkCase(
        Promise.ORDER_HAS_ONE_RESULT,
        lookup.isFound() || !isExecuted,
        () -> lookup + " misses the execution at height " + transfer.getHeight());
  }
}
