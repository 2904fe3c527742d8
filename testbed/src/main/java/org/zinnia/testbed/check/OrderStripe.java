package org.zinnia.testbed.check;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.testbed.record.TrafficRecord;

/** Enters one stripe's transfers, and the times of their receipts, into the transfer table. */
final class OrderStripe {
  private final TransferTable transfers;
  private final Verdicts verdicts;

  /** The records of one file share the instance of a block. */
  private final IdentityHashMap<TrafficRecord.CertifiedBlock, TrafficRecord.Saved> firstReceipts =
      new IdentityHashMap<>();

  private final Map<Integer, Long> resumeMicrosByEpoch = new HashMap<>();

  /** The receipts that precede their transfer, which another shard has sent. */
  private final List<TrafficRecord.Saved> earlyReceipts = new ArrayList<>();

  OrderStripe(TransferTable transfers, Verdicts verdicts) {
    this.transfers = transfers;
    this.verdicts = verdicts;
  }

  void addRecord(TrafficRecord record) {
    if (record instanceof TrafficRecord.Sent sent && !transfers.addTransfer(sent)) {
      verdicts.addViolation(
          Promise.LEDGER_IS_CORRECT, "the order of " + sent + " was created twice");
    } else if (record instanceof TrafficRecord.Saved saved) {
      TrafficRecord.Saved first = firstReceipts.get(saved.block());
      if (first == null || saved.timeMicros() < first.timeMicros()) {
        firstReceipts.put(saved.block(), saved);
      }
      if (!addReceipt(saved)) {
        earlyReceipts.add(saved);
      }
    } else if (record instanceof TrafficRecord.Finalized finalized) {
      TransferTable.Row transfer =
          transfers.findTransfer(finalized.gateway(), finalized.orderNumber());
      if (transfer != null) {
        transfer.setFinalMicros(finalized.timeMicros());
      }
    }
  }

  /** Call this after the last file. {@link ReceiptCheck} reports a receipt without a transfer. */
  void addEarlyReceipts() {
    earlyReceipts.removeIf(this::addReceipt);
  }

  Collection<TrafficRecord.Saved> listFirstReceipts() {
    return firstReceipts.values();
  }

  Map<Integer, Long> getResumeMicrosByEpoch() {
    return resumeMicrosByEpoch;
  }

  /** Returns whether the table has the transfer. */
  private boolean addReceipt(TrafficRecord.Saved saved) {
    TransferTable.Row transfer = transfers.findTransfer(saved.gateway(), saved.orderNumber());
    if (transfer != null
        && (transfer.getSavedMicros() == 0 || saved.timeMicros() < transfer.getSavedMicros())) {
      transfer.setSavedMicros(saved.timeMicros());
      if (saved.block().epoch() > 0 && !saved.block().isReplay()) {
        resumeMicrosByEpoch.merge(saved.block().epoch(), saved.timeMicros(), Math::min);
      }
    }
    return transfer != null;
  }
}
